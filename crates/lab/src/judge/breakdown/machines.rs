//! What the machines did in a span of time, from their samples.

use std::{collections::BTreeMap, ops::Range};

use crate::{record::Time, sample::Sample};

/// One machine's samples, on the record's clock.
pub struct Machine {
    pub processor: String,
    samples: Vec<(Time, Sample)>,
}

impl Machine {
    pub fn new(samples: Vec<Sample>, began_unix_s: f64) -> Self {
        let processor = samples.first().and_then(|it| it.processor.clone()).unwrap_or_default();
        let samples = samples.into_iter().map(|it| (it.unix_s - began_unix_s, it)).collect();
        Self { processor, samples }
    }
}

/// The sums of some machines' samples. A sample at an edge of the span counts in part.
#[derive(Default)]
pub struct Used {
    /// Of all the machines together.
    seconds: f64,
    sums: BTreeMap<String, f64>,
    pub most_heap_mb: u64,
}

impl Used {
    pub fn of<'a>(spans: impl IntoIterator<Item = (&'a Machine, Range<Time>)>) -> Self {
        let mut used = Self::default();
        spans.into_iter().for_each(|(machine, span)| used.add(machine, span));
        used
    }

    fn add(&mut self, machine: &Machine, span: Range<Time>) {
        for [(from, _), (until, sample)] in machine.samples.array_windows() {
            let overlap = until.min(span.end) - from.max(span.start);
            if overlap > 0.0 {
                self.seconds += overlap;
                self.most_heap_mb = self.most_heap_mb.max(sample.heap_mb);
                for (name, amount) in &sample.used {
                    let part = *amount as f64 * overlap / (until - from);
                    *self.sums.entry(name.clone()).or_default() += part;
                }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.seconds == 0.0
    }

    fn sum(&self, name: &str) -> f64 {
        self.sums.get(name).copied().unwrap_or(0.0)
    }

    /// A time in milliseconds, in percent of all the cores' time.
    fn of_cores(&self, ms: f64) -> f64 {
        100.0 * ms / ["busy", "iowait", "idle", "lost"].map(|it| self.sum(it)).iter().sum::<f64>()
    }

    pub fn percent(&self, name: &str) -> f64 {
        self.of_cores(self.sum(name))
    }

    pub fn lost_and_idle(&self) -> String {
        format!("{:.0}; {:.0}", self.percent("lost"), self.percent("idle"))
    }

    /// Thousands a second and machine: MB for a count of KB, and a share for milliseconds.
    pub fn rate(&self, name: &str) -> f64 {
        self.sum(name) / 1000.0 / self.seconds
    }

    /// The first seven add up to all of the cores' time.
    pub fn rows(&self) -> Vec<(&'static str, f64)> {
        let others = self.sum("busy") - self.sum("user") - self.sum("kernel");
        vec![
            ("Cores, %: the node computes", self.of_cores(self.sum("user") - self.sum("filler"))),
            ("its filler computes", self.percent("filler")),
            ("the kernel works for it", self.percent("kernel")),
            ("other programs run, such as a tunnel", self.of_cores(others.max(0.0))),
            ("lost to the host", self.percent("lost")),
            ("idle, waiting for the disk", self.percent("iowait")),
            ("idle otherwise", self.percent("idle")),
            ("Of the above, interrupts (mostly packets)", self.percent("interrupts")),
            ("Time, %: some thread waits for a core", 100.0 * self.rate("stall_cpu")),
            ("some thread waits for the disk", 100.0 * self.rate("stall_io")),
            ("Link, MB/s: in", self.rate("in_kb")),
            ("out", self.rate("out_kb")),
            ("Disk, MB/s: read", self.rate("read_kb")),
            ("written", self.rate("written_kb")),
            ("The largest heap, GB", self.most_heap_mb as f64 / 1024.0),
        ]
    }

    /// The names of the threads that took at least a hundredth of the cores' time.
    pub fn threads(&self) -> impl Iterator<Item = &str> {
        let busy = self.sums.keys().filter(|name| self.percent(name) >= 1.0);
        busy.filter_map(|name| name.strip_prefix("ran "))
    }
}
