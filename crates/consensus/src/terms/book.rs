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
use crate::vote_store::{MARKS_FOLDER, Marks};

/// All names begin so. A [`SignedTerm`] follows, or one of the next two.
const TERM: &str = "term-";
/// The home's own follows, signed too.
const OWN: &str = "term-own-";
/// The home has none, and needs a promotion.
const WANTED: &str = "term-wanted";

/// Says that this [`Config::directory`](crate::Config::directory) is a copy or a backup. It is then a new home of
/// `key`, which takes a term as a blank one does. Durable on return.
pub fn forget_own_term(directory: &Path, key: &MeshKey) -> io::Result<()> {
    let folder = directory.join(MARKS_FOLDER);
    for name in names_in(&folder)?.iter().filter(|it| owner(it) == Some(*key)) {
        let disk = Folder::unlocked(&folder)?;
        disk.rename(name, &name.replace(OWN, TERM)).and_then(|()| disk.sync())?;
    }
    Ok(())
}

/// One home's [terms](kestrel_safety::Terms). Clones share them.
#[derive(Clone, Debug)]
pub struct TermBook(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    key: NodeKey,
    chain: ChainId,
    folder: PathBuf,
    /// Never held while the disk is used.
    state: Mutex<State>,
    /// The names that are there, synced or not. Held while one is made or removed.
    names: Mutex<BTreeSet<String>>,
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
}

type Contents = (Holding, BTreeMap<MeshKey, SignedTerm>);

impl TermBook {
    /// Reads those of a [`Config::directory`](crate::Config::directory), which need not exist. A standby gives up its own.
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
            _ if is_standby || names.contains(WANTED) => Holding::Standby,
            own => own.map_or(Holding::Nothing, Holding::Term),
        };
        let (highest, saved, own) = Default::default();
        let mut state = State { rule: Terms::new(me, holding), highest, saved, own };
        read(TERM).chain(read(OWN)).for_each(|it| state.record(it));
        if holding == Holding::Standby && !is_standby {
            state.rule.promote();
        }
        // This may be a start with a wrong key, so the right one's term stays.
        names.retain(|it| owner(it).is_none_or(|key| key == me));
        Ok(Self(Shared { key, chain, folder, state: state.into(), names: names.into() }.into()))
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
        if outdated.iter().any(|it| it == WANTED) {
            disk.sync()?;
        }
        self.state().saved = Some(contents);
        Ok(())
    }

    pub(crate) fn is_saved(&self) -> bool {
        let State { rule, highest, saved, .. } = &*self.state();
        match saved {
            Some(saved) => (saved.0, &saved.1) == (rule.holding(), highest),
            None => rule.holding() == Holding::Nothing && highest.is_empty(),
        }
    }

    /// The highest term of `key` that is durable.
    pub(crate) fn synced(&self, key: &MeshKey) -> Term {
        self.state().saved.as_ref().and_then(|it| it.1.get(key)).map_or(Term::FIRST, |it| it.term)
    }

    /// Call it as the engine starts. A home that has voted without a term did so under the first.
    pub(crate) fn begin(&self, is_blank: bool) {
        let rule = &mut self.state().rule;
        rule.forget_witnesses();
        if !is_blank {
            rule.set_doubted(false);
            if rule.holding() == Holding::Nothing {
                rule.take(Term::FIRST);
            }
        }
    }

    /// See [`Terms::advance`].
    pub(crate) fn advance(&self, voters: &[MeshKey]) {
        let state = &mut *self.state();
        state.rule.advance(voters, draw());
        state.rule.shown().into_iter().for_each(|term| state.keep(self.sign(term)));
    }

    /// [`Marks::end_blankness_at`], whose syncs take along the next term and all that this home has learnt.
    ///
    /// The term is shown only then. A crash would otherwise leave a home that its own term deposes.
    pub(crate) fn end_blankness_at(&self, marks: &Marks, round: Round) -> io::Result<()> {
        let (disk, names) = (Folder::unlocked(&self.0.folder)?, &mut *self.0.names.lock());
        let (term, highest) = {
            let State { rule, highest, .. } = &*self.state();
            // Only a newcomer is no longer blank before it has voted.
            let is_first_home =
                round.view().is_zero() && rule.highest(&self.0.key.mesh_key()) == Term::FIRST;
            (if is_first_home { Term::FIRST } else { rule.next(draw()) }, highest.clone())
        };
        self.create(&disk, names, &(Holding::Term(term), highest))?;
        if term > Term::FIRST && marks.highest() >= round {
            disk.sync()?;
        }
        marks.end_blankness_at(round)?;
        let state = &mut *self.state();
        state.rule.take(term);
        state.keep(self.sign(term));
        Ok(())
    }

    pub(crate) fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.state.lock()
    }

    fn sign(&self, term: Term) -> SignedTerm {
        SignedTerm::new(&self.0.key, &self.0.chain, term)
    }

    /// Makes the names of these contents that are missing, and returns all.
    fn create(
        &self,
        disk: &Folder,
        present: &mut BTreeSet<String>,
        (holding, highest): &Contents,
    ) -> io::Result<BTreeSet<String>> {
        let own = match *holding {
            Holding::Nothing => None,
            Holding::Standby => Some(WANTED.into()),
            Holding::Term(term) => Some(format!("{OWN}{}", self.sign(term))),
        };
        let me = self.0.key.mesh_key();
        let others =
            highest.values().filter(|it| (it.key, Holding::Term(it.term)) != (me, *holding));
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

    fn contents(&self) -> Contents {
        (self.rule.holding(), self.highest.clone())
    }
}

/// By the wall clock, a home outranks an earlier one even if nobody whom it has asked knew of that one's term.
fn draw() -> Term {
    let number = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Term { promotions: 0, number, draw: rand::random() }
}

/// The key whose own term has this name.
fn owner(name: &str) -> Option<MeshKey> {
    Some(name.strip_prefix(OWN)?.parse::<SignedTerm>().ok()?.key)
}

fn names_in(folder: &Path) -> io::Result<BTreeSet<String>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match Folder::unlocked(folder).and_then(|it| through_an_outage(|| it.list())) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(BTreeSet::new()),
        names => Ok(names?.into_iter().filter(|it| it.starts_with(TERM)).collect()),
    }
}
