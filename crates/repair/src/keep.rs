//! Keeps this node a safe copy: says which blocks must stay, fetches those that lack, and has the store seal.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_store::{Sealed, Store};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::params::{
    FETCH_REST, LEAST_COPY, MOST_BLOCKS_FOR_DURABILITY, QUICK_FILL, STANDSTILL, TICK,
};
use crate::shared::Shared;

/// Blocks to fetch in the background.
pub(crate) type Wanted = watch::Sender<Option<RangeInclusive<u64>>>;

/// How far the head could be rebuilt from this node's disk alone.
pub(crate) struct Durability {
    /// The blocks from the oldest piece that counts up to the highest that is lacking.
    lacking: Option<RangeInclusive<u64>>,
    is_covered: bool,
}

impl Durability {
    pub async fn of(Shared { store, blocks, .. }: &Shared) -> Self {
        let (sealed, head) = (store.sealed(), store.head().map_or(0, |head| head.height()));
        // The head's own block may be a moment from the disk. A piece above all blocks has no header.
        let (synced, first) = (blocks.synced_height(), sealed.whole_from.or(sealed.oldest));
        let first = first.unwrap_or(head) + 1;
        let lacking = blocks.highest_lacking(first..=head.min(synced)).await;
        let is_covered = sealed.whole_from.is_some_and(|oldest| oldest <= synced);
        Self { lacking: lacking.map(|last| first..=last), is_covered }
    }

    pub fn is_durable(&self) -> bool {
        self.is_covered && self.lacking.is_none()
    }

    /// Pieces of this height or above need no block that is lacking.
    pub fn useful_from(&self) -> u64 {
        self.lacking.as_ref().map_or(0, |heights| *heights.end())
    }
}

/// The height above which blocks must stay, on a node whose `fill` is on or off.
///
/// A node that has no copy of some key cannot know how old the last one is. So it keeps every block.
pub fn needs_blocks_above(store: &Store, fill: bool) -> Option<u64> {
    if store.is_opening() || fill && !store.is_complete() {
        return Some(0);
    }
    match store.sealed() {
        Sealed { whole_from: Some(_), oldest, .. } => oldest,
        // A doubt about a piece may pass, and a deletion does not.
        Sealed { claimed, .. } => (fill || claimed >= LEAST_COPY).then_some(0),
    }
}

pub(crate) async fn keep(shared: &Shared, wanted: &Wanted) -> Infallible {
    let Shared { store, blocks, report, config, .. } = shared;
    let mut lately_held = [store.progress(); QUICK_FILL.1];
    loop {
        lately_held.rotate_right(1);
        let earlier = std::mem::replace(&mut lately_held[0], store.progress());
        blocks.give_way(lately_held[0] >= earlier + QUICK_FILL.0 && !store.is_complete());

        store.set_synced_blocks(blocks.synced_height());
        let floor = needs_blocks_above(store, config.fill);
        blocks.keep_above(floor);

        let is_known = !store.is_opening() && !store.doubts_its_pieces();
        let durability = Durability::of(shared).await;
        let ahead = store.head().map_or(0, |head| head.height()) + 1..=blocks.synced_height();
        let reaches_tip = blocks.highest_lacking(ahead).await.is_none();
        report.lock().durable = is_known && durability.is_durable() && reaches_tip;
        if store.is_complete() && !durability.is_durable() {
            store.seal_from(durability.useful_from());
        }
        let is_short =
            |it: &RangeInclusive<u64>| it.end() - it.start() < MOST_BLOCKS_FOR_DURABILITY;
        wanted.send_replace(floor.and(durability.lacking).filter(is_short));
        sleep(TICK).await;
    }
}

/// Fetches blocks for as long as any are wanted. Unless that `is_urgent`, it first waits, since a seal may do.
pub(crate) async fn fetch(
    Shared { blocks, .. }: &Shared,
    wanted: &Wanted,
    is_urgent: bool,
) -> Infallible {
    let mut wanted = wanted.subscribe();
    loop {
        let _ = wanted.wait_for(Option::is_some).await;
        sleep(if is_urgent { Duration::ZERO } else { STANDSTILL }).await;
        let Some(heights) = wanted.borrow().clone() else { continue };
        let fetch =
            if is_urgent { blocks.fetch(heights) } else { blocks.fetch_in_background(heights) };
        tokio::select! {
            biased;
            _ = wanted.wait_for(Option::is_none) => continue,
            () = fetch => {}
        }
        sleep(FETCH_REST).await;
    }
}
