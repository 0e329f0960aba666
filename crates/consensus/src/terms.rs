//! Gives [terms](kestrel_safety::Terms) a signature and a place on the disk.
//!
//! A term travels `signed` by its key, and the `book` keeps what a home knows of terms.

pub(crate) mod book;
pub(crate) mod signed;
