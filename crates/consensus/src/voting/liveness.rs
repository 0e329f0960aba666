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

/// The heartbeats in a certificate for `view`. A newcomer whose turn is near must speak for itself. To
/// make up the quorum, someone who has just had a turn is named in its place.
pub(crate) fn certified(
    roster: &Roster,
    view: View,
    signers: &[usize],
    newcomers: &[usize],
) -> Vec<Heartbeat> {
    let (view, size) = (view.get(), roster.set.len() as u64);
    let leader = |ahead| roster.turn(view + ahead).leader;
    let mut silenced: Vec<_> = (1..=HEARTBEAT_VIEWS.min(size / 3)).map(leader).collect();
    silenced.retain(|index| newcomers.contains(index) && signers.contains(index));
    let stand_ins = (1..=size).rev().map(leader).filter(|index| !signers.contains(index));
    let vouched = signers.iter().copied().filter(|index| !silenced.contains(index));
    heartbeats(roster, vouched.chain(stand_ins.take(silenced.len())))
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
