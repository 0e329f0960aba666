//! One simulated file: what the page cache has of it, and what the device has.

use std::collections::BTreeSet;
use std::ops::Range;

const SECTOR: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Content {
    /// What a read through the cache gives.
    pub bytes: Vec<u8>,
    pub synced: Vec<u8>,
    /// The sectors whose sync has failed, or that have rotted under the cache. As on Linux, only a
    /// new write gets one to the disk.
    stranded: BTreeSet<usize>,
    /// Every read of these fails, until they are written again.
    pub bad_sectors: BTreeSet<usize>,
    pub is_unopenable: bool,
    pub refuses_writes: bool,
}

/// The numbers of the sectors in which these bytes lie.
pub(super) fn sectors(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / SECTOR..bytes.end.div_ceil(SECTOR) }
}

impl Content {
    /// Makes `buffer`, which has the cached bytes from `start` on, what the device has once all is synced.
    pub fn undo_stranded(&self, start: usize, buffer: &mut [u8]) {
        let end = start + buffer.len();
        for sector in self.stranded.range(sectors(start..end)) {
            for at in start.max(sector * SECTOR)..end.min((sector + 1) * SECTOR) {
                buffer[at - start] = self.synced.get(at).copied().unwrap_or(0);
            }
        }
    }

    /// What the device has once all is synced.
    pub fn written(&self) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        self.undo_stranded(0, &mut bytes);
        bytes
    }

    /// The file after a power cut. `is_lucky` says of its length, and then of each sector, whether it
    /// got to the device without a sync.
    pub fn after_power_loss(&self, mut is_lucky: impl FnMut() -> bool) -> Self {
        let mut bytes = self.synced.clone();
        if is_lucky() {
            bytes.resize(self.bytes.len(), 0);
        }
        for (sector, written) in bytes.chunks_mut(SECTOR).zip(self.written().chunks(SECTOR)) {
            if is_lucky() {
                let length = sector.len().min(written.len());
                sector[..length].copy_from_slice(&written[..length]);
            }
        }
        Self {
            refuses_writes: self.refuses_writes,
            synced: bytes.clone(),
            bytes,
            stranded: BTreeSet::new(),
            bad_sectors: self.bad_sectors.clone(),
            is_unopenable: self.is_unopenable,
        }
    }

    pub fn write(&mut self, start: usize, bytes: &[u8]) {
        let end = start + bytes.len();
        self.bytes.resize(end.max(self.bytes.len()), 0);
        self.bytes[start..end].copy_from_slice(bytes);
        for faulty in [&mut self.stranded, &mut self.bad_sectors] {
            faulty.retain(|sector| !sectors(start..end).contains(sector));
        }
    }

    pub fn fail_sync(&mut self) {
        let differs = |at: &usize| self.synced.get(*at) != Some(&self.bytes[*at]);
        self.stranded.extend((0..self.bytes.len()).filter(differs).map(|at| at / SECTOR));
    }

    /// Flips these bits of a byte, in the cache and on the device.
    pub fn rot(&mut self, offset: usize, bits: u8) {
        let copies = [&mut self.bytes, &mut self.synced];
        copies.into_iter().filter_map(|it| it.get_mut(offset)).for_each(|byte| *byte ^= bits);
    }

    pub fn rot_under_cache(&mut self, offset: usize) {
        self.synced[offset] ^= 1;
        self.stranded.insert(offset / SECTOR);
    }

    pub fn drop_cache(&mut self) {
        self.bytes = self.written();
        self.stranded.clear();
    }
}
