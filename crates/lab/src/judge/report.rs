//! Everything that is concluded from a record.

use serde::Serialize;

use super::{
    Facts,
    additions::{Addition, additions},
    gates::failed_gates,
    join::{Join, joins},
    limits::{self, Check, Measured},
    modelled::Modelled,
    promises::broken_promises,
    series::{Row, series},
    stats::max,
    uptime::{Cause, uptimes},
    window::{Slowdown, Upload, Window},
};
use crate::{
    links::Lateness,
    record::{Reply, Time, Timing},
    scenario::Action,
};

/// The load's first seconds are left out of every window that the scenario did not ask for.
const WARM_UP_S: Time = 5.0;

/// What `report.json` holds.
#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: String,
    /// If this is there, every figure of the report is modelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modelled: Option<Modelled>,
    pub passed: bool,
    /// Why not: what went wrong with the run, broken promises and limits that did not hold.
    pub failures: Vec<String>,
    pub conditions: Conditions,
    /// Of the slowest joiner, and only if every gate holds.
    pub time_to_duty_s: Option<f64>,
    pub failed_gates: Vec<String>,
    pub limits: Vec<Check>,
    pub checked: Checked,
    pub joins: Vec<Join>,
    pub additions: Vec<Addition>,
    /// The windows to which the limits apply.
    pub windows: Vec<Window>,
    /// The first join, and as long a time before it.
    pub before_join: Option<Window>,
    pub during_join: Option<Window>,
    pub slowdown: Option<Slowdown>,
    pub upload: Option<Upload>,
    /// For each node. It is written to a file of its own.
    #[serde(skip)]
    pub series: Vec<Vec<Row>>,
}

/// What a reader must know to compare the figures with others.
#[derive(Debug, Serialize)]
pub struct Conditions {
    pub validators: usize,
    pub followers: usize,
    pub accounts: u64,
    /// The middle of its range, if it is drawn.
    pub rate: u32,
    pub retain_blocks: u64,
    pub streak: usize,
    pub attached: bool,
    /// Of the last node, which is a joiner if there are any. 0 if the lab pinned nothing.
    pub cores_per_node: usize,
    pub emulated_links: bool,
    pub emulator_lateness: Option<Lateness>,
    /// Whether the time of a measured start was given to the lab beforehand, or seen in the API.
    pub planned_starts: bool,
    pub detected_starts: bool,
}

/// How much was checked, so that a run cannot pass by doing nothing.
#[derive(Debug, Serialize)]
pub struct Checked {
    pub blocks: u64,
    pub transfers: usize,
    pub answers: usize,
    pub votes: usize,
    pub audits: usize,
}

impl Report {
    pub fn of(facts: &Facts) -> Self {
        let joins = joins(facts, &uptimes(facts));
        let broken = broken_promises(facts);
        let failed_gates = failed_gates(facts, &joins, &broken);
        let around = around_first_join(facts, &joins);
        let slowdown = around.as_ref().and_then(|(before, during)| during.slowdown_from(before));
        let upload = around.as_ref().and_then(|(before, during)| during.upload_over(before));
        let (before_join, during_join) = around.unzip();
        let slowest = max(joins.iter().filter_map(|join| join.duty_s));
        let (additions, windows) = (additions(facts), windows(facts, &joins));
        let measured = Measured {
            joins: &joins,
            additions: &additions,
            windows: &windows,
            during_join: during_join.as_ref(),
            slowdown: slowdown.as_ref(),
            upload: upload.as_ref(),
        };
        let limits = limits::check(&facts.run.scenario.limits, &measured);

        let mut failures = [facts.failures.clone(), broken].concat();
        failures.extend(limits.iter().filter(|check| !check.holds).map(Check::to_string));
        if facts.run.scenario.limits.gates {
            failures.extend(failed_gates.iter().map(|gate| format!("gate: {gate}")));
        }
        Self {
            scenario: facts.run.name.clone(),
            seed: facts.run.seed.clone(),
            modelled: Modelled::of(facts),
            passed: failures.is_empty(),
            failures,
            conditions: Conditions::of(facts, &joins),
            time_to_duty_s: slowest.filter(|_| failed_gates.is_empty()),
            failed_gates,
            limits,
            checked: Checked::of(facts),
            joins,
            additions,
            windows,
            before_join,
            during_join,
            slowdown,
            upload,
            series: (0..facts.nodes.len()).map(|node| series(facts, node)).collect(),
        }
    }
}

impl Conditions {
    fn of(facts: &Facts, joins: &[Join]) -> Self {
        let (run, scenario) = (&facts.run, &facts.run.scenario);
        let any = |timing| joins.iter().any(|join| join.uptime.timing == timing);
        Self {
            validators: scenario.network.validators,
            followers: scenario.network.followers,
            accounts: run.accounts.accounts,
            rate: scenario.load.rate.mean() as u32,
            retain_blocks: scenario.network.retain_blocks,
            streak: scenario.watch.streak,
            attached: run.attached,
            cores_per_node: run.nodes.last().map_or(0, |node| node.cores.len()),
            emulated_links: !run.attached && scenario.links_needed().is_some(),
            emulator_lateness: facts.lateness,
            planned_starts: any(Timing::Planned),
            detected_starts: any(Timing::Detected),
        }
    }
}

impl Checked {
    fn of(facts: &Facts) -> Self {
        let queries = facts.nodes.iter().flat_map(|node| &node.queries);
        Self {
            blocks: facts.replay.height(),
            transfers: facts.replay.transfers().filter(|(_, height)| height.is_some()).count(),
            answers: queries.filter(|(_, query)| matches!(query.reply, Reply::Ok(_))).count(),
            votes: facts.nodes.iter().map(|node| node.votes.len()).sum(),
            audits: facts.nodes.iter().map(|node| node.audits.len()).sum(),
        }
    }
}

/// When the load has warmed up.
fn warm(facts: &Facts) -> Time {
    facts.heads.first().map_or(0.0, |(first, _)| first + WARM_UP_S)
}

/// The windows that the timeline names. Without any: from the last duty on, or else the whole run.
fn windows(facts: &Facts, joins: &[Join]) -> Vec<Window> {
    let marks: Vec<_> =
        facts.steps.iter().filter(|(_, done)| done.step.action == Action::Measure {}).collect();
    if marks.is_empty() {
        let on_duty = max(joins.iter().filter_map(Join::on_duty_at));
        let (name, from) = on_duty.map_or(("run", warm(facts)), |from| ("on duty", from));
        return Vec::from_iter(Window::of(facts, name, from, facts.horizon()));
    }
    let ends = marks.iter().skip(1).map(|(t, _)| *t).chain([facts.horizon()]);
    let named = marks.iter().zip(ends).filter_map(|((from, done), until)| {
        Window::of(facts, done.step.name.as_ref()?, *from, until)
    });
    named.collect()
}

/// The first join lasts until all of its nodes are complete, and at least a streak beyond duty.
/// If the load is younger than that, both windows are cut to its age.
fn around_first_join(facts: &Facts, joins: &[Join]) -> Option<(Window, Window)> {
    let first = &joins.iter().find(|join| join.uptime.cause == Cause::Start)?.uptime;
    let streak_s = facts.run.scenario.watch.streak as Time;
    let lengths = joins.iter().filter(|join| join.uptime.step == first.step).map(|join| {
        let done = join.complete_s.zip(join.duty_s).map(|(full, duty)| full.max(duty + streak_s));
        done.unwrap_or(Time::INFINITY)
    });
    let room = (first.from - warm(facts)).min(facts.horizon() - first.from);
    let length = max(lengths)?.min(room);
    Some((
        Window::of(facts, "before the join", first.from - length, first.from)?,
        Window::of(facts, "during the join", first.from, first.from + length)?,
    ))
}
