//! Tells the engine who is alive, where it cannot hear that for itself.
//!
//! The engine skips a leader at once if it has lately heard from a quorum and not from that leader.
//! When votes go to collectors it hears from few. But a certificate shows that its signers have
//! just voted, so each is put before the engine as a *sign*: a vote in view 0, which it notes as
//! activity and then drops unchecked. Signs never leave this process.
//!
//! A certificate leaves out the slowest third, so those who are about to lead also send a real vote
//! to everyone.

use commonware_codec::{Encode, FixedSize};
use commonware_consensus::types::{Participant, Round, View};
use commonware_cryptography::{certificate::Scheme, ed25519::PublicKey};
use commonware_runtime::IoBuf;

use crate::{guard::Guarded, roster::Roster, routes::Routes};

/// A validator makes itself heard from so many views before its turn.
pub(crate) const NOTICE: u64 = 3;
/// The engine's tag for a `nullify`.
const NULLIFY: u8 = 1;
const NO_SIGNATURE: [u8; <Guarded as Scheme>::Signature::SIZE] = [0; _];

/// A message for the engine's vote channel, and whom it is to seem from.
pub(crate) type Sign = (PublicKey, IoBuf);

pub(crate) fn signs(roster: &Roster, alive: impl Iterator<Item = usize>) -> Vec<Sign> {
    let never = Round::new(roster.epoch, View::zero());
    let vote = IoBuf::from((NULLIFY, never, Participant::new(0), NO_SIGNATURE).encode());
    let others = alive.filter(|&index| Some(index) != roster.me());
    others.map(|index| (roster.voters()[index].clone(), vote.clone())).collect()
}

/// What a new engine should know of the epoch before, or it would wait for absent first leaders.
/// Those could not give notice, so they get the benefit of the doubt if they are connected.
pub(crate) fn inherited(roster: &Roster, routes: &Routes) -> Vec<Sign> {
    let is_alive = |&index: &usize| {
        let validator = &roster.voters()[index];
        let leads_early = || (1..=NOTICE).any(|view| roster.turn(view).leader == index);
        routes.is_prompt(validator) || (leads_early() && routes.is_connected(validator))
    };
    signs(roster, (0..roster.set.len()).filter(is_alive))
}
