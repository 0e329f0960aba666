//! Followers with real selections and slots, on a made-up clock.

use std::mem::take;

use kestrel_ledger::BLOCK_TIME;
use kestrel_net::Caller;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::*;
use crate::{
    params::{FOLLOWER_SLOTS, VALIDATOR_SLOTS},
    serve::slots::Slots,
};

const VALIDATORS: usize = 3;
const FOLLOWERS: usize = 24;
const NODES: usize = VALIDATORS + FOLLOWERS;
/// A call takes one.
const TICKS_A_BLOCK: u32 = 50;

struct Node {
    name: Peer,
    height: u64,
    slots: Slots,
    selection: Selection,
    /// To whom, for what, and the slot that each has claimed.
    calls: Vec<(usize, Want, Option<Slot>)>,
}

struct Crowd {
    nodes: Vec<Node>,
    now: Instant,
    rng: StdRng,
    sent_by_validators: usize,
}

impl Crowd {
    fn new(seed: u64) -> Self {
        let now = Instant::now();
        let node = |index| Node {
            name: format!("node{index}:1").parse().unwrap(),
            height: 0,
            slots: Slots::default(),
            selection: Selection::new(None, now),
            calls: Vec::new(),
        };
        let nodes = (0..NODES).map(node).collect();
        Self { nodes, now, rng: StdRng::seed_from_u64(seed), sent_by_validators: 0 }
    }

    /// Returns how many copies of it the validators have sent.
    fn block(&mut self) -> usize {
        self.nodes[..VALIDATORS].iter_mut().for_each(|it| it.height += 1);
        for _ in 0..TICKS_A_BLOCK {
            self.now += BLOCK_TIME / TICKS_A_BLOCK;
            let heights = Vec::from_iter(self.nodes.iter().map(|it| it.height));
            (VALIDATORS..NODES).for_each(|node| self.take_replies(node, &heights));
            (VALIDATORS..NODES).for_each(|node| self.ask(node));
        }
        assert!(self.nodes.iter().all(|it| it.height == self.nodes[0].height));
        take(&mut self.sent_by_validators)
    }

    fn ask(&mut self, node: usize) {
        let info = |other: usize| PeerInfo {
            peer: self.nodes[other].name.clone(),
            rtt: None,
            connected: true,
            validator: other < VALIDATORS,
        };
        let mut peers = Vec::from_iter((0..NODES).filter(|it| *it != node).map(info));
        peers.shuffle(&mut self.rng);
        for (name, want) in self.nodes[node].selection.plan(&peers, true, self.now, |_| false) {
            let server = self.nodes.iter().position(|it| it.name == name).unwrap();
            let claimed =
                (want != Want::Announcement).then(|| self.slot(server, node, Slots::claim));
            self.nodes[node].calls.push((server, want, claimed));
        }
    }

    fn slot(
        &mut self,
        server: usize,
        node: usize,
        how: fn(&mut Slots, Caller, usize, Instant) -> Slot,
    ) -> Slot {
        let caller = Caller { ip: [10, 0, 0, node as u8].into(), instance: 0, validator: None };
        let slots = if server < VALIDATORS { VALIDATOR_SLOTS } else { FOLLOWER_SLOTS };
        how(&mut self.nodes[server].slots, caller, slots, self.now)
    }

    fn take_replies(&mut self, index: usize, heights: &[u64]) {
        for call @ (server, want, claimed) in take(&mut self.nodes[index].calls) {
            let slot = claimed.unwrap_or_else(|| self.slot(server, index, Slots::peek));
            let (name, height) = (self.nodes[server].name.clone(), heights[server]);
            let (node, is_fed) = (&mut self.nodes[index], slot == Slot::Granted);
            if height <= node.height && (is_fed || want == Want::Announcement) {
                node.calls.push(call);
            } else if height <= node.height {
                node.selection.brought_nothing(name, slot, self.now);
            } else if is_fed || want == Want::Blocks {
                self.sent_by_validators += usize::from(server < VALIDATORS);
                node.selection = Selection::new(is_fed.then_some(name), self.now);
                node.height = height;
                return node.calls.clear();
            } else {
                node.selection.offered(name, Offer { height, slot, recent: true }, self.now);
            }
        }
    }
}

#[test]
fn followers_relay_so_that_validators_send_few_copies() {
    for seed in 0..5 {
        let mut crowd = Crowd::new(seed);
        let copies = Vec::from_iter((0..13).map(|_| crowd.block()));
        assert!(copies[5..].iter().all(|it| *it < FOLLOWERS / 2), "{copies:?}");
    }
}
