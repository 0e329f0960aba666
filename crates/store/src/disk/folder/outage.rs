//! Tells a bad sector from a disk that is away, since both give the same errors.
//!
//! The store goes on without lost bytes, and an outage can strike every node at once. So bytes count
//! as lost only if they fail again and again, while *control reads* of other places work in between.
//! There is no limit of time, so neither a long outage nor many restarts wear this down. It is still a
//! guess, which the [keeper](super::keeper) lets the owner take back.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io, thread};

use super::RealFile;
use crate::disk::File;
use crate::params::{CONTROL_READS, FAILURES_OF_AN_OUTAGE, REREAD_AFTER, REREADS, SECTOR_BYTES};

/// What has failed every read of one file.
#[derive(Default)]
pub(super) struct Lost {
    /// The bytes that did so last.
    last: Range<u64>,
    /// From each first number to before the second, at least one sector is bad.
    sectors: BTreeSet<(u64, u64)>,
}

/// The first sector of those bytes, and the one after their last.
pub(super) fn sectors(offset: u64, length: usize) -> (u64, u64) {
    (offset / SECTOR_BYTES as u64, (offset + length as u64).div_ceil(SECTOR_BYTES as u64))
}

/// [`File::read`], after a first try has failed as it does on a bad sector.
pub(super) fn read_again(
    file: &RealFile,
    offset: u64,
    buffer: &mut [u8],
    is_synced: bool,
) -> io::Result<bool> {
    // The lock is held throughout, so that threads do not all try the same sector.
    let (mut lost, end) = (file.lost.lock(), offset + buffer.len() as u64);
    let (first, after) = sectors(offset, buffer.len());
    if lost.sectors.range((first, 0)..(after, 0)).any(|known| known.1 <= after) {
        return Ok(false);
    }
    // The cache may read a large block as one, so that a bad sector fails its neighbours too.
    if let Some(direct) = (file.alignment() == 1).then(|| file.direct_twin()).flatten()
        && matches!(direct.read_once(offset, buffer), Ok(Some(true)))
    {
        return Ok(true);
    }
    let controls = Controls::around(file, is_synced)?;
    // A long read that is lost is made again sector by sector, and need not wait for each.
    let is_known = lost.last.start <= offset && end <= lost.last.end;
    let (rereads, pause) = if is_known { (1, Duration::ZERO) } else { (REREADS, REREAD_AFTER) };
    let blame = |error| if is_synced { file.blame().unwrap_or(error) } else { error };
    for _ in 0..rereads {
        controls.check().map_err(blame)?;
        thread::sleep(pause);
        if let Some(is_read) = file.read_once(offset, buffer)? {
            return Ok(is_read);
        }
    }
    controls.check().map_err(blame)?;
    if !is_known {
        lost.last = offset..end;
    }
    // Otherwise the file was no control for itself, and a later read may need that.
    if is_synced {
        lost.sectors.insert((first, after));
    }
    Ok(false)
}

/// A file, with places that lie in different sectors.
struct Control {
    path: PathBuf,
    file: RealFile,
    places: Vec<u64>,
}

impl Control {
    /// The places that cannot be read now.
    fn failures(&self) -> io::Result<Vec<u64>> {
        // The cache would answer for a disk that is away.
        self.file.ask_device();
        let mut failures = Vec::new();
        for &place in &self.places {
            failures.extend(self.file.read_once(place, &mut [0])?.is_none().then_some(place));
        }
        Ok(failures)
    }
}

pub(super) struct Controls {
    own: Option<Control>,
    runs: Vec<Control>,
}

impl Controls {
    /// Spread over the `suspect` if that `is_synced`, and over the runs beside it. No other file is
    /// sure to be synced, and what a sync has failed to write may be unreadable on a disk that works.
    pub fn around(suspect: &RealFile, is_synced: bool) -> io::Result<Self> {
        let (inode, mut own, mut runs) = (suspect.file.metadata()?.ino(), None, Vec::new());
        for entry in fs::read_dir(&suspect.folder)? {
            let path = entry?.path();
            let Some(about) = unless_deleted(path.metadata())? else { continue };
            if about.ino() == inode {
                own = is_synced.then_some((path, about.len()));
            } else if about.is_file() && path.extension().is_some_and(|it| it == "run") {
                runs.push((path, about.len()));
            }
        }
        runs.sort();
        let in_each = CONTROL_READS.div_ceil(runs.len().max(1));
        let control = |(path, bytes): &(PathBuf, u64), count| -> io::Result<_> {
            let Some(file) = unless_deleted(fs::File::open(path))? else { return Ok(None) };
            let file = RealFile::new(file, &suspect.folder, suspect.is_in_memory);
            let sectors = bytes.div_ceil(SECTOR_BYTES as u64) as usize;
            let places = spread(sectors, count).map(|at| at as u64 * SECTOR_BYTES as u64).collect();
            Ok(Some(Control { path: path.clone(), file, places }))
        };
        let runs = spread(runs.len(), CONTROL_READS).map(|at| control(&runs[at], in_each));
        Ok(Self {
            own: own.map_or(Ok(None), |own| control(&own, CONTROL_READS))?,
            runs: runs.filter_map(Result::transpose).collect::<io::Result<_>>()?,
        })
    }

    /// The suspect's path, if it fails too often for a few bad sectors, and most runs beside it work.
    /// That is a guess, since part of a disk that is away can look the same.
    pub fn culprit(&self) -> io::Result<Option<PathBuf>> {
        let Some(own) = &self.own else { return Ok(None) };
        let failures = own.failures()?;
        if failures.is_empty() || 2 * failures.len() < own.places.len() {
            return Ok(None);
        }
        let (mut sound, mut failing) = (0, 0);
        // A run that was replaced by an empty file says nothing of the disk.
        for run in self.runs.iter().filter(|run| !run.places.is_empty()) {
            *(if run.failures()?.is_empty() { &mut sound } else { &mut failing }) += 1;
        }
        if failing > 0 && failing >= sound {
            return Ok(None);
        }
        // Something must speak against an outage. A segment is small, and lies in one place.
        let is_segment = own.path.extension().is_some_and(|it| it == "log");
        let works = !is_segment && (failures.len() < own.places.len() || sound > 0);
        let is_alone = works || failures.iter().any(|place| own.file.is_map_lost(*place));
        Ok(is_alone.then(|| own.path.clone()))
    }

    /// Whether at most a quarter of the suspect's places fail, which is far from what made it a culprit.
    pub fn clears_suspect(&self) -> io::Result<bool> {
        let Some(own) = &self.own else { return Ok(false) };
        Ok(4 * own.failures()?.len() <= own.places.len())
    }

    /// Fails unless the disk works, but for a few sectors.
    pub fn check(&self) -> io::Result<()> {
        let (mut reads, mut failures) = (0, 0);
        for control in self.own.iter().chain(&self.runs) {
            reads += control.places.len();
            failures += control.failures()?.len();
        }
        // In a very small store it takes all of them, but never only one.
        if failures < reads.clamp(2, FAILURES_OF_AN_OUTAGE) {
            return Ok(());
        }
        let text = format!("the disk fails {failures} of {reads} reads of different places");
        Err(io::Error::other(text))
    }
}

/// At `most` so many numbers below `count`, evenly apart.
pub(super) fn spread(count: usize, most: usize) -> impl Iterator<Item = usize> {
    let taken = count.min(most);
    (0..taken).map(move |number| (2 * number + 1) * count / (2 * taken))
}

fn unless_deleted<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_bad_sector_is_tried_once_for_all_of_its_cells() {
        // Nothing is mapped at the lowest addresses, so reading them gives `EIO`.
        let folder = tempfile::tempdir().unwrap();
        let file = RealFile::new(fs::File::open("/proc/self/mem").unwrap(), folder.path(), false);
        let read = |offset| file.read(offset, &mut [0; 100]).ok();
        assert_eq!([100, 8200, 20_400].map(read), [Some(false); 3]);

        // From here on a read that needs control reads ends with an error.
        folder.close().unwrap();
        assert_eq!([100, 3000, 4090, 8190, 9000, 20_450].map(read), [Some(false); 6]);
        assert_eq!([4096, 12_288, 17_000, 20_480].map(read), [None; 4]);
    }

    #[test]
    fn a_folder_is_no_control_whatever_its_name() {
        let folder = tempfile::tempdir().unwrap();
        let kept = folder.path().join("unread-1.run");
        fs::create_dir(&kept).unwrap();
        // An empty folder has no size on some file systems.
        fs::write(kept.join("1.run"), []).unwrap();
        let file = RealFile::new(fs::File::open("/proc/self/mem").unwrap(), folder.path(), false);
        assert!(!file.read(100, &mut [0; 100]).unwrap());
    }
}
