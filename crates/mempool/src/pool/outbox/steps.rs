//! Counts the outbox's work for tests, which must not go by time. It costs nothing in other builds.
//!
//! A step is a lookup of an entry or a sender, a visit to a queue, or a place in a sender's list that is searched or moved.

#[cfg(not(test))]
pub(super) type Hasher = foldhash::fast::RandomState;

#[cfg(not(test))]
pub(super) fn take(_: usize) {}

#[cfg(test)]
pub(crate) use counting::*;

#[cfg(test)]
mod counting {
    use std::{cell::Cell, hash::BuildHasher};

    use foldhash::fast::RandomState;

    thread_local!(static TAKEN: Cell<usize> = const { Cell::new(0) });

    #[derive(Default)]
    pub(crate) struct Hasher(RandomState);

    impl BuildHasher for Hasher {
        type Hasher = <RandomState as BuildHasher>::Hasher;

        fn build_hasher(&self) -> Self::Hasher {
            take(1);
            self.0.build_hasher()
        }
    }

    pub(crate) fn take(steps: usize) {
        TAKEN.set(TAKEN.get() + steps);
    }

    pub(crate) fn taken_by(work: impl FnOnce()) -> usize {
        let before = TAKEN.get();
        work();
        TAKEN.get() - before
    }
}
