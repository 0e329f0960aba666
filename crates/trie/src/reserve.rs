//! Gets the memory for the next large update ready before it is needed.
//!
//! The proof of a block's keys and its update are two arrays of tens of megabytes, and the threads
//! that help to build them fill as much again. The first write to fresh memory makes the kernel map
//! it, which in a virtual machine takes up to 2.5 ms a megabyte. Whenever the heap is growing, the
//! allocator has only fresh memory for arrays of that size, and a block would take longer to map than
//! to gather and hash. So all of those arrays are written to beforehand, where nobody waits.

use std::hint::black_box;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::node::Slot;
use crate::params::MIN_RESERVED_NODES;
use crate::{Builder, Fragment, Hash, Position, threads_for};

/// The arrays that are kept ready, as shares of what a usual block needs. The proof and the update
/// stay in memory for some blocks, so a usual block must not get arrays that are far too large.
const FOR_PROOF_AND_UPDATE: [f64; 4] = [1.2, 1.2, 2.0, 2.0];
/// Three helpers build a half and two quarters of a block of up to twice the usual size.
const FOR_HELPERS: [f64; 3] = [0.5, 0.5, 1.0];
/// The usual size follows about so many updates.
const MEAN_OF: f64 = 8.0;
const NODES_A_PAGE: usize = 4096 / size_of::<Slot>();

static RESERVE: Mutex<Reserve> = Mutex::new(Reserve::EMPTY);

struct Reserve {
    mean_keys: f64,
    mean_nodes: f64,
    /// Empty arrays whose memory is mapped.
    ready: Vec<Vec<Slot>>,
}

/// Follows an update of so many keys, whose proof had so many nodes. It maps the memory for one
/// [`Fragment::gather_to_update`] and one [`Update`](crate::Update) of up to about twice that size.
/// It blocks, so call it where nobody waits.
pub fn reserve_after_update(keys: usize, nodes: usize) {
    let (lacking, unwanted) = lock().follow(keys, nodes, threads_for);
    drop(unwanted);
    for capacity in lacking {
        let mut slots = Vec::with_capacity(capacity);
        for slot in slots.spare_capacity_mut().iter_mut().step_by(NODES_A_PAGE) {
            black_box(slot.write(Slot { hash: Hash::EMPTY, nodes: 0, leaves: 0, stubs: 0 }));
        }
        lock().ready.push(slots);
    }
}

/// Where a builder's nodes go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Memory {
    Allocated,
    /// Into a reserved array, if one fits.
    Reserved,
}

impl Memory {
    /// A builder for the paths of so many keys, which have at most about so many nodes.
    pub fn builder(self, position: Position, nodes: usize, keys: usize) -> Builder {
        let reserved = if self == Self::Reserved { lock().take(keys) } else { None };
        let mut builder = Builder::with_capacity(position, 0, keys);
        builder.slots = reserved.unwrap_or_else(|| Vec::with_capacity(nodes));
        builder
    }

    /// Takes back the array of a helper, whose part has been copied.
    pub fn release(self, Fragment { mut slots, .. }: Fragment) {
        slots.clear();
        let mut reserve = lock();
        let has_room = reserve.ready.len() < FOR_PROOF_AND_UPDATE.len() + FOR_HELPERS.len();
        if self == Self::Reserved && reserve.mean_keys > 0.0 && has_room {
            reserve.ready.push(slots);
        }
    }
}

impl Reserve {
    const EMPTY: Self = Self { mean_keys: 0.0, mean_nodes: 0.0, ready: Vec::new() };

    /// Returns the capacities of the arrays to add, smallest first, and the arrays to free.
    fn follow(
        &mut self,
        keys: usize,
        nodes: usize,
        threads_for: fn(usize) -> usize,
    ) -> (Vec<usize>, Vec<Vec<Slot>>) {
        self.mean_keys += (keys as f64 - self.mean_keys) / MEAN_OF;
        self.mean_nodes += (nodes as f64 - self.mean_nodes) / MEAN_OF;
        let usual_keys = self.mean_keys.max(keys as f64);
        let (usual, threads) = (self.nodes_for(usual_keys), threads_for(usual_keys as usize));
        let helpers = FOR_HELPERS.iter().filter(|_| threads > 1);
        let shares =
            helpers.chain(&FOR_PROOF_AND_UPDATE).filter(|_| usual >= MIN_RESERVED_NODES as f64);

        let (mut lacking, mut unwanted) = (Vec::new(), std::mem::take(&mut self.ready));
        for wanted in shares.map(|share| share * usual) {
            match smallest_within(&mut unwanted, 0.9 * wanted, 1.3 * wanted) {
                Some(slots) => self.ready.push(slots),
                None => lacking.push(wanted as usize),
            }
        }
        (lacking, unwanted)
    }

    /// The smallest array that fits so many keys, unless most of it would be wasted.
    fn take(&mut self, keys: usize) -> Option<Vec<Slot>> {
        let nodes = self.nodes_for(keys as f64);
        smallest_within(&mut self.ready, nodes, 3.0 * nodes)
    }

    /// An update asks for room for three new nodes a key.
    fn nodes_for(&self, keys: f64) -> f64 {
        keys * (self.mean_nodes / self.mean_keys.max(1.0) + 3.0)
    }
}

fn smallest_within(arrays: &mut Vec<Vec<Slot>>, least: f64, most: f64) -> Option<Vec<Slot>> {
    let fits = |at: &usize| (least..=most).contains(&(arrays[*at].capacity() as f64));
    let smallest = (0..arrays.len()).filter(fits).min_by_key(|at| arrays[*at].capacity())?;
    Some(arrays.swap_remove(smallest))
}

fn lock() -> MutexGuard<'static, Reserve> {
    RESERVE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_array_of_a_block_is_ready_whatever_its_size_up_to_nearly_twice_the_last() {
        let mut reserve = Reserve::EMPTY;
        let mut last = 30_000;
        for keys in [30_000, 31_000, 29_000, 42_000, 30_000, 52_000, 26_000, 30_000, 36_000] {
            let (lacking, _) = reserve.follow(last, 32 * last, |_| 4);
            reserve.ready.extend(lacking.into_iter().map(Vec::with_capacity));
            assert_eq!(reserve.ready.len(), 7);
            for _proof_then_update in 0..2 {
                let [whole, helpers @ ..] = [1, 2, 4, 4].map(|parts| reserve.take(keys / parts));
                assert!(whole.is_some_and(|whole| whole.capacity() >= 35 * keys), "{keys}");
                reserve.ready.extend(helpers.into_iter().flatten());
                assert!(keys < last || reserve.ready.len() >= 5);
            }
            last = keys;
        }
    }

    #[test]
    fn nothing_is_kept_once_blocks_are_small() {
        let mut reserve = Reserve::EMPTY;
        for keys in [30_000].into_iter().chain([10; 40]) {
            let (lacking, _) = reserve.follow(keys, 32 * keys, |_| 4);
            reserve.ready.extend(lacking.into_iter().map(Vec::with_capacity));
        }
        assert!(reserve.ready.is_empty());
    }
}
