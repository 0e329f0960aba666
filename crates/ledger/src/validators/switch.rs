//! How a chain moves from one protocol to the next.
//!
//! A *protocol* is a number for all that nodes must agree on, in messages and in rules. A chain
//! begins with the one in its genesis. The governors approve a [`Switch`] to the next one, and a block may hold
//! that only with the [`Readiness`] of a quorum of validators. So no switch can halt the chain
//! for want of upgraded validators, unless they downgrade afterwards.

use commonware_codec::FixedSize;
use serde::{Deserialize, Serialize};

use super::validator::Votes;
use crate::{
    ChangeError, MAX_VALIDATORS, ReadySignature,
    wire::{encode_fields, serde_as_hex},
};

/// A protocol that is in force from an epoch on. Until then the one before it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switch {
    /// The protocol's number.
    pub protocol: u32,
    /// The first epoch under it. Below 2^53, which a number in JSON holds exactly.
    pub epoch: u64,
}

encode_fields!(Switch { protocol, epoch });

impl Switch {
    /// What has held since genesis, if this is a chain's first switch.
    pub(crate) fn origin(self) -> Self {
        Self { protocol: self.protocol.saturating_sub(1), epoch: 0 }
    }

    /// Whether [`Self::protocol_in`] is right for an `epoch` of any age, on a chain that began with `first`.
    /// Calling a switch off leaves epoch 0 here, which says nothing of when the protocol in force came.
    pub(crate) fn tells(self, epoch: u64, first: u32) -> bool {
        match self.epoch {
            0 => self.protocol == first,
            since => epoch >= since || self.origin().protocol == first,
        }
    }

    /// The protocol in force in `epoch`, unless that is before an earlier switch.
    pub(crate) fn protocol_in(self, epoch: u64) -> u32 {
        if epoch < self.epoch { self.protocol.saturating_sub(1) } else { self.protocol }
    }

    /// What holds once a block of `epoch` has accepted `next`. A switch that is still to come is
    /// replaced, and naming the protocol in force calls it off.
    pub(crate) fn followed_by(self, next: Self, epoch: u64) -> Result<Self, ChangeError> {
        let in_force = self.protocol_in(epoch);
        match next.protocol.checked_sub(in_force) {
            Some(0 | 1) if next.epoch <= epoch => Err(ChangeError::SwitchTooLate(next.epoch)),
            Some(0 | 1) if next.epoch >= 1 << 53 => Err(ChangeError::SwitchTooFar(next.epoch)),
            Some(0) if in_force != self.protocol => Ok(Self { protocol: in_force, epoch: 0 }),
            Some(1) => Ok(next),
            _ => Err(ChangeError::NotNextProtocol { asked: next.protocol, in_force }),
        }
    }
}

/// The signatures, added up, with which validators say that their builds speak the protocol that a
/// change switches to. Each signs the very change, so its signature cannot be used for another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness(pub(crate) Votes);

impl Readiness {
    pub(crate) const MAX_SIZE: usize = u64::SIZE + MAX_VALIDATORS / 8 + ReadySignature::SIZE;
}

encode_fields!(Readiness { 0(MAX_VALIDATORS) });

serde_as_hex!(Readiness);
