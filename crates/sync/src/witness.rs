//! A block's witness, asked for by name from the first sight of its proposal.
//!
//! For each range of keys that the store mostly lacks, a peer is asked for the block's paths from
//! the root. Those come with no look at the store and no wait for the block. Ranges that are held
//! are loaded as any keys are, so the witness shrinks as the fill goes on.

use kestrel_store::Version;
use kestrel_trie::{Fragment, Hole, Key, NodeId};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::driver::{self, Command, Delivery};
use crate::lookup::{Load, Need};
use crate::wire::{Purpose, Range, Tag, Target};
use crate::{Priority, Syncer, Unavailable};

impl Syncer {
    /// Says that a block has been proposed, and with a `tag` asks peers for its witness. They
    /// answer once they [offer](crate::Server::offer) it. The fill keeps off the link meanwhile,
    /// and around the time when the next block is due. Calling it is optional.
    pub fn expect_block(&self, tag: Option<Tag>) {
        let tag = tag.filter(|_| !self.shared.store.is_complete());
        let expected = tag.and_then(|tag| self.shared.foresight.lock().expect(tag));
        let _ = self.commands.send(Command::Proposal(expected));
    }

    /// [`Self::load`] for the sorted, distinct `keys` of the block that `tag` names, with whatever
    /// [`Self::expect_block`] has asked for.
    pub async fn witness(
        &self,
        tag: Tag,
        version: &Version,
        keys: &[Key],
        deadline: Instant,
    ) -> Result<Fragment, Unavailable> {
        let ranges = self.shared.foresight.lock().claim(tag, keys.len());
        let load = async {
            if !ranges.is_empty()
                && let Some(proof) = self.claim(tag, &ranges, version, keys, deadline).await
            {
                return Ok(proof);
            }
            self.load(version, keys, Priority::Witness, deadline).await
        };
        tokio::join!(biased; load, self.refresh_foresight()).0
    }

    /// `None` if any key is not settled by the deadline.
    async fn claim(
        &self,
        tag: Tag,
        ranges: &[Range],
        version: &Version,
        keys: &[Key],
        deadline: Instant,
    ) -> Option<Fragment> {
        let (started, id) = (Instant::now(), NodeId::root(version.root()));
        let holes = ranges.iter().map(|range| Hole { id, keys: range.select(keys).to_vec() });
        let holes = holes.filter(|hole| !hole.keys.is_empty()).collect();
        let (waiter, delivery) = oneshot::channel();
        let (target, need) = (Target::of(version), Need::Witness);
        let load = Load { waiter, target, need, holes, deadline: deadline.into_std() };
        let _ = self.commands.send(Command::Claim(tag, load));

        let mut rest = keys.to_vec();
        rest.retain(|key| !ranges.contains(&Range::of(key)));
        let held = match rest.is_empty() {
            true => Fragment::stub(id),
            false => self.load(version, &rest, Priority::Witness, deadline).await.ok()?,
        };
        let read = started.elapsed();
        let delivery = timeout_at(deadline + driver::LAST_CALL, delivery).await;
        let Ok(Ok(Delivery { pieces, whole: true })) = delivery else { return None };
        let arrived = started.elapsed();
        let proof = self.shared.workers.run(Purpose::Witness, move || held.merge(&pieces)).await;
        let (height, ranges, done) = (target.height, ranges.len(), started.elapsed());
        tracing::debug!(height, ranges, ?read, ?arrived, ?done, "a witness asked for ahead");
        Some(proof)
    }

    /// Notes how much of each range is held, for the next block.
    async fn refresh_foresight(&self) {
        // A complete store next needs peers when it has jumped, and lacks everything.
        let (store, mut held) = (self.shared.store.clone(), Vec::new());
        if !store.is_complete() {
            let read = move || store.held_map(Range::DEPTH);
            held = self.shared.workers.run(Purpose::Witness, read).await.unwrap_or_default();
        }
        self.shared.foresight.lock().held = held;
    }
}
