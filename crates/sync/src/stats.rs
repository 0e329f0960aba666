//! Counters, for an operator's eyes. Bytes are those of messages, without the transport's framing.

use std::time::Duration;

use crate::wire::{Body, Purpose};

/// The messages of one purpose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Requests.
    pub calls: u64,
    /// Bytes in.
    pub received: u64,
    /// Bytes out.
    pub sent: u64,
}

impl Traffic {
    pub(crate) fn add(&mut self, calls: u64, sent: usize, received: usize) {
        self.calls += calls;
        self.sent += sent as u64;
        self.received += received as u64;
    }
}

/// What a [`Syncer`](crate::Syncer) has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// For blocks and proposals.
    pub witness: Traffic,
    /// For cold queries.
    pub query: Traffic,
    /// For the fill.
    pub fill: Traffic,
    /// Second requests, sent because the first was late.
    pub hedges: u64,
    /// Chunks rebuilt from old leaves and changes that did not match their hash.
    pub mismatches: u64,
    /// Loads that asked peers for held state, because the disk was too slow.
    pub disk_races: u64,
    /// How often peers won such a race, and were then used in place of the disk for a while.
    pub disk_losses: u64,
    /// Keys whose cells it did not read, since a partner sent their paths.
    pub borrowed: u64,
    /// With its partners, both ways.
    pub sharing: Traffic,
    /// Peers with nothing against them, now.
    pub good_peers: usize,
    /// Peers that are avoided until they pass a trial, now.
    pub suspect_peers: usize,
}

impl Stats {
    pub(crate) fn count(&mut self, purpose: Purpose, calls: u64, sent: usize, received: usize) {
        purpose
            .pick([&mut self.witness, &mut self.query, &mut self.fill])
            .add(calls, sent, received);
    }
}

/// What a [`Server`](crate::Server) has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerStats {
    /// For others' blocks and proposals.
    pub witness: Traffic,
    /// For others' queries.
    pub query: Traffic,
    /// For others' fills.
    pub fill: Traffic,
    /// Requests refused for lack of budget.
    pub busy: u64,
    /// Replies that had been built already for another caller.
    pub shared: u64,
    /// Spent building replies.
    pub cpu: Duration,
}

impl ServerStats {
    pub(crate) fn count(&mut self, purpose: Purpose, asked: usize, body: &Body, shared: bool) {
        let traffic = purpose.pick([&mut self.witness, &mut self.query, &mut self.fill]);
        traffic.add(1, body.data().len(), asked);
        self.shared += u64::from(shared);
    }
}
