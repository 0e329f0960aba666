//! Rebuilds one block from pieces. No I/O.
//!
//! Each peer is heard once, and a shard counts only if it is under the commitment. What is rebuilt
//! is coded again and compared, so every validator gets the same block or none.

use std::collections::{BTreeMap, HashSet};

use commonware_codec::Decode;
use commonware_coding::{Config, Scheme};
use commonware_consensus::marshal::coding::types::{CodedBlock, hash_context};
use commonware_cryptography::{Digestible, Sha256, ed25519::PublicKey};
use commonware_parallel::{Sequential, Strategy};
use kestrel_ledger::{
    Block,
    engine::{Coding, Commitment},
};

use super::pieces::{Cut, Piece};
use crate::coding::{Coded, digested};

pub(super) struct Assembly {
    commitment: Commitment,
    heard: HashSet<PublicKey>,
    cut: Cut,
    shards: BTreeMap<u16, <Coding as Scheme>::CheckedShard>,
}

impl Assembly {
    pub fn new(commitment: Commitment) -> Self {
        let [_, narrow] = Cut::both(commitment.config());
        Self { commitment, heard: HashSet::new(), cut: narrow, shards: BTreeMap::new() }
    }

    /// How the block seems to be cut. This only decides whom to ask for more, and how many.
    pub fn cut(&self) -> Cut {
        self.cut
    }

    /// How many more shards are needed.
    pub fn missing(&self) -> usize {
        usize::from(self.commitment.config().minimum_shards.get()).saturating_sub(self.shards.len())
    }

    pub fn has_heard(&self, peer: &PublicKey) -> bool {
        self.heard.contains(peer)
    }

    pub fn add(&mut self, peer: PublicKey, piece: &Piece) {
        if !self.heard.insert(peer) {
            return;
        }
        self.cut = Cut::of(piece).unwrap_or(self.cut);
        let (counts, root) = (self.commitment.config(), self.commitment.root());
        for (index, shard) in (piece.first..=u16::MAX).zip(&piece.shards) {
            if self.missing() > 0
                && let Ok(shard) = Coding::check(&counts, &root, index, shard, &Sequential)
            {
                self.shards.insert(index, shard);
            }
        }
    }

    /// `None` if the shards are not those of the block that the commitment names.
    pub fn finish(self, strategy: &impl Strategy) -> Option<Coded> {
        let Self { commitment, shards, .. } = self;
        let bytes =
            Coding::decode(&commitment.config(), &commitment.root(), shards.values(), strategy);
        let (block, counts) = <(Block, Config)>::decode_cfg(bytes.ok()?, &((), ())).ok()?;
        let context = hash_context::<Sha256, _>(&block.header().context);
        let block = digested(block.into());
        let rebuilt = Commitment::from((block.digest(), commitment.root(), context, counts));
        (rebuilt == commitment).then(|| CodedBlock::precomputed(block, commitment).into())
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Committable, Signer, sha256};
    use kestrel_ledger::{
        engine,
        testing::{Committee, node_key},
    };
    use kestrel_trie::Hash;

    use super::*;
    use crate::coding::shard_counts;

    fn coded() -> CodedBlock<Block, Coding, Sha256> {
        let committee = Committee::new(7, 10, Hash([0; 32]));
        let genesis = committee.genesis();
        let (block, counts) = (genesis.block().clone(), shard_counts(genesis.validators()));
        futures::executor::block_on(CodedBlock::encode(digested(block), counts, &Sequential))
    }

    /// Has `peer` send the shard at `index`, as that at `first`.
    fn send(assembly: &mut Assembly, peer: usize, index: usize, first: u16) {
        let shards = vec![coded().shards(&Sequential)[index].clone()];
        let piece =
            Piece { round: engine::round(0, 1), commitment: assembly.commitment, first, shards };
        assembly.add(node_key(peer).mesh().public_key(), &piece);
    }

    #[test]
    fn wrong_and_repeated_shards_neither_count_nor_keep_out_the_right_ones() {
        let mut assembly = Assembly::new(coded().commitment());
        send(&mut assembly, 0, 1, 4);
        send(&mut assembly, 0, 1, 1);
        send(&mut assembly, 1, 1, u16::MAX);
        assert_eq!(assembly.missing(), 3);
        send(&mut assembly, 2, 4, 4);
        send(&mut assembly, 3, 4, 4);
        assert_eq!(assembly.missing(), 2);
        send(&mut assembly, 4, 1, 1);
        send(&mut assembly, 5, 6, 6);
        let block = assembly.finish(&Sequential).expect("three shards rebuild it");
        assert_eq!(block.inner().digest(), coded().inner().digest());
    }

    #[test]
    fn a_commitment_that_names_another_block_or_context_rebuilds_nothing() {
        let (real, other) = (coded().commitment(), sha256::Digest([1; 32]));
        for (block, context) in [(other, real.context()), (real.block(), other)] {
            let mut assembly = Assembly::new((block, real.root(), context, real.config()).into());
            (0..3).for_each(|index| send(&mut assembly, index, index, index as u16));
            assert!(assembly.missing() == 0 && assembly.finish(&Sequential).is_none());
        }
    }
}
