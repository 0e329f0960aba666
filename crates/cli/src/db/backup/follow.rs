//! `--follow`: when to renew, try again, warn and give up. All goes by time, since a chain may halt.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Error, Result};
use kestrel_ledger::BLOCK_TIME;

use super::copier::{Copier, Step};

/// A node's files are not written in one go, so it may look behind for this long.
const GRACE: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_secs(5);
const WARN_EVERY: Duration = Duration::from_mins(1);

/// Returns only with an error.
pub fn follow(mut copier: Copier, renew_after: u32, patience: Duration) -> Result<()> {
    let (mut pass, mut lag) = (None, None);
    let mut quiet = (copier.top(), Instant::now());
    loop {
        let next = Instant::now() + BLOCK_TIME;
        match copier.step()? {
            Step::Busy => continue,
            Step::Level => {
                let has_warned = lag.take().is_some_and(|it: Lag| it.warned.is_some());
                if copier.has_news() || has_warned {
                    copier.report()?;
                    if let Err(error) = copier.ensure_mended() {
                        eprintln!("warning: {error}");
                    }
                }
                if quiet.0 != copier.top() {
                    quiet = (copier.top(), Instant::now());
                } else if is_due(&mut quiet.1, WARN_EVERY) {
                    eprintln!("warning: the node has no block above {}: check its status", quiet.0);
                }
            }
            Step::Behind(why) => {
                lag.get_or_insert_with(Lag::new).bear(&mut copier, why, patience)?
            }
        }
        let (since, began) = *pass.get_or_insert((copier.top(), Instant::now()));
        let is_old = copier.top() - since >= u64::from(renew_after)
            || began.elapsed() >= BLOCK_TIME * renew_after;
        if is_old && copier.has_scrubbed() {
            copier.renew(since)?;
            pass = Some((copier.top(), Instant::now()));
        }
        sleep(next.saturating_duration_since(Instant::now()));
    }
}

/// A time in which the folder is behind.
struct Lag {
    began: Instant,
    best: [f64; 3],
    gained: Instant,
    retried: Instant,
    warned: Option<Instant>,
}

impl Lag {
    fn new() -> Self {
        let now = Instant::now();
        Self { began: now, best: [f64::MIN; 3], gained: now, retried: now, warned: None }
    }

    fn bear(&mut self, copier: &mut Copier, why: Error, patience: Duration) -> Result<()> {
        for (best, now) in self.best.iter_mut().zip(copier.reach()?).filter(|it| it.1 > *it.0) {
            (*best, self.gained) = (now, Instant::now());
        }
        let why = why.context(copier.restores()?);
        if self.gained.elapsed() >= patience {
            return Err(why);
        }
        if self.warned.map_or(self.began.elapsed() >= GRACE, |it| it.elapsed() >= WARN_EVERY) {
            eprintln!("warning: {why:#}");
            self.warned = Some(Instant::now());
        }
        if is_due(&mut self.retried, RETRY_EVERY) {
            copier.retry();
        }
        Ok(())
    }
}

fn is_due(last: &mut Instant, every: Duration) -> bool {
    (last.elapsed() >= every).then(|| *last = Instant::now()).is_some()
}
