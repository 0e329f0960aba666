//! The last few final blocks and certificates, in memory.
//!
//! Marshal expects these on disk. Here the node keeps each block that it voted for until its archive has
//! that height, and after a restart marshal begins afresh from the node's tip.

use std::{collections::BTreeMap, convert::Infallible};

use commonware_consensus::{
    Heightable,
    marshal::{coding::types::StoredCodedBlock, store},
    simplex::types::Finalization,
    types::Height,
};
use commonware_cryptography::{Sha256, sha256::Digest};
use commonware_storage::{archive::Identifier, rmap::RMap};
use kestrel_ledger::{
    Block,
    engine::{Coding, Commitment},
};

use crate::signing::scheme::Guarded;

type Stored = StoredCodedBlock<Block, Coding, Sha256>;
type Certificate = Finalization<Guarded, Commitment>;

/// Bounded by pruning, and failing that by the end of the epoch, where consensus waits for the node.
pub(super) struct Finalized<T> {
    items: BTreeMap<u64, (Digest, T)>,
    heights: RMap,
}

impl<T: Clone> Finalized<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), heights: RMap::new() }
    }

    fn with(mut self, height: Height, digest: Digest, item: &T) -> Result<Self, Infallible> {
        self.items.entry(height.get()).or_insert_with(|| (digest, item.clone()));
        self.heights.insert(height.get());
        Ok(self)
    }

    fn find(&self, id: Identifier<'_, Digest>) -> Result<Option<T>, Infallible> {
        let found = match id {
            Identifier::Index(height) => self.items.get(&height),
            Identifier::Key(key) => self.items.values().find(|(digest, _)| digest == key),
        };
        Ok(found.map(|(_, item)| item.clone()))
    }

    fn without_those_below(mut self, lowest: Height) -> Result<Self, Infallible> {
        if let Some(below) = lowest.previous() {
            self.items = self.items.split_off(&lowest.get());
            self.heights.remove(0, below.get());
        }
        Ok(self)
    }
}

impl store::Blocks for Finalized<Stored> {
    type Block = Stored;
    type Error = Infallible;

    async fn put(self, digest: Digest, block: &Stored) -> Result<Self, Infallible> {
        self.with(block.height(), digest, block)
    }

    async fn sync(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Stored>, Infallible> {
        self.find(id)
    }

    async fn prune(self, lowest: Height) -> Result<Self, Infallible> {
        self.without_those_below(lowest)
    }

    fn missing_items(&self, start: Height, most: usize) -> Vec<Height> {
        self.heights.missing_items(start.get(), most).into_iter().map(Height::new).collect()
    }

    fn next_gap(&self, height: Height) -> (Option<Height>, Option<Height>) {
        let (end, next) = self.heights.next_gap(height.get());
        (end.map(Height::new), next.map(Height::new))
    }

    fn last_index(&self) -> Option<Height> {
        self.heights.last_index().map(Height::new)
    }
}

impl store::Certificates for Finalized<Certificate> {
    type BlockDigest = Digest;
    type Commitment = Commitment;
    type Scheme = Guarded;
    type Error = Infallible;

    async fn put(self, at: Height, block: Digest, item: &Certificate) -> Result<Self, Infallible> {
        self.with(at, block, item)
    }

    async fn sync(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Certificate>, Infallible> {
        self.find(id)
    }

    async fn has(&self, height: Height) -> Result<bool, Infallible> {
        Ok(self.items.contains_key(&height.get()))
    }

    async fn prune(self, lowest: Height) -> Result<Self, Infallible> {
        self.without_those_below(lowest)
    }

    fn last_index(&self) -> Option<Height> {
        self.heights.last_index().map(Height::new)
    }

    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        self.heights.iter_from(from.get()).map(|(&a, &b)| (Height::new(a), Height::new(b)))
    }
}
