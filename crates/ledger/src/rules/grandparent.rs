//! What a header shows of the block two below it, without the block between.
//!
//! A header holds its parent's commitment. That holds a hash of the parent's context, and the context
//! holds the grandparent's commitment. All else in that context can be worked out.

use commonware_consensus::types::View;

use crate::{
    Block, Certificate, Digest, Epochs, Header, ValidatorSet,
    engine::{self, Commitment, Context},
};

/// No header gives the view of an epoch's last block to its child, so this many are tried. The chain may
/// have halted just before that block, but views then become rare.
const VIEWS_TRIED: u64 = 4096;

impl Header {
    /// Whether `older`, with the commitment in its `certificate`, is the parent of this final header's
    /// parent. `set` signs that parent. `None` if this header does not show it.
    ///
    /// A yes rests on hashes alone, so it holds whoever has signed the certificate.
    pub fn is_grandchild_of(
        &self,
        older: &Self,
        certificate: &Certificate,
        set: &ValidatorSet,
        epochs: Epochs,
    ) -> Option<bool> {
        self.names(older, certificate.proposal.payload, set, epochs)
    }

    /// The same without a certificate. The commitment is worked out from `older` and from the set of its
    /// `signers`, which takes erasure-coding it. False if this header does not show it.
    pub fn is_grandchild_of_block(
        &self,
        older: &Block,
        signers: &ValidatorSet,
        set: &ValidatorSet,
        epochs: Epochs,
    ) -> bool {
        self.names(older.header(), engine::commitment(older, signers), set, epochs) == Some(true)
    }

    fn names(
        &self,
        older: &Self,
        commitment: Commitment,
        set: &ValidatorSet,
        epochs: Epochs,
    ) -> Option<bool> {
        let (between, (view, named)) = (older.height.checked_add(1)?, self.context.parent);
        let fits = between.checked_add(1)? == self.height
            && Digest::from(commitment.block()) == older.digest();
        // The chains of tests and vectors have no such hash.
        (fits && Digest::from(named.context()) != Digest([0; 32])).then_some(())?;

        let older_view = if epochs.is_last(older.height) { 0 } else { older.view() };
        let (parent, epoch) = ((View::new(older_view), commitment), epochs.of(between));
        let is_named = |view| {
            (0..set.len()).any(|member| {
                let (round, leader) = (engine::round(epoch, view), set.mesh_point(member).clone());
                engine::context_digest(&Context { round, leader, parent }) == named.context()
            })
        };
        if epochs.is_last(between) {
            (1..=VIEWS_TRIED)
                .any(|later| is_named(older_view.saturating_add(later)))
                .then_some(true)
        } else {
            Some(is_named(view.get()))
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::Hash;

    use super::*;
    use crate::testing::Committee;

    #[test]
    fn a_halt_before_the_last_block_of_an_epoch_does_not_hide_the_block_below_it() {
        let mut chain = Committee::new(4, 4, Hash([0; 32])).with_contexts();
        let [_, older, between, above] = [(); 4].map(|()| chain.step().block);
        let (set, epochs) = (chain.set(), chain.genesis().epochs());
        assert!(epochs.is_last(between.height()));

        let (mut late, mut above) = (between.header().clone(), above.header().clone());
        late.context.round = engine::round(late.epoch(), late.view() + 1000);
        above.context.parent.1 = engine::commitment(&Block::seal(late, Vec::new()), set);
        assert!(above.is_grandchild_of_block(&older, set, set, epochs));

        let forged = Header { timestamp: 1, ..older.header().clone() };
        assert!(!above.is_grandchild_of_block(&Block::seal(forged, Vec::new()), set, set, epochs));
    }
}
