//! What a server answers.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::{Key, Leaf, Position, Value};

use super::{MAX_LEAVES, VERSION, WireError, check_end, check_version, get_padded};

const STATUS: u8 = 0;
const FRAGMENTS: u8 = 1;
const LEAVES: u8 = 2;
const PRUNED: u8 = 3;
const BUSY: u8 = 4;
const NOT_HELD: u8 = 5;
const NOT_UNDERSTOOD: u8 = 6;
const DIFFERENCES: u8 = 7;
const EXPORT: u8 = 8;

/// A reply. Everything in it is a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// Whether the server holds the whole state, and so has no excuse for leaving anything out.
    pub complete: bool,
    /// How long the server kept the request, which tells a slow server from a full link.
    pub took: Duration,
    /// How much it has been serving.
    pub demand: Demand,
    /// The answer.
    pub body: Body,
}

/// What a server has sent in the last several seconds, by which a herd evens out its requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// In units of [`Self::UNIT`].
    pub rate: u16,
    /// Whether a good part of that went to others than the caller.
    pub shared: bool,
}

impl Demand {
    /// Bytes a second.
    pub const UNIT: f64 = 10_000.0;
}

/// The answer to a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// The parts of the key space that the server holds whole.
    Status(HeldMap),
    /// Back to back, one for each thing asked: a fragment or [`NOT_HELD`](super::NOT_HELD).
    Fragments(Bytes),
    /// What [`Version::export`](kestrel_store::Version::export) makes of a subtree.
    Export(Bytes),
    /// What [`encode_leaves`] makes of the leaves that a digest lacks.
    Leaves(Bytes),
    /// What [`Fingerprints::compare`](super::Fingerprints::compare) makes.
    Differences(Bytes),
    /// No data.
    Refused(Refusal),
}

/// Why a server sends no data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The version is older than those it keeps.
    #[error("pruned: the peer keeps heights {oldest} to {newest}")]
    Pruned {
        /// The first height that it keeps.
        oldest: u64,
        /// Its newest final height.
        newest: u64,
    },
    /// It is over its budget.
    #[error("the peer is busy for {retry_after:?}")]
    Busy {
        /// When it expects to have room.
        retry_after: Duration,
    },
    /// It does not know the version, or lacks that part of it.
    #[error("the peer does not hold it")]
    NotHeld,
    /// It could not decode the request.
    #[error("the peer did not understand the request")]
    NotUnderstood,
}

/// One bit for each first byte of a key, from the high bit of the first byte on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeldMap(pub [u8; 32]);

impl Body {
    /// Its fragments, export, leaves or differences, unchecked.
    pub fn data(&self) -> &[u8] {
        match self {
            Self::Fragments(bytes) | Self::Export(bytes) => bytes,
            Self::Leaves(bytes) | Self::Differences(bytes) => bytes,
            Self::Status(_) | Self::Refused(_) => &[],
        }
    }
}

impl HeldMap {
    /// The depth of a part.
    pub const DEPTH: usize = 8;

    /// Where the keys with this first byte are.
    pub fn position(part: u8) -> Position {
        Position::of(&Key([part; 32]), Self::DEPTH)
    }

    /// The parts that either holds.
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// From whether each part is held, in order.
    pub fn new(parts: impl Iterator<Item = bool>) -> Self {
        let mut map = Self::default();
        for (part, held) in parts.take(256).enumerate() {
            map.0[part / 8] |= u8::from(held) << (7 - part % 8);
        }
        map
    }

    /// Whether the part of the key space where `position` starts is held.
    pub fn holds(&self, position: Position) -> bool {
        let part = usize::from(position.first_key().0[0]);
        self.0[part / 8] & (0x80 >> (part % 8)) != 0
    }
}

impl Reply {
    /// Its bytes.
    pub fn encode(&self) -> Bytes {
        let mut out = vec![VERSION, u8::from(self.complete) | u8::from(self.demand.shared) << 1];
        put_millis(&mut out, self.took);
        out.put_u16(self.demand.rate);
        let mut tagged = |tag: u8, bytes: &[u8]| {
            out.reserve_exact(1 + bytes.len());
            out.put_u8(tag);
            out.put_slice(bytes);
        };
        match &self.body {
            Body::Status(held) => tagged(STATUS, &held.0),
            Body::Fragments(bytes) => tagged(FRAGMENTS, bytes),
            Body::Export(bytes) => tagged(EXPORT, bytes),
            Body::Leaves(bytes) => tagged(LEAVES, bytes),
            Body::Differences(bytes) => tagged(DIFFERENCES, bytes),
            Body::Refused(Refusal::NotHeld) => tagged(NOT_HELD, &[]),
            Body::Refused(Refusal::NotUnderstood) => tagged(NOT_UNDERSTOOD, &[]),
            Body::Refused(Refusal::Pruned { oldest, newest }) => {
                tagged(PRUNED, [oldest.to_be_bytes(), newest.to_be_bytes()].as_flattened());
            }
            Body::Refused(Refusal::Busy { retry_after }) => {
                out.put_u8(BUSY);
                put_millis(&mut out, *retry_after);
            }
        }
        out.into()
    }

    /// Reads one reply from a stranger, without copying or checking its data.
    pub fn decode(mut bytes: Bytes) -> Result<Self, WireError> {
        let bytes = &mut bytes;
        check_version(bytes)?;
        let (complete, shared) = match bytes.try_get_u8()? {
            flags @ 0..4 => (flags & 1 != 0, flags & 2 != 0),
            _ => return Err(WireError::Malformed("unknown flags")),
        };
        let took = get_millis(bytes)?;
        let demand = Demand { rate: bytes.try_get_u16()?, shared };
        let body = match bytes.try_get_u8()? {
            STATUS => Body::Status(HeldMap(get_padded(bytes, 32)?)),
            FRAGMENTS => Body::Fragments(std::mem::take(bytes)),
            EXPORT => Body::Export(std::mem::take(bytes)),
            LEAVES => Body::Leaves(std::mem::take(bytes)),
            DIFFERENCES => Body::Differences(std::mem::take(bytes)),
            PRUNED => Body::Refused(Refusal::Pruned {
                oldest: bytes.try_get_u64()?,
                newest: bytes.try_get_u64()?,
            }),
            BUSY => Body::Refused(Refusal::Busy { retry_after: get_millis(bytes)? }),
            NOT_HELD => Body::Refused(Refusal::NotHeld),
            NOT_UNDERSTOOD => Body::Refused(Refusal::NotUnderstood),
            _ => return Err(WireError::Malformed("unknown reply")),
        };
        check_end(bytes)?;
        Ok(Self { complete, took, demand, body })
    }
}

fn put_millis(out: &mut Vec<u8>, duration: Duration) {
    out.put_u16(duration.as_millis().try_into().unwrap_or(u16::MAX));
}

fn get_millis(bytes: &mut Bytes) -> Result<Duration, WireError> {
    Ok(Duration::from_millis(bytes.try_get_u16()?.into()))
}

/// Each leaf's key, the length of its value, and the value.
pub fn encode_leaves<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> Bytes {
    let mut out = Vec::new();
    for Leaf { key, value } in leaves {
        out.put_slice(&key.0);
        out.put_u8(value.as_bytes().len() as u8);
        out.put_slice(value.as_bytes());
    }
    out.into()
}

/// Reads at most [`MAX_LEAVES`] leaves, which are claims until a hash bears them out.
pub fn decode_leaves(mut bytes: &[u8]) -> Result<Vec<Leaf>, WireError> {
    let mut leaves = Vec::new();
    while !bytes.is_empty() {
        if leaves.len() == MAX_LEAVES {
            return Err(WireError::Malformed("too many leaves"));
        }
        let key = Key(get_padded(&mut bytes, 32)?);
        let length = usize::from(bytes.try_get_u8()?);
        let value = bytes.split_off(..length).ok_or(WireError::Truncated)?;
        let value = Value::new(value).ok_or(WireError::Malformed("a value is too long"))?;
        leaves.push(Leaf { key, value });
    }
    Ok(leaves)
}
