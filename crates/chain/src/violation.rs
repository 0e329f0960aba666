//! Keeps a node down once it has seen a safety violation.
//!
//! What showed the violation may have been the word of peers, which a new process has not heard. The
//! *mark* is an empty file whose name holds the conflict. So it cannot be torn, and needs no free block
//! of the disk. Only the operator deletes it.
//!
//! It lies beside the blocks, or in a spare folder if their disk refuses it. In the first case the spare
//! folder has a copy, which counts only if the folder of the blocks is lost. While both refuse it, it is kept in memory.

use std::{io, path::Path, sync::Arc};

use kestrel_disk::{Disk, Volatile};
use parking_lot::Mutex;

use crate::{error::Conflict, folders::Subfolder};

const PREFIX: &str = "safety-violation-";
const COPY: &str = "copy-of-";

pub(crate) struct Mark {
    disk: Arc<dyn Disk>,
    spare: Option<Arc<dyn Disk>>,
    memory: Option<Arc<Volatile>>,
    /// Held while the file is made.
    is_set: Mutex<bool>,
}

impl Mark {
    /// Also returns the conflict over which an earlier process has stopped.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        spare: Option<Arc<dyn Disk>>,
        memory: Option<Arc<Volatile>>,
    ) -> io::Result<(Self, Option<Conflict>)> {
        let mut found = find(&disk.list()?, "data/chain");
        if let Some(spare) = &spare {
            // A node can do without that folder.
            let files = spare.list().unwrap_or_default();
            let _ = match found {
                Some(conflict) => create(&**spare, &format!("{COPY}{}", name(conflict))),
                None => copies(&files).try_for_each(|(copy, _)| spare.remove(copy)),
            };
            found = found.or(find(&files, "trust/"));
        }
        let mark = Self { disk, spare, memory, is_set: Mutex::new(found.is_some()) };
        let found = found.or_else(|| mark.recall());
        Ok((mark, found))
    }

    /// The conflict of a mark in memory, which moves to the disk if that takes it now.
    fn recall(&self) -> Option<Conflict> {
        let (file, rest) = self.memory.as_ref()?.find(PREFIX).pop()?;
        let name = format!("{PREFIX}{rest}");
        let folder = match self.set(parse(&name)?) {
            true => "data/chain or trust/".into(),
            false => {
                self.memory.as_ref()?.find(PREFIX).pop().map_or(file, |it| it.0).with_file_name("")
            }
        };
        find(&[name], &folder.to_string_lossy())
    }

    /// Blocks on the disk, unless the mark is there already. False if both folders refuse it.
    pub(crate) fn set(&self, conflict: Conflict) -> bool {
        let (mut is_set, name) = (self.is_set.lock(), name(conflict));
        if *is_set {
            return true;
        }
        let mut made = create(&*self.disk, &name);
        if let Some(spare) = &self.spare {
            let prefix = if made.is_ok() { COPY } else { "" };
            made = create(&**spare, &format!("{prefix}{name}")).or(made);
        }
        *is_set = made.is_ok();
        let remembered = self.memory.as_ref().map(|memory| match made {
            Ok(()) => {
                memory.clear(PREFIX);
                Ok(())
            }
            Err(_) => memory.set(PREFIX, &name[PREFIX.len()..]),
        });
        if let Err(error) = made {
            let after = if matches!(remembered, Some(Ok(()))) { " after a reboot" } else { "" };
            tracing::error!(%error, "cannot mark the violation; do not start again{after}");
        }
        *is_set
    }
}

/// Makes a mark of any copy in the `spare` folder. Call it before the folder of the blocks is given up.
pub fn keep_marks_of_violations(spare: &Path) -> io::Result<()> {
    let spare = Subfolder::new(spare.into());
    copies(&spare.list().unwrap_or_default())
        .try_for_each(|(copy, mark)| spare.rename(copy, mark).and_then(|()| spare.sync()))
}

/// Each with the name of its mark.
fn copies(files: &[String]) -> impl Iterator<Item = (&str, &str)> {
    let named = files.iter().filter_map(|it| Some((it.as_str(), it.strip_prefix(COPY)?)));
    named.filter(|(_, mark)| parse(mark).is_some())
}

fn find(files: &[String], folder: &str) -> Option<Conflict> {
    let (file, conflict) = files.iter().find_map(|file| Some((file, parse(file)?)))?;
    tracing::error!(
        file,
        "this node has stopped over a safety violation, and stays down while this file is in \
         {folder}; see the runbook"
    );
    Some(conflict)
}

fn create(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.create(name).and_then(|_| disk.sync())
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

    #[cfg(target_os = "linux")]
    #[test]
    fn a_mark_that_the_disk_never_took_stops_the_next_start() {
        let disk = Arc::new(kestrel_disk::MemoryDisk::new());
        let place = tempfile::tempdir_in("/dev/shm").unwrap();
        let open = || {
            let memory = Volatile::open(vec![place.path().into()], "key", place.path());
            Mark::open(disk.clone(), Some(disk.clone()), Some(memory.into())).unwrap()
        };
        let (mark, conflict) =
            (open().0, Conflict { height: 14, held: Digest([1; 32]), other: None });
        disk.fail_after(Some(0));
        assert!(!mark.set(conflict));
        disk.fail_after(None);
        assert_eq!(open().1, Some(conflict), "it is forgotten");
        // It has moved to the disk, where the operator can delete it.
        disk.remove(&name(conflict)).unwrap();
        assert_eq!(open().1, None);
    }

    #[test]
    fn the_spare_folder_stops_a_start_only_if_the_other_has_refused_the_mark() {
        for refuses in [true, false] {
            let [disk, spare] = [(); 2].map(|()| Arc::new(kestrel_disk::MemoryDisk::new()));
            let open = || Mark::open(disk.clone(), Some(spare.clone()), None).unwrap();
            let (mark, conflict) =
                (open().0, Conflict { height: 14, held: Digest([1; 32]), other: None });
            disk.fail_after(refuses.then_some(0));
            assert!(mark.set(conflict));
            disk.fail_after(None);
            disk.remove(&name(conflict)).unwrap();
            assert_eq!(open().1.is_some(), refuses);
            assert_eq!(spare.list().unwrap().len(), usize::from(refuses));
        }
    }

    #[test]
    fn a_mark_has_this_name_and_gives_its_conflict_back() {
        let (held, other) = ("01".repeat(32), "02".repeat(32));
        for (other, end) in [(None, String::new()), (Some(Digest([2; 32])), format!("-{other}"))] {
            let disk = Arc::new(kestrel_disk::MemoryDisk::new());
            let conflict = Conflict { height: 14, held: Digest([1; 32]), other };
            let (mark, earlier) = Mark::open(disk.clone(), None, None).unwrap();
            assert_eq!(earlier, None);
            mark.set(conflict);
            assert_eq!(disk.list().unwrap(), [format!("safety-violation-14-{held}{end}")]);
            assert_eq!(Mark::open(disk.clone(), None, None).unwrap().1, Some(conflict));
        }
    }
}
