//! Flow control: no block outgrows the usual load further than every validator can follow. No I/O.
//!
//! [`BlockSize`](super::block_size::BlockSize) finds what the *quorum* can carry. A backlog would
//! take blocks there at once, and the validators that are slower, or have just come back, would vote
//! late. So, as a receiver does in TCP, each validator measures its [`Window`]: the transfers a block
//! time that it can vote on with time to spare. It tells the coming leaders, who keep to the least.
//!
//! A window may be a lie, and among hundreds of validators one is always slow. So no window takes a
//! block below the *floor*, which is a fifth above the usual [`Load`], and rises with the backlog.
//! The slowest validators are spared a short burst, and give way to payers in a long one.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use kestrel_ledger::MAX_TRANSFERS;

/// The share of a block time that a vote should take. The rest is for work that its delay does not
/// show: reading ahead, checking the signatures of new transfers, and storing the block before.
const VOTE_TARGET: f64 = 0.5;
/// The weight that a validator's earlier votes keep with each new one.
const DECAY: f64 = 0.7;
/// A window goes to the leaders of so many coming turns.
pub(crate) const LEADERS_TOLD: usize = 3;
/// It counts for so many blocks, by when the last of those leaders has built its own.
const WINDOW_LIFETIME: u64 = LEADERS_TOLD as u64 + 1;
/// Reading ahead hides work from a vote until it no longer fits between two blocks, so a window is
/// trusted only up to this multiple of the last so many blocks.
const GROWTH: f64 = 1.5;
const RECENT: usize = 4;
/// The usual load is that of so many blocks.
const HISTORY: usize = 60;
/// The floor, as a multiple of the usual load.
const HEADROOM: f64 = 1.2;
/// The transfers of so many blocks are always on their way, and are no backlog.
const IN_FLIGHT: f64 = 3.0;
/// The floor rises by what would drain the backlog in so many blocks. The usual load alone cannot
/// raise it, since many blocks behind a backlog are not full.
const DRAIN_BLOCKS: f64 = 30.0;
/// The most that the floor can be, as a multiple of the usual load. Peers may lie about their backlogs.
const MOST_HEADROOM: f64 = 3.0;
/// What any block may hold. With the paths of its keys, such a block is a quarter of a second of a 50 Mbit/s link.
const LEAST_LIMIT: usize = 2000;
/// A new chain counts as having had so many full blocks, which set the floor for twice as many real ones.
const FULL_AT_GENESIS: u64 = 4;

/// The transfers that this validator can vote on in [`VOTE_TARGET`].
///
/// It is a least-squares fit of a vote's delay as proportional to the block's size. So small blocks,
/// whose delay is mostly fixed, hardly count. Before the first vote it is zero.
#[derive(Debug, Default)]
struct Window {
    size_squared: f64,
    size_by_delay: f64,
    /// How long the last blocks took to arrive, in block times.
    waits: [f64; 3],
}

impl Window {
    /// A leader can hold its own block back, so only a wait that three blocks in a row had counts.
    fn record(&mut self, transfers: usize, wait: f64, work: f64) {
        self.waits = [wait, self.waits[0], self.waits[1]];
        let (size, delay) = (transfers as f64, work + self.waits.into_iter().fold(wait, f64::min));
        self.size_squared = DECAY * self.size_squared + size * size;
        self.size_by_delay = DECAY * self.size_by_delay + size * delay;
    }

    fn size(&self) -> usize {
        (VOTE_TARGET * self.size_squared / self.size_by_delay.max(f64::MIN_POSITIVE)) as usize
    }
}

/// The transfers a block time that the recent blocks have carried.
#[derive(Debug)]
struct Load {
    height: u64,
    /// Empty blocks are left out, so a chain that idles keeps its floor.
    rates: BTreeMap<Round, usize>,
}

impl Load {
    fn at_genesis() -> Self {
        // A rate that allows full blocks also when they come early.
        let full = |view| (kestrel_ledger::engine::round(0, view), 2 * MAX_TRANSFERS);
        Self { height: 0, rates: (0..FULL_AT_GENESIS).map(full).collect() }
    }

    fn record(&mut self, round: Round, height: u64, rate: usize) {
        // After a start or an absence, what it remembers may be of a chain that was new long ago.
        if height > self.height + 2 * FULL_AT_GENESIS {
            self.rates.clear();
        }
        self.height = self.height.max(height);
        if rate > 0 {
            self.rates.entry(round).or_insert(rate);
        }
        if self.rates.len() > HISTORY {
            self.rates.pop_first();
        }
    }

    fn recent(&self) -> usize {
        let last = self.rates.values().rev().take(RECENT);
        last.clone().sum::<usize>() / last.len().max(1)
    }

    /// The rate that a third of the blocks reached. Faulty leaders could pull a mean or a median
    /// down with tiny blocks, and the floor would then hold the honest ones down too.
    fn usual(&self) -> usize {
        let mut rates: Vec<_> = self.rates.values().copied().collect();
        rates.sort_unstable();
        rates.get(rates.len() * 2 / 3).copied().unwrap_or(0)
    }
}

#[derive(Debug)]
pub(crate) struct FlowControl {
    block_time: Duration,
    own: Window,
    load: Load,
    /// Each peer's window, and this node's height when it came.
    peers: HashMap<PublicKey, (usize, u64)>,
}

impl FlowControl {
    pub fn new(block_time: Duration) -> Self {
        let (own, peers) = Default::default();
        Self { block_time, own, load: Load::at_genesis(), peers }
    }

    /// Records a block that a quorum voted for, at a time when blocks came `spacing` block times apart.
    pub fn carried(&mut self, round: Round, height: u64, transfers: usize, spacing: f64) {
        self.load.record(round, height, (transfers as f64 / spacing) as usize);
        self.peers.retain(|_, (_, heard_at)| height <= *heard_at + WINDOW_LIFETIME);
    }

    /// Records how long this validator waited for a block, and how long it then worked on it.
    pub fn reviewed(&mut self, transfers: usize, wait: Duration, work: Duration) {
        let [wait, work] = [wait, work].map(|time| time.div_duration_f64(self.block_time));
        self.own.record(transfers, wait, work);
    }

    /// This validator's window.
    pub fn window(&self) -> usize {
        self.own.size()
    }

    pub fn heard(&mut self, peer: PublicKey, window: usize) {
        self.peers.insert(peer, (window, self.load.height));
    }

    /// The most transfers for a block, while blocks come `spacing` block times apart and so many
    /// transfers are `waiting`. A leader that has not heard from a `quorum`, as at the start of an epoch, does not know who is slow and keeps to the floor.
    pub fn limit(&self, quorum: usize, spacing: f64, waiting: usize) -> usize {
        let usual = self.load.usual().max(LEAST_LIMIT / 2) as f64;
        let backlog = (waiting as f64 - IN_FLIGHT * usual).max(0.0);
        let floor = (HEADROOM * usual + backlog / DRAIN_BLOCKS).min(MOST_HEADROOM * usual);
        let least = self.peers.values().map(|(window, _)| *window).fold(self.window(), usize::min);
        let trusted = f64::min(least as f64, GROWTH * self.load.recent() as f64);
        let rate = if self.peers.len() + 1 >= quorum { floor.max(trusted) } else { floor };
        LEAST_LIMIT.max((rate * spacing) as usize)
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::{engine::round, testing::node_key};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WAIT: Duration = Duration::from_millis(100);
    /// The cost of a transfer, in microseconds, to a validator that claims to manage almost none.
    const LIAR: u32 = 1_000_000;

    /// A quick leader, and one peer that takes `cost` microseconds for each transfer.
    struct Chain {
        leader: FlowControl,
        peer: FlowControl,
        cost: u32,
        height: u64,
        backlog: usize,
    }

    impl Chain {
        /// One that has carried so many transfers a block for some time.
        fn carrying(load: usize, cost: u32) -> Self {
            let [leader, peer] = [SECOND; 2].map(FlowControl::new);
            let mut chain = Self { leader, peer, cost, height: 0, backlog: 0 };
            assert_eq!(chain.run(load, 100), [load; 100]);
            chain
        }

        fn propose(&mut self, transfers: usize) {
            self.height += 1;
            self.backlog -= transfers;
            let work = |cost| Duration::from_micros(transfers as u64) * cost;
            self.leader.carried(round(1, self.height), self.height, transfers, 1.0);
            self.leader.reviewed(transfers, WAIT, work(5));
            self.peer.reviewed(transfers, WAIT, work(self.cost));
            self.leader.heard(node_key(1).mesh().public_key(), self.peer.window());
        }

        /// The sizes of so many blocks, while `load` transfers come for each.
        fn run(&mut self, load: usize, blocks: usize) -> Vec<usize> {
            let block = |_| {
                self.backlog += load;
                let size = self.leader.limit(2, 1.0, self.backlog).min(self.backlog);
                self.propose(size);
                size
            };
            (0..blocks).map(block).collect()
        }
    }

    #[test]
    fn blocks_grow_step_by_step_while_every_validator_is_quick() {
        let mut chain = Chain { backlog: 20_000, ..Chain::carrying(3000, 5) };
        assert_eq!(chain.run(3000, 4), [4500, 5062, 5835, 6898]);
        chain.run(3000, 8);
        assert_eq!(chain.backlog, 0);
    }

    #[test]
    fn a_backlog_makes_no_vote_of_a_slow_validator_late() {
        let mut chain = Chain { backlog: 100_000, ..Chain::carrying(3000, 100) };
        let largest = chain.run(3000, 60).into_iter().max().unwrap();
        assert_eq!(chain.backlog, 0);
        assert!(WAIT + Duration::from_micros(100 * largest as u64) < SECOND, "{largest}");
    }

    #[test]
    fn a_liar_leaves_the_load_carried_and_a_halt_of_15_blocks_made_up_in_45() {
        let mut chain = Chain { backlog: 15 * 15_000, ..Chain::carrying(15_000, LIAR) };
        chain.run(15_000, 45);
        assert_eq!(chain.backlog, 0);
    }

    #[test]
    fn a_liar_delays_twice_the_load_by_half_a_minute() {
        assert!(Chain::carrying(3000, LIAR).run(6000, 30)[29] >= 6000);
    }

    #[test]
    fn twice_the_load_is_carried_though_a_window_is_zero_and_no_block_is_full() {
        let mut chain = Chain::carrying(3000, LIAR);
        for block in 0..120 {
            chain.backlog += if block < 60 { 6000 } else { 3000 };
            let limit = chain.leader.limit(2, 1.0, chain.backlog);
            let size = if block % 5 == 0 { 100 } else { limit * 4 / 5 };
            chain.propose(size.min(chain.backlog));
        }
        assert!(chain.backlog < 10_000, "{}", chain.backlog);
    }

    #[test]
    fn a_false_backlog_at_most_triples_a_block() {
        assert_eq!(Chain::carrying(3000, LIAR).leader.limit(2, 1.0, usize::MAX), 9000);
    }

    #[test]
    fn liars_that_also_lead_with_tiny_blocks_do_not_starve_the_chain() {
        let mut chain = Chain::carrying(10_000, LIAR);
        for _ in 0..100 {
            chain.backlog += 30_000;
            chain.propose(1);
            // With no word of the backlog, so that the usual load alone must hold.
            (0..2).for_each(|_| chain.propose(chain.leader.limit(2, 1.0, 0).min(chain.backlog)));
        }
        assert_eq!(chain.backlog, 0);
    }

    #[test]
    fn neither_small_blocks_nor_two_that_were_held_back_shrink_a_window() {
        let mut peer = Chain::carrying(5000, 20).peer;
        let before = peer.window();
        (0..2).for_each(|_| peer.reviewed(5000, 2 * SECOND, SECOND / 10));
        (0..3).for_each(|_| peer.reviewed(10, WAIT, SECOND / 100));
        assert!(peer.window() > before * 9 / 10);
        (0..3).for_each(|_| peer.reviewed(5000, SECOND, SECOND / 10));
        assert!(peer.window() < 5000, "a link that is slow for every block does");
    }

    #[test]
    fn a_leader_that_has_not_heard_from_a_quorum_lately_keeps_to_the_floor() {
        let Chain { mut leader, height, .. } = Chain::carrying(3000, 5);
        assert!(leader.limit(2, 1.0, 0) == 4500 && leader.limit(3, 1.0, 0) == 3600);
        leader.carried(round(2, 1), height + WINDOW_LIFETIME + 1, 3000, 1.0);
        assert_eq!(leader.limit(2, 1.0, 0), 3600);
    }

    #[test]
    fn blocks_that_come_early_hold_fewer_and_count_for_as_much() {
        let Chain { mut leader, height, .. } = Chain::carrying(10_000, LIAR);
        assert_eq!(leader.limit(2, 0.5, 0), 6000);
        (height..height + 60).for_each(|at| leader.carried(round(2, at), at + 1, 5000, 0.5));
        assert_eq!(leader.limit(2, 1.0, 0), 12_000);
    }

    #[test]
    fn a_chain_is_new_only_to_a_validator_that_has_seen_it_begin() {
        let limit_after = |heights: &[u64]| {
            let mut flow = FlowControl::new(SECOND);
            heights.iter().for_each(|&height| flow.carried(round(0, height), height, 0, 1.0));
            flow.limit(2, 1.0, 0)
        };
        assert!(limit_after(&Vec::from_iter(1..20)) >= MAX_TRANSFERS);
        assert_eq!([&[19][..], &[5, 19]].map(limit_after), [LEAST_LIMIT; 2]);
    }
}
