//! How long it is since the last new block. No I/O.
//!
//! A leader may stamp its block an hour ahead, or any time behind. So the age is counted from the
//! moment when this node got the block. Only the first block that a process has can be much older
//! than that without a leader's lie, and there the timestamp may add to the age.

use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct BlockAge(Option<Sight>);

struct Sight {
    height: u64,
    at: Instant,
    age_then: Duration,
}

impl BlockAge {
    /// The age of the tip, given its height and how old its timestamp says that it is.
    pub fn observe(&mut self, now: Instant, height: u64, stamped_age: Duration) -> Duration {
        let age_then = if self.0.is_none() { stamped_age } else { Duration::ZERO };
        self.0.take_if(|sight| sight.height < height);
        let sight = self.0.get_or_insert(Sight { height, at: now, age_then });
        sight.age_then + now.saturating_duration_since(sight.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_on_a_halted_chain_does_not_make_its_last_block_young() {
        let (mut age, start, second) =
            (BlockAge::default(), Instant::now(), Duration::from_secs(1));
        assert_eq!(age.observe(start, 7, 90 * second), 90 * second);
        assert_eq!(age.observe(start + second, 7, 91 * second), 91 * second);
        assert_eq!(age.observe(start + 2 * second, 8, 900 * second), Duration::ZERO);
    }
}
