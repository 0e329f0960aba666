//! How long it is since the last new block. No I/O.
//!
//! A leader may stamp its block an hour ahead, or any time behind. So the age is counted from the
//! moment when this node got the block. But a node that has just started, or has been paused or out of
//! touch, may get one that is much older. There the timestamp may add as much as the node has missed.

use std::time::{Duration, Instant};

/// A node that was current no longer ago than this has missed nothing that matters.
const A_MOMENT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BlockAge {
    tip: Option<Sight>,
    /// When the node was last seen to be current.
    current_at: Option<Instant>,
}

struct Sight {
    height: u64,
    at: Instant,
    age_then: Duration,
}

impl BlockAge {
    /// The age of the tip, given its height and how old its timestamp says that it is.
    pub fn observe(
        &mut self,
        now: Instant,
        height: u64,
        stamped_age: Duration,
        is_current: bool,
    ) -> Duration {
        let missed = self.current_at.map_or(Duration::MAX, |at| now.saturating_duration_since(at));
        let age_then = if missed > A_MOMENT { stamped_age.min(missed) } else { Duration::ZERO };
        self.current_at = is_current.then_some(now).or(self.current_at);
        self.tip.take_if(|sight| sight.height < height);
        let sight = self.tip.get_or_insert(Sight { height, at: now, age_then });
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
        assert_eq!(age.observe(start, 7, 90 * second, false), 90 * second);
        assert_eq!(age.observe(start + second, 7, 91 * second, true), 91 * second);
        assert_eq!(age.observe(start + 2 * second, 8, 900 * second, true), Duration::ZERO);
    }

    #[test]
    fn a_block_that_is_fetched_during_a_halt_is_as_old_as_the_node_can_have_missed() {
        let (mut age, start, second) =
            (BlockAge::default(), Instant::now(), Duration::from_secs(1));
        age.observe(start, 2, 75 * second, false);
        assert_eq!(age.observe(start + second, 7, 71 * second, true), 71 * second);
        // After a pause, and after another that ends with a leader's lie.
        assert_eq!(age.observe(start + 61 * second, 9, 50 * second, true), 50 * second);
        assert_eq!(age.observe(start + 81 * second, 10, 900 * second, true), 20 * second);
    }
}
