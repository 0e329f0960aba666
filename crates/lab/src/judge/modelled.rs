//! What only a modelled run has: its assumptions, and how far the host distorted it.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{
    Facts,
    stats::{Spread, between, growth, max, ratio},
    views::{View, views},
};
use crate::{record::Time, scenario::Model};

#[derive(Debug, Serialize)]
pub struct Modelled {
    pub model: Model,
    /// The peak of each node's heap, and how much less memory the machine had free at worst.
    pub heap_mb: Option<Spread>,
    pub memory_gb: Option<f64>,
    pub views: Vec<View>,
}

impl Modelled {
    pub fn of(facts: &Facts) -> Option<Self> {
        let model = facts.run.scenario.model.clone()?;
        let heaps = facts
            .nodes
            .iter()
            .map(|node| node.usage.iter().map(|(_, it)| it.heap_bytes as f64 / 1e6));
        let free_gb = || facts.host.iter().map(|(_, host)| host.free_bytes as f64 / 1e9);
        let memory_gb = free_gb().next().and_then(|first| max(free_gb().map(|it| first - it)));
        Some(Self {
            model,
            heap_mb: Spread::of(heaps.filter_map(max)),
            memory_gb,
            views: views(facts),
        })
    }
}

impl Display for Modelled {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Model { slowdown, cores, slowness, spread, real_joiners, costs, .. } = &self.model;
        let costs = Vec::from_iter(costs.iter().map(|(name, cost)| format!("{name} {cost}")));
        writeln!(
            f,
            "hollow nodes but for {real_joiners} joiners' paths, {cores} virtual cores of slowness {slowness} \
             and spread {spread}, time slowed {} times; {}",
            slowdown.unwrap_or(1.0),
            costs.join(", ")
        )?;
        let (Some(heap), Some(memory)) = (self.heap_mb, self.memory_gb) else { return Ok(()) };
        let Spread { p50, max, .. } = heap;
        writeln!(
            f,
            "the host gave {memory:.1} GB: a node's heap peaked at p50 {p50:.0}, at most {max:.0} MB"
        )
    }
}

/// The work of all nodes in a span of time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Work {
    /// Virtual cores that were busy with work that was really done, and with work that was not.
    pub done_cores: f64,
    pub charged_cores: f64,
    /// By how much a busy host made it longer, as a share. Times are too long by up to this.
    pub host_added: f64,
}

impl Work {
    pub fn of(facts: &Facts, from: Time, until: Time) -> Option<Self> {
        let samples = between(&facts.host, from, until);
        let ms = 1000.0 * (samples.last()?.0 - samples.first()?.0);
        let (done, charged) =
            (growth(samples, |it| it.done_ms), growth(samples, |it| it.charged_ms));
        let host_added = ratio(growth(samples, |it| it.added_ms), done + charged)?;
        Some(Self { done_cores: done / ms, charged_cores: charged / ms, host_added })
    }
}
