//! Puts votes and answers before background work: the node's own fill, its history, and serving.

use std::time::{Duration, Instant};

use kestrel_consensus::{Event, Step};
use kestrel_ledger::MeshKey;
use kestrel_sync::{Server, Syncer};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::info;

use crate::state::State;

/// A vote this long after the first sight of its proposal is close to missing its second.
const LATE: Duration = Duration::from_millis(700);
/// A vote this slow slows the fill, before one is missed.
const SLOW: Duration = Duration::from_millis(600);
/// So many votes in a row that are not slow show that the node has settled, and can bear the fill.
const PROMPT_VOTES: u32 = 3;
/// A node that has just started abstains for reasons that have nothing to do with load.
const SETTLING: Duration = Duration::from_secs(5);
/// A node that cannot vote, as on a halted chain, must still become complete.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// Watches this node's votes.
pub struct Duty {
    server: Server,
    syncer: Syncer,
    /// The newest proposal's epoch and view, and when it was first seen.
    proposal: Mutex<Option<((u64, u64), Instant)>>,
    /// How many of the latest votes in a row were not slow.
    prompt_votes: watch::Sender<u32>,
    started: Instant,
}

impl Duty {
    pub fn new(server: Server, syncer: Syncer) -> Self {
        Self {
            server,
            syncer,
            proposal: Mutex::default(),
            prompt_votes: watch::Sender::new(0),
            started: Instant::now(),
        }
    }

    pub fn observe(&self, event: &Event) {
        let mut proposal = self.proposal.lock();
        match *event {
            Event::Proposal { epoch, view, .. } if proposal.map(|p| p.0) < Some((epoch, view)) => {
                *proposal = Some(((epoch, view), Instant::now()));
                self.syncer.expect_block();
            }
            Event::Vote { step: Step::Notarize, epoch, view, .. } => {
                let seen = proposal.filter(|(round, _)| *round == (epoch, view));
                let took = seen.map_or(Duration::MAX, |(_, seen)| seen.elapsed());
                if took >= SLOW {
                    self.syncer.back_off();
                }
                if took >= LATE {
                    self.server.back_off();
                }
                self.prompt_votes
                    .send_modify(|run| *run = if took < SLOW { run.saturating_add(1) } else { 0 });
            }
            Event::Abstain { .. } if self.started.elapsed() > SETTLING => self.syncer.back_off(),
            _ => {}
        }
    }

    /// Lets the fill go once the node is on duty, and the history once the state is complete.
    pub async fn release_background_work(&self, state: &State, own: MeshKey) {
        let started = Instant::now();
        let on_duty = async {
            state.ready().await;
            if state.chain.validators().index_of(&own).is_some() {
                let _ = self.prompt_votes.subscribe().wait_for(|run| *run >= PROMPT_VOTES).await;
            }
        };
        if timeout(LONGEST_WAIT, on_duty).await.is_ok() {
            info!(after = ?started.elapsed(), "on duty");
        }
        state.syncer.release_fill();
        state.syncer.completed().await;
        info!(after = ?started.elapsed(), "the state is complete");
        state.chain.start_backfill();
    }
}
