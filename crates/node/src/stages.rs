//! Times the stages of this node's votes.
//!
//! A proposal is in one [`Stage`] at a time, from its first sight until the vote or the abstention.
//! Consensus, the execution and the syncer each say when it enters the next. A stage may come twice,
//! as when a witness is asked for again, and its times then add up.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use kestrel_client::{Stage, Stages};
use kestrel_ledger::Header;
use parking_lot::Mutex;

/// Far more proposals than are ever undecided at once.
const MOST_OPEN: usize = 32;

/// An epoch and a view.
pub type Round = (u64, u64);

/// The round for which a block was made.
pub fn round_of(header: &Header) -> Round {
    (header.context.round.epoch().get(), header.view())
}

/// A stopwatch for each undecided proposal, oldest first.
#[derive(Default)]
pub struct Stopwatches {
    open: Mutex<VecDeque<(Round, Stopwatch)>>,
    /// Where the latest execution has got to. It usually begins before its proposal is seen.
    executing: Mutex<Option<(Round, Stage)>>,
}

impl Stopwatches {
    /// The proposal of `round` has been seen.
    pub fn start(&self, round: Round) {
        let mut open = self.open.lock();
        if open.iter().all(|(known, _)| *known != round) {
            open.push_back((round, Stopwatch::start(Instant::now())));
        }
        if open.len() > MOST_OPEN {
            open.pop_front();
        }
    }

    /// Does nothing unless the proposal of `round` is undecided.
    pub fn enter(&self, round: Round, stage: Stage) {
        if let Some((_, watch)) = self.open.lock().iter_mut().find(|(known, _)| *known == round) {
            watch.enter(stage, Instant::now());
        }
    }

    /// The execution of the block of `round` enters `stage`.
    pub fn execute(&self, round: Round, stage: Stage) {
        *self.executing.lock() = Some((round, stage));
        self.enter(round, stage);
    }

    /// The vote now waits for the block's execution, which waits for the parent unless it has begun.
    pub fn await_execution(&self, round: Round) {
        let begun = self.executing.lock().filter(|(executing, _)| *executing == round);
        self.enter(round, begun.map_or(Stage::Parent, |(_, stage)| stage));
    }

    /// The node has voted on the proposal of `round`, or has given it up.
    pub fn stop(&self, round: Round) -> Stages {
        let mut open = self.open.lock();
        let stopped = open.iter().position(|(known, _)| *known == round);
        let stopped = stopped.and_then(|index| open.remove(index));
        stopped.map(|(_, watch)| watch.stop(Instant::now())).unwrap_or_default()
    }
}

struct Stopwatch {
    stage: Stage,
    since: Instant,
    spent: BTreeMap<Stage, Duration>,
}

impl Stopwatch {
    fn start(now: Instant) -> Self {
        Self { stage: Stage::Pieces, since: now, spent: BTreeMap::new() }
    }

    fn enter(&mut self, stage: Stage, now: Instant) {
        *self.spent.entry(self.stage).or_default() += now - self.since;
        (self.stage, self.since) = (stage, now);
    }

    fn stop(mut self, now: Instant) -> Stages {
        self.enter(self.stage, now);
        let millis = self.spent.into_iter().map(|(stage, time)| (stage, time.as_millis() as u64));
        Stages(millis.filter(|(_, ms)| *ms > 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stages_add_up_to_the_delay_also_when_one_comes_twice() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut watch = Stopwatch::start(start);
        use Stage::*;
        for (ms, stage) in [(80, Parent), (80, Witness), (300, Gathering), (320, Witness)] {
            watch.enter(stage, at(ms));
        }
        let stages = watch.stop(at(1500));
        assert_eq!(stages.to_string(), "pieces 80 ms, witness 1400 ms, gathering 20 ms");
        assert_eq!((stages.total_ms(), stages.longest()), (1500, Some((Witness, 1400))));
    }
}
