//! How far a home's votes go: on their disk, and in a *note* outside it.
//!
//! A snapshot of that disk, or an old one that shows again, is sound in every byte. Only the note can tell that it
//! lacks votes. So the note rises before each vote leaves, and never falls. A disk that knows that it lacks
//! votes is lifted above the note, and a later one that is put in its place is still held against the note.
//!
//! The name `voted-N` counts the first vote of each process, and each that does not lengthen the log. The note has N
//! and the log's [`Reach`], so most votes need no sync on their disk but the log's.
//!
//! An image of the whole home has the note too. So the same number is kept [in memory](VoteMemory).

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
    VoteMemory,
    log::{self, Reach, side_by_side},
    marks::highest_in,
};

/// The low bits of a note, which have the log's reach.
const REACH_BITS: u32 = Reach::BITS;

/// The three places where votes are counted.
#[derive(Clone, Debug)]
pub struct VoteCount {
    disk: Number,
    note: Number,
    pub(crate) memory: Arc<VoteMemory>,
    sync_time: Arc<Mutex<Duration>>,
}

impl VoteCount {
    /// The note lies in the folder `notes`, and has its number `between` these two.
    pub fn new(
        votes: PathBuf,
        notes: PathBuf,
        between: [String; 2],
        memory: Arc<VoteMemory>,
    ) -> Self {
        let disk = Number { folder: votes, between: ["voted-".into(), String::new()] };
        Self { disk, note: Number { folder: notes, between }, memory, sync_time: Arc::default() }
    }

    /// How long the last vote waited for the sync of its note. Clones share this.
    pub(crate) fn sync_time(&self) -> Duration {
        *self.sync_time.lock()
    }

    /// Whether the disk has been used and lacks later votes, or has had older files copied over it.
    pub fn is_short(&self) -> io::Result<bool> {
        let is_below_note =
            || -> io::Result<bool> { self.noted()?.map_or(Ok(false), |it| Ok(self.place()? < it)) };
        let is_used = highest_in(&self.disk.folder)?.is_some();
        Ok(self.disk.all()?.len() > 1
            || is_used && (is_below_note()? || self.is_behind_memory()?))
    }

    /// Whether votes were signed in this home since the boot which the disk lacks, as an unused one does.
    pub fn is_behind_memory(&self) -> io::Result<bool> {
        let Some(mark) = self.memory.mark() else { return Ok(false) };
        let was_below = self.memory.ceiling(&mark)?.is_some_and(|it| it < mark.place);
        Ok(!self.memory.has_token(&mark)? || was_below || self.place()? < mark.place)
    }

    fn place(&self) -> io::Result<u128> {
        let count = self.disk.all()?.first().copied().unwrap_or(0);
        // The store itself notices a log that is gone.
        Ok(place(count, log::furthest(&self.disk.folder)?.unwrap_or(Reach::MAX)))
    }

    /// Lets the disk pass until the next vote, whatever log it has. If the disk
    /// [is short](Self::is_short), it must be blank by now.
    pub fn level(&self) -> io::Result<()> {
        self.memory.cap_other_tokens(self.place().ok())?;
        let above_note = self.highest_note()?.map(|noted| (noted >> REACH_BITS) + 1);
        self.disk.all()?.pop().max(above_note).map_or(Ok(()), |count| self.disk.set(count))?;
        self.memory.level()
    }

    fn highest_note(&self) -> io::Result<Option<u128>> {
        Ok(self.noted()?.max(self.memory.mark().map(|it| it.place).filter(|it| *it > 0)))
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
        self.places.memory.note(self.count.map(|count| place(count, reach)));
        // No power cut may leave the note ahead of the disk.
        if let Err(error) = count.and_then(|count| self.places.note(place(count, reach))) {
            tracing::debug!(%error, "cannot note a vote in the home");
        }
        Ok(())
    }

    /// Above any other disk that has been [levelled](VoteCount::level) since the last vote.
    fn raise(&self) -> io::Result<u128> {
        let noted = self.places.highest_note()?.unwrap_or(0) >> REACH_BITS;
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
    use kestrel_disk::Volatile;
    use tempfile::TempDir;

    use super::{super::VoteStore, *};

    #[cfg(target_os = "linux")]
    const PUT_BACK_HOME: &str = "rm -r votes trust && mv snapshot votes";

    /// What a start takes the disk for.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Found {
        Sound,
        Doubted,
        Short,
    }

    struct Home {
        folder: TempDir,
        memory: Option<TempDir>,
        key: &'static str,
        trusts_disk: bool,
    }

    impl Home {
        fn new(memory: Option<TempDir>) -> Self {
            Self {
                folder: TempDir::new().unwrap(),
                key: "own",
                trusts_disk: memory.is_none(),
                memory,
            }
        }

        fn run(&self, script: &str) {
            let mut shell = Command::new("sh");
            shell.args(["-c", script]).current_dir(&self.folder);
            shell.envs(self.memory.as_ref().map(|it| ("MEMORY", it.path())));
            assert!(shell.status().unwrap().success(), "{script}");
        }

        fn count(&self) -> VoteCount {
            let [votes, notes] = ["votes", "trust"].map(|it| self.folder.path().join(it));
            let places = self.memory.iter().map(|it| it.path().into()).collect();
            let marks = Volatile::open(places, self.key, self.folder.path()).into();
            let memory = VoteMemory::open(marks, votes.clone(), self.key, self.trusts_disk);
            VoteCount::new(votes, notes, Default::default(), memory.into())
        }

        /// Starts, and signs so many votes in one view, with a snapshot before the last of several. A single
        /// one leaves a blank disk blank.
        async fn start(&self, votes: usize) -> Found {
            let (count, round) = (self.count(), Round::new(Epoch::zero(), View::new(7)));
            let found = match (count.is_short().unwrap(), count.memory.is_doubted()) {
                (true, _) => Found::Short,
                (false, true) => Found::Doubted,
                (false, false) => Found::Sound,
            };
            count.level().unwrap();
            let store = Arc::new(VoteStore::open(&count.disk.folder).unwrap().counted(Some(count)));
            assert!(found != Found::Doubted || store.marks.is_blank());
            store.settle(None, async {}).await.unwrap();
            store.mark_epoch(round.epoch()).await.unwrap();
            if votes > 1 {
                store.marks.end_blankness_at(round).unwrap();
            }
            for vote in 0..votes {
                store.put(round, vec![vote as u8; 100].into()).await.unwrap();
                if vote + 2 == votes {
                    self.run("rm -rf snapshot && cp -a votes snapshot");
                }
            }
            found
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_image_of_the_whole_home_is_short_until_a_reboot_and_then_in_doubt() {
        use Found::*;
        let home = Home::new(TempDir::new_in("/dev/shm").ok());
        let put_back = |image| format!("rm -rf votes trust && cp -a {image} votes");
        let reboot = r#"rm -r "${MEMORY:?}"/*"#;
        for (script, votes, found) in [
            ("true", 3, Doubted),
            ("true", 2, Sound),
            ("cp -a snapshot early", 2, Sound),
            ("true", 2, Sound),
            ("true", 2, Sound),
            (&put_back("snapshot"), 0, Short),
            ("true", 2, Sound),
            (&format!("cp -a votes late && {reboot}"), 0, Doubted),
            (&put_back("early"), 1, Doubted),
            ("true", 2, Doubted),
            ("true", 0, Sound),
            // It has a higher count, and lacks the last votes all the same.
            (&put_back("late"), 0, Short),
            // As the start of an earlier release does.
            ("rm votes/origin-*", 0, Doubted),
        ] {
            home.run(script);
            assert_eq!(home.start(votes).await, found, "{script}");
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_disk_that_has_voted_out_of_its_marks_reach_is_in_doubt_and_not_short() {
        let home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        home.run(r#"cd "${MEMORY:?}" && mkdir hidden && mv kestrel-* hidden"#);
        assert_eq!(home.start(3).await, Found::Doubted);
        home.run(r#"cd "${MEMORY:?}" && rm -r kestrel-* && mv hidden/* ."#);
        assert_eq!(home.start(0).await, Found::Doubted);
        home.count().memory.vouch().unwrap();
        assert_eq!(home.start(0).await, Found::Sound);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_trusted_disk_without_a_token_is_in_doubt_until_a_reboot() {
        let home = Home { trusts_disk: true, ..Home::new(TempDir::new_in("/dev/shm").ok()) };
        home.start(3).await;
        // As an image from before the upgrade is.
        home.run("rm -r votes trust && mv snapshot votes && rm votes/origin-*");
        assert_eq!(home.start(0).await, Found::Doubted);
        home.run(r#"rm -r "${MEMORY:?}"/*"#);
        assert_eq!(home.start(0).await, Found::Sound);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_vote_that_could_not_be_counted_takes_the_mark_away() {
        let home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        assert_eq!(home.start(0).await, Found::Sound);
        home.count().memory.note(None);
        assert_eq!(home.start(0).await, Found::Doubted);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_mark_of_a_wrong_key_costs_the_right_one_nothing() {
        let mut home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        home.key = "wrong";
        home.count().memory.end_doubt().unwrap();
        home.key = "own";
        assert_eq!(home.start(0).await, Found::Sound);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_operators_word_counts_for_one_disk_and_undoes_no_evidence() {
        let home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        home.run(r#"rm -r "${MEMORY:?}"/* trust"#);
        home.count().memory.vouch().unwrap();
        home.run("mv votes vouched && cp -a snapshot votes");
        assert_eq!(home.start(0).await, Found::Doubted);
        home.run("rm -r votes && mv vouched votes");
        assert_eq!(home.start(2).await, Found::Sound);
        home.run(PUT_BACK_HOME);
        home.count().memory.vouch().unwrap();
        assert_eq!(home.start(0).await, Found::Short);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_start_out_of_the_marks_reach_neither_clears_an_image_nor_costs_a_sound_disk() {
        for (script, found) in [("true", Found::Sound), (PUT_BACK_HOME, Found::Short)] {
            for key in ["own", "wrong"] {
                let mut home = Home::new(TempDir::new_in("/dev/shm").ok());
                home.start(3).await;
                home.run(script);
                // As under another path.
                let memory = std::mem::replace(&mut home.memory, TempDir::new_in("/dev/shm").ok());
                home.key = key;
                assert_eq!([home.start(0).await, home.start(0).await], [Found::Doubted; 2]);
                (home.memory, home.key) = (memory, "own");
                assert_eq!(home.start(2).await, found, "{script}, {key}");
                assert_eq!(home.start(0).await, Found::Sound);
            }
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_doubt_that_was_saved_outlasts_restarts_and_trust_until_it_is_ended() {
        let home = Home { trusts_disk: true, ..Home::new(TempDir::new_in("/dev/shm").ok()) };
        home.start(3).await;
        for votes in [None, Some(2)] {
            home.count().memory.doubt().unwrap();
            assert_eq!([home.start(0).await, home.start(1).await], [Found::Doubted; 2]);
            match votes {
                Some(votes) => drop(home.start(votes).await),
                None => home.count().memory.vouch().unwrap(),
            }
            assert_eq!(home.start(0).await, Found::Sound);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_start_on_an_empty_disk_that_signs_nothing_leaves_the_true_one_sound() {
        let home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        home.run("mv votes unmounted");
        home.start(0).await;
        home.run("rm -r votes && mv unmounted votes");
        assert_eq!(home.start(0).await, Found::Sound);
    }

    /// Expected to fail: see `docs/known-issues.md`.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    #[should_panic(expected = "it passes for sound")]
    async fn an_image_from_the_stop_before_a_rollback_is_noticed() {
        let mut home = Home::new(TempDir::new_in("/dev/shm").ok());
        home.start(3).await;
        home.run("mkdir image && cp -a votes trust image");
        let memory = home.memory.take();
        home.start(3).await;
        home.memory = memory;
        home.run("rm -r votes trust && mv image/* .");
        assert_ne!(home.start(0).await, Found::Sound, "it passes for sound");
    }

    #[tokio::test]
    async fn a_snapshot_that_lacks_one_vote_is_short_whatever_was_started_meanwhile() {
        const PUT_BACK: &str = "rm -r votes && cp -a snapshot votes";
        let home = Home::new(None);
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
            assert_eq!(home.start(votes).await == Found::Short, is_short, "{script}");
        }
    }
}
