//! Which held blocks may be forged, and so are withheld from clients.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use kestrel_ledger::ValidatorSet;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;

use crate::{archive::Heights, durable, lineage::Detour};

/// The name carries the format's version.
const FILE: &str = "disputed-v1";

/// What is known of the held blocks.
#[derive(Default)]
pub(crate) struct Doubts {
    /// The runs in which a peer has shown another block with a valid certificate.
    pub(crate) disputed: RangeInclusiveSet<u64>,
    /// The blocks that the newest set has certified or vouched for, and those that they name by hashes.
    confirmed: RangeInclusiveSet<u64>,
    /// Where one of those blocks has shown the handovers to be forged, until they are replaced.
    pub(crate) detour: Option<Detour>,
    /// The serial number of that set.
    serial: u64,
}

impl Doubts {
    pub(crate) fn withholds(&self, height: u64) -> bool {
        self.disputed.contains(&height) && !self.is_confirmed(height)
    }

    pub(crate) fn is_confirmed(&self, height: u64) -> bool {
        self.confirmed.contains(&height)
    }

    /// Takes the word of `set` for these blocks, unless a newer set is known by now.
    pub(crate) fn confirm(&mut self, heights: Heights, set: &ValidatorSet) {
        if set.serial() == self.serial {
            self.confirmed.insert(heights);
        }
    }

    /// The same for a `detour`. One is mended at a time.
    pub(crate) fn note(&mut self, detour: Detour, set: &ValidatorSet) {
        if set.serial() == self.serial && self.detour.is_none() {
            tracing::error!(
                epoch = detour.epoch,
                "retired keys have forged the handovers to a made-up set, so the true ones are fetched"
            );
            self.detour = Some(detour);
        }
    }

    /// Forgets what older sets than `newest` have confirmed. They may have retired before they did so.
    pub(crate) fn follow(&mut self, newest: &ValidatorSet) {
        if newest.serial() != self.serial {
            (self.serial, self.confirmed) = (newest.serial(), RangeInclusiveSet::new());
            self.detour = None;
        }
    }

    /// The parts of `runs` that are neither disputed nor confirmed. A dispute grows with its run.
    pub(crate) fn open(&mut self, runs: &[Heights]) -> Vec<Heights> {
        let parts = runs.iter().flat_map(|run| self.confirmed.gaps(run));
        let (disputed, open): (Vec<_>, _) = parts.partition(|part| self.disputed.overlaps(part));
        self.disputed.extend(disputed);
        open
    }
}

/// The disputed runs on the disk. After a restart, the peer that had the rival may be gone.
pub(crate) struct SavedDisputes {
    dir: PathBuf,
    /// Held while the file is written.
    saved: Mutex<RangeInclusiveSet<u64>>,
}

impl SavedDisputes {
    pub(crate) fn open(dir: &Path) -> io::Result<(Self, Doubts)> {
        let disputed = match durable::read(&dir.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => RangeInclusiveSet::new(),
            bytes => decode(&bytes?).unwrap_or_else(|| {
                tracing::error!(file = FILE, "the list of withheld blocks is damaged, and is lost");
                RangeInclusiveSet::new()
            }),
        };
        let this = Self { dir: dir.into(), saved: Mutex::new(disputed.clone()) };
        Ok((this, Doubts { disputed, ..Doubts::default() }))
    }

    /// Blocks on the disk, if the disputes have changed.
    pub(crate) fn save(&self, doubts: &Mutex<Doubts>) {
        let mut saved = self.saved.lock();
        let disputed = doubts.lock().disputed.clone();
        if *saved != disputed {
            match durable::replace(&self.dir, FILE, &encode(&disputed)) {
                Ok(()) => *saved = disputed,
                Err(error) => tracing::error!(%error, "cannot save the list of withheld blocks"),
            }
        }
    }
}

/// A checksum, and then the first and the last height of each run.
fn encode(runs: &RangeInclusiveSet<u64>) -> Vec<u8> {
    let heights = runs.iter().flat_map(|run| [*run.start(), *run.end()]);
    let list = Vec::from_iter(heights.flat_map(u64::to_be_bytes));
    [&crc32fast::hash(&list).to_be_bytes(), &list[..]].concat()
}

fn decode(bytes: &[u8]) -> Option<RangeInclusiveSet<u64>> {
    let (checksum, list) = bytes.split_first_chunk()?;
    (u32::from_be_bytes(*checksum) == crc32fast::hash(list)).then_some(())?;
    let runs = list.as_chunks().0.as_chunks().0.iter();
    let runs = runs.map(|&[first, last]| u64::from_be_bytes(first)..=u64::from_be_bytes(last));
    Some(runs.filter(|run| !run.is_empty()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_of_disputes_has_these_bytes_and_shows_any_damage() {
        let runs = RangeInclusiveSet::from_iter([1..=7, 9..=16]);
        let bytes = encode(&runs);
        assert_eq!(bytes[4..], *[1_u64, 7, 9, 16].map(u64::to_be_bytes).as_flattened());
        assert_eq!(decode(&bytes), Some(runs));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert_eq!((decode(&flipped), decode(&bytes[..at])), (None, None));
        }
    }
}
