//! How fast a sender's transfers become final.

use crate::params::STUCK_BLOCKS;

/// Small, since one is remembered for every recent sender.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// Grows by 16 with each final transfer, and loses a quarter with each block.
    count: u32,
    /// The pool's clock at the last of them, which wraps after a century.
    at: u32,
}

impl Pace {
    /// In sixteenths, what became final in about four blocks. Zero once the sender stands still.
    pub fn at(self, clock: u64) -> u64 {
        let idle = u64::from((clock as u32).wrapping_sub(self.at));
        if idle < STUCK_BLOCKS { (0..idle).fold(self.count.into(), |it, _| it * 3 / 4) } else { 0 }
    }

    /// After one more final transfer.
    pub fn step(self, clock: u64) -> Self {
        Self { count: self.at(clock) as u32 + 16, at: clock as u32 }
    }
}
