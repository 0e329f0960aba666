//! Keeps the largest arrays of nodes for reuse.
//!
//! Each block needs several arrays of tens of megabytes. An allocator tends to break freed ones up
//! for smaller uses, and to serve the next from memory that the process has never touched. In a
//! virtual machine, first touching it can take longer than gathering and hashing the block.

use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::node::Slot;

/// From 6 to 185 MB. Their capacities are powers of two, and what is never written costs nothing.
const KEPT_NODES: RangeInclusive<usize> = 1 << 17..=1 << 22;
/// A block frees about as many as it takes, so a few are enough.
const KEPT_OF_A_SIZE: usize = 3;

static SPARE: Mutex<Vec<Vec<Slot>>> = Mutex::new(Vec::new());

/// An empty array with room for so many nodes.
#[inline]
pub(crate) fn take(nodes: usize) -> Vec<Slot> {
    if !KEPT_NODES.contains(&nodes) {
        return Vec::with_capacity(nodes);
    }
    let (size, mut spare) = (nodes.next_power_of_two(), lock());
    let find = |size| spare.iter().rposition(|slots| slots.capacity() == size);
    match find(size).or_else(|| find(2 * size)) {
        Some(index) => spare.remove(index),
        None => Vec::with_capacity(size),
    }
}

/// Takes `slots` from a fragment that is being dropped, if they are worth keeping.
#[inline]
pub(crate) fn give(slots: &mut Vec<Slot>) {
    let size = slots.capacity();
    if KEPT_NODES.contains(&size) && size.is_power_of_two() {
        let mut spare = lock();
        if spare.iter().filter(|other| other.capacity() == size).count() < KEPT_OF_A_SIZE {
            slots.clear();
            spare.push(std::mem::take(slots));
        }
    }
}

fn lock() -> MutexGuard<'static, Vec<Vec<Slot>>> {
    SPARE.lock().unwrap_or_else(PoisonError::into_inner)
}
