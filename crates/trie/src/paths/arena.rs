//! Memory that one block's paths leave to the next block's.
//!
//! The paths of a block take tens of megabytes, are made on one thread and freed on another, and last for
//! seconds. An allocator often gives such memory back, and the kernel then has to map and clear it again.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::params::{LARGEST_ARENA_BYTES, SMALLEST_ARENA_BYTES, SPARE_ARENA_BYTES};

/// Sizes are rounded up to so many steps in each doubling.
const STEPS: usize = 8;

/// The arenas of one kind of item that are not in use.
pub(super) struct Spare<T>(Mutex<Shelves<T>>);

struct Shelves<T> {
    /// By their step.
    free: Vec<Vec<Vec<T>>>,
    bytes: usize,
}

/// An array that goes back to its [`Spare`] when it is dropped.
pub(super) struct Arena<T: 'static> {
    items: Vec<T>,
    spare: &'static Spare<T>,
}

impl<T> Spare<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(Shelves { free: Vec::new(), bytes: 0 }))
    }

    fn lock(&self) -> MutexGuard<'_, Shelves<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The step of an arena with room for so many items, and its room. `None` if such are not kept.
    fn step(items: usize) -> Option<(usize, usize)> {
        (SMALLEST_ARENA_BYTES..=LARGEST_ARENA_BYTES).contains(&(items * size_of::<T>())).then(
            || {
                let shift = (items / STEPS).ilog2() as usize;
                let steps = items.div_ceil(1 << shift);
                (shift * STEPS + steps, steps << shift)
            },
        )
    }

    pub fn copy_of(&'static self, items: &[T]) -> Arena<T>
    where
        T: Copy,
    {
        let Some((step, room)) = Self::step(items.len()) else {
            return Arena { items: items.to_vec(), spare: self };
        };
        let mut shelves = self.lock();
        // One that is a little too large is better than a fresh one.
        let free = shelves.free.iter_mut().skip(step).take(STEPS / 2).find_map(Vec::pop);
        shelves.bytes -= free.as_ref().map_or(0, |it| it.capacity() * size_of::<T>());
        drop(shelves);
        let mut copy = free.unwrap_or_else(|| Vec::with_capacity(room));
        copy.extend_from_slice(items);
        Arena { items: copy, spare: self }
    }
}

impl<T> Arena<T> {
    pub fn heap_bytes(&self) -> usize {
        self.items.capacity() * size_of::<T>()
    }
}

impl<T> Drop for Arena<T> {
    fn drop(&mut self) {
        let room = self.items.capacity();
        let Some((step, _)) = Spare::<T>::step(room).filter(|it| it.1 == room) else { return };
        let (mut shelves, mut surplus) = (self.spare.lock(), Vec::new());
        let Shelves { free, bytes } = &mut *shelves;
        free.resize_with(free.len().max(step + 1), Vec::new);
        *bytes += self.heap_bytes();
        self.items.clear();
        free[step].push(std::mem::take(&mut self.items));
        // The sizes change with the load, so the fullest shelf gives way.
        while *bytes > SPARE_ARENA_BYTES
            && let Some(arena) = free.iter_mut().max_by_key(|it| it.len()).and_then(Vec::pop)
        {
            *bytes -= arena.capacity() * size_of::<T>();
            surplus.push(arena);
        }
        drop(shelves);
    }
}

impl<T> Deref for Arena<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T> DerefMut for Arena<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arena_is_used_again_and_no_more_than_the_limit_is_kept() {
        static SPARE: Spare<u64> = Spare::new();
        let items = vec![7; LARGEST_ARENA_BYTES / 8];
        let address = SPARE.copy_of(&items[..10_000]).as_ptr();
        let _takes_its_place_if_freed = items[..10_240].to_vec();
        let again = SPARE.copy_of(&items[..9_000]);
        assert_eq!((again.as_ptr(), again.len()), (address, 9_000));

        let many = 2 + SPARE_ARENA_BYTES / LARGEST_ARENA_BYTES;
        drop(Vec::from_iter((0..many).map(|_| SPARE.copy_of(&items))));
        assert_eq!(SPARE.lock().bytes, SPARE_ARENA_BYTES);
    }
}
