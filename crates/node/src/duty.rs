//! Puts votes and answers before background work: the node's own fill, its history, and serving.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kestrel_client::{Event, Stage, Stages, Step};
use kestrel_ledger::MeshKey;
use kestrel_sync::{Server, Syncer};
use kestrel_work::{Throttle, cpu_time_a_core};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::first_vote::FirstVote;
use crate::monitor::participation::Participation;
use crate::monitor::supply::Supply;
use crate::params::{BLOCK_DEADLINE, MANY_UNWRITTEN, USUAL_WAIT, VOTE_DEADLINE};
use crate::state::State;

/// So many votes in a row with time to spare show that the node has settled, and can bear the fill.
const PROMPT_VOTES: u32 = 2;
/// A node that has just started abstains for reasons that have nothing to do with load.
const SETTLING: Duration = Duration::from_secs(5);
/// A node that cannot vote, as on a halted chain, must still become complete.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const CHECK_COMPLETE: Duration = Duration::from_millis(500);
const IDLE_TIME_OVER: Duration = Duration::from_millis(1500);
/// What a state with this share lacks takes little room.
const NEARLY_ALL: f64 = 0.99;

/// Watches how close this node's votes and blocks come to their deadlines.
pub struct Duty {
    server: Server,
    syncer: Syncer,
    first_vote: FirstVote,
    waits: Mutex<Waits>,
    /// How many of the latest votes in a row had time to spare.
    prompt_votes: watch::Sender<u32>,
    /// Whether some honest validator besides this one holds the state.
    are_copies_plenty: AtomicBool,
    started: Instant,
}

impl Duty {
    pub fn new(server: Server, syncer: Syncer, first_vote: FirstVote) -> Self {
        Self {
            server,
            syncer,
            first_vote,
            waits: Mutex::default(),
            prompt_votes: watch::Sender::new(0),
            are_copies_plenty: false.into(),
            started: Instant::now(),
        }
    }

    pub fn observe(&self, event: &Event) {
        match event {
            Event::Vote { step: Step::Notarize, stages_ms, .. } => {
                self.first_vote.waive();
                let pressure = self.waits.lock().pressure(stages_ms);
                self.report(pressure, for_paths(stages_ms));
                let is_prompt = pressure <= Throttle::TARGET;
                self.prompt_votes
                    .send_modify(|run| *run = if is_prompt { run.saturating_add(1) } else { 0 });
            }
            // The vote is waiting for the fill, so the fill must not give way to it.
            Event::Abstain { .. } if self.first_vote.is_held() => {}
            Event::Abstain { stages_ms, .. } if self.started.elapsed() > SETTLING => {
                self.syncer.report_pressure(self.waits.lock().pressure(stages_ms).min(1.0));
            }
            _ => {}
        }
    }

    /// Times each final block until queries can be answered from it, and counts those that are
    /// not yet written. A follower casts no votes, so this is all that its fill gives way to.
    pub async fn watch_blocks(&self, state: &State, peers: &Participation, own: MeshKey) {
        let (mut tips, mut measured) = (state.chain.tip(), (Instant::now(), cpu_time_a_core()));
        while tips.changed().await.is_ok() {
            let began = Instant::now();
            if began >= measured.0 + IDLE_TIME_OVER {
                let (since, used) = std::mem::replace(&mut measured, (began, cpu_time_a_core()));
                let busy = measured.1.saturating_sub(used).div_duration_f64(began - since);
                // A complete node may be waiting for its own disk.
                let idle = if state.store.is_complete() { 0.0 } else { 1.0 - busy };
                self.syncer.background().report_idle(idle);
            }
            let faults = state.chain.validators().faults() as u64;
            self.are_copies_plenty.store(peers.other_copies(&own) > Some(faults), Relaxed);
            let _ = timeout(BLOCK_DEADLINE, state.reach(state.tip_height())).await;
            self.report(began.elapsed().div_duration_f64(BLOCK_DEADLINE), 0.0);
            self.syncer.report_pressure(state.backlog.blocks() as f64 / MANY_UNWRITTEN as f64);
        }
    }

    /// A deadline that is missed by far says no more against background work than one just missed.
    /// Until then, the part of the pressure that was a wait `for_paths` may be no fault of this machine's.
    fn report(&self, pressure: f64, for_paths: f64) {
        let (is_late, pressure) = (pressure >= 1.0, pressure.min(1.0));
        self.syncer.report_pressure(if is_late { pressure } else { pressure - for_paths });
        self.syncer.background().report_wait(pressure);
        self.server.report_pressure(pressure);
        if is_late && self.are_copies_plenty.load(Relaxed) {
            self.server.withhold_fill();
        }
    }

    /// A node that has begun as a follower stays ready when it is made a validator.
    pub async fn waive_vote_of_follower(&self, state: &State, own: MeshKey) {
        state.ready().await;
        if state.chain.validators().index_of(&own).is_none() {
            self.first_vote.waive();
        }
    }

    /// Nothing waits for this process's votes any more.
    pub fn expect_no_votes(&self) {
        self.first_vote.waive();
        self.prompt_votes.send_replace(PROMPT_VOTES);
    }

    /// Lets the fill go once the node is on duty, and then the history.
    pub async fn release_background_work(&self, state: &State, supply: &Supply, own: MeshKey) {
        let started = Instant::now();
        let on_duty = async {
            state.ready().await;
            if state.chain.validators().index_of(&own).is_some() {
                let _ = self.prompt_votes.subscribe().wait_for(|run| *run >= PROMPT_VOTES).await;
            }
        };
        tokio::select! {
            () = on_duty => info!(after = ?started.elapsed(), "on duty"),
            () = self.first_vote.held() => {}
            () = sleep(LONGEST_WAIT) => {}
        }
        state.syncer.release_fill();
        state.chain.allow_old_headers();
        tokio::select! {
            biased;
            () = state.syncer.completed() => {}
            never = allow_history(state, supply) => never,
        }
        info!(after = ?started.elapsed(), "the state is complete");
        allow_history(state, supply).await
    }
}

async fn allow_history(state: &State, supply: &Supply) -> ! {
    loop {
        let store = &state.store;
        let is_stuck = is_stuck_at_the_end(store.progress(), supply.is_gaining());
        state.chain.allow_backfill(store.is_complete() || is_stuck);
        sleep(CHECK_COMPLETE).await;
    }
}

/// The state has the first claim on the link and on the disk, also after a jump or damage. But a few
/// accounts that nobody supplies must not keep the history from being copied.
fn is_stuck_at_the_end(held: f64, is_gaining: bool) -> bool {
    held >= NEARLY_ALL && !is_gaining
}

/// The part of its deadline for which a vote waited for paths that were being fetched.
fn for_paths(stages: &Stages) -> f64 {
    let millis = [Stage::Witness, Stage::Hints].map(|it| stages.0.get(&it));
    Duration::from_millis(millis.into_iter().flatten().sum()).div_duration_f64(VOTE_DEADLINE)
}

/// How long the last few proposals waited for their leaders and for the other validators. No I/O.
#[derive(Default)]
struct Waits([Duration; 3]);

impl Waits {
    /// The part of its deadline that a vote used, as far as this node's load may be the reason.
    /// A leader can make its own block as late as it likes, so a wait beyond [`USUAL_WAIT`] counts
    /// only as far as the proposals before it had to wait too.
    fn pressure(&mut self, stages: &Stages) -> f64 {
        let millis = [Stage::Pieces, Stage::Parent, Stage::Signing].map(|it| stages.0.get(&it));
        let wait = Duration::from_millis(millis.into_iter().flatten().sum());
        let work = Duration::from_millis(stages.total_ms()) - wait;
        // A leader's vote for its own block has no stages.
        if !stages.is_empty() {
            self.0 = [wait, self.0[0], self.0[1]];
        }
        let lasting = self.0.into_iter().min().unwrap_or_default();
        (work + wait.min(lasting.max(USUAL_WAIT))).div_duration_f64(VOTE_DEADLINE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For votes that wait so many milliseconds for the block's pieces, and then for its witness.
    fn pressures<const N: usize>(votes: [(u64, u64); N]) -> [u64; N] {
        let mut waits = Waits::default();
        votes.map(|(pieces, witness)| {
            let stages = Stages([(Stage::Pieces, pieces), (Stage::Witness, witness)].into());
            (1000.0 * waits.pressure(&stages)).round() as u64
        })
    }

    #[test]
    fn leaders_that_keep_their_blocks_back_do_not_slow_background_work() {
        let votes = [(2000, 100), (2000, 100), (100, 100), (2000, 100)];
        assert_eq!(pressures(votes), [400, 400, 200, 400]);
    }

    #[test]
    fn the_history_leaves_room_for_a_state_that_needs_most_of_the_disk() {
        assert!(![0.0, 0.9].into_iter().any(|held| is_stuck_at_the_end(held, false)));
    }

    #[test]
    fn a_few_lost_accounts_do_not_keep_the_history_from_being_fetched() {
        assert!(is_stuck_at_the_end(0.999, false) && !is_stuck_at_the_end(0.999, true));
    }

    #[test]
    fn slow_work_counts_at_once_and_a_slow_link_from_the_third_block() {
        assert_eq!(pressures([(100, 800)]), [900]);
        assert_eq!(pressures([(800, 100); 3]), [400, 400, 900]);
    }
}
