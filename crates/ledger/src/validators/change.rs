//! An [`Action`] with the signatures that allow it.
//!
//! Changes are numbered from 0 over the chain's whole life. Governors sign the number, so that a
//! change applies once, and a digest of the validators that it changes, so that it applies to no
//! others than those that the governors had in mind.

use std::fmt;

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, FixedSize, Read, ReadExt, Write};
use serde::{Deserialize, Serialize};

use crate::{
    AccountKey, Action, Address, ChainId, ChangeError, DecodeError, Digest, Governance,
    MAX_GOVERNORS, Readiness, Signature, Wire,
    payments::signatures,
    wire::{encode_fields, list_size, read_list, write_list},
};

/// One governor's signature of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The governor's place among the keys of the governors in office.
    pub governor: u8,
    /// Of the chain id, the serial number, the base and the action.
    pub signature: Signature,
}

encode_fields!(Approval { governor, signature });

/// A numbered action with the approvals gathered so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// How many changes the chain accepted before this one.
    pub serial: u64,
    /// The [membership](crate::ValidatorSet::membership) that those changes must have led to.
    pub base: Digest,
    /// What it does.
    pub action: Action,
    /// Ascending by governor.
    #[serde(deserialize_with = "crate::wire::writable_list")]
    pub approvals: Vec<Approval>,
    /// For a switch of protocol, and for nothing else: the validators that are ready for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ready: Option<Readiness>,
}

impl Change {
    /// A switch is far shorter than the longest action, which leaves room for its readiness.
    pub(crate) const MAX_SIZE: usize = {
        assert!(1 + u32::SIZE + u64::SIZE + 1 + Readiness::MAX_SIZE <= Action::MAX_SIZE);
        u64::SIZE + Digest::SIZE + Action::MAX_SIZE + (2 + MAX_GOVERNORS * (1 + Signature::SIZE))
    };

    /// Adds the approval of one of the `governors`. They may sign in any order, and twice.
    pub fn approve(
        &mut self,
        chain: &ChainId,
        governors: &Governance,
        key: &AccountKey,
    ) -> Result<(), ChangeError> {
        self.add(self.sign(&namespace(chain), governors, key)?);
        Ok(())
    }

    /// What a governor's device signs with plain Ed25519: for the approval, and for the [notice](Self::notice).
    pub fn to_be_signed(&self, chain: &ChainId) -> [Vec<u8>; 2] {
        [namespace(chain), notice_namespace(chain)]
            .map(|namespace| commonware_utils::union_unique(&namespace, &self.message()))
    }

    /// Checks a governor's signatures of [those](Self::to_be_signed), adds the approval, and returns the notice.
    pub fn approve_by(
        &mut self,
        chain: &ChainId,
        governors: &Governance,
        key: Address,
        signatures: [Signature; 2],
    ) -> Result<Approval, ChangeError> {
        let governor = number_of(governors, key)?;
        let [approval, notice] = signatures.map(|signature| Approval { governor, signature });
        if !self.is_signed(&namespace(chain), governors, &approval)
            || !self.is_signed(&notice_namespace(chain), governors, &notice)
        {
            return Err(ChangeError::BadApproval(governor));
        }
        self.add(approval);
        Ok(notice)
    }

    fn add(&mut self, new: Approval) {
        self.approvals.retain(|approval| approval.governor != new.governor);
        self.approvals.push(new);
        self.approvals.sort_by_key(|approval| approval.governor);
    }

    /// A governor's word that this change may be on its way. It approves nothing, so anyone may see it.
    pub fn notice(
        &self,
        chain: &ChainId,
        governors: &Governance,
        key: &AccountKey,
    ) -> Result<Approval, ChangeError> {
        self.sign(&notice_namespace(chain), governors, key)
    }

    /// Whether it has one governor's [notice](Self::notice) in the place of approvals.
    pub fn is_announced(&self, chain: &ChainId, governors: &Governance) -> bool {
        matches!(&self.approvals[..], [it] if self.is_signed(&notice_namespace(chain), governors, it))
    }

    fn sign(
        &self,
        namespace: &[u8],
        governors: &Governance,
        key: &AccountKey,
    ) -> Result<Approval, ChangeError> {
        let governor = number_of(governors, key.address())?;
        Ok(Approval { governor, signature: key.sign(namespace, &self.message()) })
    }

    fn is_signed(&self, namespace: &[u8], governors: &Governance, by: &Approval) -> bool {
        let key = governors.keys.get(usize::from(by.governor));
        key.is_some_and(|key| signatures::holds(key, namespace, &self.message(), &by.signature))
    }

    /// Checks all that needs no validator set: the approvals, and a newcomer's proof.
    pub fn check_approved(
        &self,
        chain: &ChainId,
        governors: &Governance,
    ) -> Result<(), ChangeError> {
        if !self.approvals.is_sorted_by(|a, b| a.governor < b.governor) {
            return Err(ChangeError::RepeatedApproval);
        }
        let namespace = namespace(chain);
        let mut approvals = self.approvals.iter();
        if let Some(bad) = approvals.find(|it| !self.is_signed(&namespace, governors, it)) {
            return Err(ChangeError::BadApproval(bad.governor));
        }
        let (have, need) = (self.approvals.len(), usize::from(governors.threshold));
        if have < need {
            return Err(ChangeError::TooFewApprovals { have, need });
        }
        match self.action.newcomer() {
            Some(candidate) if !candidate.proves_possession() => {
                Err(ChangeError::BadPossession(candidate.validator.mesh_key))
            }
            _ => Ok(()),
        }
    }

    /// Whether it is `other`, whoever has signed each.
    pub fn is_same(&self, other: &Self) -> bool {
        (self.serial, self.base, &self.action) == (other.serial, other.base, &other.action)
    }

    fn is_switch(&self) -> bool {
        matches!(self.action, Action::Switch(_))
    }

    pub(crate) fn message(&self) -> Vec<u8> {
        [self.serial.to_bytes(), self.base.to_bytes(), self.action.to_bytes()].concat()
    }
}

/// One line, for people.
impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "change {}: {}", self.serial, self.action)
    }
}

fn namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/change/v2".as_slice(), &chain.0].concat()
}

fn number_of(governors: &Governance, key: Address) -> Result<u8, ChangeError> {
    let found = (0..).zip(&governors.keys).find(|(_, address)| **address == key);
    found.map(|(number, _)| number).ok_or(ChangeError::NotGovernor(key))
}

fn notice_namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/change-notice/v1".as_slice(), &chain.0].concat()
}

impl Write for Change {
    fn write(&self, buf: &mut impl BufMut) {
        (self.serial, self.base).write(buf);
        self.action.write(buf);
        write_list(&self.approvals, buf);
        if self.is_switch() {
            self.ready.write(buf);
        }
    }
}

impl EncodeSize for Change {
    fn encode_size(&self) -> usize {
        (self.serial, self.base).encode_size()
            + self.action.encode_size()
            + list_size(&self.approvals)
            + if self.is_switch() { self.ready.encode_size() } else { 0 }
    }
}

impl Read for Change {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        let mut change = Self {
            serial: u64::read(buf)?,
            base: Digest::read(buf)?,
            action: Action::read(buf)?,
            approvals: read_list(buf, MAX_GOVERNORS)?,
            ready: None,
        };
        if change.is_switch() {
            change.ready = ReadExt::read(buf)?;
        }
        Ok(change)
    }
}
