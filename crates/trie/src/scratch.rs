//! Lists that are needed for a moment, and whose memory is then left to the next who needs such.
//!
//! Threads that share a block's work are started for it, so they have no memory of their own to keep.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, PoisonError};

use crate::params::{LARGEST_ARENA_BYTES, SPARE_SCRATCHES};

pub(crate) trait Reusable: Default + 'static {
    fn spare() -> &'static Mutex<Vec<Self>>;

    /// Forgets what it holds, and returns the memory that its largest list keeps.
    fn clear(&mut self) -> usize;
}

pub(crate) struct Scratch<T: Reusable>(T);

impl<T: Reusable> Default for Scratch<T> {
    fn default() -> Self {
        Self(T::spare().lock().unwrap_or_else(PoisonError::into_inner).pop().unwrap_or_default())
    }
}

impl<T: Reusable> Drop for Scratch<T> {
    fn drop(&mut self) {
        if self.0.clear() <= LARGEST_ARENA_BYTES {
            let mut spare = T::spare().lock().unwrap_or_else(PoisonError::into_inner);
            if spare.len() < SPARE_SCRATCHES {
                spare.push(std::mem::take(&mut self.0));
            }
        }
    }
}

impl<T: Reusable> Deref for Scratch<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Reusable> DerefMut for Scratch<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}
