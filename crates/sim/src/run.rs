//! One run, from the founding of its network to the verdict.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{
    clients::Client,
    faults,
    judge::{Ledger, judge},
    payers::Payers,
    plan::Plan,
    population::FIRST_BALANCE,
    progress,
    record::Breach,
    scheduler::{now, simulate, unless},
    world::World,
};

/// How a run went.
pub struct Verdict {
    /// The first breach of each promise. The run has passed if there is none.
    pub breaches: Vec<Breach>,
    nodes: usize,
    time: Duration,
    blocks: usize,
    votes: usize,
    answers: usize,
    syncs: usize,
    traffic_hash: u64,
}

/// Runs the `kestrel` in `folder` as `plan` says. With `prints_log`, every machine's output and every
/// fault go to standard error, which changes nothing in the run.
pub fn run(plan: Plan, folder: PathBuf, prints_log: bool) -> Result<Verdict> {
    simulate(plan.seed, async move {
        let world = &World::found(plan, folder, prints_log).await?;
        let payers = &Payers::new(world);
        if let Some(Err(breach)) = unless(background(world, payers), storms(world, payers)).await {
            world.record.borrow_mut().breaches.push(breach);
        }
        Ok(verdict(world))
    })
}

/// The services and the clients, none of which ends.
async fn background(world: &World, payers: &Payers<'_>) {
    let mut tasks = FuturesUnordered::new();
    tasks.extend([payers.keep_paying().boxed_local(), payers.keep_reading_blocks().boxed_local()]);
    for node in &world.nodes {
        tasks.push(world.supervise(node).boxed_local());
        tasks.push(Client { world, node }.keep_listening().boxed_local());
        tasks.push(Client { world, node }.keep_asking().boxed_local());
    }
    tasks.count().await;
}

async fn storms(world: &World, payers: &Payers<'_>) -> Result<(), Breach> {
    for steps in &world.plan.storms {
        faults::storm(world, payers, steps).await;
        let changes_the_set = steps.iter().any(|step| step.fault.changes_the_set());
        let blocks = 2 + if changes_the_set { world.plan.epoch_blocks } else { 0 };
        progress::recover(world, payers, blocks).await?;
    }
    progress::audit(world).await
}

fn verdict(world: &World) -> Verdict {
    let (plan, record, nodes) = (&world.plan, world.record.borrow(), world.nodes.len());
    let addresses = (0..plan.accounts).map(|index| world.population.address(index));
    let genesis = Ledger::new(addresses, FIRST_BALANCE, plan.fees);
    Verdict {
        breaches: judge(&record, genesis, nodes - (nodes - 1) / 3),
        nodes,
        time: now(),
        blocks: record.blocks.len(),
        votes: record.votes.len(),
        answers: record.answers.len(),
        syncs: world.nodes.iter().map(|node| node.machine.syncs.get()).sum(),
        traffic_hash: world.network.traffic_hash(),
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { breaches, nodes, time, blocks, votes, answers, syncs, traffic_hash } = self;
        let outcome = if breaches.is_empty() { "passed" } else { "FAILED" };
        write!(
            f,
            "{outcome}, {nodes} nodes, {} s, {blocks} blocks, {votes} votes, ",
            time.as_secs()
        )?;
        write!(f, "{answers} answers, {syncs} syncs, traffic {traffic_hash:016x}")?;
        breaches.iter().try_for_each(|it| write!(f, "\n  broke `{}`: {}", it.promise, it.evidence))
    }
}
