//! The walks that read a stored trie. None writes, and to all a damaged page is a hole.

pub(crate) mod check;
pub(crate) mod cut;
pub(crate) mod export;
pub(crate) mod holes;
pub(crate) mod mark;
pub(crate) mod proof;
pub(crate) mod warm;
