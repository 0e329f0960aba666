//! Holds a network to the promises of progress once its faults have ended.

use std::time::Duration;

use futures::future::try_join_all;

use crate::{
    clients::{Client, RETRY_AFTER, Status},
    payers::Payers,
    record::{Breach, Step},
    scheduler::{now, sleep},
    world::World,
};

/// What `duty` allows after a halt or among liars.
const ON_DUTY_WITHIN: Duration = Duration::from_secs(15);
/// For the promises that name no time.
const EVENTUALLY: Duration = Duration::from_secs(120);
const AUDITED_ACCOUNTS: usize = 40;
/// A node serves a final block at once, so a power cut may take the newest few from its archive.
const UNSYNCED_BLOCKS: u64 = 3;

/// Waits until every node is on duty and has all data again, so many more blocks are final, and so is
/// every transfer that has been sent.
pub async fn recover(world: &World, payers: &Payers<'_>, blocks: u64) -> Result<(), Breach> {
    let (calm_since, height) = (now(), world.record.borrow().height());
    world.operator.log("all faults have ended");
    on_every_node(world, async |client| {
        let has_voted = || {
            let record = world.record.borrow();
            let mut votes = record.votes.iter().rev().take_while(|it| it.time > calm_since);
            votes.any(|it| it.node == client.node.index && it.what.step == Step::Notarize)
        };
        let is_on_duty = |it: &Status| it.ready && (it.role != "validator" || has_voted());
        if let Err(late) = await_status(client, "duty", ON_DUTY_WITHIN, is_on_duty).await {
            world.record.borrow_mut().breaches.push(late);
        }
        let has_gone_on = |it: &Status| is_on_duty(it) && it.height >= Some(height + blocks);
        await_status(client, "recovers", EVENTUALLY, has_gone_on).await?;
        await_status(client, "completes", EVENTUALLY, |it| {
            it.complete && it.durable != Some(false)
        })
        .await?;
        await_status(client, "saved", EVENTUALLY, |it| it.history_blocks_left == Some(0)).await
    })
    .await?;
    let none_waits =
        async || payers.pending_since(calm_since).map_or(Ok(()), |it| Err(format!("{it:?}")));
    within(EVENTUALLY, "transfers", none_waits).await
}

/// Reads every block from every node. Then each node, alone and after a power cut, must still have
/// them, and be complete.
pub async fn audit(world: &World) -> Result<(), Breach> {
    let height = world.record.borrow().height();
    world.operator.log("the audit begins");
    on_every_node(world, async |client| {
        for height in 1..=height {
            serves(client, height, EVENTUALLY).await?;
        }
        Ok(())
    })
    .await?;

    let all = Vec::from_iter(world.nodes.iter().map(|node| node.machine.host.address));
    let _isolation = world.network.partition([all.clone(), all]);
    on_every_node(world, async |client| {
        drop(client.node.cut_power());
        // A node cannot know of damage before it has met it, and then needs its peers.
        if world.record.borrow().has_damage(client.node.index) {
            return Ok(());
        }
        for height in 1..=height.saturating_sub(UNSYNCED_BLOCKS) {
            serves(client, height, ON_DUTY_WITHIN).await?;
        }
        let holds_all = |it: &Status| it.fill == 1.0 && (it.complete || it.opening);
        if await_status(client, "keeps-state", ON_DUTY_WITHIN, |it| it.complete).await.is_err() {
            // A node whose state has outlasted its block says `opening` until a peer shows that block.
            let height = client.status().await.and_then(|it| it.height).unwrap_or(0);
            let lacks_its_block = height > 0 && client.block(height).await.is_none();
            return await_status(client, "keeps-state", Duration::ZERO, |it| {
                lacks_its_block && holds_all(it)
            })
            .await;
        }
        for _ in 0..AUDITED_ACCOUNTS {
            let refusal = || format!("node {} refuses to answer alone", client.node.index);
            let answers = async || client.query(true).await.then_some(()).ok_or_else(refusal);
            within(ON_DUTY_WITHIN, "true-complete", answers).await?;
        }
        Ok(())
    })
    .await
}

async fn serves(client: Client<'_>, height: u64, limit: Duration) -> Result<(), Breach> {
    let lack = || format!("node {} lacks block {height}", client.node.index);
    within(limit, "saved", async || client.block(height).await.map(drop).ok_or_else(lack)).await
}

async fn on_every_node(
    world: &World,
    check: impl AsyncFn(Client<'_>) -> Result<(), Breach>,
) -> Result<(), Breach> {
    try_join_all(world.nodes.iter().map(|node| check(Client { world, node }))).await.map(drop)
}

async fn await_status(
    client: Client<'_>,
    promise: &'static str,
    limit: Duration,
    is_good: impl Fn(&Status) -> bool,
) -> Result<(), Breach> {
    let check = async || match client.status().await {
        Some(status) if is_good(&status) => Ok(()),
        Some(status) => Err(format!("node {} has {status:?}", client.node.index)),
        None => Err(format!("node {} gives no status", client.node.index)),
    };
    within(limit, promise, check).await
}

/// Tries until `check` holds. A try that begins after the limit does not count.
async fn within(
    limit: Duration,
    promise: &'static str,
    check: impl AsyncFn() -> Result<(), String>,
) -> Result<(), Breach> {
    let began = now();
    while let Err(lack) = check().await {
        sleep(RETRY_AFTER).await;
        if now() > began + limit {
            return Err(Breach {
                promise,
                evidence: format!("{limit:?} after {began:.1?}, {lack}"),
            });
        }
    }
    Ok(())
}
