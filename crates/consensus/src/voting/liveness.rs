//! Tells that a view's leader is absent, so that the view need not be waited out.
//!
//! A leader is absent if a quorum has lately been heard and it has not. When votes go to collectors few are
//! heard directly, so a certificate speaks for its signers. It leaves out the slowest third, so those who are
//! about to lead also *give notice* to everyone. A [newcomer](crate::transport::newcomers) counts only by its notice.
//!
//! A view that times out may mean that many have just crashed. So its end is a *roll call*: those whose
//! turns are near give notice at once, and what was heard before no longer counts. A slow leader may so lose a
//! turn, but the quorum that ended the view never does.

use std::{collections::HashMap, time::Instant};

use commonware_codec::{Encode, FixedSize};
use commonware_consensus::types::{Epoch, Participant, Round, View};
use commonware_cryptography::{certificate::Scheme, ed25519::PublicKey};
use commonware_runtime::IoBuf;

use crate::{
    params::{NOTICE, Timing},
    roster::Roster,
    signing::scheme::Guarded,
    transport::routes::Routes,
};

/// The engine's tag for that kind of vote.
pub(crate) const NULLIFY: u8 = 1;
const NO_SIGNATURE: [u8; <Guarded as Scheme>::Signature::SIZE] = [0; _];

/// No I/O: time is an argument.
#[derive(Default)]
pub(crate) struct Liveness {
    /// When each validator's last vote or certificate came, and the last certificate that it had signed.
    spoke: HashMap<PublicKey, Instant>,
    signed: HashMap<PublicKey, Instant>,
    pub roll_call: Option<Instant>,
    pub skipped: Option<Round>,
}

impl Liveness {
    pub fn heard(&mut self, validator: &PublicKey, now: Instant) {
        self.spoke.insert(validator.clone(), now);
    }

    pub fn certified<'a>(&mut self, signers: impl Iterator<Item = &'a PublicKey>, now: Instant) {
        self.signed.extend(signers.map(|signer| (signer.clone(), now)));
    }

    /// Forgets those who have left the set.
    pub fn keep(&mut self, roster: &Roster) {
        for times in [&mut self.spoke, &mut self.signed] {
            times.retain(|validator, _| roster.voters().position(validator).is_some());
        }
    }

    /// Whether the leader of `round` is, in which this node has been since it `entered`.
    pub fn is_absent(
        &self,
        (roster, routes, timing): (&Roster, &Routes, Timing),
        (round, entered): (Round, Instant),
        now: Instant,
    ) -> bool {
        let (index, leader) = (roster.turn(round.view().get()).leader, roster.leader(round));
        let answered = self.roll_call.filter(|at| now >= *at + timing.retry());
        let called = answered.and_then(|at| at.checked_sub(timing.block));
        let since = entered.checked_sub(timing.silence()).max(called);
        let is_in =
            |times: &HashMap<_, _>, validator: &PublicKey| times.get(validator).copied() > since;
        let has_signed = || {
            is_in(&self.signed, leader)
                && !routes.newcomers(roster, timing.probation()).contains(&index)
        };
        let is_there = if routes.says_it_rests(roster, leader) {
            false
        } else if routes.is_connected(leader) {
            // An epoch's first leaders could not give notice.
            is_in(&self.spoke, leader) || round.view().get() <= NOTICE || has_signed()
        } else {
            // Its signature may be from just before a crash. That is likely if it has not gone alone.
            let has_gone = |it: &&PublicKey| is_in(&self.spoke, it) && !routes.is_connected(it);
            let is_one_of_many =
                has_gone(&leader) && roster.voters().iter().filter(has_gone).count() > 1;
            has_signed() && self.signed.get(leader) == self.signed.values().max() && !is_one_of_many
        };
        let others = (0..roster.set.len()).filter(|&it| it != index && Some(it) != roster.me());
        let heard = others.map(|other| &roster.voters()[other]);
        let heard = heard.filter(|&other| is_in(&self.spoke, other) || is_in(&self.signed, other));
        !is_there && roster.me() != Some(index) && heard.count() + 1 >= roster.set.quorum()
    }
}

/// A vote that the engine notes as activity, and then drops unchecked.
pub(crate) fn heartbeat(epoch: Epoch) -> IoBuf {
    let never = Round::new(epoch, View::zero());
    (NULLIFY, never, Participant::new(0), NO_SIGNATURE).encode().into()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_ledger::{engine::round, testing::Committee};
    use kestrel_trie::Hash;
    use tokio::sync::watch;

    use super::*;

    /// What a node knows in a view that it entered at 10,000 ms.
    #[derive(Clone, Copy)]
    struct Case {
        is_connected: bool,
        /// So many others have lately spoken, and are connected no more.
        gone: usize,
        spoke: u64,
        signed: u64,
        /// How many of the other five have just signed a certificate.
        others: usize,
        follows_timeout: bool,
        /// It is of a small set, and says so.
        rests: bool,
    }

    const LIVE: Case = Case {
        is_connected: true,
        gone: 0,
        spoke: 8000,
        signed: 8000,
        others: 4,
        follows_timeout: false,
        rests: false,
    };

    impl Case {
        /// At once, and half a second later.
        fn is_absent(self) -> [bool; 2] {
            let roster = Roster::first_of(&Committee::new(7, 100, Hash([0; 32])));
            let (start, timing) = (Instant::now(), Timing { block: Duration::from_secs(1) });
            let at = |ms| start + Duration::from_millis(ms);
            let me = &roster.voters()[roster.me().unwrap()];
            let turn =
                (9..).map(|view| round(0, view)).find(|it| roster.leader(*it) != me).unwrap();
            let (leader, peers) =
                (roster.leader(turn), roster.voters().iter().filter(|it| *it != me));
            let gone = Vec::from_iter(peers.clone().filter(|it| *it != leader).take(self.gone));
            let connected = peers.clone().filter(|it| self.is_connected || *it != leader);
            let connected = connected.filter(|it| !gone.contains(it));
            let routes = Routes::new(
                watch::channel(connected.cloned().collect()).1,
                20 * usize::from(self.rests),
                timing,
            );
            routes.saw_resting(vec![leader.clone()], false, start);

            let roll_call = self.follows_timeout.then(|| at(10_000));
            let mut liveness = Liveness { roll_call, ..Liveness::default() };
            liveness.heard(leader, at(self.spoke));
            gone.iter().for_each(|it| liveness.heard(it, at(9900)));
            liveness.certified([leader].into_iter(), at(self.signed));
            liveness.certified(peers.filter(|it| *it != leader).take(self.others), at(10_000));
            [10_000, 10_500].map(|now| {
                liveness.is_absent((&roster, &routes, timing), (turn, at(10_000)), at(now))
            })
        }
    }

    #[test]
    fn a_leader_is_absent_after_a_long_silence_but_only_if_a_quorum_is_there() {
        let silent = Case { spoke: 5000, signed: 5000, ..LIVE };
        assert_eq!(silent.is_absent(), [true; 2]);
        assert_eq!(Case { spoke: 6000, ..silent }.is_absent(), [false; 2]);
        assert_eq!(Case { signed: 6000, ..silent }.is_absent(), [false; 2]);
        assert_eq!(Case { others: 3, ..silent }.is_absent(), [false; 2]);
    }

    #[test]
    fn a_leader_that_says_it_rests_is_not_waited_for_although_it_votes() {
        assert_eq!(LIVE.is_absent(), [false; 2]);
        assert_eq!(Case { rests: true, ..LIVE }.is_absent(), [true; 2]);
    }

    #[test]
    fn a_closed_connection_counts_at_once_unless_others_still_hear_the_leader() {
        let closed = Case { is_connected: false, spoke: 9900, signed: 9900, ..LIVE };
        assert_eq!(closed.is_absent(), [true; 2]);
        assert_eq!(Case { signed: 10_000, ..closed }.is_absent(), [false; 2]);
    }

    #[test]
    fn a_leader_that_crashes_with_others_is_skipped_though_it_signed_the_last_certificate() {
        let crashed = Case { is_connected: false, spoke: 9900, signed: 10_000, gone: 1, ..LIVE };
        assert_eq!(crashed.is_absent(), [true; 2]);
        assert_eq!(Case { spoke: 0, ..crashed }.is_absent(), [false; 2], "it was never met");
    }

    #[test]
    fn after_a_timeout_a_leader_has_half_a_second_to_answer_unless_it_voted_for_that() {
        let called = Case { follows_timeout: true, ..LIVE };
        assert_eq!(called.is_absent(), [false, true]);
        assert_eq!(Case { spoke: 10_400, ..called }.is_absent(), [false; 2]);
        assert_eq!(Case { signed: 10_000, ..called }.is_absent(), [false; 2]);
    }
}
