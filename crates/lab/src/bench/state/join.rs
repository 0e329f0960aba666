//! A joiner's store from blank: a block a second, with a fill and the upkeep beside them.
//!
//! The joiner is a process of its own, so that its CPU and its memory are measured apart from the
//! source's. The source computes its state, and so needs hardly any disk. Local sockets connect
//! them: one carries the blocks, and each of the others carries chunks to one importing thread.

pub mod joiner;
mod source;
mod wire;

pub use source::measure;

/// The joiner executes so many blocks before its fill begins.
const BLOCKS_BEFORE_FILL: u32 = 20;
