//! The constants that bound and tune the trie. None changes a hash or an encoding.

/// The most nodes that [`Fragment::verify`](crate::Fragment::verify) takes: twice the witness of
/// 40,000 keys among billions.
pub const MAX_NODES: usize = 1 << 22;
/// About how many nodes a key adds to a large proof.
const NODES_A_KEY: usize = 42;
const _: () = assert!(MAX_NODES >= 2 * 40_000 * NODES_A_KEY);

/// Paths are made in parts of so many keys, which stay in the processor's cache.
pub(crate) const KEYS_A_PART: usize = 256;
/// Fewer keys are not worth a thread.
pub(crate) const KEYS_A_THREAD: usize = 1500;

/// Branches that may wait to be hashed. So many stay in the processor's cache.
pub(crate) const MAX_WAITING_BRANCHES: usize = 2048;

/// A part of flat paths that is read from bytes ends after so many branches, which take 256 KB.
pub(crate) const PAIRS_A_PART: usize = 4096;
/// The allocator has smaller arrays at hand, and larger ones are rare.
pub(crate) const SMALLEST_ARENA_BYTES: usize = 8 << 10;
pub(crate) const LARGEST_ARENA_BYTES: usize = 2 << 20;
/// What the paths of a block of 16,000 transfers take, before it and after it.
pub(crate) const SPARE_ARENA_BYTES: usize = 64 << 20;
/// About as many threads as hash at once.
pub(crate) const SPARE_SCRATCHES: usize = 16;
