//! Whether peers have stopped making up for a loss, so that a kept state is worth putting back. No I/O.

use std::time::Duration;

use super::params::CHECK_ASIDE;

/// By how many states earlier attempts have left. A weak sector recovers again and again, and each
/// attempt costs a restart and what peers had supplied.
const PATIENCE: [Duration; 3] =
    [Duration::from_secs(6), Duration::from_secs(30), Duration::from_secs(90)];
/// A smaller change of what is missing is a trickle, with which a liar could put the attempt off for ever.
const LEAST_CHANGE: f64 = 0.02;

#[derive(Default)]
pub struct Standstill {
    /// The share that was missing when that last changed.
    missing: f64,
    lasted: Duration,
}

impl Standstill {
    /// Takes one look, and says whether to try. While more damage is found, the disk has not recovered.
    pub fn observe(&mut self, missing: f64, replaced_states: usize) -> bool {
        self.look(missing);
        self.lasted >= PATIENCE[replaced_states.min(PATIENCE.len() - 1)]
    }

    pub fn look(&mut self, missing: f64) {
        if (missing - self.missing).abs() > self.missing * LEAST_CHANGE {
            *self = Self { missing, lasted: Duration::ZERO };
        } else {
            self.lasted += CHECK_ASIDE;
        }
    }

    /// It counts the looks, so that a process that was suspended does not blame its peers.
    pub fn lasted(&self) -> Duration {
        self.lasted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_is_put_back_only_once_the_repair_stands_still_and_later_after_each_attempt() {
        let mut repair = Standstill::default();
        assert!((0..100).all(|look| !repair.observe(0.9f64.powi(look), 0)));

        let looks_until_it_tries = |replaced_states| {
            let (mut repair, trickle) =
                (Standstill::default(), |look| 0.5 - f64::from(look) * 1e-6);
            (0..1000).find(|look| repair.observe(trickle(*look), replaced_states))
        };
        assert_eq!([0, 1, 2, 3].map(looks_until_it_tries), [3, 15, 45, 45].map(Some));
    }
}
