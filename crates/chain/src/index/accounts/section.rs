//! Lists of items of one size, in pages of 4 KiB that each end with a checksum.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use kestrel_disk::File;
use twox_hash::XxHash3_64;

pub(super) const PAGE_BYTES: usize = 4096;
const ROOM: usize = PAGE_BYTES - 8;
const WRITE_BYTES: usize = 1 << 20;

/// Where pages are.
pub(super) enum Medium {
    Memory(Vec<u8>),
    /// It stays open, so that a search can go on in a file that a merge has replaced.
    File(Arc<dyn File>),
}

/// `count` items of `N` bytes, from the page `first` on.
#[derive(Clone, Copy)]
pub(super) struct Section<const N: usize> {
    pub first: u64,
    pub count: u64,
    /// With the page's number, it seeds each checksum. So no page passes for another.
    pub seed: u64,
}

impl<const N: usize> Section<N> {
    pub const PER_PAGE: u64 = (ROOM / N) as u64;

    pub fn pages(&self) -> u64 {
        self.count.div_ceil(Self::PER_PAGE)
    }

    /// The section that follows it.
    pub fn then<const M: usize>(&self, count: u64) -> Section<M> {
        Section { first: self.first + self.pages(), count, seed: self.seed }
    }

    /// The items of one of its pages, of which there is at least one.
    pub fn page(&self, medium: &Medium, page: u64) -> io::Result<Vec<[u8; N]>> {
        let (number, mut bytes) = (self.first + page, [0; PAGE_BYTES]);
        let offset = number * PAGE_BYTES as u64;
        intact(page < self.pages())?;
        match medium {
            Medium::Memory(all) => bytes.copy_from_slice(&all[offset as usize..][..PAGE_BYTES]),
            Medium::File(file) => intact(file.is_read(offset, &mut bytes))?,
        }
        intact(bytes[ROOM..] == checksum(self.seed, number, &bytes[..ROOM]))?;
        let count = Self::PER_PAGE.min(self.count - page * Self::PER_PAGE);
        Ok(bytes.as_chunks().0[..count as usize].into())
    }

    pub fn get(&self, medium: &Medium, at: u64) -> io::Result<[u8; N]> {
        let page = self.page(medium, at / Self::PER_PAGE)?;
        page.get((at % Self::PER_PAGE) as usize).copied().ok_or(ErrorKind::InvalidData.into())
    }

    /// The items of these `pages`, a page at a time. It goes on after an error.
    pub fn items<'a>(
        self,
        medium: &'a Medium,
        pages: std::ops::Range<u64>,
    ) -> impl DoubleEndedIterator<Item = io::Result<[u8; N]>> + 'a {
        pages.flat_map(move |page| {
            let (items, error) =
                self.page(medium, page).map_or_else(|it| (Vec::new(), Some(it)), |it| (it, None));
            items.into_iter().map(Ok).chain(error.map(Err))
        })
    }

    pub fn all<'a>(self, medium: &'a Medium) -> impl Iterator<Item = io::Result<[u8; N]>> + 'a {
        self.items(medium, 0..self.pages())
    }
}

/// Writes sections one after another.
pub(super) struct Writer {
    file: Option<Arc<dyn File>>,
    buffer: Vec<u8>,
    written: u64,
}

impl Writer {
    /// To a file, or else to memory.
    pub fn new(file: Option<Arc<dyn File>>) -> Self {
        Self { file, buffer: Vec::new(), written: 0 }
    }

    pub fn write<const N: usize>(
        &mut self,
        section: Section<N>,
        mut items: impl Iterator<Item = io::Result<[u8; N]>>,
    ) -> io::Result<()> {
        for number in section.first..section.first + section.pages() {
            let start = self.buffer.len();
            for item in items.by_ref().take(Section::<N>::PER_PAGE as usize) {
                self.buffer.extend(item?);
            }
            self.buffer.resize(start + ROOM, 0);
            self.buffer.extend(checksum(section.seed, number, &self.buffer[start..]));
            if self.buffer.len() >= WRITE_BYTES {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.write(self.written, &self.buffer)?;
        // A backlog of gigabytes would hold up the syncs of blocks.
        if (self.written + self.buffer.len() as u64) >> 26 != self.written >> 26 {
            file.sync()?;
        }
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// A file is synced.
    pub fn finish(mut self) -> io::Result<Medium> {
        self.flush()?;
        match self.file {
            Some(file) => file.sync().map(|()| Medium::File(file)),
            None => Ok(Medium::Memory(self.buffer)),
        }
    }
}

fn checksum(seed: u64, page: u64, bytes: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(seed.wrapping_add(page), bytes).to_be_bytes()
}

pub(super) fn intact(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}
