//! The blocks that a quorum is known to have voted for.
//!
//! Reviews wait on this. A block is therefore never forgotten while its round is undecided, however
//! many others are notarized meanwhile.

use std::collections::BTreeSet;

use commonware_consensus::types::Round;
use kestrel_ledger::engine::Commitment;
use tokio::sync::watch;

use crate::params::ROUNDS_REMEMBERED;

#[derive(Default)]
pub(crate) struct Certified(watch::Sender<BTreeSet<(Round, Commitment)>>);

impl Certified {
    /// Records a block's certificate from `round`. `finalized` is the newest final round.
    pub fn insert(&self, round: Round, block: Commitment, finalized: Round) {
        self.0.send_if_modified(|known| {
            while known.len() > ROUNDS_REMEMBERED
                && known.first().is_some_and(|(old, _)| *old < finalized)
            {
                known.pop_first();
            }
            known.insert((round, block))
        });
    }

    pub fn contains(&self, round: Round, block: Commitment) -> bool {
        self.0.borrow().contains(&(round, block))
    }

    pub fn has_any_of(&self, round: Round) -> bool {
        self.0.borrow().iter().any(|(certified, _)| *certified == round)
    }

    /// Waits until `block` has a certificate from `round`.
    pub async fn in_round(&self, round: Round, block: Commitment) {
        let _ = self.0.subscribe().wait_for(|known| known.contains(&(round, block))).await;
    }

    /// Waits until one of `blocks` has a certificate from any round.
    pub async fn any_of(&self, blocks: &[Commitment]) {
        let is_wanted = |(_, block): &(Round, Commitment)| blocks.contains(block);
        let _ = self.0.subscribe().wait_for(|known| known.iter().any(is_wanted)).await;
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{engine::round, testing::Committee};
    use kestrel_trie::Hash;

    use super::*;

    #[test]
    fn only_blocks_of_decided_rounds_are_forgotten() {
        let committee = Committee::new(4, 10, Hash([0; 32]));
        let block = committee.genesis().block().header().context.parent.1;
        let certified = Certified::default();
        (1..=100).for_each(|view| certified.insert(round(0, view), block, round(0, 3)));
        assert!(!certified.contains(round(0, 2), block));
        assert!((3..=100).all(|view| certified.contains(round(0, view), block)));
    }
}
