//! One file's bytes, on the device and in the page cache.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rustix::io::{Errno, Result};

use crate::scheduler::{any_below, happens};

pub const PAGE: usize = 4096;
/// What a device writes whole or not at all.
const SECTOR: usize = 512;

#[derive(Clone, Default)]
pub struct File {
    length: usize,
    device: Vec<u8>,
    /// How much of `device` no truncation has cut off since the last sync.
    uncut: usize,
    /// The pages that the next sync writes.
    dirty: BTreeMap<usize, Vec<u8>>,
    /// The pages of a failed sync. As on Linux they can still be read, and no later sync writes them.
    abandoned: BTreeMap<usize, Vec<u8>>,
    /// The pages of the device that fail every read until they are written again.
    unreadable: BTreeSet<usize>,
}

/// What can happen to a page of the device.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlippedBit,
    Zeros,
    Unreadable,
}

impl File {
    pub fn length(&self) -> usize {
        self.length
    }

    /// What any power cut would leave.
    pub fn synced(&self) -> &[u8] {
        &self.device[..self.uncut]
    }

    /// A direct read does not see the pages of a failed sync.
    pub fn read(&self, offset: usize, most: usize, is_direct: bool) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for (number, part) in pages(offset..self.length.min(offset.saturating_add(most))) {
            match self.page(number, is_direct) {
                Ok(page) => bytes.extend_from_slice(&page[part]),
                Err(error) if bytes.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(bytes)
    }

    pub fn write(&mut self, offset: usize, mut bytes: &[u8]) -> Result<()> {
        for (number, part) in pages(offset..offset + bytes.len()) {
            let mut page =
                if part.len() == PAGE { vec![0; PAGE] } else { self.page(number, false)? };
            self.length = self.length.max(number * PAGE + part.end);
            let new = bytes.split_off(..part.len()).expect("the parts add up to the whole");
            page[part].copy_from_slice(new);
            self.abandoned.remove(&number);
            self.dirty.insert(number, page);
        }
        Ok(())
    }

    pub fn resize(&mut self, length: usize) {
        for cache in [&mut self.dirty, &mut self.abandoned] {
            cache.retain(|number, _| number * PAGE < length);
            cache.entry(length / PAGE).and_modify(|page| page[length % PAGE..].fill(0));
        }
        self.unreadable.retain(|number| number * PAGE < length);
        (self.length, self.uncut) = (length, self.uncut.min(length));
    }

    pub fn sync(&mut self) {
        self.write_length();
        self.write_sectors(|| true);
    }

    pub fn fail_sync(&mut self) {
        self.abandoned.append(&mut self.dirty);
    }

    pub fn drop_cache(&mut self) {
        self.abandoned.clear();
    }

    /// The new length may last, and so may none, some or all of the sectors that were not synced.
    pub(super) fn cut_power(&mut self) {
        if happens(0.5) {
            self.write_length();
        }
        let share = [0.0, 0.5, 1.0][any_below(3)];
        self.write_sectors(|| happens(share));
        (self.length, self.uncut) = (self.device.len(), self.device.len());
        self.drop_cache();
    }

    /// Harms a random place of the device, which must hold something. Returns its offset.
    pub(super) fn damage(&mut self, damage: Damage) -> usize {
        let offset = any_below(self.device.len());
        let page = self.device.chunks_mut(PAGE).nth(offset / PAGE).expect("it is within");
        match damage {
            Damage::FlippedBit => page[offset % PAGE] ^= 1 << any_below(8),
            Damage::Zeros => page.fill(0),
            Damage::Unreadable => _ = self.unreadable.insert(offset / PAGE),
        }
        offset
    }

    fn page(&self, number: usize, is_direct: bool) -> Result<Vec<u8>> {
        let abandoned = self.abandoned.get(&number).filter(|_| !is_direct);
        if let Some(page) = self.dirty.get(&number).or(abandoned) {
            return Ok(page.clone());
        } else if self.unreadable.contains(&number) {
            return Err(Errno::IO);
        }
        let stored = self.synced().chunks(PAGE).nth(number).unwrap_or_default();
        Ok([stored, &[0; PAGE][stored.len()..]].concat())
    }

    fn write_length(&mut self) {
        self.device.truncate(self.uncut);
        self.device.resize(self.length, 0);
        self.uncut = self.length;
    }

    fn write_sectors(&mut self, is_written: impl Fn() -> bool) {
        for (number, page) in std::mem::take(&mut self.dirty) {
            let stored = self.device.chunks_mut(PAGE).nth(number).unwrap_or_default();
            for (old, new) in stored.chunks_mut(SECTOR).zip(page.chunks(SECTOR)) {
                if is_written() {
                    old.copy_from_slice(&new[..old.len()]);
                    self.unreadable.remove(&number);
                }
            }
        }
    }
}

/// The number of each page that holds some of these bytes, and where in it they are.
fn pages(bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    let Range { start, end } = bytes;
    let part = move |at: usize| start.saturating_sub(at)..(end - at).min(PAGE);
    let numbers = if start < end { start / PAGE..end.div_ceil(PAGE) } else { 0..0 };
    numbers.map(move |number| (number, part(number * PAGE)))
}
