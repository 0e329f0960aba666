//! Decides whether a vote is signed.
//!
//! The vote key is reachable only through `scheme`, which asks the `guard`. That wants `evidence`
//! that a block was executed and synced, and the leave of the fence in `kestrel-safety`. The `prober`
//! brings the fence the other validators' claims, and answers theirs from the `history`, which the
//! `watermarks` carry over a restart. After `damage` to its files a validator starts afresh.

pub(crate) mod damage;
pub(crate) mod evidence;
pub(crate) mod guard;
mod history;
pub(crate) mod prober;
pub(crate) mod scheme;
#[cfg(test)]
mod tests;
pub(crate) mod watermarks;
