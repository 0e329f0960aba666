//! Complete nodes that divide the reading of blocks. Only reading takes time.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kestrel_store::{MemoryDisk, Store};
use kestrel_sync::{Config, Haste, Lender, Misbehave, Server, SlowDisk, Spoil, Syncer};
use kestrel_trie::{Key, Leaf, Lookup, Update, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::net::{Net, ToLenders};
use crate::world::{SECOND, config, millis, server_config, simulate};

const LEAVES: usize = 300_000;
/// A block's keys come in so many slices, a tenth of a second apart.
const SLICES: usize = 7;
const KEYS_A_SLICE: usize = 512;
const KEYS: usize = SLICES * KEYS_A_SLICE;
/// So a node that reads alone takes 61 ms for a slice, as at the peak.
const A_READ: Duration = Duration::from_micros(120);

static LEAF_LIST: LazyLock<Vec<Leaf>> = LazyLock::new(|| {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let leaf = |_| Leaf { key: Key(rng.random()), value: Value::new(&[1; 6]).unwrap() };
    let mut leaves = Vec::from_iter((0..LEAVES).map(leaf));
    leaves.sort_unstable_by_key(|leaf| leaf.key);
    leaves
});

#[derive(Clone)]
struct Node {
    store: Store,
    syncer: Syncer,
    disk: SlowDisk,
}

struct Nodes {
    net: Net,
    all: Vec<Node>,
    rng: ChaCha8Rng,
}

/// Of some blocks, on each node: the share of their keys that it read, and its longest wait for a witness.
type Costs = Vec<(f64, Duration)>;

impl Nodes {
    /// So far apart. With this much memory they have 8,192 cells of 37 leaves. The first does not share.
    fn new(count: usize, round_trip: Duration) -> Self {
        Self::with_memory(count, round_trip, 1_600_000)
    }

    fn with_memory(count: usize, round_trip: Duration, memory_bytes: u64) -> Self {
        let net = Net::new(1);
        let node = |host| {
            let usual = kestrel_store::Config::default();
            let store = Store::open_on(
                MemoryDisk::new(),
                kestrel_store::Config { retain: 2, memory_bytes, ..usual },
            )
            .unwrap();
            store.load(LEAF_LIST.iter().copied()).unwrap();
            let disk = SlowDisk::default();
            disk.set(A_READ);
            let config = Config { slow_disk: Some(disk.clone()), ..config(host as u64, false) };
            let syncer = Syncer::spawn(store.clone(), net.link(host), config).unwrap();
            let lender = (host > 0).then(|| Lender::start(&syncer, ToLenders(net.link(host))));
            let server = Server::beside(&syncer, server_config()).ok();
            net.host(host, |it| {
                (it.delay, it.lender, it.server) = (round_trip / 2, lender, server)
            });
            Node { store, syncer, disk }
        };
        Self { all: (0..=count).map(node).collect(), net, rng: ChaCha8Rng::seed_from_u64(2) }
    }

    fn spoil(&self, host: usize, modes: &[Spoil], share: f64) {
        let misbehave = Misbehave { modes: modes.to_vec(), share, seed: host as u64 };
        self.net.host(host, |it| it.lender = it.lender.take().map(|it| it.misbehaving(misbehave)));
    }

    /// Asks node 1 for so many random keys, again and `again`.
    fn flood(&self, keys: u64, again: Duration) {
        let lender = self.net.host(1, |host| host.lender.clone()).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        tokio::spawn(async move {
            loop {
                let (lender, request) = (lender.clone(), request(&mut rng, keys));
                tokio::spawn(async move { lender.handle(9usize, request).await });
                sleep(again).await;
            }
        });
    }

    /// One in twenty is new.
    fn keys(&mut self, count: usize) -> Vec<Key> {
        let rng = &mut self.rng;
        let key = |_| match rng.random_ratio(1, 20) {
            true => Key(rng.random()),
            false => LEAF_LIST[rng.random_range(0..LEAVES)].key,
        };
        (0..count).map(key).collect()
    }

    async fn blocks(&mut self, count: usize) -> Costs {
        let read = Vec::from_iter(self.all.iter().map(|it| it.disk.keys_read()));
        let mut waits = vec![Duration::ZERO; self.all.len()];
        for _ in 0..count {
            let (keys, value) =
                (self.keys(KEYS), Value::new(&self.rng.random::<[u8; 6]>()).unwrap());
            let changes = Vec::from_iter(keys.iter().map(|key| Leaf { key: *key, value }));
            let votes = join_all(self.all.iter().map(|node| node.execute(&changes)));
            let (votes, ()) = tokio::join!(votes, sleep(SECOND));
            waits.iter_mut().zip(votes).for_each(|(longest, wait)| *longest = wait.max(*longest));
            let root = |node: &Node| node.store.head().unwrap().root();
            assert!(self.all.iter().all(|it| root(it) == root(&self.all[0])), "a wrong root");
        }
        let share = |(node, before): (&Node, usize)| {
            (node.disk.keys_read() - before) as f64 / (count * KEYS) as f64
        };
        self.all.iter().zip(read).map(share).zip(waits).collect()
    }

    async fn warm(count: usize, round_trip: Duration) -> Self {
        let mut nodes = Self::new(count, round_trip);
        nodes.blocks(6).await;
        nodes
    }
}

impl Node {
    /// The block follows its last slice at once. Returns how long its witness took.
    async fn execute(&self, changes: &[Leaf]) -> Duration {
        let (head, keys) =
            (self.store.head().unwrap(), |it: &[Leaf]| it.iter().map(|it| it.key).collect());
        for slice in changes.chunks(KEYS_A_SLICE) {
            sleep(millis(100)).await;
            let (syncer, head, keys) = (self.syncer.clone(), head.clone(), keys(slice));
            tokio::spawn(
                async move { syncer.read_ahead(&head, keys, Instant::now() + SECOND).await },
            );
        }
        sleep(millis(1)).await;
        let began = Instant::now();
        let witness = self.syncer.witness(&head, keys(changes), began + SECOND, |_| {}).await;
        let took = began.elapsed();
        let next = self.syncer.stage(&head, Update::new(witness.unwrap(), changes).unwrap());
        self.store.finalize(&next.unwrap()).unwrap();
        crate::chain::maintain(&self.store);
        took
    }
}

/// For so many keys, each at another position of depth 13.
fn request(rng: &mut ChaCha8Rng, keys: u64) -> Bytes {
    let apart = u64::MAX / keys;
    let key = |at: u64| (at * apart + rng.random_range(0..apart / 2)).to_be_bytes();
    [1, 13].into_iter().chain((0..keys).flat_map(key)).collect()
}

/// Of those that share, each reads at most this part of what one does alone, and waits at most so much longer.
#[track_caller]
fn assert_costs(costs: &[(f64, Duration)], part: f64, longer: u64) {
    println!("{costs:.2?}");
    let (alone, wait) = costs[0];
    let holds = |it: &(f64, Duration)| it.0 <= part * alone && it.1 <= wait + millis(longer);
    assert!(costs[1..].iter().all(holds), "{costs:.2?}");
}

#[test]
fn near_nodes_divide_their_reads_beside_one_that_does_not_share() {
    simulate(async {
        assert_costs(&Nodes::warm(4, millis(2)).await.blocks(4).await, 0.47, 5);
    });
}

#[test]
fn distant_nodes_share_all_but_the_end_of_a_block() {
    simulate(async {
        assert_costs(&Nodes::warm(3, millis(150)).await.blocks(4).await, 0.7, 100);
    });
}

/// All partners of one node turn bad at once. Returns how often they answer it in the fifth and sixth block.
fn betrayed(spoil: Spoil, longer: u64) -> u64 {
    simulate(async {
        let mut nodes = Nodes::warm(3, millis(20)).await;
        (2..=3).for_each(|host| nodes.spoil(host, &[spoil], 1.0));
        assert_costs(&nodes.blocks(4).await[..2], 1.02, longer);
        let asked = nodes.all[1].syncer.stats().sharing.calls;
        assert_costs(&nodes.blocks(2).await[..2], 1.02, longer);
        nodes.all[1].syncer.stats().sharing.calls - asked
    })
}

#[test]
fn partners_that_lie_cost_no_time_and_are_left_alone() {
    for spoil in [Spoil::Junk, Spoil::Omit] {
        assert!(betrayed(spoil, 5) <= 4, "{spoil:?}");
    }
    betrayed(Spoil::Corrupt, 5);
}

#[test]
fn partners_that_stall_cost_less_time_than_half_of_a_blocks_reads() {
    for spoil in [Spoil::Stall, Spoil::Lure] {
        betrayed(spoil, 200);
    }
}

#[test]
fn the_others_take_over_the_ranges_of_a_third_that_crash() {
    simulate(async {
        let mut nodes = Nodes::warm(6, millis(20)).await;
        (5..=6).for_each(|host| nodes.net.host(host, |host| host.cut_off = true));
        assert_costs(&nodes.blocks(4).await[..5], 0.7, 100);
        assert_costs(&nodes.blocks(3).await[..5], 0.5, 40);
    });
}

#[test]
fn a_load_in_a_hurry_waits_for_no_partner() {
    simulate(async {
        let mut nodes = Nodes::warm(3, millis(2)).await;
        (2..=3).for_each(|host| nodes.spoil(host, &[Spoil::Stall], 1.0));
        // The first has the time to ask.
        for spare in [20, 0, 0].map(millis) {
            let (keys, Node { store, syncer, .. }) = (nodes.keys(3000), &nodes.all[1]);
            let (head, began) = (store.head().unwrap(), Instant::now());
            syncer.read_with(Haste::From(began + spare), &head, keys.clone(), began + SECOND).await;
            assert!(began.elapsed() <= A_READ * 3000 + millis(20), "{:?}", began.elapsed());
            let paths = syncer.in_memory(&head, &keys).await;
            assert!(!paths.get_many(&keys).contains(&Lookup::Missing));
        }
    });
}

#[test]
fn a_thin_link_is_not_filled_with_tails() {
    simulate(async {
        let mut nodes = Nodes::new(4, millis(20));
        // Three quarters of a block's tails would take it 2 s.
        nodes.net.host(1, |host| host.bytes_a_second = 250_000);
        nodes.blocks(12).await;
        let (net, mut queue) = (nodes.net.clone(), Duration::ZERO);
        let sample = async {
            for _ in 0..80 {
                sleep(millis(100)).await;
                queue += net.host(1, |host| host.link_free.unwrap()) - Instant::now();
            }
        };
        assert_costs(&tokio::join!(nodes.blocks(8), sample).0[..2], 1.02, 100);
        println!("{:?}", queue / 80);
        assert!(queue / 80 < millis(80), "{:?}", queue / 80);
    });
}

#[test]
fn a_greedy_partner_makes_a_node_read_less_than_it_would_alone() {
    simulate(async {
        let mut nodes = Nodes::warm(4, millis(2)).await;
        nodes.flood(1024, millis(10));
        let before = nodes.all[1].syncer.stats().sharing.sent;
        assert_costs(&nodes.blocks(6).await, 0.95, 60);
        let sent = nodes.all[1].syncer.stats().sharing.sent - before;
        assert!(sent < 6 * 2 * 240 * KEYS as u64, "{sent}");
    });
}

#[test]
fn requests_for_single_keys_leave_few_sets_of_paths_for_each_load_to_search() {
    simulate(async {
        let mut nodes = Nodes::warm(2, millis(2)).await;
        nodes.flood(1, millis(1));
        let before = nodes.all[1].disk.keys_read();
        sleep(SECOND).await;
        let read = nodes.all[1].disk.keys_read() - before;
        assert!((1..=256).contains(&read), "{read}");
        assert_costs(&nodes.blocks(2).await, 1.1, 100);
    });
}

#[test]
fn a_request_that_meets_a_node_after_a_pause_does_not_count_against_its_caller_for_long() {
    simulate(async {
        let mut nodes = Nodes::warm(2, millis(2)).await;
        let lender = nodes.net.host(1, |host| host.lender.clone()).unwrap();
        tokio::time::advance(40 * SECOND).await;
        lender.handle(2usize, request(&mut nodes.rng, 256)).await;
        nodes.blocks(8).await;
        assert_costs(&nodes.blocks(2).await, 0.7, 5);
    });
}

#[test]
fn a_disk_that_turns_slow_during_a_read_for_a_partner_is_found_out() {
    simulate(async {
        let mut nodes = Nodes::warm(3, millis(2)).await;
        nodes.all[1].disk.set(30 * A_READ);
        let lender = nodes.net.host(1, |host| host.lender.clone()).unwrap();
        lender.handle(2usize, request(&mut nodes.rng, 400)).await;
        assert_costs(&nodes.blocks(4).await, 1.02, 500);
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "it reads alone")]
fn a_disk_that_has_lost_one_race_shares_as_soon_as_it_reads_again() {
    simulate(async {
        let mut nodes = Nodes::warm(4, millis(2)).await;
        nodes.all[1].disk.set(30 * A_READ);
        nodes.blocks(1).await;
        nodes.all[1].disk.set(A_READ);
        nodes.blocks(4).await;
        let soon = nodes.blocks(3).await;
        nodes.blocks(12).await;
        assert_costs(&nodes.blocks(3).await, 0.6, 500);
        assert!(soon[1].0 <= 0.6 * soon[0].0, "it reads alone: {soon:.2?}");
    });
}

#[test]
fn nodes_with_small_cells_send_nothing() {
    simulate(async {
        let mut nodes = Nodes::with_memory(2, millis(2), 256 << 20);
        nodes.blocks(8).await;
        assert_eq!(nodes.all[1].syncer.stats().sharing, Default::default());
    });
}
