//! The files that note the gaps of a log are only hints, so a disk that refuses them stops nothing.

use std::io;
use std::sync::Arc;

use kestrel_store::{Disk, File};
use parking_lot::Mutex;

use super::*;

/// Its log is one file.
const ROOMY: Config = Config { file_bytes: 4 << 20, memory_bytes: 1 << 32, ..SMALL };
const FOLDER: &str = "folder";

/// Which call fails, and for the names with which ending.
type Fault = (&'static str, &'static str);

/// A disk or one of its files, with its name.
#[derive(Clone)]
struct Refusing<T> {
    inner: T,
    name: String,
    faults: Arc<Mutex<Vec<Fault>>>,
    has_refused: Arc<AtomicBool>,
    inodes: usize,
}

impl<T> Refusing<T> {
    fn allow(&self, call: &str, name: &str) -> io::Result<()> {
        if self.faults.lock().iter().any(|it| it.0 == call && name.ends_with(it.1)) {
            self.has_refused.store(true, Relaxed);
            return Err(io::Error::other("the disk refuses"));
        }
        Ok(())
    }
}

impl Disk for Refusing<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.allow("create", name)?;
        if !hints(&self.inner).is_empty() {
            self.allow("create after a hint", name).map_err(|_| io::ErrorKind::StorageFull)?;
        }
        if self.list()?.len() >= self.inodes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let Self { faults, has_refused, inodes, .. } = self.clone();
        let inner = self.inner.create(name)?;
        Ok(Arc::new(Refusing { inner, name: name.into(), faults, has_refused, inodes }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.allow("remove", name).and_then(|()| self.inner.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.allow("rename", to).and_then(|()| self.inner.rename(from, to))
    }

    fn sync(&self) -> io::Result<()> {
        // An opening syncs the folder once before it writes any hint.
        if !hints(&self.inner).is_empty() {
            self.allow("sync", &self.name)?;
        }
        self.inner.sync()
    }
}

impl File for Refusing<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.inner.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.allow("write", &self.name).and_then(|()| self.inner.write(offset, bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.allow("sync", &self.name).and_then(|()| self.inner.sync())
    }
}

/// The kinds of hint that it has.
fn hints(disk: &MemoryDisk) -> Vec<&'static str> {
    let names = disk.list().unwrap();
    [".gap", ".rewrites"].into_iter().filter(|it| names.iter().any(|n| n.ends_with(it))).collect()
}

/// A whole store, and a copy of its disk that has lost two blocks. A later block has divided cells.
fn with_a_gap(faults: &[Fault]) -> (Store, Refusing<MemoryDisk>) {
    let disk = MemoryDisk::new();
    let whole = Store::open_on(disk.clone(), ROOMY).unwrap();
    whole.load(genesis(2000)).unwrap();
    let log = |disk: &MemoryDisk| {
        disk.open(disk.list().unwrap().iter().find(|it| it.ends_with(".log")).unwrap()).unwrap()
    };
    let ends = [10, 300, 2000, 300, 0, 0, 0, 0, 0].map(|count| {
        commit(&whole, count);
        whole.flush().unwrap();
        log(&disk).size().unwrap()
    });
    let inner = disk.after_power_loss(0);
    for (start, end) in [(ends[0], ends[1]), (ends[2], ends[3])] {
        log(&inner).write(start, &vec![0; (end - start) as usize]).unwrap();
    }
    let faults = Arc::new(Mutex::new(faults.to_vec()));
    let (has_refused, inodes) = (Arc::default(), usize::MAX);
    (whole, Refusing { inner, name: FOLDER.into(), faults, has_refused, inodes })
}

fn opened(disk: &Refusing<MemoryDisk>) -> Store {
    let store = Store::open_on(disk.clone(), ROOMY).unwrap();
    assert!(!store.gaps().is_empty() && !store.rewrites().is_empty());
    store
}

/// The damaged log makes that due.
fn merge(store: &Store) {
    store.check().unwrap();
    maintain(store);
    store.flush().unwrap();
    assert!(store.stats().merged_bytes > 0);
}

#[test]
fn an_error_in_saving_a_hint_fails_no_opening_and_a_merge_saves_it_later() {
    let drafts = ["create", "write", "sync"].map(|call| (call, ".draft"));
    let others = [("create", ".gap"), ("rename", ".rewrites"), ("sync", FOLDER)];
    for fault in drafts.into_iter().chain(others) {
        let (_, disk) = with_a_gap(&[fault]);
        let store = opened(&disk);
        assert!(disk.has_refused.load(Relaxed), "{fault:?}");
        disk.faults.lock().clear();
        merge(&store);
        assert_eq!(hints(&disk.inner.after_power_loss(0)), [".gap", ".rewrites"], "{fault:?}");
    }
}

#[test]
fn hints_that_can_never_be_saved_fail_no_merge_and_no_later_opening() {
    let faults = [("create", ".gap"), ("rename", ".rewrites"), ("remove", ".draft")];
    let (whole, disk) = with_a_gap(&faults);
    merge(&opened(&disk));
    assert_eq!(hints(&disk.inner), [""; 0]);
    assert_eq!(Store::open_on(disk, ROOMY).unwrap().head(), whole.head());
}

#[test]
fn hints_that_do_not_all_fit_give_their_inodes_back() {
    let (_, disk) = with_a_gap(&[("create after a hint", "")]);
    assert!(opened(&disk).gaps().len() > 1 && disk.has_refused.load(Relaxed));
    assert_eq!(hints(&disk.inner), [""; 0]);
}

/// A known issue: see `journal/bug-hint-failed-a-start.md`.
#[test]
#[should_panic(expected = "the hints have taken the last inodes")]
fn hints_that_just_fit_leave_the_state_its_inodes() {
    // One inode is free for each gap.
    let goes_on = |faults: &[Fault]| {
        let (whole, mut disk) = with_a_gap(faults);
        disk.inodes = disk.list().unwrap().len() + 2;
        let Ok(store) = Store::open_on(disk, ROOMY) else { return false };
        execute(&store, &whole.head().unwrap(), 1);
        store.flush().is_ok()
    };
    assert!(goes_on(&[("create", ".gap"), ("create", ".draft")]), "it stops without hints too");
    assert!(goes_on(&[]), "the hints have taken the last inodes");
}

#[test]
fn hints_that_cannot_be_deleted_fail_no_sync() {
    let (whole, disk) = with_a_gap(&[("remove", ".gap"), ("remove", ".rewrites")]);
    let store = opened(&disk);
    merge(&store);
    fill(&store, &whole.head().unwrap());
    (0..2).for_each(|_| store.flush().unwrap());
    assert!(disk.has_refused.load(Relaxed) && store.gaps().is_empty());
}

/// The folder's sync that the opening passed over is not taken for done.
#[test]
fn a_folder_whose_syncs_keep_failing_still_fails_the_first_sync_of_the_state() {
    let (whole, disk) = with_a_gap(&[("sync", FOLDER)]);
    let store = opened(&disk);
    execute(&store, &whole.head().unwrap(), 1);
    assert!(matches!(store.flush(), Err(Error::Io(_))));
    assert!(matches!(store.flush(), Err(Error::Poisoned)));
}
