//! What the owner chooses, and every size that follows from it.

use kestrel_trie::Node;

use crate::cell::MOST_ENTRY_BYTES;
use crate::tree::index;

/// How much a store keeps.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Final versions kept behind the head.
    pub retain: usize,
    /// About the most memory to use. A large state gets larger cells, and so costs more hashing,
    /// in order to fit. A small state takes about 12 bytes a leaf, whatever this says.
    pub memory_bytes: u64,
    /// A state that is larger is read past the operating system's cache, which would only churn.
    pub page_cache_bytes: u64,
    /// The size of a segment of the log. Other files are a few times as large.
    pub file_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            retain: 120,
            memory_bytes: 7_000_000_000,
            page_cache_bytes: 8_000_000_000,
            file_bytes: 8 << 20,
        }
    }
}

/// A subtree of so few bytes is always one cell. That is about 23 leaves.
const SMALL_CELL_BYTES: usize = 900;
/// A subtree of more never is, so that keys ground into one cell cannot make it slow to check.
const LARGE_CELL_BYTES: usize = 5120;
/// A cell whose edits come to more is written anew, so that a hot key cannot make it slow to read.
pub(crate) const MOST_EDIT_BYTES: usize = 1400;
/// Bytes merged for each byte logged. The log then holds this fraction of the state, and a restart
/// reads that much.
pub(crate) const MERGE_PACE: u64 = 12;
/// A restart brings back so many versions behind the head. Each costs a replay with hashing.
const RESTORED_VERSIONS: usize = 16;

// A cell's length is stored in 15 bits. The longest has as many stale entries as an overfull cell,
// and as many others as a new one, where each was counted as 32 bytes.
const _: () = assert!(LARGE_CELL_BYTES / 4 * 9 / 32 * MOST_ENTRY_BYTES + MOST_EDIT_BYTES < 32_000);

impl Config {
    /// The most bytes that a new cell at this depth has. Cells are small down to the depth at which
    /// their hashes would take half of the memory.
    pub(crate) fn cell_bytes(&self, depth: usize) -> usize {
        let affordable = self.memory_bytes / 2 / (2 * size_of::<index::Node>() as u64);
        let is_deep = depth >= affordable.max(1).ilog2() as usize;
        if is_deep { LARGE_CELL_BYTES } else { SMALL_CELL_BYTES }
    }

    /// Whether a cell that is there already must be divided. The margin keeps a cell near the limit
    /// from being written again with every change.
    pub(crate) fn is_overfull(&self, bytes: usize, depth: usize) -> bool {
        bytes > self.cell_bytes(depth) / 4 * 5
    }

    /// Whether all that `node` reveals is to be one cell.
    pub(crate) fn fits_cell(&self, node: Node<'_>, depth: usize) -> bool {
        const ENTRY_BYTES: usize = 33;
        let (leaves, most) = (node.leaves(), self.cell_bytes(depth));
        let fixed = ENTRY_BYTES * (leaves.len() + node.stub_count());
        let values = || leaves.iter().map(|leaf| leaf.value.as_bytes().len()).sum::<usize>();
        fixed <= most && fixed + values() <= most
    }

    /// The most nodes that one range has in memory: about two segments' worth of cells of 2 KB.
    pub(crate) fn range_nodes(&self) -> usize {
        (self.file_bytes as usize / 340).max(3)
    }

    /// A merge rewrites one range, or as many as fit in so many bytes.
    pub(crate) fn run_bytes(&self) -> u64 {
        2 * self.file_bytes
    }

    pub(crate) fn heap_bytes(&self) -> u64 {
        8 * self.file_bytes
    }

    /// Memory for edits that have not been merged.
    pub(crate) fn overlay_bytes(&self) -> u64 {
        self.memory_bytes / 4
    }

    pub(crate) fn restored_versions(&self) -> usize {
        self.retain.min(RESTORED_VERSIONS)
    }
}
