//! Finding out what the inner holes lack that are larger than a part.
//!
//! A jump leaves one that lacks the blocks from its age up to the next jump. Its senders' nonces leave
//! few ages, and one pass for each gives a hash for every end.
//! That only improves the guesses at the hole around them, whose hash decides. Those that rot left
//! before a jump get no passes of their own, since one guess at that hole covers them all. After a second
//! jump, that guess is made only below the holes that the first has left.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kestrel_ledger::Transfer;
use kestrel_store::{Error, Version};
use kestrel_trie::{Key, NodeId, Position};
use kestrel_work::blocking;

use super::{Guesses, Lack, Narrow, Stop};
use crate::state::mend::gaps::{Values, set};
use crate::state::mend::history::{History, advanced};
use crate::state::mend::overlay::Overlay;
use crate::state::mend::search::stored;

/// So many heights are tried as that from which a store has jumped after rot.
const JUMP_HEIGHTS: usize = 4;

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

/// The inner holes that lie in no other, in order. They are those that the store had when it last jumped.
pub struct Outermost(pub Vec<Position>);

impl Outermost {
    /// Those of the `hole` that cover any of the sorted `keys`, unless one is known to take up the `whole` of these.
    pub fn find(
        head: &Version,
        hole: Position,
        whole: Option<Position>,
        keys: &[Key],
    ) -> Result<Self, Error> {
        let Some(region) = head.region(hole).filter(|_| whole.is_none()) else {
            return Ok(Self(Vec::from_iter(whole)));
        };
        let mut all = Vec::from_iter(region.inner_holes(keys)?.iter().map(|id| id.position));
        all.sort_unstable();
        all.dedup_by(|later, earlier| earlier.contains(later));
        Ok(Self(all))
    }

    pub fn cover(&self, key: &Key) -> bool {
        let after = self.0.partition_point(|hole| hole.first_key() <= *key);
        self.0[..after].last().is_some_and(|hole| hole.covers(key))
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

    /// Returns whether it has worked this `hole` out, as one that lacks the noted gaps and the blocks of a jump.
    ///
    /// A store that held under 1% has no anchor to say where it jumped from. That was no earlier than the
    /// last transfer which its nonces show. They give no upper limit, since rot has left some of them behind.
    pub(super) async fn after_rot_and_a_jump(
        &mut self,
        hole: NodeId,
        parts: &[NodeId],
        lowest: u64,
    ) -> Result<bool, Stop> {
        if self.store.gaps().is_empty() {
            return Ok(false);
        }
        let guesses = Guesses::Ages { oldest: lowest, newest: self.head()?.height() };
        let parts = Vec::from_iter(parts.iter().map(|part| part.position));
        let any_age = Lack { hole: hole.position, guesses };
        let (ages, _) = self.possible_ages(any_age, parts, lowest).await?;
        for from in ages.into_iter().take(JUMP_HEIGHTS) {
            let guess = Guesses::NotedAndSkipped { from };
            if let Some(is_filled) = self.with_noted_gaps(hole, guess, lowest).await? {
                return Ok(is_filled);
            }
        }
        Ok(false)
    }

    /// The same if the store has executed blocks after that jump, and has jumped again. One pass for each
    /// height of the first jump gives a hash for every height of the second.
    pub(super) async fn after_rot_and_two_jumps(
        &mut self,
        hole: NodeId,
        parts: &[NodeId],
        lowest: u64,
    ) -> Result<bool, Stop> {
        if self.store.gaps().is_empty() {
            return Ok(false);
        }
        let (head, parts) = (self.head()?, Vec::from_iter(parts.iter().map(|it| it.position)));
        let (top, keys) = (head.height(), Vec::from_iter(parts.iter().map(Position::first_key)));
        let found = blocking(move || Outermost::find(&head, hole.position, None, &keys)).await?;
        self.around_parts = found.0;
        let lack = |from, oldest, newest| Lack {
            hole: hole.position,
            guesses: Guesses::TwoJumps { from, oldest, newest },
        };
        let heights = self.heights_of_first_jump(lack(top, top, top), parts, lowest).await?;
        for from in heights.into_iter().take(JUMP_HEIGHTS) {
            let each = lack(from, from, top);
            let hashes = self.hashes(hole.position, each, lowest, &mut Vec::new()).await?;
            if let Some(missed) = hashes.iter().position(|hash| *hash == hole.hash) {
                let (age, mut parts) = (top - missed as u64, Vec::new());
                self.hashes(hole.position, lack(from, age, age), lowest, &mut parts).await?;
                return self.store_parts(hole, parts, lack(from, age, age), lowest).await;
            }
        }
        Ok(false)
    }

    /// Those that the nonces below the inner holes of these `parts` allow, and at which a block changed a part.
    async fn heights_of_first_jump(
        &self,
        lack: Lack,
        parts: Vec<Position>,
        lowest: u64,
    ) -> Result<BTreeSet<u64>, Stop> {
        let (mut heights, mut oldest) = (BTreeSet::from([lowest]), lowest);
        for part in parts {
            let narrow_down = move |overlay: Overlay<Values>, history: &History| {
                let (keys, head) = (Vec::from_iter(history.keys(part).copied()), overlay.head());
                let holes = Outermost::find(head, lack.hole, None, &keys)?;
                for key in keys.iter().filter(|key| holes.cover(key)) {
                    let nonce = stored(head, key)?.map_or(0, |account| account.nonce);
                    oldest = oldest.max(history.heights_with(key, nonce).0);
                }
                Ok((Vec::from_iter(history.steps(part).iter().map(|step| step.height)), oldest))
            };
            if let Some(shown) = self.with_part(part, lack, lowest, narrow_down).await? {
                heights.extend(shown.0);
                oldest = shown.1;
            }
        }
        Ok(heights.split_off(&oldest))
    }

    async fn work_out(
        &self,
        NodeId { position, hash }: NodeId,
        parts: Vec<Position>,
        lowest: u64,
    ) -> Result<Option<Inner>, Stop> {
        let (top, lack) = (self.head()?.height(), |guesses| Lack { hole: position, guesses });
        let any_age = lack(Guesses::Ages { oldest: lowest, newest: top });
        let (ages, newest) = self.possible_ages(any_age, parts, lowest).await?;
        for age in ages.into_iter().filter(|age| *age <= newest) {
            let ends = lack(Guesses::Ends { age, top });
            let hashes = self.hashes(position, ends, lowest, &mut Vec::new()).await?;
            if let Some(blocks) = hashes.iter().position(|it| *it == hash) {
                return Ok(Some(Inner { position, age, end: age + blocks as u64 }));
            }
        }
        Ok(None)
    }

    /// The ages from the oldest that the nonces in these `parts` allow, and the newest that they allow. A block
    /// that changed none of the parts makes no further age.
    async fn possible_ages(
        &self,
        lack: Lack,
        parts: Vec<Position>,
        lowest: u64,
    ) -> Result<(BTreeSet<u64>, u64), Stop> {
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
        Ok((ages.split_off(&oldest), newest))
    }
}
