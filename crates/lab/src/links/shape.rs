//! What the emulated network does to a packet. No I/O: time is an argument.
//!
//! A packet waits its turn on the sender's link, crosses the distance between two sites, and
//! waits its turn on the receiver's link. A full queue drops it, as a router would, so TCP's slow
//! start, queueing and recovery are all the kernel's own.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt};

use crate::scenario::{Links, Network, Node};

/// How long one draw of the jitter holds. With one for each packet, a busy path would always have the most.
const JITTER_HOLDS: Duration = Duration::from_millis(20);

/// One direction of one node's link.
#[derive(Debug)]
pub struct Wire {
    bytes_per_s: Option<f64>,
    queue: Duration,
    free_at: Option<Instant>,
}

impl Wire {
    pub fn new(links: &Links, network: &Network, node: Node) -> Self {
        let joiner_cap = links.joiner_mbit_s.filter(|_| network.joiners().contains(&node));
        Self {
            bytes_per_s: joiner_cap.or(links.mbit_s).map(|mbit_s| mbit_s * 125_000.0),
            queue: Duration::from_secs_f64(links.queue_ms / 1000.0),
            free_at: None,
        }
    }

    /// When a packet that arrives `now` has passed, or `None` if the queue is full.
    pub fn pass(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        let Some(rate) = self.bytes_per_s else { return Some(now) };
        let turn = self.free_at.map_or(now, |free_at| free_at.max(now));
        if turn - now > self.queue {
            return None;
        }
        self.free_at = Some(turn + Duration::from_secs_f64(bytes as f64 / rate));
        self.free_at
    }
}

/// Distances and faults between nodes.
#[derive(Debug)]
pub struct Paths {
    round_trip_ms: Vec<Vec<f64>>,
    sites: Vec<usize>,
    blocked: HashSet<(Node, Node)>,
    loss: Vec<f64>,
    /// What every path loses, with or without a fault.
    least_loss: f64,
    loss_burst: f64,
    jitter: Duration,
}

/// What one way of one path remembers of its last packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trail {
    was_lost: bool,
    /// And until when it holds.
    jitter: Option<(Duration, Instant)>,
    arrival: Option<Instant>,
}

impl Paths {
    pub fn new(links: &Links, network: &Network) -> Self {
        let shared: Vec<usize> = (0..links.round_trip_ms.len())
            .filter(|site| Some(*site) != links.joiner_site)
            .collect();
        let site = |node: Node| {
            let apart = links.joiner_site.filter(|_| network.joiners().contains(&node));
            apart.unwrap_or(shared[node % shared.len()])
        };
        Self {
            round_trip_ms: links.round_trip_ms.clone(),
            sites: (0..network.nodes()).map(site).collect(),
            blocked: HashSet::new(),
            loss: vec![0.0; network.nodes()],
            least_loss: links.loss,
            loss_burst: links.loss_burst,
            jitter: Duration::from_secs_f64(links.jitter_ms / 1000.0),
        }
    }

    /// When a packet arrives, or `None` if it is lost. It does not pass the one before it.
    pub fn cross(
        &self,
        (from, to): (Node, Node),
        sent: Instant,
        trail: &mut Trail,
        rng: &mut impl Rng,
    ) -> Option<Instant> {
        let loss = self.least_loss.max(self.loss[from]).max(self.loss[to]);
        // Gilbert's model: these two chances give the share and the length of a burst.
        let goes_on = loss.max(1.0 - 1.0 / self.loss_burst);
        let begins = if loss < 1.0 { loss * (1.0 - goes_on) / (1.0 - loss) } else { 1.0 };
        trail.was_lost = rng.random::<f64>() < if trail.was_lost { goes_on } else { begins };
        if trail.was_lost || self.blocked.contains(&(from, to)) {
            return None;
        }
        trail.jitter.take_if(|(_, until)| *until <= sent);
        let draw = || (self.jitter.mul_f64(rng.random()), sent + JITTER_HOLDS);
        let jitter = trail.jitter.get_or_insert_with(draw).0;
        let round_trip_ms = self.round_trip_ms[self.sites[from]][self.sites[to]];
        let arrival = sent + Duration::from_secs_f64(round_trip_ms / 2000.0) + jitter;
        trail.arrival = trail.arrival.max(Some(arrival));
        trail.arrival
    }

    pub fn block(&mut self, senders: &[Node], receivers: &[Node]) {
        for &from in senders {
            self.blocked.extend(receivers.iter().map(|&to| (from, to)));
        }
    }

    pub fn lose(&mut self, node: Node, share: f64) {
        self.loss[node] = share;
    }

    pub fn heal(&mut self) {
        self.blocked.clear();
        self.loss.fill(0.0);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PACKETS: usize = 50_000;

    fn layout() -> (Links, Network) {
        let links = Links {
            round_trip_ms: vec![vec![0.0, 100.0], vec![100.0, 0.0]],
            joiner_site: Some(0),
            joiner_mbit_s: Some(8.0),
            queue_ms: 2.0,
            ..Links::default()
        };
        (links, Network { blank: 1, ..Network::default() })
    }

    /// Of packets that are sent a millisecond apart.
    fn delays(paths: &Paths, way: (Node, Node)) -> Vec<Option<Duration>> {
        let (start, mut trail, mut rng) =
            (Instant::now(), Trail::default(), ChaCha8Rng::seed_from_u64(1));
        let times = (0..PACKETS as u32).map(|packet| start + packet * MS);
        times.map(|sent| Some(paths.cross(way, sent, &mut trail, &mut rng)? - sent)).collect()
    }

    fn percent_lost(delays: &[Option<Duration>]) -> usize {
        (100 * delays.iter().filter(|delay| delay.is_none()).count() + PACKETS / 2) / PACKETS
    }

    #[test]
    fn a_capped_wire_spaces_packets_and_drops_what_overflows() {
        let (links, network) = layout();
        let now = Instant::now();
        let mut wire = Wire::new(&links, &network, 3);
        let passed = [(); 4].map(|()| wire.pass(now, 1000).map(|at| at - now));
        assert_eq!(passed, [Some(MS), Some(2 * MS), Some(3 * MS), None]);
        // Idle time is not saved up for a burst.
        assert_eq!(wire.pass(now + 50 * MS, 1000), Some(now + 51 * MS));
        assert_eq!(Wire::new(&links, &network, 0).pass(now, 1 << 20), Some(now));
    }

    #[test]
    fn joiners_are_apart_and_faults_last_until_healed() {
        let (links, network) = layout();
        let mut paths = Paths::new(&links, &network);
        assert_eq!(delays(&paths, (0, 1)), vec![Some(Duration::ZERO); PACKETS]);
        paths.block(&[3], &[0]);
        paths.lose(1, 0.5);
        assert_eq!(delays(&paths, (0, 3)), vec![Some(50 * MS); PACKETS]);
        assert_eq!([(3, 0), (3, 1)].map(|way| percent_lost(&delays(&paths, way))), [100, 50]);
        paths.heal();
        assert!([(3, 0), (3, 1)].iter().all(|way| !delays(&paths, *way).contains(&None)));
    }

    #[test]
    fn bursts_keep_the_share_that_is_lost_and_jitter_keeps_the_order() {
        let (links, network) = layout();
        let links = Links { loss: 0.03, loss_burst: 5.0, jitter_ms: 10.0, ..links };
        let delays = delays(&Paths::new(&links, &network), (0, 3));
        let bursts = Vec::from_iter(delays.split(Option::is_some).filter(|it| !it.is_empty()));
        let length = bursts.concat().len() as f64 / bursts.len() as f64;
        assert_eq!((percent_lost(&delays), length.round()), (3, 5.0));
        let millis = HashSet::<_>::from_iter(delays.iter().flatten().map(Duration::as_millis));
        assert_eq!(millis, (50..60).collect());
        assert!((0..).zip(delays).filter_map(|(sent, delay)| Some(MS * sent + delay?)).is_sorted());
    }
}
