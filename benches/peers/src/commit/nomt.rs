//! nomt, with one worker of each kind and its default caches.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use kestrel_trie::Leaf;
use nomt::proof::{
    MultiPathProof, MultiProof, PathProofTerminal, verify_multi_proof, verify_multi_proof_update,
};
use nomt::{HashAlgorithm, KeyReadWrite, SessionParams, WitnessMode};

use super::{Block, Contender};
use crate::Options;
use crate::meter::timed;

const LOAD_BATCH: usize = 500_000;

pub struct Nomt<H>(nomt::Nomt<H>);

impl<H: HashAlgorithm> Nomt<H> {
    pub fn open(path: &Path, options: &Options) -> anyhow::Result<Self> {
        let mut config = nomt::Options::new();
        config.path(path);
        config.commit_concurrency(1);
        config.io_workers(1);
        // It stores about a page for 70 leaves, and wants its table under 90% full.
        config.hashtable_buckets((options.accounts / 30).max(64_000));
        // Its nearest thing to a window: it can go back, though not read, so many versions.
        config.rollback(options.retain > 0);
        config.max_rollback_log_len(options.retain);
        Ok(Self(nomt::Nomt::open(config)?))
    }
}

impl<H: HashAlgorithm> Contender for Nomt<H> {
    fn load(&mut self, leaves: &mut dyn Iterator<Item = Leaf>) -> anyhow::Result<()> {
        loop {
            // Saying that there was no value spares it looking for one.
            let write = |leaf: Leaf| (leaf.key.0, KeyReadWrite::ReadThenWrite(None, value(&leaf)));
            let batch: Vec<_> = leaves.take(LOAD_BATCH).map(write).collect();
            if batch.is_empty() {
                return Ok(());
            }
            self.0.begin_session(SessionParams::default()).finish(batch)?.commit(&self.0)?;
        }
    }

    fn block(&mut self, changes: &[Leaf]) -> anyhow::Result<Block> {
        let (parent, mut value_bytes) = (self.0.root().into_inner(), 0);
        let (witness, commit) = timed(|| {
            let params = SessionParams::default().witness_mode(WitnessMode::read_write());
            let (session, mut accesses) = (self.0.begin_session(params), Vec::new());
            for leaf in changes {
                let old = session.read(leaf.key.0)?;
                value_bytes += old.as_ref().map_or(0, Vec::len);
                accesses.push((leaf.key.0, KeyReadWrite::ReadThenWrite(old, value(leaf))));
            }
            let mut finished = session.finish(accesses)?;
            let witness = finished.take_witness().context("it made no witness")?;
            finished.commit(&self.0)?;
            Ok(witness)
        })?;

        let mut paths = witness.path_proofs;
        paths.sort_by(|a, b| a.path.path().cmp(b.path.path()));
        let proof = MultiProof::from_path_proofs(paths.into_iter().map(|p| p.inner).collect());
        let (root, stateless) = timed(|| {
            let verified = verify_multi_proof::<H>(&proof, parent).map_err(|e| anyhow!("{e:?}"))?;
            let write = |leaf: &Leaf| (leaf.key.0, Some(H::hash_value(leaf.value.as_bytes())));
            verify_multi_proof_update::<H>(&verified, changes.iter().map(write).collect())
                .map_err(|e| anyhow!("{e:?}"))
        })?;
        ensure!(root == self.0.root().into_inner(), "the stateless root differs from the store's");
        Ok(Block {
            commit,
            witness_bytes: held_bytes(&proof) + value_bytes,
            packed_bytes: packed_bytes(&proof) + value_bytes,
            stateless,
        })
    }
}

fn value(leaf: &Leaf) -> Option<Vec<u8>> {
    Some(leaf.value.as_bytes().to_vec())
}

/// What its multiproof holds: every sibling, and for a leaf its key and its value's hash.
fn held_bytes(proof: &MultiProof) -> usize {
    let is_leaf = |path: &&MultiPathProof| matches!(path.terminal, PathProofTerminal::Leaf(_));
    32 * proof.siblings.len() + 64 * proof.paths.iter().filter(is_leaf).count()
}

/// nomt has no compact encoding, so this credits it with one: a bit for each sibling and the
/// hash of each that is not empty; for each path a depth; and for a leaf its key and a length, the
/// value standing in for its hash. The values of leaves that only prove an absence come free.
fn packed_bytes(proof: &MultiProof) -> usize {
    let hashes = proof.siblings.iter().filter(|hash| **hash != nomt::trie::TERMINATOR).count();
    let ends = proof.paths.iter().map(|path| match path.terminal {
        PathProofTerminal::Leaf(_) => 1 + 32 + 1,
        PathProofTerminal::Terminator(_) => 1 + path.depth.div_ceil(8),
    });
    proof.siblings.len().div_ceil(8) + 32 * hashes + ends.sum::<usize>()
}
