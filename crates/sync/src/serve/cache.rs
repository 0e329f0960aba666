//! Replies of the last moments, so that a herd asking the same thing has it built once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use kestrel_trie::NodeId;
use tokio::sync::OnceCell;

use crate::params::serve::{CACHE_BYTES, CACHE_ENTRY_BYTES, CACHE_FOR};
use crate::wire::{Body, Request, Shape};

/// All that decides a reply.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    Status,
    /// A subtree's top, or its leaves, is the same under whichever root it is asked for.
    Subtree(NodeId, Option<usize>),
    Other(Bytes),
}

impl Question {
    pub fn of(request: &Request, raw: &[u8]) -> Self {
        match request {
            Request::Subtree { id, shape: Shape::Levels(levels), .. } => {
                Self::Subtree(*id, Some(*levels))
            }
            Request::Subtree { id, shape: Shape::Leaves, .. } => Self::Subtree(*id, None),
            // A copy, since the request may be a slice of a much larger buffer.
            _ => Self::Other(Bytes::copy_from_slice(raw)),
        }
    }
}

/// Filled by whoever asks first. Others wait for it.
pub(super) type Slot = Arc<OnceCell<Body>>;

#[derive(Default)]
pub(super) struct Cache {
    slots: BTreeMap<Question, Slot>,
    /// Oldest first, with what each was expected to take.
    order: VecDeque<(Instant, Question, usize)>,
    bytes: usize,
}

impl Cache {
    pub fn slot(&mut self, now: Instant, question: Question, reply_bytes: usize) -> Slot {
        while let Some((_, old, bytes)) = self
            .order
            .pop_front_if(|(made, ..)| now > *made + CACHE_FOR || self.bytes > CACHE_BYTES)
        {
            self.slots.remove(&old);
            self.bytes -= bytes;
        }
        if let Some(slot) = self.slots.get(&question) {
            return slot.clone();
        }
        let asked = if let Question::Other(raw) = &question { raw.len() } else { 0 };
        let bytes = asked + reply_bytes + CACHE_ENTRY_BYTES;
        self.order.push_back((now, question.clone(), bytes));
        self.bytes += bytes;
        self.slots.entry(question).or_default().clone()
    }
}
