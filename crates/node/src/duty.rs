//! Puts votes and answers before background work: the node's own fill, its history, and serving.

use std::time::{Duration, Instant};

use kestrel_client::{Event, Stage, Stages, Step};
use kestrel_ledger::MeshKey;
use kestrel_sync::{Server, Syncer};
use kestrel_work::{Throttle, blocking};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::monitor::disk::Disk;
use crate::params::{BLOCK_DEADLINE, MANY_UNWRITTEN, USUAL_WAIT, VOTE_DEADLINE};
use crate::state::State;

/// So many votes in a row with time to spare show that the node has settled, and can bear the fill.
const PROMPT_VOTES: u32 = 3;
/// A node that has just started abstains for reasons that have nothing to do with load.
const SETTLING: Duration = Duration::from_secs(5);
/// A node that cannot vote, as on a halted chain, must still become complete.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const CHECK_COMPLETE: Duration = Duration::from_millis(500);
/// A fill that has gained nothing for so long does not need the link.
const FILL_STANDS_STILL: Duration = Duration::from_secs(20);

/// Watches how close this node's votes and blocks come to their deadlines.
pub struct Duty {
    server: Server,
    syncer: Syncer,
    waits: Mutex<Waits>,
    /// How many of the latest votes in a row had time to spare.
    prompt_votes: watch::Sender<u32>,
    started: Instant,
}

impl Duty {
    pub fn new(server: Server, syncer: Syncer) -> Self {
        Self {
            server,
            syncer,
            waits: Mutex::default(),
            prompt_votes: watch::Sender::new(0),
            started: Instant::now(),
        }
    }

    pub fn observe(&self, event: &Event) {
        match event {
            Event::Vote { step: Step::Notarize, stages_ms, .. } => {
                let pressure = self.waits.lock().pressure(stages_ms);
                self.report(pressure);
                let is_prompt = pressure <= Throttle::TARGET;
                self.prompt_votes
                    .send_modify(|run| *run = if is_prompt { run.saturating_add(1) } else { 0 });
            }
            Event::Abstain { stages_ms, .. } if self.started.elapsed() > SETTLING => {
                self.syncer.report_pressure(self.waits.lock().pressure(stages_ms).min(1.0));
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
            self.syncer.report_pressure(state.backlog.blocks() as f64 / MANY_UNWRITTEN as f64);
        }
    }

    /// A deadline that is missed by far says no more against background work than one just missed.
    fn report(&self, pressure: f64) {
        let pressure = pressure.min(1.0);
        self.syncer.report_pressure(pressure);
        self.server.report_pressure(pressure);
    }

    /// Lets the fill go once the node is on duty, and the history whenever the state is complete, or the
    /// `fill` is on and stands still.
    pub async fn release_background_work(
        &self,
        state: &State,
        disk: &Disk,
        own: MeshKey,
        fill: bool,
    ) {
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
        state.chain.allow_old_headers();
        tokio::select! {
            biased;
            () = state.syncer.completed() => {}
            never = allow_history(state, disk, fill) => never,
        }
        info!(after = ?started.elapsed(), "the state is complete");
        allow_history(state, disk, fill).await
    }
}

/// A jump or damage makes the state incomplete again, and the fill then has the link to itself. But if
/// nobody supplies the state, a snapshot may need the old blocks, and peers may be about to delete them.
async fn allow_history(state: &State, disk: &Disk, fill: bool) -> ! {
    let (mut held, mut moved) = (state.store.progress(), Instant::now());
    let mut room = Room::default();
    loop {
        let before = std::mem::replace(&mut held, state.store.progress());
        if held != before || state.store.is_opening() {
            moved = Instant::now();
        }
        let stands_still = fill && moved.elapsed() >= FILL_STANDS_STILL;
        let is_allowed = if state.store.is_complete() || !stands_still {
            room = Room::default();
            state.store.is_complete()
        } else {
            let disk = disk.clone();
            blocking(move || disk.free_bytes()).await.is_none_or(|free| room.is_spare(free))
        };
        state.chain.allow_backfill(is_allowed);
        sleep(CHECK_COMPLETE).await;
    }
}

/// The most bytes that were free since the fill began to stand still. Nobody can say how large a state
/// is that nobody supplies, so the history leaves it half of them.
#[derive(Default)]
struct Room(u64);

impl Room {
    fn is_spare(&mut self, free_bytes: u64) -> bool {
        self.0 = self.0.max(free_bytes);
        free_bytes > self.0 / 2
    }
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

    /// The megabytes that are left of 24 once the history has taken all that it may.
    fn left_by_the_history(room: &mut Room) -> u64 {
        (0..=24).rev().find(|free| !room.is_spare(*free)).unwrap()
    }

    #[test]
    fn the_history_leaves_half_of_the_room_to_the_state_and_goes_on_once_room_is_added() {
        let mut room = Room::default();
        assert_eq!(left_by_the_history(&mut room), 12);
        assert!(room.is_spare(100) && !room.is_spare(50));
    }

    /// A known issue: see `journal/bug-history-took-the-room-of-the-state.md`.
    #[test]
    #[should_panic(expected = "the state no longer fits")]
    fn the_history_leaves_room_for_a_state_that_needs_most_of_the_disk() {
        assert!(left_by_the_history(&mut Room::default()) >= 18, "the state no longer fits");
    }

    #[test]
    fn slow_work_counts_at_once_and_a_slow_link_from_the_third_block() {
        assert_eq!(pressures([(100, 800)]), [900]);
        assert_eq!(pressures([(800, 100); 3]), [400, 400, 900]);
    }
}
