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
const LEAST_NODES: usize = 1 << 16;
/// An array is not spent on under one in so many of the keys that it was made for.
const MOST_OVERSIZE: usize = 4;
const NODES_A_PAGE: usize = 4096 / size_of::<Slot>();

/// Empty arrays whose memory is mapped, each with the number of keys that it was made for.
static READY: Mutex<Vec<(usize, Vec<Slot>)>> = Mutex::new(Vec::new());

/// Maps the memory for one [`Fragment::gather_to_update`](crate::Fragment::gather_to_update) and one
/// [`Update`](crate::Update) of up to so many keys, whose proof has up to so many nodes. It blocks,
/// so call it where nobody waits.
pub fn reserve_for_update(keys: usize, nodes: usize) {
    ready().retain(|(enough_for, _)| *enough_for >= keys);
    while nodes >= LEAST_NODES && ready().len() < ARRAYS {
        let mut slots = Vec::with_capacity(nodes);
        for slot in slots.spare_capacity_mut().iter_mut().step_by(NODES_A_PAGE) {
            black_box(slot.write(Slot { hash: Hash::EMPTY, nodes: 0, leaves: 0, stubs: 0 }));
        }
        ready().push((keys, slots));
    }
}

/// An array for the proof of so many keys, if one is ready.
pub(crate) fn take(keys: usize) -> Option<Vec<Slot>> {
    let fits = |(most, _): &mut (usize, _)| (*most / MOST_OVERSIZE..=*most).contains(&keys);
    ready().pop_if(fits).map(|(_, slots)| slots)
}

fn ready() -> MutexGuard<'static, Vec<(usize, Vec<Slot>)>> {
    READY.lock().unwrap_or_else(PoisonError::into_inner)
}
