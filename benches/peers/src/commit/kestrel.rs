//! Kestrel's store, which syncs and does all the merging that is due after every block.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_store::{Config, Store, Version};
use kestrel_trie::{Fragment, Leaf, NodeId};
use serde_json::{Value, json};

use super::{Commit, Contender, Witness};
use crate::Options;
use crate::meter::timed;
use crate::workload::Workload;

pub struct Kestrel(Store);

impl Kestrel {
    fn head(&self) -> Result<Version> {
        self.0.head().context("the store has no head")
    }

    fn prove(&self, changes: &[Leaf]) -> Result<Fragment> {
        Ok(self.head()?.prove(&changes.iter().map(|leaf| leaf.key).collect::<Vec<_>>())?)
    }

    /// How many times over the state has been merged.
    fn turns(&self) -> f64 {
        let stats = self.0.stats();
        stats.merged_bytes as f64 / stats.head_bytes as f64
    }
}

impl Contender for Kestrel {
    type Place = Path;

    async fn load(path: &Path, options: &Options, workload: &Workload) -> Result<Self> {
        let store = Self::open(path, options).await?;
        store.0.load(workload.genesis())?;
        Ok(store)
    }

    async fn open(path: &Path, options: &Options) -> Result<Self> {
        let mut config = Config { retain: options.retain as usize, ..Config::default() };
        // A node divides the memory of a machine of that size in the same way.
        if let Some(cap) = options.commit.cap_mb.map(|mb| mb << 20) {
            config.memory_bytes = config.memory_bytes.min(cap / 20 * 9);
            config.page_cache_bytes = cap - config.memory_bytes;
        }
        Ok(Self(Store::open(path, config)?))
    }

    fn root(&self) -> Result<[u8; 32]> {
        Ok(self.head()?.root().0)
    }

    async fn commit(&mut self, changes: &[Leaf]) -> Result<Commit> {
        let (store, parent) = (&self.0, self.head()?);
        let (next, to_root) =
            timed(|| Ok(store.stage(&parent, self.prove(changes)?.update(changes)?)?))?;
        let ((), save) = timed(|| {
            store.finalize(&next)?;
            store.flush()?;
            while store.maintain()? {}
            Ok(())
        })?;
        Ok(Commit { to_root, save })
    }

    fn witness(&self, changes: &[Leaf]) -> Result<Option<Witness>> {
        let (proof, parent) = (self.prove(changes)?, NodeId::root(self.head()?.root()));
        let bytes = proof.encode();
        let (root, stateless) =
            timed(|| Ok(Fragment::verify(&bytes, parent)?.update(changes)?.after().hash()))?;
        let own = proof.update(changes)?.after().hash();
        ensure!(root == own, "the stateless root differs from the store's");
        Ok(Some(Witness { bytes: bytes.len(), packed_bytes: bytes.len(), stateless }))
    }

    fn is_steady(&self, options: &super::Options) -> bool {
        self.turns() >= options.turns
    }

    fn notes(&self) -> Value {
        json!({ "turns": crate::round(self.turns()) })
    }
}
