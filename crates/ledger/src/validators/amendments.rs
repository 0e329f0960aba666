//! What the governors have changed since genesis, beside the validators.
//!
//! It is part of every validator set, and of its digest. A part that is still as in genesis takes
//! no bytes, so a chain that never amends anything has sets of validators and nothing else.

use std::num::NonZeroU16;

use bytes::BufMut;
use commonware_codec::{EncodeSize, Write};
use serde::{Deserialize, Serialize};

use crate::{Governance, Switch};

const GOVERNANCE: u8 = 1;
const SWITCH: u8 = 2;
const BLOCK_LIMIT: u8 = 3;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Amendments {
    /// The governors, if those of genesis were ever replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance: Option<Governance>,
    /// The latest switch of protocol, if there was any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch: Option<Switch>,
    /// The most transfers in a block, if that of genesis was ever changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block_limit: Option<NonZeroU16>,
}

impl Write for Amendments {
    fn write(&self, buf: &mut impl BufMut) {
        self.governance.iter().for_each(|it| (GOVERNANCE, it.clone()).write(buf));
        self.switch.iter().for_each(|it| (SWITCH, *it).write(buf));
        self.block_limit.iter().for_each(|it| (BLOCK_LIMIT, *it).write(buf));
    }
}

impl EncodeSize for Amendments {
    fn encode_size(&self) -> usize {
        self.governance.as_ref().map_or(0, |it| 1 + it.encode_size())
            + self.switch.map_or(0, |it| 1 + it.encode_size())
            + self.block_limit.map_or(0, |it| 1 + it.encode_size())
    }
}
