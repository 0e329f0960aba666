//! What one folder of backups is known to hold. What cannot be read is in doubt, and never absent.

use std::{collections::VecDeque, path::PathBuf, sync::Arc};

use kestrel_disk::Impatient;
use kestrel_ledger::Header;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::{
    archive::{Archive, Heights, clip, set_of},
    record::Record,
};

/// Each listing reads failed blocks again, until so many have failed again.
const FUTILE_READS: usize = 4;
const ALL: Heights = 1..=u64::MAX;

pub(crate) struct Backup {
    dir: PathBuf,
    disk: Arc<Impatient>,
    /// Never held while the disk is used.
    listing: Mutex<Listing>,
}

#[derive(Default)]
struct Listing {
    /// `None` unless the last try to list the folder has worked.
    archive: Option<Arc<Archive>>,
    held: RangeInclusiveSet<u64>,
    /// The blocks whose slots or records could not be read.
    doubted: RangeInclusiveSet<u64>,
    /// Those of them that its tables list. The next to try is first.
    failed: VecDeque<u64>,
}

impl Backup {
    pub(crate) fn new(dir: PathBuf) -> Self {
        Self { disk: Impatient::new(dir.clone()).into(), dir, listing: Mutex::default() }
    }

    pub(crate) fn archive(&self) -> Option<Arc<Archive>> {
        self.listing.lock().archive.clone()
    }

    pub(crate) fn held(&self, within: Heights) -> RangeInclusiveSet<u64> {
        clip(&self.listing.lock().held, within).into_iter().collect()
    }

    pub(crate) fn may_have(&self, height: u64) -> bool {
        let Listing { archive, held, doubted, .. } = &*self.listing.lock();
        archive.is_none() || held.contains(&height) || doubted.contains(&height)
    }

    /// Peers are offered the result, so it has nothing of a history other than the `proven` one up to `tip`.
    /// Unless the folder has shrunk, it reads the tables only of the files that had gaps. Says whether the
    /// result has changed. Blocks on the disk.
    pub(crate) fn list(&self, tip: u64, proven: impl Fn(u64) -> Option<Header>) -> bool {
        let (before, archive) = (self.held(ALL), Archive::open(self.disk.clone()).ok());
        let (mut held, mut doubted) = (RangeInclusiveSet::new(), set_of(ALL));
        if let Some(archive) = &archive {
            let top = archive.newest_certified().map_or(0, |it| it.height());
            let known = Some(&before).filter(|it| it.iter().all(|range| *range.end() <= top));
            held = set_of(ALL);
            for unknown in known.cloned().unwrap_or_default().gaps(&ALL) {
                archive.blocks.gaps(unknown).into_iter().for_each(|gap| held.remove(gap));
            }
            doubted = archive.blocks.inventory().doubted(ALL).into_iter().collect();
            let header = |at| {
                archive.header(at).or_else(|| Record::header_in(&archive.blocks.get(at).found()?))
            };
            let differs = |at| header(at).zip(proven(at)).is_some_and(|(a, b)| a != b);
            if let Some(fork) = first_that(differs, top.min(tip)) {
                held.remove(fork..=u64::MAX);
                doubted.remove(fork..=u64::MAX);
                if before != held || self.archive().is_none() {
                    let dir = self.dir.display();
                    tracing::warn!("{dir} has another chain's blocks from {fork} on");
                }
            }
            self.listing.lock().failed.retain(|it| held.contains(it) || doubted.contains(it));
            self.retry(|at| proven(at).and_then(|it| record_in(archive, &it)).is_some());
        }
        let mut listing = self.listing.lock();
        for &height in &listing.failed {
            held.remove(height..=height);
            doubted.insert(height..=height);
        }
        (listing.archive, listing.held, listing.doubted) = (archive.map(Arc::new), held, doubted);
        listing.held != before
    }

    fn retry(&self, is_sound: impl Fn(u64) -> bool) {
        let next = || self.listing.lock().failed.pop_front();
        let again = std::iter::from_fn(next).filter(|it| !is_sound(*it)).take(FUTILE_READS);
        let again = Vec::from_iter(again);
        self.listing.lock().failed.extend(again);
    }

    /// The block with this `header`. Its certificate is not checked. Blocks on the disk.
    pub(crate) fn read(&self, header: &Header) -> Option<Record> {
        let height = header.height;
        self.held(height..=height).first()?;
        let record = record_in(&*self.archive()?, header);
        let Listing { held, doubted, failed, .. } = &mut *self.listing.lock();
        if record.is_none() && held.contains(&height) {
            held.remove(height..=height);
            doubted.insert(height..=height);
            failed.push_back(height);
        }
        record
    }
}

fn record_in(archive: &Archive, header: &Header) -> Option<Record> {
    let record = Record::decode(archive.blocks.get(header.height).found()?).ok()?;
    (record.block.header() == header).then_some(record)
}

/// The first height from which on all up to `top` differ.
fn first_that(differs: impl Fn(u64) -> bool, top: u64) -> Option<u64> {
    let (mut same, mut first) = (0, differs(top).then_some(top)?);
    while first - same > 1 {
        let middle = same.midpoint(first);
        *(if differs(middle) { &mut first } else { &mut same }) = middle;
    }
    Some(first)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{Tip, testing::Committee};
    use kestrel_trie::Hash;

    use super::*;

    /// Nine blocks, which differ from those of any other call from the height `fork` on.
    fn history(fork: u8) -> Vec<Tip> {
        let mut chain = Committee::new(4, 100, Hash([0; 32]));
        let root = |height| Hash([u8::from(height >= fork); 32]);
        (1..=9).map(|height| chain.extend(root(height), Vec::new(), Vec::new())).collect()
    }

    fn folder_of(tips: &[Tip]) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let record = |it: &Tip| Record::new(it.block.clone(), Some(it.certificate.clone()));
        let records = Vec::from_iter(tips.iter().map(record));
        crate::BlockFolder::open(dir.path()).unwrap().0.put(&records).unwrap().sync().unwrap();
        dir
    }

    #[test]
    fn a_folder_counts_only_while_it_is_there_and_as_far_as_it_has_this_history() {
        let (home, own) = (tempfile::tempdir().unwrap(), history(10));
        let backup = Backup::new(home.path().join("link"));
        let held = |dir: &std::path::Path, tip| {
            let _ = std::fs::remove_file(&backup.dir);
            std::os::unix::fs::symlink(dir, &backup.dir).unwrap();
            let proven =
                |at: u64| Some(own.get(at.checked_sub(1)? as usize)?.block.header().clone());
            backup.list(tip, proven);
            Vec::from_iter(backup.held(1..=tip))
        };
        assert_eq!(held(folder_of(&history(1)).path(), 9), []);
        assert_eq!(held(folder_of(&history(6)).path(), 8), [1..=5]);
        let (dir, away) = (folder_of(&own), tempfile::tempdir().unwrap());
        assert_eq!(held(dir.path(), 9), [1..=9]);
        assert_eq!(held(away.path(), 9), []);
        assert!(!backup.may_have(5));
        assert_eq!(held(dir.path(), 9), [1..=9]);
        assert_eq!(held(&away.path().join("gone"), 9), []);
        assert!(backup.may_have(5), "its disk may be unmounted");
    }

    #[test]
    fn a_block_that_could_not_be_read_counts_again_only_once_it_can() {
        let own = history(10);
        let dir = folder_of(&own);
        let backup = Backup::new(dir.path().into());
        let proven = |at: u64| Some(own.get(at.checked_sub(1)? as usize)?.block.header().clone());
        let held = || {
            backup.list(9, proven);
            Vec::from_iter(backup.held(1..=9))
        };
        let file = dir.path().join("0000000000.blocks-v1");
        let sound = std::fs::read(&file).unwrap();
        let (mut rotten, slot) = (sound.clone(), sound[4 * 16..][..8].try_into().unwrap());
        rotten[(u64::from_be_bytes(slot) >> 8) as usize + 100] ^= 1;
        std::fs::write(&file, rotten).unwrap();
        assert_eq!(held(), [1..=9]);
        assert!(backup.read(own[3].block.header()).is_none());
        assert_eq!([held(), held()], [[1..=3, 5..=9], [1..=3, 5..=9]]);
        std::fs::write(&file, sound).unwrap();
        assert_eq!(held(), [1..=9]);
    }
}
