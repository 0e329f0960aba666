//! A record, indexed for judging. It is built one line at a time, so a run in progress can ask
//! the same questions as the final report. Forks, double votes and bad blocks are caught on the
//! way in.

use std::collections::{BTreeMap, HashMap};

use kestrel_client::{ErrorCode, Event, Stages, Step as Vote, Submitted};
use kestrel_ledger::Digest;
use kestrel_trie::Hash;
use serde::Deserialize;

use super::{replay::Replay, sightings::Sightings};
use crate::{
    links::Lateness,
    record::{Audit, Done, Entry, Host, Line, Query, Reply, Run, Serials, Time, Usage},
    scenario::{Action, Node},
};

/// One bug can break a promise a million times, and the first few say it all.
pub const MAX_COMPLAINTS: usize = 20;

pub struct Facts {
    pub run: Run,
    pub steps: Vec<(Time, Done)>,
    pub nodes: Vec<NodeFacts>,
    pub replay: Replay,
    /// The first sight anywhere of each proposal.
    pub proposed: HashMap<Digest, Time>,
    /// The block and root at each height, as first reported.
    pub finals: BTreeMap<u64, (Digest, Hash)>,
    /// Each time that the newest final height rose.
    pub heads: Vec<(Time, u64)>,
    /// Why the run itself went wrong.
    pub failures: Vec<String>,
    /// When measuring ended.
    pub finish: Option<Time>,
    /// The promises that were seen broken on the way in.
    pub broken: Vec<String>,
    pub lateness: Option<Lateness>,
    /// These two are empty unless the run is modelled.
    pub sightings: Sightings,
    pub host: Vec<(Time, Host)>,
    latest: Time,
}

/// What one node said and did.
#[derive(Default)]
pub struct NodeFacts {
    /// Whether it was last started without `--misbehave`.
    honest: bool,
    /// Whether its disk is full now.
    disk_full: bool,
    /// Whether its disk has been full since it was last started, so that it may stop.
    may_stop: bool,
    /// Its first-step votes: when it first voted for each block, and with which root.
    pub votes: HashMap<Digest, (Time, Hash)>,
    /// Where the time of those went, unless the block was its own.
    pub stages: HashMap<Digest, Stages>,
    /// What it signed in each epoch and view, in the first step or not. A `finalize` and a
    /// `nullify` exclude each other, so they share a slot.
    signed: HashMap<(u64, u64, bool), Option<Digest>>,
    pub abstentions: Vec<(Time, String)>,
    /// The heights that it reported as final.
    pub finals: Vec<(Time, u64)>,
    pub queries: Vec<(Time, Query)>,
    pub statuses: Vec<(Time, Said)>,
    pub usage: Vec<(Time, Usage)>,
    pub audits: Vec<Audit>,
    pub turns: Vec<(Time, String)>,
    pub forwarded: Vec<(Time, u64)>,
}

/// The parts of a status that are judged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Said {
    pub height: Option<u64>,
    pub state_root: Option<Hash>,
    pub complete: bool,
    pub fill: f64,
    /// Its store is open, and holds less than the whole state.
    pub has_holes: bool,
    pub seconds_left: Option<f64>,
    pub received: u64,
    pub sent: u64,
    pub filled: u64,
    /// Received from the nodes with which it shares its reads.
    pub shared: u64,
    pub slow_link: bool,
}

impl Facts {
    pub fn new(run: Run) -> Self {
        let fees = serde_json::from_value(run.genesis["fees"].clone()).unwrap_or_default();
        let genesis_root = Hash::deserialize(&run.genesis["state_root"]).ok();
        let node = |_| NodeFacts { honest: true, ..NodeFacts::default() };
        Self {
            nodes: run.nodes.iter().map(node).collect(),
            replay: Replay::new(run.accounts.clone(), fees, genesis_root, &run.scenario),
            run,
            steps: Vec::new(),
            proposed: HashMap::new(),
            finals: BTreeMap::new(),
            heads: Vec::new(),
            failures: Vec::new(),
            finish: None,
            lateness: None,
            sightings: Sightings::default(),
            host: Vec::new(),
            latest: 0.0,
            broken: Vec::new(),
        }
    }

    /// Takes the next line of the record.
    pub fn absorb(&mut self, Line { t, entry }: Line) {
        self.latest = self.latest.max(t);
        match entry {
            Entry::Step(done) => {
                for &node in &done.nodes {
                    let node = &mut self.nodes[node];
                    match &done.step.action {
                        Action::Start(launch) => {
                            node.honest = launch.misbehave.is_empty();
                            node.may_stop = node.disk_full;
                        }
                        Action::Disk(disk) => {
                            node.disk_full = disk.full;
                            node.may_stop |= disk.full;
                        }
                        _ => {}
                    }
                }
                if matches!(done.step.action, Action::Heal {}) {
                    self.nodes.iter_mut().for_each(|node| node.disk_full = false);
                }
                if matches!(done.step.action, Action::Kill { .. }) {
                    self.replay.forget_offers(&done.nodes);
                }
                self.steps.push((t, *done));
            }
            Entry::Event { node, event } if self.nodes[node].honest => self.event(t, node, event),
            Entry::Status { node, status } => {
                let said = Said {
                    height: status.height,
                    state_root: status.state_root.filter(|_| self.nodes[node].honest),
                    complete: status.complete,
                    fill: status.fill,
                    has_holes: status.height.is_some() && !status.opening && status.fill < 1.0,
                    seconds_left: status.fill_seconds_left,
                    received: status.bytes_received,
                    sent: status.bytes_sent,
                    filled: status.fill_bytes,
                    shared: status.bytes_by_purpose.get("shared_reads").map_or(0, |it| it.received),
                    slow_link: status.host_warnings.iter().any(|it| it.code == "slow_link"),
                };
                self.nodes[node].statuses.push((t, said));
            }
            Entry::Usage { node, usage } => self.nodes[node].usage.push((t, usage)),
            Entry::Batch(batch) => self.replay.sent(t, batch),
            Entry::Submission { node, serials, reply, .. } => {
                self.submitted(t, node, serials, reply)
            }
            Entry::Block { node, block, transfers } => {
                if let Err(why) = self.replay.apply(&block, &transfers) {
                    self.complain(format!("block {} from node {node} {why}", block.height));
                }
                self.finalized(t, node, block.height, (block.hash, block.state_root));
            }
            Entry::Query(query) if self.nodes[query.node].honest => {
                self.nodes[query.node].queries.push((t, query));
            }
            Entry::Audit(audit) => self.nodes[audit.node].audits.push(audit),
            Entry::Exit { node, how } if !self.nodes[node].may_stop => {
                self.failures.push(format!("node {node} ended: {how}"))
            }
            Entry::Failure { why } => self.failures.push(why),
            Entry::Lateness(lateness) => self.lateness = Some(lateness),
            Entry::Turn { node, stage } => self.nodes[node].turns.push((t, stage)),
            Entry::Forwarded { node, transfers } => self.nodes[node].forwarded.push((t, transfers)),
            Entry::Host(host) => self.host.push((t, host)),
            Entry::Finish => self.finish = Some(t),
            _ => {}
        }
    }

    fn submitted(&mut self, t: Time, node: Node, serials: Serials, reply: Reply<Submitted>) {
        // A transfer that is sent again may be refused for the nonce that it used itself.
        if let (Serials::Fresh { first, .. }, Reply::Ok(reply)) = (&serials, &reply) {
            let mut rejected = reply.rejected.iter().map(|entry| first + entry.index as u64);
            if let Some(serial) = rejected.find(|serial| self.replay.is_valid(*serial)) {
                self.complain(format!("node {node} rejected valid transfer {serial}"));
            }
        }
        let is_offer = match reply {
            Reply::Ok(_) => true,
            Reply::Error(error) => error.code == ErrorCode::MempoolFull,
            Reply::Lost(_) => false,
        };
        if is_offer && self.nodes[node].honest {
            let head = self.head_at(t);
            let offer = |serial| self.replay.offered(serial, node, t, head);
            match serials {
                Serials::Fresh { first, count } => (first..first + count as u64).for_each(offer),
                Serials::Again(serials) => serials.into_iter().for_each(offer),
            }
        }
    }

    fn event(&mut self, t: Time, node: Node, event: Event) {
        if self.run.scenario.model.is_some() {
            self.sightings.see(t, node, &event);
        }
        match event {
            Event::Proposal { block, .. } => {
                self.proposed.entry(block).or_insert(t);
            }
            Event::Final { height, block, state_root, .. } => {
                self.nodes[node].finals.push((t, height));
                self.finalized(t, node, height, (block, state_root));
            }
            Event::Abstain { reason, .. } => self.nodes[node].abstentions.push((t, reason)),
            Event::Vote { step, epoch, view, block, state_root, stages_ms, .. } => {
                let first_step = step == Vote::Notarize;
                if let (true, Some(block), Some(root)) = (first_step, block, state_root) {
                    self.proposed.entry(block).or_insert(t);
                    self.nodes[node].votes.entry(block).or_insert((t, root));
                    if !stages_ms.is_empty() {
                        self.nodes[node].stages.entry(block).or_insert(stages_ms);
                    }
                }
                let earlier = self.nodes[node].signed.entry((epoch, view, first_step));
                if *earlier.or_insert(block) != block {
                    self.complain(format!("node {node} signed twice in view {epoch}/{view}"));
                }
            }
        }
    }

    fn finalized(&mut self, t: Time, node: Node, height: u64, block: (Digest, Hash)) {
        if *self.finals.entry(height).or_insert(block) != block {
            self.complain(format!("a fork: node {node} has another block at height {height}"));
        }
        let (since, head) = self.heads.last().copied().unwrap_or_default();
        if height > head {
            self.heads.push((t.max(since), height));
        }
    }

    fn complain(&mut self, complaint: String) {
        if self.broken.len() < MAX_COMPLAINTS {
            self.broken.push(complaint);
        }
    }

    /// When measuring ended, or the present.
    pub fn horizon(&self) -> Time {
        self.finish.unwrap_or(self.latest)
    }

    /// The newest final height anywhere at `time`.
    pub fn head_at(&self, time: Time) -> u64 {
        let known = &self.heads[..self.heads.partition_point(|(since, _)| *since <= time)];
        known.last().map_or(0, |(_, height)| *height)
    }

    /// When `height` was first final anywhere.
    pub fn final_at(&self, height: u64) -> Option<Time> {
        Some(self.heads.get(self.heads.partition_point(|(_, head)| *head < height))?.0)
    }
}
