//! Folders of backups, as a source of the old blocks that the archive lacks or has dropped.
//!
//! They are trusted no more than a peer: a block counts only if it has this node's proven header.

use std::{collections::VecDeque, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_ledger::Header;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::{
    archive::{BlockFolder, Heights, set_of},
    record::Record,
};

pub(crate) const LIST_AGAIN: Duration = Duration::from_secs(10);
/// Each listing reads failed blocks again, until so many have failed again.
const FUTILE_READS: usize = 4;

/// Its lock is never held while a disk is used.
#[derive(Default)]
pub(crate) struct Backups(Mutex<Vec<Backup>>);

#[derive(Default)]
struct Backup {
    folder: Option<Arc<BlockFolder>>,
    /// `None` until it has been listed.
    held: Option<RangeInclusiveSet<u64>>,
    /// The blocks that its tables list, but whose last read failed. The next to try is first.
    failed: VecDeque<u64>,
}

impl Backups {
    pub(crate) fn held(&self, within: Heights) -> RangeInclusiveSet<u64> {
        let all: RangeInclusiveSet<_> =
            self.0.lock().iter().flat_map(|it| it.held.clone()).flatten().collect();
        &all & &set_of(within)
    }

    pub(crate) fn may_have(&self, height: u64) -> bool {
        self.0.lock().iter().any(|it| it.held.as_ref().is_none_or(|held| held.contains(&height)))
    }

    /// Returns its index.
    pub(crate) fn add(&self) -> usize {
        let mut backups = self.0.lock();
        backups.push(Backup::default());
        backups.len() - 1
    }

    /// Peers take the result for copies, so it has nothing of a history other than the `proven` one up to
    /// `tip`. Unless the folder has shrunk, it reads the tables only of the files that had gaps. Blocks on the disk.
    pub(crate) fn list(
        &self,
        index: usize,
        dir: &Path,
        tip: u64,
        proven: impl Fn(u64) -> Option<Header>,
    ) {
        let before = self.0.lock()[index].held.clone();
        let (folder, mut held) =
            (BlockFolder::open(dir).ok().map(Arc::new), RangeInclusiveSet::new());
        if let Some(folder) = &folder {
            let top = folder.height();
            let known = before.clone().filter(|it| it.iter().all(|range| *range.end() <= top));
            held = set_of(1..=u64::MAX);
            for unknown in known.unwrap_or_default().gaps(&(1..=u64::MAX)) {
                folder.gaps(unknown).into_iter().for_each(|gap| held.remove(gap));
            }
            let differs = |at| folder.header(at).zip(proven(at)).is_some_and(|(a, b)| a != b);
            if let Some(fork) = first_that(differs, top.min(tip)) {
                held.remove(fork..=u64::MAX);
                if before.as_ref() != Some(&held) {
                    tracing::warn!("{} has another chain's blocks from {fork} on", dir.display());
                }
            }
            self.retry(index, |at| proven(at).and_then(|it| record_in(folder, it)).is_some());
        }
        let backup = &mut self.0.lock()[index];
        backup.failed.iter().for_each(|&height| held.remove(height..=height));
        (backup.folder, backup.held) = (folder, Some(held));
    }

    fn retry(&self, index: usize, is_sound: impl Fn(u64) -> bool) {
        let next = || self.0.lock()[index].failed.pop_front();
        let again = std::iter::from_fn(next).filter(|it| !is_sound(*it)).take(FUTILE_READS);
        let again = Vec::from_iter(again);
        self.0.lock()[index].failed.extend(again);
    }

    /// The encoded record of the block with the `proven` header. Blocks on the disk.
    pub(crate) fn read(&self, height: u64, proven: impl Fn() -> Option<Header>) -> Option<Bytes> {
        let holder = |it: &Backup| it.held.as_ref()?.get(&height).and(it.folder.clone());
        let folders = Vec::from_iter(self.0.lock().iter().map(holder));
        folders.iter().enumerate().find_map(|(index, folder)| {
            let record = record_in(folder.as_ref()?, proven()?);
            let Backup { held, failed, .. } = &mut self.0.lock()[index];
            if let Some(held) = held.as_mut().filter(|it| record.is_none() && it.contains(&height))
            {
                held.remove(height..=height);
                failed.push_back(height);
            }
            record
        })
    }
}

fn record_in(folder: &BlockFolder, header: Header) -> Option<Bytes> {
    folder.0.blocks.get(header.height).found().filter(|it| Record::header_in(it) == Some(header))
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
        BlockFolder::open(dir.path()).unwrap().0.put(&records).unwrap().sync().unwrap();
        dir
    }

    #[test]
    fn a_folder_counts_only_while_it_is_there_and_as_far_as_it_has_this_history() {
        let (backups, own) = (Backups::default(), history(10));
        let index = backups.add();
        let held = |dir: &Path, tip| {
            let proven =
                |at: u64| Some(own.get(at.checked_sub(1)? as usize)?.block.header().clone());
            backups.list(index, dir, tip, proven);
            Vec::from_iter(backups.held(1..=tip))
        };
        assert_eq!(held(folder_of(&history(1)).path(), 9), []);
        assert_eq!(held(folder_of(&history(6)).path(), 8), [1..=5]);
        let (dir, away) = (folder_of(&own), tempfile::tempdir().unwrap());
        assert_eq!(held(dir.path(), 9), [1..=9]);
        assert_eq!(held(away.path(), 9), []);
        assert_eq!(held(dir.path(), 9), [1..=9]);
        assert_eq!(held(&away.path().join("gone"), 9), []);
    }

    #[test]
    fn a_block_that_could_not_be_read_counts_again_only_once_it_can() {
        let (backups, own) = (Backups::default(), history(10));
        let (index, dir) = (backups.add(), folder_of(&own));
        let proven = |at: u64| Some(own.get(at.checked_sub(1)? as usize)?.block.header().clone());
        let held = || {
            backups.list(index, dir.path(), 9, proven);
            Vec::from_iter(backups.held(1..=9))
        };
        let file = dir.path().join("0000000000.blocks-v1");
        let sound = std::fs::read(&file).unwrap();
        let (mut rotten, slot) = (sound.clone(), sound[4 * 16..][..8].try_into().unwrap());
        rotten[(u64::from_be_bytes(slot) >> 8) as usize + 100] ^= 1;
        std::fs::write(&file, rotten).unwrap();
        assert_eq!(held(), [1..=9]);
        assert_eq!(backups.read(4, || proven(4)), None);
        assert_eq!([held(), held()], [[1..=3, 5..=9], [1..=3, 5..=9]]);
        std::fs::write(&file, sound).unwrap();
        assert_eq!(held(), [1..=9]);
    }
}
