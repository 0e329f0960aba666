//! Makes it harmless to take sectors for bad that will work again.
//!
//! No test of a disk tells whether an error will last. So before a store builds on the loss of any
//! sector, it keeps its state as hard links in the folder `unread-sectors`, with a list of the sectors.
//! Its owner deletes that state once the store is whole, or puts it back if a sector has recovered.
//! If the state cannot be kept, the write that would build on the loss fails.
//!
//! One state is kept at a time. The oldest has lost the least, so later losses only add to its list.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, mem};

use parking_lot::Mutex;

use super::RealFile;
use crate::disk::File;
use crate::params::{CONTROL_READS, SECTOR_BYTES};

/// The name of a kept state begins so.
pub const UNREAD: &str = "unread-";
/// The rest of the name, unless the owner has replaced a whole file.
pub const SECTORS: &str = "sectors";
/// Each line has the name of a file, the first of some sectors, and the one after the last.
const LIST: &str = "lost-sectors";
/// The line that follows the sectors which were lost already when the state was kept.
const KEPT: &str = "\nkept";
pub(super) const UNFINISHED: &str = "sectors.part";

/// Sectors of the file with this inode number, from the first to before the second.
type Loss = (u64, (u64, u64));

/// Keeps the state of one [`Folder`](crate::Folder).
#[derive(Default)]
pub struct Keeper {
    folder: PathBuf,
    /// What reads have lost since the last call of [`Self::keep`].
    losses: Mutex<BTreeSet<Loss>>,
    /// What is on the list of the kept state. The lock is held while that state is made or taken away.
    listed: Mutex<BTreeSet<Loss>>,
    is_keeping: AtomicBool,
    is_closed: AtomicBool,
}

impl Keeper {
    pub(super) fn new(folder: &Path) -> Self {
        let is_keeping = kept_in(folder).is_ok_and(|it| it.is_some()).into();
        Self { folder: folder.to_owned(), is_keeping, ..Self::default() }
    }

    pub(super) fn note(&self, loss: Loss) {
        self.losses.lock().insert(loss);
    }

    /// Whether a state is kept, which would need all the blocks since.
    pub fn is_keeping(&self) -> bool {
        self.is_keeping.load(SeqCst)
    }

    /// Lets `take` move the kept state away, and say whether it has. No loss is built on meanwhile.
    pub fn release(&self, take: impl FnOnce() -> io::Result<bool>) -> io::Result<bool> {
        let mut listed = self.listed.lock();
        let is_taken = take()?;
        if is_taken {
            listed.clear();
            self.is_keeping.store(false, SeqCst);
        }
        Ok(is_taken)
    }

    /// The same for a state that will be put back, so that none which has lost more is kept after it.
    pub fn close(&self, take: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _listed = self.listed.lock();
        take().inspect(|()| self.is_closed.store(true, SeqCst))
    }

    /// Comes before any change that may rest on a loss. No frame may be written meanwhile. If the
    /// state is kept now, `seal` must see to it that no later frame goes into one of its files.
    pub(crate) fn keep(&self, is_own: fn(&str) -> bool, seal: impl FnOnce()) -> io::Result<()> {
        if self.losses.lock().is_empty() {
            return Ok(());
        }
        let mut listed = self.listed.lock();
        let mut losses = mem::take(&mut *self.losses.lock());
        losses.retain(|loss| !listed.contains(loss));
        if losses.is_empty() || self.is_closed.load(SeqCst) {
            return Ok(());
        }
        let kept = kept_in(&self.folder).and_then(|kept| match kept {
            Some(kept) => list(&kept, &losses, ""),
            None => {
                seal();
                self.link(is_own, &losses)
            }
        });
        if let Err(error) = kept {
            self.losses.lock().extend(losses);
            return Err(error);
        }
        listed.extend(losses);
        Ok(())
    }

    fn link(&self, is_own: fn(&str) -> bool, losses: &BTreeSet<Loss>) -> io::Result<()> {
        let part = self.folder.join(UNFINISHED);
        let _ = fs::remove_dir_all(&part);
        fs::create_dir(&part)?;
        for name in names(&self.folder)?.into_iter().filter(|name| is_own(name)) {
            match fs::hard_link(self.folder.join(&name), part.join(&name)) {
                // It was a draft, or no frame needed it any more.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                linked => linked.map_err(|error| unlinkable(&name, &error))?,
            }
        }
        list(&part, losses, KEPT)?;
        fs::rename(part, self.folder.join(format!("{UNREAD}{SECTORS}")))?;
        self.is_keeping.store(true, SeqCst);
        tracing::warn!("some sectors of the state cannot be read; keeps it in case they recover");
        fs::File::open(&self.folder)?.sync_all()
    }
}

fn unlinkable(name: &str, error: &io::Error) -> io::Error {
    let advice = format!(
        "some sectors cannot be read, and the state cannot be kept as hard links, so nothing is given \
         up: see that {name} belongs to this user, and that its file system has such links: {error}"
    );
    io::Error::new(error.kind(), advice)
}

fn kept_in(folder: &Path) -> io::Result<Option<PathBuf>> {
    Ok(names(folder)?
        .into_iter()
        .find(|name| name.starts_with(UNREAD))
        .map(|name| folder.join(name)))
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect()
}

/// Adds those of the `losses` to the list of a `kept` state that are in its files, and then `end`.
fn list(kept: &Path, losses: &BTreeSet<Loss>, end: &str) -> io::Result<()> {
    let by_inode = |name: String| Ok((kept.join(&name).metadata()?.ino(), name));
    let names = names(kept)?.into_iter().map(by_inode).collect::<io::Result<BTreeMap<_, _>>>()?;
    let line =
        |(inode, (first, after)): &Loss| Some(format!("\n{} {first} {after}", names.get(inode)?));
    let mut list = fs::File::options().create(true).append(true).open(kept.join(LIST))?;
    list.write_all((String::from_iter(losses.iter().filter_map(line)) + end).as_bytes())?;
    list.sync_data()?;
    fs::File::open(kept)?.sync_all()
}

/// A file of a `kept` state in which sectors that were lost can be read now. Only a few are tried, and
/// others in each `turn`.
pub fn recovered(kept: &Path, turn: usize) -> Option<String> {
    let list = fs::read(kept.join(LIST)).ok()?;
    let list = String::from_utf8_lossy(&list);
    let lines = BTreeSet::from_iter(list.lines().filter_map(parse));
    let step = lines.len().div_ceil(CONTROL_READS).max(1);
    let mut tried = lines.into_iter().skip(turn % step).step_by(step);
    let found = tried.find(|(name, first, after)| read(&kept.join(name), *first, *after).is_ok());
    found.map(|(name, ..)| name.to_owned())
}

/// A file of a `kept` state, among those that `count`, with a sector that fails and was not yet lost when
/// the state was kept. Blocks since may have needed that sector. This reads all of those files.
pub fn newly_damaged(kept: &Path, count: impl Fn(&str) -> bool) -> io::Result<Option<String>> {
    const SECTORS_A_READ: u64 = 256;
    let list = match fs::read(kept.join(LIST)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        list => list?,
    };
    let list = String::from_utf8_lossy(&list);
    let (from_the_start, _) = list.split_once(KEPT).unwrap_or_default();
    let lines = BTreeSet::from_iter(from_the_start.lines().filter_map(parse));
    // A long read that is lost is made again in parts, which tell better what was bad.
    let is_narrowest = |line: &&(&str, u64, u64)| {
        let mut within = lines.range((line.0, line.1, 0)..(line.0, line.2, 0));
        !within.any(|other| other != *line && other.2 <= line.2)
    };
    for name in names(kept)?.into_iter().filter(|name| count(name)) {
        let file = open_on_device(&kept.join(&name))?;
        let sectors = file.size()?.div_ceil(SECTOR_BYTES as u64);
        let own = lines.iter().filter(|line| line.0 == name).filter(is_narrowest);
        let listed = BTreeSet::from_iter(own.flat_map(|line| line.1..line.2.min(sectors)));
        let is_new = |at: u64| !listed.contains(&at) && read_from(&file, at, at + 1).is_err();
        for first in (0..sectors).step_by(SECTORS_A_READ as usize) {
            let after = sectors.min(first + SECTORS_A_READ);
            if read_from(&file, first, after).is_err() && (first..after).any(is_new) {
                return Ok(Some(name));
            }
        }
    }
    Ok(None)
}

fn parse(line: &str) -> Option<(&str, u64, u64)> {
    let mut words = line.split(' ');
    let (name, first, after) = (words.next()?, words.next()?.parse().ok()?, words.next()?);
    Some((name, first, after.parse().ok().filter(|after| first < *after)?))
}

/// From the device, as a store reads what the cache cannot give.
fn read(path: &Path, first: u64, after: u64) -> io::Result<()> {
    read_from(&open_on_device(path)?, first, after)
}

/// The state in use may have a link to the same file, and so shares its pages in the cache.
fn open_on_device(path: &Path) -> io::Result<RealFile> {
    let file = RealFile::new(fs::File::open(path)?, path.parent().unwrap_or(path), false);
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file.file, 0, None, rustix::fs::Advice::Random);
    file.ask_device();
    Ok(file)
}

fn read_from(file: &RealFile, first: u64, after: u64) -> io::Result<()> {
    let sector = SECTOR_BYTES as u64;
    let (start, end) = (first.saturating_mul(sector), after.saturating_mul(sector));
    let length = end.min(file.size()?).checked_sub(start).filter(|it| *it > 0);
    let mut buffer = vec![0; length.ok_or(ErrorKind::UnexpectedEof)? as usize];
    let is_read = file.read_once(start, &mut buffer)? == Some(true);
    is_read.then_some(()).ok_or_else(|| ErrorKind::Other.into())
}
