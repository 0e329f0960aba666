//! Lies about the head, for testing that honest nodes see through them.

use std::sync::Arc;

use kestrel_ledger::{Block, Certified, Header, Tip, Wire};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{clock::clock_ms, record::Record, wire::HeadReply};

/// Which lies a node tells. With both, it picks one at random each time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Misbehave {
    /// Offers the first head that it ever offered, and signs that nothing newer exists.
    pub stale_head: bool,
    /// Offers a higher head with a false state root, under a real certificate's signature.
    pub forge_head: bool,
    /// The share of its replies that are lies, from 0 to 1.
    pub share: f64,
    /// Decides which replies those are.
    pub seed: u64,
}

#[derive(Default)]
pub(crate) struct Adversary {
    pub(crate) modes: Misbehave,
    dice: Option<StdRng>,
    first_tip: Option<Tip>,
    /// The height at which a lie was last logged.
    logged: Option<u64>,
}

impl Adversary {
    /// Returns whether it lied. A liar also denies that its disk was empty.
    pub(crate) fn spoil(
        &mut self,
        reply: &mut HeadReply,
        tip: Option<Tip>,
        with_blocks: bool,
    ) -> bool {
        let Misbehave { stale_head, forge_head, share, seed } = self.modes;
        if !(stale_head || forge_head) {
            return false;
        }
        let dice = self.dice.get_or_insert_with(|| StdRng::seed_from_u64(seed));
        let Some(tip) = tip.filter(|_| dice.random_bool(share)) else {
            return false;
        };
        let is_stale = stale_head && (!forge_head || dice.random());
        let behaviour = if is_stale { "stale_head" } else { "forge_head" };
        if self.logged.replace(tip.height()) != Some(tip.height()) {
            tracing::info!(behaviour, height = tip.height(), "misbehaved");
        }
        let lie = if is_stale { self.first_tip.get_or_insert(tip).clone() } else { forge(tip) };
        reply.handovers.retain(|handover| handover.0.header.height <= lie.height());
        reply.head = Some(Certified {
            header: lie.block.header().clone(),
            certificate: lie.certificate.clone(),
        });
        let record = with_blocks.then(|| Record::new(lie.block, Some(lie.certificate)));
        reply.records = record.iter().map(|record| record.bytes().clone()).collect();
        true
    }
}

/// A child of the tip that passes every check but that of the signature.
fn forge(tip: Tip) -> Tip {
    let mut header = Header {
        height: tip.height() + 1,
        parent: tip.block.digest(),
        timestamp: clock_ms(),
        ..tip.block.header().clone()
    };
    header.state_root.0[0] ^= 1;
    let block = Arc::new(Block::seal(header, Vec::new()));
    let mut bytes = tip.certificate.to_bytes();
    let named = bytes.windows(32).position(|window| window == tip.block.digest().0);
    bytes[named.expect("a certificate names its block")..][..32].copy_from_slice(&block.digest().0);
    Tip { block, certificate: Wire::from_bytes(&bytes).expect("only a digest changed"), ..tip }
}
