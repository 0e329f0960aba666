//! Where the time of votes went, and why those that were not on time were not.

use std::collections::BTreeMap;

use kestrel_client::{Stage, Stages};
use serde::Serialize;

use super::{Facts, duty::ballot, stats::Spread};
use crate::{record::Time, scenario::Node};

/// The cause of a late vote that spent longest outside its node: between the first sight of the
/// proposal anywhere and the node's own, or on its way to the lab.
const ANNOUNCEMENT: &str = "announcement";

/// The votes of a group of nodes on the final blocks of a window. A leader's own is left out.
#[derive(Debug, Serialize)]
pub struct Votes {
    pub group: &'static str,
    pub cast: usize,
    pub delay_ms: Spread,
    pub stages_ms: BTreeMap<Stage, Spread>,
    /// By the stage that took longest.
    pub late: BTreeMap<String, Vec<Late>>,
}

/// A vote that came after its deadline.
#[derive(Debug, Serialize)]
pub struct Late {
    pub node: Node,
    pub height: u64,
    pub transfers: usize,
    pub delay_ms: u64,
    pub stages_ms: Stages,
}

impl Votes {
    /// One for the validators that began with the state, and one for the joiners.
    pub fn of(facts: &Facts, from: Time, until: Time) -> Vec<Self> {
        let network = &facts.run.scenario.network;
        let (joiners, full): (Vec<_>, Vec<_>) =
            (0..network.validators).partition(|node| network.joiners().contains(node));
        let groups = [("full validators", full), ("joiners", joiners)].into_iter();
        groups.filter_map(|(group, nodes)| Self::by(facts, group, &nodes, from, until)).collect()
    }

    fn by(
        facts: &Facts,
        group: &'static str,
        nodes: &[Node],
        from: Time,
        until: Time,
    ) -> Option<Self> {
        let (mut cast, mut late) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for height in facts.head_at(from) + 1..=facts.head_at(until) {
            for &node in nodes {
                let ballot = ballot(facts, node, height);
                let block = facts.finals.get(&height);
                let stages = block.and_then(|(block, _)| facts.nodes[node].stages.get(block));
                let Some((delay_s, stages)) = ballot.delay_s().zip(stages) else { continue };
                let delay_ms = (1000.0 * delay_s) as u64;
                cast.push((delay_ms, stages));
                if !ballot.on_time() {
                    let transfers = facts.replay.block(height).map_or(0, |block| block.transfers);
                    let vote =
                        Late { node, height, transfers, delay_ms, stages_ms: stages.clone() };
                    late.entry(cause(delay_ms, stages)).or_default().push(vote);
                }
            }
        }
        let spread = |stage| {
            let each = cast.iter().map(|(_, stages)| *stages.0.get(&stage).unwrap_or(&0) as f64);
            Some((stage, Spread::of(each)?))
        };
        Some(Self {
            group,
            cast: cast.len(),
            delay_ms: Spread::of(cast.iter().map(|(delay_ms, _)| *delay_ms as f64))?,
            stages_ms: Stage::ALL.into_iter().filter_map(spread).collect(),
            late,
        })
    }
}

fn cause(delay_ms: u64, stages: &Stages) -> String {
    let outside = delay_ms.saturating_sub(stages.total_ms());
    let longest = stages.longest().filter(|(_, ms)| *ms >= outside);
    longest.map_or(ANNOUNCEMENT.to_owned(), |(stage, _)| stage.to_string())
}
