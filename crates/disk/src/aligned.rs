//! A read widened to whole sectors, as one that bypasses the operating system's cache must be.

use std::ops::Range;

#[derive(Clone, Default)]
pub(crate) struct Aligned {
    /// Where in the file to read.
    pub offset: u64,
    /// Where in the memory to put it.
    pub sectors: Range<usize>,
    /// Where in the memory the bytes that were asked for then are.
    pub wanted: Range<usize>,
}

impl Aligned {
    /// Makes `memory` large enough, which must then stay where it is.
    pub fn new(offset: u64, length: usize, alignment: usize, memory: &mut Vec<u8>) -> Self {
        let before = (offset % alignment as u64) as usize;
        let widened = (before + length).next_multiple_of(alignment);
        memory.resize(memory.len().max(widened + alignment - 1), 0);
        let start = memory.as_ptr().addr().next_multiple_of(alignment) - memory.as_ptr().addr();
        Self {
            offset: offset - before as u64,
            sectors: start..start + widened,
            wanted: start + before..start + before + length,
        }
    }

    /// Whether a read that gave so many bytes has all that was asked for.
    pub fn is_covered_by(&self, bytes: usize) -> bool {
        self.sectors.start + bytes >= self.wanted.end
    }
}
