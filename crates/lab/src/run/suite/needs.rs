//! What a scenario needs of a machine, estimated from its size, its load and its timeline.
//!
//! The figures are rough. They decide only what is skipped, what runs
//! side by side, and in which order.

use std::{fmt, path::Path};

use anyhow::{Context, Result};
use procfs::{Current, Meminfo};

use crate::{
    run::wait::expected_s,
    scenario::{Action, Milestone, Scenario},
};

/// A state on the disk, and the hashes that a node keeps of it in memory.
const DISK_BYTES_AN_ACCOUNT: f64 = 38.0;
const MEMORY_BYTES_AN_ACCOUNT: f64 = 3.5;
/// What a node writes for each transfer: its block, its log and its merges.
const DISK_BYTES_A_TRANSFER: f64 = 300.0;
/// What a node needs when idle, and what it needs more for each transfer a second.
const NODE_AT_REST: Resources = Resources { cores: 0.15, memory: 2e8, disk: 5e7 };
const NODE_A_TRANSFER_A_SECOND: Resources = Resources { cores: 1.5e-4, memory: 2e5, disk: 0.0 };
/// For the lab itself. It ends a run when less than this much of the disk is left.
const LAB: Resources = Resources { cores: 1.0, memory: 1e9, disk: 1e9 };

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Resources {
    pub cores: f64,
    /// In bytes, like `disk`.
    pub memory: f64,
    pub disk: f64,
}

impl Resources {
    /// What is free on this machine, whose nodes keep their data in `scratch`.
    pub fn available(scratch: &Path) -> Result<Self> {
        let disk = rustix::fs::statvfs(scratch)
            .with_context(|| format!("cannot read {}", scratch.display()))?;
        Ok(Self {
            cores: std::thread::available_parallelism()?.get() as f64,
            memory: Meminfo::current()?.mem_available.context("the free memory is unknown")? as f64,
            disk: (disk.f_bavail * disk.f_frsize) as f64,
        })
    }

    /// These, and `other` so many times more.
    pub fn plus(self, other: Self, times: f64) -> Self {
        Self {
            cores: self.cores + times * other.cores,
            memory: self.memory + times * other.memory,
            disk: self.disk + times * other.disk,
        }
    }

    /// The first thing of which `machine` has too little, in words.
    pub fn lacking_on(self, machine: Self) -> Option<String> {
        let kinds = [
            (self.cores, machine.cores, "cores"),
            (self.memory / 1e9, machine.memory / 1e9, "GB of memory"),
            (self.disk / 1e9, machine.disk / 1e9, "GB of disk"),
        ];
        let (needed, there, unit) = kinds.into_iter().find(|(needed, there, _)| needed > there)?;
        Some(format!("needs {} {unit}, and there are {}", needed.ceil(), there.floor()))
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cores, memory, disk) = (self.cores, self.memory / 1e9, self.disk / 1e9);
        write!(f, "{cores:.0} cores, {memory:.0} GB of memory, {disk:.0} GB of disk")
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Needs {
    pub resources: Resources,
    pub seconds: f64,
    /// Some of its nodes have cores of their own, which no other run's nodes may wander onto.
    pub pins_cores: bool,
}

impl Needs {
    pub fn of(scenario: &Scenario) -> Self {
        let (network, rate) = (&scenario.network, scenario.load.rate.mean());
        let computed_accounts = network.computed_accounts() as f64;
        let accounts = network.accounts as f64 + computed_accounts;
        let state_bytes = accounts * DISK_BYTES_AN_ACCOUNT;
        let timeline_s = timeline_seconds(scenario, state_bytes);

        let mut node = NODE_AT_REST.plus(NODE_A_TRANSFER_A_SECOND, rate);
        node.memory += accounts * MEMORY_BYTES_AN_ACCOUNT;
        node.disk += timeline_s * rate * DISK_BYTES_A_TRANSFER;
        let (mut resources, mut pins_cores) = (LAB, false);
        // The nodes that start with state share one copy of it, by hard links.
        resources.disk += network.accounts as f64 * DISK_BYTES_AN_ACCOUNT;
        for number in 0..network.nodes() {
            let mut node = node;
            if let own @ 1.. = network.cores_of(number) {
                (node.cores, pins_cores) = (own as f64, true);
            }
            match (network.starts_blank(number), network.blank_in_memory) {
                (true, true) => node.memory += state_bytes,
                (true, false) => node.disk += state_bytes,
                (false, _) => {}
            }
            resources = resources.plus(node, 1.0);
        }
        // Making the state takes about 5 s for each GB, and the last transfers and the audit 15 s.
        let seconds = state_bytes * 5e-9 + timeline_s + 15.0;
        Self { resources, seconds, pins_cores }
    }
}

fn timeline_seconds(scenario: &Scenario, state_bytes: f64) -> f64 {
    let joiner_mbit_s = scenario.links.as_ref().and_then(|it| it.joiner_mbit_s.or(it.mbit_s));
    let fill_s = state_bytes / (joiner_mbit_s.unwrap_or(1000.0) * 1e6 / 8.0);
    let mut now = 0.0;
    for step in &scenario.timeline {
        now += match &step.action {
            Action::Wait(wait) => {
                let for_nodes = match wait.until {
                    Some(Milestone::Complete) => 2.0 + fill_s,
                    Some(_) => 10.0,
                    None => 0.0,
                };
                expected_s(wait, scenario, now as u64).max(for_nodes)
            }
            Action::Outages(outages) => outages.groups as f64 * outages.after_s.mean(),
            Action::Junk(junk) => junk.seconds,
            Action::Restart(_) => 15.0,
            _ => 0.5,
        };
    }
    now
}
