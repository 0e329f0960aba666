//! The evidence that a vote for a block needs. Each type has one constructor, which does the checking.

use std::sync::Arc;

use commonware_consensus::types::Round;
use commonware_cryptography::Committable;
use kestrel_ledger::{Block, Header, Rules, Transition, engine::Commitment};
use kestrel_safety::Evidence;

use crate::{coding::Coded, event::Voted};

/// A block that was proposed in a round and has reached this node's disk.
pub(crate) struct Synced {
    round: Round,
    block: Coded,
}

impl Synced {
    /// `keep` must make the block durable.
    pub async fn by<F: Future<Output = ()>>(
        keep: impl FnOnce(Arc<Block>) -> F,
        round: Round,
        block: Coded,
    ) -> Self {
        keep(block.inner_shared()).await;
        Self { round, block }
    }
}

/// A proposed block that is on this node's disk, and whose state root this node has computed.
#[derive(Debug)]
pub(crate) struct Executed {
    round: Round,
    commitment: Commitment,
    voted: Voted,
}

impl Executed {
    /// Fails unless `computed` leads from the block's `parent` to the block, under its `rules`.
    pub fn new(
        synced: &Synced,
        parent: &Header,
        computed: Transition,
        rules: Rules,
    ) -> Option<Self> {
        let (block, state_root) = (synced.block.inner(), computed.root());
        let is_child = block.header().parent == parent.digest();
        (is_child && computed.confirms(parent, block.header(), rules)).then(|| Self {
            round: synced.round,
            commitment: synced.block.commitment(),
            voted: Voted { height: block.height(), block: block.digest(), state_root },
        })
    }

    #[cfg(test)]
    pub fn assumed(round: Round, commitment: Commitment, voted: Voted) -> Self {
        Self { round, commitment, voted }
    }

    pub fn voted(&self) -> Voted {
        self.voted
    }
}

impl Evidence for Executed {
    fn round(&self) -> Round {
        self.round
    }

    fn block(&self) -> &[u8] {
        &self.commitment
    }
}
