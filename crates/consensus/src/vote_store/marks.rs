//! What the disk says of its votes in names alone, which do not rot. Each is an empty file, named in hex.
//!
//! The highest *mark* is named after a round, and no vote that the engine has sent lies above it. One more file
//! says that the disk is blank: it began empty or may have lost votes, and has not voted since. Another tells those
//! two cases apart. It goes only where the key can have lost no vote, and means nothing without the first.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::types::{Round, View};
use kestrel_disk::{Disk, Folder};
use parking_lot::Mutex;

use super::VoteMemory;

/// Where in [`Config::directory`](crate::Config::directory) they are.
pub const MARKS_FOLDER: &str = "marks";
/// The file there that [`mark_restored`] makes: "blank".
pub const BLANK: &str = "626c616e6b";
/// "damaged"
const DAMAGED: &str = "64616d61676564";

/// Says that this [`Config::directory`](crate::Config::directory) is a backup, which lacks later votes.
/// Its validator is then blank until it has voted again. Durable on return.
pub fn mark_restored(directory: &Path) -> io::Result<()> {
    create_in(directory, &[BLANK])
}

/// The same for one that takes the place of a damaged one, whose validator is therefore no newcomer.
pub fn mark_damaged(directory: &Path) -> io::Result<()> {
    create_in(directory, &[DAMAGED, BLANK])
}

/// Undoes what [`mark_damaged`] adds to [`mark_restored`]. Durable on return.
pub(crate) fn forget_damage(directory: &Path) -> io::Result<()> {
    let marks = directory.join(MARKS_FOLDER);
    if !marks.join(DAMAGED).try_exists()? {
        return Ok(());
    }
    let disk = Folder::unlocked(&marks)?;
    disk.remove(DAMAGED).and_then(|()| disk.sync())
}

/// Whether its marks say that a vote may have been sent from it.
pub fn has_voted(directory: &Path) -> io::Result<bool> {
    Ok(highest_in(directory)? > Some(Round::zero()))
}

/// Whether its marks say that it is blank, so that it vouches for no vote.
pub fn is_marked_blank(directory: &Path) -> io::Result<bool> {
    Ok(highest_in(directory)?.is_none() || directory.join(MARKS_FOLDER).join(BLANK).try_exists()?)
}

/// Whether its marks say that an epoch has begun, and that no vote has been sent in that one.
pub fn awaits_first_vote(directory: &Path) -> io::Result<bool> {
    Ok(highest_in(directory)?.is_some_and(|it| it.view() == View::zero()))
}

/// If no round is marked there, the disk is blank.
pub(super) fn highest_in(directory: &Path) -> io::Result<Option<Round>> {
    let names = match Folder::unlocked(&directory.join(MARKS_FOLDER)).and_then(|it| it.list()) {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) =>
        {
            Vec::new()
        }
        names => names?,
    };
    Ok(names.iter().filter_map(|it| round_of(it)).max())
}

fn create_in(directory: &Path, names: &[&str]) -> io::Result<()> {
    fs::create_dir_all(directory.join(MARKS_FOLDER))?;
    create(&Folder::unlocked(&directory.join(MARKS_FOLDER))?, names)?;
    Folder::unlocked(directory)?.sync()
}

/// One that exists is left alone, since no moment may be without it.
fn create(disk: &dyn Disk, names: &[&str]) -> io::Result<()> {
    let present = disk.list()?;
    let mut missing = names.iter().filter(|name| !present.iter().any(|it| it == *name));
    missing.try_for_each(|name| disk.create(name).map(drop))?;
    disk.sync()
}

/// Each change blocks, and is durable on return.
pub(crate) struct Marks {
    disk: Arc<dyn Disk>,
    /// Whether consensus had never run on this disk.
    pub is_first_start: bool,
    /// Whether [`BLANK`] was there at the start.
    was_blank: bool,
    was_damaged: bool,
    /// Whether votes may be lost, while only the state of the log says so.
    suspects_loss: AtomicBool,
    memory: OnceLock<Arc<VoteMemory>>,
    highest: Mutex<Option<Round>>,
}

impl Marks {
    /// A disk with no mark of a round is blank from now on.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let highest = names.iter().filter_map(|name| round_of(name)).max();
        let has = |wanted| names.iter().any(|name| name == wanted);
        let was_blank = has(BLANK) || highest.is_none();
        create(&*disk, was_blank.then_some(BLANK).as_slice())?;
        let was_damaged = was_blank && has(DAMAGED);
        Ok(Self {
            disk,
            is_first_start: highest.is_none(),
            was_blank,
            was_damaged,
            suspects_loss: false.into(),
            memory: OnceLock::new(),
            highest: highest.into(),
        })
    }

    pub fn highest(&self) -> Round {
        self.highest.lock().unwrap_or(Round::zero())
    }

    /// Before the first vote of this process.
    pub fn is_blank(&self) -> bool {
        self.was_blank || self.suspects_loss() || self.doubt().is_some()
    }

    /// Makes the disk blank while `memory` has it in doubt.
    pub(super) fn heed(&self, memory: Arc<VoteMemory>) {
        let _ = self.memory.set(memory);
    }

    fn doubt(&self) -> Option<&VoteMemory> {
        self.memory.get().map(Arc::as_ref).filter(|it| it.is_doubted())
    }

    /// Whether it [is blank](Self::is_blank) because it may have lost a vote.
    pub fn is_damaged(&self) -> bool {
        self.was_damaged || self.suspects_loss()
    }

    /// Makes the disk blank for this start alone.
    pub(super) fn suspect_loss(&self) {
        self.suspects_loss.store(true, SeqCst);
    }

    pub(super) fn suspects_loss(&self) -> bool {
        self.suspects_loss.load(SeqCst)
    }

    /// Makes a suspected loss last until the disk has voted again.
    pub(super) fn confirm_loss(&self) -> io::Result<()> {
        let _alone = self.highest.lock();
        if self.suspects_loss() {
            create(&*self.disk, &[DAMAGED, BLANK])?;
        }
        self.suspects_loss.store(false, SeqCst);
        Ok(())
    }

    pub fn raise(&self, round: Round) -> io::Result<()> {
        let mut highest = self.highest.lock();
        if Some(round) > *highest {
            let lower = kestrel_disk::through_an_outage(|| self.disk.list())?
                .into_iter()
                .filter(|it| round_of(it).is_some_and(|it| it < round));
            kestrel_disk::through_an_outage(|| self.disk.create(&hex::encode(round.encode())))?;
            self.disk.sync()?;
            lower.for_each(|name| drop(self.disk.remove(&name)));
            *highest = Some(round);
        }
        Ok(())
    }

    /// `round` lies above all votes that the disk may have lost. It is marked first, since a disk that is
    /// not blank vouches for its highest round.
    pub fn end_blankness_at(&self, round: Round) -> io::Result<()> {
        self.raise(round)?;
        let _alone = self.highest.lock();
        self.suspects_loss.store(false, SeqCst);
        self.disk.remove(BLANK)?;
        self.disk.sync()?;
        let _ = self.doubt().map(VoteMemory::end_doubt);
        Ok(())
    }
}

fn round_of(name: &str) -> Option<Round> {
    Round::decode(hex::decode(name).ok()?).ok()
}
