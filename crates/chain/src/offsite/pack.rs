//! An object of an archive: the records of 16 heights, after the length of each in four bytes. A length of 0 stands
//! for no block. It has no checksum, since headers verify each record.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use kestrel_gates::copies::Set;
use kestrel_ledger::ChainId;

use crate::{archive::Heights, record::Record};

/// A larger object would cost fewer requests, and more memory: this one has 35 MB at 15,000 transfers a second.
pub(crate) const HEIGHTS: u64 = 16;
/// The heights of one folder of objects.
pub(crate) const GROUP: u64 = 1 << 16;
pub(crate) const TABLE: usize = 4 * HEIGHTS as usize;
pub(crate) const MAX_SIZE: usize = TABLE + HEIGHTS as usize * Record::MAX_SIZE;
const EXTENSION: &str = ".pack-v1";
/// After an object's name, it names an empty one, which says that the first lacks blocks although it is named as whole.
pub(crate) const FLAG: &str = ".partial";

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

/// What the name of an object says: which of 16 heights it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Object {
    first: u64,
    /// A bit for each height, the lowest for the first. No block has the height 0, whose bit is always set.
    bits: u16,
}

impl Object {
    /// The one with all heights around `height`.
    pub(crate) fn whole(height: u64) -> Self {
        Self { first: height - height % HEIGHTS, bits: u16::MAX }
    }

    /// The one with just these `heights`, which are of one object. `None` if there are none.
    pub(crate) fn with(heights: impl IntoIterator<Item = u64>) -> Option<Self> {
        let mut heights = heights.into_iter().peekable();
        let first = Self::whole(*heights.peek()?).first;
        let bits = heights.fold(u16::from(first == 0), |bits, it| bits | 1 << (it % HEIGHTS));
        Some(Self { first, bits })
    }

    /// The one with this `name` in the folder of `group`, unless that is something else.
    pub(crate) fn named(name: &str, group: u64) -> Option<Self> {
        let stem = name.strip_suffix(EXTENSION)?;
        let (first, bits) = stem.split_once('.').unwrap_or((stem, "ffff"));
        let found = Self { first: first.parse().ok()?, bits: u16::from_str_radix(bits, 16).ok()? };
        let is_own = found.first.is_multiple_of(HEIGHTS) && found.first / GROUP == group;
        (is_own && found.file() == name).then_some(found)
    }

    pub(crate) fn name(self, chain: &ChainId) -> String {
        format!("{}/{}", folder(chain, self.first / GROUP), self.file())
    }

    fn file(self) -> String {
        let bits = if self.is_whole() { String::new() } else { format!(".{:04x}", self.bits) };
        format!("{:012}{bits}{EXTENSION}", self.first)
    }

    pub(crate) fn is_whole(self) -> bool {
        self.bits == u16::MAX
    }

    /// The last of the 16, whether it has that or not.
    pub(crate) fn last(self) -> u64 {
        self.first + (HEIGHTS - 1)
    }

    pub(crate) fn heights(self) -> Set {
        if self.is_whole() {
            return Set::from_iter([around(self.first)]);
        }
        let has = |it: &u64| self.bits >> (it % HEIGHTS) & 1 == 1;
        around(self.first).filter(has).map(|it| it..=it).collect()
    }

    /// All objects for the same 16 heights.
    pub(crate) fn siblings(self) -> RangeInclusive<Self> {
        Self { bits: 0, ..self }..=Self::whole(self.first)
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_object_with_all_its_heights_has_the_name_that_earlier_builds_take_for_whole() {
        for (heights, name) in [
            (1..=15, "000000000000.pack-v1"),
            (1..=3, "000000000000.000f.pack-v1"),
            (96..=111, "000000000096.pack-v1"),
            (107..=111, "000000000096.f800.pack-v1"),
        ] {
            let object = Object::with(heights.clone()).unwrap();
            assert_eq!((object.file().as_str(), Object::named(name, 0)), (name, Some(object)));
            assert_eq!(object.heights(), Set::from_iter([heights]));
        }
        for name in ["000000000096.ffff", "000000000096.F800", "000000000097", "96", "000000065536"]
        {
            assert_eq!(Object::named(&format!("{name}{EXTENSION}"), 0), None);
        }
    }
}
