//! The files that hold cells, and the names of all files.
//!
//! A *run* is written whole by a merge or a load. A *heap* takes, one after another, the cells that
//! come between merges, such as those of a fill. Either is deleted once nothing in memory refers to
//! it and recovery no longer needs it. No file is written again after the store has been closed, so
//! a hard link is as good as a copy.

mod anchors;
mod gaps;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fmt, io};

use kestrel_trie::Position;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use self::anchors::Anchors;
pub(crate) use self::anchors::{rewind, state_of};
pub(crate) use self::gaps::pass_over;
use crate::anchor::Anchor;
use crate::config::Config;
use crate::disk::{Disk, File};
use crate::error::{Error, Result};
use crate::gap::Gap;
use crate::params::{DRAFTS_A_RESCUE, MAX_STRIPE_LEVELS};
use crate::share::Share;

/// The name of a file. Runs sort from the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Name {
    /// An empty file, whose name says how to read the others.
    Format(u32),
    /// A part of the log, from the frame with this sequence number on.
    Segment(u64),
    /// One subtree as it was after the frame `sequence`.
    Run {
        sequence: u64,
        number: u32,
    },
    Heap(u32),
    /// A run, a list of rewrites or a copy of a segment that is not finished.
    Draft(u32),
    /// An empty file. The log was durable up to this frame, so a loss before it is no torn end.
    Synced(u64),
    /// An empty file. While it is there, no file of that state is deleted.
    Anchor(Anchor),
    /// An empty file. The next opening goes back to the anchor that has this frame.
    Rewind(u64),
    /// An empty file. The same, but only if that anchor turns out to lack at most so much.
    Trial(u64, Share),
    /// An empty file. A recovery found these changes missing.
    Gap(Gap),
    /// What a recovery found to have been written anew after its gaps, of which the last ended in this frame.
    Rewrites(u64),
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let (stem, kind) = name.split_once('.')?;
        let number = |text| u32::from_str_radix(text, 16).ok();
        let sequence = |text| u64::from_str_radix(text, 16).ok().filter(|it| *it < 1 << 62);
        let parsed = match (kind, stem.split_once('-')) {
            ("format", None) => Self::Format(stem.parse().ok()?),
            ("log", None) => Self::Segment(sequence(stem)?),
            ("run", Some((a, b))) => Self::Run { sequence: sequence(a)?, number: number(b)? },
            ("heap", None) => Self::Heap(number(stem)?),
            ("draft", None) => Self::Draft(number(stem)?),
            ("synced", None) => Self::Synced(sequence(stem)?),
            ("anchor", Some(_)) => Self::Anchor(Anchor::parse(stem)?),
            ("rewind", None) => Self::Rewind(sequence(stem)?),
            ("trial", Some((a, b))) => Self::Trial(sequence(a)?, Share::from_bits(number(b)?)?),
            ("gap", Some(_)) => Self::Gap(Gap::parse(stem)?),
            ("rewrites", None) => Self::Rewrites(sequence(stem)?),
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    fn number(self) -> u32 {
        match self {
            Self::Run { number, .. } | Self::Heap(number) | Self::Draft(number) => number,
            Self::Anchor(anchor) => anchor.last_heap,
            Self::Format(_) | Self::Segment(_) | Self::Synced(_) => 0,
            Self::Rewind(_) | Self::Trial(..) | Self::Gap(_) | Self::Rewrites(_) => 0,
        }
    }
}

/// Whether a file of this name is part of a store. It leaves all others in its folder alone.
pub fn is_own_file(name: &str) -> bool {
    Name::parse(name).is_some()
}

/// Has the state [kept](crate::keeper) if a read has lost sectors of it.
pub(crate) fn keep_if_lost(disk: &dyn Disk, seal: impl FnOnce()) -> Result<()> {
    Ok(disk.keeper().map_or(Ok(()), |keeper| keeper.keep(is_own_file, seal))?)
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Format(format) => write!(f, "{format}.format"),
            Self::Segment(first) => write!(f, "{first:016x}.log"),
            Self::Run { sequence, number } => write!(f, "{sequence:016x}-{number:08x}.run"),
            Self::Heap(number) => write!(f, "{number:08x}.heap"),
            Self::Draft(number) => write!(f, "{number:08x}.draft"),
            Self::Synced(sequence) => write!(f, "{sequence:016x}.synced"),
            Self::Anchor(anchor) => write!(f, "{anchor}.anchor"),
            Self::Gap(gap) => write!(f, "{gap}.gap"),
            Self::Rewrites(sequence) => write!(f, "{sequence:016x}.rewrites"),
            Self::Rewind(sequence) => write!(f, "{sequence:016x}.rewind"),
            Self::Trial(sequence, most) => {
                write!(f, "{sequence:016x}-{:08x}.trial", most.to_bits())
            }
        }
    }
}

/// A run or a heap. While a clone of its `Arc` lives, it stays on the disk.
pub(crate) struct CellFile {
    pub name: Name,
    pub handle: Arc<dyn File>,
    bytes: AtomicU64,
    /// The newest frame that put cells into it.
    last_frame: AtomicU64,
    /// Recovery needs it in order to bring back any version before this frame.
    last_use: AtomicU64,
    bypasses_page_cache: AtomicBool,
}

impl CellFile {
    pub fn bypasses_page_cache(&self) -> bool {
        self.bypasses_page_cache.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The frame `sequence` has its cells here.
    pub fn use_for(&self, sequence: u64) {
        self.last_frame.fetch_max(sequence, Relaxed);
        self.keep_for(sequence);
    }

    pub fn keep_for(&self, sequence: u64) {
        self.last_use.fetch_max(sequence, Relaxed);
    }
}

/// How long cells are likely to stay of use. Only those that are alike share a heap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lifetime {
    /// They have holes, so the next path through them or the fill replaces them.
    Short,
    /// They are complete, and stay until their range is merged.
    Long,
}

/// What shows that the device has a new file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// Its sync has succeeded.
    Sync,
    /// The device also gives it back. Otherwise it is deleted before it has its name, since a run
    /// keeps its room until later blocks have come, even if another has replaced it.
    ReadBack,
}

/// Cells that were written to a heap together.
#[derive(Clone)]
pub(crate) struct Extent {
    pub heap: Arc<CellFile>,
    pub span: Span,
}

/// What the log says of an extent.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub heap: u32,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

impl Span {
    /// Its heap, if the cells reached the disk. A power cut may keep a frame and lose them.
    pub fn intact_in(&self, files: &Files) -> Result<Option<Arc<CellFile>>> {
        let end = u64::from(self.offset) + u64::from(self.length);
        let heap = files.get(Name::Heap(self.heap)).filter(|heap| end <= heap.bytes());
        let Some(heap) = heap else { return Ok(None) };
        let mut cells = vec![0; self.length as usize];
        let is_read = heap.handle.read_unsynced(self.offset.into(), &mut cells)?;
        Ok((is_read && XxHash3_64::oneshot(&cells) == self.checksum).then_some(heap))
    }
}

pub(crate) struct Files {
    pub disk: Arc<dyn Disk>,
    list: Mutex<List>,
    anchors: Mutex<Anchors>,
    /// Each with whether its file is durable.
    gaps: Mutex<BTreeMap<Gap, bool>>,
    rewrites: Mutex<gaps::RewriteLists>,
    /// Whether a file was created since the folder was last synced.
    has_new_names: AtomicBool,
    pub written_bytes: AtomicU64,
    pub freed_bytes: AtomicU64,
}

#[derive(Default)]
struct List {
    files: BTreeMap<Name, Arc<CellFile>>,
    /// The size of them all.
    bytes: u64,
    last_number: u32,
    /// The numbers of the heaps that take new cells, by the range of keys and the kind of cell.
    open_heaps: BTreeMap<(Position, Lifetime), u32>,
    /// Every [`Name::Synced`] that is on the disk.
    synced: Vec<Name>,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, names: &[Name]) -> Self {
        let last_number = names.iter().map(|name| name.number()).max().unwrap_or(0);
        let synced = names.iter().copied().filter(|it| matches!(it, Name::Synced(_))).collect();
        Self {
            disk,
            list: Mutex::new(List { last_number, synced, ..List::default() }),
            anchors: Mutex::new(Anchors::among(names)),
            gaps: Mutex::new(gaps::among(names)),
            rewrites: Mutex::new(gaps::RewriteLists::among(names)),
            has_new_names: AtomicBool::new(false),
            written_bytes: AtomicU64::new(0),
            freed_bytes: AtomicU64::new(0),
        }
    }

    /// Takes in a run or a heap that is on the disk.
    pub fn adopt(&self, name: Name) -> Result<Arc<CellFile>> {
        let handle = self.disk.open(&name.to_string())?;
        Ok(self.list.lock().add(name, handle.size()?, handle))
    }

    pub fn get(&self, name: Name) -> Option<Arc<CellFile>> {
        self.list.lock().files.get(&name).cloned()
    }

    pub fn create(&self, name: Name) -> Result<Arc<dyn File>> {
        let handle = self.disk.create(&name.to_string())?;
        self.has_new_names.store(true, Relaxed);
        Ok(handle)
    }

    pub fn write(&self, file: &dyn File, offset: u64, bytes: &[u8]) -> Result<()> {
        file.write(offset, bytes)?;
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Makes every file that was created before this call survive a power cut by name.
    pub fn sync_names(&self) -> Result<()> {
        if self.has_new_names.swap(false, Relaxed) {
            self.disk.sync()?;
        }
        Ok(())
    }

    /// Writes cells that all lie below `position` to the end of a heap. Callers do not wait for each
    /// other's writes.
    ///
    /// A heap stays until its last cell has been replaced or merged, and until then the others take
    /// their room twice. So a large store keeps a heap open for each of several ranges.
    pub fn append(
        &self,
        cells: &[u8],
        position: Position,
        lifetime: Lifetime,
        config: &Config,
    ) -> Result<Extent> {
        let mut list = self.list.lock();
        let heaps = (list.bytes / config.heap_bytes() / 4).max(1);
        let depth = heaps.ilog2().min(MAX_STRIPE_LEVELS) as usize;
        let stripe =
            (position.ancestor(if position.depth() >= depth { depth } else { 0 }), lifetime);
        let with_room = |number: &u32| {
            let heap = list.files.get(&Name::Heap(*number))?;
            (heap.bytes() < config.heap_bytes()).then(|| (*number, heap.clone()))
        };
        let (number, heap) = match list.open_heaps.get(&stripe).and_then(with_room) {
            Some(open) => open,
            None => {
                let number = list.next_number();
                list.open_heaps.insert(stripe, number);
                (number, list.add(Name::Heap(number), 0, self.create(Name::Heap(number))?))
            }
        };
        let offset = heap.bytes.fetch_add(cells.len() as u64, Relaxed);
        list.bytes += cells.len() as u64;
        drop(list);
        self.write(&*heap.handle, offset, cells).inspect_err(|_| self.close_heaps())?;
        let end = u32::try_from(offset + cells.len() as u64).expect("a heap has under 4 GB");
        let (length, checksum) = (cells.len() as u32, XxHash3_64::oneshot(cells));
        Ok(Extent { heap, span: Span { heap: number, offset: end - length, length, checksum } })
    }

    /// The next cells go to new heaps, so that the present ones can be deleted once they are merged.
    pub fn close_heaps(&self) {
        self.list.lock().open_heaps.clear();
    }

    /// Writes a run durably. It gets its name last, so a run that has one is whole.
    pub fn write_run(&self, sequence: u64, bytes: &[u8], trust: Trust) -> Result<Arc<CellFile>> {
        let number = self.list.lock().next_number();
        let name = Name::Run { sequence, number };
        let handle = self.write_whole(number, name, bytes, trust)?;
        let run = self.list.lock().add(name, bytes.len() as u64, handle);
        self.disk.sync()?;
        Ok(run)
    }

    /// Puts a new file in the place of a segment, in one step. Other links to the old file keep it. The
    /// change is durable after [`Self::sync_names`].
    pub fn replace_segment(&self, first: u64, bytes: &[u8]) -> Result<Arc<dyn File>> {
        let number = self.list.lock().next_number();
        let handle = self.write_whole(number, Name::Segment(first), bytes, Trust::ReadBack)?;
        self.has_new_names.store(true, Relaxed);
        Ok(handle)
    }

    /// Writes and syncs the draft with this `number`, and then gives it the `name`.
    fn write_whole(
        &self,
        number: u32,
        name: Name,
        bytes: &[u8],
        trust: Trust,
    ) -> Result<Arc<dyn File>> {
        let draft = Name::Draft(number).to_string();
        let write = || -> Result<_> {
            // One that is still open keeps its sectors, so that the next does not get the same bad one.
            let mut refused = Vec::new();
            while refused.len() < DRAFTS_A_RESCUE {
                let handle = self.disk.create(&draft)?;
                self.write(&*handle, 0, bytes)?;
                handle.sync()?;
                if trust == Trust::ReadBack && self.disk.hides_rot(&draft, 0..bytes.len() as u64)? {
                    refused.push(handle);
                    continue;
                }
                self.disk.rename(&draft, &name.to_string())?;
                return Ok(handle);
            }
            Err(io::Error::other("the disk does not give back what it has written").into())
        };
        write().inspect_err(|_| drop(self.disk.remove(&draft)))
    }

    /// Notes that the log is durable up to this frame, as it must before files are deleted on its word.
    /// Should the frame be lost, recovery then knows that no crash has torn it.
    pub fn note_synced(&self, sequence: u64) -> Result<()> {
        let name = Name::Synced(sequence);
        if self.list.lock().synced.contains(&name) {
            return Ok(());
        }
        let noted = self.disk.create(&name.to_string()).and_then(|_| self.disk.sync());
        match noted.map_err(Error::from) {
            // Deleting is what makes room, so it must go on.
            Err(Error::DiskFull) => return Ok(()),
            noted => noted?,
        }
        let older = std::mem::replace(&mut self.list.lock().synced, vec![name]);
        older.into_iter().try_for_each(|name| self.remove(name, 0))
    }

    /// The files that nothing refers to, and that no frame after `sequence` needs.
    pub fn unused(&self, sequence: u64) -> Vec<Name> {
        let list = self.list.lock();
        list.files.values().filter(|file| is_unused(file, sequence)).map(|file| file.name).collect()
    }

    /// Deletes a file that [`Self::unused`] gave, unless it has come into use since.
    pub fn delete(&self, name: Name, sequence: u64) -> Result<()> {
        let mut list = self.list.lock();
        let Some(file) = list.files.extract_if(name..=name, |_, it| is_unused(it, sequence)).next()
        else {
            return Ok(());
        };
        list.bytes -= file.1.bytes();
        drop(list);
        self.remove(name, file.1.bytes())
    }

    /// The number of the newest run or heap.
    pub fn last_number(&self) -> u32 {
        self.list.lock().last_number
    }

    /// A file that an anchor needs is only forgotten, and goes with that anchor.
    pub fn remove(&self, name: Name, bytes: u64) -> Result<()> {
        if self.anchors.lock().keeps(name, bytes) {
            return Ok(());
        }
        self.disk.remove(&name.to_string())?;
        self.freed_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Has runs that nobody is reading bypass the cache, if the files are too large for it.
    pub fn spare_cache(&self, runs: &[Arc<CellFile>], page_cache_bytes: u64) {
        if self.bytes() > page_cache_bytes {
            for run in runs {
                run.handle.bypass_cache();
                run.bypasses_page_cache.store(true, Relaxed);
            }
        }
    }

    /// The size of the heaps that frames from `sequence` on refer to.
    pub fn heap_bytes_from(&self, sequence: u64) -> u64 {
        let list = self.list.lock();
        let heaps = list.files.range(Name::Heap(0)..=Name::Heap(u32::MAX)).map(|(_, heap)| heap);
        heaps.filter(|it| it.last_frame.load(Relaxed) >= sequence).map(|it| it.bytes()).sum()
    }

    /// The size of all runs and heaps.
    pub fn bytes(&self) -> u64 {
        self.list.lock().bytes
    }
}

fn is_unused(file: &Arc<CellFile>, sequence: u64) -> bool {
    Arc::strong_count(file) == 1 && file.last_use.load(Relaxed) <= sequence
}

impl List {
    fn next_number(&mut self) -> u32 {
        self.last_number = self.last_number.wrapping_add(1).max(1);
        self.last_number
    }

    fn add(&mut self, name: Name, bytes: u64, handle: Arc<dyn File>) -> Arc<CellFile> {
        self.bytes += bytes;
        let last_use = if let Name::Run { sequence, .. } = name { sequence } else { 0 };
        let (bytes, last_frame, last_use) = (bytes.into(), 0.into(), last_use.into());
        let file = CellFile {
            name,
            handle,
            bytes,
            last_frame,
            last_use,
            bypasses_page_cache: false.into(),
        };
        self.files.entry(name).insert_entry(Arc::new(file)).get().clone()
    }
}
