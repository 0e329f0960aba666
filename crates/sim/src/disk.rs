//! A file system in memory that keeps only what POSIX promises.
//!
//! A file's bytes last once the file is synced, and its name once its folder is.

mod file;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use rustix::io::{Errno, Result};

pub use self::file::{Damage, File, PAGE};
use crate::scheduler::any_below;

/// The number of an inode.
pub type Id = usize;
/// A folder, and a name in it.
pub type Place = (Id, String);
/// What some places name from now on. It lasts whole or not at all.
type Renaming = Vec<(Place, Option<Id>)>;

pub const ROOT: Id = 1;

#[derive(Clone, Default)]
pub struct Inode {
    pub mode: u32,
    /// By the machine's wall clock, as is `modified`.
    pub born: Duration,
    pub modified: Duration,
    pub file: File,
}

impl Inode {
    pub fn is_folder(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }
}

#[derive(Clone, Default)]
struct Names(BTreeMap<Place, Id>);

impl Names {
    fn apply(&mut self, renaming: Renaming) {
        for (place, id) in renaming {
            match id {
                Some(id) => self.0.insert(place, id),
                None => self.0.remove(&place),
            };
        }
    }

    fn list(&self, folder: Id) -> impl Iterator<Item = (&str, Id)> {
        let entries = self.0.range((folder, String::new())..(folder + 1, String::new()));
        entries.map(|((_, name), id)| (name.as_str(), *id))
    }

    /// Everything below a folder, with its path from there.
    fn walk(&self, folder: Id) -> Vec<(String, Id)> {
        let mut found = Vec::new();
        for (name, id) in self.list(folder) {
            found.push((name.to_owned(), id));
            found.extend(self.walk(id).iter().map(|(path, id)| (format!("{name}/{path}"), *id)));
        }
        found
    }
}

#[derive(Clone)]
pub struct Disk {
    /// None is ever freed, so a file that is open outlives its name.
    inodes: Vec<Inode>,
    names: Names,
    synced_names: Names,
    unsynced: Vec<Renaming>,
}

impl Default for Disk {
    fn default() -> Self {
        let inodes = vec![Inode { mode: libc::S_IFDIR | 0o755, ..Inode::default() }; ROOT + 1];
        let (names, synced_names, unsynced) = Default::default();
        Self { inodes, names, synced_names, unsynced }
    }
}

impl Disk {
    pub fn inode(&mut self, id: Id) -> &mut Inode {
        &mut self.inodes[id]
    }

    /// Where `path` leads from the folder `from`. Nothing need be there.
    pub fn place(&self, from: Id, path: &str) -> Result<Place> {
        let start = (if path.starts_with('/') { ROOT } else { from }, ".".to_owned());
        path.split('/').filter(|name| !name.is_empty()).try_fold(start, |place, name| {
            let folder = self.find(&place)?;
            self.inodes[folder].is_folder().then(|| (folder, name.into())).ok_or(Errno::NOTDIR)
        })
    }

    pub fn find(&self, place: &Place) -> Result<Id> {
        let found = match place.1.as_str() {
            "." => Some(place.0),
            ".." => Some(self.places_of(place.0).next().map_or(ROOT, |parent| parent.0)),
            _ => self.names.0.get(place).copied(),
        };
        found.ok_or(Errno::NOENT)
    }

    fn find_path(&self, path: &str) -> Result<Id> {
        self.find(&self.place(ROOT, path)?)
    }

    pub fn places_of(&self, id: Id) -> impl Iterator<Item = &Place> {
        self.names.0.iter().filter(move |(_, named)| **named == id).map(|(place, _)| place)
    }

    pub fn list(&self, folder: Id) -> impl Iterator<Item = (&str, Id)> {
        self.names.list(folder)
    }

    /// Makes a file or a folder, as `mode` says.
    pub fn create(&mut self, place: Place, mode: u32, time: Duration) -> Result<Id> {
        let id = self.inodes.len();
        self.link(id, place)?;
        self.inodes.push(Inode { mode, born: time, modified: time, file: File::default() });
        Ok(id)
    }

    pub fn link(&mut self, id: Id, place: Place) -> Result<()> {
        if self.find(&place).is_ok() {
            return Err(Errno::EXIST);
        }
        self.change_names(vec![(place, Some(id))]);
        Ok(())
    }

    pub fn remove(&mut self, place: Place, is_folder: bool) -> Result<()> {
        self.check_removal(self.find(&place)?, is_folder)?;
        self.change_names(vec![(place, None)]);
        Ok(())
    }

    pub fn rename(&mut self, from: Place, to: Place) -> Result<()> {
        let id = self.find(&from)?;
        match self.find(&to) {
            Ok(old) if old == id => return Ok(()),
            Ok(old) => self.check_removal(old, self.inodes[id].is_folder())?,
            Err(_) => {}
        }
        self.change_names(vec![(from, None), (to, Some(id))]);
        Ok(())
    }

    /// Makes a file's bytes last, or a folder's names. A move between two folders takes the earlier
    /// changes of both with it.
    pub fn sync(&mut self, id: Id) {
        if !self.inodes[id].is_folder() {
            return self.inodes[id].file.sync();
        }
        let (mut folders, mut due) = (vec![id], Vec::new());
        for index in (0..self.unsynced.len()).rev() {
            let touched = self.unsynced[index].iter().map(|((folder, _), _)| *folder);
            if touched.clone().any(|folder| folders.contains(&folder)) {
                folders.extend(touched);
                due.push(self.unsynced.remove(index));
            }
        }
        due.into_iter().rev().for_each(|renaming| self.synced_names.apply(renaming));
    }

    pub fn sync_all(&mut self) {
        self.inodes.iter_mut().for_each(|inode| inode.file.sync());
        self.unsynced.clear();
        self.synced_names = self.names.clone();
    }

    /// Of the changes of names that were not synced, the oldest few last.
    pub fn cut_power(&mut self) {
        let lasting = any_below(2) * any_below(self.unsynced.len() + 1);
        self.unsynced.drain(..).take(lasting).for_each(|it| self.synced_names.apply(it));
        self.names = self.synced_names.clone();
        self.inodes.iter_mut().for_each(|inode| inode.file.cut_power());
    }

    /// Makes a new file with these bytes.
    pub fn put(&mut self, path: &str, bytes: &[u8]) -> Result<()> {
        let id = self.create(self.place(ROOT, path)?, libc::S_IFREG | 0o600, Duration::ZERO)?;
        self.inodes[id].file.write(0, bytes)
    }

    pub fn get(&self, path: &str) -> Result<Vec<u8>> {
        self.inodes[self.find_path(path)?].file.read(0, usize::MAX, false)
    }

    /// Deletes whatever is at `path`, for good.
    pub fn erase(&mut self, path: &str) {
        if let Ok(top) = self.find_path(path) {
            let below = self.names.walk(top).into_iter().map(|(_, id)| id);
            let folders = Vec::from_iter(below.chain([top]));
            self.names.0.retain(|(folder, _), id| *id != top && !folders.contains(folder));
        }
        self.sync_all();
    }

    /// Harms a random file below `folder`, if there is one. Returns its path and the offset.
    pub fn damage(&mut self, folder: &str, damage: Damage) -> Option<(String, usize)> {
        let mut files = self.names.walk(self.find_path(folder).ok()?);
        files.retain(|(_, id)| !self.inodes[*id].file.synced().is_empty());
        let (path, id) = files.get(any_below(files.len().max(1)))?;
        Some((format!("{folder}/{path}"), self.inodes[*id].file.damage(damage)))
    }

    /// What any power cut would leave of each file, the newest file first.
    pub fn synced_files(&self) -> impl Iterator<Item = &[u8]> {
        let mut files = self.synced_names.walk(ROOT);
        files.sort_by_key(|(_, id)| self.inodes[*id].modified);
        files.into_iter().rev().map(|(_, id)| self.inodes[id].file.synced())
    }

    /// What was synced of each file that has since been deleted.
    pub fn deleted_files(&self) -> impl Iterator<Item = &[u8]> {
        let deleted =
            (0..self.inodes.len()).rev().filter(|id| self.places_of(*id).next().is_none());
        deleted.map(|id| self.inodes[id].file.synced())
    }

    fn check_removal(&self, id: Id, is_folder: bool) -> Result<()> {
        match (self.inodes[id].is_folder(), is_folder) {
            (true, false) => Err(Errno::ISDIR),
            (false, true) => Err(Errno::NOTDIR),
            _ => self.list(id).next().map_or(Ok(()), |_| Err(Errno::NOTEMPTY)),
        }
    }

    fn change_names(&mut self, renaming: Renaming) {
        self.names.apply(renaming.clone());
        self.unsynced.push(renaming);
    }
}
