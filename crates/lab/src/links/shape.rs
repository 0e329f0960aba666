//! What the emulated network does to a packet. No I/O: time is an argument.
//!
//! A packet waits its turn on the sender's link, crosses the distance between two sites, and
//! waits its turn on the receiver's link. A full queue drops it, as a router would, so TCP's slow
//! start, queueing and recovery are all the kernel's own.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use crate::scenario::{Links, Network, Node};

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
        }
    }

    /// The delay one way, or `None` if the packet is lost. `luck` is uniform in [0, 1).
    pub fn cross(&self, from: Node, to: Node, luck: f64) -> Option<Duration> {
        let loss = self.least_loss.max(self.loss[from]).max(self.loss[to]);
        let lost = self.blocked.contains(&(from, to)) || luck < loss;
        let round_trip_ms = self.round_trip_ms[self.sites[from]][self.sites[to]];
        (!lost).then(|| Duration::from_secs_f64(round_trip_ms / 2000.0))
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
    use super::*;

    const MS: Duration = Duration::from_millis(1);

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
        assert_eq!(paths.cross(0, 1, 0.0), Some(Duration::ZERO));
        paths.block(&[3], &[0]);
        paths.lose(1, 0.5);
        assert_eq!((paths.cross(3, 0, 0.0), paths.cross(0, 3, 0.0)), (None, Some(50 * MS)));
        assert_eq!((paths.cross(3, 1, 0.4), paths.cross(3, 1, 0.6)), (None, Some(50 * MS)));
        paths.heal();
        assert!(paths.cross(3, 0, 0.0).is_some() && paths.cross(3, 1, 0.0).is_some());
    }
}
