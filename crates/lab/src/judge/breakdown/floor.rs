//! The least time that a scenario's cores and links allow.
//!
//! Duty takes a round trip each to connect, shake hands, learn the head and fetch paths. It then
//! waits for a proposal, and receives and executes that block. A payment takes six hops, from the
//! client through a node and the leader, the proposal and two rounds of votes, and back.

use crate::{judge::stats::mean, scenario::Scenario};

/// For each transfer: its body, and its two paths among 1.5 billion accounts with nothing held.
const BODY_BYTES: f64 = 144.0;
const PATH_BYTES: f64 = 920.0;
/// Checking its signature, and verifying and hashing those paths, at the bare rates with AVX-512.
const CPU_S: f64 = 12e-6;
const BYTES_AN_ACCOUNT: f64 = 37.0;
/// Between blocks.
const PACE_S: f64 = 1.0;

/// In seconds.
pub struct Floor {
    pub duty: f64,
    pub complete: f64,
    pub payment_p50: f64,
    pub payment_p99: f64,
}

impl Floor {
    /// For a join among blocks of so many `transfers`. `None` without capped links.
    pub fn of(scenario: &Scenario, transfers: f64) -> Option<Self> {
        let (links, network) = (scenario.links.as_ref()?, &scenario.network);
        let link = links.joiner_mbit_s.or(links.mbit_s)? * 1e6 / 8.0;
        let trip = mean(links.round_trip_ms.iter().flatten().map(|ms| ms / 1000.0))?;
        let work = |bytes: f64| bytes / link + CPU_S / network.cores.max(1) as f64;
        let (accounts, rate) = (network.accounts + network.computed_accounts(), scenario.load.rate);
        let payment = 3.0 * trip + rate.mean() * PACE_S * work(BODY_BYTES);
        Some(Self {
            duty: 4.0 * trip + PACE_S / 2.0 + transfers * work(BODY_BYTES + PATH_BYTES),
            complete: accounts as f64 * BYTES_AN_ACCOUNT / (link - rate.mean() * BODY_BYTES),
            payment_p50: payment + PACE_S / 2.0,
            payment_p99: payment + PACE_S,
        })
    }
}
