//! On-time votes, good answers, and from them the time to duty.

use super::{Facts, Uptime, facts::Said, stats::between};
use crate::{
    record::{Purpose, Query, Reply, Time},
    scenario::Node,
};

/// How long a vote or an answer may take.
const DEADLINE_S: Time = 1.0;
/// How old a good answer may be.
pub const MAX_BLOCKS_BEHIND: u64 = 3;
/// Of the probes in a span of good answers.
const GOOD_PERCENT: usize = 99;

/// What a node did about one final block.
#[derive(Clone, Copy, Debug)]
pub struct Ballot {
    pub height: u64,
    pub proposed: Option<Time>,
    pub voted: Option<Time>,
}

impl Ballot {
    pub fn delay_s(&self) -> Option<f64> {
        Some(self.voted? - self.proposed?)
    }

    pub fn on_time(&self) -> bool {
        self.delay_s().is_some_and(|delay| delay <= DEADLINE_S)
    }
}

/// One query, judged.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    /// When it was asked.
    pub at: Time,
    pub back: Time,
    pub purpose: Purpose,
    /// Whether a right answer came, however late or old.
    pub answered: bool,
    /// Whether it was also recent and on time.
    pub good: bool,
}

/// How far a node has come in one uptime period.
pub struct Progress<'a> {
    pub uptime: &'a Uptime,
    pub end: Time,
    /// One for every height that became final, or none for a follower.
    pub ballots: Vec<Ballot>,
    /// In the order of asking.
    pub queries: Vec<Asked>,
    pub statuses: &'a [(Time, Said)],
    facts: &'a Facts,
}

impl<'a> Progress<'a> {
    pub fn of(facts: &'a Facts, uptime: &'a Uptime) -> Self {
        let end = uptime.until.unwrap_or(facts.horizon());
        // What began in the last moments may have been cut off by the end, not by the node.
        let (from, last) = (uptime.from, end - DEADLINE_S);
        let node = &facts.nodes[uptime.node];
        let mut queries: Vec<_> = (node.queries.iter())
            .filter(|(_, query)| (from..=last).contains(&query.asked))
            .map(|(back, query)| judge_query(facts, *back, query))
            .collect();
        queries.sort_by(|a, b| a.at.total_cmp(&b.at));
        let heights = facts.head_at(from) + 1..=facts.head_at(last);
        let ballots = heights.filter(|_| uptime.validator).map(|height| {
            let ballot = ballot(facts, uptime.node, height);
            Ballot { voted: ballot.voted.filter(|voted| *voted >= from), ..ballot }
        });
        let statuses = between(&node.statuses, from, end);
        Self { uptime, end, ballots: ballots.collect(), queries, statuses, facts }
    }

    pub fn first_vote(&self) -> Option<Time> {
        self.ballots.iter().find_map(|ballot| ballot.voted)
    }

    pub fn first_answer(&self) -> Option<Time> {
        self.queries.iter().filter(|query| query.answered).map(|query| query.back).reduce(f64::min)
    }

    /// Whether it has voted and answered at all, however late.
    pub fn is_working(&self) -> bool {
        self.first_answer().is_some() && (!self.uptime.validator || self.first_vote().is_some())
    }

    /// Where the first streak of on-time votes begins among the ballots.
    pub fn streak(&self) -> Option<usize> {
        let mut streaks = self.ballots.windows(self.facts.run.scenario.watch.streak);
        streaks.position(|streak| streak.iter().all(Ballot::on_time))
    }

    /// When it cast the first vote of that streak.
    pub fn voting(&self) -> Option<Time> {
        self.ballots[self.streak()?].voted
    }

    /// When the good answer came that opens the first span of good answers.
    pub fn answering(&self) -> Option<Time> {
        let span = self.facts.run.scenario.watch.streak as Time;
        let probes: Vec<_> = self.queries.iter().filter(|query| query.purpose.is_probe()).collect();
        let (mut end, mut good) = (0, 0);
        for (start, first) in probes.iter().enumerate() {
            // A span that the probes do not outlast proves nothing.
            while probes.get(end)?.at < first.at + span {
                good += usize::from(probes[end].good);
                end += 1;
            }
            if first.good && 100 * good >= GOOD_PERCENT * (end - start) {
                return Some(first.back);
            }
            good -= usize::from(first.good);
        }
        None
    }

    /// When it came on duty: answering and, if it is a validator, voting.
    pub fn duty(&self) -> Option<Time> {
        let answering = self.answering()?;
        if self.uptime.validator { Some(answering.max(self.voting()?)) } else { Some(answering) }
    }

    /// Since when it has said without a break that it is complete. A node that comes back may be
    /// complete for a height long past, which does not count.
    pub fn complete(&self) -> Option<Time> {
        let head = self.facts.head_at(self.uptime.from);
        let current = |said: &Said| said.complete && said.height.is_some_and(|at| at >= head);
        Some(self.statuses.iter().rev().take_while(|(_, said)| current(said)).last()?.0)
    }

    /// The share of the state that it last said it holds.
    pub fn fill(&self) -> f64 {
        self.fill_at(self.end)
    }

    pub fn fill_at(&self, time: Time) -> f64 {
        between(self.statuses, self.uptime.from, time).last().map_or(0.0, |(_, said)| said.fill)
    }
}

/// A vote counts only if it is for the block and the root that became final at `height`.
pub fn ballot(facts: &Facts, node: Node, height: u64) -> Ballot {
    let block = facts.finals.get(&height);
    let voted = block.and_then(|(block, root)| {
        facts.nodes[node].votes.get(block).filter(|(_, voted)| voted == root).map(|(at, _)| *at)
    });
    let proposed = block.and_then(|(block, _)| facts.proposed.get(block).copied());
    Ballot { height, proposed, voted }
}

pub fn judge_query(facts: &Facts, back: Time, query: &Query) -> Asked {
    let (answered, fresh) = match &query.reply {
        Reply::Ok(answer) => (
            facts.replay.agrees(query.account, answer),
            answer.height.saturating_add(MAX_BLOCKS_BEHIND) >= facts.head_at(query.asked),
        ),
        _ => (false, false),
    };
    let good = answered && fresh && back - query.asked <= DEADLINE_S;
    Asked { at: query.asked, back, purpose: query.purpose, answered, good }
}
