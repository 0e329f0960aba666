//! What the nodes of one range were before the recent frames changed them.
//!
//! A frame that changes a cell changes every branch above it, and to keep all of those would take
//! ten times the memory. So an old value is kept only for cells, for masks, and for the branches on
//! every [`STRIDE`]th level. Any other old hash is computed from the kept ones below it, of which
//! there are at most 128 however the changes are spread.
//!
//! ```text
//! level 0          R        kept with each frame
//! levels 1-6     .   .      computed when asked for
//! level 7      K K ... K    kept when it changes
//! levels 8-13  . . ... .    computed when asked for
//! cells        c c ... c    kept when it changes
//! ```
//!
//! No search is needed to find an old value. Each branch has a [`Trail`], which leads to the newest
//! entry for either of its children, and each entry leads to the one before.

use std::collections::VecDeque;

use super::node::{Node, Trail};

/// At 1.5 billion accounts a range has 13 levels, so a changed cell costs one more entry.
const STRIDE: usize = 7;

/// Whether every change to a branch so far below the top of its range is kept.
pub(super) fn is_kept(level: usize) -> bool {
    level.is_multiple_of(STRIDE)
}

#[derive(Default)]
pub(crate) struct History {
    /// Oldest first, like the entries.
    frames: VecDeque<Frame>,
    entries: VecDeque<Entry>,
    /// Entries are numbered from 1, and so many have been forgotten.
    forgotten: u32,
    /// The sequence of the newest frame. Nearly every walk needs no more, and finds it beside the lock.
    newest: u64,
    /// Counts the frames, and wraps.
    clock: u8,
}

struct Frame {
    sequence: u64,
    /// The number of the last entry before this frame's.
    entries_before: u32,
    /// The top of the range before it.
    root: Node,
}

struct Entry {
    /// The number of the entry before it with the same parent, or 0.
    previous: u32,
    is_right: bool,
    node: Node,
}

/// The frames that came after some version, and so must be undone for it.
#[derive(Clone, Copy, Default)]
pub(super) struct Later {
    frames: u32,
    entries_before: u32,
}

impl Later {
    pub fn is_empty(self) -> bool {
        self.frames == 0
    }
}

impl History {
    /// Call it before a frame changes anything.
    pub(super) fn begin(&mut self, sequence: u64, root: Node) {
        (self.clock, self.newest) = (self.clock.wrapping_add(1), sequence);
        let frame = Frame { sequence, entries_before: self.last_number(), root };
        push(&mut self.frames, frame);
    }

    /// Notes that this frame changes something below the branch with this trail.
    pub(super) fn stamp(&self, trail: &mut Trail) {
        trail.stamp = self.clock;
    }

    /// Keeps the value of a node that is about to change. `trail` is its parent's.
    pub(super) fn remember(&mut self, trail: &mut Trail, is_right: bool, node: Node) {
        push(&mut self.entries, Entry { previous: trail.newest, is_right, node });
        trail.newest = self.last_number();
    }

    /// Forgets what only versions before the frame `floor` would need.
    pub(super) fn forget_before(&mut self, floor: u64) {
        while self.frames.pop_front_if(|frame| frame.sequence <= floor).is_some() {}
        let needless = self.frames.front().map_or(self.last_number(), |it| it.entries_before);
        self.entries.drain(..(needless - self.forgotten) as usize);
        self.forgotten = needless;
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
            self.frames.shrink_to(2 * self.frames.len());
        }
    }

    /// The frames after `sequence` and the top of the range before them, if there are any.
    pub(super) fn after(&self, sequence: u64) -> Option<(Later, &Node)> {
        (self.newest > sequence && !self.frames.is_empty()).then_some(())?;
        let first = self.frames.partition_point(|frame| frame.sequence <= sequence);
        let Frame { entries_before, root, .. } = &self.frames[first];
        let frames = (self.frames.len() - first) as u32;
        Some((Later { frames, entries_before: *entries_before }, root))
    }

    /// False only if those frames changed nothing below the branch with this trail. A stamp that
    /// has wrapped makes it true in vain, which costs time but changes no result.
    pub(super) fn may_have_changed(&self, trail: Trail, later: Later) -> bool {
        u32::from(self.clock.wrapping_sub(trail.stamp)) < later.frames
    }

    /// What the children of a branch were before those frames, where that was kept.
    pub(super) fn children(&self, trail: Trail, later: Later) -> [Option<&Node>; 2] {
        let (mut number, mut oldest) = (trail.newest, [None; 2]);
        while number > later.entries_before {
            let entry = &self.entries[(number - self.forgotten - 1) as usize];
            (oldest[usize::from(entry.is_right)], number) = (Some(&entry.node), entry.previous);
        }
        oldest
    }

    fn last_number(&self) -> u32 {
        let number = u32::try_from(self.forgotten as usize + self.entries.len());
        number.expect("a merge comes before 4 billion changes to one range")
    }
}

/// Makes room by a quarter at a time, since there are thousands of these lists.
fn push<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 4 + 16);
    }
    items.push_back(item);
}
