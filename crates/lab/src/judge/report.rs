//! Everything that is concluded from a record.

use serde::Serialize;

use super::{
    Facts,
    facts::Said,
    join::{Audited, Join, joins},
    limits::{self, Check},
    stats::max,
    stint::{Cause, stints},
    window::{Slowdown, Upload, Window, block_rate},
};
use crate::{
    record::{Reply, Time, Timing},
    scenario::{Action, Node},
};

const MAX_MB_BEFORE_DUTY: f64 = 100.0;
const MIN_VOTES_ON_TIME: f64 = 0.99;
const MIN_BLOCKS_PER_S: f64 = 0.98;
/// The load's first seconds are left out of every window that the scenario did not ask for.
const WARM_UP_S: Time = 5.0;
/// Between the points of a node's series.
const SERIES_STEP_S: Time = 5.0;

#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: String,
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
    /// For each node, rows of time, CPU seconds, heap MB, state MB, MB sent and MB received.
    #[serde(skip)]
    pub series: Vec<Vec<[Option<f64>; 6]>>,
}

#[derive(Debug, Serialize)]
pub struct Conditions {
    pub validators: usize,
    pub followers: usize,
    pub accounts: u64,
    pub rate: u32,
    pub retain_blocks: u64,
    pub streak: usize,
    pub attached: bool,
    /// Of the last node, which is a joiner if there are any. 0 if the lab pinned nothing.
    pub cores_per_node: usize,
    pub emulated_links: bool,
    /// Whether the time of a measured start was given to the lab beforehand, or seen in the API.
    pub planned_starts: bool,
    pub detected_starts: bool,
}

#[derive(Debug, Serialize)]
pub struct Checked {
    pub blocks: u64,
    pub transfers: usize,
    pub answers: usize,
    pub votes: usize,
    pub audits: usize,
}

#[derive(Debug, Serialize)]
pub struct Addition {
    pub node: Node,
    /// From the command that added it.
    pub first_vote_s: Option<f64>,
    /// The final blocks of its first epoch that came before the first that it voted for.
    pub blocks_before_vote: Option<f64>,
}

impl Report {
    pub fn of(facts: &Facts) -> Self {
        let joins = joins(facts, &stints(facts));
        let broken = facts.broken_promises();
        let failed_gates = failed_gates(facts, &joins, &broken);
        let around = around_first_join(facts, &joins);
        let slowdown = around.as_ref().and_then(|(before, during)| during.slowdown_from(before));
        let upload = around.as_ref().and_then(|(before, during)| during.upload_over(before));
        let (before_join, during_join) = around.unzip();
        let slowest = max(joins.iter().filter_map(|join| join.duty_s));
        let mut report = Self {
            scenario: facts.run.name.clone(),
            seed: facts.run.seed.clone(),
            passed: false,
            failures: [facts.failures.clone(), broken].concat(),
            conditions: Conditions::of(facts, &joins),
            time_to_duty_s: slowest.filter(|_| failed_gates.is_empty()),
            failed_gates,
            limits: Vec::new(),
            checked: Checked::of(facts),
            additions: additions(facts),
            windows: windows(facts, &joins),
            before_join,
            during_join,
            slowdown,
            upload,
            series: (0..facts.nodes.len()).map(|node| series(facts, node)).collect(),
            joins,
        };
        let limits = &facts.run.scenario.limits;
        report.limits = limits::check(limits, &report);
        report
            .failures
            .extend(report.limits.iter().filter(|check| !check.holds).map(Check::to_string));
        if limits.gates {
            report.failures.extend(report.failed_gates.iter().map(|gate| format!("gate: {gate}")));
        }
        report.passed = report.failures.is_empty();
        report
    }
}

impl Conditions {
    fn of(facts: &Facts, joins: &[Join]) -> Self {
        let (run, scenario) = (&facts.run, &facts.run.scenario);
        let any = |timing| joins.iter().any(|join| join.stint.timing == timing);
        Self {
            validators: scenario.network.validators,
            followers: scenario.network.followers,
            accounts: run.accounts.accounts,
            rate: scenario.load.rate,
            retain_blocks: scenario.network.retain_blocks,
            streak: scenario.watch.streak,
            attached: run.attached,
            cores_per_node: run.nodes.last().map_or(0, |node| node.cores.len()),
            emulated_links: !run.attached && scenario.links_needed().is_some(),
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

fn failed_gates(facts: &Facts, joins: &[Join], broken: &[String]) -> Vec<String> {
    let mut failed = Vec::from_iter((!broken.is_empty()).then(|| "a promise is broken".to_owned()));
    for join in joins.iter().filter(|join| !join.cut_short) {
        let stint = &join.stint;
        let together = joins.iter().filter(|other| other.stint.step == stint.step);
        let rate = max(together.filter_map(Join::on_duty_at))
            .and_then(|from| block_rate(facts, from, stint.until.unwrap_or(facts.horizon())));
        // A stint that a fault ended leaves it to a later one to finish the fill.
        let must_complete = stint.fill && stint.until.is_none();
        let gates = [
            (join.duty_s.is_none(), "never came on duty"),
            (
                join.mb_before_duty.is_some_and(|mb| mb > MAX_MB_BEFORE_DUTY),
                "received over 100 MB before duty",
            ),
            (
                join.votes_on_time_while_incomplete.is_some_and(|share| share < MIN_VOTES_ON_TIME),
                "cast under 99% of its votes on time while incomplete",
            ),
            (
                must_complete && join.audit.is_none_or(|audit| audit == Audited::Failed),
                "did not become complete",
            ),
            (
                rate.is_some_and(|rate| rate < MIN_BLOCKS_PER_S),
                "was on duty on a chain of under 0.98 blocks a second",
            ),
        ];
        let unmet = gates.into_iter().filter(|(fails, _)| *fails);
        failed.extend(
            unmet.map(|(_, why)| format!("node {} (step {}) {why}", stint.node, stint.step)),
        );
    }
    failed
}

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
    let first = &joins.iter().find(|join| join.stint.cause == Cause::Start)?.stint;
    let streak_s = facts.run.scenario.watch.streak as Time;
    let lengths = joins.iter().filter(|join| join.stint.step == first.step).map(|join| {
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

fn additions(facts: &Facts) -> Vec<Addition> {
    let steps = facts.steps.iter().filter(|(_, done)| done.step.action == Action::AddValidator {});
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

fn series(facts: &Facts, node: Node) -> Vec<[Option<f64>; 6]> {
    let facts = &facts.nodes[node];
    let step = |time: Time| (time / SERIES_STEP_S) as u64;
    let row = |statuses: &[(Time, Said)]| {
        let (t, said) = statuses[0];
        let usage = facts.usage[..facts.usage.partition_point(|(at, _)| *at <= t)].last();
        let mb = |bytes: u64| bytes as f64 / 1e6;
        [
            Some(t),
            usage.map(|(_, usage)| usage.cpu_ms as f64 / 1000.0),
            usage.map(|(_, usage)| mb(usage.heap_bytes)),
            usage.map(|(_, usage)| mb(usage.state_bytes)),
            Some(mb(said.sent)),
            Some(mb(said.received)),
        ]
    };
    facts.statuses.chunk_by(|a, b| step(a.0) == step(b.0)).map(row).collect()
}
