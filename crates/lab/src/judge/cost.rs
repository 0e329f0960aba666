//! What each node used in a span of time.

use serde::Serialize;

use super::{
    Facts,
    stats::{between, growth, max, mean, ratio},
};
use crate::{
    record::{Time, Usage},
    scenario::{Node, Processor},
};

/// What one node used. CPU, heap and disk are known only for processes that the lab started.
#[derive(Debug, Serialize)]
pub struct Cost {
    pub node: Node,
    pub processor: Processor,
    pub sent_mb: f64,
    /// The same for each second from its first status in the window to its last.
    pub upload_mb_s: Option<f64>,
    pub received_mb: f64,
    pub cpu_ms_per_block: Option<f64>,
    /// For each final transfer, without the filler's time. `None` if it has filler that reports no time.
    pub cpu_us_per_transfer: Option<f64>,
    /// What that leaves out.
    pub filler_us_per_transfer: Option<f64>,
    /// From the device, and not from the page cache.
    pub read_bytes_per_transfer: Option<f64>,
    pub merged_bytes_per_transfer: Option<f64>,
    /// From the nodes with which it shares its reads.
    pub shared_bytes_per_transfer: Option<f64>,
    pub peak_heap_mb: Option<f64>,
    pub peak_state_mb: Option<f64>,
    /// The state's mean size on disk in the window's last third over its middle third, less 1.
    pub state_growth: Option<f64>,
}

/// What became final in each second of a window.
#[derive(Clone, Copy)]
pub struct Rates {
    pub blocks: f64,
    pub transfers: f64,
}

impl Cost {
    pub fn of(facts: &Facts, node: Node, from: Time, until: Time, rates: Rates) -> Option<Self> {
        let (network, own) = (&facts.run.scenario.network, &facts.nodes[node]);
        let (statuses, usage) =
            (between(&own.statuses, from, until), between(&own.usage, from, until));
        let heard_s = statuses.last()?.0 - statuses.first()?.0;
        let sent_mb = growth(statuses, |said| said.sent) / 1e6;
        let sampled_s =
            usage.first().zip(usage.last()).map_or(0.0, |(first, last)| last.0 - first.0);
        let per_transfer = |amount| ratio(amount, sampled_s * rates.transfers);
        let cpu_ms = growth(usage, |usage| usage.cpu_ms);
        let is_metered = usage.iter().any(|(_, usage)| usage.filler_ms.is_some());
        let filler_ms = is_metered.then(|| growth(usage, |usage| usage.filler_ms.unwrap_or(0)));
        let has_filler = network.computed_accounts() > 0 && !network.starts_blank(node);
        let own_ms = filler_ms.or((!has_filler).then_some(0.0)).map(|filler| cpu_ms - filler);
        let peak_mb =
            |bytes: fn(&Usage) -> u64| max(usage.iter().map(|(_, u)| bytes(u) as f64 / 1e6));
        let third = |index: usize| {
            let samples = &usage[usage.len() * index / 3..usage.len() * (index + 1) / 3];
            mean(samples.iter().map(|(_, usage)| usage.state_bytes as f64))
        };
        Some(Self {
            node,
            processor: network.processor_of(node),
            sent_mb,
            upload_mb_s: ratio(sent_mb, heard_s),
            received_mb: growth(statuses, |said| said.received) / 1e6,
            cpu_ms_per_block: ratio(cpu_ms, sampled_s * rates.blocks),
            cpu_us_per_transfer: own_ms.and_then(|ms| per_transfer(1000.0 * ms)),
            filler_us_per_transfer: filler_ms.and_then(|ms| per_transfer(1000.0 * ms)),
            read_bytes_per_transfer: per_transfer(growth(usage, |usage| usage.read_bytes)),
            merged_bytes_per_transfer: per_transfer(growth(usage, |usage| usage.merged_bytes)),
            shared_bytes_per_transfer: ratio(
                growth(statuses, |said| said.shared),
                heard_s * rates.transfers,
            ),
            peak_heap_mb: peak_mb(|usage| usage.heap_bytes),
            peak_state_mb: peak_mb(|usage| usage.state_bytes),
            state_growth: third(2)
                .zip(third(1))
                .and_then(|(last, middle)| ratio(last - middle, middle)),
        })
    }
}
