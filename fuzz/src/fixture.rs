//! A small state and a short chain, from which the seeds are made.

use std::sync::LazyLock;

use kestrel_ledger::{
    Account, Action, Change, Genesis, Governance, Switch, Tip, Transfer,
    testing::{Committee, account_key, candidate, governor_key},
};
use kestrel_store::{Config, MemoryDisk, Store};
use kestrel_trie::{Fragment, Key, Leaf, Position};

/// Enough for several cells of the store.
const ACCOUNTS: usize = 66;

pub static STATE: LazyLock<Fragment> = LazyLock::new(|| {
    let value = Account { balance: 1000, nonce: 0 }.to_value();
    let leaf = |index| Leaf { key: account_key(index).address().key(), value };
    Fragment::from_leaves(Position::ROOT, &Vec::from_iter((0..ACCOUNTS).map(leaf))).unwrap()
});

/// Two keys of the state, and one that it lacks.
pub fn keys() -> Vec<Key> {
    vec![STATE.leaves()[0].key, STATE.leaves()[9].key, Key([0xee; 32])]
}

pub fn proof() -> Fragment {
    STATE.prove(Position::ROOT, &keys()).unwrap()
}

pub const STORE: Config =
    Config { retain: 2, memory_bytes: 1 << 20, page_cache_bytes: 0, file_bytes: 4 << 10 };

pub fn store(disk: MemoryDisk) -> Store {
    let store = Store::open_on(disk, STORE).unwrap();
    store.load(STATE.leaves().iter().copied()).unwrap();
    store
}

pub struct Chain {
    pub genesis: Genesis,
    pub transfers: Vec<Transfer>,
    pub changes: Vec<Change>,
    /// From height 1: a block of transfers, one that brings a change of each kind and ends its
    /// epoch, and one that the next set signs.
    pub tips: [Tip; 3],
}

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let mut committee = Committee::new(4, 3, STATE.hash());
    let genesis = committee.genesis().clone();
    let pay =
        |nonce| account_key(0).transfer(genesis.chain_id(), account_key(1).address(), 5, nonce);
    let transfers = vec![pay(0), pay(1)];

    let actions = [
        Action::Add(candidate(4)),
        Action::Remove(candidate(0).validator.mesh_key),
        Action::Move {
            mesh_key: candidate(1).validator.mesh_key,
            mesh_address: "[fd00::7]:9001".parse().unwrap(),
            state_address: "node.example.org:9002".parse().unwrap(),
        },
        Action::Replace { old: candidate(2).validator.mesh_key, new: candidate(5) },
        Action::Governors(Governance { threshold: 1, keys: vec![governor_key(3).address()] }),
        Action::Switch(Switch { protocol: 2, epoch: 9 }),
    ];
    let changes = committee.changes(actions);
    let tips = [
        committee.extend(STATE.hash(), transfers.clone(), Vec::new()),
        committee.extend(STATE.hash(), Vec::new(), changes.clone()),
        committee.step(),
    ];
    Chain { genesis, transfers, changes, tips }
});

pub fn of_tips<T>(make: impl Fn(&Tip) -> T) -> Vec<T> {
    CHAIN.tips.iter().map(make).collect()
}
