//! The walks that make new pages. Each adds them to a [`draft::Draft`] and returns the link to its
//! top page. Nothing is visible until the caller appends that draft to the log.

pub(crate) mod draft;
pub(crate) mod graft;
mod patch;
pub(crate) mod rewrite;
