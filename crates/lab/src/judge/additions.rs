//! How soon a validator votes once it has been added to the set.

use serde::Serialize;

use super::Facts;
use crate::{
    record::Time,
    scenario::{Action, Node},
};

#[derive(Debug, Serialize)]
pub struct Addition {
    pub node: Node,
    /// From the command that added it.
    pub first_vote_s: Option<f64>,
    /// The final blocks of its first epoch that came before the first that it voted for.
    pub blocks_before_vote: Option<f64>,
}

/// One for each node of each `add_validator` step.
pub fn additions(facts: &Facts) -> Vec<Addition> {
    let steps = facts
        .steps
        .iter()
        .filter(|(_, done)| matches!(done.step.action, Action::AddValidator { .. }));
    let added = steps.flat_map(|(t, done)| done.nodes.iter().map(move |node| (*t, *node)));
    let addition = |(t, node): (Time, Node)| {
        let waits = facts.nodes[node].votes.values().map(|(voted, _)| voted - t);
        let first_vote_s = waits.filter(|wait| *wait >= 0.0).reduce(f64::min);
        let voted = |block| facts.nodes[node].votes.get(block).is_some_and(|(at, _)| *at >= t);
        let first = facts.finals.iter().find(|(_, (block, _))| voted(block));
        let epoch_blocks = facts.run.genesis["epoch_blocks"].as_u64();
        let before = first.zip(epoch_blocks).and_then(|((height, _), n)| height.checked_rem(n));
        Addition { node, first_vote_s, blocks_before_vote: before.map(|blocks| blocks as f64) }
    };
    added.map(addition).collect()
}
