//! A block's header.
//!
//! A header repeats every change of the set accepted so far in its epoch. So a node that has just
//! arrived can check the next block from one header and the current set, with no history and no
//! state, and an epoch's last header alone says who signs the next epoch.

use bytes::BufMut;
use commonware_codec::{Buf, Copying, EncodeSize, FixedSize, Read, ReadExt, Write};
use commonware_consensus::types::View;
use kestrel_trie::Hash;

use crate::{
    Change, DecodeError, Digest, Epochs, MAX_CHANGES, Wire,
    engine::{self, Commitment, Context},
    wire::{list_size, read_list, serde_as_hex, tagged_hash, write_list},
};

/// All of a block but its transfers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Genesis is 0.
    pub height: u64,
    /// The digest of the header before.
    pub parent: Digest,
    /// The proposer's clock, in milliseconds since 1970. It may be before the parent's.
    pub timestamp: u64,
    /// The state after this block.
    pub state_root: Hash,
    /// The digest of the transfers.
    pub body: Digest,
    /// The digest of the validator set that signs this block.
    pub set: Digest,
    /// The round, leader and parent for which it was first proposed.
    pub context: Context,
    /// Every change accepted in this epoch, up to and with this block.
    pub changes: Vec<Change>,
}

impl Header {
    /// Two numbers and four hashes, then the context: three numbers, a key and a commitment.
    const FIXED_SIZE: usize = 2 * 8 + 4 * 32 + (3 * 8 + 32 + Commitment::SIZE);
    /// The longest encoding.
    pub const MAX_SIZE: usize = Self::FIXED_SIZE + 2 + MAX_CHANGES * Change::MAX_SIZE;

    /// The header with which the encoding of a block begins, whatever has become of the rest.
    pub fn at_start_of(block: &[u8]) -> Option<Self> {
        Self::read(&mut Copying(block)).ok()
    }

    /// The block's name.
    pub fn digest(&self) -> Digest {
        Digest(tagged_hash("kestrel/header/v1", &self.to_bytes()))
    }

    /// The epoch in which it was proposed.
    pub fn epoch(&self) -> u64 {
        self.context.round.epoch().get()
    }

    /// The view in which it was first proposed.
    pub fn view(&self) -> u64 {
        self.context.round.view().get()
    }

    /// The changes that a child must repeat: none if this header ends its epoch.
    pub fn carried_changes(&self, epochs: Epochs) -> &[Change] {
        if epochs.is_last(self.height) { &[] } else { &self.changes }
    }
}

impl Write for Header {
    fn write(&self, buf: &mut impl BufMut) {
        (self.height, self.parent, self.timestamp).write(buf);
        (self.state_root.0, self.body, self.set).write(buf);
        // Not the engine's own encoding, whose varints would move the fields about.
        let Context { leader, parent: (parent_view, parent), .. } = &self.context;
        (self.epoch(), self.view()).write(buf);
        leader.write(buf);
        (parent_view.get(), *parent).write(buf);
        write_list(&self.changes, buf);
    }
}

impl EncodeSize for Header {
    fn encode_size(&self) -> usize {
        Self::FIXED_SIZE + list_size(&self.changes)
    }
}

impl Read for Header {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        Ok(Self {
            height: read_number(buf)?,
            parent: Digest::read(buf)?,
            timestamp: u64::read(buf)?,
            state_root: Hash(ReadExt::read(buf)?),
            body: Digest::read(buf)?,
            set: Digest::read(buf)?,
            context: Context {
                round: engine::round(read_number(buf)?, read_number(buf)?),
                leader: ReadExt::read(buf)?,
                parent: (View::new(read_number(buf)?), ReadExt::read(buf)?),
            },
            changes: read_list(buf, MAX_CHANGES)?,
        })
    }
}

fn read_number(buf: &mut impl Buf) -> Result<u64, DecodeError> {
    engine::bounded(u64::read(buf)?)
}

serde_as_hex!(Header);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{engine::NUMBER_LIMIT, testing::Committee};

    #[test]
    fn a_height_epoch_or_view_that_no_chain_reaches_is_not_decoded() {
        let sound = Committee::new(4, 10, Hash([0; 32])).step().block.header().clone();
        let changes: [fn(&mut Header, u64); 4] = [
            |header, it| header.height = it,
            |header, it| header.context.round = engine::round(it, 1),
            |header, it| header.context.round = engine::round(0, it),
            |header, it| header.context.parent.0 = View::new(it),
        ];
        for change in changes {
            for number in [NUMBER_LIMIT - 1, NUMBER_LIMIT, u64::MAX] {
                let mut header = sound.clone();
                change(&mut header, number);
                assert_eq!(Header::from_bytes(&header.to_bytes()).is_ok(), number < NUMBER_LIMIT);
            }
        }
    }
}
