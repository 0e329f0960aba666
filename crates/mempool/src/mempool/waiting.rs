//! For how long the clients' transfers have waited. The pool has no clock but its blocks, which stand still in a halt.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::Mempool;

/// When the pool was first seen to have each number of arrivals, back to the oldest transfer that waits.
#[derive(Default)]
pub struct Waiting(VecDeque<(u64, Instant)>);

impl Waiting {
    /// An hour of looks, a second apart. Beyond that every other one goes.
    const MOST: usize = 3600;

    /// The age of the oldest transfer of this node's clients that lacks no earlier nonce and is not known to lack
    /// funds. It is too low by up to the time between two calls. Takes the pool's lock.
    pub fn look(&mut self, mempool: &Mempool) -> Duration {
        let (oldest, newest) = mempool.0.pool.lock().outbox.arrivals();
        self.note(oldest, newest, Instant::now())
    }

    fn note(&mut self, oldest: Option<u64>, newest: u64, now: Instant) -> Duration {
        if self.0.len() == Self::MOST {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        if self.0.back().is_none_or(|(last, _)| *last < newest) {
            self.0.push_back((newest, now));
        }
        while self.0.pop_front_if(|(last, _)| oldest.is_none_or(|it| *last < it)).is_some() {}
        self.0.front().map_or(Duration::ZERO, |(_, at)| now - *at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_is_that_of_the_look_which_first_saw_the_oldest() {
        let (mut waiting, began) = (Waiting::default(), Instant::now());
        let looks = [
            (None, 0),
            (Some(1), 5),
            (Some(1), 9),
            (Some(5), 9),
            (Some(6), 9),
            (None, 9),
            (Some(10), 10),
        ];
        let ages = (0..).zip(looks).map(|(second, (oldest, newest))| {
            waiting.note(oldest, newest, began + Duration::from_secs(second)).as_secs()
        });
        assert_eq!(Vec::from_iter(ages), [0, 0, 1, 2, 2, 0, 0]);
    }
}
