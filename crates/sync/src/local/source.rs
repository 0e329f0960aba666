//! Whether a load turns first to the disk or to peers. Told the time; does no I/O.
//!
//! A load reads the disk. If that is going to be late, it asks peers for what is still unread, and
//! takes whichever comes first. The winner of such a race is then used alone for a while, and for
//! longer each time that it wins again:
//!
//! - After peers have won, the disk is left to the writes that a vote waits for.
//! - After the disk has won, peers are left alone. They are probably as slow, and need no more work.

use std::time::{Duration, Instant};

use crate::params::load::{
    FIRST_TERM, IN_TIME, KEYS_A_SHORT_GROUP, LONGEST_FOR_DISK, LONGEST_FOR_PEERS, QUEUED_A_KEY,
    REMEMBERED, STEPS_ON_TRIAL,
};
use crate::priority::Priority;

/// How a load starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    /// The disk, and peers too if it is late.
    DiskFirst,
    DiskAlone,
    PeersFirst,
}

/// On what terms the disk is read for a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lend {
    Freely,
    /// The reads are charged to the budget for serving.
    Dearly,
    Not,
}

/// How a race ended.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    /// The disk was late, and peers delivered while it had at least half of the way to go.
    PeersWon,
    /// The disk was late and still first, or peers failed.
    DiskWon,
    /// Peers were late, and the disk was quick.
    DiskRecovered,
}

/// Where the time of some reads went, summed over their threads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spent {
    /// Running, or waiting for a core.
    pub awake: Duration,
    /// Waiting for the disk.
    pub asleep: Duration,
}

impl Spent {
    pub fn since(self, earlier: Self) -> Self {
        Self { awake: self.awake - earlier.awake, asleep: self.asleep - earlier.asleep }
    }
}

/// How far the reading of a load has come.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    pub steps: u32,
    pub done: u32,
    /// Whether the disk has lately lost to peers.
    pub doubted: bool,
    /// Whether the last step that was done had to queue for the disk.
    pub has_queued: bool,
}

impl Progress {
    pub fn on_step(&mut self, keys: usize, asleep: Duration) {
        self.done += 1;
        self.has_queued = asleep > QUEUED_A_KEY * keys as u32;
    }

    /// Whether one step at a time keeps the disk full, so that more would only queue.
    pub fn is_congested(&self) -> bool {
        self.has_queued || (self.doubted && self.done < STEPS_ON_TRIAL)
    }

    /// Whether the disk will make it late, given what all reads that ended meanwhile have `spent`:
    /// its own may be queued behind those. A node that is short of cores does not turn to peers,
    /// which execute the same block and are probably as short.
    pub fn is_late(&self, elapsed: Duration, spent: Spent) -> bool {
        let lacks_cores = spent.awake > spent.asleep.max(elapsed / 4);
        elapsed * self.steps > IN_TIME * self.done && !lacks_cores
    }
}

/// A time for which one source is used alone.
#[derive(Clone, Copy, Default)]
struct Term {
    ends: Option<Instant>,
    length: Duration,
}

impl Term {
    fn is_on(&self, now: Instant) -> bool {
        self.ends > Some(now)
    }

    fn is_recent(&self, now: Instant) -> bool {
        self.ends.is_some_and(|ends| now < ends + REMEMBERED)
    }

    /// Returns whether a term began. Races that end within one do not lengthen it.
    fn renew(&mut self, now: Instant, longest: Duration) -> bool {
        if self.is_on(now) {
            return false;
        }
        self.length = if self.is_recent(now) { longest.min(4 * self.length) } else { FIRST_TERM };
        self.ends = Some(now + self.length);
        true
    }
}

/// The races of one kind of load.
#[derive(Default)]
struct Record {
    peers: Term,
    disk: Term,
    last_began: Option<Instant>,
}

/// Blocks and queries are judged apart. A disk may be the quicker for one key and far too slow for
/// a block, and a query may be late only because it stood behind a block that was not.
#[derive(Default)]
pub(crate) struct Sources {
    blocks: Record,
    queries: Record,
}

impl Sources {
    pub fn plan(&mut self, now: Instant, priority: Priority) -> Plan {
        let spares_disk = self.blocks.peers.is_on(now);
        match self.record(priority) {
            record if record.disk.is_on(now) => Plan::DiskAlone,
            record if record.peers.is_on(now) || spares_disk => Plan::PeersFirst,
            _ => Plan::DiskFirst,
        }
    }

    pub fn begin_race(&mut self, now: Instant, priority: Priority) {
        self.record(priority).last_began = Some(now);
    }

    /// Whether peers have lately won. The disk is then given little at once, and waits in a race.
    pub fn doubts_disk(&mut self, now: Instant, priority: Priority) -> bool {
        self.blocks.peers.is_recent(now) || self.record(priority).peers.is_recent(now)
    }

    /// Returns for how long peers now come first, if that is news.
    pub fn end_race(
        &mut self,
        now: Instant,
        priority: Priority,
        outcome: Outcome,
    ) -> Option<Duration> {
        let Record { peers, disk, .. } = self.record(priority);
        match outcome {
            Outcome::PeersWon => {
                return peers.renew(now, LONGEST_FOR_PEERS).then_some(peers.length);
            }
            Outcome::DiskWon => _ = disk.renew(now, LONGEST_FOR_DISK),
            Outcome::DiskRecovered => {}
        }
        *peers = Term::default();
        None
    }

    /// Whether so many keys may be read for another node. A disk that has lately been late reads only
    /// for those who have no disk to turn to, so slow disks do not add to each other's work.
    ///
    /// While peers come first, it reads only a few keys at a time even for those. It does not refuse
    /// them all, because a faulty peer can win the races of every node and then serve no joiner.
    pub fn lend_disk(&self, now: Instant, peer_holds_it: bool, keys: usize) -> Lend {
        match (self.blocks.peers.is_on(now), peer_holds_it) {
            (true, false) if keys <= KEYS_A_SHORT_GROUP => Lend::Dearly,
            (true, _) => Lend::Not,
            (false, true) if self.was_late(now) => Lend::Not,
            (false, _) => Lend::Freely,
        }
    }

    /// Whether the disk has lately been too slow for a block.
    pub fn was_late(&self, now: Instant) -> bool {
        self.blocks.last_began.is_some_and(|began| now < began + REMEMBERED)
    }

    fn record(&mut self, priority: Priority) -> &mut Record {
        if priority == Priority::Query { &mut self.queries } else { &mut self.blocks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::params::load::WATCH;

    #[test]
    fn a_reading_is_late_only_if_it_waits_for_the_disk() {
        let late = |done, awake, asleep| {
            let spent = Spent { awake: WATCH * awake / 10, asleep: WATCH * asleep / 10 };
            Progress { steps: 100, done, ..Progress::default() }.is_late(WATCH, spent)
        };
        assert_eq!([late(10, 1, 9), late(50, 1, 9), late(10, 9, 1)], [true, false, false]);
        // Behind other loads, and on a disk that has stalled while cached reads go on.
        assert_eq!([late(0, 9, 1), late(0, 1, 0)], [false, true]);
    }

    #[test]
    fn a_query_that_the_disk_wins_does_not_keep_blocks_from_peers() {
        let (mut sources, now) = (Sources::default(), Instant::now());
        sources.end_race(now, Priority::Witness, Outcome::PeersWon);
        sources.end_race(now, Priority::Query, Outcome::DiskWon);
        assert_eq!(
            [Priority::Ahead, Priority::Query].map(|it| sources.plan(now, it)),
            [Plan::PeersFirst, Plan::DiskAlone]
        );
    }
}
