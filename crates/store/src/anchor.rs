//! The *anchor*: the state from before a jump, to which the store can go back.
//!
//! After a jump nothing counts as held until somebody shows the new root's nodes, and it may turn out
//! that nobody can. But a jump only adds to the log, and no file is ever changed. So the old state is
//! still there for as long as none of its files is deleted, and an anchor is just an empty file whose
//! name says which those are. To *rewind* is to delete the files that came after it.

use std::fmt;

use crate::params::{NEARLY_WHOLE, WORTH_AN_ANCHOR};
use crate::share::Share;

/// A state that the store has jumped away from, and can [go back to](crate::Store::rewind).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Anchor {
    /// The last frame before the jump, which also ends its segment.
    pub(crate) sequence: u64,
    pub(crate) height: u64,
    /// No heap that had been begun has a higher number.
    pub(crate) last_heap: u32,
    pub(crate) missing: Share,
}

impl Anchor {
    /// The height of that state.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// How much of it was held, like [`Store::progress`](crate::Store::progress).
    pub fn held(&self) -> f64 {
        self.missing.held()
    }

    pub(crate) fn is_worth_making(&self) -> bool {
        self.held() >= WORTH_AN_ANCHOR
    }

    /// Whether a head that lacks so much makes this anchor needless.
    ///
    /// The few cells that a nearly whole state lacks are on other disks. The few that a later head
    /// lacks may be on none, since the skipped blocks changed them. So only a whole head will do.
    pub(crate) fn is_outdone_by(&self, missing: Share, is_suspect: bool) -> bool {
        match self.held() >= NEARLY_WHOLE {
            true => missing == Share::NONE && !is_suspect,
            false => missing <= self.missing,
        }
    }

    /// The reverse of `to_string`.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let mut next = || fields.next().flatten();
        Some(Self {
            sequence: next()?,
            height: next()?,
            last_heap: next()?.try_into().ok()?,
            missing: Share::from_bits(next()?.try_into().ok()?)?,
        })
    }
}

impl fmt::Display for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sequence, height, last_heap, missing } = self;
        write!(f, "{sequence:016x}-{height:016x}-{last_heap:08x}-{:08x}", missing.to_bits())
    }
}
