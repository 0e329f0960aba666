//! How the chain and the nodes fared in a span of time.

use std::collections::HashMap;

use serde::Serialize;

use super::{
    Facts,
    backlog::blocks_filled,
    cost::{Cost, Rates},
    duty::{ballot, judge_query},
    modelled::Work,
    stats::{NEVER_MS, Spread, between, max, mean, ratio},
    views::forwarded,
    votes::Votes,
};
use crate::{
    record::{Purpose, Reply, Time},
    scenario::{Action, Node},
};

/// How long a node that was started or resumed may refuse. The limit on duty covers that time.
const WAKING_S: Time = 5.0;
/// There is a backlog while a final block leaves more than so many seconds of the load waiting.
const USUAL_WAIT_S: Time = 1.5;

#[derive(Debug, Serialize)]
pub struct Window {
    pub name: String,
    pub from: Time,
    pub until: Time,
    pub blocks_per_s: f64,
    pub largest_gap_s: f64,
    /// In the blocks that became final in the window.
    pub transfers_per_s: f64,
    /// The same, as a share of those that fell due in it.
    pub finalized: Option<f64>,
    /// From due to final, for the transfers that fell due in it.
    pub finality_ms: Option<Spread>,
    /// How much longer each of them waited than is usual for its second. See [`overtaken`].
    pub overtaken_ms: Option<Spread>,
    /// The share of queries that got no answer from honest nodes that were up.
    pub refused: Option<f64>,
    /// The shares of votes on time and of good answers, of the nodes that no fault has touched.
    pub untouched_votes_on_time: Option<f64>,
    pub untouched_answers_good: Option<f64>,
    /// The most that a node other than a joiner sent, over their mean.
    pub busiest_server: Option<f64>,
    /// If it begins with a backlog.
    pub drain: Option<Drain>,
    /// What the blocks that left a backlog held, as a share of what they could have.
    pub blocks_filled: Option<f64>,
    /// In a modelled run, the copies that were sent to leaders for each final transfer.
    pub copies: Option<f64>,
    pub work: Option<Work>,
    pub votes: Vec<Votes>,
    pub nodes: Vec<Cost>,
}

/// What became of a backlog.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Drain {
    /// The transfers that were waiting after the window's first block.
    pub backlog: usize,
    /// From the window's start. `None` if the backlog outlasts it.
    pub seconds: Option<f64>,
    /// In the blocks that left a backlog, after the first.
    pub transfers_per_s: f64,
}

/// How much worse one window is than another, as a share.
#[derive(Debug, Serialize)]
pub struct Slowdown {
    pub block_rate: f64,
    pub finality_p50: f64,
    pub finality_p99: f64,
}

/// What the nodes that were there before a join sent during it, over what they sent before.
#[derive(Debug, Serialize)]
pub struct Upload {
    /// Of all of them together.
    pub mean: f64,
    /// The most that one sent, over the most that one had sent.
    pub busiest: f64,
    /// The greatest growth of one node. A validator that seldom relays starts from next to nothing.
    pub worst: f64,
}

impl Window {
    pub fn of(facts: &Facts, name: &str, from: Time, until: Time) -> Option<Self> {
        let blocks_per_s = block_rate(facts, from, until)?;
        let finals = between(&facts.heads, from, until).iter().map(|(time, _)| *time);
        let edges: Vec<Time> = [from].into_iter().chain(finals).chain([until]).collect();
        let heights = facts.head_at(from) + 1..=facts.head_at(until);
        let blocks = heights.clone().filter_map(|height| facts.replay.block(height));
        let transfers = blocks.map(|block| block.transfers).sum::<usize>() as f64;
        let waits: Vec<(Time, f64)> = (facts.replay.transfers())
            .filter(|(due, _)| (from..until).contains(due))
            .map(|(due, height)| {
                let at = height.and_then(|height| facts.final_at(height));
                (due, at.map_or(NEVER_MS, |at| 1000.0 * (at - due)))
            })
            .collect();

        let untouched = untouched(facts, until);
        let voters = untouched.iter().filter(|node| **node < facts.run.scenario.network.validators);
        let ballots = voters.flat_map(|node| heights.clone().map(|at| ballot(facts, *node, at)));
        let answers = (untouched.iter().flat_map(|node| &facts.nodes[*node].queries))
            .filter(|(_, query)| query.purpose.is_probe() && (from..until).contains(&query.asked))
            .map(|(back, query)| judge_query(facts, *back, query));

        let rates = Rates { blocks: blocks_per_s, transfers: transfers / (until - from) };
        let cost = |node| Cost::of(facts, node, from, until, rates);
        let nodes: Vec<Cost> = (0..facts.nodes.len()).filter_map(cost).collect();
        let joiners = facts.run.scenario.network.joiners();
        let served =
            || nodes.iter().filter(|cost| !joiners.contains(&cost.node)).map(|c| c.sent_mb);
        Some(Self {
            name: name.to_owned(),
            from,
            until,
            blocks_per_s,
            largest_gap_s: max(edges.windows(2).map(|pair| pair[1] - pair[0]))?,
            transfers_per_s: rates.transfers,
            finalized: ratio(transfers, waits.len() as f64),
            finality_ms: Spread::of(waits.iter().map(|(_, wait)| *wait)),
            overtaken_ms: overtaken(&waits),
            refused: refused(facts, from, until),
            untouched_votes_on_time: mean(ballots.map(|ballot| ballot.on_time().into())),
            untouched_answers_good: mean(answers.map(|answer| answer.good.into())),
            busiest_server: max(served()).zip(mean(served())).and_then(|(a, b)| ratio(a, b)),
            drain: Drain::of(facts, from, until),
            blocks_filled: blocks_filled(facts, heights),
            copies: facts
                .run
                .scenario
                .model
                .as_ref()
                .and_then(|_| ratio(forwarded(facts, from, until), transfers)),
            work: Work::of(facts, from, until),
            votes: Votes::of(facts, from, until),
            nodes,
        })
    }

    /// The largest of one figure over the nodes.
    pub fn worst(&self, figure: impl Fn(&Cost) -> Option<f64>) -> Option<f64> {
        max(self.nodes.iter().filter_map(figure))
    }

    pub fn upload_over(&self, before: &Self) -> Option<Upload> {
        let pair = |old: &Cost| {
            let new = self.nodes.iter().find(|new| new.node == old.node)?;
            new.upload_mb_s.zip(old.upload_mb_s)
        };
        let (new, old): (Vec<_>, Vec<_>) = before.nodes.iter().filter_map(pair).unzip();
        Some(Upload {
            mean: ratio(new.iter().sum(), old.iter().sum())?,
            worst: max(new.iter().zip(&old).filter_map(|(new, old)| ratio(*new, *old)))?,
            busiest: ratio(max(new)?, max(old)?)?,
        })
    }

    pub fn slowdown_from(&self, before: &Self) -> Option<Slowdown> {
        let (old, new) = (before.finality_ms?, self.finality_ms?);
        Some(Slowdown {
            block_rate: 1.0 - ratio(self.blocks_per_s, before.blocks_per_s)?,
            finality_p50: ratio(new.p50, old.p50)? - 1.0,
            finality_p99: ratio(new.p99, old.p99)? - 1.0,
        })
    }
}

impl Drain {
    fn of(facts: &Facts, from: Time, until: Time) -> Option<Self> {
        let usual = USUAL_WAIT_S * facts.run.scenario.load.rate.high();
        let waiting = |(time, head): &(Time, u64)| {
            let waits = |(due, height): &(Time, Option<u64>)| {
                due <= time && height.is_none_or(|it| it > *head)
            };
            facts.replay.transfers().filter(waits).count()
        };
        let heads = between(&facts.heads, from, until);
        let behind = heads.iter().take_while(|head| waiting(head) as f64 > usual).count();
        let [first, .., last] = heads[..behind] else { return None };
        let blocks = (first.1 + 1..=last.1).filter_map(|height| facts.replay.block(height));
        let transfers = blocks.map(|block| block.transfers).sum::<usize>() as f64;
        Some(Self {
            backlog: waiting(&first),
            seconds: heads.get(behind).map(|(time, _)| time - from),
            transfers_per_s: ratio(transfers, last.0 - first.0)?,
        })
    }
}

/// Each wait less the median of the waits that began in the same second. For that median a batch
/// counts once, so that a burst is set against the others and not against itself.
fn overtaken(waits: &[(Time, f64)]) -> Option<Spread> {
    let mut seconds = HashMap::<u64, Vec<f64>>::new();
    for batch in waits.chunk_by(|a, b| a.0 == b.0) {
        seconds.entry(batch[0].0 as u64).or_default().push(batch[0].1);
    }
    let usual = |(second, waits)| Some((second, Spread::of(waits)?.p50));
    let usual: HashMap<u64, f64> = seconds.into_iter().filter_map(usual).collect();
    Spread::of(waits.iter().map(|(due, wait)| wait - usual[&(*due as u64)]))
}

/// The nodes that began the chain honestly and with state, less those to which something was done
/// before `until`.
fn untouched(facts: &Facts, until: Time) -> Vec<Node> {
    let steps = facts.steps.iter().filter(|(t, it)| *t < until && it.step.action.changes_the_run());
    let (mut founding, mut nodes) = (None, Vec::new());
    for (_, done) in steps {
        let founds = *founding.get_or_insert(done.index) == done.index;
        match &done.step.action {
            Action::Start(launch) if founds && launch.misbehave.is_empty() => {
                nodes.extend(&done.nodes)
            }
            _ => nodes.retain(|node| !done.nodes.contains(node)),
        }
    }
    nodes.retain(|node| !facts.run.scenario.network.starts_blank(*node));
    nodes
}

fn refused(facts: &Facts, from: Time, until: Time) -> Option<f64> {
    let (mut asked, mut refused) = (0.0, 0.0);
    for (node, own) in facts.nodes.iter().enumerate() {
        let steps = facts.steps.iter().filter(|(_, done)| done.nodes.contains(&node));
        // Each time that it came up or went down.
        let changes = steps.filter_map(|(t, done)| match done.step.action {
            Action::Start(_) | Action::Resume {} => Some((*t, true)),
            Action::Kill { .. } | Action::Pause {} => Some((*t, false)),
            _ => None,
        });
        let changes: Vec<_> = changes.collect();
        for (ended, query) in &own.queries {
            let last = changes.iter().rfind(|(t, _)| t <= ended);
            let was_up = last.is_some_and(|(t, up)| *up && query.asked >= t + WAKING_S);
            if was_up && (from..until).contains(&query.asked) && query.purpose != Purpose::Audit {
                asked += 1.0;
                refused += f64::from(!matches!(query.reply, Reply::Ok(_)));
            }
        }
    }
    ratio(refused, asked)
}

/// Blocks a second. A block under way at either end counts in part, or a window of 30 s could not
/// tell 0.97 from 1.
pub fn block_rate(facts: &Facts, from: Time, until: Time) -> Option<f64> {
    let height = |time: Time| {
        let next = facts.heads.partition_point(|(since, _)| *since <= time);
        match (facts.heads[..next].last(), facts.heads.get(next)) {
            (Some((since, head)), Some((then, _))) => {
                *head as f64 + (time - since) / (then - since)
            }
            _ => facts.head_at(time) as f64,
        }
    };
    ratio(height(until) - height(from), until - from)
}
