//! What a genesis says of the chains whose state it goes on from. A chain id has one history for
//! ever, so going back to a backup founds a new chain.

use commonware_codec::Write;
use serde::{Deserialize, Serialize};

use crate::{
    ChainId, Digest,
    wire::{encode_fields, writable_list, write_list},
};

/// An earlier chain, and the last of its blocks that still counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ancestor {
    /// The earlier chain.
    pub chain_id: ChainId,
    /// Its transfers up to this height are in the state that the next chain began with, and no later one is.
    pub height: u64,
    /// The digest of its block at that height.
    pub digest: Digest,
}

encode_fields!(Ancestor { chain_id, height, digest });

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Continues {
    /// Oldest first.
    #[serde(deserialize_with = "writable_list")]
    pub ancestors: Vec<Ancestor>,
    /// Random, or two chains that were founded on one backup would share an id. It may end with [`NONE_LOST`].
    pub salt: Digest,
}

/// The founders' word that no refounding up to theirs has left out an account. It is a part of the salt, so that
/// releases which do not know it can read the genesis. Their own salts never have it.
const NONE_LOST: [u8; 8] = [0; 8];

/// Makes a random salt say that [every account has come through](crate::Genesis::has_every_account).
pub fn salt_with_every_account(mut salt: [u8; 32]) -> [u8; 32] {
    salt[32 - NONE_LOST.len()..].copy_from_slice(&NONE_LOST);
    salt
}

impl Continues {
    pub fn has_every_account(&self) -> bool {
        self.salt.0.ends_with(&NONE_LOST)
    }

    /// Whether it has an encoding, and names at least one chain and none twice.
    pub fn is_sound(&self) -> bool {
        let ids =
            std::collections::HashSet::<_>::from_iter(self.ancestors.iter().map(|it| it.chain_id));
        ids.len() == self.ancestors.len() && (1..=usize::from(u16::MAX)).contains(&ids.len())
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        write_list(&self.ancestors, bytes);
        self.salt.write(bytes);
    }
}
