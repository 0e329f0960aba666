//! How far leaders hold their blocks back for validators that [wish](super::wish) it. No I/O.
//!
//! A slow validator and a liar look the same, so two bounds apply to all wishes together:
//!
//! - No block is held below a *floor*, a quarter above the usual load. An overloaded chain has hardly any floor.
//! - Once a backlog has been held for long enough to come on duty, no wish counts for half as long again, or until it is gone.

use std::collections::VecDeque;

/// So many blocks may be held, and then so many are not.
const HELD: usize = 60;
const FREE: usize = 90;
/// The usual load is taken from so many blocks.
const SAMPLES: usize = 45;
/// So many blocks in a row that leave nothing behind are the end of a backlog. With fewer, a load that has
/// risen would never become the usual one.
const CALM: usize = SAMPLES / 3 + 1;
pub(super) const LEAST_FLOOR: usize = 500;

/// Why a block holds no more, by its leader's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// Nothing more was waiting.
    Drained,
    /// For a wish.
    Held,
    /// For lack of time, of bandwidth, or of room under another limit.
    Full,
}

impl Ending {
    /// Some of the transfers that a leader takes do not apply, so a block may end a little under what was `wished`.
    pub fn of(transfers: usize, is_cut_short: bool, wished: usize) -> Self {
        match is_cut_short {
            false => Self::Drained,
            true if transfers >= wished - wished / 8 => Self::Held,
            true => Self::Full,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Holding {
    /// The load that each of the latest blocks shows. One that left transfers behind only repeats what was usual.
    loads: VecDeque<usize>,
    /// Whether each was full. One that was held only repeats the verdict, so that faulty leaders stay a third.
    were_full: VecDeque<bool>,
    held: usize,
    free: usize,
    /// In a row.
    drained: usize,
}

impl Holding {
    /// Learns from a block in a set of which so many may be `faulty`.
    pub fn record(&mut self, transfers: usize, ending: Ending, faulty: usize) {
        let (is_drained, is_held) = (ending == Ending::Drained, ending == Ending::Held);
        // Full blocks must not fill the places of those that are yet to be recalled.
        let repeated = self.usual().filter(|_| is_held || self.loads.len() >= SAMPLES);
        if let Some(load) = if is_drained { Some(transfers) } else { repeated } {
            self.loads.truncate(SAMPLES - 1);
            self.loads.push_front(load);
        }
        self.were_full.push_front(if is_held { self.is_overloaded() } else { !is_drained });
        self.were_full.truncate(2 * SAMPLES);

        self.drained = if is_drained { self.drained + 1 } else { 0 };
        // Faulty leaders alone must not be able to end a backlog.
        let is_gone = self.drained >= CALM.max(faulty + 1);
        if is_gone {
            self.were_full.clear();
        }
        (self.held, self.free) = match self.held {
            held if is_held && held + 1 == HELD => (HELD, 0),
            held @ ..HELD if is_held => (held + 1, self.free),
            _ if self.free + 1 == FREE || is_gone => (0, 0),
            held => (held, self.free + 1),
        };
    }

    /// The most transfers for a block that is begun now, if the least wish is `wish`.
    pub fn limit(&self, wish: usize) -> usize {
        let usual = self.usual().filter(|_| !self.is_overloaded()).unwrap_or(0);
        if self.held < HELD { wish.max(usual + usual / 4).max(LEAST_FLOOR) } else { usize::MAX }
    }

    /// The upper tercile, which empty blocks from a third of the leaders do not lower.
    fn usual(&self) -> Option<usize> {
        let mut loads = Vec::from_iter(self.loads.iter().copied());
        loads.sort_unstable();
        loads.get(loads.len() * 2 / 3).copied()
    }

    /// Whether most blocks have long been full, and still are.
    fn is_overloaded(&self) -> bool {
        let full_of = |blocks| self.were_full.iter().take(blocks).filter(|it| **it).count();
        [SAMPLES, 2 * SAMPLES].into_iter().all(|blocks| 2 * full_of(blocks) > blocks)
    }
}
