//! Makes each file of votes and its [copy](crate::copies) equal again, before the engine opens any.
//!
//! A vote was sent only after it was synced to both. So if either is whole, the longer has every vote that
//! was sent. If a crash can have left both as they are, the same holds. Otherwise votes may be lost.
//!
//! This knows the engine's format: a header of one page, and then pages that each end with two slots. A slot
//! has a length and the checksum of so many bytes. A write changes only the slot that was not synced last.
//! That checksum does not tell whose page it is, but each record in it begins with its length, its kind and
//! its round.

pub(super) mod unread;

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind, Read, Write},
    iter,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::Crc32;

use super::bad_sector;
use crate::{
    copies::{self, JOURNALS},
    naming::{self, PAGE, header, sync_parent},
    signing::watermarks::journal_partition,
};

const SLOT: usize = 6;
const CONTENTS: usize = PAGE - 2 * SLOT;
/// The first byte of the record of a `finalize`.
const FINALIZE: u8 = 5;
/// The same for a `notarize`, a `nullify` and a `finalize`. All other records are not this validator's votes.
const VOTES: [u8; 3] = [0, 3, FINALIZE];

/// What must be written for one view.
pub(super) struct Repair {
    pub round: Round,
    /// Whether a file has damage that no crash leaves.
    pub is_damaged: bool,
    /// Whether the other file then does not make up for it.
    pub may_lose_votes: bool,
    files: Vec<(PathBuf, Vec<u8>)>,
}

/// From worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    /// A page is unreadable, is another file's, or has lost bytes that were synced.
    Broken,
    Missing,
    /// The last write is incomplete or damaged.
    Torn,
    Whole,
}

/// One of the two files of a view.
struct Found {
    /// The file, as far as it can be read.
    bytes: Option<Vec<u8>>,
    is_readable: bool,
    state: State,
    /// Its pages up to the first that is not valid.
    pages: Vec<u8>,
    /// What those hold.
    contents: Vec<u8>,
    /// How many bytes both files have once held, as far as the page after those shows.
    synced: usize,
}

impl Found {
    fn read(
        path: &Path,
        header: usize,
        round: Round,
        disk_works: &impl Fn() -> bool,
    ) -> io::Result<Self> {
        let (bytes, is_readable) = match fs::read(path) {
            Ok(bytes) => (Some(bytes), true),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, true),
            Err(error) => {
                let sound = bad_sector(path, disk_works).ok_or(error)?;
                let mut bytes = vec![0; sound as usize];
                fs::File::open(path)?.read_exact(&mut bytes)?;
                (Some(bytes), false)
            }
        };
        let (mut state, mut pages, mut contents) = parse(bytes.as_deref(), header);
        let next = bytes.as_ref().and_then(|it| it.get(header + pages.len()..)?.get(..PAGE));
        let mut synced = next.and_then(synced_in).map_or(0, |length| contents.len() + length);
        if let Some(foreign) = first_foreign(&contents, round) {
            state = State::Broken;
            pages.truncate(foreign / CONTENTS * PAGE);
            contents.truncate(foreign / CONTENTS * CONTENTS);
            // No crash leaves such a page, and nothing tells how much it has replaced.
            synced = contents.len() + 1;
        }
        // A header alone holds no vote.
        if !is_readable && fs::metadata(path)?.len() > header as u64 {
            state = State::Broken;
        }
        Ok(Self { bytes, is_readable, state, pages, contents, synced })
    }

    /// Whether this has every vote that was sent, although `other` may be broken.
    fn makes_up_for(&self, other: &Self) -> bool {
        self.state == State::Whole && self.contents.len() >= other.synced
    }

    /// Whether this copy differs from `own` as it does if a crash kept its last write from `own`, and a build
    /// that knows no copies went on from there. Damage can look the same, so that write must have no
    /// `finalize`. That is the one vote which the fence needs a validator to remember.
    fn was_left_behind_by(&self, own: &Self) -> bool {
        let Some(last) = self.pages.len().checked_sub(PAGE) else { return false };
        let [a, b] = lengths_in(&self.pages[last..]);
        let before_last_write = self.contents.get(..last / PAGE * CONTENTS + a.min(b));
        [self.state, own.state] == [State::Whole; 2]
            && before_last_write.is_some_and(|it| own.contents.starts_with(it))
            && !self.has_more_than(own, &[FINALIZE])
    }

    /// Whether this has a record of one of these kinds that `other` lacks.
    fn has_more_than(&self, other: &Self, kinds: &[u8]) -> bool {
        records(&self.contents)
            .filter(|(.., record)| record.first().is_some_and(|kind| kinds.contains(kind)))
            .any(|(.., record)| records(&other.contents).all(|(.., it)| it != record))
    }

    fn is(&self, bytes: &[u8]) -> bool {
        self.is_readable && self.bytes.as_deref() == Some(bytes)
    }
}

/// A file's state, its valid pages and what they hold.
fn parse(bytes: Option<&[u8]>, header: usize) -> (State, Vec<u8>, Vec<u8>) {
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

/// The shorter length of a page that was written twice, whatever its checksums say. The zeros that pad a
/// page tell its slots from junk.
fn synced_in(page: &[u8]) -> Option<usize> {
    let [a, b] = lengths_in(page);
    let shorter = a.min(b);
    (page[..CONTENTS].ends_with(&[0; 8]) && (1..=CONTENTS).contains(&shorter)).then_some(shorter)
}

/// What the two slots of a page say. One that was never written says 0.
fn lengths_in(page: &[u8]) -> [usize; 2] {
    [CONTENTS, CONTENTS + SLOT].map(|at| usize::from(u16::from_be_bytes([page[at], page[at + 1]])))
}

/// Where each record begins, the length that it claims, and its bytes. The last may be cut short.
fn records(contents: &[u8]) -> impl Iterator<Item = (usize, usize, &[u8])> {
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

/// Where the first record begins that is not of `round`.
fn first_foreign(contents: &[u8], round: Round) -> Option<usize> {
    let round = round.encode();
    let foreign = records(contents).find(|(_, length, record)| {
        *length <= round.len() || record.iter().skip(1).zip(&round).any(|(a, b)| a != b)
    });
    foreign.map(|(at, ..)| at)
}

/// Reads all journals and their copies, and changes nothing. Fails on any error but a bad sector.
pub(super) fn plan(directory: &Path, disk_works: &impl Fn() -> bool) -> io::Result<Vec<Repair>> {
    let epoch_of = |name: &str| {
        let journal = name.strip_prefix(copies::PREFIX).unwrap_or(name);
        journal.strip_prefix(JOURNALS)?.parse().ok().map(Epoch::new)
    };
    let mut repairs = Vec::new();
    for epoch in BTreeSet::from_iter(names(directory)?.iter().filter_map(|it| epoch_of(it))) {
        let journal = journal_partition(epoch);
        let folders = [directory.join(&journal), directory.join(copies::partition(&journal))];
        for name in BTreeSet::from_iter([names(&folders[0])?, names(&folders[1])?].concat()) {
            if let Ok(view) = u64::from_str_radix(&name, 16) {
                let paths = folders.each_ref().map(|folder| folder.join(&name));
                let repair = compare(Round::new(epoch, View::new(view)), paths, disk_works)?;
                repairs.extend(Some(repair).filter(|it| !it.files.is_empty()));
            }
        }
    }
    Ok(repairs)
}

fn compare(
    round: Round,
    [own_path, copy_path]: [PathBuf; 2],
    disk_works: &impl Fn() -> bool,
) -> io::Result<Repair> {
    let (own, copy) = (
        Found::read(&own_path, PAGE, round, disk_works)?,
        Found::read(&copy_path, 0, round, disk_works)?,
    );
    // Nothing then tells which is right.
    let disagree = own.contents.iter().zip(&copy.contents).any(|(own, copy)| own != copy)
        && !copy.was_left_behind_by(&own);
    let is_copy_better = copy.contents.starts_with(&own.contents)
        && (copy.contents.len(), copy.state) > (own.contents.len(), own.state);
    let pages = if is_copy_better { &copy.pages } else { &own.pages };
    let for_engine = [header(0), pages.clone()].concat();
    let for_copy = if pages.is_empty() { vec![0; PAGE] } else { pages.clone() };

    let is_broken = own.state.min(copy.state) == State::Broken;
    let has_wrong_header = (own.bytes.as_ref())
        .is_some_and(|bytes| bytes.len() > PAGE && bytes[..PAGE] != for_engine[..PAGE]);
    let is_made_up = own.makes_up_for(&copy) || copy.makes_up_for(&own);
    // A copy begins as one empty page, and a first write that fails may leave the other file broken.
    let is_unused = copy.is(&[0; PAGE]) && own.synced == 0 && !has_wrong_header;
    let is_damaged = is_broken || has_wrong_header || disagree;
    let may_lose_votes = disagree || (is_damaged && !is_made_up && !is_unused);
    let files = [(own, own_path, for_engine), (copy, copy_path, for_copy)];
    // The engine must never write to a file that is kept as unread, or its records would pass for the lost
    // ones. A crash may have left such a file in its place.
    let is_kept =
        |path: &Path| may_lose_votes || !fs::metadata(path).is_ok_and(|it| it.nlink() <= 1);
    let files = files.into_iter().filter(|(found, path, bytes)| !found.is(bytes) || is_kept(path));
    Ok(Repair {
        round,
        is_damaged,
        may_lose_votes,
        files: files.map(|(_, path, bytes)| (path, bytes)).collect(),
    })
}

/// The engine's file of a view, and its copy.
fn paths(directory: &Path, round: Round) -> [PathBuf; 2] {
    let (journal, name) = (journal_partition(round.epoch()), round.view().get().to_be_bytes());
    [&journal, &copies::partition(&journal)].map(|it| naming::path(directory, it, &name))
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

impl Repair {
    /// Replaces each file at once, so that a crash loses nothing. Damaged ones are kept in `aside`.
    pub fn apply(&self, directory: &Path, aside: &Path) -> io::Result<()> {
        let draft = directory.join("draft");
        for (path, bytes) in &self.files {
            let folder = path.parent().expect("it is in a folder");
            if !folder.try_exists()? {
                fs::create_dir(folder)?;
                sync_parent(folder)?;
            }
            // A draft that an earlier start left may have a bad sector, or be another name of a file.
            let _ = fs::remove_file(&draft);
            let mut file = fs::File::create_new(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            if self.is_damaged {
                // The old file is kept only to be looked at, and not every file system has links.
                let name = path.strip_prefix(directory).unwrap_or(path).to_string_lossy();
                let _ = fs::hard_link(path, aside.join(name.replace('/', ".")));
            }
            fs::rename(&draft, path)?;
            sync_parent(path)?;
        }
        // A crash or an upgrade is enough for this, so the line must not speak of damage.
        tracing::info!(target: "kestrel_consensus", round = %self.round, "made both files of a view's votes equal");
        Ok(())
    }
}

#[cfg(test)]
mod tests;
