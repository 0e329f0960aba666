//! Working out what to write. Nothing here changes the store: each walk reads one snapshot and
//! gives bytes.

mod cell;
pub(crate) mod graft;
pub(crate) mod merge;
