//! Steps that someone else carries out. An attached lab touches nodes only through their API, so
//! it must be told when a step happens, or see it happen.

use std::{str::FromStr, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, future::LocalBoxFuture, stream::FuturesUnordered};
use tokio::time::sleep_until;

use crate::{
    lab::{Lab, eventually},
    record::{Time, Timing},
    scenario::{Action, Node, Scenario},
};

const PATIENCE: Duration = Duration::from_secs(900);

/// `STEP=TIME`: a step's name, and a Unix time.
#[derive(Clone)]
pub struct Planned(String, f64);

impl FromStr for Planned {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, time) = text.split_once('=').context("expected STEP=TIME")?;
        Ok(Self(name.to_owned(), time.parse()?))
    }
}

pub struct Outside {
    /// For each step of the timeline, its Unix time if that was given.
    times: Vec<Option<f64>>,
}

/// When something happened, how that is known, and to whom.
type Happened = (Time, Timing, Vec<Node>);

impl Outside {
    /// Each of the `named` steps gets its time on top of the `times` of a plan, if there is one.
    pub fn new(
        scenario: &Scenario,
        mut times: Vec<Option<f64>>,
        named: &[Planned],
    ) -> Result<Self> {
        times.resize(scenario.timeline.len(), None);
        for Planned(name, time) in named {
            let index = scenario.timeline.iter().position(|step| step.name.as_ref() == Some(name));
            times[index.with_context(|| format!("--at: no step is named `{name}`"))?] = Some(*time);
        }
        for (index, step) in scenario.timeline.iter().enumerate() {
            let invisible = matches!(
                step.action,
                Action::Pause {}
                    | Action::Resume {}
                    | Action::Partition { .. }
                    | Action::Loss { .. }
                    | Action::Heal {}
                    | Action::AddValidator { .. }
                    | Action::RemoveValidator { .. }
                    | Action::ReplaceGovernors {}
                    | Action::SwitchProtocol { .. }
            );
            if invisible && times[index].is_none() {
                bail!("step {index} cannot be seen from here: give its time with --start or --at");
            }
        }
        Ok(Self { times })
    }

    fn time(&self, lab: &Lab, index: usize) -> Option<Time> {
        Some(self.times[index]? - lab.recorder.clock.unix_s)
    }

    /// The time of the first planned step after this one.
    pub fn next_planned(&self, lab: &Lab, index: usize) -> Option<Time> {
        (index..self.times.len()).find_map(|index| self.time(lab, index))
    }

    /// Yields the step as it happens. A start or a detected kill comes node by node.
    pub fn expect<'a>(
        &self,
        lab: &'a Lab,
        index: usize,
        nodes: Vec<Node>,
    ) -> FuturesUnordered<LocalBoxFuture<'a, Result<Happened>>> {
        let each = |happens: &dyn Fn(Node) -> _| nodes.iter().map(|node| happens(*node)).collect();
        match (self.time(lab, index), &lab.scenario.timeline[index].action) {
            (Some(time), Action::Start(_)) => each(&|node| start(lab, node, time).boxed_local()),
            (None, Action::Start(_)) => each(&|node| detect(lab, node, true).boxed_local()),
            (None, Action::Kill { .. }) => each(&|node| detect(lab, node, false).boxed_local()),
            // What is done to a stopped node's disk needs no exact time.
            (time, _) => {
                let time = time.unwrap_or(lab.now());
                let arrives = sleep_until(lab.recorder.clock.instant(time).into());
                let happens = arrives.map(move |()| Ok((time, Timing::Planned, nodes)));
                FuturesUnordered::from_iter([happens.boxed_local()])
            }
        }
    }
}

/// A node that is up before its time must not be credited with a later start.
async fn start(lab: &Lab, node: Node, planned: Time) -> Result<Happened> {
    sleep_until(lab.recorder.clock.instant(planned).into()).await;
    let watched = &lab.nodes[node];
    let last_down = *watched.last_down.lock();
    Ok(if watched.up.load(Relaxed) && last_down < planned {
        (last_down, Timing::Detected, vec![node])
    } else {
        (planned, Timing::Planned, vec![node])
    })
}

/// A start is dated to the last attempt that found no API. That leaves out the milliseconds from
/// the launch to the open port, and adds up to a round trip and the pause between attempts.
async fn detect(lab: &Lab, node: Node, up: bool) -> Result<Happened> {
    let watched = &lab.nodes[node];
    let seen = eventually(PATIENCE, || watched.up.load(Relaxed) == up).await;
    ensure!(seen, "node {node} was not {}", if up { "started" } else { "stopped" });
    Ok((*watched.last_down.lock(), Timing::Detected, vec![node]))
}
