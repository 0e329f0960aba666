//! Paying beside a node that answers truly, but takes no transfers or too few.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use kestrel_client::{ApiError, Client, ErrorCode, Nodes, Payment, Sent, VerifyingClient};
use kestrel_ledger::{Address, Transfer};
use serde_json::json;

use crate::{payers_chain::Wallet, proxy::Proxy};

const FRIEND: Address = Address([7; 32]);

fn full() -> Option<Vec<u8>> {
    serde_json::to_vec(&ApiError::new(ErrorCode::MempoolFull, "the mempool is full")).ok()
}

fn payments(wallet: &Wallet, count: u64) -> Vec<Payment> {
    let sign = |nonce| wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 1, nonce);
    (0..count).map(|nonce| Payment { transfer: sign(nonce), unused_at: 1 }).collect()
}

/// The heights at which they are paid, by a client whose time is used up from the start.
fn pay(wallet: &Wallet, nodes: &[&Proxy], payments: &[Payment]) -> Vec<u64> {
    let nodes = Nodes::new(nodes.iter().map(|it| Client::new(&it.url).unwrap())).unwrap();
    let mut client =
        VerifyingClient::new(nodes, wallet.founded.genesis()).with_retry_timeout(Duration::ZERO);
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(client.send_all(payments));
    let height = |sent| match sent {
        Sent::Paid(receipt) => receipt.height,
        other => panic!("{other:?}"),
    };
    sent.unwrap().into_iter().map(height).collect()
}

#[test]
fn a_payment_whose_nonce_is_used_is_settled_though_the_node_has_no_room() {
    let wallet = Wallet::new();
    let payments = payments(&wallet, 1);
    wallet.chain().include(&[payments[0].transfer]);
    let node = wallet.another_node(|path, _| full().filter(|_| path == "/v1/transfers"));
    assert_eq!(pay(&wallet, &[&node], &payments), [2]);
}

/// Each block takes a second, as on a real chain, in which an offer to the other node arrives.
fn unwilling(wallet: &Wallet, reply: fn(usize) -> Option<Vec<u8>>) -> Proxy {
    wallet.chain().refuses = Box::new(|path| {
        std::thread::sleep(Duration::from_secs(path.contains("/accounts/").into()));
        false
    });
    wallet.another_node(move |path, body| {
        reply(body.len() / Transfer::SIZE).filter(|_| path == "/v1/transfers")
    })
}

#[test]
fn a_node_that_drops_a_payment_and_uses_up_its_time_does_not_keep_it_from_the_others() {
    let wallet = Wallet::new();
    let node = unwilling(&wallet, |_| Some(r#"{"accepted":1,"rejected":[]}"#.into()));
    pay(&wallet, &[&node, &wallet.node], &payments(&wallet, 1));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
}

#[test]
fn a_node_that_refuses_every_batch_does_not_hold_a_payroll_to_a_row_a_block() {
    let wallet = Wallet::new();
    let node = unwilling(&wallet, |count| full().filter(|_| count > 1));
    let mut heights = pay(&wallet, &[&node, &wallet.node], &payments(&wallet, 40));
    heights.dedup();
    assert!(heights.len() <= 3, "{heights:?}");
}

#[test]
fn a_payment_is_sent_only_once_while_the_node_says_that_it_holds_it() {
    let wallet = Wallet::new();
    wallet.chain().full_until = 20;
    let (sent, count) = std::sync::mpsc::channel();
    let node = wallet.another_node(move |path, _| {
        (path == "/v1/transfers").then(|| sent.send(()));
        None
    });
    let printed = wallet.shell.ok(&send(&format!("--api {}", node.url)));
    assert!(printed.ends_with("final at 21"), "{printed}");
    assert_eq!(count.try_iter().count(), 1);
}

#[test]
fn a_transfer_is_found_though_one_node_behind_the_url_does_not_know_it() {
    let wallet = Wallet::new();
    let (transfer, knows) = (payments(&wallet, 1)[0].transfer, Arc::new(AtomicBool::new(false)));
    wallet.chain().include(&[transfer]);
    let pool = wallet.another_node(move |path, _| {
        path.strip_prefix("/v1/transfers/")?;
        match knows.swap(true, Ordering::Relaxed) {
            true => Some(r#"{"status":"final","height":2}"#.into()),
            false => serde_json::to_vec(&ApiError::new(ErrorCode::NotFound, "in no block")).ok(),
        }
    });
    wallet.shell.ok(&format!("transfer {} --api {}", transfer.id(), pool.url));
}

fn send(flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount 10 {flags}")
}

#[test]
fn a_payment_reaches_the_one_good_node_of_a_balancer_that_takes_turns() {
    let wallet = Wallet::new();
    let asked = Arc::new(AtomicUsize::new(0));
    let pool = wallet.another_node(move |path, _| {
        if asked.fetch_add(1, Ordering::Relaxed).is_multiple_of(4) {
            return None;
        }
        let accepted = (path == "/v1/transfers").then(|| json!({"accepted": 1, "rejected": []}));
        Some(accepted.unwrap_or(json!(ApiError::not_yet("cut off"))).to_string().into())
    });
    wallet.shell.ok(&send(&format!("--api {}", pool.url)));
}

/// The node that haproxy's `balance uri` picks of two.
fn haproxy(path: &str) -> u32 {
    let path = path.bytes().take_while(|it| *it != b'?');
    path.fold(0_u32, |hash, it| hash.wrapping_mul(65_599).wrapping_add(it.into())) % 2
}

/// A known issue: such a balancer gives each query for one account to the same node.
#[test]
#[should_panic(expected = "cut off")]
fn a_payment_gets_past_a_node_to_which_haproxy_gives_the_path_of_its_account() {
    let wallet = Wallet::new();
    let bad = haproxy(&format!("/v1/accounts/{}", wallet.key.address().to_hex()));
    let refusal = serde_json::to_vec(&ApiError::not_yet("cut off")).ok();
    let pool = wallet.another_node(move |path, _| {
        refusal.clone().filter(|_| path.contains("/accounts/") && haproxy(path) == bad)
    });
    wallet.shell.ok(&send(&format!("--api {}", pool.url)));
}
