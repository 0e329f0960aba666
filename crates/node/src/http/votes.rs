//! The node's recent votes, as an operator sees them. No I/O, and time is an argument.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_client::{Event, Outcome, Step, VoteRecord};

use crate::params::VOTE_DEADLINE;

/// How many proposals are remembered.
const PROPOSALS: usize = 120;
/// A proposal with no vote and no abstention after this long counts as abstained from.
const SILENCE: Duration = Duration::from_secs(5);

/// What became of the latest proposals, pieced together from the node's events.
#[derive(Default)]
pub(super) struct Votes(VecDeque<(Instant, VoteRecord)>);

impl Votes {
    /// Notes an event, and tells `decided` of each proposal when its outcome is first known.
    pub fn observe(&mut self, now: Instant, event: &Event, mut decided: impl FnMut(&VoteRecord)) {
        for (seen, record) in &mut self.0 {
            if record.outcome == Outcome::Pending && now > *seen + SILENCE {
                record.outcome = Outcome::Abstained;
                record.reason = Some("it was not voting, or the view ended first".to_owned());
                decided(record);
            }
        }
        let (epoch, view, height) = match *event {
            Event::Proposal { epoch, view, height, .. }
            | Event::Vote { step: Step::Notarize, epoch, view, height, .. } => {
                (epoch, view, height)
            }
            Event::Abstain { epoch, view, .. } => (epoch, view, None),
            Event::Vote { .. } | Event::Final { .. } => return,
        };
        let (seen, record) = self.entry(now, epoch, view);
        let (delay, before) = (now - *seen, record.outcome);
        record.height = record.height.or(height);
        (record.outcome, record.reason) = match (event, before) {
            (Event::Proposal { .. }, _) | (_, Outcome::OnTime | Outcome::Late) => return,
            (Event::Abstain { reason, .. }, _) => (Outcome::Abstained, Some(reason.clone())),
            _ if delay <= VOTE_DEADLINE => (Outcome::OnTime, None),
            _ => (Outcome::Late, None),
        };
        record.delay_ms = Some(delay.as_millis() as u64);
        if let Event::Vote { stages_ms, .. } | Event::Abstain { stages_ms, .. } = event {
            record.stages_ms = stages_ms.clone();
        }
        if before == Outcome::Pending {
            decided(record);
        }
    }

    pub fn records(&self) -> Vec<VoteRecord> {
        self.0.iter().map(|(_, record)| record.clone()).collect()
    }

    fn entry(&mut self, now: Instant, epoch: u64, view: u64) -> &mut (Instant, VoteRecord) {
        let known = self.0.iter().rposition(|(_, old)| (old.epoch, old.view) == (epoch, view));
        if known.is_none() {
            if self.0.len() == PROPOSALS {
                self.0.pop_front();
            }
            self.0.push_back((now, VoteRecord { epoch, view, ..VoteRecord::default() }));
        }
        let index = known.unwrap_or(self.0.len() - 1);
        &mut self.0[index]
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::Digest;

    use super::*;

    fn proposal(view: u64) -> Event {
        Event::Proposal { epoch: 0, view, block: Digest([0; 32]), height: None }
    }

    fn vote(view: u64) -> Event {
        let (signature, height) = (Vec::new(), Some(view));
        let step = Step::Notarize;
        Event::Vote {
            step,
            epoch: 0,
            view,
            signature,
            proposal: Vec::new(),
            height,
            block: None,
            state_root: None,
            stages_ms: Default::default(),
        }
    }

    #[test]
    fn each_proposal_is_decided_once() {
        let abstain = |view| Event::Abstain {
            epoch: 0,
            view,
            reason: "no witness".into(),
            stages_ms: Default::default(),
        };
        let script = [
            (0, proposal(1)),
            (200, vote(1)),
            (300, abstain(1)),
            (1000, proposal(2)),
            (2000, proposal(3)),
            (2100, vote(2)),
            (2900, abstain(3)),
            (3000, proposal(4)),
            (9000, proposal(5)),
        ];
        let (start, mut votes, mut decided) = (Instant::now(), Votes::default(), Vec::new());
        for (ms, event) in script {
            let now = start + Duration::from_millis(ms);
            votes.observe(now, &event, |record| decided.push(record.outcome));
        }
        use Outcome::*;
        assert_eq!(decided, [OnTime, Late, Abstained, Abstained]);
        let records = votes.records();
        let outcomes: Vec<_> = records.iter().map(|record| record.outcome).collect();
        assert_eq!(outcomes, [OnTime, Late, Abstained, Abstained, Pending]);
        assert_eq!(records[2].reason.as_deref(), Some("no witness"));
    }
}
