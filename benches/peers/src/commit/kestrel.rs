//! Kestrel's store, synced after every block because nomt is.

use std::path::Path;

use anyhow::{Context, ensure};
use kestrel_store::{Config, Store};
use kestrel_trie::{Fragment, Leaf, NodeId};

use super::{Block, Contender};
use crate::Options;
use crate::meter::timed;

pub struct Kestrel(Store);

impl Kestrel {
    pub fn open(path: &Path, options: &Options) -> anyhow::Result<Self> {
        Ok(Self(Store::open(
            path,
            Config { retain: options.retain as usize, ..Config::default() },
        )?))
    }
}

impl Contender for Kestrel {
    fn load(&mut self, leaves: &mut dyn Iterator<Item = Leaf>) -> anyhow::Result<()> {
        Ok(self.0.load(leaves).map(drop)?)
    }

    fn block(&mut self, changes: &[Leaf]) -> anyhow::Result<Block> {
        let (store, keys) = (&self.0, changes.iter().map(|leaf| leaf.key).collect::<Vec<_>>());
        let parent = store.head().context("the store has no head")?;
        let (head, commit) = timed(|| {
            let head = store.stage(&parent, parent.prove(&keys)?.update(changes)?)?;
            store.finalize(&head)?;
            store.flush()?;
            while store.maintain()? {}
            Ok(head)
        })?;
        let bytes = parent.prove(&keys)?.encode();
        let (root, stateless) = timed(|| {
            let witness = Fragment::verify(&bytes, NodeId::root(parent.root()))?;
            Ok(witness.update(changes)?.after().hash())
        })?;
        ensure!(root == head.root(), "the stateless root differs from the store's");
        Ok(Block { commit, witness_bytes: bytes.len(), packed_bytes: bytes.len(), stateless })
    }
}
