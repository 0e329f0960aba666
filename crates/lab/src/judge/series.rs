//! What each node used over time, thinned out for plotting.

use super::{Facts, facts::Said};
use crate::{record::Time, scenario::Node};

/// Between the points of a node's series.
const SERIES_STEP_S: Time = 5.0;

/// Time, CPU seconds, heap MB, state MB, MB sent and MB received.
pub type Row = [Option<f64>; 6];

pub fn series(facts: &Facts, node: Node) -> Vec<Row> {
    let facts = &facts.nodes[node];
    let step = |time: Time| (time / SERIES_STEP_S) as u64;
    let row = |statuses: &[(Time, Said)]| {
        let (t, said) = statuses[0];
        let usage = facts.usage[..facts.usage.partition_point(|(at, _)| *at <= t)].last();
        let mb = |bytes: u64| bytes as f64 / 1e6;
        [
            Some(t),
            usage.map(|(_, usage)| usage.cpu_ms as f64 / 1000.0),
            usage.map(|(_, usage)| mb(usage.heap_bytes)),
            usage.map(|(_, usage)| mb(usage.state_bytes)),
            Some(mb(said.sent)),
            Some(mb(said.received)),
        ]
    };
    facts.statuses.chunk_by(|a, b| step(a.0) == step(b.0)).map(row).collect()
}
