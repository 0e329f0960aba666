//! A change of the validator set, and the governors whose signatures allow it.
//!
//! Changes are numbered from 0 over the chain's whole life. Governors sign the number, so that a
//! change applies once, and a digest of the validators that it changes, so that it applies to no
//! others than those that the governors had in mind.

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, FixedSize, Read, ReadExt, Write};
use serde::{Deserialize, Serialize};

use crate::{
    AccountKey, Address, Candidate, ChainId, DecodeError, Digest, Endpoint, Genesis,
    MAX_VALIDATORS, MIN_VALIDATORS, MeshKey, Possession, Signature, Validator, ValidatorSet, Wire,
    signatures,
    wire::{encode_fields, list_size, read_list, write_list},
};

/// The most changes in one epoch.
pub const MAX_CHANGES: usize = 32;
/// The most governance keys in a genesis.
pub const MAX_GOVERNORS: usize = 16;

/// Who may change the validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Governance {
    /// How many of the keys must approve a change.
    pub threshold: u8,
    /// The governors' Ed25519 keys.
    pub keys: Vec<Address>,
}

/// What a change does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Adds a validator.
    Add(Candidate),
    /// Removes a validator.
    Remove(MeshKey),
    /// Gives a validator new addresses.
    Move {
        /// Who moves.
        mesh_key: MeshKey,
        /// Its new address in the mesh.
        mesh_address: Endpoint,
        /// Its new address for state and blocks.
        state_address: Endpoint,
    },
}

/// One governor's signature of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The governor's place among the keys in genesis.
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
    /// The [`ValidatorSet::membership`] that those changes must have led to.
    pub base: Digest,
    /// What it does.
    pub action: Action,
    /// Ascending by governor.
    pub approvals: Vec<Approval>,
}

/// Why a change is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ChangeError {
    #[error("change number {serial} is already used; the next is {next}")]
    Replayed { serial: u64, next: u64 },
    #[error("change number {serial} is not due yet; the next is {next}")]
    Early { serial: u64, next: u64 },
    #[error("change number {0} was approved for other validators than those that it would change")]
    OtherBase(u64),
    #[error("this epoch takes no more changes; the next one will")]
    EpochClosed,
    #[error("{have} of the {need} approvals that a change needs")]
    TooFewApprovals { have: usize, need: usize },
    #[error("approvals must come from distinct governors, in ascending order")]
    RepeatedApproval,
    #[error("the approval of governor {0} does not hold for this change on this chain")]
    BadApproval(u8),
    #[error("{0} is not a governance key of this chain")]
    NotGovernor(Address),
    #[error("the keys of validator {0} are not valid curve points")]
    BadKey(MeshKey),
    #[error("the proof of possession of validator {0} does not hold")]
    BadPossession(MeshKey),
    #[error("validator {0} already has that mesh key or vote key")]
    Duplicate(MeshKey),
    #[error("{0} is not a validator")]
    NotMember(MeshKey),
    #[error("a set needs at least {MIN_VALIDATORS} validators")]
    TooFewValidators,
    #[error("a set holds at most {MAX_VALIDATORS} validators")]
    TooManyValidators,
}

impl ChangeError {
    /// Whether the same change may pass in a later block.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Early { .. } | Self::EpochClosed)
    }
}

impl Change {
    /// The serial number, the base, the longest action with its tag, and the list of approvals.
    pub(crate) const MAX_SIZE: usize = u64::SIZE
        + Digest::SIZE
        + (1 + Validator::MAX_SIZE + Possession::SIZE)
        + (2 + MAX_GOVERNORS * (1 + Signature::SIZE));

    /// A change of `set` that nobody has approved yet. To have it follow changes that are not in
    /// effect yet, [apply](ValidatorSet::apply) those to the set first.
    pub fn new(set: &ValidatorSet, action: Action) -> Self {
        Self { serial: set.serial(), base: set.membership(), action, approvals: Vec::new() }
    }

    /// Adds a governor's approval. Governors may sign in any order, and twice.
    pub fn approve(&mut self, genesis: &Genesis, key: &AccountKey) -> Result<(), ChangeError> {
        let (governor, _) = (0..)
            .zip(&genesis.governance().keys)
            .find(|(_, address)| **address == key.address())
            .ok_or(ChangeError::NotGovernor(key.address()))?;
        let signature = key.sign(&namespace(genesis.chain_id()), &self.message());
        self.approvals.retain(|approval| approval.governor != governor);
        self.approvals.push(Approval { governor, signature });
        self.approvals.sort_by_key(|approval| approval.governor);
        Ok(())
    }

    /// Checks all that does not depend on the set: the approvals, and a newcomer's proof.
    pub fn authorize(&self, genesis: &Genesis) -> Result<(), ChangeError> {
        let Governance { threshold, keys } = genesis.governance();
        if !self.approvals.is_sorted_by(|a, b| a.governor < b.governor) {
            return Err(ChangeError::RepeatedApproval);
        }
        let (namespace, message) = (namespace(genesis.chain_id()), self.message());
        for Approval { governor, signature } in &self.approvals {
            let key = keys.get(usize::from(*governor));
            if !key.is_some_and(|key| signatures::holds(key, &namespace, &message, signature)) {
                return Err(ChangeError::BadApproval(*governor));
            }
        }
        let (have, need) = (self.approvals.len(), usize::from(*threshold));
        if have < need {
            return Err(ChangeError::TooFewApprovals { have, need });
        }
        match &self.action {
            Action::Add(candidate) if !candidate.proves_possession() => {
                Err(ChangeError::BadPossession(candidate.validator.mesh_key))
            }
            _ => Ok(()),
        }
    }

    fn message(&self) -> Vec<u8> {
        [self.serial.to_bytes(), self.base.to_bytes(), self.action.to_bytes()].concat()
    }
}

fn namespace(chain: &ChainId) -> Vec<u8> {
    [b"kestrel/change/v2".as_slice(), &chain.0].concat()
}

impl Write for Action {
    fn write(&self, buf: &mut impl BufMut) {
        match self {
            Self::Add(candidate) => {
                buf.put_u8(0);
                candidate.write(buf);
            }
            Self::Remove(mesh_key) => (1u8, *mesh_key).write(buf),
            Self::Move { mesh_key, mesh_address, state_address } => {
                (2u8, *mesh_key).write(buf);
                mesh_address.write(buf);
                state_address.write(buf);
            }
        }
    }
}

impl EncodeSize for Action {
    fn encode_size(&self) -> usize {
        1 + match self {
            Self::Add(candidate) => candidate.encode_size(),
            Self::Remove(mesh_key) => mesh_key.encode_size(),
            Self::Move { mesh_key, mesh_address, state_address } => {
                mesh_key.encode_size() + mesh_address.encode_size() + state_address.encode_size()
            }
        }
    }
}

impl Read for Action {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        match u8::read(buf)? {
            0 => Candidate::read(buf).map(Self::Add),
            1 => MeshKey::read(buf).map(Self::Remove),
            2 => Ok(Self::Move {
                mesh_key: MeshKey::read(buf)?,
                mesh_address: Endpoint::read(buf)?,
                state_address: Endpoint::read(buf)?,
            }),
            other => Err(DecodeError::InvalidEnum(other)),
        }
    }
}

impl Write for Change {
    fn write(&self, buf: &mut impl BufMut) {
        (self.serial, self.base).write(buf);
        self.action.write(buf);
        write_list(&self.approvals, buf);
    }
}

impl EncodeSize for Change {
    fn encode_size(&self) -> usize {
        (self.serial, self.base).encode_size()
            + self.action.encode_size()
            + list_size(&self.approvals)
    }
}

impl Read for Change {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        Ok(Self {
            serial: u64::read(buf)?,
            base: Digest::read(buf)?,
            action: Action::read(buf)?,
            approvals: read_list(buf, MAX_GOVERNORS)?,
        })
    }
}
