//! Holds a blank validator's first vote back while the state is scarce.
//!
//! Operators take that vote as the sign that the next machine may be replaced. If it always came at once,
//! replacing all in turn would leave nobody with the state. `journal/recovery/replacing-machines.md` has the reasons.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_client::FirstVote as Stage;
use kestrel_ledger::MeshKey;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::info;

use crate::monitor::participation::Participation;
use crate::monitor::supply::Supply;
use crate::params::BLOCK_TIME;
use crate::state::State;

const TICK: Duration = Duration::from_millis(100);
/// In this time the other validators have said whether they are complete.
const CLAIMS_ARRIVE: Duration = Duration::from_secs(2);
/// With no block for so long the chain needs this vote, if too few others say that they are signing.
const SHORT_HALT: Duration = BLOCK_TIME.saturating_mul(3);
/// With none for so long it does, whatever they say.
const LONG_HALT: Duration = BLOCK_TIME.saturating_mul(8);

/// How far this process is from its first vote for a block. Clones share it.
#[derive(Clone)]
pub struct FirstVote {
    stage: watch::Sender<Option<Stage>>,
    fill: bool,
    supply: Supply,
    participation: Participation,
}

impl FirstVote {
    pub fn new(fill: bool, supply: Supply, participation: Participation) -> Self {
        Self { stage: watch::Sender::new(Some(Stage::Due)), fill, supply, participation }
    }

    /// `None` once it is cast or waived.
    pub fn stage(&self) -> Option<Stage> {
        *self.stage.borrow()
    }

    /// Says that nobody need wait for it: the node has voted, or has no vote to cast.
    pub fn waive(&self) {
        self.stage.send_if_modified(|stage| stage.take().is_some());
    }

    pub fn is_held(&self) -> bool {
        self.stage() == Some(Stage::WaitsForCopies)
    }

    /// Waits until [`Self::is_held`].
    pub async fn held(&self) {
        let mut stage = self.stage.subscribe();
        let _ = stage.wait_for(|stage| *stage == Some(Stage::WaitsForCopies)).await;
    }

    /// Returns once a blank validator should vote. `complete` has the others that say they are complete.
    pub async fn hold(&self, state: &State, mut complete: watch::Receiver<BTreeSet<MeshKey>>) {
        let began = Instant::now();
        let (mut height, mut advanced) = (state.tip_height(), began);
        let reason = loop {
            if std::mem::replace(&mut height, state.tip_height()) != height {
                advanced = Instant::now();
            }
            let set = state.chain.validators();
            let is_member = |key: &&MeshKey| set.index_of(key).is_some();
            let copies = complete.borrow_and_update().iter().filter(is_member).count();
            let situation = Situation {
                is_complete: state.is_complete() && !state.is_behind(),
                is_filling: self.fill && self.supply.is_gaining(),
                copies,
                faults: set.faults(),
                without_a_block: if height == 0 { Duration::MAX } else { advanced.elapsed() },
                lacks_signers: self.participation.lacks_signers(),
            };
            if let Some(reason) = situation.reason_to_vote() {
                break reason;
            }
            if began.elapsed() >= CLAIMS_ARRIVE && !self.is_held() {
                info!(copies, "few validators hold the whole state, so the first vote waits");
                self.stage.send_replace(Some(Stage::WaitsForCopies));
            }
            if let Ok(Err(_)) = timeout(TICK, complete.changed()).await {
                break "consensus has ended";
            }
        };
        if self.is_held() {
            info!(after = ?began.elapsed(), "the first vote waits no longer: {reason}");
            self.stage.send_replace(Some(Stage::Due));
        }
    }
}

#[derive(Clone, Copy)]
struct Situation {
    is_complete: bool,
    is_filling: bool,
    /// How many other validators say that they are complete, and how many may lie.
    copies: usize,
    faults: usize,
    without_a_block: Duration,
    /// The others that say they are signing are no quorum.
    lacks_signers: bool,
}

impl Situation {
    fn reason_to_vote(self) -> Option<&'static str> {
        if self.copies > self.faults {
            Some("enough validators hold the whole state")
        } else if self.is_complete {
            Some("this node holds the whole state")
        } else if !self.is_filling {
            Some("the fill is not advancing")
        } else if self.without_a_block >= if self.lacks_signers { SHORT_HALT } else { LONG_HALT } {
            Some("the chain needs it")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAITING: Situation = Situation {
        is_complete: false,
        is_filling: true,
        copies: 1,
        faults: 1,
        without_a_block: BLOCK_TIME,
        lacks_signers: false,
    };

    #[test]
    fn the_first_vote_waits_only_while_every_condition_holds() {
        assert_eq!(WAITING.reason_to_vote(), None);
        let others = [
            Situation { is_complete: true, ..WAITING },
            Situation { is_filling: false, ..WAITING },
            Situation { copies: 2, ..WAITING },
            Situation { without_a_block: SHORT_HALT, lacks_signers: true, ..WAITING },
        ];
        assert!(others.iter().all(|it| it.reason_to_vote().is_some()));
    }

    #[test]
    fn one_slow_block_does_not_end_the_wait_and_false_claims_to_sign_do_not_prolong_a_halt() {
        let after = |without_a_block| Situation { without_a_block, ..WAITING }.reason_to_vote();
        assert_eq!([SHORT_HALT, LONG_HALT].map(after), [None, Some("the chain needs it")]);
    }
}
