//! When a process has been unable to sign for so long that a twin may do better.

use std::time::{Duration, Instant};

use kestrel_chain::Chain;
use kestrel_consensus::Handle;
use kestrel_ledger::Tip;
use tokio::sync::watch;

use super::note::Stance;
use crate::monitor::participation::Participation;

/// How long a process keeps its rank while it cannot sign, and the same if it has yet to begin.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(8);
const STUCK_STARTING_AFTER: Duration = Duration::from_secs(20);
/// With no block for so long, the chain counts as halted.
pub(super) const HALTED_AFTER: Duration = Duration::from_secs(4);

pub(super) struct Patience<'a> {
    chain: &'a Chain,
    participation: &'a Participation,
    tips: watch::Receiver<Option<Tip>>,
    last_block: Instant,
    stuck_from: Instant,
}

impl<'a> Patience<'a> {
    pub fn new(chain: &'a Chain, participation: &'a Participation) -> Self {
        let (tips, now) = (chain.tip(), Instant::now());
        Self { chain, participation, tips, last_block: now, stuck_from: now + STUCK_STARTING_AFTER }
    }

    /// Call it often. A process `has_opened` if it has just become able to sign.
    pub fn is_stuck(
        &mut self,
        stance: Stance,
        consensus: Option<&Handle>,
        has_opened: bool,
    ) -> bool {
        let now = Instant::now();
        if self.tips.borrow_and_update().has_changed() {
            self.last_block = now;
        }
        // Others still pass for signing in the first seconds of a halt.
        let is_missed = now - self.last_block >= STUCK_AFTER && self.participation.others_suffice();
        // A twin would do no better in another halt, and would keep the key though nobody can call it.
        let waits_for_others = now - self.last_block >= HALTED_AFTER
            && !is_missed
            && consensus.is_some_and(|it| it.connected() > 0);
        if stance < Stance::Starting || waits_for_others {
            self.stuck_from = now + STUCK_STARTING_AFTER;
        } else if consensus.is_some_and(Handle::voting)
            && (has_opened || self.participation.is_signing(self.chain))
        {
            self.stuck_from = now + STUCK_AFTER;
        }
        now >= self.stuck_from
    }
}
