//! Rebuilds the holes in one subtree that fits in memory. It blocks.

use std::sync::Arc;

use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, Fringe, Leaf, NodeId};
use parking_lot::Mutex;

use crate::cover::{Cover, Patch};
use crate::effects::fees::NewAccounts;
use crate::effects::sum::{Effect, account, rolled, sort};

pub(super) struct Chunk {
    /// It has every key of the holes that lies in it.
    pub cover: Cover,
    pub effects: Vec<Effect>,
    /// Those in it, or the one that it lies in.
    pub holes: Vec<NodeId>,
    /// `None` on a chain without an account fee.
    pub new_accounts: Option<Arc<Mutex<NewAccounts>>>,
}

/// What became of a hole.
pub(super) enum Rebuilt {
    Stored {
        leaves: usize,
    },
    Mismatch,
    /// The chunk is only a part of it, and has this top.
    Part(Top),
}

/// The tops of chunks. A lone leaf is kept as such, since it moves up if it has no neighbour.
#[derive(Default)]
pub(super) struct Top {
    leaves: Vec<Leaf>,
    stubs: Vec<NodeId>,
}

impl Top {
    fn of(chunk: &Fragment) -> Self {
        match chunk.leaves() {
            leaves @ ([] | [_]) => Self { leaves: leaves.to_vec(), stubs: Vec::new() },
            _ => Self { leaves: Vec::new(), stubs: vec![chunk.id()] },
        }
    }

    /// They must come in key order.
    pub fn append(&mut self, next: Self) {
        self.leaves.extend(next.leaves);
        self.stubs.extend(next.stubs);
    }

    /// Stores it if it is the top of `hole`, and says whether it is.
    pub fn store(&self, store: &Store, hole: NodeId) -> Result<bool, Error> {
        let fringe = Fringe { leaves: &self.leaves, stubs: &self.stubs };
        let top = Fragment::from_fringe(hole.position, fringe).filter(|top| top.id() == hole);
        top.map_or(Ok(false), |top| store.import(&[top]).map(|()| true))
    }
}

impl Chunk {
    pub fn rebuild(mut self, store: &Store) -> Result<Vec<(NodeId, Rebuilt)>, Error> {
        sort(&mut self.effects);
        let (mut outcomes, mut matching) = (Vec::new(), Vec::new());
        for hole in &self.holes {
            let position = hole.position.max(self.cover.position);
            let patches = self.cover.patches(position).expect("the holes are covered");
            if let Some(known) = &self.new_accounts {
                patches.iter().for_each(|patch| self.find_new_accounts(patch, &mut known.lock()));
            }
            let leaves = rolled(&patches, &self.effects);
            let subtree = Fragment::from_leaves(position, &leaves).expect("they were cut there");
            let outcome = if position != hole.position {
                Rebuilt::Part(Top::of(&subtree))
            } else if subtree.id() == *hole {
                matching.push(subtree);
                Rebuilt::Stored { leaves: leaves.len() }
            } else {
                Rebuilt::Mismatch
            };
            outcomes.push((*hole, outcome));
        }
        if !matching.is_empty() {
            store.import(&matching)?;
        }
        Ok(outcomes)
    }

    fn find_new_accounts(&self, patch: &Patch<'_>, known: &mut NewAccounts) {
        for effects in patch.position.select(&self.effects).chunk_by(|a, b| a.key == b.key) {
            let at = patch.leaves.binary_search_by_key(&effects[0].key, |leaf| leaf.key);
            let held = at.ok().map(|at| account(&patch.leaves[at]));
            known.learn(effects, patch.height, held);
        }
    }
}
