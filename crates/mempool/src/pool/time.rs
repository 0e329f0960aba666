//! The time by which the pool ends deadlines.
//!
//! A block's timestamp is its leader's clock, and that leader may be this node. So a deadline is past only by
//! this node's clock and by the newest blocks of two different leaders: no one clock ends it early.

/// A leader's key, and the timestamp of its newest final block.
type Stamp = (Box<[u8]>, u64);

#[derive(Default)]
pub(crate) struct Clocks {
    newest: Stamp,
    /// The timestamp of the last block that another leader made.
    other: u64,
}

impl Clocks {
    /// Notes a final block, and returns the time. All are in milliseconds since 1970.
    pub fn on_final(&mut self, leader: &[u8], timestamp: u64, now: u64) -> u64 {
        let (before, its_time) = std::mem::replace(&mut self.newest, (leader.into(), timestamp));
        if *before != *leader {
            self.other = its_time;
        }
        timestamp.min(self.other).min(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_fast_clock_moves_the_time_ahead_and_a_slow_one_holds_it_for_two_blocks() {
        let (mut clocks, ahead) = (Clocks::default(), 300_000);
        // This node is the leader `fast`, or follows with a clock as fast as that one's.
        let turns = ["fast", "a", "fast", "fast", "b", "c", "slow", "a", "b"];
        let times = (1000..).zip(turns).map(|(time, leader)| {
            let timestamp = match leader {
                "fast" => time + ahead,
                "slow" => 5,
                _ => time,
            };
            clocks.on_final(leader.as_bytes(), timestamp, time + ahead)
        });
        assert_eq!(Vec::from_iter(times), [0, 1001, 1001, 1001, 1004, 1004, 5, 5, 1007]);
    }
}
