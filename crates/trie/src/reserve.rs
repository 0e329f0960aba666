//! Gets the memory for the next large update ready before it is needed.
//!
//! The proof of a block's keys and its update are two arrays of tens of megabytes. The first write to
//! fresh memory makes the kernel map it, which in a virtual machine takes up to 2.5 ms a megabyte.
//! So a block that is larger than any before would take longer to map than to gather and hash.

use std::hint::black_box;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::Hash;
use crate::node::Slot;

/// One for the proof, and one for its update.
const ARRAYS: usize = 2;
/// The allocator has smaller arrays at hand.
const MIN_NODES: usize = 1 << 16;
/// The mean follows about so many updates, which is as long as their arrays are kept.
const MEAN_OF: usize = 8;
const NODES_A_PAGE: usize = 4096 / size_of::<Slot>();

static RESERVE: Mutex<Reserve> = Mutex::new(Reserve { mean_keys: 0, ready: Vec::new() });

struct Reserve {
    mean_keys: usize,
    /// Empty arrays whose memory is mapped, each with the most keys that it has room for.
    ready: Vec<(usize, Vec<Slot>)>,
}

/// Follows an update of so many keys, whose proof had so many nodes. It maps the memory for one
/// [`Fragment::gather_to_update`](crate::Fragment::gather_to_update) and one [`Update`](crate::Update)
/// that are at least half as large again. It blocks, so call it where nobody waits.
pub fn reserve_after_update(keys: usize, nodes: usize) {
    let mut reserve = lock();
    reserve.mean_keys = (reserve.mean_keys * (MEAN_OF - 1) + keys) / MEAN_OF;
    reserve.ready.retain(|(room, _)| *room >= keys * 3 / 2);
    drop(reserve);
    while 2 * nodes >= MIN_NODES && lock().ready.len() < ARRAYS {
        let mut slots = Vec::with_capacity(2 * nodes);
        for slot in slots.spare_capacity_mut().iter_mut().step_by(NODES_A_PAGE) {
            black_box(slot.write(Slot { hash: Hash::EMPTY, nodes: 0, leaves: 0, stubs: 0 }));
        }
        lock().ready.push((2 * keys, slots));
    }
}

/// An array for the proof of so many keys, if one is ready. A proof of the usual size gets none, since
/// the allocator has the memory of those before it.
pub(crate) fn take(keys: usize) -> Option<Vec<Slot>> {
    let Reserve { mean_keys, ready } = &mut *lock();
    let is_unusual = keys > *mean_keys * 5 / 4;
    let fits = |(room, _): &mut (usize, _)| (*room / 4..=*room).contains(&keys);
    ready.pop_if(|array| is_unusual && fits(array)).map(|(_, slots)| slots)
}

fn lock() -> MutexGuard<'static, Reserve> {
    RESERVE.lock().unwrap_or_else(PoisonError::into_inner)
}
