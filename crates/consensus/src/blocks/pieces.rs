//! How a slice is cut into pieces, who gets which, and the messages for that. No I/O.
//!
//! A slice is coded into one shard for each validator, of which any third rebuilds it. Sent singly
//! they would be hundreds of small packets for everyone. So the leader gives each of a few dozen
//! *relays* a piece of several shards, and names an audience for it, such that every validator gets
//! a quarter more pieces than it needs. A small slice goes to everyone whole, which is a hop quicker.

use bytes::Bytes;
use commonware_codec::{Buf, Encode, Error, Read, ReadExt};
use commonware_coding::{Config, Scheme};
use commonware_consensus::types::Round;
use commonware_cryptography::{Hasher, Sha256, ed25519::Signature, sha256::Digest};
use commonware_parallel::Strategy;
use commonware_runtime::IoBuf;
use kestrel_ledger::{
    MAX_TRANSFERS, Transfer,
    engine::{Coding, read_round},
};

use super::slices::{Label, MAX_SLICES, Slice, most_bytes};

/// No slice takes more pieces than this to rebuild.
const MOST_NEEDED: u16 = 20;
/// A slice travels whole if a copy for each validator comes to no more, which takes 8 ms at 1 Gbit/s.
const MOST_WHOLE_BYTES: usize = 1_000_000;

/// What a relay should send of one slice at most, which takes 0.1 s there.
const MOST_RELAYED_BYTES: usize = 12_500_000;

pub(super) type Shard = <Coding as Scheme>::Shard;

/// The sizes that follow from a set's shard counts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cut {
    /// Shards in a piece.
    pub width: u16,
    /// Pieces in all.
    pub pieces: u16,
    /// Pieces that rebuild the slice.
    pub needed: u16,
}

impl Cut {
    pub fn of(counts: Config) -> Self {
        let least = counts.minimum_shards.get();
        let (all, width) = (least + counts.extra_shards.get(), least.div_ceil(MOST_NEEDED));
        Self { width, pieces: all / width, needed: least.div_ceil(width) }
    }

    /// The transfers of a slice whose relays each send [`MOST_RELAYED_BYTES`]. Where all relay every slice, any number.
    pub fn most_transfers(counts: Config) -> usize {
        let (cut, members) = (Self::of(counts), counts.total_shards() as usize);
        if cut.width == 1 {
            return MAX_TRANSFERS;
        }
        let audience = members * usize::from(cut.ample()) / usize::from(cut.pieces);
        MOST_RELAYED_BYTES * usize::from(cut.needed) / audience.max(1) / Transfer::SIZE
    }

    /// How many pieces each validator is sent, unless all get all.
    pub fn ample(self) -> u16 {
        self.needed + self.needed.div_ceil(4)
    }
}

fn travels_whole(size: usize, counts: Config) -> bool {
    size * (counts.total_shards() as usize - 1) <= MOST_WHOLE_BYTES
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

/// What one message holds of a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Whole(Bytes),
    /// Consecutive shards, and the index of the first.
    Shards(u16, Vec<Shard>),
}

/// A slice that is ready to be sent.
pub(crate) struct Loads {
    pub size: u32,
    pub root: Digest,
    pub each: Vec<Load>,
}

impl Loads {
    pub fn of(slice: &Slice, counts: Config, strategy: &impl Strategy) -> Self {
        let (bytes, width) = (slice.encode(), Cut::of(counts).width.into());
        let size = bytes.len() as u32;
        if travels_whole(bytes.len(), counts) {
            return Self { size, root: Sha256::hash(&[&bytes]), each: vec![Load::Whole(bytes)] };
        }
        let (root, shards) =
            Coding::encode(&counts, bytes, strategy).expect("the sizes are bounded");
        let pieces = (0..).step_by(width).zip(shards.chunks_exact(width));
        Self {
            size,
            root,
            each: pieces.map(|(first, it)| Load::Shards(first, it.into())).collect(),
        }
    }
}

/// Nothing in it has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub label: Label,
    pub signature: Signature,
    pub load: Load,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Message {
    /// With an audience, it is from the leader to a relay.
    Piece(Box<Piece>, Option<Audience>),
    /// From a validator that is short of pieces, with a bit for the number of each such slice.
    Want(Round, u16),
    /// To the leader, from whoever it has sent a piece of the slice with this number.
    Got(Round, u8),
}

const _: () = assert!(MAX_SLICES as u32 <= u16::BITS);

impl Message {
    pub fn encode(self) -> IoBuf {
        match self {
            Self::Want(round, numbers) => (round, 0u8, numbers).encode(),
            Self::Got(round, number) => (round, 1u8, number).encode(),
            Self::Piece(piece, audience) => {
                let Piece { label: Label { round, number, size, root }, signature, load } = *piece;
                let audience = audience.map(|it| (it.relay, it.relays, it.reach));
                let head = (round, 2u8, number, size, root, signature, audience);
                match load {
                    Load::Whole(bytes) => (head, bytes).encode(),
                    Load::Shards(first, shards) => (head, first, shards).encode(),
                }
            }
        }
        .into()
    }

    /// The round of a message, which says under which set to decode it.
    pub fn round(bytes: &IoBuf) -> Option<Round> {
        read_round(&mut bytes.clone()).ok()
    }

    /// Takes no piece that is longer than its label says.
    pub fn decode(mut bytes: IoBuf, counts: Config) -> Option<Self> {
        Self::read(&mut bytes, counts).ok().filter(|_| bytes.is_empty())
    }

    fn read(bytes: &mut impl Buf, counts: Config) -> Result<Self, Error> {
        match (read_round(bytes)?, u8::read(bytes)?) {
            (round, 0) => Ok(Self::Want(round, u16::read(bytes)?)),
            (round, 1) => Ok(Self::Got(round, u8::read(bytes)?)),
            (round, 2) => {
                let (number, size) = (u8::read(bytes)?, u32::read(bytes)?);
                let label = Label { round, number, size, root: Digest::read(bytes)? };
                let (signature, size) = (Signature::read(bytes)?, size as usize);
                if number >= MAX_SLICES || size > most_bytes(MAX_TRANSFERS) {
                    return Err(Error::Invalid("Piece", "more than a view can have"));
                }
                let audience = Option::<(u16, u16, u16)>::read_cfg(bytes, &((), (), ()))?
                    .map(|(relay, relays, reach)| Audience { relay, relays, reach });
                let load = if travels_whole(size, counts) {
                    Load::Whole(Bytes::read_cfg(bytes, &(size..=size).into())?)
                } else {
                    let (first, width) = (u16::read(bytes)?, usize::from(Cut::of(counts).width));
                    let bounds = ((width..=width).into(), (counts, size));
                    Load::Shards(first, Vec::read_cfg(bytes, &bounds)?)
                };
                Ok(Self::Piece(Piece { label, signature, load }.into(), audience))
            }
            (_, tag) => Err(Error::InvalidEnum(tag)),
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::marshal::coding::types::coding_config_for_participants;

    use super::*;

    #[test]
    fn everyone_is_sent_enough_pieces_also_with_a_third_absent() {
        for size in (4..=1024u16).step_by(3).chain([5, 6, 60, 63, 300]) {
            let counts = coding_config_for_participants(size);
            let cut = Cut::of(counts);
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
