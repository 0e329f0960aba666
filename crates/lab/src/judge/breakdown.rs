//! Where the time of a run's first join went, as tables in Markdown.

mod floor;
mod machines;
mod trace;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Display, Formatter},
    ops::Range,
};

use self::{
    floor::Floor,
    machines::Used,
    trace::{Spent, first_from},
};
pub use self::{machines::Machine, trace::Trace};
use super::{
    Facts, Progress, Report,
    duty::{ballot, judge_query},
    join::Join,
    stats::{NEVER_MS, Spread, mean},
    window::Window,
};
use crate::{record::Time, scenario::Node};

const NEVER: Time = Time::INFINITY;
/// How many of the last joiners, and of the last voters, get a row.
const MOST_NAMED: usize = 8;

pub struct Breakdown<'a> {
    facts: &'a Facts,
    report: &'a Report,
    traces: &'a [Trace],
    machines: &'a [Machine],
    lab: &'a Machine,
    /// Of the first join, the quickest first.
    joins: Vec<&'a Join>,
    /// From that join's start until 90% were on duty, or else to the end.
    most: Range<Time>,
}

impl<'a> Breakdown<'a> {
    /// `None` if nobody joined.
    pub fn of(
        facts: &'a Facts,
        report: &'a Report,
        traces: &'a [Trace],
        machines: &'a [Machine],
        lab: &'a Machine,
    ) -> Option<Self> {
        let first = &report.joins.iter().find(|join| join.uptime.blank)?.uptime;
        let mut joins =
            Vec::from_iter(report.joins.iter().filter(|it| it.uptime.step == first.step));
        joins.sort_by(|a, b| a.duty_s.unwrap_or(NEVER).total_cmp(&b.duty_s.unwrap_or(NEVER)));
        let [_, most, _] = ranks(joins.iter().map(|join| join.duty_s));
        let most = first.from..facts.horizon().min(first.from + most);
        Some(Self { facts, report, traces, machines, lab, joins, most })
    }

    fn used(&self, nodes: impl IntoIterator<Item = Node>, span: &Range<Time>) -> Used {
        Used::of(nodes.into_iter().map(|node| (&self.machines[node], span.clone())))
    }

    /// The joiners, or the others, that ran throughout `span`.
    fn group(&self, joiners: bool, span: &Range<Time>) -> Vec<Node> {
        let is_joiner = |node| self.joins.iter().any(|join| join.uptime.node == node);
        let ran = |node: Node| self.used([node], &(span.end - 0.5..span.end)).most_heap_mb > 0;
        (0..self.machines.len()).filter(|it| is_joiner(*it) == joiners && ran(*it)).collect()
    }

    fn heights(&self, span: &Range<Time>) -> Range<u64> {
        self.facts.head_at(span.start) + 1..self.facts.head_at(span.end) + 1
    }

    fn sizes(&self, span: &Range<Time>) -> impl Iterator<Item = f64> {
        let blocks = self.heights(span).filter_map(|height| self.facts.replay.block(height));
        blocks.map(|block| block.transfers as f64)
    }

    fn limits(&self, f: &mut Formatter) -> fmt::Result {
        let transfers = self.sizes(&self.most).fold(0.0, f64::max);
        let Some(floor) = Floor::of(&self.facts.run.scenario, transfers) else { return Ok(()) };
        let [_, _, duty] = ranks(self.joins.iter().map(|join| join.duty_s));
        let [_, _, complete] = ranks(self.joins.iter().map(|join| self.complete_s(join)));
        let payments = self.report.during_join.as_ref().and_then(|it| it.finality_ms);
        let [p50, p99] = payments.map_or([NEVER; 2], |it| [it.p50, it.p99]);
        let [p50, p99] = [p50, p99].map(|ms| if ms < NEVER_MS { ms / 1000.0 } else { NEVER });
        let row = |(name, took, limit): (String, Time, Time)| {
            let times = if took < NEVER { format!("{:.1}", took / limit) } else { String::new() };
            vec![name, seconds(took), seconds(limit), times]
        };
        let rows = [
            (format!("The last is on duty, among blocks of up to {transfers}"), duty, floor.duty),
            ("The last is complete (projected, if it was not)".into(), complete, floor.complete),
            ("A payment during the join, typical".into(), p50, floor.payment_p50),
            ("The slowest 1% of those".into(), p99, floor.payment_p99),
        ];
        table(f, "Beside the limit", ["", "Took, s", "Limit, s", "Times"], rows.map(row))
    }

    /// By a straight line through the share that it holds, if it did not get there.
    fn complete_s(&self, join: &Join) -> Option<Time> {
        let progress = Progress::of(self.facts, &join.uptime);
        let projected = (progress.end - join.uptime.from) / progress.fill();
        join.complete_s.or(projected.is_finite().then_some(projected))
    }

    fn phases(&self, f: &mut Formatter) -> fmt::Result {
        let traced = |join: &Join, times: fn(&Trace) -> &[Time]| {
            let from = join.uptime.from;
            Some(first_from(times(&self.traces[join.uptime.node]), from)? - from)
        };
        let holds = |join: &Join, share: f64| {
            let statuses = Progress::of(self.facts, &join.uptime).statuses;
            Some(statuses.iter().find(|(_, said)| said.fill >= share)?.0 - join.uptime.from)
        };
        let row = |name: &str, time: &dyn Fn(&Join) -> Option<Time>| {
            let times = ranks(self.joins.iter().map(|join| time(join))).map(seconds);
            let missing = self.joins.iter().filter(|join| time(join).is_none()).count();
            [&[name.to_owned()], &times[..], &[missing.to_string()]].concat()
        };
        let rows = [
            row("The API is open", &|join| traced(join, |it| &it.opened)),
            row("A proposal is seen", &|join| traced(join, |it| &it.proposals)),
            row("It has caught up", &|join| traced(join, |it| &it.caught_up)),
            row("The first answer", &|join| join.first_answer_s),
            row("The first vote", &|join| join.first_vote_s),
            row("Good answers from here on", &|join| join.answering_s),
            row("Votes on time from here on", &|join| join.voting_s),
            row("**On duty**", &|join| join.duty_s),
            row("It holds 1% of the state", &|join| holds(join, 0.01)),
            row("Complete (projected, if it was not)", &|join| self.complete_s(join)),
        ];
        let title = format!("The phases of {} joins, in seconds from the start", self.joins.len());
        table(f, &title, ["", "Half", "90%", "The last", "Never did"], rows)
    }

    fn requests(&self, window: &Window) -> Vec<(String, String)> {
        let (facts, span) = (self.facts, window.from..window.until);
        let proposed = |height| facts.proposed.get(&facts.finals.get(&height)?.0).copied();
        let waits = facts.replay.transfers().filter(|(due, _)| span.contains(due));
        let waits = waits.filter_map(|(due, height)| Some(1000.0 * (proposed(height?)? - due)));
        let in_lab = facts.replay.deliveries().filter(|(due, _)| span.contains(due));
        let in_lab =
            in_lab.map(|(due, offered)| offered.map_or(NEVER_MS, |at| 1000.0 * (at - due)));
        let each_block = |end: &dyn Fn(u64) -> Option<Time>| {
            let took = |height| Some(1000.0 * (end(height)? - proposed(height)?));
            spread(Spread::of(self.heights(&span).filter_map(took)))
        };
        let quorum = |height| Some(self.quorums_last(height)?.0);
        let sizes = Spread::of(self.sizes(&span));
        let mut rows = Vec::from_iter(
            [
                ("Seconds", format!("{:.0}", span.end - span.start)),
                ("Transfers a second", format!("{:.0}", window.transfers_per_s)),
                ("Blocks a second", format!("{:.2}", window.blocks_per_s)),
                ("The largest gap, s", seconds(window.largest_gap_s)),
                ("Transfers in a block", spread(sizes)),
                ("**A payment,** ms", spread(window.finality_ms)),
                ("until a node has answered it", spread(Spread::of(in_lab))),
                ("until its block is proposed", spread(Spread::of(waits))),
                ("A proposal, until a quorum has voted", each_block(&quorum)),
                ("until it is final", each_block(&|height| facts.final_at(height))),
                ("until the next is proposed", each_block(&|height| proposed(height + 1))),
            ]
            .map(|(name, cell)| (name.to_owned(), cell)),
        );
        for (group, joiners) in [("full validators", false), ("joiners", true)] {
            let nodes = self.group(joiners, &span);
            let probes = (nodes.iter().flat_map(|node| &facts.nodes[*node].queries))
                .filter(|(_, query)| query.purpose.is_probe() && span.contains(&query.asked));
            let probes = Vec::from_iter(probes.map(|(back, it)| judge_query(facts, *back, it)));
            let answered = probes.iter().filter(|it| it.answered);
            let took = Spread::of(answered.map(|it| 1000.0 * (it.back - it.at)));
            let good = mean(probes.iter().map(|it| it.good.into()));
            let ballots = |node| self.heights(&span).map(move |at| ballot(facts, node, at));
            let on_time =
                mean(nodes.iter().copied().flat_map(ballots).map(|it| it.on_time().into()));
            let votes = window.votes.iter().find(|votes| votes.group == group);
            let late = votes.iter().flat_map(|votes| &votes.late);
            let late = late.map(|(cause, late)| (cause.clone(), late.len() as f64));
            let shares = |it: Option<f64>| it.map_or("".into(), |it| format!("{:.1}", 100.0 * it));
            rows.extend([
                (format!("**A balance** from {group}, ms"), spread(took)),
                ("good, %".into(), shares(good)),
                (format!("**A vote** of {group}, ms"), spread(votes.map(|it| it.delay_ms))),
                ("on time, %".into(), shares(on_time)),
                ("late ones, by their longest stage".into(), largest(late.collect(), 0)),
            ]);
        }
        rows
    }

    fn waits(&self, f: &mut Formatter) -> fmt::Result {
        let mut all = Spent::new();
        for join in &self.joins {
            let until = join.on_duty_at().unwrap_or(NEVER).min(self.most.end);
            for (what, time) in self.traces[join.uptime.node].spent(&(join.uptime.from..until)) {
                *all.entry(what).or_default() += time / self.joins.len() as f64;
            }
        }
        let sum: f64 = all.values().sum();
        let row = |(what, time)| vec![what, seconds(time), format!("{:.0}", 100.0 * time / sum)];
        let title = "What a joiner's time went on, until its duty or that of 90%";
        table(f, title, ["", "Mean, s", "%"], all.into_iter().map(row))
    }

    fn resources(&self, f: &mut Formatter) -> fmt::Result {
        let windows = self.report.windows.iter().map(|it| (&*it.name, it.from..it.until));
        let mut columns = Vec::new();
        for (name, span) in [("**up to 90%**", self.most.clone())].into_iter().chain(windows) {
            for (group, joiners) in [("joiners", true), ("full", false)] {
                let nodes = self.group(joiners, &span);
                let used = self.used(nodes.iter().copied(), &span);
                if !used.is_empty() {
                    let traffic = nodes.iter().map(|node| self.traces[*node].traffic(&span));
                    columns.push((format!("{name}: {group}"), used, Vec::from_iter(traffic)));
                }
            }
        }
        let threads = BTreeSet::from_iter(columns.iter().flat_map(|(_, used, _)| used.threads()));
        let purposes = columns.iter().flat_map(|(_, _, traffic)| traffic).flatten();
        let purposes = purposes.filter(|(_, [a, b])| a + b >= 1.0).map(|(name, _)| *name);
        let purposes = BTreeSet::from_iter(purposes);
        let columns = columns.iter().map(|(name, used, traffic)| {
            let rows = used.rows().into_iter().map(|(name, it)| (name.into(), format!("{it:.1}")));
            let threads = threads.iter().map(|name| {
                let [ran, queued] =
                    ["ran", "queued"].map(|it| used.percent(&format!("{it} {name}")));
                (
                    format!("Threads `{name}`, % of cores: ran; queued"),
                    format!("{ran:.0}; {queued:.0}"),
                )
            });
            let purposes = purposes.iter().map(|name| {
                let way =
                    |way: usize| mean(traffic.iter().filter_map(|it| Some(it.get(name)?[way])));
                let [received, sent] = [0, 1].map(|it| way(it).unwrap_or(0.0));
                (format!("For `{name}`, MB/s: in; out"), format!("{received:.1}; {sent:.1}"))
            });
            (name.clone(), rows.chain(threads).chain(purposes).collect())
        });
        by_columns(f, "What the machines did, on average", columns.collect())
    }

    fn last_joiners(&self, f: &mut Formatter) -> fmt::Result {
        let row = |join: &&Join| {
            let (node, progress) = (join.uptime.node, Progress::of(self.facts, &join.uptime));
            let span = join.uptime.from..join.on_duty_at().unwrap_or(progress.end);
            let used = self.used([node], &span);
            let before = &progress.ballots[..progress.streak().unwrap_or(progress.ballots.len())];
            let late = before.iter().filter(|it| !it.on_time() && it.voted.is_some()).count();
            let absent = before.iter().filter(|it| it.voted.is_none()).count();
            let mut spent = self.traces[node].spent(&span);
            spent.remove("between votes");
            let times = [join.voting_s, join.answering_s].map(|it| seconds(it.unwrap_or(NEVER)));
            vec![
                node.to_string(),
                times.join("; "),
                format!("{late}; {absent}; {}", before.len() - late - absent),
                used.lost_and_idle(),
                format!("{:.0}", used.rate("in_kb")),
                largest(spent, 1),
            ]
        };
        let last = self.joins.len().div_ceil(10).clamp(3, MOST_NAMED);
        let median = self.joins.get((self.joins.len() - 1) / 2);
        let head = [
            "Node",
            "Voting; answering, s",
            "Votes before: late; none; on time",
            "Lost; idle, %",
            "In, MB/s",
            "Its seconds went on",
        ];
        let rows = self.joins.iter().rev().take(last).chain(median).map(row);
        table(f, "The last joiners, and then the median one", head, rows)
    }

    /// When a quorum had voted for the final block at `height`, and whose vote completed it.
    fn quorums_last(&self, height: u64) -> Option<(Time, Node)> {
        let validators = self.facts.run.scenario.network.validators;
        let vote = |node| Some((ballot(self.facts, node, height).voted?, node));
        let mut votes = Vec::from_iter((0..validators).filter_map(vote));
        votes.sort_by(|a, b| a.0.total_cmp(&b.0));
        votes.get(validators - (validators - 1) / 3 - 1).copied()
    }

    fn last_voters(&self, f: &mut Formatter) -> fmt::Result {
        let mut waits = BTreeMap::<Node, Vec<(u64, Range<Time>)>>::new();
        for height in self.heights(&self.run()) {
            let Some((voted, node)) = self.quorums_last(height) else { continue };
            let proposed = ballot(self.facts, node, height).proposed.unwrap_or(voted);
            waits.entry(node).or_default().push((height, proposed..voted));
        }
        let length = |waits: &[(u64, Range<Time>)]| -> Time {
            waits.iter().map(|(_, wait)| wait.end - wait.start).sum()
        };
        let mut waits = Vec::from_iter(waits);
        waits.sort_by(|a, b| length(&b.1).total_cmp(&length(&a.1)));
        let all = seconds(waits.iter().map(|(_, waits)| length(waits)).sum());
        let row = |(node, waits): &(Node, Vec<(u64, Range<Time>)>)| {
            let used = Used::of(waits.iter().map(|(_, it)| (&self.machines[*node], it.clone())));
            let mut spent = Spent::new();
            let blocks = waits.iter().map(|(height, _)| &self.facts.finals[height].0);
            let stages = blocks.filter_map(|block| self.facts.nodes[*node].stages.get(block));
            for (stage, ms) in stages.flat_map(|stages| &stages.0) {
                *spent.entry(stage.to_string()).or_default() += *ms as Time / 1000.0;
            }
            let (blocks, took) = (waits.len().to_string(), seconds(length(waits)));
            vec![node.to_string(), blocks, took, used.lost_and_idle(), largest(spent, 1)]
        };
        let title = format!("Whose vote completed a quorum, in {all} s of waiting for quorums");
        let head = ["Node", "Blocks", "Seconds", "Lost; idle meanwhile, %", "Its seconds went on"];
        table(f, &title, head, waits.iter().take(MOST_NAMED).map(row))
    }

    fn run(&self) -> Range<Time> {
        self.facts.heads.first().map_or(0.0, |(first, _)| *first)..self.facts.horizon()
    }

    fn processors(&self, f: &mut Formatter) -> fmt::Result {
        let mut kinds = BTreeMap::<&str, Vec<Used>>::new();
        let named = self.machines.iter().map(|machine| (&*machine.processor, machine));
        for (name, machine) in named.chain([("The lab's", self.lab)]) {
            let used = Some(Used::of([(machine, self.run())])).filter(|it| !it.is_empty());
            used.into_iter().for_each(|used| kinds.entry(name).or_default().push(used));
        }
        let row = |(name, all): (&str, Vec<Used>)| {
            let shares = |name| ranks(all.iter().map(|used| Some(used.percent(name))));
            let shares = |name| shares(name).map(|it| format!("{it:.0}")).join("; ");
            vec![name.into(), all.len().to_string(), shares("lost"), shares("busy")]
        };
        let head = ["Processor", "Machines", "Lost, %: median; 90%; most", "Busy, the same"];
        table(f, "The machines, over the whole run", head, kinds.into_iter().map(row))
    }

    /// A line for each machine.
    pub fn csv(&self) -> String {
        let line = |(node, machine): (Node, &Machine)| {
            let used = Used::of([(machine, self.run())]);
            let [lost, busy] = ["lost", "busy"].map(|name| used.percent(name));
            let join = self.joins.iter().find(|join| join.uptime.node == node);
            let duty = join.map_or(String::new(), |join| seconds(join.duty_s.unwrap_or(NEVER)));
            format!("{node},{},{lost:.1},{busy:.1},{duty}\n", machine.processor.replace(',', " "))
        };
        let lines = self.machines.iter().enumerate().map(line);
        "node,processor,lost_percent,busy_percent,duty_s\n".to_owned() + &String::from_iter(lines)
    }
}

impl Display for Breakdown<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.limits(f)?;
        self.phases(f)?;
        let windows = self.report.windows.iter().chain(&self.report.during_join);
        let columns = windows.map(|window| (window.name.clone(), self.requests(window)));
        by_columns(f, "Requests: the typical one; the slowest 1%", columns.collect())?;
        self.waits(f)?;
        self.resources(f)?;
        self.last_joiners(f)?;
        self.last_voters(f)?;
        self.processors(f)
    }
}

/// The values that half, 90% and all do not exceed.
fn ranks(values: impl Iterator<Item = Option<f64>>) -> [f64; 3] {
    let mut values = Vec::from_iter(values.map(|value| value.unwrap_or(NEVER)));
    values.sort_by(f64::total_cmp);
    [50, 90, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1])
}

fn seconds(time: Time) -> String {
    match time {
        NEVER => "never".into(),
        100.0.. => format!("{time:.0}"),
        _ => format!("{time:.2}"),
    }
}

fn spread(spread: Option<Spread>) -> String {
    let figure = |it: f64| if it == NEVER_MS { "never".into() } else { format!("{it:.0}") };
    spread.map_or(String::new(), |it| format!("{}; {}", figure(it.p50), figure(it.p99)))
}

/// The three largest parts.
fn largest(parts: Spent, decimals: usize) -> String {
    let mut parts = Vec::from_iter(parts);
    parts.sort_by(|a, b| b.1.total_cmp(&a.1));
    let parts = parts.iter().take(3).map(|(name, amount)| format!("{name} {amount:.decimals$}"));
    Vec::from_iter(parts).join(", ")
}

fn table(
    f: &mut Formatter,
    title: &str,
    head: impl IntoIterator<Item = impl ToString>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> fmt::Result {
    let head = Vec::from_iter(head.into_iter().map(|it| it.to_string()));
    writeln!(f, "### {title}\n\n| {} |\n|---|{}", head.join(" | "), "--:|".repeat(head.len() - 1))?;
    rows.into_iter().try_for_each(|row| writeln!(f, "| {} |", row.join(" | ")))?;
    writeln!(f)
}

/// Each column has a name, and the same named cells.
fn by_columns(
    f: &mut Formatter,
    title: &str,
    columns: Vec<(String, Vec<(String, String)>)>,
) -> fmt::Result {
    let Some((_, first)) = columns.first() else { return Ok(()) };
    let row = |(index, (name, _)): (usize, &(String, String))| {
        let cells = columns.iter().map(|(_, cells)| &cells[index].1);
        [name].into_iter().chain(cells).cloned().collect()
    };
    let head = [""].into_iter().chain(columns.iter().map(|(name, _)| &**name));
    table(f, title, head, first.iter().enumerate().map(row))
}
