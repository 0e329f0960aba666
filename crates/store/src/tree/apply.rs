//! Applying frames to the tree. Neighbouring ranges are changed together, so that their nodes are
//! fetched from memory and hashed side by side.

use std::sync::Arc;

use kestrel_trie::Hash;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::index::{Index, Mode, Unhashed};
use super::top::{Age, Kind, Top};
use crate::config::Config;
use crate::cores::Cores;
use crate::log::frame::Frame;
use crate::log::record::{Change, Records};
use crate::params::MIN_SHARED_RECORDS;

/// Oldest first, each with its records for one subtree.
type Frames<'a> = Vec<(&'a Frame, Records<'a>)>;

/// The nodes of a new top in post-order, and the ranges that change below it.
#[derive(Default)]
struct Plan<'a> {
    steps: Vec<Step<'a>>,
    ranges: Vec<Range<'a>>,
}

enum Step<'a> {
    Same(&'a Arc<Top>),
    NextRange,
    Branch(Option<Hash>, Age),
}

struct Range<'a> {
    index: &'a Arc<RwLock<Index>>,
    depth: usize,
    own: Age,
    frames: Frames<'a>,
}

impl Top {
    /// What `frames` make of this node at `depth`. Older tops stay readable only in [`Mode::Live`],
    /// which takes one frame at a time.
    pub fn apply(
        self: &Arc<Self>,
        depth: usize,
        frames: &[(&Frame, Records<'_>)],
        mode: Mode,
        config: &Config,
        cores: Cores,
    ) -> Arc<Self> {
        assert!(frames.len() <= 1 || matches!(mode, Mode::Bulk));
        let count: usize = frames.iter().map(|it| it.1.len()).sum();
        if let (Kind::Branch { children, .. }, MIN_SHARED_RECORDS..) = (&self.kind, count) {
            let (mask, own, sides) = self.split(depth, frames);
            let side = |at: usize| children[at].apply(depth + 1, &sides[at], mode, config, cores);
            return Self::of_branch(cores.both(side), mask, own);
        }
        let mut plan = Plan::default();
        plan.add(self, depth, frames.iter().filter(|it| !it.1.is_empty()).copied().collect());
        let (mut ranges, mut built) = (changed(plan.ranges, mode, config).into_iter(), Vec::new());
        for step in plan.steps {
            let top = match step {
                Step::Same(top) => Some(top.clone()),
                Step::NextRange => ranges.next(),
                Step::Branch(mask, own) => (built.pop().zip(built.pop()))
                    .map(|(right, left)| Self::of_branch([left, right], mask, own)),
            };
            built.extend(top);
        }
        built.pop().expect("a plan ends with its top")
    }

    /// This branch's mask and age after the `frames`, and what they have for its two sides.
    fn split<'a>(
        &self,
        depth: usize,
        frames: &[(&'a Frame, Records<'a>)],
    ) -> (Option<Hash>, Age, [Frames<'a>; 2]) {
        let (mut mask, mut own, mut sides) = (self.mask(), self.own, [Vec::new(), Vec::new()]);
        for (frame, records) in frames {
            // A cell here was divided later, and the frame that did so gives all its parts.
            let (top, below) = records.split(depth);
            if let Some(Change::Mask(new)) = top
                && own.admit(frame.header.sequence)
            {
                mask = new;
            }
            for (side, records) in sides.iter_mut().zip(below) {
                side.extend((!records.is_empty()).then_some((*frame, records)));
            }
        }
        (mask, own, sides)
    }
}

impl<'a> Plan<'a> {
    fn add(&mut self, top: &'a Arc<Top>, depth: usize, mut frames: Frames<'a>) {
        let step = match &top.kind {
            _ if frames.is_empty() => Step::Same(top),
            Kind::Range(index) => {
                let mut own = top.own;
                frames.retain(|(frame, _)| own.admit(frame.header.sequence));
                self.ranges.push(Range { index, depth, own, frames });
                Step::NextRange
            }
            Kind::Branch { children, .. } => {
                let (mask, own, sides) = top.split(depth, &frames);
                children.iter().zip(sides).for_each(|(top, it)| self.add(top, depth + 1, it));
                Step::Branch(mask, own)
            }
        };
        self.steps.push(step);
    }
}

/// The top of each range after its frames. No reader holds one range while it waits for another, so
/// all can be locked at once.
fn changed(ranges: Vec<Range<'_>>, mode: Mode, config: &Config) -> Vec<Arc<Top>> {
    let mut indexes = Vec::from_iter(ranges.iter().map(|range| range.index.write()));
    let paths = ranges.iter().zip(&indexes).flat_map(|(Range { depth, frames, .. }, index)| {
        frames.iter().flat_map(|it| it.1.paths()).map(move |path| (&**index, *depth, path))
    });
    Index::prefetch(paths, |path, depth| path.turns_right(depth));
    let mut unhashed = Unhashed::default();
    for (Range { depth, frames, .. }, index) in ranges.iter().zip(&mut indexes) {
        for (frame, records) in frames {
            index.apply(*depth, frame, *records, mode, &mut unhashed);
        }
        unhashed.range += 1;
    }
    unhashed.hash(&mut indexes);

    let indexes = Vec::from_iter(indexes.into_iter().map(RwLockWriteGuard::downgrade));
    let top = |(Range { index: range, depth, own, .. }, index): (
        Range<'_>,
        RwLockReadGuard<'_, Index>,
    )| {
        if index.nodes.len() > config.range_nodes(depth) {
            return Top::divided(&index, 0, depth, own, config);
        }
        drop(index);
        Top::of_range(range.clone(), own)
    };
    ranges.into_iter().zip(indexes).map(top).collect()
}
