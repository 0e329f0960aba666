//! Times the state port between validators, on whatever network it is run in.
//!
//! `transport INDEX SECONDS ADDRESS...` serves at the address with that index. The last one is a
//! joiner, which fetches from the others: first bursts like witnesses, one a second, and then a
//! download like the fill. `BURST` and `WINDOW` in the environment give their bytes.

use std::{
    env,
    future::ready,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use futures::future::join_all;
use kestrel_net::{Config, Lane, Network, Peer, ServiceId};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const ZEROS: ServiceId = ServiceId::new("zeros");
const SECOND: Duration = Duration::from_secs(1);
const CHUNK: usize = 150_000;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let (index, seconds): (usize, u32) = (arguments[0].parse()?, arguments[1].parse()?);
    let peers = arguments[2..].iter().map(|it| it.parse()).collect::<Result<Vec<Peer>, _>>()?;
    let listen = arguments[2 + index].parse()?;
    let network =
        Network::bind(Config { network_id: [0; 32], listen, advertise: None, seeds: Vec::new() })?;
    let key = |index: usize| PrivateKey::from_seed(index as u64);
    let member = |(index, peer): (usize, &Peer)| {
        (key(index).public_key()[..].try_into().expect("a key has 32 bytes"), peer.clone())
    };
    network.set_keys(&key(index), peers.iter().enumerate().map(member).collect());
    network.set_validators(peers.clone());
    if index + 1 < peers.len() {
        let zeros = Bytes::from(vec![0; ServiceId::MAX_REPLY]);
        network.register(ZEROS, move |_, _, length: Bytes| {
            let length = length[..].try_into().map_or(0, u32::from_be_bytes);
            ready(zeros.slice(..zeros.len().min(length as usize)))
        });
        std::future::pending::<()>().await;
    }
    let size = |name, usual| env::var(name).map_or(Ok(usual), |it| it.parse());
    let joiner = Joiner { network, peers: peers[..index].to_vec() };
    joiner.bursts(size("BURST", 6_000_000)?, seconds).await;
    joiner.download(size("WINDOW", 15_000_000)?, seconds).await;
    Ok(())
}

struct Joiner {
    network: Network,
    peers: Vec<Peer>,
}

impl Joiner {
    async fn fetch(&self, peer: &Peer, lane: Lane, bytes: usize) -> usize {
        let length = Bytes::copy_from_slice(&(bytes as u32).to_be_bytes());
        self.network.call(peer, ZEROS, lane, length).await.map_or(0, |reply| reply.len())
    }

    /// The milliseconds for so many bytes, in equal parts from all. Failure counts as 5 s.
    async fn burst(&self, bytes: usize) -> u128 {
        let (began, part) = (Instant::now(), bytes / self.peers.len());
        let parts = join_all(self.peers.iter().map(|peer| self.fetch(peer, Lane::Urgent, part)));
        let is_whole = timeout(5 * SECOND, parts).await.is_ok_and(|parts| !parts.contains(&0));
        if is_whole { began.elapsed() } else { 5 * SECOND }.as_millis()
    }

    async fn bursts(&self, bytes: usize, seconds: u32) {
        // A joiner first finds the head of the chain.
        for _ in 0..3 {
            self.burst(1000).await;
        }
        let (mut times, end) = (Vec::new(), Instant::now() + seconds * SECOND);
        while Instant::now() < end {
            let next = Instant::now() + SECOND;
            times.push(self.burst(bytes).await);
            sleep_until(next).await;
        }
        let first = times[0];
        times.sort_unstable();
        let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
        print!("bursts: first {first}, median {median}, longest {longest} ms; ");
    }

    async fn download(&self, window: usize, seconds: u32) {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let (received, end) = (AtomicUsize::new(0), Instant::now() + (seconds + 2) * SECOND);
        let chunks = self.peers.iter().cycle().take(window / CHUNK).map(async |peer| {
            loop {
                received.fetch_add(self.fetch(peer, Lane::Bulk, CHUNK).await, Relaxed);
            }
        });
        let after_a_start = async {
            sleep(2 * SECOND).await;
            received.store(0, Relaxed);
            cpu()
        };
        let (_, before) = tokio::join!(timeout_at(end, join_all(chunks)), after_a_start);
        let megabytes = received.load(Relaxed) as f64 / 1e6;
        let cost = (cpu() - before).as_secs_f64() * 1e3 / megabytes;
        println!("download: {:.1} MB/s, {cost:.1} ms of CPU a MB", megabytes / f64::from(seconds));
    }
}
