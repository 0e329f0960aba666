//! What the governors can decide.

use std::{fmt, num::NonZeroU16};

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, FixedSize, Read, ReadExt, Write};
use serde::{Deserialize, Serialize};

use crate::{Candidate, DecodeError, Endpoint, Governance, MeshKey, Possession, Switch, Validator};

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
    /// Removes one validator and adds another in one step, as when a key is rotated.
    Replace {
        /// Who leaves.
        old: MeshKey,
        /// Who takes its place.
        new: Candidate,
    },
    /// Replaces the governors. The new ones approve every later change, also in the same epoch.
    Governors(Governance),
    /// Moves the chain to the next protocol.
    Switch(Switch),
    /// Sets the most transfers in a block. It came with protocol 2.
    BlockLimit(NonZeroU16),
}

impl Action {
    /// That of a replacement, which is the longest.
    pub(crate) const MAX_SIZE: usize = 1 + MeshKey::SIZE + Validator::MAX_SIZE + Possession::SIZE;

    /// The validator that it brings into the set.
    pub fn newcomer(&self) -> Option<&Candidate> {
        match self {
            Self::Add(new) | Self::Replace { new, .. } => Some(new),
            _ => None,
        }
    }

    /// The member that it puts at addresses which nobody has dialled yet: a newcomer, or one of `members` that moves.
    pub fn untried<'a>(
        &self,
        mut members: impl Iterator<Item = &'a Validator>,
    ) -> Option<Validator> {
        let Self::Move { mesh_key, mesh_address, state_address } = self.clone() else {
            return self.newcomer().map(|it| it.validator.clone());
        };
        let moved = members.find(|it| it.mesh_key == mesh_key)?;
        Some(Validator { mesh_address, state_address, ..moved.clone() })
    }

    /// The validator that it takes out of the set.
    pub fn leaver(&self) -> Option<&MeshKey> {
        match self {
            Self::Remove(old) | Self::Replace { old, .. } => Some(old),
            _ => None,
        }
    }
}

/// One line, for people.
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = |Candidate { validator: new, .. }: &Candidate| {
            format!("{} at {} and {}", new.mesh_key, new.mesh_address, new.state_address)
        };
        match self {
            Self::Add(new) => write!(f, "add {}", place(new)),
            Self::Remove(key) => write!(f, "remove {key}"),
            Self::Move { mesh_key, mesh_address, state_address } => {
                write!(f, "move {mesh_key} to {mesh_address} and {state_address}")
            }
            Self::Replace { old, new } => write!(f, "replace {old} by {}", place(new)),
            Self::Governors(Governance { threshold, keys }) => {
                write!(f, "replace the governors by any {threshold} of")?;
                keys.iter().try_for_each(|key| write!(f, " {key}"))
            }
            Self::Switch(Switch { protocol, epoch }) => {
                write!(f, "run protocol {protocol} from epoch {epoch}")
            }
            Self::BlockLimit(limit) => write!(f, "limit a block to {limit} transfers"),
        }
    }
}

impl Write for Action {
    fn write(&self, buf: &mut impl BufMut) {
        match self {
            Self::Add(new) => (0u8, new.clone()).write(buf),
            Self::Remove(mesh_key) => (1u8, *mesh_key).write(buf),
            Self::Move { mesh_key, mesh_address, state_address } => {
                (2u8, *mesh_key, mesh_address.clone(), state_address.clone()).write(buf);
            }
            Self::Replace { old, new } => (3u8, *old, new.clone()).write(buf),
            Self::Governors(governance) => (4u8, governance.clone()).write(buf),
            Self::Switch(switch) => (5u8, *switch).write(buf),
            Self::BlockLimit(limit) => (6u8, *limit).write(buf),
        }
    }
}

impl EncodeSize for Action {
    fn encode_size(&self) -> usize {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        bytes.len()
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
            3 => Ok(Self::Replace { old: MeshKey::read(buf)?, new: Candidate::read(buf)? }),
            4 => Governance::read(buf).map(Self::Governors),
            5 => Switch::read(buf).map(Self::Switch),
            6 => NonZeroU16::read(buf).map(Self::BlockLimit),
            other => Err(DecodeError::InvalidEnum(other)),
        }
    }
}
