//! The figures of each uptime period.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use serde::Serialize;

use super::{
    Facts, Progress, Uptime,
    duty::{Ballot, ballot},
    facts::Said,
    stats::{NEVER_MS, Spread, between, growth, mean, ratio},
    uptime::{Cause, halts},
};
use crate::{
    record::{Purpose, Time},
    scenario::Action,
};

/// An uptime period that a fault ends before a streak and this much more is not expected to reach duty.
const GRACE_S: Time = 15.0;

/// Times are in seconds from the uptime period's beginning.
#[derive(Debug, Serialize)]
pub struct Join {
    #[serde(flatten)]
    pub uptime: Uptime,
    /// Whether the next fault came too soon to tell if it was on duty.
    pub cut_short: bool,
    pub next_block_s: Option<f64>,
    pub first_vote_s: Option<f64>,
    pub first_answer_s: Option<f64>,
    /// To the first of a streak of on-time votes.
    pub voting_s: Option<f64>,
    /// To the first of a span of good answers.
    pub answering_s: Option<f64>,
    /// The later of the two, whether or not the gates hold.
    pub duty_s: Option<f64>,
    /// The same from the end of any halt that came before duty could be shown. Without duty it is
    /// the rest of the uptime period, or nothing if the next fault came too soon to tell.
    pub duty_with_quorum_s: Option<f64>,
    /// To the first status that warns of `slow_link`.
    pub slow_link_s: Option<f64>,
    pub mb_before_duty: Option<f64>,
    /// Final heights from its streak on, or all if it had none.
    pub heights: usize,
    pub votes_on_time: Option<f64>,
    pub votes_on_time_while_incomplete: Option<f64>,
    pub missed_heights: Vec<u64>,
    pub abstentions: BTreeMap<String, usize>,
    /// From the proposal's first sight, for the votes that were cast.
    pub vote_delay_ms: Option<Spread>,
    pub full_nodes_vote_delay_ms: Option<Spread>,
    /// Once answering.
    pub probes_good: Option<f64>,
    /// Once answering and while incomplete. An answer that is not good counts as never.
    pub cold_query_ms: Option<Spread>,
    /// Of the cold queries on top of the probes, once answering.
    pub cold_queries_good: Option<f64>,
    /// How often its final height leapt over blocks, once it was on duty.
    pub jumps: usize,
    /// Whether it was complete when it was last seen, and has kept its disk.
    pub was_complete: bool,
    pub complete_s: Option<f64>,
    /// The same over that of the same node when it was blank, unless it is blank now.
    pub complete_over_blank: Option<f64>,
    pub audit: Option<Audited>,
    pub fill_mb: f64,
    /// From its start until it was complete, or else to its end.
    pub fill_mb_per_s: Option<f64>,
    /// The longest that it was incomplete and held no more, from the last start of any node on.
    pub fill_pause_s: Option<f64>,
    /// The most that a blank node's time left was off, as a share of the time that it then took.
    pub time_left_error: Option<f64>,
    /// What a fill that was interrupted took beyond the first undisturbed one, as a share of it.
    pub fetched_twice: Option<f64>,
    /// What it took to be complete again, as a share of the first undisturbed fill.
    pub refill: Option<f64>,
}

/// How a claim to be complete stood up to an audit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Audited {
    Passed,
    /// It answered everything, but was not cut off.
    PassedConnected,
    Failed,
}

pub fn joins(facts: &Facts, uptimes: &[Uptime]) -> Vec<Join> {
    let halts = halts(facts);
    let mut joins: Vec<_> = uptimes.iter().map(|uptime| Join::of(facts, uptime, &halts)).collect();
    compare_fills(&mut joins);
    compare_with_blank(&mut joins);
    joins
}

impl Join {
    fn of(facts: &Facts, uptime: &Uptime, halts: &[Range<Time>]) -> Self {
        let progress = Progress::of(facts, uptime);
        let since = |time: Option<Time>| time.map(|time| time - uptime.from);
        let (duty, answering, complete) =
            (progress.duty(), progress.answering(), progress.complete());
        let incomplete = |time: Time| complete.is_none_or(|complete| time < complete);

        let ballots = &progress.ballots[progress.streak().unwrap_or(0)..];
        let on_time = |ballot: &Ballot| f64::from(ballot.on_time());
        let while_incomplete =
            ballots.iter().filter(|ballot| ballot.proposed.is_none_or(incomplete));
        let full_nodes = (0..facts.run.scenario.network.joiners().start)
            .filter(|node| *node != uptime.node)
            .flat_map(|node| ballots.iter().map(move |own| ballot(facts, node, own.height)));

        let began = answering.or(progress.first_answer()).unwrap_or(uptime.from);
        let queries = || progress.queries.iter().filter(move |query| query.at >= began);
        let probes = queries().filter(|query| query.purpose.is_probe());
        let flood = queries().filter(|query| query.purpose == Purpose::Flood);
        let cold = queries()
            .filter(|q| matches!(q.purpose, Purpose::Cold | Purpose::Flood) && incomplete(q.at))
            .map(|query| if query.good { 1000.0 * (query.back - query.at) } else { NEVER_MS });

        let mut abstentions = BTreeMap::new();
        for (_, reason) in between(&facts.nodes[uptime.node].abstentions, uptime.from, progress.end)
        {
            *abstentions.entry(reason.clone()).or_default() += 1;
        }
        let finals = between(&facts.nodes[uptime.node].finals, duty.unwrap_or(began), progress.end);
        let earlier = between(&facts.nodes[uptime.node].statuses, 0.0, uptime.from);
        let filled_until = complete.unwrap_or(progress.end);
        let fill_mb = megabytes(&progress, filled_until, |said| said.filled);
        let needed_s = facts.run.scenario.watch.streak as Time + GRACE_S;
        Self {
            uptime: uptime.clone(),
            cut_short: duty.is_none()
                && since(uptime.until).is_some_and(|lasted| lasted < needed_s),
            next_block_s: since(facts.final_at(facts.head_at(uptime.from) + 1)),
            first_vote_s: since(progress.first_vote()),
            first_answer_s: since(progress.first_answer()),
            voting_s: since(progress.voting()),
            answering_s: since(answering),
            duty_s: since(duty),
            duty_with_quorum_s: duty_with_quorum(facts, &progress, halts),
            slow_link_s: since(progress.statuses.iter().find(|it| it.1.slow_link).map(|it| it.0)),
            mb_before_duty: duty.map(|duty| megabytes(&progress, duty, |said| said.received)),
            heights: ballots.len(),
            votes_on_time: mean(ballots.iter().map(on_time)),
            votes_on_time_while_incomplete: mean(while_incomplete.map(on_time)),
            missed_heights: ballots.iter().filter(|b| !b.on_time()).map(|b| b.height).collect(),
            abstentions,
            vote_delay_ms: delays(ballots.iter().copied()),
            full_nodes_vote_delay_ms: delays(full_nodes),
            probes_good: mean(probes.map(|probe| f64::from(probe.good))),
            cold_query_ms: Spread::of(cold),
            cold_queries_good: mean(flood.map(|query| f64::from(query.good))),
            jumps: finals.windows(2).filter(|pair| pair[1].1 > pair[0].1 + 1).count(),
            was_complete: !uptime.blank && earlier.last().is_some_and(|(_, said)| said.complete),
            complete_s: since(complete),
            complete_over_blank: None,
            audit: complete.and_then(|complete| audit(facts, uptime, complete)),
            fill_mb,
            fill_mb_per_s: ratio(fill_mb, filled_until - uptime.from),
            fill_pause_s: fill_pause(facts, &progress),
            time_left_error: time_left_error(&progress),
            fetched_twice: None,
            refill: None,
        }
    }

    /// How much later its votes are than the full nodes', at one point of their spreads.
    pub fn vote_lag_ms(&self, at: fn(Spread) -> f64) -> Option<f64> {
        Some(at(self.vote_delay_ms?) - at(self.full_nodes_vote_delay_ms?))
    }

    pub fn on_duty_at(&self) -> Option<Time> {
        Some(self.uptime.from + self.duty_s?)
    }
}

fn duty_with_quorum(facts: &Facts, progress: &Progress, halts: &[Range<Time>]) -> Option<f64> {
    let needed = facts.run.scenario.watch.streak as Time + GRACE_S;
    // While leaders are away a streak of votes takes longer than its seconds.
    let could_show = |from: Time, until: Time| {
        until - from >= needed && (facts.head_at(until) - facts.head_at(from)) as Time >= needed
    };
    let duty = progress.duty();
    let (mut from, until) = (progress.uptime.from, duty.unwrap_or(progress.end));
    for halt in halts.iter().filter(|halt| halt.start < until) {
        if halt.end > from && !could_show(from, halt.start) {
            from = halt.end.min(until);
        }
    }
    let told = duty.is_some() || progress.uptime.until.is_none() || could_show(from, until);
    told.then_some(until - from)
}

fn delays(ballots: impl Iterator<Item = Ballot>) -> Option<Spread> {
    Spread::of(ballots.filter_map(|ballot| Some(1000.0 * ballot.delay_s()?)))
}

/// A counter's growth in the uptime period up to the first status at or after `time`: never too little.
fn megabytes(progress: &Progress, time: Time, counter: impl Fn(&Said) -> u64) -> f64 {
    let before = progress.statuses.partition_point(|(at, _)| *at < time);
    let statuses = progress.statuses.get(..=before).unwrap_or(progress.statuses);
    let first = statuses.first().filter(|_| progress.uptime.cause == Cause::Start);
    (first.map_or(0, |(_, said)| counter(said)) as f64 + growth(statuses, counter)) / 1e6
}

fn fill_pause(facts: &Facts, progress: &Progress) -> Option<f64> {
    let mut steps = facts.steps.iter();
    let (from, _) = steps.rfind(|(_, done)| matches!(done.step.action, Action::Start(_)))?;
    let statuses = between(progress.statuses, *from, progress.end);
    // Blocks reveal a little state too, so a fill moves only if it also receives something.
    let moves = statuses.windows(2).filter(|pair| {
        let (before, after) = (pair[0].1, pair[1].1);
        after.complete || (after.fill > before.fill && after.filled > before.filled)
    });
    let mut times = vec![*from];
    times.extend(moves.map(|pair| pair[1].0).chain([statuses.last()?.0]));
    times.windows(2).map(|pair| pair[1] - pair[0]).reduce(f64::max).filter(|_| progress.uptime.fill)
}

/// From a tenth done on. In the last tenth of the time a second's pause would be all of what is
/// left, so an error there is measured against that tenth. No estimate counts as all wrong.
fn time_left_error(progress: &Progress) -> Option<f64> {
    let complete = progress.complete().filter(|_| progress.uptime.blank)?;
    let least = (complete - progress.uptime.from) / 10.0;
    let judged = progress.statuses.iter().filter(|(_, said)| (0.1..1.0).contains(&said.fill));
    let error = |(at, said): &(Time, Said)| {
        let truth = complete - at;
        said.seconds_left.map_or(1.0, |said| (said - truth).abs() / truth.max(least))
    };
    judged.filter(|(at, _)| *at < complete).map(error).reduce(f64::max)
}

/// The first audit after the claim, unless the node was restarted in between.
fn audit(facts: &Facts, uptime: &Uptime, complete: Time) -> Option<Audited> {
    let audit = facts.nodes[uptime.node].audits.iter().find(|audit| audit.began >= complete)?;
    let restarted = facts.steps.iter().any(|(t, done)| {
        matches!(done.step.action, Action::Start(_))
            && done.nodes.contains(&uptime.node)
            && (complete..audit.began).contains(t)
    });
    (!restarted).then_some(match (audit.answered_all, audit.cut_off) {
        (false, _) => Audited::Failed,
        (true, true) => Audited::Passed,
        (true, false) => Audited::PassedConnected,
    })
}

fn compare_with_blank(joins: &mut [Join]) {
    let blank = joins.iter().filter(|join| join.uptime.blank);
    let blank: HashMap<_, _> = blank.map(|join| (join.uptime.node, join.complete_s)).collect();
    for join in joins.iter_mut().filter(|join| !join.uptime.blank) {
        let times = join.complete_s.zip(blank.get(&join.uptime.node).copied().flatten());
        join.complete_over_blank = times.and_then(|(returning, blank)| ratio(returning, blank));
    }
}

/// Sets later fills against the first that ran undisturbed from blank to complete.
fn compare_fills(joins: &mut [Join]) {
    let undisturbed = joins.iter().find(|join| join.uptime.blank && join.complete_s.is_some());
    let Some(reference) = undisturbed.map(|join| join.fill_mb) else { return };
    // For each node with a fill under way: whether it began blank, and what it has taken so far.
    let mut under_way = HashMap::new();
    for join in joins.iter_mut().filter(|join| join.uptime.cause != Cause::Probe) {
        let earlier = under_way.remove(&join.uptime.node).filter(|_| !join.uptime.blank);
        let (blank, taken) = earlier.unwrap_or((join.uptime.blank, 0.0));
        let taken = taken + join.fill_mb;
        if join.complete_s.is_none() {
            under_way.insert(join.uptime.node, (blank, taken));
        } else if !blank {
            join.refill = ratio(taken, reference);
        } else if earlier.is_some() {
            join.fetched_twice = ratio(taken - reference, reference);
        }
    }
}
