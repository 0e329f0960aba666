//! Puts votes and answers before background work: the node's own fill, its history, and serving.

use std::time::{Duration, Instant};

use kestrel_consensus::{Event, Step};
use kestrel_ledger::MeshKey;
use kestrel_sync::{Server, Syncer};
use kestrel_work::Throttle;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::state::State;

/// A vote is due so long after the first sight of its proposal.
const VOTE_DEADLINE: Duration = Duration::from_secs(1);
/// Queries are refused once the state after a final block has been lacking for about so long.
const BLOCK_DEADLINE: Duration = Duration::from_secs(2);
/// With so many states waiting to be written, the fill has taken too much of the disk.
const MOST_UNWRITTEN: f64 = 4.0;
/// So many votes in a row with time to spare show that the node has settled, and can bear the fill.
const PROMPT_VOTES: u32 = 3;
/// A node that has just started abstains for reasons that have nothing to do with load.
const SETTLING: Duration = Duration::from_secs(5);
/// A node that cannot vote, as on a halted chain, must still become complete.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const CHECK_COMPLETE: Duration = Duration::from_millis(500);

/// Watches how close this node's votes and blocks come to their deadlines.
pub struct Duty {
    server: Server,
    syncer: Syncer,
    /// The newest proposal's epoch and view, and when it was first seen.
    proposal: Mutex<Option<((u64, u64), Instant)>>,
    /// How many of the latest votes in a row had time to spare.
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
            }
            Event::Vote { step: Step::Notarize, epoch, view, .. } => {
                let seen = proposal.filter(|(round, _)| *round == (epoch, view));
                let took = seen.map_or(Duration::MAX, |(_, seen)| seen.elapsed());
                let pressure = took.div_duration_f64(VOTE_DEADLINE);
                self.report(pressure);
                let is_prompt = pressure <= Throttle::TARGET;
                self.prompt_votes
                    .send_modify(|run| *run = if is_prompt { run.saturating_add(1) } else { 0 });
            }
            Event::Abstain { .. } if self.started.elapsed() > SETTLING => {
                self.syncer.report_pressure(1.0);
            }
            _ => {}
        }
    }

    /// Times each final block until queries can be answered from it, and counts those that are
    /// not yet written. A follower casts no votes, so this is all that its fill gives way to.
    pub async fn watch_blocks(&self, state: &State) {
        let mut tips = state.chain.tip();
        while tips.changed().await.is_ok() {
            let began = Instant::now();
            let _ = timeout(BLOCK_DEADLINE, state.reach(state.tip_height())).await;
            self.report(began.elapsed().div_duration_f64(BLOCK_DEADLINE));
            self.syncer.report_pressure(state.backlog.blocks() as f64 / MOST_UNWRITTEN);
        }
    }

    /// A deadline that is missed by far says no more against background work than one just missed.
    fn report(&self, pressure: f64) {
        let pressure = pressure.min(1.0);
        self.syncer.report_pressure(pressure);
        self.server.report_pressure(pressure);
    }

    /// Lets the fill go once the node is on duty, and the history whenever the state is complete.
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
        // A jump or damage makes it incomplete again, and the fill then has the link to itself.
        loop {
            state.chain.allow_backfill(state.store.is_complete());
            sleep(CHECK_COMPLETE).await;
        }
    }
}
