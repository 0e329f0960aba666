//! Sharing a piece of work between cores. The store keeps no threads: they are started for the
//! work, and so have the priority of the caller.

use std::io;

use rayon::prelude::*;

use crate::params::{MAX_THREADS, MIN_SHARED_RECORDS};

/// Says whether the present thread is one of several that share a piece of work.
#[derive(Clone, Copy)]
pub(crate) struct Cores {
    are_several: bool,
}

impl Cores {
    pub const ONE: Self = Self { are_several: false };

    /// Runs `work` on up to so many threads. If one is enough, or no more can be had, that is the
    /// caller's.
    pub fn share<T: Send>(threads: usize, work: impl FnOnce(Self) -> T + Send) -> T {
        let threads = if threads > 1 { affordable(threads) } else { 1 };
        match (threads > 1).then(|| pool(threads)) {
            Some(Ok(pool)) => pool.install(|| work(Self { are_several: true })),
            _ => work(Self::ONE),
        }
    }

    /// One core, if so many records are too few to share.
    pub fn for_records(self, count: usize) -> Self {
        Self { are_several: self.are_several && count >= MIN_SHARED_RECORDS }
    }

    /// What `side` makes of 0 and of 1.
    pub fn both<T: Send>(self, side: impl Fn(usize) -> T + Sync) -> [T; 2] {
        if self.are_several {
            rayon::join(|| side(0), || side(1)).into()
        } else {
            [side(0), side(1)]
        }
    }

    /// What `work` makes of each item, in order.
    pub fn map<I: Sync, T: Send>(self, items: &[I], work: impl Fn(&I) -> T + Sync) -> Vec<T> {
        match self.are_several {
            true => items.par_iter().with_max_len(1).map(&work).collect(),
            false => items.iter().map(work).collect(),
        }
    }
}

/// Up to so many threads.
pub(crate) fn pool(threads: usize) -> io::Result<rayon::ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(affordable(threads));
    builder.build().map_err(io::Error::other)
}

fn affordable(threads: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    threads.min(cores).clamp(1, MAX_THREADS)
}
