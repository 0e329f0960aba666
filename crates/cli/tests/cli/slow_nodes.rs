//! Reads that must get on though a node, a link or a clock is slow.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_client::{
    AccountAnswer, AccountsQuery, ApiError, Client, ErrorCode, ErrorKind, Holding, MAX_ADDRESSES,
    Nodes, VerifyingClient,
};
use kestrel_ledger::{
    Account, Action, Address, Block, FinalProof, ProvenBlock, Tip, Trust, Trusting, Wire,
    testing::{Committee, account_key, candidate},
    unix_ms,
};
use kestrel_trie::{Hash, Leaf};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{payers_chain::Wallet, proxy::Proxy};

const CUSTOMER: Address = Address([7; 32]);

fn run<T>(call: impl Future<Output = T>) -> T {
    Runtime::new().unwrap().block_on(call)
}

fn nodes(proxies: &[&Proxy]) -> Nodes {
    Nodes::new(proxies.iter().map(|it| Client::new(&it.url).unwrap())).unwrap()
}

fn refusal(code: ErrorCode) -> Option<Vec<u8>> {
    serde_json::to_vec(&ApiError::new(code, "no")).ok()
}

/// What a node with these blocks, from height 1 on, says of them. It gives up to `most` handovers at a time.
fn history(tips: &[Tip], path: &str, most: usize) -> Option<Vec<u8>> {
    let number = |word: &str| word.parse::<usize>().ok();
    let reply = match Vec::from_iter(path.split(['/', '?', '=']).skip(2))[..] {
        ["handovers", _, from] => {
            let (from, all) = (number(from)? as u64, tips.iter().filter_map(Tip::handover));
            json!({"handovers": Vec::from_iter(all.filter(|it| it.epoch() >= from).take(most))})
        }
        ["headers", top, _, bottom] => {
            let page = tips[number(bottom)? - 1..number(top)?].iter().rev();
            json!({"headers": Vec::from_iter(page.map(|it| it.block.header()))})
        }
        ["blocks", height, ..] => {
            let Tip { block, certificate, .. } = tips.get(number(height)? - 1)?.clone();
            let proof = FinalProof { headers: vec![block.header().clone()], certificate };
            return Some(ProvenBlock { proof, block: Block::clone(&block) }.to_bytes());
        }
        _ => return None,
    };
    Some(reply.to_string().into())
}

/// The only leaf of a state in which the customer has so much.
fn leaf(balance: u64) -> Leaf {
    Leaf { key: CUSTOMER.key(), value: Account { balance, nonce: 0 }.to_value() }
}

/// An answer for `addresses`, and one for a stranger, where the customer's balance is the height.
fn accounts(tip: &Tip, addresses: &[Address]) -> Option<Vec<u8>> {
    let (held, leaf) = (Account { balance: tip.height(), nonce: 0 }, leaf(tip.height()));
    let mut answer: Value = json!(AccountAnswer::new(tip.height(), Hash::of_leaf(&leaf), None));
    let path = format!("40{}02{}", hex::encode(leaf.key.0), hex::encode(leaf.value.as_bytes()));
    answer["proof"] =
        json!({"path": path, "headers": [tip.block.header()], "certificate": tip.certificate});
    let holding = |it: &Address| json!(Holding::from((*it == CUSTOMER).then_some(held)));
    answer["accounts"] = addresses.iter().map(holding).collect();
    Some(answer.to_string().into())
}

#[test]
fn a_node_that_drips_handovers_is_left_for_another() {
    let mut chain = Committee::new(4, 2, Hash::EMPTY);
    let tips = Vec::from_iter((4..14).flat_map(|newcomer| {
        let change = chain.change(Action::Add(candidate(newcomer)));
        [chain.extend(Hash::EMPTY, Vec::new(), vec![change]), chain.step()]
    }));
    let (same, asked) = (tips.clone(), Arc::new(AtomicUsize::new(0)));
    let dripping = Proxy::inventing(move |path| {
        std::thread::sleep(Duration::from_secs(path.contains("handovers").into()));
        history(&same, path, 1)
    });
    let counted = asked.clone();
    let honest = Proxy::inventing(move |path| {
        counted.fetch_add(path.contains("handovers").into(), Relaxed);
        history(&tips, path, usize::MAX)
    });
    // The end of a turn is no failure, so it needs no time for retries.
    let mut client = VerifyingClient::new(nodes(&[&dripping, &honest]), chain.genesis())
        .accept_stale()
        .with_retry_timeout(Duration::ZERO);
    run(client.block(20)).unwrap();
    assert!(asked.load(Relaxed) > 0, "it waited for each handover of the first node");
}

#[test]
fn a_watch_that_is_a_trusting_period_behind_goes_on_by_the_headers_and_takes_no_forgery() {
    let trusting = Trusting { period_s: 86_400, since_ms: 0 };
    let mut chain = Committee::new(4, 3, Hash::EMPTY).with_trusting(trusting);
    let forged = chain.clone().extend(Hash([1; 32]), Vec::new(), Vec::new());
    let (first, change) = (chain.step(), chain.change(Action::Add(candidate(4))));
    let tips = [first, chain.extend(Hash::EMPTY, Vec::new(), vec![change]), chain.step()];
    let mut outlived = Trust::new(chain.genesis());
    outlived.advance(&tips[1].handover().unwrap()).unwrap();
    outlived.vouch(unix_ms());
    for trust in [Trust::pinned(chain.genesis(), &outlived.checkpoint()).unwrap(), outlived] {
        let read = |shown: &Tip| {
            let (tips, shown) = (tips.clone(), [shown.clone()]);
            let node = Proxy::inventing(move |path| {
                history(if path.contains("blocks/1/") { &shown } else { &tips }, path, 1)
            });
            let mut watch = VerifyingClient::trusting(nodes(&[&node]), trust.clone())
                .accept_stale()
                .watch([], 1);
            run(watch.next()).map(|it| (it.hash, watch.checkpoint())).map_err(|it| it.kind())
        };
        assert_eq!(read(&tips[0]), Ok((tips[0].block.digest(), trust.checkpoint())));
        assert_eq!([read(&forged), read(&tips[2])], [Err(ErrorKind::Lie), Err(ErrorKind::Lie)]);
    }
}

#[test]
fn a_list_that_comes_too_slowly_is_asked_for_in_shorter_ones() {
    let mut chain = Committee::new(4, 9, Hash::EMPTY);
    let tip = chain.extend(Hash::of_leaf(&leaf(1)), Vec::new(), Vec::new());
    let node = Proxy::answering(move |_, body| {
        let AccountsQuery { addresses, .. } = serde_json::from_slice(body).ok()?;
        if addresses.len() > 99 { refusal(ErrorCode::Timeout) } else { accounts(&tip, &addresses) }
    });
    let mut client = VerifyingClient::new(nodes(&[&node]), chain.genesis()).accept_stale();
    assert_eq!(run(client.accounts_at(&[CUSTOMER; 1000], 1)).unwrap().len(), 1000);
}

#[test]
fn a_list_is_read_though_one_node_behind_the_url_has_dropped_its_height() {
    let (mut chain, asked) = (Committee::new(4, 9, Hash::EMPTY), Arc::new(AtomicUsize::new(0)));
    let tip = chain.extend(Hash::of_leaf(&leaf(1)), Vec::new(), Vec::new());
    let pool = Proxy::inventing(move |_| match asked.fetch_add(1, Relaxed) {
        0 => refusal(ErrorCode::Gone),
        _ => accounts(&tip, &[CUSTOMER]),
    });
    let pool_client = Client::new(&pool.url).unwrap().with_timeout(Duration::from_secs(600));
    run(VerifyingClient::new(pool_client, chain.genesis())
        .accept_stale()
        .accounts_at(&[CUSTOMER], 1))
    .unwrap();
}

#[test]
fn a_list_that_outlasts_its_height_is_finished_at_a_later_one() {
    read_a_long_list(&[]);
}

#[test]
fn a_list_that_outlasts_its_height_is_finished_beside_a_node_that_never_answers() {
    read_a_long_list(&[&Proxy::inventing(|_| refusal(ErrorCode::NotYetAvailable))]);
}

fn read_a_long_list(others: &[&Proxy]) {
    let (mut chain, payer) = (Committee::new(4, 9, Hash::EMPTY), account_key(0));
    let tips = Vec::from_iter((1..=4).map(|height| {
        let deposit = payer.transfer(chain.genesis().chain_id(), CUSTOMER, 1, height - 1);
        chain.extend(Hash::of_leaf(&leaf(height)), vec![deposit], Vec::new())
    }));
    // It keeps each height for one list.
    let lists = Arc::new(AtomicUsize::new(0));
    let node = Proxy::answering(move |path, body| {
        let newest = &tips[lists.load(Relaxed)];
        match serde_json::from_slice::<AccountsQuery>(body) {
            Ok(list) if list.height != Some(newest.height()) => refusal(ErrorCode::Gone),
            Ok(list) => accounts(&tips[lists.fetch_add(1, Relaxed)], &list.addresses),
            Err(_) if path.contains("accounts") => accounts(newest, &[]),
            Err(_) => history(&tips, path, 0),
        }
    });
    let mut addresses = vec![Address([8; 32]); 2 * MAX_ADDRESSES + 9];
    addresses[1] = CUSTOMER;
    let mut client = VerifyingClient::new(nodes(&[&[&node], others].concat()), chain.genesis());
    let all = run(client.accounts(&addresses)).unwrap();
    assert!(all.iter().all(|it| (it.height, it.state_root) == (3, Hash::of_leaf(&leaf(3)))));
    let balances = addresses.iter().map(|it| (*it == CUSTOMER).then_some(3));
    assert!(all.iter().map(|it| it.account.map(|it| it.balance)).eq(balances));
}

#[test]
fn an_old_block_is_linked_though_every_other_request_goes_to_a_node_that_is_cut_off() {
    let mut chain = Committee::new(4, 4, Hash::EMPTY);
    let change = chain.change(Action::Add(candidate(4)));
    let tips = [
        chain.extend(Hash::EMPTY, Vec::new(), vec![change]),
        chain.step(),
        chain.step(),
        chain.step(),
    ];
    let (asked, first) = (Arc::new(AtomicUsize::new(0)), tips[0].block.digest());
    let pool = Proxy::inventing(move |path| match asked.fetch_add(1, Relaxed) % 2 {
        0 => history(&tips, path, 9),
        _ => refusal(ErrorCode::NotYetAvailable),
    });
    let mut client = VerifyingClient::new(nodes(&[&pool]), chain.genesis()).accept_stale();
    run(async {
        client.block(4).await.unwrap();
        assert_eq!(client.block(1).await.unwrap().digest(), first);
    });
}

#[test]
fn a_connection_to_a_node_that_is_cut_off_is_given_up_after_three_requests() {
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let wallet = Wallet::new();
    let cut_off = |_: &str| {
        ASKED.fetch_add(1, Relaxed);
        Some(r#"{"code":"not_yet_available","message":"cut off","retryable":true}"#)
    };
    let pool = Proxy::balancing(cut_off, &wallet.node.url);
    let client = VerifyingClient::new(nodes(&[&pool]), wallet.founded.genesis());
    run(client.with_retry_timeout(Duration::from_mins(5)).account(&wallet.key.address())).unwrap();
    assert_eq!(ASKED.load(Relaxed), 4);
}

#[test]
fn a_client_that_waits_for_each_answer_keeps_its_connection() {
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let early = r#"{"code":"not_yet_available","message":"too early","retryable":true}"#;
    let other = Proxy::inventing(|_| None);
    let pool =
        Proxy::balancing(move |_| Some([early, ""][ASKED.fetch_add(1, Relaxed) % 2]), &other.url);
    let client = Client::new(&pool.url).unwrap();
    run(async {
        for _ in 0..9 {
            client.ready().await.unwrap_err();
            client.ready().await.unwrap();
        }
    });
}

/// All these blocks are dated long ago.
#[test]
fn a_node_is_blamed_for_an_old_answer_only_if_another_has_a_newer_one() {
    let mut chain = Committee::new(4, 999, Hash::EMPTY);
    let mut at = |height| chain.extend(Hash::of_leaf(&leaf(height)), Vec::new(), Vec::new());
    let tips = Vec::from_iter((1..=120).map(&mut at));
    let [stuck, honest] = [tips[0].clone(), tips[119].clone()]
        .map(|tip| Proxy::inventing(move |_| accounts(&tip, &[])));
    let blamed = Arc::new(Mutex::new(Vec::new()));
    let noted = blamed.clone();
    let nodes = nodes(&[&stuck, &honest]).on_fault(move |url, _| noted.lock().push(url.to_owned()));
    run(VerifyingClient::new(nodes, chain.genesis()).account(&Address([8; 32]))).unwrap();
    assert_eq!(*blamed.lock(), [&*stuck.url]);
}

#[test]
fn a_command_goes_on_though_a_balancer_fails_its_first_requests() {
    let (wallet, asked) = (Wallet::new(), Arc::new(AtomicUsize::new(0)));
    let pool = wallet.another_node(move |_, _| {
        refusal(ErrorCode::Busy).filter(|_| asked.fetch_add(1, Relaxed) < 6)
    });
    let watch = format!("watch {CUSTOMER} --from-height 1 --to-height 1");
    wallet.shell.ok(&format!("{watch} --api {}", pool.url));
}
