//! Known issues: `send --once` beside nodes that cannot show it the blocks that it needs.

use kestrel_client::{ApiError, ErrorCode};
use kestrel_ledger::Address;
use serde_json::json;

use crate::payers_chain::Wallet;

const FRIEND: Address = Address([7; 32]);

fn pay(wallet: &Wallet, flags: &str) {
    wallet.shell.ok(&format!("send --key my.key --to {FRIEND} --amount 10 --once invoice {flags}"));
}

/// Takes up an open payment of 10 once the key has paid these `amounts`, one in each block from 2 on. The last of those is gone.
fn pay_after(amounts: &[u64]) {
    let wallet = Wallet::new();
    let chain = wallet.founded.genesis().chain_id();
    let sign = |amount, nonce| wallet.key.transfer(chain, FRIEND, amount, nonce);
    wallet.shell.write("invoice", json!({"transfer": sign(10, 0), "unused_at": 1}).to_string());
    (0..).zip(amounts).for_each(|(nonce, amount)| wallet.chain().include(&[sign(*amount, nonce)]));
    let last = format!("/v1/blocks/{}/", wallet.chain().height());
    wallet.chain().step();
    let gone = json!(ApiError::new(ErrorCode::Gone, "it was dropped")).to_string();
    let node =
        wallet.another_node(move |path, _| path.starts_with(&last).then(|| gone.clone().into()));
    pay(&wallet, &format!("--api {}", node.url));
}

#[test]
#[should_panic(expected = "the nodes have dropped the blocks")]
fn a_payment_is_settled_though_its_block_is_gone() {
    pay_after(&[10]);
}

#[test]
#[should_panic(expected = "the nodes have dropped the blocks")]
fn a_payment_that_lost_its_nonce_is_made_though_a_later_block_of_its_key_is_gone() {
    pay_after(&[11, 12]);
}
