//! Plays a scenario's timeline, then closes the run: lets the last transfers become final, audits
//! the joiners, and fetches every block that anyone named.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, future::try_join_all, stream};
use rand_chacha::ChaCha8Rng;
use tokio::{
    signal::unix::{SignalKind, signal},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{attach::Outside, narrate, roster::Roster, wait};
use crate::{
    attack::{self, Flood},
    judge::{Progress, uptimes},
    lab::{Lab, eventually},
    load::Generator,
    local::Local,
    record::{Done, Entry, Time, Timing},
    scenario::{Action, Ending, Group, Junk, Launch, Milestone, Node, Step, Target, Wait},
    watch,
};

const CLOSING_PATIENCE: Duration = Duration::from_secs(60);
/// Every probe has ended by then.
const LAST_PROBES: Duration = Duration::from_millis(2100);
const READY_PATIENCE_S: Time = 30.0;
/// Longer than any aggregator's term.
const AGGREGATORS_PATIENCE_S: Time = 180.0;
const AUDITS_AT_ONCE: usize = 32;

/// Who does things to the nodes.
pub enum Stage {
    Local(Box<Local>),
    Outside(Outside),
}

pub struct Director<'a> {
    lab: Arc<Lab>,
    stage: &'a Stage,
    roster: Roster,
    rng: ChaCha8Rng,
    /// The step being played.
    index: usize,
    steps_recorded: usize,
}

impl<'a> Director<'a> {
    pub fn new(lab: Arc<Lab>, stage: &'a Stage) -> Self {
        let (roster, rng) = (Roster::new(&lab.scenario.network), lab.rng("timeline", 0));
        Self { lab, stage, roster, rng, index: 0, steps_recorded: 0 }
    }

    /// What goes wrong with the network goes into the record. An error is the lab's own.
    pub async fn run(mut self) -> Result<()> {
        let lab = self.lab.clone();
        let entries = self.roster.resolve(&lab.scenario.load.to, &mut self.rng)?;
        ensure!(!entries.is_empty(), "the load has no node to go to");
        let [mut interrupt, mut terminate] =
            [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        let mut stop = async || {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            Err(anyhow!("interrupted"))
        };
        if let Stage::Local(local) = self.stage {
            local.observe(&lab);
        }
        let mut while_measuring = watch::start(&lab);
        while_measuring.spawn(narrate::joins(lab.clone()));
        let load = Generator::start(&lab, &entries);

        let played = tokio::select! { played = self.play() => played, stopped = stop() => stopped };
        lab.recorder.note(Entry::Finish);
        drop(while_measuring);
        load.stop()?;
        let closed = match played {
            Ok(()) => {
                tokio::select! { closed = self.close() => closed, stopped = stop() => stopped }
            }
            failed => failed,
        };
        if let Err(error) = closed {
            lab.recorder.note(Entry::Failure { why: format!("{error:#}") });
            let _ = self.fetch_named_blocks(LAST_PROBES).await;
        }
        Ok(())
    }

    async fn play(&mut self) -> Result<()> {
        for step in self.lab.scenario.timeline.clone() {
            self.step(&step)
                .await
                .with_context(|| format!("step {} ({})", self.index, narrate::verb(&step)))?;
            self.index += 1;
        }
        Ok(())
    }

    async fn step(&mut self, step: &Step) -> Result<()> {
        let mut nodes = Vec::new();
        if let Some(who) = &step.who {
            nodes = self.resolve(who).await?;
            self.roster.remember(&nodes);
        }
        narrate::step(&self.lab, step, &nodes);
        let began = self.lab.now();
        match &step.action {
            Action::Wait(until) => {
                let planned = match self.stage {
                    Stage::Local(_) => None,
                    Stage::Outside(outside) => outside.next_planned(&self.lab, self.index),
                };
                wait::wait(&self.lab, until, &nodes, planned).await?;
            }
            Action::Audit {} => self.audit(&nodes).await?,
            Action::Reread {} => {
                try_join_all(nodes.iter().map(|node| watch::reread(&self.lab, *node))).await?;
            }
            Action::Restart(launch) => return self.restart(launch, nodes).await,
            Action::Junk(junk) => self.flood(*junk, &nodes).await?,
            Action::Surge { times } => *self.lab.surge.lock() = *times,
            Action::Burst { transfers } => self.lab.burst.store(*transfers, Relaxed),
            Action::Measure {} | Action::Probe {} => {}
            Action::AddValidator { via: Some(via) }
            | Action::RemoveValidator { via: Some(via), .. } => {
                self.await_ready(*via).await?;
                return self.act(step, nodes).await;
            }
            _ => return self.act(step, nodes).await,
        }
        self.record(began, Timing::Own, step, nodes, Vec::new());
        self.follow_uptimes().await
    }

    /// The record shows the steps that this one is made of.
    async fn restart(&mut self, launch: &Launch, nodes: Vec<Node>) -> Result<()> {
        let step = |action| Step { name: None, who: None, action };
        let working = Wait { until: Some(Milestone::Working), ..Wait::default() };
        for node in nodes {
            self.act(&step(Action::Kill { how: Ending::Clean }), vec![node]).await?;
            self.act(&step(Action::Start(launch.clone())), vec![node]).await?;
            wait::wait(&self.lab, &working, &[node], None).await?;
        }
        Ok(())
    }

    async fn flood(&self, junk: Junk, nodes: &[Node]) -> Result<()> {
        let Stage::Local(local) = self.stage else { bail!("only local nodes can be flooded") };
        let targets: Vec<_> =
            nodes.iter().map(|node| local.address(*node, junk.port)).collect::<Result<_>>()?;
        let lab = self.lab.clone();
        // On a thread of its own, so that it cannot delay the load or the watching.
        spawn_blocking(move || {
            let flood = Flood::new(junk, lab.chain_id, &lab.accounts.population);
            let span = Duration::from_secs_f64(junk.seconds);
            let _ = attack::runtime()?.block_on(async { timeout(span, flood.run(&targets)).await });
            let rate = flood.sent_mb() / junk.seconds;
            narrate::say(&lab, format_args!("sent {rate:.2} MB of junk a second"));
            Ok(())
        })
        .await?
    }

    /// A node that was started a moment ago cannot take a change of the set yet.
    async fn await_ready(&self, node: Node) -> Result<()> {
        let (watched, deadline) = (&self.lab.nodes[node], self.lab.now() + READY_PATIENCE_S);
        while !(watched.client.status().await.is_ok_and(|it| it.ready) && watched.up.load(Relaxed))
        {
            ensure!(self.lab.now() < deadline, "node {node} is not ready for a change of the set");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Has something done to the nodes.
    async fn act(&mut self, step: &Step, nodes: Vec<Node>) -> Result<()> {
        let others = match &step.action {
            Action::Partition { from: Some(from), .. } => self.resolve(from).await?,
            Action::Partition { from: None, .. } => {
                (0..self.lab.nodes.len()).filter(|node| !nodes.contains(node)).collect()
            }
            _ => Vec::new(),
        };
        self.roster.apply(&step.action, &nodes);
        let lab = self.lab.clone();
        match self.stage {
            Stage::Local(local) => {
                let began = lab.now();
                local.perform(&lab, &step.action, &nodes, &others, &mut self.rng)?;
                self.record(began, Timing::Own, step, nodes, others);
                self.follow_uptimes().await
            }
            Stage::Outside(outside) => {
                let mut happenings =
                    outside.expect(&lab, self.index, nodes).ready_chunks(lab.nodes.len());
                while let Some(together) = happenings.next().await {
                    for happened in together {
                        let (time, timing, nodes) = happened?;
                        self.record(time, timing, step, nodes, others.clone());
                    }
                    self.follow_uptimes().await?;
                }
                Ok(())
            }
        }
    }

    fn record(
        &mut self,
        time: Time,
        timing: Timing,
        step: &Step,
        nodes: Vec<Node>,
        others: Vec<Node>,
    ) {
        let lab = &self.lab;
        let done =
            Done { index: self.index, step: step.clone(), nodes, others, ended: lab.now(), timing };
        lab.recorder.note_at(time, Entry::Step(Box::new(done)));
        self.steps_recorded += 1;
    }

    /// From now on, watches closely just the nodes that the steps so far have left in an uptime period.
    async fn follow_uptimes(&self) -> Result<()> {
        let lab = &self.lab;
        let written = || lab.facts.read().steps.len() == self.steps_recorded;
        ensure!(eventually(CLOSING_PATIENCE, written).await, "the record is not being written");

        let open = uptimes(&lab.facts.read()).into_iter().filter(|uptime| uptime.until.is_none());
        let open: BTreeSet<Node> = open.map(|uptime| uptime.node).collect();
        for (node, watched) in lab.nodes.iter().enumerate() {
            let now = open.contains(&node);
            watched.measured.send_if_modified(|measured| std::mem::replace(measured, now) != now);
        }
        Ok(())
    }

    async fn resolve(&mut self, target: &Target) -> Result<Vec<Node>> {
        if target.names(Group::Leader) {
            self.roster.leader = self.leader().await;
        }
        if target.names(Group::Aggregators) {
            self.roster.aggregators = self.aggregators().await?;
        }
        self.roster.resolve(target, &mut self.rng)
    }

    /// Their number varies, so this waits for a moment at which a fault may take them all.
    async fn aggregators(&self) -> Result<Vec<Node>> {
        let deadline = self.lab.now() + AGGREGATORS_PATIENCE_S;
        let aggregates = async |node: Node| {
            let metrics = self.lab.nodes[node].client.metrics().await?;
            anyhow::Ok(metrics.contains("\nkestrel_poll_aggregator 1").then_some(node))
        };
        loop {
            let found = try_join_all(self.roster.running().into_iter().map(aggregates)).await?;
            let found: Vec<_> = found.into_iter().flatten().collect();
            if (1..=self.roster.faults()).contains(&found.len()) {
                narrate::say(&self.lab, format_args!("{} aggregate", narrate::list(&found)));
                return Ok(found);
            }
            ensure!(self.lab.now() < deadline, "{} validators aggregate polls", found.len());
            sleep(Duration::from_millis(500)).await;
        }
    }

    async fn leader(&self) -> Option<Node> {
        let Stage::Local(local) = self.stage else { return None };
        for node in self.roster.running() {
            let client = &self.lab.nodes[node].client;
            if let (Ok(sets), Ok(status)) = (client.validators().await, client.status().await)
                && let (true, Some(epoch), Some(view)) = (status.voting, status.epoch, status.view)
            {
                let key = sets.current.leader(epoch, view).mesh_key;
                return (0..self.lab.nodes.len())
                    .find(|node| local.mesh_key(*node).ok() == Some(key));
            }
        }
        None
    }

    async fn audit(&mut self, nodes: &[Node]) -> Result<()> {
        let lab = self.lab.clone();
        let ask = |nodes: Vec<Node>, isolated| {
            let lab = &lab;
            stream::iter(nodes)
                .for_each_concurrent(AUDITS_AT_ONCE, move |node| watch::audit(lab, node, isolated))
        };
        let part = |action| Step { name: None, who: None, action };
        match self.stage {
            Stage::Outside(_) => ask(nodes.to_vec(), false).await,
            Stage::Local(local) if local.has_links() => {
                let from = Some(Target::Group(Group::Everyone));
                self.act(&part(Action::Partition { from, one_way: false }), nodes.to_vec()).await?;
                ask(nodes.to_vec(), true).await;
                self.act(&part(Action::Heal {}), Vec::new()).await?;
            }
            // Loopback cannot be cut, so everyone else falls silent.
            Stage::Local(_) => {
                for &node in nodes {
                    let mut rest = self.roster.running();
                    rest.retain(|other| *other != node);
                    self.act(&part(Action::Pause {}), rest.clone()).await?;
                    ask(vec![node], true).await;
                    self.act(&part(Action::Resume {}), rest).await?;
                }
            }
        }
        Ok(())
    }

    async fn close(&mut self) -> Result<()> {
        let lab = self.lab.clone();
        // A model's seconds are dear, and its state has nothing to audit. What still waits is never final.
        if lab.scenario.model.is_some() {
            return self.fetch_named_blocks(CLOSING_PATIENCE).await;
        }
        let unsaved = || lab.pending.lock().values().filter(|sent| sent.valid).count();
        let (saved, ()) =
            tokio::join!(eventually(CLOSING_PATIENCE, || unsaved() == 0), sleep(LAST_PROBES));
        ensure!(saved, "{} valid transfers never became final", unsaved());

        let complete: Vec<Node> = {
            let facts = lab.facts.read();
            let open = uptimes(&facts).into_iter().filter(|uptime| uptime.until.is_none());
            open.filter(|uptime| Progress::of(&facts, uptime).complete().is_some())
                .map(|uptime| uptime.node)
                .collect()
        };
        if !complete.is_empty() {
            narrate::say(&lab, format_args!("audit {}", narrate::list(&complete)));
            self.audit(&complete).await?;
        }
        self.fetch_named_blocks(CLOSING_PATIENCE).await
    }

    async fn fetch_named_blocks(&self, patience: Duration) -> Result<()> {
        let head = self.lab.head.load(Relaxed);
        let fetched = || self.lab.fetched.load(Relaxed);
        let served = eventually(patience, || fetched() >= head).await;
        ensure!(served, "no node serves final block {}", fetched() + 1);
        Ok(())
    }
}
