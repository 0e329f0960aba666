//! The order of the fill: the top of the trie, and then the chunks below it, each as a sweep round the key space from
//! this node's own starting place. A store that has little leaves most of the top to the [window](super::window).

use kestrel_trie::{Fragment, Key, Position, Side, View};

use crate::params::fill::{
    CHUNK_LEVELS, FIRST_REPAIR_SHARE, HASH_BYTES, LEAF_BYTES, MAX_CHUNK_DEPTH, MOST_LEVELS_HIGHER,
    MOST_STORED, TOP_BELOW_CHUNKS, WORTH_A_DIGEST,
};
use crate::wire::{HeldMap, MAX_LEVELS};

/// The size to plan for until it is known, which it may never be if no peer is complete. For a blank
/// store it is low, since chunks that turn out too large merely come in several replies. But those
/// could not be repaired, so an old state counts by its bytes.
pub(super) fn guess_size(stored_bytes: u64) -> f64 {
    (stored_bytes as f64 / LEAF_BYTES).log2().max(16.0)
}

/// The base-two logarithm of the number of leaves, from how deep some random keys' paths end.
/// `proof` is verified, so no peer can bend the estimate.
pub(crate) fn estimate_size(proof: &Fragment, keys: &[Key]) -> f64 {
    let depth = |key: &Key| {
        let (mut node, mut depth) = (proof.root(), 0);
        while let View::Branch(left, right) = node.view() {
            node = if key.side(depth) == Side::Left { left } else { right };
            depth += 1;
        }
        depth
    };
    // This comes out about a quarter too low, and the sizes of chunks allow for that.
    keys.iter().map(depth).sum::<usize>() as f64 / keys.len() as f64 - 1.0 / 3.0
}

/// One pass over the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pass {
    /// It asks for the incomplete subtrees at this depth.
    pub depth: usize,
    /// Down to this depth, or else for their leaves.
    pub down_to: Option<usize>,
}

pub(super) struct Plan {
    /// The base-two logarithm of the number of leaves.
    log_size: f64,
    /// What share of a chunk's bytes its repair puts on the link, going by the latest ones.
    repair_share: f64,
    chunk_depth: usize,
    /// How deep the top is fetched before any leaves.
    top_depth: usize,
    /// Those of the store's cells, when it began.
    stored_bytes: u64,
    pub pass: Pass,
    start: Key,
    /// Where the next scan begins, or `None` once the sweep is done.
    pub cursor: Option<Position>,
    wrapped: bool,
    /// How many leaves the whole state has in changed cells, going by the latest chunks.
    to_repair: Option<f64>,
}

impl Plan {
    pub fn new(log_size: f64, stored_bytes: u64, start: Key) -> Self {
        let has_most = stored_bytes as f64 >= MOST_STORED * LEAF_BYTES * log_size.exp2();
        // One request gives the top of a part.
        let deepest = if has_most { MAX_CHUNK_DEPTH } else { HeldMap::DEPTH + MAX_LEVELS };
        let chunk_depth = ((log_size - CHUNK_LEVELS).round() as usize).min(deepest);
        // A pass of its own would cost more time than the levels save.
        let most = if has_most { chunk_depth.next_multiple_of(MAX_LEVELS) } else { HeldMap::DEPTH };
        let top_depth = (chunk_depth + TOP_BELOW_CHUNKS).min(most);
        let first = top_depth.saturating_sub(1) % MAX_LEVELS + 1;
        let pass = Pass { depth: 0, down_to: Some(first) };
        Self {
            log_size,
            repair_share: FIRST_REPAIR_SHARE,
            chunk_depth,
            top_depth,
            stored_bytes,
            pass,
            start,
            cursor: Some(Position::ROOT),
            wrapped: false,
            to_repair: None,
        }
    }

    /// Begins again from the top, unless a state of this size has the same chunks.
    pub fn resize(&mut self, log_size: f64) {
        let resized = Self::new(log_size, self.stored_bytes, self.start);
        let shape = |it: &Self| (it.chunk_depth, it.top_depth < it.chunk_depth);
        if shape(&resized) != shape(self) {
            *self = resized;
        }
        self.log_size = log_size;
    }

    /// The bytes that the subtree at `position` is expected to take, if this share of it is `stored`.
    /// That leaves out each cell that a block has touched since the jump, so it tells only whether the
    /// subtree needs just a repair.
    pub fn bytes(&self, position: Position, stored: f64) -> f64 {
        let leaves = (self.log_size - position.depth() as f64).exp2().max(1.0);
        leaves * LEAF_BYTES * if stored >= WORTH_A_DIGEST { self.repair_share } else { 1.0 }
    }

    pub fn bytes_of_levels(levels: usize) -> f64 {
        HASH_BYTES * (levels as f64).exp2()
    }

    /// The repair of the subtree at `position` took so many bytes.
    pub fn on_changes(&mut self, position: Position, stored: f64, bytes: f64) {
        if stored >= WORTH_A_DIGEST {
            let share = (bytes / self.bytes(position, 0.0)).min(1.0);
            self.repair_share += (share - self.repair_share) / 8.0;
        }
    }

    /// How many levels to ask of a hole that this pass found at `position`, or `None` for leaves.
    pub fn levels(&self, position: Position) -> Option<usize> {
        let depth = position.depth();
        let bottom = if depth < self.top_depth {
            self.top_depth.min(self.chunk_depth)
        } else {
            self.chunk_depth
        };
        let down_to = self.pass.down_to.or((depth < self.pass.depth).then_some(bottom))?;
        Some(down_to.saturating_sub(depth).clamp(1, MAX_LEVELS))
    }

    /// The store has an older state, which will count again sooner than more of the top could help.
    pub fn on_stale_state(&mut self) {
        self.top_depth = self.top_depth.min(self.chunk_depth);
    }

    /// For how many parts from the sweep on the top is to be fetched, so that it leads by so many `bytes`.
    /// `None` if this pass has no window.
    pub fn window(&self, bytes: f64) -> Option<usize> {
        let has_one = self.pass.down_to.is_none() && self.pass.depth > self.top_depth;
        has_one.then(|| 1 + (bytes / self.bytes(HeldMap::position(0), 0.0)).ceil() as usize)
    }

    /// The chunk at `position` had so many leaves in cells that had changed. The next chunks are
    /// chosen to have as many of those as a chunk usually has leaves.
    pub fn on_repaired(&mut self, position: Position, leaves: usize) {
        let sample = leaves as f64 * (position.depth() as f64).exp2();
        let to_repair = self.to_repair.get_or_insert(sample);
        *to_repair += (sample - *to_repair) / 4.0;
        let best = to_repair.max(1.0).log2() - CHUNK_LEVELS;
        // A margin, since each change of depth leaves a chunk for the next sweep.
        if self.pass.down_to.is_none() && (best - self.pass.depth as f64).abs() > 1.0 {
            let highest = self.chunk_depth.saturating_sub(MOST_LEVELS_HIGHER);
            self.pass.depth = (best.round() as usize).clamp(highest, self.chunk_depth);
        }
    }

    /// Whether the scan under way has come round to where the sweep began. If it waited for such a chunk,
    /// the sweep could go back to it time and again, and never ask for the chunks before it.
    pub fn is_past_the_end(&self, position: Position) -> bool {
        let start = Position::of(&self.start, self.pass.depth);
        self.wrapped && position.first_key() >= start.first_key()
    }

    /// A scan has covered all before `next`, or the rest of the key space.
    pub fn advance(&mut self, next: Option<Position>) {
        let start = Position::of(&self.start, self.pass.depth);
        let wraps = next.is_none() && !self.wrapped;
        self.cursor = if wraps { Some(Position::ROOT) } else { next };
        self.wrapped |= wraps;
        self.cursor.take_if(|cursor| self.wrapped && cursor.first_key() >= start.first_key());
    }

    /// Has the next scan begin at `position`, unless the sweep has yet to get there.
    pub fn go_back(&mut self, position: Position) {
        let key = position.first_key();
        let wrapped = key < Position::of(&self.start, self.pass.depth).first_key();
        if self.cursor.is_none_or(|at| (wrapped, key) < (self.wrapped, at.first_key())) {
            (self.cursor, self.wrapped) = (Some(position), wrapped);
        }
    }

    /// The depth of the chunks, once the top is done.
    pub fn leaves(&self) -> Option<usize> {
        self.pass.down_to.is_none().then_some(self.chunk_depth)
    }

    /// Begins the next pass. The last is repeated until nothing is missing.
    pub fn next_pass(&mut self) {
        self.pass = match self.pass.down_to.filter(|&depth| depth < self.top_depth) {
            Some(depth) => Pass { depth, down_to: Some(self.top_depth.min(depth + MAX_LEVELS)) },
            None => Pass { depth: self.chunk_depth, down_to: None },
        };
        (self.cursor, self.wrapped) = (Some(Position::of(&self.start, self.pass.depth)), false);
    }
}
