//! Tells the engine who is alive, where it cannot hear that for itself.
//!
//! The engine skips a leader at once if it has lately heard from a quorum and not from that leader.
//! When votes go to collectors it hears from few. But a certificate shows that its signers have
//! just voted, so each is put before the engine as a *heartbeat*: a vote in view 0, which it notes as
//! activity and then drops unchecked. A heartbeat leaves this process only to [wake](super::waking) the others.
//!
//! A certificate leaves out the slowest third, so those who are about to lead also send a real vote
//! to everyone. A [newcomer](crate::transport::newcomers) does not until it has settled, and is skipped meanwhile.

use commonware_codec::{Encode, FixedSize};
use commonware_consensus::types::{Epoch, Participant, Round, View};
use commonware_cryptography::{certificate::Scheme, ed25519::PublicKey};
use commonware_runtime::IoBuf;

use crate::{
    params::{HEARTBEAT_VIEWS, NOTICE},
    roster::Roster,
    signing::scheme::Guarded,
    transport::routes::Routes,
};

/// The engine's tag for that kind of vote.
pub(crate) const NULLIFY: u8 = 1;
const NO_SIGNATURE: [u8; <Guarded as Scheme>::Signature::SIZE] = [0; _];

/// A message for the engine's vote channel, and whom it is to seem from.
pub(crate) type Heartbeat = (PublicKey, IoBuf);

/// The heartbeats in a certificate for `view`. A newcomer whose turn is near is left out, if someone whose
/// turn is far can be named in its place to make up the quorum. Otherwise it passes its turn itself.
pub(crate) fn certified(
    roster: &Roster,
    view: View,
    signers: &[usize],
    newcomers: &[usize],
) -> Vec<Heartbeat> {
    let (view, size) = (view.get(), roster.set.len() as u64);
    let leader = |ahead| roster.turn(view + ahead).leader;
    let (near, far) = (1..=HEARTBEAT_VIEWS.min(size / 3), (HEARTBEAT_VIEWS + 1..=size).rev());
    let resting = near.map(leader).filter(|it| newcomers.contains(it) && signers.contains(it));
    let (silenced, stand_ins): (Vec<_>, Vec<_>) =
        resting.zip(far.map(leader).filter(|it| !signers.contains(it))).unzip();
    let vouched = signers.iter().copied().filter(|index| !silenced.contains(index));
    heartbeats(roster, vouched.chain(stand_ins))
}

/// A vote that the engine notes as activity, and as nothing more.
pub(crate) fn heartbeat(epoch: Epoch) -> IoBuf {
    let never = Round::new(epoch, View::zero());
    (NULLIFY, never, Participant::new(0), NO_SIGNATURE).encode().into()
}

fn heartbeats(roster: &Roster, alive: impl Iterator<Item = usize>) -> Vec<Heartbeat> {
    let vote = heartbeat(roster.epoch);
    let others = alive.filter(|&index| Some(index) != roster.me());
    others.map(|index| (roster.voters()[index].clone(), vote.clone())).collect()
}

/// What a new engine should know of the epoch before, or it would wait for absent first leaders.
/// Those could not give notice, so they get the benefit of the doubt if they are connected.
pub(crate) fn inherited(roster: &Roster, routes: &Routes) -> Vec<Heartbeat> {
    let is_alive = |&index: &usize| {
        let validator = &roster.voters()[index];
        let leads_early = || (1..=NOTICE).any(|view| roster.turn(view).leader == index);
        routes.is_prompt(validator) || (leads_early() && routes.is_connected(validator))
    };
    heartbeats(roster, (0..roster.set.len()).filter(is_alive))
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;
    use kestrel_trie::Hash;

    use super::*;

    #[test]
    fn a_quorum_seems_alive_and_no_absent_leader_whose_turn_is_near_does() {
        let roster = Roster::first_of(&Committee::new(22, 100, Hash([0; 32])));
        let others = Vec::from_iter((0..22).filter(|&index| Some(index) != roster.me()));
        let signers = &[&others[..14], roster.me().as_slice()].concat();
        for view in 0..22 {
            let alive = certified(&roster, View::new(view), signers, &others[..7]);
            assert_eq!(alive.len() + 1, roster.set.quorum());
            for leader in (1..=HEARTBEAT_VIEWS).map(|ahead| roster.turn(view + ahead).leader) {
                let is_named = alive.iter().any(|(key, _)| *key == roster.voters()[leader]);
                assert!(signers.contains(&leader) || !is_named);
            }
        }
    }
}
