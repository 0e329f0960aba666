//! What nodes make of the bodies of protocol 3: junk, the supply, and a leaf whose path nobody has.

use kestrel_client::{Client, ErrorCode, RejectCode};
use kestrel_ledger::{
    Address, Deadline, Genesis, Policy, Population, Reference, Transfer, Unsealed,
};
use kestrel_node::home::read_json;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};

const PAY: &str = "send --home net/node0 --key net/spenders/0.key --amount 7";

fn await_blocks(shell: &Shell, node: u16, count: u64) {
    let (home, height) =
        (format!("net/node{node}"), || shell.get(node, "/v1/status").1["height"].as_u64());
    shell.await_status(&home, |it| it["height"].is_u64());
    let goal = height().map(|it| it + count);
    eventually(|| height() >= goal);
}

#[test]
fn junk_is_refused_at_the_door_and_keeps_no_bundle_from_its_block() {
    let shell = Shell::with_testnet("--block-limit 20");
    let _nodes = [0, 1, 2, 3].map(|it| shell.start_node(&format!("net/node{it}"), ""));
    await_blocks(&shell, 0, 2);
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let (keys, chain) =
        (Vec::from_iter((0..16).filter_map(|it| people.key(it))), genesis.chain_id());
    let rows = [(Address([7; 32]), 1, Reference::NONE); 2];
    let own = |deadline| {
        let mut bundle = Unsealed::new(keys[0].address(), 0, &rows, deadline, [0; 8]).unwrap();
        bundle.sign(chain, &keys[0]).and_then(|_| bundle.seal()).unwrap()
    };
    let shared = |count: usize| {
        let policy =
            Policy::new(count as u8, keys[..count].iter().map(|it| it.address()).collect());
        let mut bundle =
            Unsealed::shared(policy.unwrap(), 0, &rows, Deadline::NONE, [0; 8]).unwrap();
        keys[..count].iter().for_each(|key| _ = bundle.sign(chain, key).unwrap());
        bundle.seal().unwrap()
    };
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(0)).unwrap());
    let submit = |records: &[Transfer]| runtime.block_on(client.submit_bundles(records));

    let (good, mut usurped) = (own(Deadline::NONE), shared(2));
    usurped[..2].iter_mut().for_each(|it| it.from = keys[0].address());
    let plain = [keys[0].transfer(chain, rows[0].0, 1, 0)];
    for junk in [&good[..2], &good[1..], &good[2..], &usurped, &plain, &shared(16)] {
        let refusal = submit(&[&good, junk].concat()).unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::MalformedBundle), "{refusal}");
    }
    assert_eq!(
        shell.get(0, "/v1/status").1["pending_transfers"],
        0,
        "a refused request has left something"
    );

    let mut forged = own(Deadline { last_height: 999, ..Deadline::NONE });
    forged[2].signature.0[0] ^= 1;
    let late = [(1, u64::MAX), (u64::MAX, 1)]
        .map(|(last_height, last_second)| own(Deadline { last_height, last_second }));
    let reply = submit(&[late.concat(), forged, good.clone()].concat()).unwrap();
    let rejected = Vec::from_iter(reply.rejected.iter().map(|it| (it.index, it.code)));
    let [past, bad] = [RejectCode::PastDeadline, RejectCode::BadSignature];
    assert_eq!((reply.accepted, rejected), (1, vec![(0, past), (1, past), (2, bad)]));
    eventually(|| shell.get(0, &format!("/v1/transfers/{}", good[2].id())).1["status"] == "final");
}

#[test]
fn balances_and_fees_add_up_to_the_supply_also_in_a_state_that_was_rolled_from_a_backup() {
    let shell = Shell::with_testnet("--followers 1 --copy-state --transfer-fee 1 --account-fee 10");
    let nodes = [0, 1, 2, 3].map(|it| shell.start_node(&format!("net/node{it}"), ""));
    await_blocks(&shell, 0, 1);
    shell.ok("db backup --home net/node0 kept");
    let [shop, platform] = ["shop", "platform"].map(|it| shell.ok(&format!("keygen {it}.key")));
    shell.ok(&format!("{PAY} --to {shop}"));
    shell.ok(&format!("{PAY} --to {shop} --reference invoice --also {platform}:2"));
    let proven: serde_json::Value = shell.ok("fees --json --home net/node0").parse().unwrap();
    assert!(proven.to_string().contains("\"24\""), "{proven}");
    drop(nodes);

    shell.ok("db backup --home net/node0 kept");
    shell.ok("db restore --home net/node4 kept");
    for home in ["net/node0", "net/node4"] {
        let total = 300 * 1_000_000_000u64 - 24;
        let sums = format!("accounts  302\ntotal     {total}\nfees      24");
        assert!(shell.ok(&format!("db total --home {home}")).contains(&sums));
        assert!(shell.ok(&format!("db verify --home {home}")).contains("accounts  302\n"));
    }
}

/// The three joiners hold the payment's accounts, but not the part of the state in which the next leaves lie.
#[test]
fn a_chain_that_lacks_the_path_of_a_blocks_leaf_goes_on_with_an_empty_block() {
    let shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --blank 3 --accounts 50000 --base-port {port}"));
    let complete = shell.start_node("net/node0", "");
    let _joiners = [1, 2, 3].map(|it| shell.start_node(&format!("net/node{it}"), "--fill off"));
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let (runtime, client) = (Runtime::new().unwrap(), Client::new(&shell.api(3)).unwrap());
    let pay = |nonce| {
        let transfer =
            people.key(0).unwrap().transfer(genesis.chain_id(), Address([7; 32]), 1, nonce);
        eventually(|| runtime.block_on(client.submit(&[transfer])).is_ok());
        let path = format!("/v1/transfers/{}", transfer.id());
        let shell = &shell;
        move || shell.get(3, &path).1["status"] == "final"
    };
    (1..4).for_each(|it| shell.await_status(&format!("net/node{it}"), |it| it["voting"] == true));
    eventually(pay(0));
    await_blocks(&shell, 3, 1);
    complete.stop(Signal::KILL);
    await_blocks(&shell, 3, 5);

    let is_paid = pay(1);
    await_blocks(&shell, 3, 5);
    let _complete = shell.start_node("net/node0", "");
    eventually(is_paid);
}
