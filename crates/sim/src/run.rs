//! One run, from the founding of its network to the verdict.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::{
    clients::{Client, parse},
    faults,
    judge::{Ledger, judge},
    payers::Payers,
    plan::{Plan, Step},
    population::FIRST_BALANCE,
    progress,
    record::Breach,
    scheduler::{now, simulate, sleep, unless},
    world::World,
};

/// A calm is measured from this time on, when the chain has begun.
const START_OF_CALM: Duration = Duration::from_secs(10);
/// For how long storms are repeated for a switch of protocol. That is ten tries or more.
const SWITCH_WITHIN: Duration = Duration::from_secs(600);

/// How a run went.
pub struct Verdict {
    /// The first breach of each promise. The run has passed if there is none.
    pub breaches: Vec<Breach>,
    nodes: usize,
    time: Duration,
    blocks: usize,
    bundles: usize,
    votes: usize,
    answers: usize,
    /// Blocks and syncs.
    in_calm: Option<[usize; 2]>,
    traffic_hash: u64,
}

/// Runs the `kestrel` in `folder` as `plan` says. With `prints_log`, every machine's output and every
/// fault go to standard error, which changes nothing in the run.
pub fn run(plan: Plan, folder: PathBuf, prints_log: bool) -> Result<Verdict> {
    simulate(plan.seed, async move {
        let world = &World::found(plan, folder, prints_log).await?;
        let payers = &Payers::new(world);
        let mut in_calm = None;
        let story = async {
            in_calm = calm(world).await;
            storms(world, payers).await
        };
        if let Some(Err(breach)) = unless(background(world, payers), story).await {
            world.record.borrow_mut().breaches.push(breach);
        }
        Ok(verdict(world, in_calm))
    })
}

/// The services and the clients, none of which ends.
async fn background(world: &World, payers: &Payers<'_>) {
    let mut tasks = FuturesUnordered::new();
    tasks.extend([payers.keep_paying().boxed_local(), payers.keep_reading_blocks().boxed_local()]);
    tasks.push(faults::switch_protocol(world).boxed_local());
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
    storms_until_switched(world, payers).await?;
    progress::audit(world).await
}

/// Repeats the last storm until a chain that began with protocol 2 has switched and a bundle is final.
async fn storms_until_switched(world: &World, payers: &Payers<'_>) -> Result<(), Breach> {
    if world.genesis["protocol"] != 2 || world.plan.calm.is_some() {
        return Ok(());
    }
    let (began, last) = (now(), world.plan.storms.last().into_iter().flatten());
    let mut steps: Vec<Step> = last.filter(|it| !it.fault.changes_the_set()).cloned().collect();
    while world.record.borrow().bundles() == 0 {
        if now() > began + SWITCH_WITHIN {
            let evidence = format!("{SWITCH_WITHIN:?} after {began:.1?}, no bundle is final");
            return Err(Breach { promise: "switches", evidence });
        }
        steps.iter_mut().for_each(|step| step.seed = step.seed.wrapping_add(1));
        faults::storm(world, payers, &steps).await;
        progress::recover(world, payers, 2).await?;
    }
    Ok(())
}

/// Returns how many blocks became final after the start, and how many syncs all nodes made meanwhile.
async fn calm(World { nodes, plan, record, .. }: &World) -> Option<[usize; 2]> {
    let calm = plan.calm.as_ref()?;
    for (node, delay) in nodes.iter().zip(calm.sync_delays.iter().cycle()) {
        node.machine.troubles.sync_delay.set(*delay);
    }
    let _down = Vec::from_iter(nodes.iter().rev().take(calm.down).map(|node| node.kill()));
    let counts =
        || [record.borrow().height() as usize, nodes.iter().map(|it| it.machine.syncs.get()).sum()];
    sleep(START_OF_CALM).await;
    let before = counts();
    sleep(calm.lasts).await;
    Some([0, 1].map(|index| counts()[index] - before[index]))
}

fn verdict(world: &World, in_calm: Option<[usize; 2]>) -> Verdict {
    let (plan, record, nodes) = (&world.plan, world.record.borrow(), world.nodes.len());
    let addresses = (0..plan.accounts).map(|index| world.population.address(index));
    let mut genesis = Ledger::new(addresses, FIRST_BALANCE, plan.fees);
    genesis.chain_id = parse(&world.genesis["chain_id"]);
    genesis.has_trailers = world.genesis["protocol"] == 3;
    Verdict {
        breaches: judge(&record, genesis, nodes - (nodes - 1) / 3),
        nodes,
        time: now(),
        blocks: record.blocks.len(),
        bundles: record.bundles(),
        votes: record.votes.len(),
        answers: record.answers.len(),
        in_calm,
        traffic_hash: world.network.traffic_hash(),
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { breaches, nodes, time, blocks, bundles, votes, answers, in_calm, traffic_hash } =
            self;
        let outcome = if breaches.is_empty() { "passed" } else { "FAILED" };
        write!(
            f,
            "{outcome}, {nodes} nodes, {} s, {blocks} blocks, {bundles} bundles, {votes} votes, ",
            time.as_secs()
        )?;
        write!(f, "{answers} answers, traffic {traffic_hash:016x}")?;
        if let Some([blocks, syncs]) = in_calm {
            write!(f, ", {blocks} calm blocks, {syncs} calm syncs")?;
        }
        breaches.iter().try_for_each(|it| write!(f, "\n  broke `{}`: {}", it.promise, it.evidence))
    }
}
