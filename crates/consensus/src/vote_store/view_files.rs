//! Reads the votes of data format 2, until the first log has taken them over.
//!
//! Each view had two files of [pages](super::pages): `votes-EPOCH/VIEW` after a header of one page, and
//! `copy-of-votes-EPOCH/VIEW`. A vote was sent only after it was synced to both. So if either is whole, the longer
//! has every vote that was sent. If a crash can have left both as they are, the same holds.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Round, View};
use kestrel_disk::{Disk, Folder};

use super::{
    Found,
    pages::{CONTENTS, PAGE, SLOT, State, parse, records},
};

/// How the names of an epoch's two folders begin.
const FOLDERS: [&str; 2] = ["votes-", "copy-of-votes-"];
/// A file that says that the engine has refused a journal.
const REFUSED: &str = "damage-reported";
/// How the folders of recent blocks begin. The node has its own copy of those that it voted for.
const BLOCKS: &str = "recent-";
const HEADER_START: &[u8] = b"CWIK";
/// The kind of the record of a `finalize`.
const FINALIZE: u8 = 5;

/// Whether a build of that format has run here, and its folders are left.
pub(super) fn were_used(directory: &Path) -> io::Result<bool> {
    Ok(names(directory)?.iter().any(|name| is_of_format(name)))
}

fn is_of_format(name: &str) -> bool {
    let ends_as_blocks = ["-key", "-value", "-metadata"].iter().any(|end| name.ends_with(end));
    epoch_of(name).is_some()
        || name.starts_with(REFUSED)
        || (name.starts_with(BLOCKS) && ends_as_blocks)
}

fn epoch_of(name: &str) -> Option<Epoch> {
    FOLDERS.iter().find_map(|it| name.strip_prefix(it)?.parse().ok()).map(Epoch::new)
}

pub(super) fn read(directory: &Path) -> io::Result<Found> {
    let (entries, mut found) = (names(directory)?, Found::default());
    if entries.iter().any(|name| name == REFUSED) {
        found.lost_up_to = Some(Round::new(Epoch::new(u64::MAX), View::zero()));
    }
    let is_refused = found.lost_up_to.is_some();
    for epoch in BTreeSet::from_iter(entries.iter().filter_map(|name| epoch_of(name))) {
        let folders = FOLDERS.map(|start| directory.join(format!("{start}{epoch}")));
        let lists = folders.each_ref().map(|folder| names(folder));
        if lists.iter().all(Result::is_err) {
            found.lost_up_to = found.lost_up_to.max(Some(Round::new(epoch, View::new(u64::MAX))));
        }
        for name in BTreeSet::from_iter(lists.into_iter().flatten().flatten()) {
            let Ok(view) = u64::from_str_radix(&name, 16) else { continue };
            let round = Round::new(epoch, View::new(view));
            let (pages, may_lack_votes) =
                compare(round, folders.each_ref().map(|it| it.join(&name)));
            found.views.extend((!is_refused).then(|| (round, pages.into())));
            found.highest = round;
            found.lost_up_to = found.lost_up_to.max(may_lack_votes.then_some(round));
        }
    }
    Ok(found)
}

/// What stays behind is never read again.
pub(super) fn remove(directory: &Path) {
    for name in names(directory).unwrap_or_default() {
        if is_of_format(&name) {
            let path = directory.join(name);
            let _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
        }
    }
}

/// The better pages of a view's two files, and whether they may lack a vote that was sent.
fn compare(round: Round, [own, copy]: [PathBuf; 2]) -> (Vec<u8>, bool) {
    let (own, copy) = (ViewFile::read(&own, PAGE, round), ViewFile::read(&copy, 0, round));
    // Nothing then tells which is right.
    let disagree = own.contents.iter().zip(&copy.contents).any(|(own, copy)| own != copy)
        && !copy.was_left_behind_by(&own);
    let is_copy_better = copy.contents.starts_with(&own.contents)
        && (copy.contents.len(), copy.state) > (own.contents.len(), own.state);
    let has_wrong_header =
        (own.bytes.as_ref()).is_some_and(|it| it.len() > PAGE && !it.starts_with(HEADER_START));
    let is_damaged = own.state.min(copy.state) == State::Broken || has_wrong_header;
    let is_made_up = own.makes_up_for(&copy) || copy.makes_up_for(&own);
    // A copy began as one empty page, and a first write that failed may have left the other file broken.
    let is_unused = copy.is_readable
        && copy.bytes == Some(vec![0; PAGE])
        && own.synced == 0
        && !has_wrong_header;
    let pages = if is_copy_better { copy.pages } else { own.pages };
    (pages, disagree || (is_damaged && !is_made_up && !is_unused))
}

/// One of the two files of a view.
struct ViewFile {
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

impl ViewFile {
    fn read(path: &Path, header: usize, round: Round) -> Self {
        let mut bytes = Vec::new();
        let read =
            fs::File::open(path).and_then(|file| file.take(32 << 20).read_to_end(&mut bytes));
        let is_missing = read.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
        let (bytes, is_readable) = ((!is_missing).then_some(bytes), is_missing || read.is_ok());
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
        if !is_readable && !fs::metadata(path).is_ok_and(|it| it.len() <= header as u64) {
            state = State::Broken;
        }
        Self { bytes, is_readable, state, pages, contents, synced }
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
            && self.finalizes().all(|vote| own.finalizes().any(|it| it == vote))
    }

    fn finalizes(&self) -> impl Iterator<Item = &[u8]> {
        records(&self.contents).map(|(.., record)| record).filter(|it| it.starts_with(&[FINALIZE]))
    }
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

/// Where the first record begins that is not of `round`.
fn first_foreign(contents: &[u8], round: Round) -> Option<usize> {
    let round = round.encode();
    let foreign = records(contents).find(|(_, length, record)| {
        *length <= round.len() || record.iter().skip(1).zip(&round).any(|(a, b)| a != b)
    });
    foreign.map(|(at, ..)| at)
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    Folder::unlocked(folder)?.list()
}

#[cfg(test)]
mod tests;
