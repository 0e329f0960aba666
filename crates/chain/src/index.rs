//! Finds the final block that holds a transfer, among the newest blocks.
//!
//! The index is a cache of the archive, filled in the background and in any order. So it has no
//! recovery: the few blocks that a crash loses, and the tables that are damaged, are indexed again.
//! It only suggests heights, and the block itself is read before one is reported. A search that
//! finds nothing says exactly which heights it covered.

mod accounts;
mod missing;
mod table;

use std::{
    io, ops::RangeInclusive, panic::resume_unwind, path::PathBuf, sync::Arc, time::Duration,
};

use kestrel_disk::Disk;
use kestrel_ledger::{BLOCK_TIME, ChainId, Tip, TransferId};
use kestrel_work::blocking;
use rangemap::RangeInclusiveSet;
use table::{BLOCKS, Draft, Table};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
    task::{JoinError, JoinSet},
    time::timeout,
};

pub use self::accounts::{AccountIndex, Row, Rows, Wanted};
use self::missing::newest_missing;
use crate::{archive::clip, chain::Chain, folders::Subfolder, record::Record};

/// The index of a chain's newest blocks. Clones share it. It fills while [`Self::run`] runs.
#[derive(Clone)]
pub struct TransferIndex {
    chain: Chain,
    disk: Arc<dyn Disk>,
    blocks: u64,
    contents: watch::Sender<Contents>,
    /// One search at a time, so that a flood of them takes at most one thread.
    turn: Arc<Semaphore>,
}

/// The result of looking for a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Search {
    /// It is in the final block at this height, and at this place.
    Found(u64, u16),
    /// It is in none of the blocks that were searched.
    NotFound {
        /// Their heights, ascending.
        searched: Vec<RangeInclusive<u64>>,
        /// Whether those are all that the index is meant to cover.
        whole_window: bool,
    },
}

#[derive(Clone, Default)]
struct Contents {
    tables: Vec<Arc<Table>>,
    draft: Draft,
    /// The heights in the tables and the draft.
    covered: RangeInclusiveSet<u64>,
    /// The tip when the archive last had nothing to add.
    caught_up_at: Option<u64>,
}

impl TransferIndex {
    /// An index of the newest `blocks` blocks, kept in `dir`. Nothing is read yet.
    pub fn new(chain: Chain, dir: PathBuf, blocks: u64) -> Self {
        let disk = Arc::new(Subfolder::new(dir));
        let turn = Arc::new(Semaphore::new(1));
        Self { chain, disk, blocks, contents: watch::Sender::default(), turn }
    }

    /// Keeps the index up to date for good, on `background` threads that may fall behind. Call it once.
    ///
    /// What a restart has lost is indexed on the caller's threads first, since clients wait for that.
    pub async fn run(self, background: Handle) {
        let (disk, chain) = (self.disk.clone(), *self.chain.genesis().chain_id());
        let tables = blocking(move || open_tables(&*disk, &chain)).await;
        self.contents.send_modify(|contents| tables.into_iter().for_each(|it| contents.add(it)));
        // A draft was lost, and newer blocks go first.
        for _ in 0..2 * BLOCKS {
            if !self.step().await.unwrap_or(false) {
                break;
            }
        }
        let mut task = JoinSet::new();
        task.spawn_on(self.follow(), &background);
        if let Some(Err(Ok(panic))) =
            task.join_next().await.map(|it| it.map_err(JoinError::try_into_panic))
        {
            resume_unwind(panic);
        }
    }

    async fn follow(self) {
        let mut tips = self.chain.tip();
        loop {
            tips.mark_unchanged();
            match self.step().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::error!(%error, "cannot write the index of transfers"),
            }
            // Older blocks arrive without a signal.
            let _ = timeout(BLOCK_TIME, tips.changed()).await;
        }
    }

    /// Waits up to `patience` for the index to take in the blocks that the node holds.
    pub async fn catch_up(&self, patience: Duration) {
        let (tip, mut changes) = (*self.window().end(), self.contents.subscribe());
        let _ = timeout(patience, changes.wait_for(|it| it.caught_up_at >= Some(tip))).await;
    }

    /// Looks for a transfer in what has been indexed so far. If its block is of a set whose end this node
    /// has missed, it waits up to `patience` for the headers between.
    pub async fn find(&self, id: TransferId, patience: Duration) -> Search {
        self.find_in_turns(id, patience, || std::future::ready(())).await
    }

    /// The same, holding a `turn` of the caller's while it searches, and none while it waits.
    pub async fn find_in_turns<F: Future>(
        &self,
        id: TransferId,
        patience: Duration,
        turn: impl Fn() -> F,
    ) -> Search {
        let look = || async {
            let _turn = turn().await;
            self.search_in_turn(id).await
        };
        let (search, lacks_a_block) = look().await;
        if lacks_a_block && timeout(patience, self.linked()).await.is_ok() {
            return look().await.0;
        }
        search
    }

    async fn linked(&self) {
        let (newest_set, mut tips) =
            (self.chain.shared.lineage().latest().serial(), self.chain.tip());
        let mut linked_to = self.chain.shared.linked_to.subscribe();
        // A handover that it had missed comes before the tip from which it can link.
        let is_new = |tip: &Tip| tip.next_set.serial() >= newest_set;
        drop(tips.wait_for(|tip| tip.as_ref().is_none_or(is_new)).await);
        let set = tips.borrow().as_ref().map(|it| it.next_set.digest());
        drop(linked_to.wait_for(|linked| set.is_none_or(|set| set == *linked)).await);
    }

    async fn search_in_turn(&self, id: TransferId) -> (Search, bool) {
        let window = self.window();
        // The search keeps its turn to the end, even if the caller gives up.
        let (turn, this) = (self.turn.clone().acquire_owned().await, self.clone());
        blocking(move || {
            let _turn = turn;
            this.search(&id, window)
        })
        .await
    }

    /// The heights to cover. Empty at genesis.
    fn window(&self) -> RangeInclusive<u64> {
        let tip = self.chain.shared.height();
        self.chain.shared.floor().max(tip.saturating_sub(self.blocks) + 1)..=tip
    }

    /// Also says whether a block that may hold it was not to be had. Blocks on the disk.
    fn search(&self, id: &TransferId, window: RangeInclusive<u64>) -> (Search, bool) {
        let Contents { tables, draft, mut covered, .. } = self.contents.borrow().clone();
        let (mut candidates, mut lacks_a_block) = (draft.candidates(id), false);
        for table in tables {
            match table.candidates(&*self.disk, id) {
                Ok(heights) => candidates.extend(heights),
                Err(_) => {
                    table.heights().iter().for_each(|&height| covered.remove(height..=height));
                    self.discard(&table);
                }
            }
        }
        for height in candidates.into_iter().filter(|height| window.contains(height)) {
            let shared = &self.chain.shared;
            match shared.read_believed(height) {
                Ok(record) => {
                    if let Some(place) = record.block.records().iter().position(|it| it.id() == *id)
                    {
                        return (Search::Found(height, place as u16), false);
                    }
                }
                Err(_) => {
                    covered.remove(height..=height);
                    lacks_a_block = true;
                }
            }
        }
        let searched = clip(&covered, window.clone());
        let whole_window = window.is_empty() || searched == [window];
        (Search::NotFound { whole_window, searched }, lacks_a_block)
    }

    /// Indexes one block. False if there is none to index now.
    async fn step(&self) -> io::Result<bool> {
        let (window, this) = (self.window(), self.clone());
        let (lowest, tip) = (*window.start(), *window.end());
        blocking(move || this.write_and_prune(lowest)).await?;
        let seen = self.contents.borrow().covered.clone();
        let Some(height) = newest_missing(&self.chain.shared, &seen, window).await else {
            return Ok(!self.contents.send_if_modified(|contents| contents.catch_up(tip, &seen)));
        };
        let Ok(Record { block, .. }) = self.chain.shared.record(height).await else {
            return Ok(false);
        };
        let mut draft = self.contents.borrow().draft.clone();
        let draft = blocking(move || {
            draft.push(height, block.records().iter().map(|transfer| transfer.id()));
            draft
        });
        let draft = draft.await;
        self.contents.send_modify(|contents| {
            contents.draft = draft;
            contents.covered.insert(height..=height);
        });
        Ok(true)
    }

    /// Turns a full draft into a table, and deletes the tables below `lowest`. Blocks on the disk.
    fn write_and_prune(&self, lowest: u64) -> io::Result<()> {
        let Contents { tables, draft, .. } = self.contents.borrow().clone();
        let expired = tables.iter().filter(|it| it.heights().iter().all(|&height| height < lowest));
        expired.for_each(|table| self.discard(table));
        if draft.is_full() {
            let table = draft.write(&*self.disk, self.chain.genesis().chain_id())?;
            self.contents.send_modify(|contents| {
                contents.draft = Draft::default();
                contents.add(table);
            });
        }
        Ok(())
    }

    /// Forgets a table. Whichever of its blocks are in the window are then indexed again.
    fn discard(&self, table: &Arc<Table>) {
        // The file goes first, since its successor may take its name.
        let is_held = self.contents.borrow().tables.iter().any(|it| Arc::ptr_eq(it, table));
        if is_held {
            let _ = self.disk.remove(table.name());
        }
        self.contents.send_modify(|contents| {
            let Some(place) = contents.tables.iter().position(|it| Arc::ptr_eq(it, table)) else {
                return;
            };
            contents.tables.swap_remove(place);
            table.heights().iter().for_each(|&height| contents.covered.remove(height..=height));
            contents.caught_up_at = None;
        });
    }
}

impl Contents {
    /// Notes that nothing was missing from `seen`. False if a table has been discarded since.
    fn catch_up(&mut self, tip: u64, seen: &RangeInclusiveSet<u64>) -> bool {
        let is_same = self.covered == *seen;
        self.caught_up_at = is_same.then_some(tip);
        is_same
    }

    fn add(&mut self, table: Table) {
        self.covered.extend(table.heights().iter().map(|&height| height..=height));
        self.tables.push(Arc::new(table));
    }
}

/// The chain's tables on `disk`. Those of another, and those that cannot be read, are deleted.
fn open_tables(disk: &dyn Disk, chain: &ChainId) -> Vec<Table> {
    let open = |name: &String| {
        Table::open(disk, name, chain).inspect_err(|_| drop(disk.remove(name))).ok()
    };
    disk.list()
        .unwrap_or_default()
        .iter()
        .filter(|it| Table::is_name(it))
        .filter_map(open)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::{path::Path, pin::pin, sync::mpsc};

    use futures::poll;
    use kestrel_ledger::testing::{Committee, node_key};
    use kestrel_net::Network;

    use super::*;

    /// Returns once it has the runtime's only blocking thread, which it keeps until the result is dropped.
    fn hold_blocking_thread() -> mpsc::Sender<()> {
        let ((held, is_held), (release, is_released)) = (mpsc::channel(), mpsc::channel());
        tokio::task::spawn_blocking(move || held.send(()).map(|()| is_released.recv()));
        is_held.recv().unwrap();
        release
    }

    /// With one table, and a gap above it that the archive has too.
    async fn index_with_a_gap(dir: &Path) -> TransferIndex {
        let mut committee = Committee::new(4, 2000, kestrel_trie::Hash([0; 32]));
        let listen = ([127, 0, 0, 1], 0).into();
        let config =
            kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds: Vec::new() };
        let network = Network::bind(config).unwrap();
        let config = crate::Config {
            dir: dir.join("chain"),
            genesis: committee.genesis().clone(),
            checkpoint: None,
            key: node_key(9),
            keep_blocks: None,
            needed_from: 1,
            trust_dir: None,
            memory: None,
            is_doubted: false,
            accepts_expired: false,
            background: Default::default(),
        };
        let chain = Chain::open(config, network).unwrap();
        for tip in (0..=BLOCKS + 1).map(|_| committee.step()) {
            if tip.height() != BLOCKS as u64 {
                chain.add(tip.block, Some(tip.certificate)).await.unwrap();
            }
        }
        let index = TransferIndex::new(chain, dir.join("index"), 1000);
        while index.step().await.unwrap() {}
        assert!(index.contents.borrow().caught_up_at.is_some());
        index
    }

    #[test]
    fn an_index_that_lost_a_table_while_it_looked_for_gaps_has_not_caught_up() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let dir = tempfile::tempdir().unwrap();
        runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
            let index = index_with_a_gap(dir.path()).await;
            let table = index.contents.borrow().tables[0].clone();
            // A step waits first for its pruning, and then for the archive's word on the gap.
            let mut step = pin!(index.step());
            let held = hold_blocking_thread();
            assert!(poll!(&mut step).is_pending());
            drop(held);
            let held = hold_blocking_thread();
            assert!(poll!(&mut step).is_pending());
            index.discard(&table);
            drop(held);

            let has_more = step.await.unwrap();
            assert_eq!((has_more, index.contents.borrow().caught_up_at), (true, None));
            while index.step().await.unwrap() {}
            let contents = index.contents.borrow();
            assert!(table.heights().iter().all(|height| contents.covered.contains(height)));
            assert!(contents.caught_up_at.is_some());
        });
    }
}
