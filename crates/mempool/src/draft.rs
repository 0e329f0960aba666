//! The block that a leader is building, slice by slice.

use std::sync::Arc;

use foldhash::HashSet;
use kestrel_ledger::{Block, Transfer};
use kestrel_trie::Fragment;

use crate::{Mempool, select::Selection};

/// One turn's use of the pool. Its methods block.
pub struct Draft {
    mempool: Mempool,
    pending: Vec<Arc<Block>>,
    taken: HashSet<kestrel_ledger::TransferId>,
    selection: Selection,
    chosen: Vec<Transfer>,
}

impl Mempool {
    /// Begins a child of the `pending` blocks, which are those that are not final yet.
    pub fn draft(&self, pending: &[Arc<Block>]) -> Draft {
        Draft {
            mempool: self.clone(),
            pending: pending.to_vec(),
            taken: HashSet::default(),
            selection: Selection::new(self.fees()),
            chosen: Vec::new(),
        }
    }
}

impl Draft {
    /// The next candidates, `most` at most. They include what has arrived since the last call.
    pub fn take(&mut self, most: usize) -> Vec<Transfer> {
        let all = self.mempool.candidates_after(&self.pending, self.taken.len() + most);
        all.into_iter().filter(|it| self.taken.insert(it.id())).take(most).collect()
    }

    /// Those of `candidates` that apply to `parent` after all that was selected before.
    pub fn select(&mut self, candidates: &[Transfer], parent: &Fragment) -> Vec<Transfer> {
        let chosen = self.selection.select(candidates, parent);
        self.chosen.extend(&chosen);
        chosen
    }

    /// Ends the turn.
    pub fn finish(self) {
        self.mempool.on_selected(self.taken.len().max(self.chosen.len()), &self.chosen);
    }
}
