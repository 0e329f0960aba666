//! Where the time of each view went, in a modelled run.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use kestrel_client::{Stage, Step};
use serde::Serialize;

use super::{
    Facts,
    sightings::Sighted,
    stats::{Spread, between, ratio},
};
use crate::{record::Time, scenario::Node};

/// One view that had a proposal.
#[derive(Debug, Serialize)]
pub struct View {
    pub t: Time,
    pub view: u64,
    pub leader: Node,
    /// The leader's stages, as its log names them, in milliseconds from the proposal before.
    pub stages_ms: BTreeMap<String, f64>,
    /// By the names of [`FIGURES`]. Times are in milliseconds from this proposal.
    pub figures: BTreeMap<&'static str, f64>,
}

/// A leader's last stage may seem to come just after its proposal, which the lab times by its own clock.
const CLOCKS_APART_S: Time = 0.005;
const FIGURES: [&str; 10] = [
    "skipped",
    "transfers",
    "forwarded",
    "votes",
    "rebuilt",
    "vote",
    "last vote",
    "notarized",
    "certified",
    "final",
];
const LEGEND: &str = "The leader's stages count in ms from the proposal before, and the times after the bar from its \
    own. `rebuilt`, `vote` and `certified` are the median node's. `notarized` and `final` are the first node's.";

type Proposal<'a> = ((u64, u64), &'a Sighted, (Time, Node, u64));

/// In order. The first proposal is left out.
pub fn views(facts: &Facts) -> Vec<View> {
    let proposals =
        facts.sightings.0.iter().filter_map(|(round, it)| Some((*round, it, it.proposed?)));
    let view = |pair: &[Proposal]| {
        let [(last_round, last, (before, ..)), (round, this, (t, leader, height))] = *pair else {
            return None;
        };
        let turn = between(&facts.nodes[leader].turns, before, t + CLOCKS_APART_S).iter();
        let mut stages = BTreeMap::from_iter(turn.map(|(at, stage)| (stage.clone(), *at)));
        let parent_vote = last.votes.get(&Step::Notarize).and_then(|it| it.get(&leader));
        stages.extend(parent_vote.map(|at| ("parent".to_owned(), *at)));
        stages.insert("proposed".to_owned(), t);
        stages.values_mut().for_each(|at| *at = 1000.0 * (*at - before));

        let delays =
            |step| this.votes.get(&step).into_iter().flatten().map(|(_, at)| 1000.0 * (at - t));
        let (votes, certified) =
            (Spread::of(delays(Step::Notarize)), Spread::of(delays(Step::Finalize)));
        let block = facts.finals.get(&height).map(|(block, _)| block);
        let block = block
            .filter(|block| facts.proposed.get(block).is_some_and(|at| *at > before && *at <= t));
        let rebuilt = facts.nodes.iter().filter_map(|node| {
            let (stages, (voted, _)) = (node.stages.get(block?)?, node.votes.get(block?)?);
            let after = stages.total_ms() - stages.0.get(&Stage::Pieces).unwrap_or(&0);
            Some(1000.0 * (voted - t) - after as f64)
        });
        let figures = [
            (round.0 == last_round.0).then(|| (round.1 - last_round.1 - 1) as f64),
            block.and(facts.replay.block(height)).map(|it| it.transfers as f64),
            Some(forwarded(facts, before, t)),
            Some(delays(Step::Notarize).count() as f64),
            Spread::of(rebuilt).map(|it| it.p50),
            votes.map(|it| it.p50),
            votes.map(|it| it.max),
            delays(Step::Finalize).reduce(f64::min),
            certified.map(|it| it.p50),
            block.and(facts.final_at(height)).map(|at| 1000.0 * (at - t)),
        ];
        let figures = FIGURES.into_iter().zip(figures).filter_map(|(name, it)| Some((name, it?)));
        Some(View { t, view: round.1, leader, stages_ms: stages, figures: figures.collect() })
    };
    Vec::from_iter(proposals).windows(2).filter_map(view).collect()
}

/// How many copies of transfers all nodes have sent to leaders in that time. Each node's count is
/// known at each block, and taken to grow evenly in between.
pub fn forwarded(facts: &Facts, from: Time, until: Time) -> f64 {
    let spans = facts.nodes.iter().flat_map(|node| node.forwarded.windows(2));
    let share = |span: &[(Time, u64)]| {
        let ((began, old), (ended, new)) = (span[0], span[1]);
        let within = ratio((ended.min(until) - began.max(from)).max(0.0), ended - began)?;
        Some(within * new.checked_sub(old).unwrap_or(new) as f64)
    };
    spans.filter_map(share).sum()
}

/// Views as a table, or only the median of each column.
pub struct Table<'a> {
    pub views: Vec<&'a View>,
    pub has_rows: bool,
}

impl Display for Table<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let median = |figure: &dyn Fn(&View) -> Option<f64>| {
            Spread::of(self.views.iter().filter_map(|view| figure(view)))
                .map_or(f64::NAN, |it| it.p50)
        };
        let names = self.views.iter().flat_map(|view| view.stages_ms.keys());
        let stages = BTreeMap::from_iter(
            names.map(|it| (it, median(&|view| view.stages_ms.get(it).copied()))),
        );
        let mut stages = Vec::from_iter(stages);
        stages.sort_by(|a, b| a.1.total_cmp(&b.1));
        if !self.has_rows {
            f.write_str("    median view: leader")?;
            stages.iter().try_for_each(|(name, ms)| write!(f, " {name} {ms:.0},"))?;
            f.write_str(" then")?;
            let figure =
                |name| format!(" {name} {:.0}", median(&|view| view.figures.get(name).copied()));
            return writeln!(f, "{}", FIGURES.map(figure).join(","));
        }
        write!(f, "{LEGEND}\n     t  view leader")?;
        stages.iter().try_for_each(|(name, _)| write!(f, " {name:>9}"))?;
        writeln!(f, " |{}", FIGURES.map(|name| format!(" {name:>9}")).concat())?;
        let cell =
            |figure: Option<&f64>| figure.map_or(format!(" {:>9}", "-"), |it| format!(" {it:9.0}"));
        for View { t, view, leader, stages_ms, figures } in &self.views {
            let stages: String =
                stages.iter().map(|(name, _)| cell(stages_ms.get(*name))).collect();
            let figures = FIGURES.map(|name| cell(figures.get(name))).concat();
            writeln!(f, "{t:6.1} {view:5} {leader:6}{stages} |{figures}")?;
        }
        Ok(())
    }
}
