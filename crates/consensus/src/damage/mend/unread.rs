//! Keeps the files of votes that a start has given up, and takes them back if they turn out to be sound.
//!
//! No start can tell whether an error will pass. So the validator goes on as a blank one, but both files of
//! each such view get a second name in a folder of their own. While the mark *unread* is set, every vote
//! that this disk has sent in an open view is either in that folder or in the journal. Once all are in the
//! journal again, the disk is as one that never failed, and need not be blank.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{DirEntryExt, MetadataExt},
    path::{Path, PathBuf},
};

use commonware_consensus::types::{Epoch, Round, View};

use super::{Found, Repair, State, VOTES, names, paths};
use crate::{
    damage::{inside, name},
    naming::{PAGE, header, sync_parent},
};

/// The extension tells it from the engine's folders.
const FOLDER: &str = "unread.votes";
/// Two pages that fail their checksums, as no crash leaves them.
const JUNK: &[u8] = &[0xff; 2 * PAGE];

/// What to put in the place of a file of votes whose inode cannot be read. That file cannot get a second
/// name, so it stays in a folder `lost-*`, and this says which it is.
pub fn stand_in(inode: u64) -> Vec<u8> {
    [JUNK, &inode.to_be_bytes()].concat()
}

fn kept_paths(directory: &Path, round: Round) -> [PathBuf; 2] {
    let name = |kind| format!("{}-{}-{kind}", round.epoch(), round.view());
    ["own", "copy"].map(|kind| directory.join(FOLDER).join(name(kind)))
}

fn round_of(name: &str) -> Option<Round> {
    let mut numbers = name.split('-').map(|it| it.parse().ok());
    Some(Round::new(Epoch::new(numbers.next()??), View::new(numbers.next()??)))
}

/// Adds both files of these views to those that are kept. Durable on return. Fails if other files of one
/// are kept already.
pub(in crate::damage) fn keep(directory: &Path, rounds: &[Round]) -> io::Result<()> {
    let folder = directory.join(FOLDER);
    fs::create_dir_all(&folder)?;
    for &round in rounds {
        for (path, kept) in paths(directory, round).iter().zip(kept_paths(directory, round)) {
            if let Err(error) = fs::hard_link(path, &kept)
                && fs::metadata(path)?.ino() != fs::metadata(kept)?.ino()
            {
                return Err(error);
            }
        }
    }
    fs::File::open(&folder)?.sync_all()?;
    sync_parent(&folder)
}

/// Only for a disk that is not blank.
pub(in crate::damage) fn discard(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory.join(FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// What puts back the votes of all kept views above `decided`. `None` unless there are some, and all can be.
/// Changes nothing.
pub(in crate::damage) fn plan(directory: &Path, decided: Option<Round>) -> Option<Vec<Repair>> {
    let names = names(&directory.join(FOLDER)).ok()?;
    let rounds: BTreeSet<_> = names.iter().map(|it| round_of(it)).collect::<Option<_>>()?;
    let open = rounds.into_iter().filter(|round| Some(*round) > decided);
    let repairs: Vec<_> = open.map(|round| take_back(directory, round)).collect::<Option<_>>()?;
    Some(repairs).filter(|it| !it.is_empty())
}

fn take_back(directory: &Path, round: Round) -> Option<Repair> {
    let read = |[own, copy]: &[PathBuf; 2]| {
        let read = |path, header| Found::read(path, header, round, &|| false).ok();
        Some([read(own, PAGE)?, read(copy, 0)?])
    };
    let (present, kept) = (paths(directory, round), kept_paths(directory, round));
    let [own, copy] = [0, 1].map(|at| original(directory, &kept[at], &name(&present[at])));
    let mut kept = read(&[own?, copy?])?;
    let was_unused = kept[0].is(&header(0)) && kept[1].is(&[0; PAGE]);
    kept.sort_by_key(|it| (it.contents.len(), it.state));
    let [other, best] = kept;
    // These files have failed once, so no doubt is decided in their favour.
    let are_sound = other.state >= State::Torn
        && best.makes_up_for(&other)
        && best.contents.starts_with(&other.contents)
        && (was_unused || !best.contents.is_empty());
    let has_voted_since = read(&present)?.iter().any(|it| it.has_more_than(&best, &VOTES));
    // The copy is emptied first, so that no crash leaves two files that disagree.
    let [own, copy] = present;
    let mut files =
        vec![(copy.clone(), vec![0; PAGE]), (own, [header(0), best.pages.clone()].concat())];
    files.extend((!was_unused).then_some((copy, best.pages)));
    let repair = Repair { round, is_damaged: false, may_lose_votes: false, files };
    (are_sound && !has_voted_since).then_some(repair)
}

/// `kept` itself, or the file called `file` for which it [stands in](stand_in).
fn original(directory: &Path, kept: &Path, file: &str) -> Option<PathBuf> {
    let bytes = fs::read(kept).ok()?;
    if !bytes.starts_with(JUNK) {
        return Some(kept.into());
    }
    let lost = inside(directory).map(|it| it.path()).filter(|it| name(it).starts_with("lost-"));
    let mut files = lost.flat_map(|it| inside(&it));
    files.find(|it| it.file_name() == file && stand_in(it.ino()) == bytes).map(|it| it.path())
}
