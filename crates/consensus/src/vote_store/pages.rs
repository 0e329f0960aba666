//! The little that must be known of the format of the engine's journal.
//!
//! Each page ends with two slots, and a slot has a length and the checksum of so many bytes. A write changes
//! only the slot that was not synced last. Each record in those bytes begins with its length, its kind and its round.

use std::iter;

use commonware_cryptography::Crc32;

pub(crate) const PAGE: usize = 4096;
pub(super) const SLOT: usize = 6;
pub(super) const CONTENTS: usize = PAGE - 2 * SLOT;
/// The kinds of a notarization, this node's verdict on one, a nullification and a finalization.
pub(super) const CERTIFICATES: [u8; 4] = [1, 2, 4, 6];

/// From worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    /// A page is unreadable, is another file's, or has lost bytes that were synced.
    Broken,
    Missing,
    /// The last write is incomplete or damaged.
    Torn,
    Whole,
}

/// False also for anything that is not understood, so that no change of the format can leave a vote unsynced.
pub(super) fn adds_only_certificates(before: &[u8], after: &[u8]) -> bool {
    let ((.., before), (state, _, after)) = (parse(Some(before), 0), parse(Some(after), 0));
    let is_certificate = |(.., record): (usize, usize, &[u8])| {
        record.first().is_some_and(|it| CERTIFICATES.contains(it))
    };
    state == State::Whole
        && after.strip_prefix(&*before).is_some_and(|added| records(added).all(is_certificate))
}

/// A file's state, its valid pages and what they hold.
pub(super) fn parse(bytes: Option<&[u8]>, header: usize) -> (State, Vec<u8>, Vec<u8>) {
    let (mut pages, mut contents) = (Vec::new(), Vec::new());
    let Some(bytes) = bytes else { return (State::Missing, pages, contents) };
    let mut state = State::Whole;
    for page in bytes.get(header..).unwrap_or_default().chunks(PAGE) {
        if page.len() < PAGE || contents.len() % CONTENTS != 0 {
            return (State::Torn, pages, contents);
        }
        let slots = page[CONTENTS..].chunks(SLOT).filter(|slot| slot[..2] != [0, 0]);
        let lengths = Vec::from_iter(slots.map(|slot| {
            let length = usize::from(u16::from_be_bytes([slot[0], slot[1]]));
            let is_valid =
                length <= CONTENTS && Crc32::checksum(&page[..length]).to_be_bytes() == slot[2..];
            is_valid.then_some(length)
        }));
        let Some(&length) = lengths.iter().flatten().max() else {
            let state = if lengths.len() == 2 { State::Broken } else { State::Torn };
            return (state, pages, contents);
        };
        if lengths.contains(&None) {
            state = State::Torn;
        }
        pages.extend(page);
        contents.extend(&page[..length]);
    }
    (state, pages, contents)
}

/// Where each record begins, the length that it claims, and its bytes. The last may be cut short.
pub(super) fn records(contents: &[u8]) -> impl Iterator<Item = (usize, usize, &[u8])> {
    let mut next = 0;
    iter::from_fn(move || {
        let (at, rest) = (next, contents.get(next..)?);
        // The length comes in groups of seven bits, lowest first, and the last has no top bit.
        let width = 1 + rest.iter().take(4).take_while(|it| **it >= 0x80).count();
        let (length, rest) = rest.split_at_checked(width)?;
        let length = length.iter().rfold(0, |sum, it| sum << 7 | usize::from(it & 0x7f));
        next += width + length;
        Some((at, length, &rest[..length.min(rest.len())]))
    })
}
