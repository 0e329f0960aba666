//! The tree over a block's records, whose root goes into the state.
//!
//! Its leaves are *pages* of eight records. Hashes pair up from the left, and an odd last one moves up unchanged.

use kestrel_trie::{Value, side_by_side, threads_for};
use sha2::{Digest as _, Sha256};

use super::trailer::Trailer;
use crate::{Digest, Transfer};

pub(crate) const PAGE: usize = 8;
/// Hashing so many records takes about as long as one key's path does.
const RECORDS_A_PATH: usize = 4;

/// Eight pages, which are one subtree. Whoever keeps the hashes of a block's groups can check one group, and
/// prove its records, without reading the others.
#[derive(Clone, Copy, Debug)]
pub struct Group<'a> {
    /// It begins at the place `number * SIZE`.
    pub number: usize,
    /// From 1 to [`Self::SIZE`].
    pub records: &'a [Transfer],
    /// Its part of the trailer's bits.
    pub bits: [u8; 8],
}

impl<'a> Group<'a> {
    /// The records in each group but the last.
    pub const SIZE: usize = 64;

    /// Those of the `records` of a block's units. Without a trailer, all bits are 0.
    pub fn all(
        records: &'a [Transfer],
        trailer: Option<&'a Trailer>,
    ) -> impl Iterator<Item = Self> {
        records.chunks(Self::SIZE).enumerate().map(move |(number, records)| {
            let byte = |at| trailer.and_then(|it| it.bits.get(8 * number + at)).copied();
            Self { number, records, bits: std::array::from_fn(|at| byte(at).unwrap_or(0)) }
        })
    }

    /// The root of its subtree.
    pub fn hash(&self) -> Digest {
        root(self.page_hashes())
    }

    /// The bit of the record at this `place` of the block.
    pub fn made_account(&self, place: usize) -> bool {
        self.bits[place % Self::SIZE / 8] >> (place % 8) & 1 == 1
    }

    pub(crate) fn page_hashes(&self) -> Vec<Digest> {
        let pages = self.records.chunks(PAGE).zip(self.bits).zip(8 * self.number..);
        pages.map(|((records, bits), number)| page_hash(number, bits, records)).collect()
    }
}

pub(crate) fn page_hash(number: usize, bits: u8, records: &[Transfer]) -> Digest {
    let [high, low] = (number as u16).to_be_bytes();
    let mut hasher = Sha256::new_with_prefix([0, high, low, bits]);
    records.iter().for_each(|it| it.hash_into(&mut hasher));
    Digest(hasher.finalize().into())
}

fn pair(left: &Digest, right: &Digest) -> Digest {
    Digest(
        Sha256::new_with_prefix([1]).chain_update(left.0).chain_update(right.0).finalize().into(),
    )
}

fn level_above(level: &[Digest]) -> Vec<Digest> {
    level.chunks(2).map(|it| it.get(1).map_or(it[0], |right| pair(&it[0], right))).collect()
}

/// Of one hash or more.
fn root(mut level: Vec<Digest>) -> Digest {
    while level.len() > 1 {
        level = level_above(&level);
    }
    level[0]
}

/// The siblings on the way up from the hash `at`.
pub(crate) fn path_to(mut level: Vec<Digest>, mut at: usize) -> Vec<Digest> {
    let mut path = Vec::new();
    while level.len() > 1 {
        path.extend(level.get(at ^ 1));
        (level, at) = (level_above(&level), at / 2);
    }
    path
}

/// The root, if `path` has just the length for the `hash` at `at` among `width`.
pub(crate) fn root_from(
    mut hash: Digest,
    mut at: usize,
    mut width: usize,
    mut path: &[Digest],
) -> Option<Digest> {
    while width > 1 {
        if at ^ 1 < width {
            let other = path.split_off_first()?;
            hash = if at % 2 == 1 { pair(other, &hash) } else { pair(&hash, other) };
        }
        (at, width) = (at / 2, width.div_ceil(2));
    }
    path.is_empty().then_some(hash)
}

/// That of the block with these `records` in its units, unless there are none.
pub(super) fn leaf_value(records: &[Transfer], trailer: &Trailer) -> Option<Value> {
    let count = u16::try_from(records.len()).ok().filter(|it| *it > 0)?;
    let groups = Vec::from_iter(Group::all(records, Some(trailer)));
    let length = groups.len().div_ceil(threads_for(records.len() / RECORDS_A_PATH));
    let hash = |part: &[Group<'_>]| Vec::from_iter(part.iter().map(Group::hash));
    Some(block_value(
        trailer.timestamp,
        count,
        root(side_by_side(groups.chunks(length), hash).concat()),
    ))
}

/// The value of a block's leaf. No other leaf has 32 bytes.
pub(crate) fn block_value(timestamp: u64, count: u16, root: Digest) -> Value {
    let hasher = Sha256::new_with_prefix(timestamp.to_be_bytes()).chain_update(count.to_be_bytes());
    Value::new(&hasher.chain_update(root.0).finalize()).expect("a hash fits a value")
}
