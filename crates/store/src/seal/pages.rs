//! How a seal lies in its file: twice, in pages that each have a checksum.
//!
//! The two halves of the file are the same, and each page is taken from whichever has it. So a seal is
//! lost only if both copies of one page are.

use std::io;

use bytes::BufMut;
use kestrel_disk::{File, SECTOR_BYTES};
use twox_hash::XxHash3_64;

use crate::files::SealName;

const PAGE_BYTES: usize = 256;
const CHECKSUM_BYTES: usize = 4;
const BODY_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;

/// The file for this `content`, whose copies are at least `apart` bytes from each other.
pub(crate) fn encode(name: SealName, mut content: Vec<u8>, apart: usize) -> Vec<u8> {
    content.resize(content.len().next_multiple_of(BODY_BYTES), 0);
    let mut file = Vec::with_capacity(2 * apart.max(content.len() / BODY_BYTES * PAGE_BYTES));
    for (number, body) in content.chunks(BODY_BYTES).enumerate() {
        file.put_slice(body);
        file.put_slice(&checksum(name, number, body));
    }
    file.resize(file.len().max(apart), 0);
    file.extend_from_within(..);
    file
}

/// The first `length` bytes of the content. `None` if any is missing for now.
pub(super) fn read(name: SealName, file: &dyn File, length: usize) -> Option<Vec<u8>> {
    let (size, bytes) = (file.size().ok()?, length.div_ceil(BODY_BYTES) * PAGE_BYTES);
    if bytes as u64 > size {
        return None;
    }
    let copy_at = |offset| {
        let mut copy = vec![0; bytes];
        file.read_what_is_left(offset, &mut copy);
        copy
    };
    let (first, mut second, mut content) = (copy_at(0), None, Vec::with_capacity(bytes));
    for number in 0..bytes / PAGE_BYTES {
        content.put_slice(match body(name, &first, number) {
            Some(body) => body,
            None => body(name, second.get_or_insert_with(|| copy_at(size / 2)), number)?,
        });
    }
    content.truncate(length);
    Some(content)
}

/// Whether the halves are the same. If so, and the content can be read, both copies are sound.
pub(crate) fn has_both_copies(file: &dyn File) -> bool {
    const STEP: usize = 1 << 20;
    let Ok(size) = file.size() else { return false };
    let is_twice = |offset| {
        let [mut first, mut second] =
            [(); 2].map(|()| vec![0; STEP.min((size / 2 - offset) as usize)]);
        file.is_read(offset, &mut first)
            && file.is_read(size / 2 + offset, &mut second)
            && first == second
    };
    size % 2 == 0 && (0..size / 2).step_by(STEP).all(is_twice)
}

/// Makes the halves of a copied `file` the same, by writing each sound page over an unsound twin.
pub(crate) fn mend(name: SealName, file: &dyn File) -> io::Result<()> {
    let half = file.size()? / 2;
    for (number, offset) in (0..half).step_by(PAGE_BYTES).enumerate() {
        let places = [offset, half + offset];
        let twins = places.map(|place| {
            let mut page = vec![0; PAGE_BYTES.min((half - offset) as usize)];
            file.read_what_is_left(place, &mut page);
            page
        });
        let sound = twins.iter().find(|page| is_sound(name, page, number));
        // Either the content is lost, or this is beyond any padding.
        if sound.is_none() && (number == 0 || half > SECTOR_BYTES as u64) {
            break;
        }
        let zeros = twins.iter().find(|page| page.iter().all(|byte| *byte == 0));
        if let Some(page) = sound.or(zeros).filter(|_| twins[0] != twins[1]) {
            places.into_iter().try_for_each(|place| file.write(place, page))?;
        }
    }
    Ok(())
}

fn is_sound(name: SealName, page: &[u8], number: usize) -> bool {
    page.split_at_checked(BODY_BYTES).is_some_and(|(body, sum)| checksum(name, number, body) == sum)
}

fn body(name: SealName, copy: &[u8], number: usize) -> Option<&[u8]> {
    let page = &copy[number * PAGE_BYTES..][..PAGE_BYTES];
    is_sound(name, page, number).then(|| &page[..BODY_BYTES])
}

/// A page of another seal or another place does not pass.
fn checksum(name: SealName, number: usize, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let seed = (u64::from(name.number) << 32 | number as u64) ^ name.height.rotate_left(16);
    (XxHash3_64::oneshot_with_seed(seed, body) as u32).to_le_bytes()
}
