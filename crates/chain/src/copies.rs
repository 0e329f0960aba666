//! What the tasks that count and claim copies share.

pub(crate) mod note;
mod reading;
pub(crate) mod reliance;

use kestrel_gates::{
    CLAIM_LASTS, ExpectedChange, ReadBack, Turn,
    copies::{Offers, Set},
};
use kestrel_net::Peer;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    reading::Readings,
    reliance::{Evidence, Request},
};
use crate::params::WORD_LASTS;

#[derive(Default)]
pub(crate) struct Copies {
    pub(crate) offers: Mutex<Offers<Peer>>,
    /// Whether this node holds the whole state, and when it last said so.
    pub(crate) state: Mutex<Option<(bool, Instant)>>,
    pub(crate) state_readings: Readings,
    pub(crate) archive_readings: Readings,
    /// What the operator has given up.
    pub(crate) declared_lost: Mutex<Set>,
    /// The nodes that the operator trusts to keep old blocks.
    pub(crate) keepers: Mutex<Vec<Peer>>,
    /// When somebody last asked whether this node may go.
    pub(crate) gate_asked: Mutex<Option<Instant>>,
    pub(crate) turn: Mutex<Turn>,
    pub(crate) expected_change: Mutex<ExpectedChange>,
    pub(crate) wipe: Mutex<Option<Wipe>>,
    /// `None` unless the node has had it [kept](crate::Chain::keep_evidence).
    pub(crate) evidence: Mutex<Option<Evidence>>,
    /// Held while that is written.
    pub(crate) note: Mutex<Option<note::Writer>>,
}

/// Somebody is waiting to wipe this node.
#[derive(Clone, Copy)]
pub(crate) struct Wipe {
    /// The peers are to have read their disks since then.
    pub(crate) since: Instant,
    pub(crate) asked: Instant,
}

impl Copies {
    /// Since when an operator has been waiting to wipe this node, if one is.
    pub(crate) fn wipe_since(&self) -> Option<Instant> {
        self.wipe.lock().filter(|it| it.asked.elapsed() < CLAIM_LASTS).map(|it| it.since)
    }

    pub(crate) fn is_at_a_gate(&self) -> bool {
        self.gate_asked.lock().is_some_and(|at| at.elapsed() < CLAIM_LASTS)
    }

    /// Says that the blocks which were `read` back are about to be deleted here, and are then no loss.
    pub(crate) fn hand_over(&self, read: ReadBack) {
        if let Some(evidence) = &mut *self.evidence.lock() {
            evidence.reliance.hand_over(read);
        }
    }

    /// A reading that is under way or has just ended is not repeated, so whoever waits for one asks again.
    pub(crate) fn read_own_disk(&self, parts: Request) {
        let parts = [(parts.state, &self.state_readings), (parts.archive, &self.archive_readings)];
        parts.iter().filter(|(is_wanted, _)| *is_wanted).for_each(|(_, it)| it.request());
    }

    /// `None` if the node has not said lately.
    pub(crate) fn has_state(&self) -> Option<bool> {
        self.state.lock().filter(|(_, at)| at.elapsed() < WORD_LASTS).map(|(has, _)| has)
    }
}
