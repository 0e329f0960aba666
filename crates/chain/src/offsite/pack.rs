//! An object of an archive: the records of 16 heights, after the length of each in four bytes. A length of 0 stands
//! for no block. It has no checksum, since headers verify each record.

use std::ops::Range;

use bytes::Bytes;
use kestrel_ledger::ChainId;

use crate::{archive::Heights, record::Record};

/// A larger object would cost fewer requests, and more memory: this one has 35 MB at 15,000 transfers a second.
pub(crate) const HEIGHTS: u64 = 16;
/// The heights of one folder of objects.
pub(crate) const GROUP: u64 = 1 << 16;
const TABLE: usize = 4 * HEIGHTS as usize;
pub(crate) const MAX_SIZE: usize = TABLE + HEIGHTS as usize * Record::MAX_SIZE;
const EXTENSION: &str = ".pack-v1";

/// The heights of the object that has `height`.
pub(crate) fn around(height: u64) -> Heights {
    (height - height % HEIGHTS).max(1)..=height | (HEIGHTS - 1)
}

/// Those of all objects that have any of `heights`.
pub(crate) fn covering(heights: Heights) -> impl Iterator<Item = Heights> {
    (heights.start() / HEIGHTS..=heights.end() / HEIGHTS).map(|it| around(it * HEIGHTS))
}

pub(crate) fn folder(chain: &ChainId, group: u64) -> String {
    format!("{chain}/{:012}", group * GROUP)
}

pub(crate) fn name(chain: &ChainId, height: u64) -> String {
    format!("{}/{:012}{EXTENSION}", folder(chain, height / GROUP), height - height % HEIGHTS)
}

/// The heights of the object with this `name` in the folder of `group`, unless it is something else.
pub(crate) fn named(name: &str, group: u64) -> Option<Heights> {
    let first: u64 = name.strip_suffix(EXTENSION)?.parse().ok()?;
    let is_own = name == format!("{first:012}{EXTENSION}") && first / GROUP == group;
    (is_own && first.is_multiple_of(HEIGHTS)).then(|| around(first))
}

/// Where the record of `height` is in an object with this `start`.
pub(crate) fn place_of(height: u64, start: &[u8]) -> Option<Range<usize>> {
    let table = start.get(..TABLE)?.as_chunks().0.iter();
    let mut lengths = table.map(|it| u32::from_be_bytes(*it) as usize);
    let offset = TABLE + lengths.by_ref().take((height % HEIGHTS) as usize).sum::<usize>();
    let length = lengths.next().filter(|it| (1..=Record::MAX_SIZE).contains(it))?;
    Some(offset..offset + length)
}

/// The record of `height`, if `start` reaches its end.
pub(crate) fn record_in(start: &Bytes, height: u64) -> Option<Bytes> {
    place_of(height, start).filter(|it| it.end <= start.len()).map(|it| start.slice(it))
}

/// The `records` are of one object, and ascend.
pub(crate) fn encode<'a>(records: impl Iterator<Item = &'a Record>) -> Bytes {
    let mut object = vec![0; TABLE];
    for record in records {
        let length = (record.bytes().len() as u32).to_be_bytes();
        object[4 * (record.height() % HEIGHTS) as usize..][..4].copy_from_slice(&length);
        object.extend_from_slice(record.bytes());
    }
    object.into()
}
