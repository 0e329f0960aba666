//! How far a home's votes go, in a mark that no image of a disk has.
//!
//! A disk that is behind this mark lacks votes. Without the mark, as after a reboot, nothing tells a sound disk from
//! an old image. It is then *in doubt*, and counts as blank until it has voted or its operator vouches for it.
//! That leaves no trace on the disk, so that the operator's word can undo it. A doubt for any other reason is a file,
//! which the same two things remove.
//!
//! The count of an image may be higher than that of the disk which has taken its place. So each boot draws
//! a *token*, which the mark names, and which an empty file beside the votes names too. It is the time, so that a disk
//! with a later one is in doubt, and not lost. A wrong clock only exchanges those two.
//!
//! Every start takes the disk further, with a new log and a higher count. So one that cannot see a token's mark, as under
//! another path or key, first leaves a *ceiling* beside the token: a name with the place that the disk had reached.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::Arc,
    time::UNIX_EPOCH,
};

use kestrel_disk::{Disk, Folder, Volatile};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::log;

const MARK: &str = "voted-";
/// The start of the name of a token. A release that keeps no mark in memory deletes it as an old stamp.
pub const TOKEN: &str = "origin-boot-";
/// Between the name of a token and its ceiling.
const CEILING: &str = "-at-";
const DOUBTED: &str = "doubted";

/// The mark in memory of one folder of votes.
#[derive(Debug)]
pub struct VoteMemory {
    marks: Arc<Volatile>,
    votes: PathBuf,
    /// How the names of this key's tokens begin. A start with a wrong key must leave them alone.
    prefix: String,
    state: Mutex<State>,
    vouched: SetOnce<()>,
    voted: SetOnce<()>,
}

#[derive(Debug, Default)]
struct State {
    is_doubted: bool,
    /// As it was found or last set, even if it has vanished since.
    mark: Option<Remembered>,
    /// Whether the disk has been given its token.
    has_token: bool,
    has_failed: bool,
}

/// What the mark says. The place is 0 until the first vote.
#[derive(Clone, Copy, Debug)]
pub(super) struct Remembered {
    token: u64,
    pub place: u128,
}

impl VoteMemory {
    /// If it `trusts_disk`, a disk is not in doubt in a home that has not voted since the boot.
    pub fn open(marks: Arc<Volatile>, votes: PathBuf, key: &str, trusts_disk: bool) -> Self {
        let prefix = format!("{TOKEN}{key}");
        let (state, vouched, voted) = Default::default();
        let this = Self { marks, votes, prefix, state, vouched, voted };
        let found = this.find();
        let is_trusted = trusts_disk && found.is_none_or(|it| it.place == 0);
        let mark = found.filter(|it| this.applies(it));
        let is_doubted = !is_trusted && mark.is_none() || this.has_saved_doubt();
        *this.state.lock() = State { is_doubted, mark, ..State::default() };
        this
    }

    /// Puts the disk in doubt, also for later starts. Durable on return.
    pub fn doubt(&self) -> io::Result<()> {
        self.state.lock().is_doubted = true;
        fs::create_dir_all(&self.votes)?;
        File::create(self.votes.join(DOUBTED))?;
        Folder::unlocked(&self.votes)?.sync()
    }

    fn has_saved_doubt(&self) -> bool {
        let file = self.votes.join(DOUBTED).symlink_metadata();
        !file.is_err_and(|it| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
    }

    /// Returns once this process has saved a vote.
    pub async fn first_vote(&self) {
        self.voted.wait().await;
    }

    /// Whether the disk may be an old image.
    pub fn is_doubted(&self) -> bool {
        self.state.lock().is_doubted
    }

    /// Whether the last try to set the mark has failed, so that the next start will be in doubt.
    pub fn has_failed(&self) -> bool {
        self.state.lock().has_failed
    }

    /// Ends the doubt, since the disk lacks no vote or says itself that it may. A mark that is ahead of the
    /// disk stays so. If this fails, the doubt has ended only for this process.
    pub fn end_doubt(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.is_doubted = false;
        // If it comes back after a power cut, so has the doubt.
        let _ = fs::remove_file(self.votes.join(DOUBTED));
        let mark = state.mark.map_or_else(|| self.give_token(state, 0), Ok);
        self.write(state, mark)
    }

    /// The same on the operator's word. An engine that began in doubt begins again.
    pub fn vouch(&self) -> io::Result<()> {
        let was_doubted = self.is_doubted();
        let outcome = self.end_doubt();
        if was_doubted {
            let _ = self.vouched.set(());
        }
        outcome
    }

    /// Removes the mark, for a chain that begins anew under the same id.
    pub fn forget(&self) {
        self.marks.clear(MARK);
    }

    /// If the disk is in doubt now, returns once it is vouched for.
    pub(crate) fn vouched(&self) -> impl Future<Output = ()> {
        let is_doubted = self.is_doubted();
        async move { if is_doubted { *self.vouched.wait().await } else { std::future::pending().await } }
    }

    pub(super) fn mark(&self) -> Option<Remembered> {
        self.state.lock().mark
    }

    fn find(&self) -> Option<Remembered> {
        let parse = |(_, name): (_, String)| {
            let (token, place) = name.split_once('-')?;
            Some(Remembered { token: token.parse().ok()?, place: place.parse().ok()? })
        };
        self.marks.find(MARK).into_iter().filter_map(parse).max_by_key(|it| it.place)
    }

    /// A mark from before any vote says nothing of another disk. Nor does one that may have stood still while the disk
    /// was used: by a release that gives no token, or under a later token, as on another machine.
    fn applies(&self, mark: &Remembered) -> bool {
        let is_later =
            |name: &String| name[self.prefix.len()..].parse().is_ok_and(|it: u64| mark.token < it);
        let was_used_unseen = || {
            matches!(log::furthest(&self.votes), Ok(Some(_)))
                && self.tokens().is_ok_and(|it| it.iter().filter(|it| is_token(it)).all(is_later))
        };
        self.has_token(mark).unwrap_or(false) || mark.place > 0 && !was_used_unseen()
    }

    pub(super) fn has_token(&self, mark: &Remembered) -> io::Result<bool> {
        self.votes.join(format!("{}{}", self.prefix, mark.token)).try_exists()
    }

    /// The place that the disk had when a start first missed this mark.
    pub(super) fn ceiling(&self, mark: &Remembered) -> io::Result<Option<u128>> {
        let start = format!("{}{}{CEILING}", self.prefix, mark.token);
        Ok(self.tokens()?.iter().filter_map(|it| it.strip_prefix(&start)?.parse().ok()).min())
    }

    /// Gives `place` as a ceiling to each token that has none, but for that of the mark. A token goes if that fails.
    pub(super) fn cap_other_tokens(&self, place: Option<u128>) -> io::Result<()> {
        let own = self.mark().map(|it| format!("{}{}", self.prefix, it.token));
        let names = self.names()?;
        for token in names.iter().filter(|it| is_token(it) && Some(*it) != own.as_ref()) {
            let start = format!("{token}{CEILING}");
            let cap = |place| File::create(self.votes.join(format!("{start}{place}"))).ok();
            if !names.iter().any(|it| it.starts_with(&start)) && place.and_then(cap).is_none() {
                fs::remove_file(self.votes.join(token))?;
            }
        }
        Ok(())
    }

    /// Gives the disk the mark's token, and moves the mark to the best place. A disk that was behind it must
    /// be blank by now.
    pub(super) fn level(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let Some(mark) = state.mark else { return Ok(()) };
        self.give_token(state, mark.place)?;
        let _ = self.write(state, Ok(mark));
        Ok(())
    }

    /// Call it before a vote leaves. If its `place` on the disk is not known, the mark goes.
    pub(super) fn note(&self, place: Option<u128>) {
        let state = &mut *self.state.lock();
        if self.voted.set(()).is_ok() {
            self.marks.clear_other_homes(MARK);
        }
        // A blank validator sends some votes that leave it blank.
        if !state.is_doubted {
            let place = place.ok_or_else(|| io::Error::other("the vote was not counted"));
            let mark = place.and_then(|place| self.give_token(state, place));
            let _ = self.write(state, mark);
        }
    }

    fn write(&self, state: &mut State, mark: io::Result<Remembered>) -> io::Result<()> {
        let outcome = mark
            .inspect_err(|_| self.forget())
            .and_then(|it| self.marks.set(MARK, &format!("{}-{}", it.token, it.place)));
        state.has_failed = outcome.is_err();
        outcome
    }

    /// Returns the mark for `place`, whose token the disk then has. That is not synced, since a power cut takes
    /// the mark too.
    fn give_token(&self, state: &mut State, place: u128) -> io::Result<Remembered> {
        let now = || UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let token = state.mark.map_or_else(now, |it| it.token);
        if !state.has_token {
            self.name(token)?;
            state.has_token = true;
        }
        Ok(*state.mark.insert(Remembered { token, place }))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        match Folder::unlocked(&self.votes).and_then(|it| it.list()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            names => names,
        }
    }

    /// Those of this key, with their ceilings.
    fn tokens(&self) -> io::Result<Vec<String>> {
        let mut names = self.names()?;
        names.retain(|it| it.starts_with(&self.prefix));
        Ok(names)
    }

    fn name(&self, token: u64) -> io::Result<()> {
        let name = format!("{}{token}", self.prefix);
        fs::create_dir_all(&self.votes)?;
        let tokens = self.tokens()?;
        if !tokens.contains(&name) {
            File::create(self.votes.join(&name))?;
        }
        let mut others = tokens.iter().filter(|it| **it != name);
        others.try_for_each(|it| fs::remove_file(self.votes.join(it)))
    }
}

/// Of any key.
fn is_token(name: &str) -> bool {
    name.strip_prefix(TOKEN).is_some_and(|it| !it.contains(['-', '.']))
}
