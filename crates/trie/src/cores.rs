//! Sharing the work on many keys between cores. A small batch never leaves its thread.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{iter, thread};

/// Fewer keys are not worth a thread, whose result must be copied once more.
const KEYS_A_THREAD: usize = 2500;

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

/// What `work` makes of each part, in order, on so many `threads`. Each takes the next part when it
/// is free, so one whose core is busy with other work holds up the rest by one part at most.
pub(crate) fn share<P: Sync, T: Send>(
    parts: &[P],
    threads: usize,
    work: impl Fn(&P) -> T + Sync,
) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|index| *index < parts.len());
    let each =
        |_| iter::from_fn(take).map(|index| (index, work(&parts[index]))).collect::<Vec<_>>();
    let mut done: Vec<_> = side_by_side(0..threads, each).into_iter().flatten().collect();
    done.sort_unstable_by_key(|(index, _)| *index);
    done.into_iter().map(|(_, result)| result).collect()
}

/// How many levels below its top a trie is cut into the parts that so many threads [`share`].
pub(crate) fn levels_for(threads: usize) -> usize {
    (8 * threads).ilog2() as usize
}

fn finished<T>(helper: thread::ScopedJoinHandle<'_, T>) -> T {
    helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
