//! Where this node stands: its epoch, its view, and the newest round that it knows to be final.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_codec::Encode;
use commonware_consensus::{
    Roundable,
    types::{Round, View},
};
use commonware_runtime::IoBuf;
use tokio::sync::watch;

use crate::{roster::Roster, status::Status};

pub(crate) struct Progress {
    state: watch::Sender<State>,
    status: Arc<Status>,
}

pub(crate) struct State {
    pub round: Round,
    pub finalized: Round,
    roster: Option<Roster>,
    /// The encoding of the certificate that ended the view before.
    entry: Option<IoBuf>,
    entered: Instant,
    previous_view_took: Duration,
}

impl Progress {
    pub fn new(status: Arc<Status>) -> Self {
        let state = State {
            round: Round::zero(),
            finalized: Round::zero(),
            roster: None,
            entry: None,
            entered: Instant::now(),
            previous_view_took: Duration::ZERO,
        };
        Self { state: watch::Sender::new(state), status }
    }

    pub fn current(&self) -> Option<(Roster, Round)> {
        let state = self.state.borrow();
        Some((state.roster.clone()?, state.round))
    }

    pub fn entry(&self) -> Option<IoBuf> {
        self.state.borrow().entry.clone()
    }

    /// The certificate for a validator that is still in `round`, if this node has been in a later
    /// view of that epoch for over `delay`. Until then the two may just have crossed on the way.
    pub fn way_out_of(&self, round: Round, delay: Duration) -> Option<IoBuf> {
        let state = self.state.borrow();
        let is_past = round.epoch() == state.round.epoch() && round < state.round;
        state.entry.as_ref().filter(|_| is_past && state.entered.elapsed() > delay).cloned()
    }

    /// The present view and when it began, if it has no proposal yet. `None` once every validator has had
    /// a turn since the last final block, so that the views of a halt do not race.
    pub fn awaits_proposal(&self, roster: &Roster) -> Option<(Round, Instant)> {
        let State { round, finalized, entered, .. } = *self.state.borrow();
        let (epoch, view) = (round.epoch(), round.view().get());
        let decided = finalized.max(Round::new(epoch, View::zero())).view().get();
        let is_open = epoch == roster.epoch && view <= decided + roster.set.len() as u64;
        (is_open && !self.status.proposed.lock().contains(&(epoch.get(), view)))
            .then_some((round, entered))
    }

    pub fn finalized(&self) -> Round {
        self.state.borrow().finalized
    }

    /// How long the view before `round` lasted. The engine asks for a proposal just before it
    /// reports the certificate that opened the view, so this waits for that.
    pub async fn time_before(&self, round: Round) -> Duration {
        self.wait_for(|now| now.round >= round).await;
        self.state.borrow().previous_view_took
    }

    pub async fn wait_for(&self, holds: impl Fn(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(|state| holds(state)).await;
    }

    /// Moves to the first view of a new epoch.
    pub fn begin(&self, roster: &Roster) {
        self.state.send_modify(|state| {
            state.round = Round::new(roster.epoch, View::new(1));
            state.roster = Some(roster.clone());
            state.entry = None;
            state.entered = Instant::now();
            state.previous_view_took = Duration::ZERO;
        });
        self.announce(roster, 1);
    }

    /// Moves past the view that `certificate` ends, unless this node is past it already. Returns
    /// how long it was in the view that it leaves.
    pub fn pass(
        &self,
        roster: &Roster,
        certificate: &(impl Roundable + Encode),
    ) -> Option<Duration> {
        let next = Round::new(roster.epoch, certificate.round().view().next());
        let moved = self.state.send_if_modified(|state| {
            if next <= state.round {
                return false;
            }
            state.round = next;
            state.entry = Some(certificate.encode().into());
            state.previous_view_took = state.entered.elapsed();
            state.entered = Instant::now();
            true
        });
        moved.then(|| {
            self.announce(roster, next.view().get());
            self.state.borrow().previous_view_took
        })
    }

    /// Records the first sight of a proposal.
    pub fn saw_proposal(&self, round: Round) {
        let mut proposed = self.status.proposed.lock();
        proposed.rotate_right(1);
        proposed[0] = (round.epoch().get(), round.view().get());
    }

    pub fn finalize(&self, round: Round) {
        self.state.send_modify(|state| state.finalized = state.finalized.max(round));
    }

    fn announce(&self, roster: &Roster, view: u64) {
        self.status.turn.send_replace(roster.me().map(|_| roster.turn(view)));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;
    use kestrel_trie::Hash;

    use super::*;
    use crate::signing::scheme::AnyCertificate;

    #[test]
    fn only_a_view_that_ended_a_while_ago_has_a_way_out() {
        let mut committee = Committee::new(4, 100, Hash([0; 32]));
        let (roster, progress) = (Roster::first_of(&committee), Progress::new(Arc::default()));
        let certificate =
            AnyCertificate::Finalization(committee.step().certificate.to_finalization());
        let ended = certificate.round();
        progress.begin(&roster);
        progress.pass(&roster, &certificate);
        std::thread::sleep(Duration::from_millis(2));

        let way_out = |round, ms| progress.way_out_of(round, Duration::from_millis(ms));
        assert_eq!(way_out(ended, 1), Some(certificate.encode().into()));
        assert!(way_out(ended, 3_600_000).is_none());
        assert!(way_out(Round::new(roster.epoch, ended.view().next()), 1).is_none());
    }
}
