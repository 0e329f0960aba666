//! The *waymarks*: the digest of the last block in each file of headers, as an earlier process proved them.
//!
//! They spare a start the walk through all headers before it can serve an old block. The node's signature says
//! that they are the ancestors of the highest. That stays true whatever happens later, and they count only once
//! this process has proven that block. So no file can make a node believe a block of another history.

use std::{collections::BTreeMap, io, sync::Arc};

use kestrel_disk::Disk;
use kestrel_ledger::{Digest, NodeKey};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::{archive::HEIGHTS, signed::SignedFile};

/// It has the highest height, and the digests from the lowest up.
const FILE: SignedFile = SignedFile { name: "waymarks-v1", namespace: b"kestrel/waymarks/v1" };

pub(crate) struct Waymarks {
    disk: Arc<dyn Disk>,
    saved: Mutex<Option<Saved>>,
}

#[derive(Default)]
pub(crate) struct Saved {
    /// The highest, until this process has proven it.
    pub(crate) unproven_top: Option<(u64, Digest)>,
    /// Those that have not been used yet.
    pub(crate) digests: BTreeMap<u64, Digest>,
}

/// The heights above `bottom` that have one, if the highest is at `top`.
pub(crate) fn heights(bottom: u64, top: u64) -> impl Iterator<Item = u64> {
    ((bottom + 2).next_multiple_of(HEIGHTS) - 1..top).step_by(HEIGHTS as usize).chain([top])
}

impl Waymarks {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, saved: Mutex::default() }
    }

    /// There are none in a file that is damaged, or another key's. Blocks on the disk.
    pub(crate) fn saved(&self, key: &NodeKey) -> MappedMutexGuard<'_, Saved> {
        MutexGuard::map(self.saved.lock(), |it| {
            it.get_or_insert_with(|| self.read(key).unwrap_or_default())
        })
    }

    fn read(&self, key: &NodeKey) -> Option<Saved> {
        let body = FILE.read(&*self.disk, key)?;
        let (top, digests) = body.split_first_chunk()?;
        let digests = digests.as_chunks().0.iter().copied().map(Digest);
        let digests = BTreeMap::from_iter(heights(0, u64::from_be_bytes(*top)).zip(digests));
        Some(Saved { unproven_top: digests.last_key_value().map(|(at, it)| (*at, *it)), digests })
    }

    /// The `digests` are those at all [`heights`] up to `top`. Blocks on the disk.
    pub(crate) fn save(&self, key: &NodeKey, top: u64, digests: &[Digest]) -> io::Result<()> {
        let body =
            Vec::from_iter(top.to_be_bytes().into_iter().chain(digests.iter().flat_map(|it| it.0)));
        FILE.write(&*self.disk, key, &body)
    }
}
