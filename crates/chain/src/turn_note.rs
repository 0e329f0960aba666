//! Carries a node's turn over a crash, after which its operator may still stop it.
//!
//! The *note* is an empty file whose name says when the turn was last prolonged. So it cannot be torn, and
//! needs no free block of the disk. It is written beside the blocks and in the home, and leave is granted only while one
//! of those has it. A grant is also noted in memory: `journal/bugs/recovery/bug-crash-ended-a-turn.md`.

use std::{io, sync::Arc, time::Duration};

use kestrel_disk::{Disk, Volatile};
use kestrel_gates::{LEAVE_LASTS, Turn};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::params::{TURN_NOTED_AHEAD, TURN_NOTED_EVERY};

const PREFIX: &str = "turn-to-";

/// Until when a turn was prolonged, in Unix milliseconds, and whether it wipes.
type Prolonged = (u64, bool);

pub(crate) struct Note {
    pub(crate) folders: Vec<Arc<Folder>>,
    /// With the last grant that it has. `None` once the node has been told to stop.
    memory: Mutex<Option<(Arc<Volatile>, u64)>>,
}

/// Each is written by a task of its own, so that one which hangs holds up no other.
pub(crate) struct Folder {
    disk: Arc<dyn Disk>,
    /// The notes that may be on the disk. `None` once the node has been told to stop.
    files: Mutex<Option<Vec<String>>>,
    synced: Mutex<Option<Prolonged>>,
    pub(crate) outdated: Notify,
}

/// Whether a grant would outlast a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Noted {
    Yes,
    /// The disks are slow.
    Soon,
    No,
}

impl Note {
    /// Also returns what is left of an earlier process's turn. The `clock` shows `now` in Unix milliseconds.
    pub(crate) fn open(
        disks: impl IntoIterator<Item = Arc<dyn Disk>>,
        memory: Option<Arc<Volatile>>,
        now: Instant,
        clock: u64,
    ) -> (Self, Turn) {
        let marks = memory.iter().flat_map(|it| it.find(PREFIX));
        let mut names = Vec::from_iter(marks.map(|(_, rest)| format!("{PREFIX}{rest}")));
        let folder = |disk: Arc<dyn Disk>| {
            let mut files = disk.list().unwrap_or_default();
            files.retain(|it| parse(it).is_some());
            names.extend(files.clone());
            let (files, synced) = (Mutex::new(Some(files)), Mutex::default());
            Arc::new(Folder { disk, files, synced, outdated: Notify::new() })
        };
        let folders = disks.into_iter().map(folder).collect();
        let turn = names.iter().filter_map(|it| parse(it)).max().and_then(|(at, wipes)| {
            let granted = now.checked_sub(Duration::from_millis(clock.saturating_sub(at)))?;
            Some(Turn::resumed(at, wipes, granted))
        });
        (Self { folders, memory: Mutex::new(memory.map(|it| (it, 0))) }, turn.unwrap_or_default())
    }

    /// Whether a folder has a note of a grant `at` a Unix time.
    pub(crate) fn covers(&self, at: u64, wipes: bool) -> Noted {
        let synced = self.folders.iter().filter_map(|it| *it.synced.lock());
        match synced.filter(|it| it.1 >= wipes).map(|it| it.0).max() {
            Some(until) if until >= at => Noted::Yes,
            Some(until) if Duration::from_millis(at - until) < LEAVE_LASTS => Noted::Soon,
            _ => Noted::No,
        }
    }

    /// Notes in memory that leave is granted `at` a Unix time. It never waits for the disk.
    pub(crate) fn remember_grant(&self, at: u64, wipes: bool) {
        if let Some((memory, last)) = &mut *self.memory.lock()
            && Duration::from_millis(last.abs_diff(at)) >= TURN_NOTED_EVERY
        {
            *last = at;
            let _ = memory.set(PREFIX, &name((at, wipes))[PREFIX.len()..]);
        }
    }

    /// Removes the notes, and takes no other.
    pub(crate) fn end(&self) {
        self.memory.lock().take().inspect(|(memory, _)| memory.clear(PREFIX));
        for folder in &self.folders {
            if let Some(files) = &mut folder.files.lock().take() {
                folder.replace(files, None);
            }
        }
    }
}

impl Folder {
    /// Notes a turn that was prolonged at a Unix time, or that there is none. The note reaches a little ahead, to cover
    /// the grants until the next.
    pub(crate) fn set(&self, turn: Option<Prolonged>) {
        let ahead = TURN_NOTED_AHEAD.as_millis() as u64;
        if let Some(files) = &mut *self.files.lock() {
            self.replace(files, turn.map(|(at, wipes)| (at.saturating_add(ahead), wipes)));
        }
    }

    fn replace(&self, files: &mut Vec<String>, turn: Option<Prolonged>) {
        let new = turn.map(name);
        if files.iter().eq(&new) {
            return;
        }
        if turn.is_none() {
            *self.synced.lock() = None;
        }
        let mut attempt = || -> io::Result<()> {
            if let Some(new) = new.as_ref().filter(|it| !files.contains(it)) {
                self.disk.create(new)?;
                files.push(new.clone());
            }
            files.retain(|it| {
                Some(it) == new.as_ref()
                    || self.disk.remove(it).is_err_and(|it| it.kind() != io::ErrorKind::NotFound)
            });
            self.disk.sync()
        };
        match attempt() {
            Ok(()) => *self.synced.lock() = turn,
            // A home may be read-only. The gate says so if no folder takes the note.
            Err(error) => tracing::debug!(%error, "cannot note this node's turn at the gate"),
        }
    }
}

fn name((at, wipes): Prolonged) -> String {
    format!("{PREFIX}{}-{at}", if wipes { "wipe" } else { "stop" })
}

fn parse(file: &str) -> Option<Prolonged> {
    let at = file.rsplit_once('-')?.1.parse().ok()?;
    [(at, false), (at, true)].into_iter().find(|it| name(*it) == file)
}

#[cfg(test)]
mod tests {
    use kestrel_disk::MemoryDisk;

    use super::*;

    const AT: u64 = 1_000_000;

    /// Has the first folder note a turn up to `at`.
    fn set(note: &Note, at: u64, wipes: bool) {
        note.folders[0].set(Some((at - TURN_NOTED_AHEAD.as_millis() as u64, wipes)));
    }

    fn noted() -> (Arc<MemoryDisk>, Note) {
        let disk = Arc::new(MemoryDisk::new());
        let (note, _) = Note::open([disk.clone() as _], None, Instant::now(), 0);
        set(&note, AT - 1000, false);
        set(&note, AT, true);
        (disk, note)
    }

    /// Whether a node that starts at `clock` is leaving so much `later`, and then whether it wipes.
    fn resumed(disk: &Arc<MemoryDisk>, clock: u64, later: Duration) -> Option<bool> {
        let now = Instant::now();
        let intent = Note::open([disk.clone() as _], None, now, clock).1.intent(now + later);
        intent.filter(|it| it.is_leaving).map(|it| it.wipes)
    }

    #[test]
    fn a_start_resumes_the_rest_of_a_turn_and_no_more_than_a_whole_one_if_the_clock_went_back() {
        let ((disk, _), ms) = (noted(), Duration::from_millis(1));
        assert_eq!(disk.list().unwrap(), ["turn-to-wipe-1000000"]);
        for (clock, rest) in [(AT + 100, LEAVE_LASTS - 100 * ms), (0, LEAVE_LASTS)] {
            let turns = [rest - ms, rest].map(|later| resumed(&disk, clock, later));
            assert_eq!(turns, [Some(true), None]);
        }
        assert_eq!(resumed(&disk, u64::MAX, Duration::ZERO), None);
    }

    #[test]
    fn a_stop_ends_the_turn_also_if_a_write_comes_late() {
        let (disk, note) = noted();
        note.end();
        set(&note, AT, false);
        assert!(disk.list().unwrap().is_empty());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_turn_that_the_disk_never_took_outlasts_a_crash() {
        let (disk, place) =
            (Arc::new(MemoryDisk::new()), tempfile::tempdir_in("/dev/shm").unwrap());
        let start = || {
            let memory = Volatile::open(vec![place.path().into()], "key", place.path());
            let (note, turn) =
                Note::open([disk.clone() as _], Some(memory.into()), Instant::now(), AT);
            (note, turn.intent(Instant::now()).is_some_and(|it| it.is_leaving))
        };
        let (note, _) = start();
        disk.fail_after(Some(0));
        set(&note, AT, false);
        note.remember_grant(AT, false);
        disk.fail_after(None);
        let (note, is_leaving) = start();
        assert!(is_leaving, "the turn is forgotten");
        note.end();
        note.remember_grant(AT, false);
        assert!(!start().1, "it has outlasted a stop");
    }

    #[test]
    fn a_grant_waits_until_one_of_the_folders_has_its_note() {
        let disks = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
        let open = || Note::open(disks.clone().map(|it| it as _), None, Instant::now(), AT);
        let (note, _) = open();
        let covers = |at| {
            note.folders.iter().for_each(|it| it.set(Some((at, false))));
            note.covers(at, false)
        };
        disks.iter().for_each(|it| it.fail_after(Some(0)));
        assert_eq!(covers(AT), Noted::No);
        disks[1].fail_after(None);
        assert_eq!(covers(AT), Noted::Yes);
        assert_eq!(note.covers(AT, true), Noted::No);
        assert_eq!(
            [10_000, 99_000].map(|ms| note.covers(AT + ms, false)),
            [Noted::Soon, Noted::No]
        );
        assert!(
            open().1.intent(Instant::now()).is_some_and(|it| it.is_leaving),
            "a reboot ends it"
        );
    }

    #[test]
    fn a_refused_write_leaves_a_note_and_the_next_tidies_up() {
        for steps in 0..3 {
            let (disk, note) = noted();
            disk.fail_after(Some(steps));
            set(&note, AT + 1, true);
            disk.fail_after(None);
            assert_eq!(resumed(&disk, AT, Duration::ZERO), Some(true));
            set(&note, AT + 2, true);
            assert_eq!(disk.list().unwrap(), ["turn-to-wipe-1000002"]);
        }
    }
}
