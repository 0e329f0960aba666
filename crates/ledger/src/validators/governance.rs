//! The governors, whose signatures allow a change of the validators, the protocol or themselves.

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Read, ReadExt, Write};
use serde::{Deserialize, Serialize};

use crate::{
    Address, ChangeError, DecodeError, MAX_GOVERNORS,
    wire::{list_size, read_list, write_list},
};

/// Who may approve a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Governance {
    /// How many of the keys must approve a change.
    pub threshold: u8,
    /// The governors' Ed25519 keys.
    pub keys: Vec<Address>,
}

impl Governance {
    /// Checks that the keys are few enough and distinct, and can reach the threshold.
    pub fn check(&self) -> Result<(), ChangeError> {
        let Self { threshold, keys } = self;
        let is_sound = keys.len() <= MAX_GOVERNORS
            && (1..=keys.len()).contains(&usize::from(*threshold))
            && (1..keys.len()).all(|index| !keys[..index].contains(&keys[index]));
        if is_sound { Ok(()) } else { Err(ChangeError::BadGovernance) }
    }
}

impl Write for Governance {
    fn write(&self, buf: &mut impl BufMut) {
        self.threshold.write(buf);
        write_list(&self.keys, buf);
    }
}

impl EncodeSize for Governance {
    fn encode_size(&self) -> usize {
        self.threshold.encode_size() + list_size(&self.keys)
    }
}

impl Read for Governance {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        Ok(Self { threshold: u8::read(buf)?, keys: read_list(buf, MAX_GOVERNORS)? })
    }
}
