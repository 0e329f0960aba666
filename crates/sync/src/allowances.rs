//! How many keys a node that is not complete asks of its peers for queries, and for whom.

use std::net::IpAddr;

use kestrel_limit::Allowance;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::params::queries::{COLD_BURST, LONG_LIST, SHORT_LIST};

/// The address for which a query is made, or `None` for the node's own.
pub type Asker = Option<IpAddr>;

/// Each kind of query has its own, so that a flood of one kind cannot stop another.
pub(crate) struct Allowances {
    /// For [`Queries`](crate::Queries) and short lists.
    pub few: ColdKeys,
    pub lists: ColdKeys,
    pub samples: ColdKeys,
}

impl Allowances {
    pub fn new(keys_a_second: u32) -> Self {
        let for_pieces_of =
            |keys| ColdKeys(Allowance::per_second(keys_a_second, COLD_BURST, keys).into());
        let [few, lists, samples] = [SHORT_LIST, LONG_LIST, LONG_LIST].map(for_pieces_of);
        Self { few, lists, samples }
    }

    pub fn for_list(&self, keys: usize) -> &ColdKeys {
        if keys <= SHORT_LIST { &self.few } else { &self.lists }
    }
}

/// A rate of keys that askers share.
pub(crate) struct ColdKeys(Mutex<Allowance<Asker>>);

impl ColdKeys {
    pub fn take(&self, asker: Asker, keys: usize) -> bool {
        self.0.lock().take(Instant::now().into_std(), asker, keys)
    }

    pub fn refund(&self, asker: Asker, keys: usize) {
        self.0.lock().refund(Instant::now().into_std(), asker, keys);
    }
}
