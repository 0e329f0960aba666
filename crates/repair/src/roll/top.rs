//! The top of a hole: the hashes of its parts, and the accounts whose balances are in doubt. It blocks.

use kestrel_ledger::Account;
use kestrel_store::{Error, Store};
use kestrel_trie::{Fragment, Fringe, Key, Leaf, NodeId};

use crate::effects::fees::Doubt;
use crate::effects::sum::account;
use crate::params::MOST_GUESSED_NODES;

/// The tops of chunks. A lone leaf is kept as such, since it moves up if it has no neighbour.
#[derive(Default)]
pub(super) struct Top {
    leaves: Vec<Leaf>,
    stubs: Vec<NodeId>,
    corrections: Vec<Correction>,
}

/// A balance may have to change by `amount`, up to so many `times`.
#[derive(Clone, Copy)]
struct Correction {
    key: Key,
    amount: i128,
    times: usize,
}

impl Top {
    /// The `doubts` are in order, and their senders are in the `chunk`.
    pub fn of(chunk: &Fragment, doubts: &[Doubt], fee: u64) -> Self {
        let alike = doubts.chunk_by(|a, b| (a.sender, a.has_paid) == (b.sender, b.has_paid));
        let corrections = Vec::from_iter(alike.map(|alike| Correction {
            key: alike[0].sender,
            amount: if alike[0].has_paid { fee.into() } else { -i128::from(fee) },
            times: alike.len(),
        }));
        let mut keys = Vec::from_iter(corrections.iter().map(|it| it.key));
        keys.dedup();
        let (leaves, stubs) = match chunk.leaves() {
            leaves @ ([] | [_]) => (leaves.to_vec(), Vec::new()),
            _ if keys.is_empty() => (Vec::new(), vec![chunk.id()]),
            _ => {
                let paths = chunk.prove(chunk.position(), &keys).expect("the chunk is whole");
                (paths.leaves().to_vec(), paths.stubs())
            }
        };
        Self { leaves, stubs, corrections }
    }

    /// That of a chunk of which only the hash is known.
    pub fn stub(chunk: NodeId) -> Self {
        Self { stubs: vec![chunk], ..Self::default() }
    }

    /// They must come in key order.
    pub fn append(&mut self, next: Self) {
        self.leaves.extend(next.leaves);
        self.stubs.extend(next.stubs);
        self.corrections.extend(next.corrections);
    }

    /// Stores it if it is the top of `hole`, with as few corrections as it takes, and says whether it is.
    pub fn store(mut self, store: &Store, hole: NodeId) -> Result<bool, Error> {
        let most = self.corrections.iter().map(|it| it.times).sum();
        let mut tries = 1 + MOST_GUESSED_NODES / (1 + self.leaves.len() + self.stubs.len());
        let top = (0..=most).find_map(|count| self.corrected(hole, 0, count, &mut tries));
        top.map_or(Ok(false), |top| store.import(&[top]).map(|()| true))
    }

    /// The top of `hole`, if `count` of the corrections from the `first` on lead to it.
    fn corrected(
        &mut self,
        hole: NodeId,
        first: usize,
        count: usize,
        tries: &mut usize,
    ) -> Option<Fragment> {
        *tries = tries.checked_sub(1)?;
        if count == 0 {
            let fringe = Fringe { leaves: &self.leaves, stubs: &self.stubs };
            return Fragment::from_fringe(hole.position, fringe).filter(|top| top.id() == hole);
        }
        (first..self.corrections.len()).find_map(|index| {
            let Correction { key, amount, times } = self.corrections[index];
            let at = self.leaves.binary_search_by_key(&key, |leaf| leaf.key).ok()?;
            let old = account(&self.leaves[at]);
            (1..=times.min(count)).find_map(|made| {
                let balance = (i128::from(old.balance) + amount * made as i128) as u64;
                self.leaves[at].value = Account { balance, ..old }.to_value();
                let top = self.corrected(hole, index + 1, count - made, tries);
                self.leaves[at].value = old.to_value();
                top
            })
        })
    }
}
