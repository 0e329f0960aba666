//! A timeline that is fixed before the run: every target is a list of node numbers, and every step
//! has a time. The same scenario, size and seed give the same plan on any machine, so whoever runs
//! the nodes can carry it out while an attached lab follows it.

use std::fmt;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::{narrate, outages, roster::Roster, wait};
use crate::{
    lab,
    record::Time,
    scenario::{Action, Group, Node, Scenario, Step, Target},
};

pub struct Plan {
    steps: Vec<Planned>,
}

struct Planned {
    /// In seconds from the start, if no wait before it is for a node's progress.
    time: Option<Time>,
    step: Step,
    nodes: Vec<Node>,
}

impl Plan {
    pub fn draw(scenario: &Scenario, seed: &str) -> Result<Self> {
        let rng = &mut lab::rng(seed, "plan", 0);
        let (mut roster, mut time) = (Roster::new(&scenario.network), Some(0.0));
        let mut steps = Vec::new();
        for (index, step) in scenario.timeline.iter().enumerate() {
            let context = || format!("step {index} cannot be planned");
            for mut step in spell_out(step, &roster, rng).with_context(context)? {
                let mut nodes = Vec::new();
                if let Some(who) = &mut step.who {
                    nodes = resolve(who, &roster, rng).with_context(context)?;
                    *who = Target::of(&nodes);
                    roster.remember(&nodes);
                    roster.apply(&step.action, &nodes);
                }
                if let Action::Partition { from: Some(from), .. } = &mut step.action {
                    *from = Target::of(&resolve(from, &roster, rng).with_context(context)?);
                }
                let begins = time;
                if let Action::Wait(until) = &step.action {
                    time = time.filter(|_| !step.action.needs_nodes());
                    // A chain makes a block a second, so the time stands for the height.
                    time = time.map(|now| now + wait::expected_s(until, scenario, now as u64));
                }
                steps.push(Planned { time: begins, step, nodes });
            }
        }
        Ok(Self { steps })
    }

    pub fn timeline(&self) -> Vec<Step> {
        self.steps.iter().map(|planned| planned.step.clone()).collect()
    }

    /// For each step of the timeline that changes the nodes or the load, its time.
    pub fn times(&self) -> Result<Vec<Option<Time>>> {
        let time = |(index, planned): (usize, &Planned)| {
            let changes = planned.step.action.changes_the_run();
            ensure!(
                planned.time.is_some() || !changes,
                "step {index} has no time, since it follows a wait for a node's progress"
            );
            Ok(planned.time.filter(|_| changes))
        };
        self.steps.iter().enumerate().map(time).collect()
    }
}

fn spell_out(step: &Step, roster: &Roster, rng: &mut impl Rng) -> Result<Vec<Step>> {
    match (&step.action, &step.who) {
        (Action::Outages(outages), Some(who)) => {
            outages::steps(outages, &resolve(who, roster, rng)?, roster.faults(), rng)
        }
        _ => Ok(vec![step.clone()]),
    }
}

fn resolve(target: &Target, roster: &Roster, rng: &mut impl Rng) -> Result<Vec<Node>> {
    let unforeseeable = target.names(Group::Leader) || target.names(Group::Aggregators);
    ensure!(!unforeseeable, "only the running network knows its leader and its aggregators");
    roster.resolve(target, rng)
}

/// One line for each step that is done to nodes, with four fields between tabs: the seconds from
/// the start, the action, the nodes, and the arguments.
impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Planned { time, step, nodes } in &self.steps {
            let Some(time) = time.filter(|_| step.action.changes_the_run()) else { continue };
            let told = narrate::verb(step);
            let (action, settings) = told.split_once(' ').unwrap_or((&told, ""));
            let arguments = match &step.action {
                Action::Surge { .. } | Action::Burst { .. } => continue,
                _ if nodes.is_empty() && step.action.needs_nodes() => continue,
                Action::Start(launch) => launch.arguments().join(" "),
                _ => settings.to_owned(),
            };
            let nodes: Vec<_> = nodes.iter().map(Node::to_string).collect();
            writeln!(f, "{time:.2}\t{action}\t{}\t{arguments}", nodes.join(","))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(timeline: &str, seed: &str) -> Result<Plan> {
        Plan::draw(&toml::from_str(&format!("timeline = [{timeline}]"))?, seed)
    }

    #[test]
    fn a_plan_gives_each_action_its_time_nodes_and_arguments() {
        let timeline = "{ do = 'start', who = 'everyone', fill = false },
            { do = 'wait', height = 20 },
            { do = 'outages', who = 2, kinds = ['power_cut'], after_s = 1.5, away_s = 10 },
            { do = 'wait', who = 'same', until = 'duty' }";
        assert_eq!(
            plan(timeline, "").unwrap().to_string(),
            "0.00\tstart\t0,1,2,3\t--fill off\n21.50\tkill\t2\thow=power_cut\n31.50\tstart\t2\t\n"
        );
        let untimed = plan(&format!("{timeline}, {{ do = 'kill', who = 0 }}"), "").unwrap();
        assert!(untimed.times().is_err());
        assert!(plan("{ do = 'kill', who = 'leader' }", "").is_err());
    }

    #[test]
    fn the_seed_alone_decides_a_plan() {
        let timeline = "{ do = 'outages', who = 'everyone', groups = 5 }";
        let [first, again, other] = ["a", "a", "b"].map(|s| plan(timeline, s).unwrap().to_string());
        assert!(first == again && first != other);
    }
}
