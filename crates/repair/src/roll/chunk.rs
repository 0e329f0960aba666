//! Rebuilds the holes in one subtree that fits in memory. It blocks.

use std::sync::Arc;

use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, Leaf, NodeId};
use parking_lot::Mutex;

use super::top::Top;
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
    /// The chunk is only a part of it, or has balances that are in doubt. This is its top.
    Part(Top),
}

impl Chunk {
    /// For one that lies in a hole.
    pub fn leaves(mut self) -> Vec<Leaf> {
        sort(&mut self.effects);
        let patches = self.cover.patches(self.cover.position).expect("it is covered");
        for (patch, known) in patches.iter().zip(self.new_accounts.iter().cycle()) {
            let mut known = known.lock();
            self.find_new_accounts(patch, &mut known);
            known.note_spared(patch.position, patch.height);
        }
        rolled(&patches, &self.effects)
    }

    pub fn rebuild(mut self, store: &Store) -> Result<Vec<(NodeId, Rebuilt)>, Error> {
        sort(&mut self.effects);
        let (mut outcomes, mut matching) = (Vec::new(), Vec::new());
        for hole in &self.holes {
            let position = hole.position.max(self.cover.position);
            let patches = self.cover.patches(position).expect("the holes are covered");
            let (mut doubts, mut fee) = (Vec::new(), 0);
            for (patch, known) in patches.iter().zip(self.new_accounts.iter().cycle()) {
                let mut known = known.lock();
                self.find_new_accounts(patch, &mut known);
                let open = patch.position.select(&known.open).iter();
                doubts.extend(open.filter(|doubt| doubt.place.height > patch.height));
                fee = known.fee;
            }
            let leaves = rolled(&patches, &self.effects);
            let subtree = Fragment::from_leaves(position, &leaves).expect("they were cut there");
            let outcome = if subtree.id() == *hole {
                matching.push(subtree);
                Rebuilt::Stored { leaves: leaves.len() }
            } else if position != hole.position || !doubts.is_empty() {
                Rebuilt::Part(Top::of(&subtree, &doubts, fee))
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
