//! The one rule by which queues share anything: clients an outbox, and peers a leader's block.
//!
//! Each queue has a *weight*, and gets that part of the whole. But weights can be gamed, so none gets
//! less than an equal part. The parts add up to two at most, so half of an equal share is certain.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Tells one caller from another. Anything finer, a caller could make up at will.
pub(crate) type Origin = std::net::IpAddr;

/// The weights of some queues, summed up.
#[derive(Clone, Copy)]
pub(super) struct Shares {
    pub count: usize,
    total: usize,
}

impl Shares {
    pub fn of(weights: impl Iterator<Item = usize>) -> Self {
        let (count, total) = weights.fold((0, 0), |(count, total), it| (count + 1, total + it));
        Self::among(count, total)
    }

    /// Among so many queues, whose weights add up to `total`.
    pub fn among(count: usize, total: usize) -> Self {
        Self { count: count.max(1), total: total.max(1) }
    }

    /// The part of `whole` that goes to the queue with this weight.
    pub fn part(self, weight: usize, whole: usize) -> usize {
        (whole / self.count).max(whole * weight / self.total)
    }

    /// How far that queue's [`Clock`] moves with each item.
    pub fn step(self, weight: usize) -> usize {
        const WHOLE: usize = 1 << 20;
        WHOLE * WHOLE / self.part(weight, WHOLE).max(1)
    }
}

/// How much service a queue has had, and how much one more item counts for.
pub(super) struct Clock {
    pub time: usize,
    pub step: usize,
}

/// Items until there are `most`. The queue that has had the least adds its `next` unit, or ends. Every beginning of the list
/// is divided as fairly as the whole. This is weighted fair queueing.
pub(super) fn in_turn<T>(
    clocks: &mut [Clock],
    most: usize,
    mut next: impl FnMut(usize, &mut Vec<T>),
) -> Vec<T> {
    let due = clocks.iter().enumerate().map(|(at, it)| Reverse((it.time + it.step, at)));
    let (mut turns, mut items) = (BinaryHeap::from_iter(due), Vec::new());
    while items.len() < most
        && let Some(Reverse((time, at))) = turns.pop()
    {
        let before = items.len();
        next(at, &mut items);
        let Some(more) = (items.len() - before).checked_sub(1) else { continue };
        let Clock { time: now, step } = &mut clocks[at];
        *now = time + more * *step;
        turns.push(Reverse((*now + *step, at)));
    }
    items
}
