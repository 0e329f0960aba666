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
    /// Random, or two chains that were founded on one backup would share an id.
    pub salt: Digest,
}

impl Continues {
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
