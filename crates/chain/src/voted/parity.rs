//! What mends a damaged file of a [voted](crate::voted) block. No I/O.
//!
//! The file is cut into pages, which are dealt to [`GROUPS`] groups in turn. A group gives back any one of its pages, so
//! 64 KiB in a row may be lost, and all of a smaller file. Failing that, a page's checksum locates one flipped bit.
//! Either file may be the damaged one, so the result counts only once it has the block's digest.
//!
//! | Bytes | |
//! |---|---|
//! | 4 | The length of the file |
//! | 4 for each page | Its CRC-32 |
//! | The rest | For each group, the XOR of its pages |

use std::iter::zip;

use crate::archive::mended;

const PAGE: usize = 4096;
const GROUPS: usize = 16;

pub(crate) struct Parity<'a> {
    /// Of the file.
    pub length: usize,
    checksums: &'a [[u8; 4]],
    groups: &'a [u8],
}

impl<'a> Parity<'a> {
    pub(crate) fn encode(file: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::from((file.len() as u32).to_be_bytes());
        bytes.extend(file.chunks(PAGE).flat_map(|page| crc32fast::hash(page).to_be_bytes()));
        let mut groups = vec![0; file.len().min(GROUPS * PAGE)];
        file.chunks(GROUPS * PAGE).for_each(|pages| xor(&mut groups, pages));
        [bytes, groups].concat()
    }

    /// That of the encoding, for a file of this `length`.
    pub(crate) fn size(length: usize) -> usize {
        4 + 4 * length.div_ceil(PAGE) + length.min(GROUPS * PAGE)
    }

    /// `None` unless it is whole, and of a file of at most `limit` bytes.
    pub(crate) fn decode(bytes: &'a [u8], limit: usize) -> Option<Self> {
        let length = u32::from_be_bytes(*bytes.first_chunk()?) as usize;
        let rest = bytes.get(4..Self::size(length)).filter(|_| length <= limit)?;
        let (checksums, groups) = rest.split_at(4 * length.div_ceil(PAGE));
        Some(Self { length, checksums: checksums.as_chunks().0, groups })
    }

    /// Mends what it can of a `file` of the right length.
    pub(crate) fn mend(&self, file: &mut [u8]) {
        for (index, checksum) in self.checksums.iter().enumerate() {
            let difference = |page: &[u8]| crc32fast::hash(page) ^ u32::from_be_bytes(*checksum);
            let place = index * PAGE..file.len().min((index + 1) * PAGE);
            let page = &file[place.clone()];
            if difference(page) == 0 {
                continue;
            }
            let mut rebuilt = self.groups[index % GROUPS * PAGE..][..page.len()].to_vec();
            let group = file.chunks(PAGE).enumerate().skip(index % GROUPS).step_by(GROUPS);
            group.filter(|it| it.0 != index).for_each(|(_, other)| xor(&mut rebuilt, other));
            let sound = match difference(&rebuilt) {
                0 => Some(rebuilt),
                off => mended(page.into(), difference(page)).or_else(|| mended(rebuilt, off)),
            };
            sound.inspect(|sound| file[place].copy_from_slice(sound));
        }
    }
}

fn xor(sum: &mut [u8], bytes: &[u8]) {
    zip(sum, bytes).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn file_of(length: usize) -> Vec<u8> {
        Vec::from_iter((0..length).map(|it| (it % 251 + it / PAGE) as u8))
    }

    fn mend(mut file: Vec<u8>, parity: &[u8]) -> Vec<u8> {
        Parity::decode(parity, file.len()).unwrap().mend(&mut file);
        file
    }

    proptest! {
        #[test]
        fn sixteen_pages_in_a_row_may_be_lost(length in 1..50 * PAGE, first in 0..50_usize, junk: u8) {
            let file = file_of(length);
            let (mut damaged, first) = (file.clone(), first % length.div_ceil(PAGE));
            damaged.chunks_mut(PAGE).skip(first).take(GROUPS).for_each(|page| page.fill(junk));
            prop_assert!(mend(damaged, &Parity::encode(&file)) == file);
        }

        #[test]
        fn a_bit_may_flip_in_both_files(length in 1..20 * PAGE, at: usize, bits: [u8; 2]) {
            let file = file_of(length);
            let (mut damaged, mut parity, at) = (file.clone(), Parity::encode(&file), at % length);
            damaged[at] ^= 1 << (bits[0] % 8);
            parity[4 + 4 * length.div_ceil(PAGE) + at % (GROUPS * PAGE)] ^= 1 << (bits[1] % 8);
            prop_assert!(mend(damaged, &parity) == file);
        }

        #[test]
        fn no_damage_to_the_parity_panics(length in 1..20 * PAGE, at in 0..100_usize, byte: u8) {
            let mut parity = Parity::encode(&file_of(length));
            let at = at % parity.len();
            parity[at] = byte;
            if let Some(parity) = Parity::decode(&parity, 40 * PAGE) {
                parity.mend(&mut vec![0; parity.length]);
            }
        }
    }
}
