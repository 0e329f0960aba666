//! The files that the log is cut into, each named by the stamp of its first batch.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::stamp::Stamp;
use crate::disk::{Disk, File};

/// A long log gets longer segments, to keep to about so many open files.
const MOST_FILES: u64 = 256;
const WARM_UP_STRIDE: usize = 1 << 20;

/// A file, and an offset in it.
pub(super) type Place = (Arc<dyn File>, u64);

pub(super) struct Segments {
    pub disk: Box<dyn Disk>,
    least_bytes: u64,
    live: RwLock<BTreeMap<Stamp, Arc<dyn File>>>,
    /// A dead file to write over, which spares the kernel finding memory and blocks for a new one.
    /// It still has its old name, so after a restart it is just a dead segment again.
    spare: Mutex<Option<(Stamp, Arc<dyn File>)>>,
}

impl Segments {
    pub fn open(disk: Box<dyn Disk>, names: &[String], least_bytes: u64) -> io::Result<Self> {
        let mut live = BTreeMap::new();
        for name in names {
            if let Some(Ok(start)) = name.strip_suffix(".log").map(|n| u64::from_str_radix(n, 16)) {
                live.insert(Stamp(start), disk.open(name)?);
            }
        }
        Ok(Self { disk, least_bytes, live: RwLock::new(live), spare: Mutex::default() })
    }

    pub fn first(&self) -> Option<Stamp> {
        self.live.read().keys().next().copied()
    }

    /// Where the batch with this stamp is.
    pub fn locate(&self, stamp: Stamp) -> Option<Place> {
        let live = self.live.read();
        let (start, file) = live.range(..=stamp).next_back()?;
        Some((file.clone(), stamp.bytes_since(*start)))
    }

    /// Where the next batch goes: in the last segment, or a new one if that is long enough.
    pub fn extend(&self, tail: Stamp) -> io::Result<Place> {
        let span = self.first().map_or(0, |first| tail.bytes_since(first));
        let enough = self.least_bytes.max(span / MOST_FILES).max(1);
        match self.locate(tail) {
            Some((file, offset)) if offset < enough => return Ok((file, offset)),
            // Otherwise each file would stay as long as it has ever been.
            Some((file, offset)) => trim(&*file, offset)?,
            None => {}
        }
        let spare = self.spare.lock().take();
        let file = match spare {
            Some((old, file)) => self.disk.rename(&name(old), &name(tail)).map(|()| file)?,
            None => self.disk.open(&name(tail))?,
        };
        self.live.write().insert(tail, file.clone());
        Ok((file, 0))
    }

    /// The files that hold the log from `stamp` on.
    pub fn files_from(&self, stamp: Stamp) -> Vec<Arc<dyn File>> {
        let live = self.live.read();
        let first = live.range(..=stamp).next_back().map_or(stamp, |(start, _)| *start);
        live.range(first..).map(|(_, file)| file.clone()).collect()
    }

    /// Reads through the newest `most` bytes, but for those that the kernel has in memory.
    pub fn warm_up(&self, most: u64) -> io::Result<()> {
        let (mut buffer, mut left) = (vec![0; WARM_UP_STRIDE], most);
        // By name, so that a segment that is pruned meanwhile is not kept open.
        let starts: Vec<Stamp> = self.live.read().keys().rev().copied().collect();
        for (file, _) in starts.into_iter().map_while(|start| self.locate(start)) {
            let length = file.size()?.min(left);
            for offset in (0..length).step_by(WARM_UP_STRIDE) {
                if file.prefetch(offset, WARM_UP_STRIDE) {
                    file.read(offset, &mut buffer)?;
                }
            }
            left -= length;
        }
        Ok(())
    }

    pub fn any_before(&self, floor: Stamp) -> bool {
        self.live.read().keys().nth(1).is_some_and(|second| *second <= floor)
    }

    /// Retires the segments that end before `floor`.
    pub fn remove_before(&self, floor: Stamp) -> io::Result<()> {
        while self.any_before(floor) {
            let Some((start, file)) = self.live.write().pop_first() else { break };
            if self.spare.lock().is_none() {
                trim(&*file, self.least_bytes)?;
                *self.spare.lock() = Some((start, file));
            } else {
                self.disk.remove(&name(start))?;
            }
        }
        Ok(())
    }

    /// Removes all that lies after `tail`, for good. Otherwise a segment could shadow the stamps
    /// that the last one grows over, or a second power cut bring back what the first one took.
    pub fn cut_at(&mut self, tail: Stamp) -> io::Result<()> {
        if let Some((file, offset)) = self.locate(tail) {
            trim(&*file, offset)?;
            file.sync()?;
        }
        let torn_off = self.live.get_mut().split_off(&Stamp(tail.0 + 1));
        torn_off.keys().try_for_each(|start| self.disk.remove(&name(*start)))?;
        self.disk.sync()
    }
}

fn trim(file: &dyn File, size: u64) -> io::Result<()> {
    if file.size()? > size { file.truncate(size) } else { Ok(()) }
}

fn name(start: Stamp) -> String {
    format!("{:016x}.log", start.0)
}
