//! Finding out which transfers of some accounts paid for a new one, without following every account.
//!
//! One pass over the blocks lists whom they paid, and a second follows those. If they are too many, the
//! later keys are left to two more passes. All of it blocks.

use std::collections::BTreeMap;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_store::{Error, Version};
use kestrel_trie::Key;

use super::history::History;
use super::search::stored;

pub struct Payees {
    payers: History,
    /// Each with what the store has of it.
    listed: BTreeMap<Key, Option<Account>>,
    theirs: History,
    most: usize,
    first: Key,
    /// The first key that is left for later.
    next: Option<Key>,
}

impl Payees {
    /// For the keys from `first` on. It remembers at `most` so many steps of theirs.
    pub fn new(payers: History, fees: Fees, first: Key, most: usize) -> Self {
        let (listed, theirs) = (BTreeMap::new(), History::narrow(fees));
        Self { payers, listed, theirs, most: most.max(1), first, next: None }
    }

    /// Takes in a block of the first pass.
    pub fn list(&mut self, transfers: &[Transfer]) {
        for transfer in transfers.iter().filter(|it| self.payers.has(&it.from.key())) {
            let key = transfer.to.key();
            if self.first <= key && self.next.is_none_or(|next| key < next) {
                self.listed.insert(key, None);
            }
            if self.listed.len() > self.most {
                self.next = self.listed.pop_last().map(|(key, _)| key);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.listed.is_empty()
    }

    /// Comes between the passes. The second must begin at the height of this `head`.
    pub fn look_up(&mut self, head: &Version) -> Result<(), Error> {
        self.listed.iter_mut().try_for_each(|(key, it)| stored(head, key).map(|now| *it = now))
    }

    /// Takes in a block of the second pass, which goes downwards.
    pub fn follow(&mut self, height: u64, transfers: &[Transfer]) {
        self.theirs.prepend(height, transfers, |key| self.listed.contains_key(key));
        while self.theirs.len() > self.most
            && let Some(&middle) = self.listed.keys().nth(self.listed.len().div_ceil(2))
        {
            self.listed.split_off(&middle);
            self.theirs.retain(|key| *key < middle);
            self.next = Some(middle);
        }
    }

    /// The payers' history with the fees for these accounts, and the first key that is left.
    pub fn charge(mut self) -> (History, Option<Key>) {
        for (key, stored) in self.listed {
            if let Some((payer, height)) = self.theirs.maker_of(&key, stored) {
                self.payers.charge(&payer, height);
            }
        }
        (self.payers, self.next)
    }
}
