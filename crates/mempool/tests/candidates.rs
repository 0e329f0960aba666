//! What a proposer is offered.

#![allow(clippy::unwrap_used, reason = "a test")]

use std::sync::Arc;

use kestrel_ledger::{
    Block,
    testing::{Committee, account_key},
};
use kestrel_mempool::{Config, Mempool};
use kestrel_trie::Hash;

#[tokio::test]
async fn transfers_in_a_pending_parent_take_no_place_in_its_child() {
    let chain = Committee::new(4, 60, Hash::EMPTY);
    let genesis = chain.genesis();
    let pay = |n| account_key(n).transfer(genesis.chain_id(), account_key(0).address(), 1, 0);
    let transfers: Vec<_> = (1..=30).map(pay).collect();
    let mempool = Mempool::new(genesis, Config::default());
    mempool.submit(transfers.clone()).await.unwrap();

    let parent = Block::seal(genesis.block().header().clone(), mempool.candidates(10));
    assert_eq!(parent.records(), &transfers[..10]);
    let draft = mempool.draft(&[Arc::new(parent)]);
    assert_eq!(draft.take(10), transfers[10..20]);
    assert_eq!(draft.take(99), transfers[20..]);
}
