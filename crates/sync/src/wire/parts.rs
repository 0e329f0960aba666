//! Parts of a subtree, and fingerprints of their hashes, from which a server can tell which differ.
//!
//! A changed part keeps its fingerprint once in four billion times. That costs a second try with
//! another salt, and never a wrong leaf.

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::{Hash, Position, Side};
use twox_hash::XxHash3_64;

use super::{MAX_LEVELS, WireError};

/// Positions up to [`MAX_LEVELS`] below the top of a subtree, in order. None contains another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parts(pub Vec<Position>);

/// What an asker has at each of some parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fingerprints {
    parts: Parts,
    salt: u64,
    prints: Vec<u32>,
}

impl Parts {
    /// A part is two bytes: a one, followed by the turns that lead to it from `top`.
    pub(super) fn encode_into(&self, top: Position, out: &mut Vec<u8>) {
        out.put_u16(self.0.len() as u16);
        for part in &self.0 {
            let key = part.first_key();
            let turns = (top.depth()..part.depth()).map(|depth| key.side(depth) == Side::Right);
            out.put_u16(turns.fold(1, |code, turn| code << 1 | u16::from(turn)));
        }
    }

    pub(super) fn decode(top: Position, bytes: &mut &[u8]) -> Result<Self, WireError> {
        let mut parts = Vec::<Position>::new();
        for _ in 0..bytes.try_get_u16()? {
            let code = bytes.try_get_u16()?;
            let levels = code.checked_ilog2().map(|levels| levels as usize);
            let levels =
                levels.filter(|it| *it <= MAX_LEVELS.min(Position::MAX_DEPTH - top.depth()));
            let turns = (0..levels.ok_or(WireError::Malformed("no such part"))?).rev();
            let side = |bit| if code >> bit & 1 == 0 { Side::Left } else { Side::Right };
            let part = turns.map(side).fold(top, Position::child);
            if parts.last().is_some_and(|last| *last >= part || last.contains(&part)) {
                return Err(WireError::Malformed("parts overlap or are out of order"));
            }
            parts.push(part);
        }
        Ok(Self(parts))
    }
}

impl Fingerprints {
    /// The positions must be as in [`Parts`].
    pub fn new(salt: u64, parts: &[(Position, Hash)]) -> Self {
        let (parts, prints) = parts.iter().map(|(at, hash)| (*at, print(salt, hash))).unzip();
        Self { parts: Parts(parts), salt, prints }
    }

    /// Where they were taken.
    pub fn parts(&self) -> &[Position] {
        &self.parts.0
    }

    /// One bit for each part, from the high bit of the first byte on, which is set if another hash
    /// stands for it in `hashes`. Where none does, it is set if the server `has_all` the leaves.
    pub fn compare(&self, hashes: &[Option<Hash>], has_all: bool) -> Bytes {
        let mut bits = vec![0; self.prints.len().div_ceil(8)];
        for (index, (hash, theirs)) in hashes.iter().zip(&self.prints).enumerate() {
            let differs = hash.map_or(has_all, |hash| print(self.salt, &hash) != *theirs);
            bits[index / 8] |= u8::from(differs) << (7 - index % 8);
        }
        bits.into()
    }

    pub(super) fn encode_into(&self, top: Position, out: &mut Vec<u8>) {
        self.parts.encode_into(top, out);
        out.put_u64(self.salt);
        self.prints.iter().for_each(|print| out.put_u32(*print));
    }

    pub(super) fn decode(top: Position, bytes: &mut &[u8]) -> Result<Self, WireError> {
        let (parts, salt) = (Parts::decode(top, bytes)?, bytes.try_get_u64()?);
        let prints = parts.0.iter().map(|_| bytes.try_get_u32()).collect::<Result<_, _>>()?;
        Ok(Self { parts, salt, prints })
    }
}

/// Reads what [`Fingerprints::compare`] made for so many parts.
pub fn decode_differences(bits: &[u8], parts: usize) -> Result<Vec<bool>, WireError> {
    if bits.len() != parts.div_ceil(8) {
        return Err(WireError::Malformed("not one bit for each part"));
    }
    Ok((0..parts).map(|index| bits[index / 8] & (0x80 >> (index % 8)) != 0).collect())
}

fn print(salt: u64, hash: &Hash) -> u32 {
    XxHash3_64::oneshot_with_seed(salt, &hash.0) as u32
}
