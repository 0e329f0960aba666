//! Finding out what the inner holes lack that are larger than a part.
//!
//! A jump leaves one that lacks the blocks from its age up to the next jump. Its senders' nonces leave
//! few ages, and one pass for each gives a hash for every end.
//! This stores nothing. It only improves the guesses at the hole around them, whose hash decides.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kestrel_ledger::Transfer;
use kestrel_trie::{NodeId, Position};
use kestrel_work::blocking;

use super::{Guesses, Lack, Narrow, Stop};
use crate::state::mend::gaps::{Values, set};
use crate::state::mend::history::{History, advanced};
use crate::state::mend::overlay::Overlay;

/// An inner hole that has been worked out.
#[derive(Clone, Copy)]
pub struct Inner {
    position: Position,
    /// It lacks the changes above this height, up to the `end`.
    age: u64,
    end: u64,
}

impl Inner {
    pub fn contains(&self, part: Position) -> bool {
        self.position.contains(&part)
    }

    /// Gives the accounts of one of its parts the blocks that it has skipped.
    pub fn make_up(&self, overlay: &mut Overlay<Values>, history: &History, part: Position) {
        let Self { age, end, .. } = *self;
        for key in history.keys(part) {
            let steps = history.steps_of(key).iter().rev();
            let skipped = steps.filter(|step| age < step.height && step.height <= end);
            set(overlay, key, advanced(overlay.effects.0.get(key).copied(), skipped));
        }
    }
}

impl<B: Fn(u64) -> F, F: Future<Output = Option<Vec<Transfer>>>> Narrow<'_, B> {
    /// Takes those that are larger than one of the `parts` of this `hole`. Returns whether it has worked any out.
    pub(super) async fn work_out_inner_holes(
        &mut self,
        hole: NodeId,
        parts: &[NodeId],
        lowest: u64,
    ) -> Result<bool, Stop> {
        self.inner.clear();
        let (head, keys) = (self.head()?, parts.iter().map(|it| it.position.first_key()).collect());
        let list = move |keys: Vec<_>| Some(head.region(hole.position)?.inner_holes(&keys));
        let mut large = blocking(move || list(keys)).await.transpose()?.unwrap_or_default();
        let parts_of = |id: NodeId| {
            let all = parts.iter().map(|part| part.position);
            all.filter(move |part| *part != id.position && id.position.contains(part))
        };
        large.retain(|id| parts_of(*id).next().is_some());
        large.sort_by_key(|id| Reverse(id.position.depth()));
        for id in large {
            let found = self.work_out(id, Vec::from_iter(parts_of(id)), lowest).await?;
            self.inner.extend(found);
        }
        Ok(!self.inner.is_empty())
    }

    async fn work_out(
        &self,
        NodeId { position, hash }: NodeId,
        parts: Vec<Position>,
        lowest: u64,
    ) -> Result<Option<Inner>, Stop> {
        let (top, lack) = (self.head()?.height(), |guesses| Lack { hole: position, guesses });
        let any_age = lack(Guesses::Ages { oldest: lowest, newest: top });
        for age in self.possible_ages(any_age, parts, lowest).await? {
            let ends = lack(Guesses::Ends { age, top });
            let hashes = self.hashes(position, ends, lowest, &mut Vec::new()).await?;
            if let Some(blocks) = hashes.iter().position(|it| *it == hash) {
                return Ok(Some(Inner { position, age, end: age + blocks as u64 }));
            }
        }
        Ok(None)
    }

    /// The ages that the nonces in these `parts` allow. A block that changed none of them makes no further age.
    async fn possible_ages(
        &self,
        lack: Lack,
        parts: Vec<Position>,
        lowest: u64,
    ) -> Result<BTreeSet<u64>, Stop> {
        let (mut ages, mut oldest, mut newest) = (BTreeSet::from([lowest]), lowest, u64::MAX);
        for part in parts {
            let narrow_down = move |overlay: Overlay<Values>, history: &History| {
                let mut heights = BTreeSet::new();
                for key in history.keys(part) {
                    let nonce = overlay.effects.0.get(key).map_or(0, |account| account.nonce);
                    let (first, last) = history.heights_with(key, nonce);
                    (oldest, newest) = (oldest.max(first), newest.min(last));
                    heights.extend(history.steps_of(key).iter().map(|step| step.height));
                }
                Ok((heights, oldest, newest))
            };
            // A part that later blocks have made too large shows nothing.
            if let Some(shown) = self.with_part(part, lack, lowest, narrow_down).await? {
                ages.extend(shown.0);
                (oldest, newest) = (shown.1, shown.2);
            }
        }
        ages.retain(|age| (oldest..=newest).contains(age));
        Ok(ages)
    }
}
