//! What the head needs to move over a block that is not executed, and to lose nothing.
//!
//! That is the new paths of the keys that the store holds, and the new hashes of the holes that hide the others.
//! Only whole paths are sure to lead to those that the store has logged, since it cannot look them up.
//! What the fill has set out to fetch counts as held: it comes as it was before the block, and fits the new
//! head only below those paths. The fill sets out for nothing more until the head has moved.
//! Nor does it store a top until then: that can make older state count again, to which those paths do not lead.

use std::sync::Arc;

use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Hole, Key, LoosePaths, Paths, Position};
use tokio::sync::{OwnedRwLockWriteGuard, oneshot};
use tokio::time::timeout_at;

use crate::command::{Command, Reach};
use crate::load::Load;
use crate::local::prefixes::Prefixes;
use crate::params::load::HELD_RANGE_DEPTH;
use crate::priority::Priority;
use crate::wire::{Extent, top_of};

/// Keep it until the head has moved. Until then nothing is stored that its paths do not lead to.
#[must_use = "the fill goes on when this is dropped"]
pub struct Skipping {
    _ended: oneshot::Sender<()>,
    _no_tops: OwnedRwLockWriteGuard<()>,
}

impl Load {
    /// For a version that is the head's child by a change of the sorted `keys`. `None` unless peers deliver all.
    pub async fn changes(
        &self,
        keys: Vec<Key>,
    ) -> Result<Option<(Vec<Arc<Fragment>>, Skipping)>, Error> {
        let ((reply, reach), (skipping, ended)) = (oneshot::channel(), oneshot::channel());
        let _ = self.commands.send(Command::Skip { height: self.version.height(), reply, ended });
        let Ok(Ok(reach)) = timeout_at(self.deadline, reach).await else { return Ok(None) };
        let no_tops = timeout_at(self.deadline, self.shared.storing_tops.clone().write_owned());
        let Ok(no_tops) = no_tops.await else { return Ok(None) };
        let skipping = Skipping { _ended: skipping, _no_tops: no_tops };
        let (store, root) = (self.shared.store.clone(), self.version.root());
        let local = self.shared.local.clone();
        let sorted = move || {
            // The block has overtaken all that was read ahead for it.
            let changed = Prefixes::of(keys.iter());
            local.recent.lock().forget_reads_of(&changed);
            sort_out(&store, &store.head().unwrap_or_else(|| store.bare(0, root)), &keys, &reach)
        };
        let [whole, tops] = self.shared.reader.run(Priority::Witness, sorted).await?;
        let (whole, tops) = tokio::join!(
            self.whole(Paths::stub(root).holes(&whole), Extent::Whole),
            self.whole(Paths::stub(root).holes(&tops), Extent::Tops)
        );
        let Some(pieces) = whole.zip(tops).map(<[_; 2]>::from) else { return Ok(None) };
        let fragments =
            move || pieces.iter().flatten().flat_map(LoosePaths::fragments).map(Arc::new).collect();
        Ok(Some((self.shared.pool(Priority::Witness).run(fragments).await, skipping)))
    }
}

/// The keys whose whole paths are needed, and the [tops](top_of) that do for the others.
fn sort_out(
    store: &Store,
    head: &Version,
    keys: &[Key],
    reach: &Reach,
) -> Result<[Vec<Key>; 2], Error> {
    let mut ends = vec![Position::MAX_DEPTH; keys.len()];
    let first_at = |position: Position| keys.partition_point(|key| *key < position.first_key());
    for part in keys.chunk_by(|a, b| a.shared_bits(b) >= HELD_RANGE_DEPTH) {
        // In this order, a fold that ends meanwhile hides nothing from both.
        let is_logged = store.is_logging_paths_at(Position::of(&part[0], HELD_RANGE_DEPTH));
        for hole in head.holes(part)?.iter().filter(|hole| !is_logged || !is_in_one_range(hole)) {
            let first = keys.partition_point(|key| *key < hole.keys[0]);
            ends[first..][..hole.keys.len()].fill(hole.id.position.depth());
        }
    }
    for &(position, bottom) in reach {
        let below = &mut ends[first_at(position)..][..position.select(keys).len()];
        below.iter_mut().for_each(|end| *end = bottom.max(*end));
    }
    let (mut whole, mut tops) = (Vec::new(), Vec::new());
    for (key, end) in keys.iter().zip(ends) {
        match end {
            0 => {}
            1..=DEEPEST_TOP => tops.push(top_of(&Position::of(key, end).first_key(), end)),
            _ => whole.push(*key),
        }
    }
    tops.dedup();
    Ok([whole, tops])
}

/// The share of all keys for which a skip would take whole paths, because of the log. It blocks.
pub(crate) fn logged_share(store: &Store) -> Result<f64, Error> {
    let ranges = (0..=u8::MAX).map(|first| Position::of(&Key([first; 32]), HELD_RANGE_DEPTH));
    let logged = ranges.filter(|range| store.is_logging_paths_at(*range));
    let keys = Vec::from_iter(logged.map(|range| range.first_key()));
    let holes = store.head().map(|head| head.holes(&keys)).transpose()?.unwrap_or_default();
    Ok(holes.iter().filter(|hole| is_in_one_range(hole)).count() as f64 / 256.0)
}

/// A higher hole is that of a jump, and what is logged below it is stale already.
fn is_in_one_range(hole: &Hole) -> bool {
    hole.id.position.depth() >= HELD_RANGE_DEPTH
}

/// A [top](top_of) can name no deeper end.
const DEEPEST_TOP: usize = 64;
