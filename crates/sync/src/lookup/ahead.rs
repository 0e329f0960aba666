//! Calls for a block's witness that leave before the block is here, and wait to be claimed.
//!
//! Their replies cannot be judged until the block's keys are known. From then on they are the first
//! calls of an ordinary job, which hedges them and asks again by key.

use std::time::{Duration, Instant};

use super::{Action, CallId, stripe};
use crate::peers::{Choice, Peers};
use crate::wire::{Range, Tag};

/// Longer than any block is worth waiting for.
const LASTS: Duration = Duration::from_secs(3);

/// What to ask for ahead.
pub(crate) struct Expected {
    pub tag: Tag,
    pub ranges: Vec<Range>,
    /// About how many keys those will have.
    pub keys: usize,
}

pub(super) struct Ahead {
    pub tag: Tag,
    pub job: u64,
    pub asked: Instant,
    calls: Vec<(Range, CallId, Choice)>,
}

impl Ahead {
    pub fn ask<W>(
        job: u64,
        now: Instant,
        Expected { tag, ranges, keys }: Expected,
        peers: &mut Peers,
        actions: &mut Vec<Action<W>>,
    ) -> Self {
        let chosen = stripe::choose(peers.for_lookup(now), keys);
        let calls = ranges.into_iter().zip(chosen.iter().cycle()).map(|(range, &choice)| {
            let id = CallId(job, range.index().into());
            actions.push(Action::CallAhead { id, choice, tag, range });
            (range, id, choice)
        });
        Self { tag, job, asked: now, calls: calls.collect() }
    }

    pub fn is_stale(&self, now: Instant) -> bool {
        now > self.asked + LASTS
    }

    /// The call for `range`, if there is one.
    pub fn take(&mut self, range: Range) -> Option<(CallId, Choice)> {
        let index = self.calls.iter().position(|call| call.0 == range)?;
        let (_, id, choice) = self.calls.swap_remove(index);
        Some((id, choice))
    }

    /// Gives up those that were not taken.
    pub fn cancel<W>(self, actions: &mut Vec<Action<W>>) {
        actions.extend(self.calls.into_iter().map(|(_, id, _)| Action::Cancel(id)));
    }
}
