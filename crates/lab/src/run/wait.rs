//! The timeline's waits. They ask the judge, so a milestone means here what it means in the report.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::narrate;
use crate::{
    judge::{Facts, Progress, Uptime, uptimes},
    lab::Lab,
    record::Time,
    scenario::{Action, Milestone, Node, Scenario, Wait},
};

const DEFAULT_TIMEOUT_S: Time = 240.0;
/// A wait for a new block should end well before the next proposal.
const POLL: Duration = Duration::from_millis(50);
/// Enough for the first versions to have been pruned.
const BLOCKS_PAST_WINDOW: u64 = 5;

/// Ends early at `planned`, when something is done from outside whether the lab is ready or not.
pub async fn wait(lab: &Lab, wait: &Wait, nodes: &[Node], planned: Option<Time>) -> Result<()> {
    let (began, head) = (lab.now(), || lab.head.load(Relaxed));
    let (height, seconds) = (height(wait, &lab.scenario, head()), wait.seconds.unwrap_or(0.0));
    let expected = expected_s(wait, &lab.scenario, head());
    let deadline = began + expected + wait.timeout_s.unwrap_or(DEFAULT_TIMEOUT_S);

    for node in nodes.iter().filter(|_| wait.ready) {
        while let Err(reason) = lab.nodes[*node].client.ready().await {
            ensure!(lab.now() < deadline, "node {node} is not ready: {reason}");
            sleep(POLL).await;
        }
    }
    if wait.history {
        try_join_all(nodes.iter().map(|node| history(lab, *node, deadline))).await?;
    }
    for node in nodes.iter().filter(|_| wait.protocol.is_some()) {
        while lab.nodes[*node].client.status().await.ok().map(|it| it.protocol) != wait.protocol {
            ensure!(
                lab.now() < deadline,
                "node {node} is not at that protocol by height {}",
                head()
            );
            sleep(POLL).await;
        }
    }
    for node in nodes.iter().filter(|_| wait.merging) {
        while !has_merged(&lab.facts.read(), *node) {
            ensure!(lab.facts.read().failures.is_empty(), "given up");
            ensure!(lab.now() < deadline, "node {node} has not merged by height {}", head());
            sleep(POLL).await;
        }
    }
    let is_for_nodes = wait.until.is_some() || wait.fill.is_some() || wait.repaired;
    let mut behind = if is_for_nodes { nodes.to_vec() } else { vec![] };
    loop {
        {
            let facts = lab.facts.read();
            ensure!(facts.failures.is_empty(), "given up");
            let uptimes = uptimes(&facts);
            while behind.pop_if(|node| has_reached(&facts, &uptimes, *node, wait)).is_some() {}
        }
        let now = lab.now();
        if behind.is_empty() && head() >= height && now >= began + seconds {
            return Ok(());
        }
        if planned.is_some_and(|planned| now + POLL.as_secs_f64() >= planned) {
            ensure!(!wait.required, "the next planned step came first, at height {}", head());
            if now + 1.0 < began + expected || !behind.is_empty() {
                narrate::say(lab, format_args!("the wait is cut short by the next planned step"));
            }
            return Ok(());
        }
        let laggard =
            behind.last().map_or(String::new(), |node| format!(", waiting for node {node}"));
        ensure!(now < deadline, "timed out at height {}{laggard}", head());
        sleep(POLL).await;
    }
}

/// How long the wait's seconds and blocks should take, if it begins at the final height `head`.
pub fn expected_s(wait: &Wait, scenario: &Scenario, head: u64) -> Time {
    wait.seconds.unwrap_or(0.0).max(height(wait, scenario, head).saturating_sub(head) as Time)
}

fn height(wait: &Wait, scenario: &Scenario, head: u64) -> u64 {
    let heights = [
        wait.height,
        wait.blocks.map(|blocks| head + blocks),
        wait.pruning.then_some(scenario.network.retain_blocks + BLOCKS_PAST_WINDOW),
    ];
    heights.into_iter().flatten().max().unwrap_or(0)
}

/// Asks a node for every block so far, newest first as it fetches them, until it has them all.
async fn history(lab: &Lab, node: Node, deadline: Time) -> Result<()> {
    let finals = lab.facts.read().finals.clone();
    for (height, (digest, _)) in finals.into_iter().rev() {
        let block = loop {
            match lab.nodes[node].client.held_block(height).await {
                Ok(block) => break block,
                Err(error) => ensure!(
                    error.is_retryable() && lab.now() < deadline,
                    "node {node} does not serve block {height}: {error}"
                ),
            }
            sleep(POLL).await;
        };
        ensure!(block.digest() == digest, "node {node} serves another block {height}");
    }
    Ok(())
}

fn has_merged(facts: &Facts, node: Node) -> bool {
    facts.nodes[node].usage.last().is_some_and(|(_, usage)| usage.merged_bytes > 0)
}

/// Whether a node has had holes since it last started. A roll mends them with no byte for the fill,
/// and the fill can mend a few between two statuses, so either sign counts.
fn has_lacked_state(facts: &Facts, node: Node) -> bool {
    let start = (facts.steps.iter())
        .rfind(|(_, it)| matches!(it.step.action, Action::Start(_)) && it.nodes.contains(&node));
    let started = start.map_or(0.0, |(at, _)| *at);
    let mut since = facts.nodes[node].statuses.iter().rev().take_while(|(at, _)| *at >= started);
    since.any(|(_, said)| said.has_holes || said.filled > 0)
}

fn has_reached(facts: &Facts, uptimes: &[Uptime], node: Node, wait: &Wait) -> bool {
    let open = uptimes.iter().rfind(|uptime| uptime.node == node && uptime.until.is_none());
    let Some(progress) = open.map(|uptime| Progress::of(facts, uptime)) else {
        // A node that has run since the chain began has no uptime period, and only says if it is complete.
        let said =
            facts.nodes[node].statuses.last().filter(|_| wait.until == Some(Milestone::Complete));
        return uptimes.iter().all(|it| it.node != node) && said.is_some_and(|(_, it)| it.complete);
    };
    wait.fill.is_none_or(|share| progress.fill() >= share)
        && (!wait.repaired || (has_lacked_state(facts, node) && progress.complete().is_some()))
        && wait.until.is_none_or(|milestone| match milestone {
            Milestone::Working => progress.is_working(),
            Milestone::Duty => progress.duty().is_some(),
            Milestone::Complete => progress.complete().is_some(),
        })
}
