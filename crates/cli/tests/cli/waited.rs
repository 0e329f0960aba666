//! Settling a payment that waited so long that the nodes have dropped the first blocks after it.

use std::time::Duration;

use kestrel_client::{
    AccountAnswer, ApiError, Client, Error, ErrorCode, Headers, Nodes, Payment, Receipt,
    TransferFate, VerifyingClient,
};
use kestrel_ledger::{
    Account, Address, Block, FinalProof, ProvenBlock, Tip, Wire,
    testing::{Committee, account_key},
};
use kestrel_trie::{Hash, Leaf};
use serde_json::{json, to_vec};

use crate::proxy::{Proxy, poll};

/// The oldest block that the nodes keep.
const OLDEST: u64 = 3;
/// The block that uses the payment's nonce.
const USED_AT: u64 = 4;
/// More blocks than `kestrel send` reads for an earlier command's payment.
const MANY: u64 = 300;

/// Sends a payment of 10 that was prepared at height 0, through nodes that each name one of `named`
/// as its block. Its nonce has gone to a payment of `paid`, and the chain has reached `newest`.
fn send(paid: u64, newest: u64, named: &[Option<u64>]) -> Result<Receipt, Error> {
    let (key, sender) = (account_key(0), Account { balance: 90, nonce: 1 });
    let leaf = Leaf { key: key.address().key(), value: sender.to_value() };
    let (root, mut chain) = (Hash::of_leaf(&leaf), Committee::new(4, 1000, Hash::EMPTY));
    let (genesis, id) = (chain.genesis().clone(), *chain.genesis().chain_id());
    let pay = |amount| key.transfer(genesis.chain_id(), Address([7; 32]), amount, 0);
    let transfers = |height| Vec::from_iter((height == USED_AT).then(|| pay(paid)));
    let tips = Vec::from_iter((1..=newest).map(|it| chain.extend(root, transfers(it), Vec::new())));

    let mut account = json!(AccountAnswer::new(newest, root, Some(sender)));
    let path = format!("40{}02{}", hex::encode(leaf.key.0), hex::encode(leaf.value.as_bytes()));
    let Tip { block, certificate, .. } = tips.last().unwrap();
    account["proof"] =
        json!({"path": path, "headers": [block.header()], "certificate": certificate});
    let proven = |Tip { block, certificate, .. }: Tip| {
        let proof = FinalProof { headers: vec![block.header().clone()], certificate };
        ProvenBlock { proof, block: Block::clone(&block) }.to_bytes()
    };
    let headers = Vec::from_iter(tips.iter().map(|it| it.block.header().clone()));
    let blocks = Vec::from_iter(tips.into_iter().map(proven));

    let node = |&named: &Option<u64>| {
        let (account, blocks, headers) = (account.clone(), blocks.clone(), headers.clone());
        Proxy::inventing(move |path| match Vec::from_iter(path.split('/'))[2..] {
            ["accounts", _] => to_vec(&account).ok(),
            ["transfers"] => to_vec(&json!({"accepted": 1, "rejected": []})).ok(),
            ["transfers", _] => to_vec(&TransferFate::Final { height: named? }).ok(),
            ["blocks", height, _] => match height.parse().ok()? {
                height @ OLDEST.. => Some(blocks[height as usize - 1].clone()),
                _ => to_vec(&ApiError::new(ErrorCode::Gone, "it was dropped")).ok(),
            },
            ["headers", range] => {
                let (top, bottom) = range.split_once("?down_to=")?;
                let page = Headers::page(top.parse().ok()?, bottom.parse().ok()?).rev();
                let headers = page.map(|it| headers[it as usize - 1].clone()).collect();
                to_vec(&Headers { headers }).ok()
            }
            _ => poll(path, &id, newest),
        })
    };
    let nodes = Vec::from_iter(named.iter().map(node));
    let patience = Duration::from_secs(120);
    let clients = nodes.iter().map(|it| Client::new(&it.url).unwrap().with_timeout(patience));
    let mut client = VerifyingClient::new(Nodes::new(clients).unwrap(), &genesis);
    let payment = Payment { transfer: pay(10), unused_at: 0 };
    tokio::runtime::Runtime::new().unwrap().block_on(client.send(&payment))
}

#[test]
fn one_node_that_names_the_block_of_a_payment_is_enough() {
    for lie in [None, Some(1), Some(OLDEST)] {
        // In both orders, since a slow answer changes which node is asked first.
        for named in [[lie, Some(USED_AT)], [Some(USED_AT), lie]] {
            assert_eq!(send(10, MANY, &named).unwrap().height, USED_AT, "{named:?}");
        }
    }
}

#[test]
fn a_recent_block_settles_a_payment_though_no_node_names_it() {
    assert_eq!(send(10, 6, &[None]).unwrap().height, USED_AT);
    assert!(matches!(send(11, 6, &[None]), Err(Error::Conflict { height: USED_AT, .. })));
}

/// No node can name the block of a rival.
#[test]
fn a_rival_is_found_in_any_block_that_is_kept() {
    let sent = send(11, MANY, &[None]);
    assert!(matches!(sent, Err(Error::Conflict { .. })), "the rival was not found: {sent:?}");
}
