//! The last few blocks that were proposed or rebuilt here, which spares `marshal` reading them back.

use std::{collections::VecDeque, sync::Arc};

use commonware_consensus::{
    marshal::{coding::Coding, core::Buffer},
    types::Round,
};
use commonware_cryptography::{Committable, Sha256, ed25519::PublicKey, sha256::Digest};
use commonware_p2p::Recipients;
use kestrel_ledger::{
    Block,
    engine::{self, Commitment},
};
use parking_lot::Mutex;
use tokio::sync::oneshot::Receiver;

use crate::{coding::Coded, params::BLOCKS_KEPT};

#[derive(Clone, Default)]
pub(super) struct Recent(Arc<Mutex<VecDeque<Coded>>>);

impl Recent {
    pub fn keep(&self, block: Coded) {
        let mut blocks = self.0.lock();
        blocks.truncate(BLOCKS_KEPT as usize - 1);
        blocks.push_front(block);
    }

    pub fn find(&self, is_wanted: impl Fn(Commitment) -> bool) -> Option<Coded> {
        self.0.lock().iter().find(|block| is_wanted(block.commitment())).cloned()
    }
}

/// Nobody needs to wait here: a review hands each block to `marshal` as soon as it is rebuilt.
impl Buffer<Coding<Block, engine::Coding, Sha256, PublicKey>> for Recent {
    type PublicKey = PublicKey;

    async fn find_by_digest(&self, digest: Digest) -> Option<Coded> {
        self.find(|commitment| commitment.block() == digest)
    }

    async fn find_by_commitment(&self, wanted: Commitment) -> Option<Coded> {
        self.find(|commitment| commitment == wanted)
    }

    fn subscribe_by_digest(&self, _: Digest) -> Option<Receiver<Coded>> {
        None
    }

    fn subscribe_by_commitment(&self, _: Commitment) -> Option<Receiver<Coded>> {
        None
    }

    fn send(&self, _: Round, _: Coded, _: Recipients<PublicKey>) {}
}
