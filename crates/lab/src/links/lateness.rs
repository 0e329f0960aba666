//! How much later than they were due the lab has handed packets to nodes. On a busy machine that is
//! a jitter which no scenario asked for.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

/// Packets by their lateness, in tenths of a millisecond.
#[derive(Clone, Default)]
pub struct Histogram(BTreeMap<u128, u64>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lateness {
    pub packets: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Histogram {
    pub fn extend(&mut self, times: impl Iterator<Item = Duration>) {
        times.for_each(|time| *self.0.entry(time.as_micros().div_ceil(100)).or_default() += 1);
    }
}

impl Lateness {
    pub fn of(ports: impl Iterator<Item = Histogram>) -> Option<Self> {
        let mut counts = Vec::from_iter(ports.flat_map(|port| port.0));
        counts.sort_unstable();
        let mut packets = 0;
        for (_, count) in &mut counts {
            packets += *count;
            *count = packets;
        }
        let ms = |percent| {
            let (tenths, _) =
                counts.iter().find(|(_, so_far)| 100 * so_far >= percent * packets)?;
            Some(*tenths as f64 / 10.0)
        };
        Some(Self { packets, p50_ms: ms(50)?, p99_ms: ms(99)?, max_ms: ms(100)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_count_the_packets_of_all_ports() {
        let ports = [(101..=200), (1..=100)].map(|millis| {
            let mut port = Histogram::default();
            port.extend(millis.map(Duration::from_millis));
            port
        });
        let expected = Lateness { packets: 200, p50_ms: 100.0, p99_ms: 198.0, max_ms: 200.0 };
        assert_eq!(Lateness::of(ports.into_iter()), Some(expected));
    }
}
