//! Looks after the anchor that a jump leaves, and goes back to it if nobody supplies the newer state.
//!
//! The node first makes sure that it has every block since. It then asks the store to rewind at its
//! next opening, and stops with [`Error::Rewind`], upon which `kestrel run` starts it again. That
//! opening first reads the anchor, and keeps the head if rot has left too little to be worth it.
//! If the repair then stands still for as long again, the node asks once more, and does go back.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use kestrel_client::DiskSpace;
use kestrel_store::{Anchor, Store};
use kestrel_work::blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::mend::Mended;
use super::params::{BARE_SHARE, CHECK_REPAIR, LEAST_PROGRESS, MEND_TIME, NEARLY_WHOLE, PATIENCE};
use super::{State, rewound, room};
use crate::Error;

/// The height above which `store` may have to execute every block, after a rewind or a power cut, if
/// it has any state.
fn oldest_height(store: &Store) -> Option<u64> {
    let [anchor, head] = [store.anchor().map(|it| it.height()), store.head().map(|it| it.height())];
    [anchor, store.synced_height(), head].into_iter().flatten().min()
}

/// The same, but all blocks while the state that a rewind has `given_up` may come back with its anchor.
pub(super) fn oldest_needed(store: &Store, given_up: Option<&(u64, PathBuf)>) -> Option<u64> {
    let oldest = oldest_height(store);
    let may_undo = oldest.zip(given_up).is_some_and(|(oldest, (kept, _))| oldest < *kept);
    if may_undo { Some(0) } else { oldest }
}

/// The fetching of what a jump left missing. No I/O.
struct Repair {
    anchor: Anchor,
    /// The share that was missing when it last made progress.
    missing: f64,
    /// It counts the looks, so that a process that was suspended does not blame its peers.
    stalled: Duration,
    /// This node has the blocks from the anchor up to this height.
    held_blocks: u64,
    /// When it last looked whether every validator answers.
    asked: Option<Instant>,
}

impl Repair {
    fn new(anchor: Anchor) -> Self {
        Self {
            anchor,
            missing: 1.0,
            stalled: Duration::ZERO,
            held_blocks: anchor.height(),
            asked: None,
        }
    }

    /// Takes one look. Returns whether there was progress.
    fn observe(&mut self, missing: f64) -> bool {
        let moved = missing <= self.missing * (1.0 - LEAST_PROGRESS);
        if moved {
            (self.missing, self.stalled) = (missing, Duration::ZERO);
        } else {
            self.stalled += CHECK_REPAIR;
        }
        moved
    }

    /// Decides once the last attempt to mend is over, and so much is `held`. If the node is to go back,
    /// returns how much of the anchor must turn out to be left for that.
    fn after_mending(&mut self, mended: Option<Mended>, held: f64) -> Option<f64> {
        // A liar can reveal a small hole for each attempt, so a few that are filled do not count.
        if self.observe(1.0 - held) {
            return None;
        }
        if mended.is_some_and(|it| it.rules_out(self.anchor)) {
            warn!("no peer supplies some accounts, and the older state lacks them too");
            self.stalled = Duration::ZERO;
            return None;
        }
        let needs_all = mended.is_some_and(|it| it.is_thorough);
        Some(if needs_all { 1.0 } else { least_worth(self.anchor, held) })
    }
}

/// Whether to give up a head of which so much is held for an anchor that had so much. A partial state
/// cannot be replayed without the help of peers, so it must be much the larger.
fn is_worth_going_back(anchor: f64, head: f64) -> bool {
    anchor >= NEARLY_WHOLE || head < anchor / 2.0
}

/// The least that rot must have left of an `anchor` that is worth going back to from such a head.
pub(super) fn least_worth(anchor: Anchor, head: f64) -> f64 {
    (2.0 * head).clamp(BARE_SHARE, NEARLY_WHOLE).min(anchor.held())
}

/// Whether the disk is low, and an anchor of so many bytes takes more of it than is left.
fn is_crowded_by(anchor_bytes: u64, space: DiskSpace) -> bool {
    space.low && space.free_bytes < anchor_bytes
}

impl State {
    /// Runs until the node must start again in order to rewind. Without the `fill`, a repair is not
    /// expected to move. The `folder` is the store's.
    pub async fn watch_repair(
        &self,
        fill: bool,
        folder: PathBuf,
        space: impl Fn() -> Option<DiskSpace>,
    ) -> Result<Infallible, Error> {
        let mut repair: Option<Repair> = None;
        let listed = folder.clone();
        blocking(move || rewound::tidy(&listed)).await;
        loop {
            sleep(CHECK_REPAIR).await;
            let anchor = self.store.anchor().filter(|_| !self.store.is_opening());
            repair.take_if(|it| Some(it.anchor) != anchor);
            let Some(anchor) = anchor else { continue };
            let (repair, held) = (repair.get_or_insert(Repair::new(anchor)), self.store.progress());
            if repair.observe(1.0 - held) {
                self.make_room(space()).await?;
            }
            let has_waited = repair.stalled >= self.waits.repair_after(self.rewinds.in_vain());
            let is_due = fill
                && (has_waited || self.may_hasten(repair).await)
                && is_worth_going_back(anchor.held(), held)
                // Reports can be forged, so they only put it off.
                && (repair.stalled >= self.waits.promised_repair() || !self.has_holders().await)
                && !self.would_cut_borrowing_short(folder.clone(), anchor).await;
            if is_due && self.has_blocks_since(&mut repair.held_blocks).await {
                let mended =
                    timeout(MEND_TIME, self.mend(anchor.height())).await.ok().transpose()?;
                let Some(least) = repair.after_mending(mended, self.store.progress()) else {
                    continue;
                };
                if !has_waited {
                    self.rewinds.hastened.raise().await?;
                }
                let (store, folder) = (self.store.clone(), folder.clone());
                if blocking(move || rewound::keep_and_rewind(&store, &folder, least)).await? {
                    let rewind = Error::Rewind { height: anchor.height() };
                    warn!(waited_s = repair.stalled.as_secs(), "{rewind}");
                    return Err(rewind);
                }
            }
        }
    }

    /// Whether the node is taking accounts from the kept states, of which a rewind would delete one.
    async fn would_cut_borrowing_short(&self, folder: PathBuf, anchor: Anchor) -> bool {
        let deletes =
            move || rewound::would_delete_any(&folder, anchor, room::for_repeats(&folder));
        let is_borrowing = self.borrowing.try_write().is_err();
        is_borrowing && blocking(deletes).await
    }

    /// Whether to go back without the longer wait that follows a rewind which was cut short.
    async fn may_hasten(&self, repair: &mut Repair) -> bool {
        if repair.stalled < self.waits.repair_after(self.rewinds.in_vain_with_all())
            || repair.asked.is_some_and(|at| at.elapsed() < self.waits.replay())
        {
            return false;
        }
        let asked = *repair.asked.insert(Instant::now());
        let all_answer = self.all_others_say(|_| true).await;
        repair.stalled += asked.elapsed().min(2 * PATIENCE);
        all_answer
    }

    /// Fetches those that it lacks, and reads each once. If it fails, the next call goes on from there.
    pub(super) async fn has_blocks_since(&self, held: &mut u64) -> bool {
        let fetch = async {
            while *held < self.tip_height() {
                let next = *held + 1;
                self.chain.fetch(next..=next).await.ok()?;
                *held = next;
            }
            self.chain.flush().await.ok()
        };
        let has_all = timeout(self.waits.replay(), fetch).await == Ok(Some(()));
        if !has_all {
            warn!(
                lacks_block = *held + 1,
                "no peer supplies the rest of the state, and this node cannot go back to its older \
                 state until a peer has given it every block since"
            );
            sleep(self.waits.replay()).await;
        }
        has_all
    }

    /// Gives up the anchor if the disk would else soon be full, the repair is moving, and f + 1 others
    /// are complete. In any other case it may be the last whole state, and a full disk loses less.
    async fn make_room(&self, space: Option<DiskSpace>) -> Result<(), Error> {
        let bytes = self.store.stats().anchor_bytes;
        if space.is_some_and(|space| is_crowded_by(bytes, space)) && self.has_holders().await {
            warn!(bytes, "the disk is nearly full, so the state from before the jump is deleted");
            let store = self.store.clone();
            blocking(move || store.drop_anchor()).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_store::{Config, MemoryDisk};
    use kestrel_trie::{Hash, Key, Leaf, Value};

    use super::*;

    fn jumped() -> Store {
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        store.load([Leaf { key: Key([1; 32]), value: Value::new(&[1]).unwrap() }]).unwrap();
        store.jump(50, Hash([7; 32])).unwrap();
        store
    }

    #[test]
    fn the_blocks_since_the_anchor_are_needed() {
        assert_eq!(oldest_height(&jumped()), Some(0));
    }

    #[test]
    fn so_are_those_that_a_power_cut_would_undo() {
        let store = Store::open_on(MemoryDisk::new(), Config::default()).unwrap();
        let leaf = |value| Leaf { key: Key([1; 32]), value: Value::new(&[value]).unwrap() };
        let mut head = store.load([leaf(0)]).unwrap();
        for value in 1..=3 {
            let update = head.prove(&[leaf(0).key]).unwrap().update(&[leaf(value)]).unwrap();
            head = store.stage(&head, update).unwrap();
            store.finalize(&head).unwrap();
        }
        assert_eq!(oldest_height(&store), Some(0));
        store.flush().unwrap();
        assert_eq!(oldest_height(&store), Some(3));
    }

    #[test]
    fn neither_a_trickle_nor_doing_the_same_again_after_another_jump_is_progress() {
        let mut repair = Repair::new(jumped().anchor().unwrap());
        let moved = [0.5, 0.499, 0.498, 1.0, 0.5, 0.4].map(|missing| repair.observe(missing));
        assert_eq!(moved, [true, false, false, false, false, true]);
        assert_eq!(repair.stalled, Duration::ZERO);
    }

    #[test]
    fn mended_holes_put_a_rewind_off_only_by_their_share_of_what_is_missing() {
        let mut repair = Repair::new(jumped().anchor().unwrap());
        let mended = Some(Mended { holes: 1, is_thorough: false });
        assert!(repair.observe(0.5));
        assert_eq!(repair.after_mending(mended, 0.6), None);
        assert!(repair.after_mending(mended, 0.601).is_some(), "a trickle has put it off");
    }

    #[test]
    fn rot_may_leave_of_an_anchor_no_less_than_would_have_been_worth_going_back_to() {
        let least = |is_thorough, held| {
            let mut repair = Repair::new(jumped().anchor().unwrap());
            repair.observe(1.0 - held);
            repair.after_mending(Some(Mended { holes: 0, is_thorough }), held).unwrap()
        };
        assert_eq!([0.0, 0.25, 0.999].map(|held| least(false, held)), [0.01, 0.5, 0.99]);
        assert_eq!(least(true, 0.999), 1.0);
    }

    #[test]
    fn only_an_anchor_that_would_free_much_of_a_low_disk_may_go() {
        let space = |low| DiskSpace { free_bytes: 5, total_bytes: 100, low };
        assert!(is_crowded_by(6, space(true)));
        assert!(!is_crowded_by(4, space(true)) && !is_crowded_by(6, space(false)));
    }

    #[test]
    fn a_nearly_whole_state_is_gone_back_to_even_from_one_that_lacks_less() {
        assert!(is_worth_going_back(0.999, 0.9999));
        assert!(is_worth_going_back(0.6, 0.0) && !is_worth_going_back(0.6, 0.4));
    }
}
