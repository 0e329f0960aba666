//! Carries a node's turn over a crash, after which its operator may still stop it.
//!
//! The *note* is an empty file whose name says when the turn was last prolonged. So it cannot be torn, and
//! needs no free block of the disk. A turn that is granted is also noted in memory, in case the disk refuses or
//! hangs: `journal/bugs/recovery/bug-crash-ended-a-turn.md`.

use std::{io, sync::Arc, time::Duration};

use kestrel_disk::{Disk, Volatile};
use kestrel_gates::Turn;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::params::TURN_NOTED_EVERY;

const PREFIX: &str = "turn-to-";

pub(crate) struct Note {
    disk: Arc<dyn Disk>,
    /// The notes that may be on the disk. `None` once the node has been told to stop.
    files: Mutex<Option<Vec<String>>>,
    /// With the last grant that it has. `None` once the node has been told to stop.
    memory: Mutex<Option<(Arc<Volatile>, u64)>>,
    pub(crate) outdated: Notify,
}

impl Note {
    /// Also returns what is left of an earlier process's turn. The `clock` shows `now` in Unix milliseconds.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        memory: Option<Arc<Volatile>>,
        now: Instant,
        clock: u64,
    ) -> (Self, Turn) {
        let mut files = disk.list().unwrap_or_default();
        files.retain(|it| parse(it).is_some());
        let marks = memory.iter().flat_map(|it| it.find(PREFIX));
        let names = files.iter().cloned().chain(marks.map(|(_, rest)| format!("{PREFIX}{rest}")));
        let turn = names.filter_map(|it| parse(&it)).max().and_then(|(at, wipes)| {
            let granted = now.checked_sub(Duration::from_millis(clock.saturating_sub(at)))?;
            Some(Turn::resumed(at, wipes, granted))
        });
        let memory = Mutex::new(memory.map(|it| (it, 0)));
        let note = Self { disk, files: Mutex::new(Some(files)), memory, outdated: Notify::new() };
        (note, turn.unwrap_or_default())
    }

    /// Notes a turn that was prolonged `at` a Unix time, and whether it `wipes`, or that there is none.
    pub(crate) fn set(&self, turn: Option<(u64, bool)>) {
        if let Some(files) = &mut *self.files.lock() {
            self.replace(files, turn.map(name));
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

    /// Removes the note, and takes no other.
    pub(crate) fn end(&self) {
        self.memory.lock().take().inspect(|(memory, _)| memory.clear(PREFIX));
        if let Some(files) = &mut self.files.lock().take() {
            self.replace(files, None);
        }
    }

    fn replace(&self, files: &mut Vec<String>, new: Option<String>) {
        let mut attempt = || -> io::Result<()> {
            if files.iter().eq(&new) {
                return Ok(());
            }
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
        if let Err(error) = attempt() {
            tracing::warn!(%error, "cannot note this node's turn at the gate: check the disk");
        }
    }
}

fn name((at, wipes): (u64, bool)) -> String {
    format!("{PREFIX}{}-{at}", if wipes { "wipe" } else { "stop" })
}

fn parse(file: &str) -> Option<(u64, bool)> {
    let at = file.rsplit_once('-')?.1.parse().ok()?;
    [(at, false), (at, true)].into_iter().find(|it| name(*it) == file)
}

#[cfg(test)]
mod tests {
    use kestrel_disk::MemoryDisk;
    use kestrel_gates::LEAVE_LASTS;

    use super::*;

    const AT: u64 = 1_000_000;

    fn noted() -> (Arc<MemoryDisk>, Note) {
        let disk = Arc::new(MemoryDisk::new());
        let (note, _) = Note::open(disk.clone(), None, Instant::now(), 0);
        note.set(Some((AT - 1000, false)));
        note.set(Some((AT, true)));
        (disk, note)
    }

    /// Whether a node that starts at `clock` is leaving so much `later`, and then whether it wipes.
    fn resumed(disk: &Arc<MemoryDisk>, clock: u64, later: Duration) -> Option<bool> {
        let now = Instant::now();
        let intent = Note::open(disk.clone(), None, now, clock).1.intent(now + later);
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
        note.set(Some((AT, false)));
        assert!(disk.list().unwrap().is_empty());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_turn_that_the_disk_never_took_outlasts_a_crash() {
        let (disk, place) =
            (Arc::new(MemoryDisk::new()), tempfile::tempdir_in("/dev/shm").unwrap());
        let start = || {
            let memory = Volatile::open(vec![place.path().into()], "key", place.path());
            let (note, turn) = Note::open(disk.clone(), Some(memory.into()), Instant::now(), AT);
            (note, turn.intent(Instant::now()).is_some_and(|it| it.is_leaving))
        };
        let (note, _) = start();
        disk.fail_after(Some(0));
        note.set(Some((AT, false)));
        note.remember_grant(AT, false);
        disk.fail_after(None);
        let (note, is_leaving) = start();
        assert!(is_leaving, "the turn is forgotten");
        note.end();
        note.remember_grant(AT, false);
        assert!(!start().1, "it has outlasted a stop");
    }

    #[test]
    fn a_refused_write_leaves_a_note_and_the_next_tidies_up() {
        for steps in 0..3 {
            let (disk, note) = noted();
            disk.fail_after(Some(steps));
            note.set(Some((AT + 1, true)));
            disk.fail_after(None);
            assert_eq!(resumed(&disk, AT, Duration::ZERO), Some(true));
            note.set(Some((AT + 2, true)));
            assert_eq!(disk.list().unwrap(), ["turn-to-wipe-1000002"]);
        }
    }
}
