//! What the timeline has done to each node so far, and so which nodes a target means now.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rand::{Rng, seq::IteratorRandom};

use crate::scenario::{Action, Group, Network, Node, Target};

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Unborn,
    Running,
    Paused,
    Killed,
}

pub struct Roster {
    network: Network,
    lives: Vec<Life>,
    validators: BTreeSet<Node>,
    liars: BTreeSet<Node>,
    /// The nodes of the last step that named any.
    same: Vec<Node>,
    /// Only the network knows this, so the caller looks it up before a step that needs it.
    pub leader: Option<Node>,
    /// The same.
    pub aggregators: Vec<Node>,
}

impl Roster {
    pub fn new(network: &Network) -> Self {
        Self {
            lives: vec![Life::Unborn; network.nodes()],
            validators: (0..network.validators).collect(),
            network: network.clone(),
            liars: BTreeSet::new(),
            same: Vec::new(),
            leader: None,
            aggregators: Vec::new(),
        }
    }

    /// The target's nodes, in order and each once.
    pub fn resolve(&self, target: &Target, rng: &mut impl Rng) -> Result<Vec<Node>> {
        let mut nodes = match target {
            Target::Node(node) => {
                ensure!(*node < self.lives.len(), "there is no node {node}");
                vec![*node]
            }
            Target::Group(group) => self.group(*group, rng)?,
            Target::Union(targets) => {
                let parts = targets.iter().map(|target| self.resolve(target, rng));
                parts.collect::<Result<Vec<_>>>()?.concat()
            }
            Target::Part(part) => {
                let mut nodes = self.resolve(&part.of, rng)?;
                if let Some(except) = &part.except {
                    let except = self.resolve(except, rng)?;
                    nodes.retain(|node| !except.contains(node));
                }
                let share = part.share.map_or(1.0, |share| share.draw(rng));
                let count = part.count.unwrap_or((share * nodes.len() as f64).ceil() as usize);
                let spare =
                    nodes.len().checked_sub(count).context("the target has too few nodes")?;
                if part.random {
                    nodes.into_iter().sample(rng, count)
                } else {
                    nodes.split_off(spare)
                }
            }
        };
        nodes.sort_unstable();
        nodes.dedup();
        Ok(nodes)
    }

    fn group(&self, group: Group, rng: &mut impl Rng) -> Result<Vec<Node>> {
        let everyone = 0..self.lives.len();
        let joiners = self.network.joiners();
        Ok(match group {
            Group::Everyone => everyone.collect(),
            Group::Validators => self.validators.iter().copied().collect(),
            Group::Followers => everyone.filter(|node| !self.validators.contains(node)).collect(),
            Group::Joiners => joiners.collect(),
            Group::Full => (0..joiners.start).collect(),
            Group::Leader => vec![self.leader.context("no node says who leads")?],
            Group::Third => self.third(&[], rng),
            Group::Aggregators => self.third(&self.aggregators, rng),
            Group::Any => self.running().into_iter().sample(rng, 1),
            Group::Running => self.running(),
            Group::Honest => {
                self.running().into_iter().filter(|node| !self.liars.contains(node)).collect()
            }
            Group::Killed => self.living(Life::Killed),
            Group::Paused => self.living(Life::Paused),
            Group::Same => self.same.clone(),
        })
    }

    /// How many validators may be faulty.
    pub fn faults(&self) -> usize {
        self.validators.len().saturating_sub(1) / 3
    }

    /// That many: the `chosen`, and running validators that are no joiners.
    fn third(&self, chosen: &[Node], rng: &mut impl Rng) -> Vec<Node> {
        let joiners = self.network.joiners();
        let able = |node: &Node| {
            self.validators.contains(node) && !joiners.contains(node) && !chosen.contains(node)
        };
        let others = self.running().into_iter().filter(able);
        [chosen, &others.sample(rng, self.faults().saturating_sub(chosen.len()))].concat()
    }

    pub fn running(&self) -> Vec<Node> {
        self.living(Life::Running)
    }

    fn living(&self, life: Life) -> Vec<Node> {
        (0..self.lives.len()).filter(|node| self.lives[*node] == life).collect()
    }

    pub fn remember(&mut self, nodes: &[Node]) {
        self.same = nodes.to_vec();
    }

    /// Notes that `action` was done to `nodes`.
    pub fn apply(&mut self, action: &Action, nodes: &[Node]) {
        for &node in nodes {
            match action {
                Action::Start(launch) => {
                    self.lives[node] = Life::Running;
                    self.liars.remove(&node);
                    self.liars.extend((!launch.misbehave.is_empty()).then_some(node));
                }
                Action::Resume {} => self.lives[node] = Life::Running,
                Action::Pause {} => self.lives[node] = Life::Paused,
                Action::Kill { .. } => self.lives[node] = Life::Killed,
                Action::AddValidator { .. } => drop(self.validators.insert(node)),
                Action::RemoveValidator { .. } => drop(self.validators.remove(&node)),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::scenario::{Ending, Launch};

    fn resolve(roster: &Roster, target: &str) -> Result<Vec<Node>> {
        let target = Target::deserialize(target.parse::<toml::Value>()?)?;
        roster.resolve(&target, &mut rand::rng())
    }

    #[test]
    fn targets_follow_what_was_done() {
        let mut roster =
            Roster::new(&Network { validators: 7, blank: 1, followers: 1, ..Network::default() });
        roster.apply(&Action::Start(Launch::default()), &[0, 1, 2, 6, 7]);
        roster.apply(&Action::Kill { how: Ending::Crash }, &[1]);
        assert_eq!(resolve(&roster, "'joiners'").unwrap(), [6, 7]);
        assert_eq!(resolve(&roster, "['killed', 0, 1]").unwrap(), [0, 1]);
        assert_eq!(resolve(&roster, "'third'").unwrap(), [0, 2]);
        roster.aggregators = vec![0, 6];
        assert_eq!(resolve(&roster, "'aggregators'").unwrap(), [0, 6]);
        assert_eq!(resolve(&roster, "{ of = 'full', except = 5, count = 2 }").unwrap(), [3, 4]);
        assert!(resolve(&roster, "{ of = 'killed', count = 2 }").is_err());
        assert!(resolve(&roster, "8").is_err());
        roster.apply(&Action::AddValidator { via: None }, &[7]);
        assert!(resolve(&roster, "'followers'").unwrap().is_empty());
    }
}
