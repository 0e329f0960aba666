//! Sharing the work on many keys between cores. A small batch never leaves its thread.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{iter, thread};

use crate::params::KEYS_A_THREAD;

/// How many threads should share the work on so many keys.
pub fn threads_for(keys: usize) -> usize {
    match keys / KEYS_A_THREAD {
        0 | 1 => 1,
        most => most.min(thread::available_parallelism().map_or(1, usize::from)),
    }
}

/// What `work` makes of each part, in order. The first stays on this thread, and so does any for
/// which no thread can be had.
pub fn side_by_side<P: Copy + Send, T: Send>(
    parts: impl IntoIterator<Item = P>,
    work: impl Fn(P) -> T + Sync,
) -> Vec<T> {
    let (mut parts, work) = (parts.into_iter(), &work);
    let first = parts.next();
    thread::scope(|scope| {
        let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || work(part)));
        let helpers: Vec<_> = parts.map(start).collect();
        let rest = helpers.into_iter().map(|(part, helper)| match helper {
            Ok(helper) => finished(helper),
            Err(_) => work(part),
        });
        first.map(work).into_iter().chain(rest).collect()
    })
}

/// What `work` makes of each item, in order. So many threads each take the next as they become free.
pub fn shared_out<I: Sync, T: Send>(
    items: &[I],
    threads: usize,
    work: impl Fn(&I) -> T + Sync,
) -> Vec<T> {
    if threads < 2 {
        return items.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|at| *at < items.len());
    let some = |_| Vec::from_iter(iter::from_fn(take).map(|at| (at, work(&items[at]))));
    let mut done = Vec::from_iter(side_by_side(0..threads, some).into_iter().flatten());
    done.sort_unstable_by_key(|(at, _)| *at);
    done.into_iter().map(|(_, result)| result).collect()
}

fn finished<T>(helper: thread::ScopedJoinHandle<'_, T>) -> T {
    helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
