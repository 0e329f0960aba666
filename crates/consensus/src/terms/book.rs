//! What a home knows of terms, in memory and on its disk.
//!
//! Each is the name of an empty file among the [marks](crate::vote_store::Marks) of its votes. Names do not rot, and
//! a disk that loses that folder counts as lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use commonware_consensus::types::Round;
use kestrel_disk::{Disk, Folder, through_an_outage};
use kestrel_ledger::{ChainId, MeshKey, NodeKey};
use kestrel_safety::{Holding, Term, Terms};
use parking_lot::Mutex;

use super::signed::SignedTerm;
use crate::vote_store::{MARKS_FOLDER, Marks, forget_damage, is_marked_blank, mark_damaged};

/// All names begin so. A [`SignedTerm`] follows, or one of the next three.
const TERM: &str = "term-";
/// The home's own follows, signed too.
const OWN: &str = "term-own-";
/// The home has none, and needs a promotion.
const WANTED: &str = "term-wanted";
/// The key follows, whose handover this home has missed, or for which its sound disk awaits a promotion.
const MISSED: &str = "term-missed-";
/// What [`WANTED`] is called while the home has another key. The earlier one follows.
const WAS_WANTED: &str = "wanted-by-";

/// Says that this [`Config::directory`](crate::Config::directory) is a copy or a backup. It is then a new home of
/// `key`, which takes a term as a blank one does. Durable on return.
pub fn forget_own_term(directory: &Path, key: &MeshKey) -> io::Result<()> {
    let folder = directory.join(MARKS_FOLDER);
    for name in
        names_in(&folder)?.iter().filter(|it| it.starts_with(OWN) && owner(it) == Some(*key))
    {
        let disk = Folder::unlocked(&folder)?;
        disk.rename(name, &name.replace(OWN, TERM)).and_then(|()| disk.sync())?;
    }
    Ok(())
}

/// Takes from a [`Config::directory`](crate::Config::directory) the marks that speak of the `old` key and name none. It
/// must be blank by now, and the blocks' folder too, which shows the loss again if that key returns while it is in office.
pub fn change_key(directory: &Path, old: &MeshKey, new: &MeshKey) -> io::Result<()> {
    let folder = directory.join(MARKS_FOLDER);
    let [old, new] = [old, new].map(|key| format!("{WAS_WANTED}{key}"));
    for (from, to) in [(WANTED, old.as_str()), (&new, WANTED)] {
        if folder.join(from).try_exists()? {
            let disk = Folder::unlocked(&folder)?;
            disk.rename(from, to).and_then(|()| disk.sync())?;
        }
    }
    forget_damage(directory)
}

/// One home's [terms](kestrel_safety::Terms). Clones share them.
#[derive(Clone, Debug)]
pub struct TermBook(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    key: NodeKey,
    chain: ChainId,
    directory: PathBuf,
    folder: PathBuf,
    /// Never held while the disk is used.
    state: Mutex<State>,
    /// The names that are there, synced or not. Held while one is made or removed.
    names: Mutex<BTreeSet<String>>,
    /// Keeps one saving from removing what a later one wants.
    saving: Mutex<()>,
}

#[derive(Debug)]
pub(crate) struct State {
    pub rule: Terms<MeshKey>,
    /// The highest of each key, unless that is the first.
    pub highest: BTreeMap<MeshKey, SignedTerm>,
    /// What was last saved.
    saved: Option<Contents>,
    /// The last that this home has signed.
    own: Option<SignedTerm>,
    /// The [floor](Term::floor) for a newcomer.
    pub floor: Term,
}

#[derive(Debug)]
struct Contents {
    own: Own,
    highest: BTreeMap<MeshKey, SignedTerm>,
}

/// What a home's disk says of that home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Own {
    holding: Holding,
    has_missed_handover: bool,
}

impl Own {
    const NOTHING: Self = Self { holding: Holding::Nothing, has_missed_handover: false };

    fn with(term: Term) -> Self {
        Self { holding: Holding::Term(term), ..Self::NOTHING }
    }
}

impl TermBook {
    /// Reads those of a [`Config::directory`](crate::Config::directory), which need not exist. A standby gives up
    /// its own only if its disk is blank.
    pub fn open(
        directory: &Path,
        key: NodeKey,
        chain: ChainId,
        is_standby: bool,
    ) -> io::Result<Self> {
        let (folder, me) = (directory.join(MARKS_FOLDER), key.mesh_key());
        let mut names = names_in(&folder)?;
        let read = |prefix| {
            let terms = names.iter().filter_map(move |it| it.strip_prefix(prefix)?.parse().ok());
            terms.filter(|it: &SignedTerm| it.holds(&chain))
        };
        let holding = match read(OWN).filter(|it| it.key == me).map(|it| it.term).max() {
            _ if names.contains(WANTED) || is_standby && is_marked_blank(directory)? => {
                Holding::Standby
            }
            own => own.map_or(Holding::Nothing, Holding::Term),
        };
        let (highest, saved, own) = Default::default();
        let mut state =
            State { rule: Terms::new(me, holding), highest, saved, own, floor: Term::FIRST };
        read(TERM).chain(read(OWN)).for_each(|it| state.record(it));
        state.rule.set_missed_handover(names.contains(&format!("{MISSED}{me}")));
        if is_standby {
            state.rule.stand_by();
        } else if holding == Holding::Standby {
            state.rule.promote();
        }
        // This may be a start with a wrong key, so the right one's term stays.
        names.retain(|it| owner(it).is_none_or(|key| key == me));
        let (directory, state, names) = (directory.into(), state.into(), names.into());
        Ok(Self(Shared { key, chain, directory, folder, state, names, saving: ().into() }.into()))
    }

    /// See [`Terms::set_doubted`]. The doubt ends once the engine starts on a disk that is not blank.
    pub fn doubt(&self) {
        self.state().rule.set_doubted(true);
    }

    /// See [`Terms::is_deposed`].
    pub fn is_deposed(&self) -> bool {
        self.state().rule.is_deposed()
    }

    /// See [`Terms::is_being_promoted`].
    pub fn is_being_promoted(&self) -> bool {
        self.state().rule.is_being_promoted()
    }

    /// See [`Terms::may_sign`].
    pub fn may_sign(&self) -> bool {
        self.state().rule.may_sign()
    }

    /// See [`Terms::is_unsure`].
    pub fn is_unsure(&self) -> bool {
        self.state().rule.is_unsure()
    }

    /// See [`Terms::has_missed_handover`].
    pub fn has_missed_handover(&self) -> bool {
        self.state().rule.has_missed_handover()
    }

    /// See [`Terms::may_resume`].
    pub fn may_resume(&self) -> bool {
        self.state().rule.may_resume()
    }

    /// See [`Terms::allow_resuming`].
    pub fn allow_resuming(&self) {
        self.state().rule.allow_resuming();
    }

    /// Whether the disk vouches for no vote, whatever its operator may say. It blocks.
    pub fn is_marked_blank(&self) -> io::Result<bool> {
        is_marked_blank(&self.0.directory)
    }

    /// Records that another home has signed, or may do so unseen. Durable on return.
    pub fn mark_votes_as_lacking(&self) -> io::Result<()> {
        mark_damaged(&self.0.directory).and_then(|()| self.save())
    }

    pub(crate) fn miss_handover(&self) {
        self.state().rule.set_missed_handover(true);
    }

    /// See [`Terms::resume`].
    pub(crate) fn resume(&self) -> bool {
        self.state().rule.resume()
    }

    /// Makes this the first home of a key that is out of office, so that no vote which this disk lacks can matter. It
    /// outranks the homes that the key has had before. Durable on return.
    pub(crate) fn begin_anew(&self, floor: Term) -> io::Result<()> {
        forget_damage(&self.0.directory)?;
        let (_alone, term) = (self.0.saving.lock(), self.state().rule.next(draw(floor)));
        let disk = Folder::unlocked(&self.0.folder)?;
        let contents = Contents { own: Own::with(term), highest: BTreeMap::new() };
        self.create(&disk, &mut self.0.names.lock(), &contents)?;
        // It is shown only once it is durable. A crash would otherwise leave a home that its own term deposes.
        disk.sync().map(|()| self.take(term))
    }

    fn take(&self, term: Term) {
        let state = &mut *self.state();
        state.rule.take(term);
        state.keep(self.sign(term));
    }

    /// See [`Terms::promote`].
    pub fn promote(&self) {
        self.state().rule.promote();
    }

    /// See [`Terms::force`].
    pub fn force(&self) {
        self.state().rule.force();
    }

    /// See [`Terms::withdraw`].
    pub fn withdraw(&self) -> bool {
        self.state().rule.withdraw()
    }

    /// See [`Terms::shown`].
    pub fn shown(&self) -> Option<SignedTerm> {
        let state = &mut *self.state();
        let term = state.rule.shown()?;
        let signed = state.own.filter(|it| it.term == term).unwrap_or_else(|| self.sign(term));
        Some(*state.own.insert(signed))
    }

    /// Takes a term that another home of this key is said to have.
    pub fn learn_of_twin(&self, signed: SignedTerm) {
        if signed.key == self.0.key.mesh_key() {
            self.learn(signed);
        }
    }

    /// Takes a term if it is higher than its key's. False if it is a forgery.
    pub(crate) fn learn(&self, signed: SignedTerm) -> bool {
        if signed.term <= self.state().rule.highest(&signed.key) {
            return true;
        }
        signed.holds(&self.0.chain).then(|| self.state().record(signed)).is_some()
    }

    /// Makes all of it durable. It blocks.
    pub fn save(&self) -> io::Result<()> {
        let _alone = self.0.saving.lock();
        if self.is_saved() {
            return Ok(());
        }
        fs::create_dir_all(&self.0.folder)?;
        let disk = Folder::unlocked(&self.0.folder)?;
        let (contents, outdated) = {
            let names = &mut *self.0.names.lock();
            let contents = self.state().contents();
            let wanted = self.create(&disk, names, &contents)?;
            (contents, Vec::from_iter(names.difference(&wanted).cloned()))
        };
        disk.sync()?;
        for name in &outdated {
            disk.remove(name)?;
            self.0.names.lock().remove(name);
        }
        if outdated.iter().any(|it| it == WANTED || it.starts_with(MISSED)) {
            disk.sync()?;
        }
        self.state().saved = Some(contents);
        Ok(())
    }

    pub(crate) fn is_saved(&self) -> bool {
        let is_own_saved = self.is_own_saved();
        let State { highest, saved, .. } = &*self.state();
        is_own_saved && saved.as_ref().map_or(highest.is_empty(), |it| it.highest == *highest)
    }

    /// Whether what it says of this home is durable, with all that it knew then. A liar can keep the rest from being so.
    pub(crate) fn is_own_saved(&self) -> bool {
        let state = self.state();
        state.saved.as_ref().map_or(Own::NOTHING, |it| it.own) == state.own()
    }

    /// The highest term of `key` that is durable.
    pub(crate) fn synced(&self, key: &MeshKey) -> Term {
        let state = self.state();
        state.saved.as_ref().and_then(|it| it.highest.get(key)).map_or(Term::FIRST, |it| it.term)
    }

    /// Call it as the engine starts. A home that has voted without a term did so under the first.
    pub(crate) fn begin(&self, is_blank: bool) {
        let rule = &mut self.state().rule;
        rule.forget_witnesses();
        rule.set_newcomer(false);
        if !is_blank {
            rule.set_doubted(false);
            if rule.holding() == Holding::Nothing {
                rule.take(Term::FIRST);
            }
        }
    }

    /// See [`Terms::advance`]. A disk must be blank before it holds a promotion's term, since it lacks the votes of the
    /// home that it replaces. It blocks.
    pub(crate) fn advance(&self, voters: &[MeshKey], floor: Term) -> io::Result<()> {
        let has_term = self.is_being_promoted() && self.state().rule.shown().is_some();
        if has_term && !self.is_marked_blank()? {
            mark_damaged(&self.0.directory)?;
        }
        let state = &mut *self.state();
        state.rule.advance(voters, draw(floor));
        state.rule.shown().into_iter().for_each(|term| state.keep(self.sign(term)));
        Ok(())
    }

    /// [`Marks::end_blankness_at`], whose syncs take along the next term and all that this home has learnt.
    ///
    /// The term is shown only then. A crash would otherwise leave a home that its own term deposes.
    pub(crate) fn end_blankness_at(&self, marks: &Marks, round: Round) -> io::Result<()> {
        let (disk, names) = (Folder::unlocked(&self.0.folder)?, &mut *self.0.names.lock());
        let (term, highest) = {
            let State { rule, highest, floor, .. } = &*self.state();
            let floor = if round.view().is_zero() { *floor } else { Term::FIRST };
            // Only a newcomer is no longer blank before it has voted. After the first epoch its key may have had a home.
            let is_first_home =
                round == Round::zero() && rule.highest(&self.0.key.mesh_key()) == Term::FIRST;
            (if is_first_home { Term::FIRST } else { rule.next(draw(floor)) }, highest.clone())
        };
        self.create(&disk, names, &Contents { own: Own::with(term), highest })?;
        if term > Term::FIRST && marks.highest() >= round {
            disk.sync()?;
        }
        marks.end_blankness_at(round)?;
        if let Some(name) = names.take(&self.missed()) {
            disk.remove(&name).and_then(|()| disk.sync())?;
        }
        self.take(term);
        Ok(())
    }

    pub(crate) fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.state.lock()
    }

    fn missed(&self) -> String {
        format!("{MISSED}{}", self.0.key.mesh_key())
    }

    fn sign(&self, term: Term) -> SignedTerm {
        SignedTerm::new(&self.0.key, &self.0.chain, term)
    }

    /// Makes the names of these contents that are missing, and returns all.
    fn create(
        &self,
        disk: &Folder,
        present: &mut BTreeSet<String>,
        Contents { own: Own { holding, has_missed_handover }, highest }: &Contents,
    ) -> io::Result<BTreeSet<String>> {
        let own = match *holding {
            Holding::Nothing => None,
            Holding::Standby => Some(WANTED.into()),
            Holding::Term(term) => Some(format!("{OWN}{}", self.sign(term))),
        };
        let me = self.0.key.mesh_key();
        let others =
            highest.values().filter(|it| (it.key, Holding::Term(it.term)) != (me, *holding));
        let own = own.into_iter().chain(has_missed_handover.then(|| self.missed()));
        let wanted = BTreeSet::from_iter(others.map(|it| format!("{TERM}{it}")).chain(own));
        for name in &wanted - present {
            through_an_outage(|| disk.create(&name))?;
            present.insert(name);
        }
        Ok(wanted)
    }
}

impl State {
    fn record(&mut self, signed: SignedTerm) {
        self.rule.learn(signed.key, signed.term);
        self.keep(signed);
    }

    fn keep(&mut self, signed: SignedTerm) {
        if signed.term > Term::FIRST && signed.term == self.rule.highest(&signed.key) {
            self.highest.insert(signed.key, signed);
        }
    }

    fn own(&self) -> Own {
        Own { holding: self.rule.holding(), has_missed_handover: self.rule.has_missed_handover() }
    }

    fn contents(&self) -> Contents {
        Contents { own: self.own(), highest: self.highest.clone() }
    }
}

/// By the wall clock, a home outranks an earlier one even if nobody whom it has asked knew of that one's term.
fn draw(floor: Term) -> Term {
    let number = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Term { number, draw: rand::random(), ..floor }
}

/// The key of whose home this name speaks.
fn owner(name: &str) -> Option<MeshKey> {
    match name.strip_prefix(MISSED) {
        Some(key) => key.parse().ok(),
        None => Some(name.strip_prefix(OWN)?.parse::<SignedTerm>().ok()?.key),
    }
}

fn names_in(folder: &Path) -> io::Result<BTreeSet<String>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match Folder::unlocked(folder).and_then(|it| through_an_outage(|| it.list())) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(BTreeSet::new()),
        names => Ok(names?.into_iter().filter(|it| it.starts_with(TERM)).collect()),
    }
}
