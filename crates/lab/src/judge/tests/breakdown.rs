//! The joiner's API opens at 50.5 s, and its vote on block 52 is late.

use kestrel_client::Submitted;

use super::*;
use crate::{
    judge::{Breakdown, Machine, Trace},
    sample::Sample,
};

/// One core. The host takes half of it until 52 s, and the node uses a quarter throughout.
fn machine() -> Machine {
    let sample = |second: u64| {
        let lost = if second <= 52 { 500 } else { 0 };
        let used = [("lost", lost), ("busy", 250), ("user", 250), ("idle", 750 - lost)];
        let used = used.map(|(name, ms)| (name.to_owned(), ms)).into();
        Sample { unix_s: 1000.0 + second as f64, processor: None, heap_mb: 1, used }
    };
    Machine::new((0..=ENDS_AT).map(sample).collect(), 1000.0)
}

#[test]
fn a_joiners_time_until_duty_is_divided_up_once_and_set_beside_its_machines() {
    let mut story = Story::flawless().late_vote(52);
    story.add(50.5, Entry::Stream { node: JOINER, open: true });
    let event = Event::Proposal { epoch: 0, view: 51, block: hash(51), height: None };
    story.add(51.0, Entry::Event { node: JOINER, event });
    story.add(60.2, Entry::Event { node: 1, event: vote(Vote::Notarize, 60) });
    for first in 1..=ENDS_AT {
        let (sent, serials) = (first as Time - 0.25, Serials::Fresh { first, count: 1 });
        let reply = Reply::Ok(Submitted { accepted: 1, rejected: vec![] });
        story.add(sent + 0.125, Entry::Submission { node: 0, sent, serials, reply });
    }
    story.lines.sort_by(|a, b| a.t.total_cmp(&b.t));
    let mut traces = vec![Trace::default(); 4];
    story.lines.iter().for_each(|line| Trace::absorb(&mut traces, line));
    let (facts, machines) = (story.facts(), [(); 4].map(|()| machine()));
    let report = Report::of(&facts);
    let tables =
        Breakdown::of(&facts, &report, &traces, &machines, &machine()).unwrap().to_string();
    for row in [
        "| The API is open | 0.50 | 0.50 | 0.50 | 0 |",
        "| **On duty** | 3.30 | 3.30 | 3.30 | 0 |",
        "| until a node has answered it | 125; 125 |",
        "| starting | 0.50 | 15 |",
        "| no proposal seen yet | 0.50 | 15 |",
        "| between votes | 2.10 | 64 |",
        "| vote: pieces | 0.20 | 6 |",
        // Half of 2 s in 3.3 s.
        "| lost to the host | 30.3 | 30.3 |",
        "| 3 | 3.30; 1.62 | 1; 2; 0 | 30; 45 |",
        "| 3 | 1 | 0.30 | 0; 75 | pieces 0.1 |",
    ] {
        assert!(tables.contains(row), "{row}\n{tables}");
    }
}
