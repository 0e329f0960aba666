//! The governors, whose signatures allow a change of the validators, the protocol or themselves.

use serde::{Deserialize, Serialize};

use crate::{Address, ChangeError, MAX_GOVERNORS, wire::encode_fields};

/// Who may approve a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Governance {
    /// How many of the keys must approve a change.
    pub threshold: u8,
    /// The governors' Ed25519 keys.
    #[serde(deserialize_with = "crate::wire::writable_list")]
    pub keys: Vec<Address>,
}

impl Governance {
    /// Checks that the keys are few enough and distinct, can reach the threshold, and each take a
    /// secret to sign for.
    pub fn check(&self) -> Result<(), ChangeError> {
        let Self { threshold, keys } = self;
        let is_sound = keys.len() <= MAX_GOVERNORS
            && (1..=keys.len()).contains(&usize::from(*threshold))
            && (1..keys.len()).all(|index| !keys[..index].contains(&keys[index]));
        if let Some(key) = keys.iter().find(|key| key.is_anyones()) {
            return Err(ChangeError::AnyonesKey(*key));
        }
        if is_sound { Ok(()) } else { Err(ChangeError::BadGovernance) }
    }
}

encode_fields!(Governance { threshold, keys[MAX_GOVERNORS] });
