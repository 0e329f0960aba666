//! Supplies the rule of [terms](kestrel_safety::Terms) with signatures, a disk and messages.
//!
//! A term travels `signed` by its key. The `book` keeps what a home knows of terms, and the `exchange` adds that to the
//! inquirer's questions and answers.

pub(crate) mod book;
pub(crate) mod exchange;
pub(crate) mod signed;
#[cfg(test)]
mod tests;
