//! How far a home's votes go: on their disk, and in a *note* outside it.
//!
//! A snapshot of that disk, or an old one that shows again, is sound in every byte. Only the note can tell that it
//! lacks votes. So the note rises before each vote leaves, and never falls. A disk that knows that it lacks
//! votes is lifted above the note, and a later one that is put in its place is still held against the note.
//!
//! The name `voted-N` counts the first vote of each process, and each that does not lengthen the log. The note has N
//! and the log's [`Reach`], so most votes need no sync on their disk but the log's.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_disk::{Disk, Folder};
use parking_lot::Mutex;

use super::{
    log::{self, Reach, side_by_side},
    marks::highest_in,
};

/// The low bits of a note, which have the log's reach.
const REACH_BITS: u32 = Reach::BITS;

/// The two places where votes are counted.
#[derive(Clone, Debug)]
pub struct VoteCount {
    disk: Number,
    note: Number,
    sync_time: Arc<Mutex<Duration>>,
}

impl VoteCount {
    /// The note lies in the folder `notes`, and has its number `between` these two.
    pub fn new(votes: PathBuf, notes: PathBuf, between: [String; 2]) -> Self {
        let disk = Number { folder: votes, between: ["voted-".into(), String::new()] };
        Self { disk, note: Number { folder: notes, between }, sync_time: Arc::default() }
    }

    /// How long the last vote waited for the sync of its note. Clones share this.
    pub(crate) fn sync_time(&self) -> Duration {
        *self.sync_time.lock()
    }

    /// Whether the disk has been used and lacks later votes, or has had older files copied over it.
    pub fn is_short(&self) -> io::Result<bool> {
        let counts = self.disk.all()?;
        let count = counts.first().copied().unwrap_or(0);
        let is_behind = match self.noted()? {
            Some(noted) if highest_in(&self.disk.folder)?.is_some() => {
                // The store itself notices a log that is gone.
                place(count, log::furthest(&self.disk.folder)?.unwrap_or(Reach::MAX)) < noted
            }
            _ => false,
        };
        Ok(is_behind || counts.len() > 1)
    }

    /// Lets the disk pass until the next vote, whatever log it has. If the disk
    /// [is short](Self::is_short), it must be blank by now.
    pub fn level(&self) -> io::Result<()> {
        let above_note = self.noted()?.map(|noted| (noted >> REACH_BITS) + 1);
        self.disk.all()?.pop().max(above_note).map_or(Ok(()), |count| self.disk.set(count))
    }

    fn note(&self, place: u128) -> io::Result<()> {
        self.note.set(place)?;
        // A snapshot of one file system has the note too, so there it is not worth a sync.
        let device = |it: &Number| fs::metadata(&it.folder).map(|it| it.dev()).ok();
        if device(&self.note) != device(&self.disk) {
            let began = Instant::now();
            self.note.sync()?;
            *self.sync_time.lock() = began.elapsed();
        }
        Ok(())
    }

    /// The node has noted nothing in a folder that it may not list.
    fn noted(&self) -> io::Result<Option<u128>> {
        match self.note.all() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
            notes => Ok(notes?.pop()),
        }
    }
}

fn place(count: u128, reach: Reach) -> u128 {
    count << REACH_BITS | u128::from(reach)
}

/// Counts the votes of one run of the engine.
pub(super) struct Counter {
    places: VoteCount,
    /// `None` unless this run has made it durable.
    count: Option<u128>,
}

impl Counter {
    /// Call it before a new log is begun.
    pub fn start(places: VoteCount) -> Self {
        let _ = places.level();
        Self { places, count: None }
    }

    /// Notes the vote that `save` makes durable, which returns the log's reach, and `lengthens` it or not.
    /// A home may be read-only, so only `save` can fail this.
    pub fn count(
        &mut self,
        lengthens: bool,
        save: impl FnOnce() -> io::Result<Reach>,
    ) -> io::Result<()> {
        let (reach, count) = match self.count.take().filter(|_| lengthens) {
            Some(count) => (save()?, Ok(count)),
            None => side_by_side(save, || Ok(self.raise()))?,
        };
        self.count = count.as_ref().ok().copied();
        // No power cut may leave the note ahead of the disk.
        if let Err(error) = count.and_then(|count| self.places.note(place(count, reach))) {
            tracing::debug!(%error, "cannot note a vote in the home");
        }
        Ok(())
    }

    /// Above any other disk that has been [levelled](VoteCount::level) since the last vote.
    fn raise(&self) -> io::Result<u128> {
        let noted = self.places.noted()?.unwrap_or(0) >> REACH_BITS;
        let count = self.places.disk.all()?.pop().unwrap_or(0).max(noted + 1).saturating_add(1);
        self.places.disk.set(count)?;
        self.places.disk.sync().map(|()| count)
    }
}

/// A number in the name of an empty file.
#[derive(Clone, Debug)]
struct Number {
    folder: PathBuf,
    between: [String; 2],
}

impl Number {
    /// Ascending.
    fn all(&self) -> io::Result<Vec<u128>> {
        let names = match Folder::unlocked(&self.folder).and_then(|it| it.list()) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                vec![]
            }
            names => names?,
        };
        let [start, end] = &self.between;
        let parse = |name: &String| name.strip_prefix(start)?.strip_suffix(end)?.parse().ok();
        let mut numbers = Vec::from_iter(names.iter().filter_map(parse));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// By a renaming, so that no crash leaves two numbers or none.
    fn set(&self, number: u128) -> io::Result<()> {
        let [start, end] = &self.between;
        let path = |number: u128| self.folder.join(format!("{start}{number}{end}"));
        let mut old = self.all()?;
        match old.pop() {
            Some(highest) if highest == number => {}
            Some(highest) => fs::rename(path(highest), path(number))?,
            None => {
                fs::create_dir_all(&self.folder)?;
                File::create(path(number))?;
            }
        }
        old.into_iter().map(path).try_for_each(fs::remove_file)
    }

    fn sync(&self) -> io::Result<()> {
        Folder::unlocked(&self.folder)?.sync()
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use commonware_consensus::types::{Epoch, Round, View};
    use tempfile::TempDir;

    use super::{super::VoteStore, *};

    struct Home(TempDir, VoteCount);

    impl Home {
        fn new() -> Self {
            let home = TempDir::new().unwrap();
            let [votes, notes] = ["votes", "trust"].map(|it| home.path().join(it));
            Self(home, VoteCount::new(votes, notes, Default::default()))
        }

        fn run(&self, script: &str) {
            let status = Command::new("sh").args(["-c", script]).current_dir(&self.0).status();
            assert!(status.unwrap().success(), "{script}");
        }

        /// Starts, and signs so many votes in one view, with a snapshot before the last of several. Returns whether the disk was short.
        async fn start(&self, votes: usize) -> bool {
            let (count, round) = (&self.1, Round::new(Epoch::zero(), View::new(7)));
            let was_short = count.is_short().unwrap();
            count.level().unwrap();
            let store = VoteStore::open(&count.disk.folder).unwrap();
            let store = Arc::new(store.counted(Some(count.clone())));
            store.settle(None, async {}).await.unwrap();
            for vote in 0..votes {
                store.put(round, vec![vote as u8; 100].into()).await.unwrap();
                if vote + 2 == votes {
                    self.run("cp -a votes snapshot");
                }
            }
            was_short
        }
    }

    /// Expected to fail: see `docs/known-issues.md`. `441817a2` logs its votes, and does not count them.
    #[tokio::test]
    #[should_panic(expected = "the snapshot passes")]
    async fn a_snapshot_from_the_time_of_a_rollback_is_short() {
        let home = Home::new();
        home.start(1).await;
        let earlier = Arc::new(VoteStore::open(&home.1.disk.folder).unwrap());
        earlier.settle(None, async {}).await.unwrap();
        for (view, script) in [(8, "cp -a votes snapshot"), (9, "true")] {
            let round = Round::new(Epoch::zero(), View::new(view));
            earlier.put(round, vec![1; 100].into()).await.unwrap();
            home.run(script);
            assert!(!home.1.is_short().unwrap(), "a sound disk is short");
        }
        home.run("rm -r votes && mv snapshot votes");
        assert!(home.start(0).await, "the snapshot passes");
    }

    #[tokio::test]
    async fn a_snapshot_that_lacks_one_vote_is_short_whatever_was_started_meanwhile() {
        const PUT_BACK: &str = "rm -r votes && cp -a snapshot votes";
        let home = Home::new();
        for (script, votes, is_short) in [
            ("true", 3, false),
            ("mv votes current", 0, false),
            (PUT_BACK, 0, true),
            ("true", 0, false),
            (PUT_BACK, 0, true),
            ("rm -r votes && cp -a current votes", 0, false),
            ("rm -r votes", 1, false),
            ("rm -r votes && mv current votes", 0, true),
            ("rm -r trust && cp -a snapshot/. votes", 0, true),
            ("true", 0, false),
            ("rm -r snapshot", 300, false),
            ("true", 0, false),
            ("true", 0, false),
            (PUT_BACK, 0, true),
        ] {
            home.run(script);
            assert_eq!(home.start(votes).await, is_short, "{script}");
        }
    }
}
