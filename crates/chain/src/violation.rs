//! Keeps a node down once it has seen a safety violation.
//!
//! What showed the violation may have been the word of peers, which a new process has not heard. The
//! *mark* is an empty file whose name holds the conflict. So it cannot be torn, and needs no free block
//! of the disk. Only the operator deletes it.

use std::{io, sync::Arc};

use kestrel_disk::Disk;
use parking_lot::Mutex;

use crate::error::Conflict;

const PREFIX: &str = "safety-violation-";

pub(crate) struct Mark {
    disk: Arc<dyn Disk>,
    /// Held while the file is made.
    is_set: Mutex<bool>,
}

impl Mark {
    /// Also returns the conflict over which an earlier process has stopped.
    pub(crate) fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Option<Conflict>)> {
        let mut found = None;
        for file in disk.list()? {
            if let Some(conflict) = parse(&file) {
                tracing::error!(
                    file,
                    "this node has stopped over a safety violation, and stays down while this \
                     file is in data/chain; see the runbook"
                );
                found = Some(conflict);
            }
        }
        Ok((Self { disk, is_set: Mutex::new(found.is_some()) }, found))
    }

    /// Blocks on the disk, unless the mark is there already. False if the disk refuses it.
    pub(crate) fn set(&self, conflict: Conflict) -> bool {
        let mut is_set = self.is_set.lock();
        if *is_set {
            return true;
        }
        match self.disk.create(&name(conflict)).and_then(|_| self.disk.sync()) {
            Ok(()) => *is_set = true,
            Err(error) => tracing::error!(%error, "cannot mark the violation; do not start again"),
        }
        *is_set
    }
}

fn name(Conflict { height, held, other }: Conflict) -> String {
    let other = other.map(|other| format!("-{other}")).unwrap_or_default();
    format!("{PREFIX}{height}-{held}{other}")
}

fn parse(name: &str) -> Option<Conflict> {
    let mut parts = name.strip_prefix(PREFIX)?.split('-');
    let (height, held) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some(Conflict { height, held, other: parts.next().and_then(|other| other.parse().ok()) })
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::Digest;

    use super::*;

    /// Expected to fail: see `docs/known-issues.md`.
    #[test]
    #[should_panic(expected = "it is forgotten")]
    fn a_mark_that_the_disk_never_took_stops_the_next_start() {
        let disk = Arc::new(kestrel_disk::MemoryDisk::new());
        let (mark, _) = Mark::open(disk.clone()).unwrap();
        disk.fail_after(Some(0));
        mark.set(Conflict { height: 14, held: Digest([1; 32]), other: None });
        disk.fail_after(None);
        assert!(Mark::open(disk).unwrap().1.is_some(), "it is forgotten");
    }

    #[test]
    fn a_mark_has_this_name_and_gives_its_conflict_back() {
        let (held, other) = ("01".repeat(32), "02".repeat(32));
        for (other, end) in [(None, String::new()), (Some(Digest([2; 32])), format!("-{other}"))] {
            let disk = Arc::new(kestrel_disk::MemoryDisk::new());
            let conflict = Conflict { height: 14, held: Digest([1; 32]), other };
            let (mark, earlier) = Mark::open(disk.clone()).unwrap();
            assert_eq!(earlier, None);
            mark.set(conflict);
            assert_eq!(disk.list().unwrap(), [format!("safety-violation-14-{held}{end}")]);
            assert_eq!(Mark::open(disk.clone()).unwrap().1, Some(conflict));
        }
    }
}
