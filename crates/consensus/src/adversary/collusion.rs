//! What Byzantine validators do for each other. They share one seed, so each knows the others' plan
//! without a message, and all split the honest validators in the same way.

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalize, Notarize, Vote},
    types::Round,
};
use commonware_cryptography::Committable;
use commonware_p2p::{Recipients, Sender};
use kestrel_ledger::{
    Block, ValidatorSet,
    engine::{Commitment, Proposal},
};

use super::{
    leader::{WRONG_ROOT_MARK, encode, stamped},
    messages::Unguarded,
    plan::Behaviour,
    scene::Adversary,
};

impl Adversary {
    /// Votes for an accomplice's wrong root, and prepares to vote for both of its twin blocks.
    pub(super) async fn abet(&self, block: &Block, set: &ValidatorSet) -> Option<()> {
        let (header, round) = (block.header(), block.header().context.round);
        let version = async |timestamp| encode(stamped(block, timestamp), set).await.commitment();
        if self.plan.has(Behaviour::TwoBlocks, round) {
            let twins = [version(header.timestamp & !1).await, version(header.timestamp | 1).await];
            *self.twins.lock() = Some((round, twins));
        }
        if header.state_root.0.starts_with(&WRONG_ROOT_MARK) {
            let (parent, signer) = (header.context.parent.0, self.signer(set)?);
            let proposal = Proposal::new(round, parent, version(header.timestamp).await);
            let votes: [Unguarded; 2] = [
                Vote::Notarize(Notarize::sign(&signer, proposal.clone())?),
                Vote::Finalize(Finalize::sign(&signer, proposal)?),
            ];
            for vote in votes {
                self.votes.clone().send(Recipients::All, (round.epoch(), vote).encode(), true);
            }
            self.plan.did(Behaviour::BadRoot, round);
        }
        Some(())
    }

    pub(super) fn twins(&self, round: Round) -> Option<[Commitment; 2]> {
        self.twins.lock().filter(|twins| twins.0 == round).map(|twins| twins.1)
    }
}
