//! Runs the stages of a gate side by side, goes on after a failure, and ends with each one's time.

use std::{
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

/// The outcomes of the stages that have ended.
pub struct Stages {
    began: Instant,
    ended: Mutex<Vec<(String, Duration, Result<()>)>>,
}

impl Stages {
    pub fn begin() -> Self {
        Self { began: Instant::now(), ended: Mutex::default() }
    }

    /// Runs one stage, and returns whether it passed.
    pub fn run(&self, name: &str, stage: impl FnOnce() -> Result<()>) -> bool {
        let began = Instant::now();
        let outcome = stage();
        let passed = outcome.is_ok();
        self.ended.lock().expect("no stage panics").push((name.into(), began.elapsed(), outcome));
        passed
    }

    /// Prints the table, and fails if any stage did.
    pub fn finish(self) -> Result<()> {
        let ended = self.ended.into_inner().expect("no stage panics");
        for (name, time, outcome) in &ended {
            let failure = outcome.as_ref().err().map(|error| format!(": FAILED: {error:#}"));
            eprintln!("{:>6} s  {name}{}", time.as_secs(), failure.unwrap_or_default());
        }
        eprintln!("{:>6} s  in all", self.began.elapsed().as_secs());
        let failed = ended.iter().filter(|(.., outcome)| outcome.is_err()).count();
        ensure!(failed == 0, "{failed} of {} stages failed", ended.len());
        Ok(())
    }
}

/// Runs each on a thread of its own.
pub fn side_by_side(lanes: &[&(dyn Fn() + Sync)]) {
    at_most(lanes.len(), lanes, |lane| lane());
}

/// Does `work` for each item, in their order and for so many at once.
pub fn at_most<T: Sync>(jobs: usize, items: &[T], work: impl Fn(&T) + Sync) {
    let waiting = Mutex::new(items.iter());
    let next = || waiting.lock().ok()?.next();
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| std::iter::from_fn(next).for_each(&work));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_stage_stops_no_other_and_fails_the_gate() {
        let stages = Stages::begin();
        at_most(2, &[true, false, true], |&passes| {
            let stage = || passes.then_some(()).ok_or(anyhow::anyhow!("planted"));
            assert_eq!(stages.run("a stage", stage), passes);
        });
        assert_eq!(stages.finish().unwrap_err().to_string(), "1 of 3 stages failed");
    }
}
