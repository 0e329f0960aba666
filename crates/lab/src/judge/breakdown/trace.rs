//! What a node was waiting for at each moment, from the lines that the verdict does not need.

use std::{collections::BTreeMap, ops::Range};

use kestrel_client::{Event, Phase, Stages, Step, Traffic};

use crate::{
    judge::stats::between,
    record::{Entry, Line, Time},
};

/// Seconds by what they were spent on.
pub type Spent = BTreeMap<String, f64>;

#[derive(Clone, Default)]
pub struct Trace {
    /// When its API opened, when it saw a proposal, and when it said that it had caught up.
    pub opened: Vec<Time>,
    pub proposals: Vec<Time>,
    pub caught_up: Vec<Time>,
    /// The end of each vote or abstention, and where its time went.
    reviews: Vec<(Time, Stages)>,
    traffic: Vec<(Time, BTreeMap<String, Traffic>)>,
}

impl Trace {
    pub fn absorb(traces: &mut [Self], Line { t, entry }: &Line) {
        match entry {
            Entry::Stream { node, open: true } => traces[*node].opened.push(*t),
            Entry::Event { node, event: Event::Proposal { .. } } => {
                traces[*node].proposals.push(*t)
            }
            Entry::Event {
                node,
                event:
                    Event::Vote { step: Step::Notarize, stages_ms, .. }
                    | Event::Abstain { stages_ms, .. },
            } => traces[*node].reviews.push((*t, stages_ms.clone())),
            Entry::Status { node, status } => {
                let has_caught_up = matches!(status.phase, Phase::Filling | Phase::Complete);
                traces[*node].caught_up.extend(has_caught_up.then_some(*t));
                traces[*node].traffic.push((*t, status.bytes_by_purpose.clone()));
            }
            _ => {}
        }
    }

    /// Divides up `span`, which begins with the node's start. Where it has two proposals before it,
    /// the time belongs to the one that it decides first.
    pub fn spent(&self, span: &Range<Time>) -> Spent {
        let (mut spent, mut now) = (Spent::new(), span.start);
        let mut until = |time: Time, what: &str| {
            let time = time.min(span.end);
            if time > now {
                *spent.entry(what.into()).or_default() += time - std::mem::replace(&mut now, time);
            }
        };
        let first = |times: &[Time]| first_from(times, span.start).unwrap_or(span.end);
        until(first(&self.opened), "starting");
        until(first(&self.proposals), "no proposal seen yet");
        for (end, stages) in between(&self.reviews, span.start, Time::INFINITY) {
            let mut time = end - stages.total_ms() as Time / 1000.0;
            until(time, "between votes");
            for (stage, ms) in &stages.0 {
                time += *ms as Time / 1000.0;
                until(time, &format!("vote: {stage}"));
            }
        }
        until(span.end, "between votes");
        spent
    }

    /// MB a second for each purpose, received and sent, between its statuses in `span`.
    pub fn traffic(&self, span: &Range<Time>) -> BTreeMap<&str, [f64; 2]> {
        let [(from, old), .., (until, new)] = between(&self.traffic, span.start, span.end) else {
            return BTreeMap::new();
        };
        let rate = |new: u64, old| new.saturating_sub(old) as f64 / 1e6 / (until - from);
        let rates = new.iter().map(|(purpose, new)| {
            let old = old.get(purpose).copied().unwrap_or_default();
            (&**purpose, [rate(new.received, old.received), rate(new.sent, old.sent)])
        });
        rates.collect()
    }
}

pub fn first_from(times: &[Time], from: Time) -> Option<Time> {
    times.iter().copied().find(|time| *time >= from)
}
