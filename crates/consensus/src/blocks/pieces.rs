//! How a block's shards are bundled into pieces, who gets which, and the messages for that. No I/O.
//!
//! A block is coded into one shard for each validator, of which any third rebuilds it. Sent singly
//! they would be hundreds of small packets for everyone. So the leader gives each of a few dozen
//! *relays* a piece of several shards, and names an audience for it, such that every validator gets
//! a quarter more pieces than it needs. A relay sends 1.25 blocks for each shard of its piece, so a
//! large block is cut into narrower pieces for more relays. The next leader is also sent the block whole, since it has the
//! least time to wait for a relay.

use bytes::Bytes;
use commonware_codec::{Buf, Encode, Error, FixedSize, Read, ReadExt};
use commonware_coding::{Config, Scheme};
use commonware_consensus::{marshal::coding::types::coding_config_for_participants, types::Round};
use commonware_runtime::IoBuf;
use kestrel_ledger::{
    Block, MAX_CHANGES, MIN_VALIDATORS,
    engine::{Coding, Commitment},
};

/// No block takes more pieces than this to rebuild, in its wide cut and in its narrow one.
const MOST_NEEDED: [u16; 2] = [20, 50];
/// A block is cut wide while the shards of a piece times its size are no more than this. A relay
/// then sends for at most 40 ms at 1 Gbit/s.
const MOST_WIDE_BYTES: usize = 4_000_000;
/// A coded block ends with its shard counts.
const MAX_CODED: usize = Block::MAX_SIZE + Config::SIZE;

pub(super) type Shard = <Coding as Scheme>::Shard;

/// The sizes that follow from a block's shard counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cut {
    /// Shards in a piece.
    pub width: u16,
    /// Pieces in all.
    pub pieces: u16,
    /// Pieces that rebuild the block.
    pub needed: u16,
}

impl Cut {
    /// The wide cut and the narrow one. In a set of up to 60 they are the same.
    pub fn both(counts: Config) -> [Self; 2] {
        let least = counts.minimum_shards.get();
        let all = least.saturating_add(counts.extra_shards.get());
        let widths = MOST_NEEDED.map(|needed| least.div_ceil(needed));
        widths.map(|width| Self { width, pieces: all / width, needed: least.div_ceil(width) })
    }

    /// The one for a block of so many bytes.
    pub fn for_block(counts: Config, bytes: usize) -> Self {
        let [wide, narrow] = Self::both(counts);
        if usize::from(wide.width) * bytes <= MOST_WIDE_BYTES { wide } else { narrow }
    }

    /// The one that `piece` is of. `None` if it has neither's width.
    pub fn of(piece: &Piece) -> Option<Self> {
        let is_it = |cut: &Self| usize::from(cut.width) == piece.shards.len();
        Self::both(piece.commitment.config()).into_iter().find(is_it)
    }

    /// How many pieces each validator is sent, unless all get all.
    pub fn ample(self) -> u16 {
        self.needed + self.needed.div_ceil(4)
    }
}

/// The validators that one relay serves. Each is in the audiences of `reach` of the `relays`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Audience {
    pub relay: u16,
    pub relays: u16,
    pub reach: u16,
}

impl Audience {
    /// No larger a part of the set than a leader names that is connected to `peers` validators.
    pub(super) fn at_most(self, cut: Cut, peers: u16) -> Self {
        let (relays, reach) = (self.relays.max(cut.pieces.min(peers)), self.reach.min(cut.ample()));
        Self { relays, reach, ..self }
    }

    pub fn includes(self, validator: usize) -> bool {
        let place = (validator + usize::from(self.relay)).checked_rem(self.relays.into());
        place.is_some_and(|place| place < self.reach.into())
    }
}

/// Consecutive shards of a block. Nothing in it has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub round: Round,
    pub commitment: Commitment,
    pub first: u16,
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    /// From the leader to a relay, with an audience, or from a relay.
    Piece(Piece, Option<Audience>),
    /// To a relay, from a validator that is short of pieces.
    Want(Round),
    /// From the leader to the next one: the encoding of its block, not yet checked.
    Whole(Round, Bytes),
}

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Want(round) => (0u8, round).encode(),
            Self::Whole(round, block) => (2u8, round, block).encode(),
            Self::Piece(Piece { round, commitment, first, shards }, audience) => {
                let audience = audience.map(|it| (it.relay, it.relays, it.reach));
                (1u8, round, commitment, first, audience, shards).encode()
            }
        }
        .into()
    }

    /// Takes only pieces for a set of these `validators` or one that can follow it, which bounds
    /// their size.
    pub fn decode(mut bytes: IoBuf, validators: usize) -> Option<Self> {
        Self::read(&mut bytes, validators).ok().filter(|_| bytes.is_empty())
    }

    fn read(bytes: &mut impl Buf, validators: usize) -> Result<Self, Error> {
        match (u8::read(bytes)?, Round::read(bytes)?) {
            (0, round) => Ok(Self::Want(round)),
            (1, round) => {
                let (commitment, first) = (Commitment::read(bytes)?, u16::read(bytes)?);
                let counts = commitment.config();
                let size = counts.minimum_shards.get().saturating_add(counts.extra_shards.get());
                if usize::from(size) < MIN_VALIDATORS
                    || usize::from(size).abs_diff(validators) > MAX_CHANGES
                    || counts != coding_config_for_participants(size)
                {
                    return Err(Error::Invalid("Piece", "made for another set"));
                }
                let audience = Option::<(u16, u16, u16)>::read_cfg(bytes, &((), (), ()))?
                    .map(|(relay, relays, reach)| Audience { relay, relays, reach });
                let [wide, narrow] = Cut::both(counts).map(|cut| usize::from(cut.width));
                let shards = Vec::read_cfg(bytes, &((narrow..=wide).into(), (counts, MAX_CODED)))?;
                Ok(Self::Piece(Piece { round, commitment, first, shards }, audience))
            }
            (2, round) => {
                Ok(Self::Whole(round, Bytes::read_cfg(bytes, &(..=Block::MAX_SIZE).into())?))
            }
            (tag, _) => Err(Error::InvalidEnum(tag)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everyone_is_sent_enough_pieces_also_with_a_third_absent() {
        let sizes = (4..=1024u16).step_by(3).chain([5, 6, 60, 63, 300]);
        for (size, bytes) in sizes.flat_map(|size| [(size, 0), (size, Block::MAX_SIZE)]) {
            let counts = coding_config_for_participants(size);
            let cut = Cut::for_block(counts, bytes);
            assert!(cut.needed * cut.width >= counts.minimum_shards.get());
            assert!(cut.pieces * cut.width <= size);

            let relays = cut.pieces.min(size - (size - 1) / 3 - 1);
            let audience = |relay| Audience { relay, relays, reach: cut.ample() };
            for validator in 0..size.into() {
                let sent = (0..relays).filter(|&relay| audience(relay).includes(validator)).count();
                assert!((cut.needed..=cut.ample()).contains(&(sent as u16)), "{sent} of {size}");
            }
        }
    }
}
