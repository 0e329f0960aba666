//! A payer whose own link is slow.

use std::{sync::Arc, time::Duration};

use kestrel_client::{ApiError, Client, ErrorCode, Payment, Sent, VerifyingClient};
use kestrel_ledger::{Address, Transfer};
use parking_lot::Mutex;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::payers_chain::Wallet;

/// The link recovers after three tries, so that no timeout is waited for.
#[test]
fn a_batch_that_comes_too_slowly_is_sent_in_smaller_ones() {
    let (wallet, late) = (Wallet::new(), Arc::new(Mutex::new(Vec::new())));
    let noted = late.clone();
    let node = wallet.another_node(move |path, body| {
        let (count, mut late) = (body.len() / Transfer::SIZE, noted.lock());
        (path == "/v1/transfers" && count > 4 && late.len() < 3).then(|| {
            late.push(count);
            json!(ApiError::new(ErrorCode::Timeout, "the body came too slowly")).to_string().into()
        })
    });
    let genesis = wallet.founded.genesis();
    let payments = Vec::from_iter((0..8).map(|nonce| {
        let transfer = wallet.key.transfer(genesis.chain_id(), Address([7; 32]), 1, nonce);
        Payment { transfer, unused_at: 1 }
    }));
    let mut client = VerifyingClient::new(Client::new(&node.url).unwrap(), genesis)
        .with_retry_timeout(Duration::from_secs(600));
    let sent = Runtime::new().unwrap().block_on(client.send_all(&payments)).unwrap();
    assert!(sent.iter().all(|it| matches!(it, Sent::Paid(_))), "{sent:?}");
    let late = late.lock();
    assert!(late.len() < 3, "batches of {late:?} came too slowly");
}
