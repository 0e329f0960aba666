//! Copies of the pieces of a store that is in use.
//!
//! Two stores can have different files of one name. So each run writes to a numbered folder of its
//! own, and changes no file of an earlier run. It deletes by the store's own rule: a piece goes only once
//! newer ones have, in the same run, been read from the device and hashed up to their roots.

mod copy;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_disk::{Disk, Folder};
use kestrel_trie::{Hash, Position};

use self::copy::copy_rest;
use crate::cores::Cores;
use crate::files::SealName;
use crate::keys::{Keys, below, share, without};
use crate::piece::{Piece, pieces_in};
use crate::seal::pages;

/// About half a gigabyte.
const PIECES_A_STEP: usize = 32;

/// One run on a backup's folder of pieces. The caller keeps other runs out of it.
pub struct Backup {
    dir: PathBuf,
    /// The number of this run's folder.
    own: u64,
    held: Vec<Held>,
    /// Those of the source that this run has tried to copy.
    tried: BTreeSet<SealName>,
    /// The last file of the source that could not be read.
    unread: Option<(PathBuf, io::Error)>,
}

struct Held {
    folder: u64,
    piece: Piece,
    /// `None` until this run has checked it.
    sound: Option<Keys>,
}

impl Backup {
    /// Changes nothing, so it also serves to read a folder that a run is at work on.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let (numbers, mut held) = (numbers(dir)?, Vec::new());
        for &folder in &numbers {
            let pieces = pieces_at(&dir.join(folder.to_string()))?;
            held.extend(pieces.into_iter().map(|piece| Held { folder, piece, sound: None }));
        }
        let own = numbers.iter().max().map_or(1, |last| last.saturating_add(1));
        Ok(Self { dir: dir.into(), own, held, tried: BTreeSet::new(), unread: None })
    }

    /// Gives every piece that was not sound another try, since its fault may have passed.
    pub fn retry(&mut self) {
        // The source may be another store by now.
        self.own += u64::from(!self.tried.is_empty());
        self.tried.clear();
        for Held { piece, sound, .. } in &mut self.held {
            sound.take_if(|it| *it != piece.claimed());
        }
    }

    /// A file of the source that could not be read since the last call.
    pub fn take_unread(&mut self) -> Option<(PathBuf, io::Error)> {
        self.unread.take()
    }

    /// False if a file has gone from a piece that this run has found sound.
    pub fn has_its_files(&self) -> io::Result<bool> {
        let mut there = BTreeSet::new();
        for number in numbers(&self.dir)? {
            there.extend(
                names(&self.dir.join(number.to_string()))?.into_iter().map(|it| (number, it)),
            );
        }
        let mut sound = self.held.iter().filter(|it| it.sound == Some(it.piece.claimed()));
        Ok(sound
            .all(|it| it.piece.files().into_iter().all(|name| there.contains(&(it.folder, name)))))
    }

    /// All that it has, sound or not.
    pub fn pieces(&self) -> Vec<Piece> {
        self.held.iter().map(|it| it.piece.clone()).collect()
    }

    /// Takes the newest pieces of these `heights` for some of the keys that this run has no sound copy
    /// of, from earlier runs or else from the store in `from`. False if there were none.
    ///
    /// What that store cannot give is missing for now. Only the backup's own disk causes errors.
    pub fn add_some(
        &mut self,
        from: &Path,
        heights: &RangeInclusive<u64>,
        root_at: impl Fn(u64) -> Option<Hash> + Sync,
    ) -> io::Result<bool> {
        let unchecked = self.held.iter().enumerate().filter(|(_, it)| it.sound.is_none());
        let mut offers = Vec::from_iter(unchecked.map(|(at, it)| (it.piece.clone(), Some(at))));
        let listed = pieces_at(from).map_err(|error| self.unread = Some((from.into(), error)));
        let new = listed.into_iter().flatten().filter(|it| !self.tried.contains(&it.name()));
        offers.extend(new.map(|piece| (piece, None)));
        offers.sort_by_key(|(piece, held)| Reverse((piece.height(), *held)));
        let mut expected = self.sound_keys(heights);
        offers
            .retain(|(it, _)| heights.contains(&it.height()) && adds(&mut expected, it.claimed()));
        offers.truncate(PIECES_A_STEP);

        let (mut chosen, first_new) =
            (Vec::from_iter(offers.iter().filter_map(|it| it.1)), self.held.len());
        let new = offers.iter().filter(|it| it.1.is_none()).map(|it| &it.0);
        self.copy(from, &Vec::from_iter(new))?;
        chosen.extend(first_new..self.held.len());
        let check = |at: &usize| self.check(&self.held[*at], &root_at);
        let found = Cores::share(chosen.len(), |cores| cores.map(&chosen, check));
        let found = found.into_iter().collect::<io::Result<Vec<_>>>()?;
        let mut sound = self.sound_keys(heights);
        for (at, keys) in chosen.into_iter().zip(found) {
            // Or each run would leave another copy of a piece that is damaged at its source.
            let is_of_use = adds(&mut sound, keys.clone());
            self.held[at].sound = (is_of_use || at < first_new).then_some(keys);
        }
        self.held.retain(|it| it.folder != self.own || it.sound.is_some());
        Ok(!offers.is_empty())
    }

    /// What the source deletes meanwhile is left out, which the check then finds.
    fn copy(&mut self, from: &Path, pieces: &[&Piece]) -> io::Result<()> {
        if pieces.is_empty() {
            return Ok(());
        }
        let to = self.dir.join(self.own.to_string());
        // Not their parents: the disk may be away.
        [&self.dir, &to].into_iter().filter(|it| !it.is_dir()).try_for_each(fs::create_dir)?;
        let names = Vec::from_iter(BTreeSet::from_iter(pieces.iter().flat_map(|it| it.files())));
        let copy = |name: &String| copy_rest(&from.join(name), &to.join(name));
        let copied = Cores::share(names.len(), |cores| cores.map(&names, copy));
        for (name, unread) in names.iter().zip(copied) {
            if let Some(error) = unread?.filter(|it| it.kind() != ErrorKind::NotFound) {
                self.unread = Some((from.join(name), error));
            }
        }
        let disk: Arc<dyn Disk> = Arc::new(Folder::unlocked(&to)?);
        for name in pieces.iter().map(|it| it.name()) {
            let seal = disk.open_to_write(&name.to_string());
            unless_gone(seal.and_then(|file| pages::mend(name, &*file)))?;
            let piece = Piece::new(disk.clone(), name);
            self.held.push(Held { folder: self.own, piece, sound: None });
            self.tried.insert(name);
        }
        Ok(())
    }

    /// The keys that it has on the device. It syncs them, since the run that copied them may not have.
    fn check(&self, held: &Held, root_at: impl Fn(u64) -> Option<Hash>) -> io::Result<Keys> {
        let (piece, folder) = (&held.piece, self.dir.join(held.folder.to_string()));
        let root = piece.read_cells(|_, _| false).map(|top| top.hash());
        if root.is_none() || root != root_at(piece.height()) {
            return Ok(Keys::new());
        }
        let files = piece.files().into_iter().map(|name| folder.join(name));
        for path in files.chain(folder.ancestors().take(3).map(PathBuf::from)) {
            unless_gone(File::open(path).and_then(|it| it.sync_all()))?;
        }
        Ok(piece.check().sound)
    }

    fn sound_keys(&self, heights: &RangeInclusive<u64>) -> Keys {
        let usable = self.held.iter().filter(|it| heights.contains(&it.piece.height()));
        usable.flat_map(|it| it.sound.clone().unwrap_or_default()).collect()
    }

    /// The part of all keys of which this run has a sound copy at one of these `heights`.
    pub fn share(&self, heights: &RangeInclusive<u64>) -> f64 {
        share(&self.sound_keys(heights))
    }

    /// If those are all keys: each has a copy at this height or above.
    pub fn whole_from(&self, heights: &RangeInclusive<u64>) -> Option<u64> {
        let used = self.held.iter().filter(|it| it.sound.as_ref().is_some_and(|it| !it.is_empty()));
        let is_whole = self.sound_keys(heights).gaps(&below(Position::ROOT)).next().is_none();
        used.map(|it| it.piece.height())
            .filter(|height| heights.contains(height))
            .min()
            .filter(|_| is_whole)
    }

    /// Deletes the pieces that have been replaced, and all files of no piece. The state at the height
    /// `promised` must stay restorable, so a piece above that replaces none that is not.
    pub fn prune(&mut self, promised: Option<u64>) -> io::Result<()> {
        self.held.sort_by_key(|it| Reverse((it.piece.height(), it.sound.is_some(), it.folder)));
        let mut newer = [Keys::new(), Keys::new()];
        self.held.retain(|Held { piece, sound, .. }| {
            let newer = &mut newer[usize::from(Some(piece.height()) > promised)];
            let stays = !without(&piece.claimed(), newer).is_empty();
            newer.extend(sound.clone().unwrap_or_default());
            stays
        });
        for number in numbers(&self.dir)? {
            let path = self.dir.join(number.to_string());
            let pieces = || self.held.iter().filter(|it| it.folder == number).map(|it| &it.piece);
            let (folder, kept) =
                (Folder::unlocked(&path)?, BTreeSet::from_iter(pieces().flat_map(Piece::files)));
            // A seal that cannot be read now may need any of the cells.
            let knows_all = pieces().all(|it| it.cell_files().is_some());
            let mut unused = folder.list()?;
            unused.retain(|it| !kept.contains(it) && (knows_all || SealName::parse(it).is_some()));
            unused.iter().try_for_each(|name| folder.remove(name))?;
            if kept.is_empty() {
                fs::remove_dir(path)?;
            }
        }
        Ok(())
    }
}

/// Says whether any of the `keys` is new to `all`.
fn adds(all: &mut Keys, keys: Keys) -> bool {
    let is_new = !without(&keys, all).is_empty();
    all.extend(keys);
    is_new
}

fn names(dir: &Path) -> io::Result<Vec<String>> {
    unless_gone(Folder::unlocked(dir).and_then(|it| it.list()))
}

fn numbers(dir: &Path) -> io::Result<Vec<u64>> {
    Ok(names(dir)?
        .iter()
        .filter_map(|it| it.parse().ok().filter(|n: &u64| n.to_string() == *it))
        .collect())
}

fn pieces_at(folder: &Path) -> io::Result<Vec<Piece>> {
    unless_gone(Folder::unlocked(folder).and_then(|it| pieces_in(Arc::new(it))))
}

fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(it) })
}
