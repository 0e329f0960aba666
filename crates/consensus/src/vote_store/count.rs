//! Counts a home's votes in two names: `voted-N` beside the votes, and a *note* outside their disk.
//!
//! A snapshot of that disk, or an old one that shows again, is sound in every byte. Only the note can tell that it
//! lacks votes. So the note rises before each vote leaves, and never falls. A disk that knows that it lacks
//! votes is given the note's number, and a later one that is put in its place is still held against the note.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
};

use kestrel_disk::{Disk, Folder};

use super::{log::side_by_side, marks::has_a_round};

/// The two places where votes are counted.
#[derive(Clone, Debug)]
pub struct VoteCount {
    disk: Number,
    note: Number,
}

impl VoteCount {
    /// The note lies in the folder `notes`, and has its number `between` these two.
    pub fn new(votes: PathBuf, notes: PathBuf, between: [String; 2]) -> Self {
        let disk = Number { folder: votes, between: ["voted-".into(), String::new()] };
        Self { disk, note: Number { folder: notes, between } }
    }

    /// Whether the disk has been used and lacks later votes, or has had older files copied over it.
    pub fn is_short(&self) -> io::Result<bool> {
        let counts = self.disk.all()?;
        let is_behind = counts.first() < self.noted()?.as_ref();
        Ok(counts.len() > 1 || (is_behind && has_a_round(&self.disk.folder)?))
    }

    /// Lets the disk pass from now on. If it [is short](Self::is_short), it must be blank by now.
    pub fn level(&self) -> io::Result<()> {
        self.highest()?.map_or(Ok(()), |highest| self.disk.set(highest))
    }

    fn highest(&self) -> io::Result<Option<u64>> {
        Ok(self.disk.all()?.pop().max(self.noted()?))
    }

    /// The node has noted nothing in a folder that it may not list.
    fn noted(&self) -> io::Result<Option<u64>> {
        match self.note.all() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
            notes => Ok(notes?.pop()),
        }
    }
}

/// Counts the votes of one run of the engine.
pub(super) struct Counter {
    count: VoteCount,
    sync_note: SyncSender<()>,
}

impl Counter {
    pub fn start(count: VoteCount) -> io::Result<Self> {
        let ((sync_note, wanted), note) = (sync_channel(1), count.note.clone());
        let sync = move || wanted.iter().for_each(|()| drop(note.sync()));
        thread::Builder::new().name("vote-note".into()).spawn(sync)?;
        Ok(Self { count, sync_note })
    }

    /// Counts the vote that `save` makes durable. A home may be read-only, so only `save` can fail it.
    pub fn count(&self, save: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let VoteCount { disk, note } = &self.count;
        let count_on_disk = || {
            let highest = disk.all()?.pop().max(self.count.noted().unwrap_or(None));
            let next = highest.unwrap_or(0).saturating_add(1);
            disk.set(next).and_then(|()| disk.sync()).map(|()| next)
        };
        // No power cut may leave the note ahead of the disk.
        let ((), counted) = side_by_side(save, || Ok(count_on_disk()))?;
        match counted.and_then(|next| note.set(next)) {
            Ok(()) => _ = self.sync_note.try_send(()),
            Err(error) => tracing::debug!(%error, "cannot note a vote in the home"),
        }
        Ok(())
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
    fn all(&self) -> io::Result<Vec<u64>> {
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
    fn set(&self, number: u64) -> io::Result<()> {
        let [start, end] = &self.between;
        let path = |number: u64| self.folder.join(format!("{start}{number}{end}"));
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
    use std::{process::Command, sync::Arc};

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

        /// Starts, and signs so many votes in one view. Returns whether the disk was short.
        async fn start(&self, votes: usize) -> bool {
            let (count, round) = (&self.1, Round::new(Epoch::zero(), View::new(7)));
            let was_short = count.is_short().unwrap();
            count.level().unwrap();
            let store = VoteStore::open(&count.disk.folder).unwrap();
            let store = Arc::new(store.counted(Some(count.clone())).unwrap());
            store.settle(None, async {}).await.unwrap();
            for _ in 0..votes {
                store.mark(round).await.unwrap();
            }
            was_short
        }
    }

    #[tokio::test]
    async fn a_snapshot_that_lacks_one_vote_is_short_whatever_was_started_meanwhile() {
        const PUT_BACK: &str = "rm -r votes && cp -a snapshot votes";
        let home = Home::new();
        for (script, votes, is_short) in [
            ("true", 1, false),
            ("cp -a votes snapshot", 1, false),
            ("mv votes current", 0, false),
            (PUT_BACK, 0, true),
            ("true", 0, false),
            (PUT_BACK, 0, true),
            ("rm -r votes && cp -a current votes", 0, false),
            ("rm -r votes", 1, false),
            ("rm -r votes && mv current votes", 0, true),
            ("rm -r trust && cp -a snapshot/. votes", 0, true),
            ("true", 0, false),
        ] {
            home.run(script);
            assert_eq!(home.start(votes).await, is_short, "{script}");
        }
    }
}
