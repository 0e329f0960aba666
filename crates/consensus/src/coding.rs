//! A block's erasure coding: one shard for each validator, of which any third rebuilds it.
//!
//! Blocks travel in slices, so nobody is sent these shards. But their root is part of what a certificate
//! signs, and it must follow from the block alone, which is all that a voter keeps over a restart.

use std::sync::Arc;

use commonware_consensus::marshal::coding::types::{CodedBlock, coding_config_for_participants};
use commonware_cryptography::{Committable, Digested, Sha256};
use commonware_parallel::Strategy;
use kestrel_ledger::{Block, ValidatorSet, engine};

/// A block with the commitment to its shards.
pub(crate) type Coded = Arc<CodedBlock<Block, engine::Coding, Sha256>>;

/// A block with its digest, which is not computed again.
pub(crate) fn digested(block: Arc<Block>) -> Digested<Block> {
    let digest = Block::digest(&block).into();
    Digested::precomputed(block, digest)
}

/// How many shards a block has under `set`, and how many of them rebuild it.
pub(crate) fn shard_counts(set: &ValidatorSet) -> commonware_coding::Config {
    coding_config_for_participants(u16::try_from(set.len()).expect("a set's size is bounded"))
}

/// Cuts a block into one shard for each validator, and keeps only their root.
pub(crate) async fn encode(
    block: Arc<Block>,
    set: &ValidatorSet,
    strategy: &impl Strategy,
) -> Coded {
    let coded = CodedBlock::encode(digested(block), shard_counts(set), strategy).await;
    Arc::new(CodedBlock::precomputed(coded.inner_digested(), coded.commitment()))
}
