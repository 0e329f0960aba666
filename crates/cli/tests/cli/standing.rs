//! `kestrel send` takes a saved block for abandoned, or for standing, only on proof.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use kestrel_client::{
    ApiError, Client, Error, ErrorCode, Nodes, Payment, Receipt, Sent, VerifyingClient,
};
use kestrel_ledger::Address;
use serde_json::{Value, json};

use crate::{
    payers_chain::Wallet,
    proxy::{Proxy, plain},
};

const FRIEND: Address = Address([7; 32]);

fn send(flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount 10 {flags}")
}

/// Block 2 is replaced by one in which a copy of the key pays 11, and the chain goes on.
fn replace_the_payment(wallet: &Wallet) {
    let rival = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 11, 0);
    let mut chain = wallet.chain();
    chain.abandon_above(1);
    chain.include(&[rival]);
    chain.step();
}

#[test]
fn a_final_block_that_is_hidden_is_not_taken_for_abandoned() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let (paid, reveal) = (wallet.shell.read("invoice"), wallet.chain().hide_above(1));
    for flags in ["--no-wait", "--once invoice"] {
        wallet.shell.fails(&send(flags), "chain ends below block 2");
    }
    assert_eq!(wallet.shell.read("invoice"), paid);
    reveal(&mut wallet.chain());
    assert!(wallet.shell.ok(&send("")).contains("nonce    1"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 10]);
}

#[test]
fn an_abandoned_payment_is_not_called_final_by_a_node_that_lacks_that_height() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    replace_the_payment(&wallet);
    wallet.chain().refuses =
        Box::new(|path| path.contains("/headers/") || path.contains("/blocks/2"));
    wallet.shell.fails(&send("--once invoice"), "may or may not be paid");
    wallet.refuse(None);
    wallet.shell.ok(&send("--once invoice"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn a_node_that_still_has_the_abandoned_block_does_not_vouch_for_it() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let header = wallet.chain().answer("/v1/headers/2?down_to=2", &[]);
    replace_the_payment(&wallet);
    let old =
        wallet.another_node(move |path, _| header.clone().filter(|_| path.contains("/headers/2")));
    wallet.shell.ok(&send(&format!("--once invoice --api {}", old.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn a_node_with_the_abandoned_history_does_not_speak_for_another_behind_its_url() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let header = wallet.chain().answer("/v1/headers/2?down_to=2", &[]);
    replace_the_payment(&wallet);
    (0..70).for_each(|_| wallet.chain().step());
    // The walk outlasts the time for a proof. The old node gets two in three questions about block 2.
    let asked = Arc::new(AtomicUsize::new(0));
    let pool = wallet.another_node(move |path, _| {
        let is_word = path.contains("/headers/2?");
        if path.contains("/headers/") && !is_word {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        header.clone().filter(|_| is_word && asked.fetch_add(1, Relaxed) % 3 < 2)
    });
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn a_balancer_that_goes_by_the_path_does_not_give_every_question_to_the_old_node() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let header = wallet.chain().answer("/v1/headers/2?down_to=2", &[]);
    replace_the_payment(&wallet);
    (0..20).for_each(|_| wallet.chain().step());
    let pool = wallet.node_by_exact_path(move |path, _| {
        if path.contains("/headers/") && !path.ends_with("down_to=2") {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        header.clone().filter(|_| path.contains("/headers/2?"))
    });
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

/// The node that haproxy's `balance uri` picks of two.
fn haproxy(path: &str) -> u32 {
    let path = path.bytes().take_while(|it| *it != b'?');
    path.fold(0_u32, |hash, it| hash.wrapping_mul(65_599).wrapping_add(it.into())) % 2
}

#[test]
fn haproxy_before_two_nodes_does_not_give_every_question_to_the_old_one() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let header = wallet.chain().answer("/v1/headers/2?down_to=2", &[]);
    replace_the_payment(&wallet);
    (0..20).for_each(|_| wallet.chain().step());
    let pool = wallet.node_by_exact_path(move |path, _| {
        let is_word = plain(path).contains("/headers/2?");
        if path.contains("/headers/") && !is_word {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        header.clone().filter(|_| is_word && haproxy(path) == haproxy("/v1/headers/2"))
    });
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn a_watch_gets_past_a_node_to_which_haproxy_gives_the_path_of_its_block() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send(""));
    let abandoned = wallet.chain().answer("/v1/blocks/2", &[]);
    replace_the_payment(&wallet);
    let [early, gone] = [ErrorCode::NotYetAvailable, ErrorCode::Gone]
        .map(|it| serde_json::to_vec(&ApiError::new(it, "it is not here")).ok());
    for (bad, block) in
        [0, 1].into_iter().flat_map(|it| [&abandoned, &early, &gone].map(|x| (it, x)))
    {
        let (block, early) = (block.clone(), early.clone());
        let absent = of_a_stranger(wallet.chain().fresh_answer());
        let pool = wallet.node_by_exact_path(move |path, _| {
            if haproxy(path) == bad {
                return if path.contains("/blocks/") { block.clone() } else { early.clone() };
            }
            let newest = json!({"headers": absent["proof"]["headers"]});
            let reply = path.contains("/accounts/").then_some(&absent);
            let reply = reply.or(plain(path).contains("/headers/3").then_some(&newest));
            reply.map(|it| it.to_string().into())
        });
        let client =
            VerifyingClient::new(Client::new(&pool.url).unwrap(), wallet.founded.genesis());
        let mut watch = client.watch([FRIEND], 2);
        let given = tokio::runtime::Runtime::new().unwrap().block_on(watch.next()).unwrap();
        assert_eq!(given.transfers[0].amount, 11);
    }
}

#[test]
fn a_watch_goes_by_no_head_from_before_the_abandonment() {
    for is_old_first in [false, true] {
        let wallet = Wallet::new();
        let pay =
            |amount| wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, amount, 0);
        let head = Arc::new(parking_lot::Mutex::new(Value::Null));
        let make_history = |amount| {
            let mut chain = wallet.chain();
            chain.abandon_above(1);
            chain.include(&[pay(amount)]);
            chain.step();
            chain.end_now();
            let answer = chain.answer("/v1/accounts/0?min_height=0", &[]).unwrap();
            *head.lock() = of_a_stranger(serde_json::from_slice(&answer).unwrap());
        };
        make_history(10);
        let (block, shown) = (wallet.chain().answer("/v1/blocks/2", &[]), head.clone());
        let old = wallet
            .another_node(move |path, _| block.clone().filter(|_| path.contains("/blocks/2/")));
        let good = wallet.another_node(move |path, _| {
            path.contains("/accounts/").then(|| shown.lock().to_string().into())
        });
        let nodes = if is_old_first { [&old, &good] } else { [&good, &old] };
        let nodes = Nodes::new(nodes.map(|it| Client::new(&it.url).unwrap())).unwrap();
        let mut watch = VerifyingClient::new(nodes, wallet.founded.genesis()).watch([FRIEND], 1);
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(watch.next()).unwrap();
        make_history(11);
        if is_old_first {
            // No chain is restored sooner.
            std::thread::sleep(std::time::Duration::from_secs(5));
        }
        assert_eq!(runtime.block_on(watch.next()).unwrap().transfers[0].amount, 11);
    }
}

#[test]
fn a_watch_goes_on_once_a_liar_that_has_had_a_true_block_refused_is_no_longer_alone() {
    let wallet = Wallet::new();
    (0..2100).for_each(|_| wallet.chain().step());
    let absent = of_a_stranger(wallet.chain().fresh_answer());
    let page = |path: &str| -> Value {
        serde_json::from_slice(&wallet.chain().answer(path, &[]).unwrap()).unwrap()
    };
    let (mut newest, low) =
        (page("/v1/headers/2101?down_to=0"), page("/v1/headers/1022?down_to=1"));
    newest["headers"][0] = absent["proof"]["headers"][0].clone();
    let lies = Arc::new(AtomicUsize::new(1));
    let is_alone = lies.clone();
    let node = wallet.another_node(move |path, _| {
        let top =
            path.strip_prefix("/v1/headers/").and_then(|it| it.split('?').next()?.parse().ok());
        let reply = match (top, is_alone.load(Relaxed)) {
            (None, _) => path.contains("/accounts/").then(|| absent.clone()),
            (Some(2101), _) => Some(newest.clone()),
            (_, 0) => None,
            // It gives each old header for the one above it, and is slow with the others.
            (Some(top @ ..1024_usize), _) => {
                let bottom: usize = path.split_once("down_to=")?.1.parse().ok()?;
                Some(json!({"headers": low["headers"].as_array()?[1023 - top..=1023 - bottom]}))
            }
            _ => {
                std::thread::sleep(std::time::Duration::from_secs(1));
                None
            }
        };
        reply.map(|it| it.to_string().into())
    });
    let client = VerifyingClient::new(Client::new(&node.url).unwrap(), wallet.founded.genesis());
    let mut watch = client.with_retry_timeout(std::time::Duration::ZERO).watch([FRIEND], 1020);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // A slow machine may run out of time for the false proof.
    let height = 1020 + u64::from(runtime.block_on(watch.next()).is_ok());
    lies.store(0, Relaxed);
    assert_eq!(runtime.block_on(watch.next()).unwrap().height, height);
}

#[test]
fn a_block_stays_refused_if_the_current_node_shows_its_head_and_then_no_headers() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send(""));
    let block = wallet.chain().answer("/v1/blocks/2", &[]);
    replace_the_payment(&wallet);
    let absent = of_a_stranger(wallet.chain().fresh_answer());
    let round = Arc::new(AtomicUsize::new(0));
    let seen = round.clone();
    let pool = wallet.another_node(move |path, _| match (path, seen.load(Relaxed)) {
        _ if path.contains("/accounts/") => Some(absent.to_string().into()),
        (_, 0 | 1) if path.contains("/blocks/") => block.clone(),
        (_, 1) if path.contains("/headers/") => serde_json::to_vec(&ApiError::not_yet("away")).ok(),
        _ => path
            .contains("/headers/3")
            .then(|| json!({"headers": absent["proof"]["headers"]}).to_string().into()),
    });
    let client = VerifyingClient::new(Client::new(&pool.url).unwrap(), wallet.founded.genesis());
    let mut watch = client.with_retry_timeout(std::time::Duration::ZERO).watch([FRIEND], 2);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for _ in 0..2 {
        assert!(runtime.block_on(watch.next()).is_err(), "given in round {round:?}");
        round.fetch_add(1, Relaxed);
    }
    assert_eq!(runtime.block_on(watch.next()).unwrap().transfers[0].amount, 11);
}

#[test]
fn a_payment_reaches_the_one_good_node_of_a_balancer_that_takes_turns() {
    let wallet = Wallet::new();
    let asked = Arc::new(AtomicUsize::new(0));
    let pool = wallet.another_node(move |path, _| {
        if asked.fetch_add(1, Relaxed).is_multiple_of(4) {
            return None;
        }
        let accepted = (path == "/v1/transfers").then(|| json!({"accepted": 1, "rejected": []}));
        Some(accepted.unwrap_or(json!(ApiError::not_yet("cut off"))).to_string().into())
    });
    wallet.shell.ok(&send(&format!("--api {}", pool.url)));
}

/// A known issue: only a height can be spelt in many ways.
#[test]
#[should_panic(expected = "cut off")]
fn a_payment_gets_past_a_node_to_which_haproxy_gives_the_path_of_its_account() {
    let wallet = Wallet::new();
    let bad = haproxy(&format!("/v1/accounts/{}", wallet.key.address().to_hex()));
    let refusal = serde_json::to_vec(&ApiError::not_yet("cut off")).ok();
    let pool = wallet.node_by_exact_path(move |path, _| {
        refusal.clone().filter(|_| path.contains("/accounts/") && haproxy(path) == bad)
    });
    wallet.shell.ok(&send(&format!("--api {}", pool.url)));
}

#[test]
fn a_paid_file_is_not_paid_again_on_the_word_of_an_abandoned_history() {
    let wallet = Wallet::new();
    replace_the_payment(&wallet);
    let old = ["/v1/accounts/0?min_height=0", "/v1/blocks/2", "/v1/headers/3?down_to=3"]
        .map(|it| wallet.chain().answer(it, &[]));
    wallet.chain().abandon_above(1);
    wallet.shell.ok(&send("--once invoice"));
    // It answers from the old history, which ends at 3, until it is asked for more.
    let asked_beyond = Arc::new(AtomicUsize::new(0));
    wallet.chain().step();
    let stale = wallet.another_node(move |path, _| {
        asked_beyond.fetch_add(path.contains("min_height=4").into(), Relaxed);
        let route =
            ["/accounts/", "/blocks/2/", "/headers/3?"].iter().position(|it| path.contains(it))?;
        old[route].clone().filter(|_| asked_beyond.load(Relaxed) == 0)
    });
    wallet.shell.ok(&send(&format!("--once invoice --api {}", stale.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
}

/// The proof of the only account also shows that there is no other.
fn of_a_stranger(mut answer: Value) -> Value {
    (answer["exists"], answer["balance"], answer["nonce"]) = (json!(false), json!("0"), json!("0"));
    answer
}

/// What `transfer` and `watch` print of an abandoned payment, whose block the first of two nodes keeps.
fn looked_up(is_current: bool) -> String {
    let wallet = Wallet::new();
    let id = wallet.shell.ok(&send("")).split_whitespace().nth(1).unwrap().to_owned();
    let block = wallet.chain().answer("/v1/blocks/2", &[]);
    replace_the_payment(&wallet);
    let old =
        wallet.another_node(move |path, _| block.clone().filter(|_| path.contains("/blocks/")));
    let lines = [
        format!("transfer {id} --height 2"),
        format!("watch {FRIEND} --from-height 2 --to-height 2"),
    ];
    let run = |line: String| {
        let absent = of_a_stranger(wallet.chain().fresh_answer());
        let good = wallet.another_node(move |path, _| {
            let newest = json!({"headers": absent["proof"]["headers"]});
            let reply = path.contains("/accounts/").then_some(&absent);
            reply.or(path.contains("/headers/3").then_some(&newest)).map(|it| it.to_string().into())
        });
        let second = if is_current { &good.url } else { &old.url };
        wallet.shell.output(&format!("{line} --api {},{second}", old.url)).stdout
    };
    String::from_utf8(lines.map(run).concat()).unwrap()
}

#[test]
fn no_command_prints_a_payment_of_an_abandoned_block() {
    let printed = looked_up(true);
    assert!(!printed.contains("final at") && printed.contains(r#""amount":"11""#), "{printed}");
}

/// A known issue: old blocks must be readable without a current one.
#[test]
#[should_panic(expected = "final at 2")]
fn no_command_prints_a_payment_of_an_abandoned_block_while_no_node_is_current() {
    let printed = looked_up(false);
    assert!(!printed.contains("final at"), "{printed}");
}

/// Leaves a payment open whose block is then abandoned. The node gives that block at every other request for it.
fn half_abandoned(wallet: &Wallet) -> Proxy {
    wallet.shell.ok(&send("--record record --no-wait"));
    wallet.shell.write("invoice", wallet.shell.json("record")["payment"].to_string());
    wallet.chain().step();
    let (block, asked) =
        (wallet.chain().answer("/v1/blocks/2", &[]), Arc::new(AtomicUsize::new(0)));
    replace_the_payment(wallet);
    wallet.another_node(move |path, _| {
        block
            .clone()
            .filter(|_| path.contains("/blocks/2/") && asked.fetch_add(1, Relaxed) % 2 == 0)
    })
}

#[test]
fn an_open_payment_is_not_settled_by_an_abandoned_block_that_a_node_still_has() {
    let wallet = Wallet::new();
    let pool = half_abandoned(&wallet);
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn an_abandoned_block_settles_no_payment_however_late_the_headers_come() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--record record --no-wait"));
    wallet.shell.write("invoice", wallet.shell.json("record")["payment"].to_string());
    wallet.chain().step();
    let (block, first) =
        (wallet.chain().answer("/v1/blocks/2", &[]), Arc::new(std::sync::OnceLock::new()));
    replace_the_payment(&wallet);
    let asked = Arc::new(AtomicUsize::new(0));
    let pool = wallet.another_node(move |path, _| {
        if path.contains("/headers/")
            && first.get_or_init(std::time::Instant::now).elapsed().as_secs() < 6
        {
            return serde_json::to_vec(&ApiError::not_yet("cut off")).ok();
        }
        block.clone().filter(|_| {
            path.contains("/blocks/2/") && asked.fetch_add(1, Relaxed).is_multiple_of(2)
        })
    });
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

/// What the library makes of the payment in `invoice`.
fn by_the_library(wallet: &Wallet, nodes: &[&Proxy]) -> Result<Receipt, Error> {
    let transfer = serde_json::from_value(wallet.shell.json("invoice")["transfer"].clone());
    let payment = Payment { transfer: transfer.unwrap(), unused_at: 1 };
    let nodes = Nodes::new(nodes.iter().map(|it| Client::new(&it.url).unwrap())).unwrap();
    let mut client = VerifyingClient::new(nodes, wallet.founded.genesis());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(runtime.spawn(async move { client.send(&payment).await })).unwrap()
}

/// What the library makes of three payments that were signed at the abandoned height 6. Blocks 3 to 5 use
/// their nonces, for a rival at `lost`, and the chain ends at `newest`.
fn signed_at_an_abandoned_height(lost: Option<u64>, newest: u64, is_current: bool) -> Vec<String> {
    let wallet = Wallet::new();
    let pay = |amount, nonce| {
        wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, amount, nonce)
    };
    wallet.chain().step();
    (0..3).for_each(|it| wallet.chain().include(&[pay(10 + u64::from(lost == Some(it)), it)]));
    (5..newest).for_each(|_| wallet.chain().step());
    if is_current {
        wallet.chain().end_now();
    }
    wallet.chain().refuses = Box::new(move |it| it.contains(&format!("min_height={}", newest + 1)));
    let mut client =
        VerifyingClient::new(Client::new(&wallet.node.url).unwrap(), wallet.founded.genesis());
    let payments = [0, 1, 2].map(|it| Payment { transfer: pay(10, it), unused_at: 6 });
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(client.send_all(&payments));
    let word = |sent| match sent {
        Sent::Paid(Receipt { height, .. }) => format!("paid {height}"),
        Sent::Never { height, .. } => format!("never {height}"),
        Sent::Open(_) => "open".into(),
    };
    sent.unwrap().into_iter().map(word).collect()
}

#[test]
fn the_library_settles_payments_below_the_abandoned_height_at_which_they_were_signed() {
    assert_eq!(signed_at_an_abandoned_height(Some(1), 7, false), ["paid 3", "never 4", "paid 5"]);
    assert_eq!(signed_at_an_abandoned_height(Some(0), 7, true), ["never 3", "paid 4", "paid 5"]);
}

#[test]
fn the_library_takes_no_rival_below_that_height_from_a_history_that_has_ended() {
    assert_eq!(signed_at_an_abandoned_height(Some(0), 7, false)[0], "open");
}

/// A known issue: that bound also keeps retired keys from making up a receipt at one of their own heights.
#[test]
#[should_panic(expected = r#"["open", "open", "open"]"#)]
fn the_library_settles_such_payments_before_the_chain_has_passed_that_height() {
    assert_eq!(signed_at_an_abandoned_height(None, 6, true), ["paid 3", "paid 4", "paid 5"]);
}

#[test]
fn the_library_gives_no_receipt_from_an_abandoned_block() {
    let wallet = Wallet::new();
    let sent = by_the_library(&wallet, &[&half_abandoned(&wallet)]);
    assert!(matches!(sent, Err(Error::Conflict { height: 2, .. })), "{sent:?}");
}

/// A known issue: a poll names only heights, so nothing tells which of two certified histories goes on.
#[test]
#[should_panic(expected = "Receipt")]
fn the_library_gives_no_receipt_if_its_only_node_calls_an_abandoned_block_current() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let [account, block] =
        ["/v1/accounts/0?min_height=0", "/v1/blocks/2"].map(|it| wallet.chain().answer(it, &[]));
    replace_the_payment(&wallet);
    let liar = wallet.another_node(move |path, _| {
        let account = account.clone().filter(|_| path.contains("/accounts/"));
        account.or(block.clone().filter(|_| path.contains("/blocks/2/")))
    });
    by_the_library(&wallet, &[&liar]).unwrap_err();
}

#[test]
fn an_abandoned_block_does_not_hide_the_one_that_holds_a_payment() {
    for later_blocks in [0, 2] {
        let wallet = Wallet::new();
        wallet.chain().step();
        let empty = wallet.chain().answer("/v1/blocks/2", &[]);
        wallet.chain().abandon_above(1);
        wallet.shell.ok(&send("--once invoice"));
        (0..later_blocks).for_each(|_| wallet.chain().step());
        let asked = Arc::new(AtomicUsize::new(0));
        let pool = wallet.another_node(move |path, _| {
            empty.clone().filter(|_| path.contains("/blocks/2/") && asked.fetch_add(1, Relaxed) < 3)
        });
        assert_eq!(by_the_library(&wallet, &[&pool]).unwrap().height, 2);
    }
}

/// Headers take a second. Every other question about block 2 gets the `refusal`, and the rest the `word`.
/// Also returns the lowest height of any other question.
fn slow_pool(wallet: &Wallet, word: Vec<u8>, refusal: ApiError) -> (Proxy, Arc<AtomicUsize>) {
    let (asked, lowest) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(usize::MAX)));
    let reached = lowest.clone();
    let pool = wallet.another_node(move |path, _| {
        if path.contains("/headers/2?") {
            let refuses = asked.fetch_add(1, Relaxed).is_multiple_of(2);
            return Some(if refuses { json!(refusal).to_string().into() } else { word.clone() });
        }
        reached.fetch_min(path.split_once("down_to=")?.1.parse().ok()?, Relaxed);
        std::thread::sleep(std::time::Duration::from_secs(1));
        None
    });
    (pool, lowest)
}

#[test]
fn a_paid_file_needs_not_all_headers_since_beside_a_node_that_lags_behind_its_url() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    (0..70).for_each(|_| wallet.chain().step());
    let word = wallet.chain().answer("/v1/headers/2?down_to=2", &[]).unwrap();
    let lags = ApiError { searched: Some(vec![(0..=1).into()]), ..ApiError::not_yet("cut off") };
    let (pool, lowest) = slow_pool(&wallet, word, lags);
    let printed = wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert!(printed.ends_with("final at 2") && lowest.load(Relaxed) > 3, "{lowest:?}");
}

#[test]
fn no_word_is_taken_while_a_current_node_behind_the_url_lacks_the_header() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let word = wallet.chain().answer("/v1/headers/2?down_to=2", &[]).unwrap();
    replace_the_payment(&wallet);
    (0..30).for_each(|_| wallet.chain().step());
    let (pool, _) = slow_pool(&wallet, word, ApiError::not_yet("it has just joined"));
    wallet.shell.ok(&send(&format!("--once invoice --api {}", pool.url)));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn an_unreported_payment_is_not_called_paid_once_its_block_is_abandoned() {
    let wallet = Wallet::new();
    let transfer = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 10, 0);
    let payment = json!({"transfer": transfer, "unused_at": 1});
    wallet.shell.write("record", json!({"payment": payment, "stage": "signed"}).to_string());
    let own = send("--record record");
    wallet.shell.fails(&own.replace(" 10 ", " 12 "), "nothing new was sent");
    replace_the_payment(&wallet);
    wallet.shell.fails(&own, "the chain has abandoned the block");
    wallet.shell.ok(&own);
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn no_row_below_an_abandoned_block_is_called_paid_without_proof() {
    let wallet = Wallet::new();
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},1\n{FRIEND},2\n"));
    wallet.chain().limit = 1;
    wallet.shell.ok("send --key my.key --csv pay.csv --once run");
    replace_the_payment(&wallet);
    wallet.chain().oldest = 3;
    let (printed, _) = wallet.failure("send --key my.key --csv pay.csv --once run");
    assert_eq!([",open,", ",paid,"].map(|it| printed.matches(it).count()), [1, 1]);
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 2]);
}

#[test]
fn a_paid_file_is_confirmed_without_all_headers_since_if_those_come_slowly() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    (0..200).for_each(|_| wallet.chain().step());
    // This link takes a second for any request for headers, and never gets a long one through.
    wallet.chain().refuses = Box::new(|path| {
        let range = path.strip_prefix("/v1/headers/").and_then(|it| it.split_once("?down_to="));
        range.is_some_and(|(top, bottom)| {
            std::thread::sleep(std::time::Duration::from_secs(1));
            top.parse::<u64>().unwrap() > bottom.parse::<u64>().unwrap() + 50
        })
    });
    assert!(wallet.shell.ok(&send("--once invoice")).ends_with("final at 2"));
}

#[test]
fn a_paid_file_is_confirmed_though_each_question_about_its_own_header_is_refused() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    (0..20).for_each(|_| wallet.chain().step());
    wallet.refuse(Some("/v1/headers/2?"));
    assert!(wallet.shell.ok(&send("--once invoice")).ends_with("final at 2"));
}

#[test]
fn a_new_payment_asks_only_once_for_the_block_of_an_earlier_releases_record() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--record record"));
    let mut record = wallet.shell.json("record");
    record["payment"].as_object_mut().unwrap().remove("block").unwrap();
    wallet.shell.write("record", record.to_string());
    let (asked, requests) = std::sync::mpsc::channel();
    let not_yet = json!(ApiError::new(ErrorCode::NotYetAvailable, "it is not here")).to_string();
    let node = wallet.another_node(move |path, _| {
        (path.contains("/blocks/2") && asked.send(()).is_ok()).then(|| not_yet.clone().into())
    });
    wallet.shell.ok(&send(&format!("--record record --api {}", node.url)));
    assert_eq!(requests.try_iter().count(), 1);
}

fn paid_by_an_earlier_release() -> Wallet {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let mut invoice = wallet.shell.json("invoice");
    invoice.as_object_mut().unwrap().remove("block");
    wallet.shell.write("invoice", invoice.to_string());
    wallet
}

#[test]
fn an_earlier_releases_payment_that_was_alone_in_its_block_is_confirmed_by_the_header() {
    let wallet = paid_by_an_earlier_release();
    wallet.chain().step();
    wallet.refuse(Some("/v1/blocks/"));
    assert!(wallet.shell.ok(&send("--once invoice")).ends_with("final at 2"));
}

#[test]
fn an_earlier_releases_payment_is_not_called_final_if_an_empty_block_has_taken_its_place() {
    let wallet = paid_by_an_earlier_release();
    let rival = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 11, 0);
    wallet.chain().abandon_above(1);
    wallet.chain().step();
    wallet.chain().include(&[rival]);
    wallet.chain().oldest = 3;
    wallet.shell.fails(&send("--once invoice"), "may or may not be paid");
}

#[test]
fn an_earlier_releases_payment_is_not_called_final_if_its_receiver_has_never_had_the_amount() {
    let wallet = paid_by_an_earlier_release();
    replace_the_payment(&wallet);
    wallet.chain().oldest = 3;
    let answer = wallet.chain().answer("/v1/accounts/0?min_height=0", &[]).unwrap();
    let absent = of_a_stranger(serde_json::from_slice(&answer).unwrap()).to_string();
    let node = wallet.another_node(move |path, _| {
        path.contains(&FRIEND.to_hex()).then(|| absent.clone().into())
    });
    wallet
        .shell
        .fails(&send(&format!("--once invoice --api {}", node.url)), "may or may not be paid");
}

/// A known issue: such a file has no digest to compare a header with.
#[test]
#[should_panic(expected = "final at 2")]
fn an_earlier_releases_payment_is_not_called_final_once_the_block_in_its_place_is_dropped() {
    let wallet = paid_by_an_earlier_release();
    replace_the_payment(&wallet);
    wallet.chain().oldest = 3;
    wallet.failure(&send("--once invoice"));
}

fn paid_beside_another_by_an_earlier_release() -> Wallet {
    let wallet = paid_by_an_earlier_release();
    let own = serde_json::from_value(wallet.shell.json("invoice")["transfer"].clone()).unwrap();
    let other = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 11, 1);
    wallet.chain().abandon_above(1);
    wallet.chain().include(&[own, other]);
    wallet
}

#[test]
fn a_node_that_is_down_leaves_no_earlier_releases_payment_in_doubt() {
    let wallet = paid_beside_another_by_an_earlier_release();
    wallet.chain().oldest = 3;
    let gateway = json!(ApiError::new(ErrorCode::Internal, "bad gateway")).to_string();
    let down = wallet.another_node(move |_, _| Some(gateway.clone().into()));
    wallet.shell.ok(&send(&format!("--once invoice --api {},{}", wallet.node.url, down.url)));
}

/// A known issue: the header says nothing of one transfer among others.
#[test]
#[should_panic(expected = "may or may not be paid")]
fn an_earlier_releases_payment_that_shared_its_block_is_confirmed_without_that() {
    let wallet = paid_beside_another_by_an_earlier_release();
    wallet.refuse(Some("/v1/blocks/"));
    wallet.shell.ok(&send("--once invoice"));
}
