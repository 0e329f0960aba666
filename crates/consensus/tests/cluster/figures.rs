//! The measurements that the journal quotes, at a block a second. They assert nothing.
//!
//!     cargo test -p kestrel-consensus --test cluster -- --ignored --nocapture NAME
//!
//! For a round trip, run that under `tests/with_round_trip.py`.

use std::{
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant},
};

use futures::future::join_all;
use kestrel_ledger::testing::node_key;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::sleep,
};

use crate::network::Network;

async fn running(validators: usize, started: usize, epoch_blocks: u64) -> Network {
    let mut network = Network::new(validators, 0, epoch_blocks);
    network.block_time = Duration::from_secs(1);
    network.start(0..started);
    network.blocks(3).await;
    network
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// This process's CPU time in ms, and the TCP packets and kB sent in its network namespace.
fn counters() -> [f64; 3] {
    let read = |path| std::fs::read_to_string(path).expect("Linux");
    let field = |text: &str, index| -> f64 {
        text.split_whitespace().nth(index).and_then(|word| word.parse().ok()).expect("a counter")
    };
    let last = |path, prefix| {
        read(path).lines().rfind(|line| line.starts_with(prefix)).expect("a row").to_owned()
    };
    let stat = read("/proc/self/stat");
    let cpu = 10.0 * (field(&stat, 13) + field(&stat, 14));
    [
        cpu,
        field(&last("/proc/net/snmp", "Tcp:"), 11),
        field(&last("/proc/net/netstat", "IpExt:"), 8) / 1e3,
    ]
}

fn print(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let (least, median, most) = (times[0], times[times.len() / 2], times[times.len() - 1]);
    println!("{what}: least {least:.2?}, median {median:.2?}, most {most:.2?} of {}", times.len());
}

/// Starts `nodes` and returns how long the slowest took to vote for a block that became final.
async fn time_to_vote(network: &mut Network, nodes: std::ops::Range<usize>) -> Duration {
    let started = Instant::now();
    network.start(nodes.clone());
    network.blocks(2).await;
    network.all_vote(nodes.clone()).await;
    let log = network.record.lock();
    let first_vote = |node| {
        let votes =
            log.finals.values().filter_map(|(block, _)| log.notarized.get(&(node, block.digest())));
        votes.filter_map(|at| at.checked_duration_since(started)).min()
    };
    nodes.filter_map(first_vote).max().expect("they voted")
}

#[tokio::test]
#[ignore = "a measurement"]
async fn first_vote_of_a_blank_validator() {
    let mut network = running(16, 15, 60).await;
    let mut times = Vec::new();
    for tenth in 0..20 {
        sleep(Duration::from_millis(4000 + 100 * tenth)).await;
        times.push(time_to_vote(&mut network, 15..16).await);
        network.kill([15]).await;
        network.wipe([15]);
    }
    print("first vote", times);
}

#[tokio::test]
#[ignore = "a measurement"]
async fn cost_of_a_slow_quorum() {
    let validators = setting("VALIDATORS", 100);
    let quorum = validators - (validators - 1) / 3;
    let network = running(validators, quorum, 1000).await;
    for delay_ms in [0, setting("DELAY_MS", 1800)] {
        network.behaviour(0).execution_ms.store(delay_ms as u64, SeqCst);
        network.blocks(2).await;
        let sent =
            |network: &Network| (0..quorum).map(|it| network.handle(it).bytes_sent()).sum::<u64>();
        let (began, before, bytes) = (Instant::now(), counters(), sent(&network));
        network.blocks(8).await;
        let (time, each) = (began.elapsed() / 8, (8 * quorum) as f64);
        let [cpu, packets] = [0, 1].map(|it| (counters()[it] - before[it]) / each);
        let bytes = (sent(&network) - bytes) as f64 / each;
        println!(
            "{delay_ms} ms late: {time:.2?}, {cpu:.0} ms, {packets:.0} packets, {bytes:.0} bytes"
        );
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn first_vote_of_a_herd() {
    let validators = setting("VALIDATORS", 31);
    let quorum = validators - (validators - 1) / 3;
    let mut network = running(validators, quorum, 60).await;
    let mut times = Vec::new();
    for _ in 0..5 {
        sleep(Duration::from_millis(4200)).await;
        times.push(time_to_vote(&mut network, quorum..validators).await);
        network.kill(quorum..validators).await;
        network.wipe(quorum..validators);
    }
    print("the slowest first vote", times);
}

#[tokio::test]
#[ignore = "a measurement"]
async fn first_vote_on_a_halted_chain() {
    let mut network = running(9, 9, 60).await;
    let (mut wiped, mut restarted) = (Vec::new(), Vec::new());
    for fifth in 0..5 {
        sleep(Duration::from_millis(200 * fifth)).await;
        network.kill(6..9).await;
        network.wipe(6..9);
        sleep(Duration::from_secs(5)).await;
        wiped.push(time_to_vote(&mut network, 6..9).await);
        sleep(Duration::from_millis(200 * fifth)).await;
        network.kill(0..9).await;
        restarted.push(time_to_vote(&mut network, 0..9).await);
    }
    print("a wiped third", wiped);
    print("everyone restarted", restarted);
}

#[tokio::test]
#[ignore = "a measurement"]
async fn first_vote_after_a_short_halt() {
    let mut network = running(9, 9, 60).await;
    let mut times = Vec::new();
    for step in 0..20 {
        network.blocks(4).await;
        sleep(Duration::from_millis(50 * step)).await;
        network.kill(6..9).await;
        sleep(Duration::from_millis(500 * (step % 4))).await;
        times.push(time_to_vote(&mut network, 6..9).await);
    }
    println!("mean {:.2?}", times.iter().sum::<Duration>() / 20);
    print("a third restarted within 1.5 s", times);
}

#[tokio::test]
#[ignore = "a measurement"]
async fn pace_with_a_third_absent() {
    let network = running(16, 11, 10).await;
    network.blocks(10).await;
    let from = network.height();
    network.blocks(50).await;
    network.blocks(50).await;
    let log = network.record.lock();
    let gap = |height: u64| log.finals[&height].1 - log.finals[&(height - 1)].1;
    let heights = from + 1..=from + 100;
    println!("100 blocks in {:.2?}", heights.clone().map(gap).sum::<Duration>());
    print("gap at a boundary", heights.clone().filter(|h| h % 10 == 0).map(gap).collect());
    print("other gaps", heights.filter(|h| h % 10 != 0).map(gap).collect());
}

#[tokio::test]
#[ignore = "a measurement"]
async fn votes_of_a_slow_validator() {
    let network = running(7, 7, 20).await;
    for slower_ms in [60, 250, 700] {
        network.behaviour(6).execution_ms.store(slower_ms, SeqCst);
        let from = network.height() + 1;
        network.blocks(32).await;
        let log = network.record.lock();
        let votes = (from..from + 30).filter(|&height| log.voted_at(6, height)).count();
        println!("{slower_ms} ms slower: voted for {votes} of 30 blocks");
    }
}

/// Blocks of 3,000 transfers that take 100 ms to execute. Run it in a network namespace of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn cost_of_a_block() {
    let validators = setting("VALIDATORS", 100);
    let (up, blocks) = (validators - setting("ABSENT", 0), setting("BLOCKS", 30));
    let mut network = Network::new(validators, 0, setting("EPOCH", 60) as u64);
    network.block_time = Duration::from_secs(1);
    network.record.lock().checks_all = false;
    for node in 0..up {
        network.behaviour(node).transfers.store(3000, SeqCst);
        network.behaviour(node).execution_ms.store(100, SeqCst);
    }
    network.start(0..up);
    network.blocks(15).await;

    network.record.lock().times_to_final.clear();
    let (began, before) = (Instant::now(), counters());
    network.blocks(blocks as u64).await;
    let (took, after) = (began.elapsed(), counters());
    let [cpu, packets, kb] = [0, 1, 2].map(|i| (after[i] - before[i]) / (up * blocks) as f64);
    println!("{up} of {validators}: {blocks} blocks in {took:.2?}");
    println!("each, a block: {cpu:.1} ms of CPU, {packets:.0} packets and {kb:.0} kB sent");
    print("proposal to final", network.record.lock().times_to_final.clone());
}

/// Two thirds are restarted together, while the rest are still dialing them.
#[tokio::test]
#[ignore = "a measurement"]
async fn time_to_a_full_mesh() {
    let size = setting("VALIDATORS", 22);
    let (mut network, mut times) = (running(size, size, 1000).await, Vec::new());
    for _ in 0..setting("RESTARTS", 30) {
        network.kill(size / 3 + 1..size).await;
        let started = Instant::now();
        network.start(size / 3 + 1..size);
        while (0..size).any(|node| network.handle(node).connected() < size - 1) {
            sleep(Duration::from_millis(10)).await;
        }
        times.push(started.elapsed());
        network.blocks(1).await;
    }
    print("the last connection", times);
}

#[tokio::test]
#[ignore = "a measurement"]
async fn all_links_of_a_validator_that_cannot_be_dialed() {
    let highest = (0..4).max_by_key(|&node| node_key(node).mesh_key().0).expect("four keys");
    let join = async |is_filtered: bool| {
        let mut network = Network::new(4, 1, 60);
        // A port whose queue is full drops every further attempt, as a firewall would.
        let (port, mut queue) = (TcpSocket::new_v4().expect("a socket"), Vec::new());
        port.bind(network.address(highest)).expect("the validator's address");
        let listener = is_filtered.then(|| port.listen(0).expect("a listener"));
        if listener.is_some() {
            queue.push(TcpStream::connect(network.address(highest)).await);
        }
        network.make_twin(4, highest);
        network.start([4]);
        sleep(Duration::from_secs(4)).await;
        let started = Instant::now();
        network.start((0..4).filter(|&node| node != highest));
        network.until("all three links", |_| network.handle(4).connected() == 3).await;
        started.elapsed()
    };
    print("refused", join_all([false; 8].map(join)).await);
    print("dropped", join_all([true; 8].map(join)).await);
}
