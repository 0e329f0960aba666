//! What is called final, or not final, only after a poll, and where a watch goes on after a refounding.

use std::{
    fs::File,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_client::{
    AccountAnswer, AccountsAnswer, ApiError, Client, ErrorCode, Payment, Status, VerifyingClient,
};
use kestrel_ledger::{
    Account, Action, Address, Block, Digest, FinalProof, Poll, ProvenBlock, Tip, TransferId, Wire,
    testing::{Committee, account_key, attestation, candidate},
};
use kestrel_trie::{Hash, Leaf};
use serde_json::{Value, json};

use crate::{
    proxy::{Proxy, poll},
    shell::{Shell, eventually},
    slow_disk::preload,
};

const CUSTOMER: Address = Address([7; 32]);

/// A chain of three blocks, whose second pays the customer, and a shell whose commands ask its node.
struct Scene {
    shell: Shell,
    blocks: Vec<Tip>,
    paid: TransferId,
    /// Whether its validators still answer polls.
    is_alive: Arc<AtomicBool>,
    /// The node has the blocks up to this height.
    shown: Arc<AtomicU64>,
    _node: Proxy,
}

impl Scene {
    /// `fate` gives the answer to a question about a transfer.
    fn new(
        mut chain: Committee,
        fate: impl Fn(&str) -> Value + Clone + Send + Sync + 'static,
    ) -> Self {
        let id = *chain.genesis().chain_id();
        let paid = account_key(0).transfer(&id, CUSTOMER, 10, 0);
        let blocks = [vec![], vec![paid], vec![]].map(|it| chain.extend(Hash::EMPTY, it, vec![]));
        let (is_alive, shown) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicU64::new(3)));
        let (tips, signs, top) = (blocks.clone(), is_alive.clone(), shown.clone());
        let node = Proxy::inventing(move |path| {
            let reply = match Vec::from_iter(path.split(['/', '?', '=']).skip(2))[..] {
                ["status"] => json!(Status::default()),
                ["poll", ..] if !signs.load(Relaxed) => json!(ApiError::not_yet("out of touch")),
                ["poll", ..] => return poll(path, &id, 3),
                ["transfers", ..] => fate(path),
                ["accounts"] => {
                    let (answer, tip) = (AccountAnswer::new(2, Hash::EMPTY, None), &tips[1]);
                    let mut answer = json!(AccountsAnswer::from(answer));
                    answer["proof"] = json!({"path": "00", "headers": [tip.block.header()], "certificate": tip.certificate});
                    answer
                }
                ["blocks", height, ..] if height.parse::<u64>().ok()? <= top.load(Relaxed) => {
                    let Tip { block, certificate, .. } = &tips[height.parse::<usize>().ok()? - 1];
                    let (headers, certificate) =
                        (vec![block.header().clone()], certificate.clone());
                    let proof = FinalProof { headers, certificate };
                    return Some(ProvenBlock { proof, block: Block::clone(block) }.to_bytes());
                }
                _ => json!(ApiError::not_yet("not here")),
            };
            Some(reply.to_string().into())
        });
        let mut shell = Shell::new();
        shell.write("genesis.json", json!(chain.genesis()).to_string());
        shell.variables.push(("KESTREL_GENESIS", "genesis.json".into()));
        shell.variables.push(("KESTREL_API", node.url.clone()));
        Self { shell, blocks: blocks.into(), paid: paid.id(), is_alive, shown, _node: node }
    }
}

fn first_chain() -> Committee {
    Committee::new(4, 8, Hash::EMPTY)
}

fn is_final(_: &str) -> Value {
    json!({"status": "final", "height": 2})
}

#[test]
fn nothing_of_a_chain_that_has_ended_is_called_final_unless_it_is_asked_for_as_stale() {
    let Scene { shell, paid, is_alive, .. } = &Scene::new(first_chain(), is_final);
    let commands = [
        (format!("transfer {paid}"), 75),
        (format!("transfer {paid} --height 2"), 75),
        (format!("watch {CUSTOMER} --from-height 2 --to-height 2"), 1),
        (format!("balance {CUSTOMER} --height 2"), 1),
    ];
    let alive = commands.each_ref().map(|(line, _)| shell.ok(line));
    is_alive.store(false, Relaxed);
    std::thread::scope(|scope| {
        for ((line, code), alive) in commands.iter().zip(alive) {
            scope.spawn(move || {
                let output = shell.output(line);
                let said = String::from_utf8(output.stderr).unwrap();
                assert_eq!((output.status.code(), output.stdout), (Some(*code), vec![]), "{line}");
                assert!(said.contains("no quorum") && said.contains("--stale"), "{said}");
                assert_eq!(shell.ok(&format!("{line} --stale")), alive);
            });
        }
    });
}

#[test]
fn a_watch_whose_machine_has_slept_polls_again_before_its_next_block() {
    let mut scene = Scene::new(first_chain(), is_final);
    let Scene { shell, is_alive, shown, .. } = &mut scene;
    preload(shell, include_str!("suspension.c"));
    shown.store(1, Relaxed);
    let mut watch = shell.start(&format!("watch {CUSTOMER} --from-height 1"), "log");
    let has_printed = |height| shell.read("log").contains(&format!("\"height\":{height}"));
    eventually(|| has_printed(1));
    is_alive.store(false, Relaxed);
    File::create(shell.path("slept")).unwrap().set_len(60).unwrap();
    shown.store(2, Relaxed);
    eventually(|| has_printed(2) || shell.read("log").contains("no quorum"));
    assert!(!has_printed(2) && watch.is_running());
    is_alive.store(true, Relaxed);
    eventually(|| has_printed(2));
}

#[test]
fn a_watch_on_a_chain_that_continues_another_takes_no_height_of_that_one() {
    let (old, [end, lost]) = (first_chain(), [1, 2].map(|it| Digest([it; 32])));
    let chain = first_chain().continuing(&old, 2, end);
    let (old_id, id) = (*old.genesis().chain_id(), *chain.genesis().chain_id());
    let Scene { shell, blocks, .. } = &Scene::new(chain, is_final);
    let watch = |height, flags| {
        format!("watch {CUSTOMER} --from-height {height} --to-height {height} {flags}")
    };
    for (height, flags) in [
        (1, String::new()),
        (1, format!("--after {end}")),
        (3, format!("--after {}", blocks[1].block.digest())),
        (3, format!("--chain {id}")),
    ] {
        assert!(shell.ok(&watch(height, flags)).contains(&format!("\"height\":{height},")));
    }
    for (height, flags, advice) in [
        (3, String::new(), "name the hash"),
        (3, format!("--after {end}"), "go on from height 1"),
        (3, format!("--chain {old_id}"), "is of another"),
        (2, format!("--after {lost}"), "no block 1 with that hash"),
        (1_000_001, format!("--after {lost}"), "no block 1000000 with that hash"),
    ] {
        shell.fails(&watch(height, flags), advice);
    }
}

#[test]
fn a_transfer_is_called_not_final_only_by_a_node_that_has_searched_up_to_the_poll() {
    let absent = |from| {
        let searched = Some(vec![(from..=3).into()]);
        json!(ApiError { searched, ..ApiError::new(ErrorCode::NotFound, "in no block") })
    };
    let pending = json!({"status": "pending"});
    let parked = json!({"status": "parked", "waits_for": {"funds": "6"}});
    let dropped = |from| json!({"status": "dropped", "reason": "expired", "searched": [{"from": from, "to": 3}]});
    // The second is what a node of `728ee5cb` says, which cannot be asked for a height.
    for (as_of_poll, code, words) in [
        (parked, 1, "not final at height 3"),
        (json!(ApiError::new(ErrorCode::Malformed, "no such parameter")), 75, "unknown"),
        // Each of the next three may be a transfer that is older than the index, and was sent again.
        (pending.clone(), 75, "unknown"),
        (json!({"status": "parked"}), 75, "unknown"),
        (dropped(2), 75, "unknown"),
        (dropped(1), 1, "not final at height 3"),
        (absent(1), 1, "not final at height 3"),
        (absent(2), 75, "unknown"),
    ] {
        let pending = pending.clone();
        let fate = move |path: &str| match path.ends_with("?min_height=3")
            || path.ends_with("?wait_ms=0")
        {
            true => as_of_poll.clone(),
            false => pending.clone(),
        };
        let Scene { shell, paid, .. } = &Scene::new(first_chain(), fate);
        let output = shell.output(&format!("transfer {paid}"));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(code) && said.contains(words), "{said}");
        assert_eq!(said.contains("not final"), code == 1, "{said}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_fault_of_the_askers_machine_is_not_the_exit_code_for_not_final() {
    let Scene { shell, paid, .. } = &Scene::new(first_chain(), is_final);
    let unread = shell.output(&format!("transfer {paid} --genesis missing.json")).status;
    let full = File::create("/dev/full").unwrap();
    let unprinted =
        shell.command(&format!("transfer {paid}")).stdout(full).output().unwrap().status;
    assert_eq!([unread.code(), unprinted.code()], [Some(75); 2]);
}

/// The founders retire with block 1. One history has them go on, and pay the customer in block 2.
#[test]
fn nothing_is_believed_whose_signers_the_poll_after_it_shows_to_have_retired() {
    let mut chain = Committee::new(4, 2, Hash::EMPTY);
    let (id, mut retired) = (*chain.genesis().chain_id(), chain.clone());
    let transfer = account_key(0).transfer(&id, CUSTOMER, 10, 0);
    let account = Account { balance: 1, nonce: 1 };
    let leaf = Leaf { key: transfer.from.key(), value: account.to_value() };
    retired.step();
    let Tip { block, certificate, .. } =
        retired.extend(Hash::of_leaf(&leaf), vec![transfer], vec![]);
    let proof = FinalProof { headers: vec![block.header().clone()], certificate };
    let mut answer = json!(AccountAnswer::new(2, Hash::of_leaf(&leaf), Some(account)));
    let (key, value) = (hex::encode(leaf.key.0), leaf.value.as_bytes());
    let path = format!("40{key}{:02x}{}", value.len(), hex::encode(value));
    answer["proof"] =
        json!({"path": path, "headers": proof.headers, "certificate": proof.certificate});
    let mut list =
        json!(AccountsAnswer::from(AccountAnswer::new(2, Hash::of_leaf(&leaf), Some(account))));
    list["proof"] = answer["proof"].clone();
    let block = ProvenBlock { proof, block: Block::clone(&block) }.to_bytes();
    let changes = chain.changes([4, 5, 6].map(|it| Action::Add(candidate(it))));
    let handover = chain.extend(Hash::EMPTY, vec![], changes).handover();

    for has_retired in [false, true] {
        let (answer, list, block, handover) =
            (answer.clone(), list.clone(), block.clone(), handover.clone());
        let node = Proxy::inventing(move |path| {
            let reply = match Vec::from_iter(path.split(['/', '?', '=']).skip(2))[..] {
                ["poll", _, nonce] => {
                    let signers = if has_retired { 2..7 } else { 0..3 };
                    let attest = |it| attestation(it, &id, nonce.parse().unwrap(), 2, false);
                    json!(Poll { levels: Vec::new(), attestations: signers.map(attest).collect() })
                }
                ["handovers", _, "0"] if has_retired => json!({"handovers": [handover]}),
                ["handovers", ..] => json!({"handovers": []}),
                ["blocks", "2", ..] => return Some(block.clone()),
                ["accounts"] => list.clone(),
                ["accounts", ..] => answer.clone(),
                _ => return None,
            };
            Some(reply.to_string().into())
        });
        let client = || {
            VerifyingClient::new(Client::new(&node.url).unwrap(), chain.genesis())
                .with_retry_timeout(Duration::ZERO)
        };
        let are_believed = tokio::runtime::Runtime::new().unwrap().block_on(async {
            [
                client().block(2).await.is_ok(),
                client().watch([CUSTOMER], 2).next().await.is_ok(),
                client().accounts_at(&[transfer.from], 2).await.is_ok(),
                client().send(&Payment { transfer, unused_at: 1 }).await.is_ok(),
            ]
        });
        assert_eq!(are_believed, [!has_retired; 4]);
    }
}
