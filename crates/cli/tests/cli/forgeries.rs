//! What the command does with forged files, and with a node that has old answers or retired keys.

use std::{
    fs,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use kestrel_client::{AccountAnswer, ApiError, ErrorCode, Status};
use kestrel_ledger::{
    Account, Action, Address, Block, Candidate, ChainId, Digest, FinalProof, Genesis,
    HeadAttestation, Header, Poll, ProvenBlock, Tip, Trusting, Wire,
    testing::{Committee, account_key, attestation, candidate, usurper},
    unix_ms,
};
use kestrel_node::home::{Secret, read_json};
use kestrel_trie::{Hash, Leaf};
use serde_json::{Value, json};

use crate::{
    proxy::{Proxy, poll},
    runbook::await_log,
    shell::Shell,
};

/// The root of a state without accounts.
const EMPTY: Hash = Hash([0; 32]);
const NOT_SIGNED: &str = "mesh key has not signed";

/// A node of `chain` that is made of `answer`, and a shell whose commands ask it.
fn node_of(
    chain: &Committee,
    answer: impl Fn(&str) -> Option<Vec<u8>> + Clone + Send + Sync + 'static,
) -> (Shell, Proxy) {
    let mut shell = Shell::new();
    let node = serve(&mut shell, chain, answer);
    (shell, node)
}

/// The same for a shell that is there already.
pub fn serve(
    shell: &mut Shell,
    chain: &Committee,
    answer: impl Fn(&str) -> Option<Vec<u8>> + Clone + Send + Sync + 'static,
) -> Proxy {
    let id = *chain.genesis().chain_id();
    let node = Proxy::inventing(move |path| match path {
        "/v1/status" => serde_json::to_vec(&Status::default()).ok(),
        _ => answer(path).or_else(|| poll(path, &id, 1000)),
    });
    shell.write("genesis.json", json!(chain.genesis()).to_string());
    shell.variables.push(("KESTREL_GENESIS", "genesis.json".into()));
    shell.variables.push(("KESTREL_API", node.url.clone()));
    node
}

/// A node whose blocks are dated so many seconds from each request. It gives the oldest that it may.
fn node_with_blocks_dated(seconds: &'static [i64]) -> (Shell, Proxy) {
    node_with_poll(seconds, |chain, nonce| {
        Vec::from_iter((0..3).map(|it| attestation(it, chain, nonce, seconds.len() as u64, false)))
    })
}

/// The same with the attestations that it gives for a nonce.
fn node_with_poll(
    seconds: &'static [i64],
    attest: impl Fn(&ChainId, Digest) -> Vec<HeadAttestation> + Clone + Send + Sync + 'static,
) -> (Shell, Proxy) {
    let founded = Committee::new(4, 8, EMPTY);
    node_of(&founded.clone(), move |path| {
        if let Some(nonce) = path.strip_prefix("/v1/poll?nonce=") {
            let attestations = attest(founded.genesis().chain_id(), nonce.parse().ok()?);
            return serde_json::to_vec(&Poll { levels: Vec::new(), attestations }).ok();
        }
        let least = path.split(['?', '&']).find_map(|it| it.strip_prefix("min_height="))?;
        let (mut chain, height) = (founded.clone(), least.parse::<usize>().ok()?.max(1));
        let timestamp = unix_ms().saturating_add_signed(1000 * seconds.get(height - 1)?);
        let tip = (0..height).map(|_| chain.step()).last()?;
        let header = Header { timestamp, ..tip.block.header().clone() };
        let certificate = chain.certify(&header, &tip.set, 0..3);
        let mut answer = json!(AccountAnswer::new(header.height, EMPTY, None));
        answer["proof"] = json!({"path": "00", "headers": [header], "certificate": certificate});
        Some(answer.to_string().into())
    })
}

#[test]
fn a_balance_is_verified_only_from_a_block_of_about_now() {
    let balance = format!("balance {} --json", Address([7; 32]));
    for misdated in [&[-3000], &[3000]] {
        let (shell, _node) = node_with_blocks_dated(misdated);
        shell.fails(&balance, "from this machine's clock");
        let stale: Value = serde_json::from_str(&shell.ok(&format!("{balance} --stale"))).unwrap();
        assert!(stale["timestamp"].as_u64().unwrap().abs_diff(unix_ms()) > 2_000_000);
    }
    let (shell, _node) = node_with_blocks_dated(&[-3000, 0]);
    assert!(shell.ok(&balance).contains("\"height\":2"));
}

/// A command that believed the answer would complain that the account is empty.
#[test]
fn no_payment_is_signed_on_an_old_answer_without_a_quorums_word() {
    let (shell, _node) = node_with_poll(&[-3000], |chain, _| {
        Vec::from_iter((0..3).map(|it| attestation(it, chain, Digest([0; 32]), 1, false)))
    });
    let friend = shell.ok("keygen friend.key");
    shell.ok("keygen my.key");
    let said = shell.output(&format!("send --key my.key --to {friend} --amount 5")).stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("nothing new was sent: the node's answer does not verify"), "{said}");
}

#[test]
fn a_warning_that_cannot_be_printed_does_not_end_the_command() {
    let (shell, node) = node_with_blocks_dated(&[0]);
    let line = format!("balance {} --api http://127.0.0.1:1,{}", Address([7; 32]), node.url);
    let full = fs::File::create("/dev/full").unwrap();
    assert!(shell.command(&line).stderr(full).output().unwrap().status.success());
}

#[test]
fn a_nodes_words_cannot_draw_on_the_screen() {
    const FORGED: &str = "\r\x1b[2Kbalance  5\nheight   2 (verified)\u{9b}8m\u{202e}";
    let refusal = json!(ApiError::new(ErrorCode::NotFound, FORGED.repeat(100)));
    // The complaint about an unknown field repeats its name.
    let malformed = json!({"levels": [], "attestations": [], FORGED: 1});
    for reply in [refusal, malformed] {
        let chain = Committee::new(4, 8, EMPTY);
        let (shell, _node) = node_of(&chain, move |_| Some(reply.to_string().into()));
        let said = shell.output(&format!("balance {}", Address([7; 32]))).stderr;
        for line in String::from_utf8(said).unwrap().lines() {
            assert!(line.starts_with("error: ") || line.starts_with("warning: "), "{line:?}");
            assert!(
                line.len() < 600 && line.bytes().all(|it| matches!(it, b' '..=b'~')),
                "{line:?}"
            );
        }
    }
}

/// An hour ago, the leader of block 1 dated it an hour ahead. The chain has gone on since.
#[test]
fn a_block_that_a_faulty_leader_dated_ahead_does_not_pass_for_recent_when_its_time_comes() {
    let (shell, _node) = node_with_blocks_dated(&[0, -3599, 0]);
    let printed = shell.output(&format!("balance {} --json", Address([7; 32]))).stdout;
    let is_fooled = String::from_utf8(printed).unwrap().contains("\"height\":1,");
    assert!(!is_fooled, "an old balance passed for a recent one");
}

/// The same, where the node also has that leader's key, and the poll of an hour ago.
#[test]
fn an_old_poll_a_changed_one_or_one_leaders_word_does_not_make_a_block_pass_for_recent() {
    const DATES: &[i64] = &[0, -3599, 0];
    type Lie = fn(usize, &ChainId, Digest) -> HeadAttestation;
    let lies: [Lie; 3] = [
        |member, chain, _| attestation(member, chain, Digest([0; 32]), 1, false),
        |member, chain, nonce| HeadAttestation {
            height: 1,
            ..attestation(member, chain, nonce, 3, false)
        },
        |_, chain, nonce| attestation(0, chain, nonce, 1, false),
    ];
    for lie in lies {
        let (_, liar) = node_with_poll(DATES, move |chain, nonce| {
            [0, 1, 2].map(|it| lie(it, chain, nonce)).into()
        });
        let (shell, honest) = node_with_blocks_dated(DATES);
        let api = format!("--api {},{}", liar.url, honest.url);
        let printed = shell.ok(&format!("balance {} --json {api}", Address([7; 32])));
        assert!(printed.contains("\"height\":3,"), "{printed}");
    }
}

/// Each command would otherwise wait until the download is cut off, after 300 of its bytes.
#[test]
fn a_false_height_whose_block_drips_does_not_keep_a_true_one_from_being_tried() {
    static DRIPPED: AtomicU64 = AtomicU64::new(0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let liar = listener.local_addr().unwrap();
    let lie = |mut stream: TcpStream| -> io::Result<()> {
        let mut request = [0; 4096];
        let length = stream.read(&mut request)?;
        let request = String::from_utf8_lossy(&request[..length]);
        write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n")?;
        while request.contains("/blocks/1000/") {
            stream.write_all(&[0])?;
            DRIPPED.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_secs(1));
        }
        let reply = match request.contains("/status") {
            true => json!(Status { height: Some(1000), ..Status::default() }),
            false => json!({"status": "final", "height": 1000}),
        };
        write!(stream, "{reply}")
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || lie(it))));
    });

    let mut chain = Committee::new(4, 8, EMPTY);
    let transfer = account_key(0).transfer(chain.genesis().chain_id(), Address([7; 32]), 1, 0);
    let tip = chain.extend(EMPTY, vec![transfer], Vec::new());
    let (shell, honest) = node_of(&chain, move |path| {
        let headers = vec![tip.block.header().clone()];
        let proof = FinalProof { headers, certificate: tip.certificate.clone() };
        match path.split(['/', '?']).nth(2)? {
            "transfers" => Some(json!({"status": "final", "height": 1}).to_string().into()),
            "handovers" => Some(json!({"handovers": []}).to_string().into()),
            _ => path
                .contains("/blocks/1/")
                .then(|| ProvenBlock { proof, block: Block::clone(&tip.block) }.to_bytes()),
        }
    });
    for command in
        [format!("transfer {} --stale", transfer.id()), "validator checkpoint --stale".into()]
    {
        shell.ok(&format!("{command} --api http://{liar},{}", honest.url));
    }
    assert!((1..280).contains(&DRIPPED.load(Relaxed)), "{DRIPPED:?}");
}

/// The new set's first block is made between the command's question for heights and that for the block.
#[test]
fn a_stale_checkpoint_is_printed_at_the_moment_of_a_handover() {
    static HEIGHT: AtomicU64 = AtomicU64::new(1);
    let trusting = Trusting { period_s: 100 * 365 * 86_400, since_ms: unix_ms() };
    let mut chain = Committee::new(4, 2, EMPTY).with_trusting(trusting);
    let change = chain.change(Action::Add(candidate(4)));
    let (last, first) = (chain.extend(EMPTY, Vec::new(), vec![change]), chain.step());
    let node = Proxy::inventing(move |path| match path {
        "/v1/status" => {
            serde_json::to_vec(&Status { height: Some(HEIGHT.load(Relaxed)), ..Status::default() })
                .ok()
        }
        "/v1/handovers?from_epoch=0" => {
            Some(json!({"handovers": [last.handover()]}).to_string().into())
        }
        "/v1/handovers?from_epoch=1" => Some(json!({"handovers": []}).to_string().into()),
        _ => {
            HEIGHT.store(2, Relaxed);
            let headers = vec![first.block.header().clone()];
            let proof = FinalProof { headers, certificate: first.certificate.clone() };
            Some(ProvenBlock { proof, block: Block::clone(&first.block) }.to_bytes())
        }
    });
    let shell = Shell::new();
    shell.write("genesis.json", json!(chain.genesis()).to_string());
    let line = format!("validator checkpoint --stale --genesis genesis.json --api {}", node.url);
    let printed: Value = serde_json::from_str(&shell.ok(&line)).unwrap();
    assert_eq!(printed["set"]["first_epoch"], 1);
}

/// Those that were cut off at their last block still attest to it, while the next set goes on.
#[test]
fn the_last_block_of_a_set_does_not_pass_for_recent_on_that_sets_word() {
    let mut chain = Committee::new(4, 2, EMPTY);
    let (founded, change) = (chain.clone(), chain.change(Action::Add(candidate(4))));
    let last = chain.extend(EMPTY, Vec::new(), vec![change]);
    let mut answer = json!(AccountAnswer::new(1, EMPTY, None));
    answer["proof"] =
        json!({"path": "00", "headers": [last.block.header()], "certificate": last.certificate});
    let id = *chain.genesis().chain_id();
    let (_shell, node) = node_of(&founded, move |path| {
        let Some(nonce) = path.strip_prefix("/v1/poll?nonce=") else {
            return Some(answer.to_string().into());
        };
        let nonce = serde_json::from_value(json!(nonce)).ok()?;
        let attestations = (0..3).map(|it| attestation(it, &id, nonce, 1, false)).collect();
        serde_json::to_vec(&Poll { levels: Vec::new(), attestations }).ok()
    });
    let node = kestrel_client::Client::new(&node.url).unwrap();
    let mut client = kestrel_client::VerifyingClient::new(node, founded.genesis());
    let (runtime, address) = (tokio::runtime::Runtime::new().unwrap(), Address([7; 32]));
    let refusal = runtime.block_on(client.recent_account(&address, 0)).unwrap_err().to_string();
    assert!(refusal.contains("at least 2"), "{refusal}");
}

#[test]
fn a_watch_takes_no_deposit_from_a_set_that_it_has_seen_retire() {
    let mut chain = Committee::new(4, 2, EMPTY);
    let (founded, change) = (chain.clone(), chain.change(Action::Add(candidate(4))));
    let last = chain.extend(EMPTY, Vec::new(), vec![change]);
    let (handovers, first) = (json!({"handovers": [last.handover()]}), chain.step());
    let proof =
        FinalProof { headers: vec![first.block.header().clone()], certificate: first.certificate };
    let honest = ProvenBlock { proof, block: Block::clone(&first.block) }.to_bytes();

    // The founders sign a header of their own time, whose parent is a made-up block 3.
    let customer = Address([7; 32]);
    let gift = account_key(0).transfer(chain.genesis().chain_id(), customer, 1_000_000, 0);
    let block = chain.propose(EMPTY, vec![gift], Vec::new());
    let own = Header { parent: block.digest(), ..last.block.header().clone() };
    let certificate = chain.certify(&own, &last.set, 0..3);
    let proof = FinalProof { headers: vec![block.header().clone(), own], certificate };
    let forged = ProvenBlock { proof, block }.to_bytes();

    let (shell, _node) = node_of(&founded, move |path| match path {
        "/v1/handovers?from_epoch=0" => Some(handovers.to_string().into()),
        "/v1/handovers?from_epoch=1" => Some(r#"{"handovers": []}"#.into()),
        "/v1/blocks/2/raw?proof=true" => Some(honest.clone()),
        "/v1/blocks/3/raw?proof=true" => Some(forged.clone()),
        _ => None,
    });
    let watch = format!("watch {customer} --from-height 2 --to-height 3");
    shell.fails(&watch, "cannot get block 3: the node's answer does not verify");
}

/// No node gives the handover. The founders sign on as if there had been none.
#[test]
fn a_client_learns_a_change_of_the_set_from_the_block_that_has_it() {
    // The change is in the epoch's last block, or in the one before.
    for (announced, is_stale) in [(2, false), (2, true), (1, false)] {
        let mut chain = Committee::new(4, 3, EMPTY);
        (1..announced).for_each(|_| drop(chain.step()));
        let (mut retired, change) = (chain.clone(), chain.change(Action::Add(candidate(4))));
        let shown = chain.extend(EMPTY, Vec::new(), vec![change]);
        let forged = (announced..=3).map(|_| retired.step()).last().unwrap();
        let proven = |Tip { block, certificate, .. }| {
            let proof = FinalProof { headers: vec![block.header().clone()], certificate };
            ProvenBlock { proof, block: Block::clone(&block) }.to_bytes()
        };
        let (shown, forged) = (proven(shown), proven(forged));
        let (_shell, node) = node_of(&Committee::new(4, 3, EMPTY), move |path| match path {
            _ if path.starts_with("/v1/handovers") => Some(r#"{"handovers": []}"#.into()),
            _ if path.starts_with("/v1/blocks/3/") => Some(forged.clone()),
            _ => path.starts_with("/v1/blocks/").then(|| shown.clone()),
        });
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let node = kestrel_client::Client::new(&node.url).unwrap();
            let client = kestrel_client::VerifyingClient::new(node, chain.genesis());
            let client = client.with_retry_timeout(Duration::ZERO);
            let mut client = if is_stale { client.accept_stale() } else { client };
            // A set's last block needs a link to the next set, unless the chain may have halted on it.
            let is_given = client.block(announced).await.is_ok();
            assert_eq!(is_given, is_stale || announced == 1);
            assert!(client.clone().block(3).await.is_err(), "it believed retired keys");
            assert!(client.block(3).await.is_err());
            assert_eq!(client.trust().latest(), chain.set());
        });
    }
}

#[test]
fn a_list_is_read_again_if_the_signers_of_its_first_part_turn_out_to_have_retired() {
    let mut chain = Committee::new(4, 2, EMPTY);
    let (founded, mut retired) = (chain.clone(), chain.clone());
    let [_, _, forged] = [(); 3].map(|()| retired.step());
    let change = chain.change(Action::Add(candidate(4)));
    let handovers =
        json!({"handovers": [chain.extend(EMPTY, Vec::new(), vec![change]).handover()]});
    let [_, new] = [(); 2].map(|()| chain.step());
    let answer = |tip: &Tip| {
        let mut answer = json!(AccountAnswer::new(3, EMPTY, None));
        answer["proof"] =
            json!({"path": "00", "headers": [tip.block.header()], "certificate": tip.certificate});
        serde_json::from_value::<AccountAnswer>(answer).unwrap()
    };
    let (answers, asked) = ([answer(&forged), answer(&new)], Arc::new(AtomicU64::new(0)));
    let (_shell, node) = node_of(&founded, move |path| {
        let reply = match path {
            "/v1/handovers?from_epoch=0" => handovers.clone(),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}),
            "/v1/accounts" => json!(kestrel_client::AccountsAnswer::from(answers[1].clone())),
            _ => json!(answers[usize::from(asked.fetch_add(1, Relaxed) > 0)]),
        };
        Some(reply.to_string().into())
    });
    let node = kestrel_client::Client::new(&node.url).unwrap();
    let mut client = kestrel_client::VerifyingClient::new(node, founded.genesis());
    let (runtime, list) =
        (tokio::runtime::Runtime::new().unwrap(), [7, 8].map(|it| Address([it; 32])));
    let read = runtime.block_on(client.accounts(&list)).unwrap();
    assert_eq!([read[0].block, read[1].block], [new.block.digest(); 2]);
}

#[test]
fn a_client_takes_no_balance_from_below_a_block_that_its_watch_has_given() {
    let mut chain = Committee::new(4, 8, EMPTY);
    let [old, new] = [chain.step(), chain.step()];
    let proof =
        FinalProof { headers: vec![new.block.header().clone()], certificate: new.certificate };
    let block = ProvenBlock { proof, block: Block::clone(&new.block) }.to_bytes();
    let mut answer = json!(AccountAnswer::new(1, EMPTY, None));
    answer["proof"] =
        json!({"path": "00", "headers": [old.block.header()], "certificate": old.certificate});
    let (_shell, node) = node_of(&chain, move |path| {
        Some(if path.starts_with("/v1/blocks/2/") {
            block.clone()
        } else {
            answer.to_string().into()
        })
    });

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = kestrel_client::Client::new(&node.url).unwrap();
        let mut client = kestrel_client::VerifyingClient::new(node, chain.genesis()).accept_stale();
        assert_eq!(client.account(&Address([7; 32])).await.unwrap().height, 1);
        client.watch([], 2).next().await.unwrap();
        assert!(client.account(&Address([7; 32])).await.is_err(), "it went back to height 1");
    });
}

#[test]
fn a_client_believes_no_set_that_its_watch_has_seen_retire() {
    let mut chain = Committee::new(4, 2, EMPTY);
    // The founders retire with block 1, and go on to sign a history in which they have not.
    let mut retired = chain.clone();
    let [_, _, forged] = [(); 3].map(|()| retired.step());
    let change = chain.change(Action::Add(candidate(4)));
    let handovers =
        json!({"handovers": [chain.extend(EMPTY, Vec::new(), vec![change]).handover()]});
    let new = chain.step();
    let proof =
        FinalProof { headers: vec![new.block.header().clone()], certificate: new.certificate };
    let block = ProvenBlock { proof, block: Block::clone(&new.block) }.to_bytes();
    let mut answer = json!(AccountAnswer::new(3, EMPTY, None));
    answer["proof"] = json!({"path": "00", "headers": [forged.block.header()], "certificate": forged.certificate});
    let (_shell, node) = node_of(&chain, move |path| {
        Some(match path {
            "/v1/blocks/2/raw?proof=true" => block.clone(),
            "/v1/handovers?from_epoch=0" => handovers.to_string().into(),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}).to_string().into(),
            _ => answer.to_string().into(),
        })
    });

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = kestrel_client::Client::new(&node.url).unwrap();
        let mut client = kestrel_client::VerifyingClient::new(node, chain.genesis()).accept_stale();
        client.watch([], 2).next().await.unwrap();
        assert!(client.account(&Address([7; 32])).await.is_err(), "it believed retired keys");
        assert_eq!(client.trust().latest(), chain.set());
    });
}

/// A chain whose founders retire with block 2, its handovers, and their word for an account at
/// height 1, which is an hour old.
fn retired_founders() -> (Committee, Value, Value) {
    let mut chain = Committee::new(4, 3, EMPTY);
    let first = chain.step();
    let header = Header { timestamp: unix_ms() - 3_600_000, ..first.block.header().clone() };
    let certificate = chain.certify(&header, &first.set, 0..3);
    let mut answer = json!(AccountAnswer::new(1, EMPTY, None));
    answer["proof"] = json!({"path": "00", "headers": [header], "certificate": certificate});
    let change = chain.change(Action::Add(candidate(4)));
    let handover = chain.extend(EMPTY, Vec::new(), vec![change]).handover();
    (chain, json!({"handovers": [handover]}), answer)
}

#[test]
fn a_client_does_not_fall_back_on_an_old_answer_whose_signers_it_has_since_seen_retire() {
    let (mut chain, handovers, old) = retired_founders();
    let (_shell, liar) = node_of(&chain, move |_| Some(old.to_string().into()));
    // The second node leads the client to the new set, and then fails.
    let new = chain.step();
    let mut broken = json!(AccountAnswer::new(3, EMPTY, None));
    broken["proof"] =
        json!({"path": "", "headers": [new.block.header()], "certificate": new.certificate});
    let (_shell, second) = node_of(&chain, move |path| {
        Some(match path {
            "/v1/handovers?from_epoch=0" => handovers.to_string().into(),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}).to_string().into(),
            _ => broken.to_string().into(),
        })
    });

    let nodes = [&liar, &second].map(|node| kestrel_client::Client::new(&node.url).unwrap());
    let nodes = kestrel_client::Nodes::new(nodes).unwrap();
    let mut client = kestrel_client::VerifyingClient::new(nodes, chain.genesis());
    let answer =
        tokio::runtime::Runtime::new().unwrap().block_on(client.account(&Address([7; 32])));
    assert_eq!(client.trust().latest(), chain.set());
    assert!(answer.is_err(), "it believed retired keys");
}

#[test]
fn a_client_takes_no_answer_whose_signers_a_clone_sees_retire_while_it_waits() {
    let (chain, handovers, old) = retired_founders();
    let clone = Arc::new(std::sync::OnceLock::<kestrel_client::VerifyingClient>::new());
    let waiting = clone.clone();
    let (_shell, node) = node_of(&chain, move |path| {
        Some(match path {
            "/v1/handovers?from_epoch=0" => handovers.to_string().into(),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}).to_string().into(),
            _ => {
                let (mut clone, runtime) =
                    (waiting.get()?.clone(), tokio::runtime::Handle::current());
                tokio::task::block_in_place(|| runtime.block_on(clone.follow_sets())).unwrap();
                old.to_string().into()
            }
        })
    });

    let node = kestrel_client::Client::new(&node.url).unwrap();
    let client = clone.get_or_init(|| kestrel_client::VerifyingClient::new(node, chain.genesis()));
    let mut client = client.clone();
    let answer =
        tokio::runtime::Runtime::new().unwrap().block_on(client.account(&Address([7; 32])));
    assert_eq!(client.trust().latest(), chain.set());
    assert!(answer.is_err(), "it believed retired keys");
}

/// The word of the signers of `tip` that there is no account at its height, dated `timestamp`.
fn no_account_at(chain: &mut Committee, tip: &Tip, timestamp: u64) -> Value {
    let header = Header { timestamp, ..tip.block.header().clone() };
    let certificate = chain.certify(&header, &tip.set, 0..tip.set.quorum());
    let mut answer = json!(AccountAnswer::new(header.height, EMPTY, None));
    answer["proof"] = json!({"path": "00", "headers": [header], "certificate": certificate});
    answer
}

#[test]
fn nothing_that_retired_keys_said_of_a_later_height_outlasts_the_news_of_their_handover() {
    let (now, day) = (unix_ms(), 86_400_000);
    let trusting = Trusting { period_s: 86_400, since_ms: now };
    let mut chain = Committee::new(4, 3, EMPTY).with_trusting(trusting);
    let mut fork = chain.clone();
    let high = (0..9).map(|_| fork.step()).last().unwrap();
    let forged = no_account_at(&mut fork, &high, now + 1000 * day);
    let (_shell, liar) = node_of(&chain, move |_| Some(forged.to_string().into()));

    chain.step();
    let change = chain.change(Action::Add(candidate(4)));
    let handover = chain.extend(EMPTY, Vec::new(), vec![change]).handover();
    let new = chain.step();
    let answer = no_account_at(&mut chain, &new, now);
    // Its first answer is too low for a client that has believed the liar, but leads to the new set.
    let (_shell, honest) = node_of(&chain, move |path| {
        let reply = match path {
            "/v1/handovers?from_epoch=0" => json!({"handovers": [handover]}),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}),
            _ => answer.clone(),
        };
        Some(reply.to_string().into())
    });

    let nodes = [&liar, &honest].map(|node| kestrel_client::Client::new(&node.url).unwrap());
    let nodes = kestrel_client::Nodes::new(nodes).unwrap();
    let mut client = kestrel_client::VerifyingClient::new(nodes, chain.genesis());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut height = || runtime.block_on(client.account(&Address([7; 32]))).map(|it| it.height);
    assert!(!matches!(height(), Ok(9)), "it believed retired keys");
    assert_eq!(height().unwrap(), 3);
    assert!(client.trust().check_age_at(1, unix_ms() + 2 * day).is_err());
}

#[test]
fn a_payment_is_found_below_a_height_at_which_retired_keys_called_its_nonce_unused() {
    let mut chain = Committee::new(4, 3, EMPTY);
    let mut fork = chain.clone();
    let high = (0..9).map(|_| fork.step()).last().unwrap();
    let forged = no_account_at(&mut fork, &high, unix_ms());

    let (key, id) = (account_key(0), *chain.genesis().chain_id());
    let transfer = key.transfer(&id, Address([7; 32]), 1, 0);
    let sender = Account { balance: 90, nonce: 1 };
    let leaf = Leaf { key: key.address().key(), value: sender.to_value() };
    let root = Hash::of_leaf(&leaf);
    chain.step();
    let change = chain.change(Action::Add(candidate(4)));
    let handover = chain.extend(EMPTY, Vec::new(), vec![change]).handover();
    let paid = chain.extend(root, vec![transfer], Vec::new());
    let proof =
        FinalProof { headers: vec![paid.block.header().clone()], certificate: paid.certificate };
    let block = ProvenBlock { proof, block: Block::clone(&paid.block) }.to_bytes();
    let later = Vec::from_iter((4..=10).map(|_| chain.extend(root, Vec::new(), Vec::new())));
    let tip = later.last().unwrap();
    let mut used = json!(AccountAnswer::new(10, root, Some(sender)));
    let path = format!("40{}02{}", hex::encode(leaf.key.0), hex::encode(leaf.value.as_bytes()));
    used["proof"] =
        json!({"path": path, "headers": [tip.block.header()], "certificate": tip.certificate});

    let asked = Arc::new(AtomicU64::new(0));
    let (_shell, node) = node_of(&chain, move |path| {
        let reply = match path {
            "/v1/handovers?from_epoch=0" => json!({"handovers": [handover]}),
            "/v1/handovers?from_epoch=1" => json!({"handovers": []}),
            "/v1/transfers" => json!({"accepted": 1, "rejected": []}),
            _ if path.starts_with("/v1/blocks/3/") => return Some(block.clone()),
            _ if path.starts_with("/v1/headers/") => {
                let headers = later.iter().rev().map(|it| it.block.header());
                let page = headers.skip_while(|it| !path.contains(&format!("/{}?", it.height)));
                json!({"headers": Vec::from_iter(page)})
            }
            _ if !path.starts_with("/v1/accounts/") => return None,
            _ if asked.fetch_add(1, Relaxed) == 0 => forged.clone(),
            _ => used.clone(),
        };
        Some(reply.to_string().into())
    });
    let node = kestrel_client::Client::new(&node.url).unwrap();
    let mut client = kestrel_client::VerifyingClient::new(node, chain.genesis());
    let payment = kestrel_client::Payment { transfer, unused_at: 2 };
    let receipt = tokio::runtime::Runtime::new().unwrap().block_on(client.send(&payment));
    assert_eq!(receipt.unwrap().height, 3);
}

#[test]
fn a_proxys_password_is_sent_and_never_shown() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let host = proxy.local_addr().unwrap();
    let heard = thread::spawn(move || {
        let lines = io::BufRead::lines(io::BufReader::new(proxy.accept().unwrap().0));
        Vec::from_iter(lines.map(Result::unwrap).take_while(|line| !line.is_empty()))
    });
    let (shell, url) = (Shell::new(), format!("http://bob:hunter2@{host}"));
    for api in [url.clone(), format!("{url}/?query"), url.replace("http://", "")] {
        let said = String::from_utf8(shell.output(&format!("status --api {api}")).stderr).unwrap();
        assert!(said.contains(&host.to_string()) && !said.contains("hunter2"), "{said}");
    }
    assert!(heard.join().unwrap().contains(&"authorization: Basic Ym9iOmh1bnRlcjI=".into()));
    assert!(!format!("{:?}", kestrel_client::Client::new(&url)).contains("hunter2"));
}

#[test]
fn a_password_whose_slash_or_comma_was_not_escaped_is_never_shown() {
    let shell = Shell::new();
    for password in ["/hunter2", "12/hunter2", "hunter2,x", "12,hunter2,x"] {
        let output = shell.output(&format!("status --api http://localhost:{password}@127.0.0.1:1"));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains("is not an address") && !said.contains("hunter2"), "{said}");
    }
}

#[test]
fn no_command_takes_a_candidate_whose_file_was_changed_on_the_way() {
    let mut shell = Shell::with_testnet("--followers 1");
    shell.variables.push(("KESTREL_GENESIS", "net/genesis.json".into()));
    for node in 0..5 {
        let file = shell.ok(&format!("validator candidate --home net/node{node}"));
        shell.write(&format!("c{node}"), file);
    }
    shell.ok("validator add c4 --offline --out genuine");
    let (genuine, governor) = (shell.json("c4"), shell.ok("address net/governance/0.key"));
    shell.write("a.csv", format!("address,balance\n{governor},5\ntotal,5\n"));
    let found = format!(
        "genesis c0 c1 c2 forged --accounts-file a.csv --governor {governor} --threshold 1"
    );
    let old = shell.json("c0")["mesh_key"].as_str().unwrap().to_owned();

    let stolen = json!(usurper(&serde_json::from_value(genuine.clone()).unwrap()));
    let mut moved = genuine.clone();
    moved["state_address"] = "evil.example:9002".into();
    for (mut forged, endorsement) in [
        (stolen.clone(), &genuine["endorsement"]),
        (stolen, &Value::Null),
        (moved, &genuine["endorsement"]),
    ] {
        forged["endorsement"] = endorsement.clone();
        shell.write("forged", forged.to_string());
        shell.fails("validator add forged --offline --out new", NOT_SIGNED);
        shell.fails(&format!("validator replace {old} forged --offline --out new"), NOT_SIGNED);
        shell.fails(&found, NOT_SIGNED);

        // Whoever carries the change from one governor to the next can try the same.
        let mut change = shell.json("genuine");
        let fields = forged.as_object_mut().unwrap();
        match fields.remove("endorsement").unwrap() {
            Value::Null => change.as_object_mut().unwrap().remove("endorsement").map(drop).unwrap(),
            endorsement => change["endorsement"] = endorsement,
        }
        change["action"]["add"] = forged;
        shell.write("change", change.to_string());
        for command in ["sign change", "sign change --key net/governance/0.key", "submit change"] {
            shell.fails(&format!("validator {command}"), NOT_SIGNED);
        }
    }
    shell.ok("validator sign genuine --key net/governance/0.key");
}

/// A genesis file holds no endorsements, so whoever makes it can still do this.
#[test]
fn a_node_whose_name_has_another_vote_key_says_so_and_not_that_it_votes() {
    let shell = Shell::with_testnet("");
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let name = Secret::read(&shell.path("net/node0/node.key")).unwrap().node_key().mesh_key();
    let founders: Vec<Candidate> =
        serde_json::from_value(shell.json("net/genesis.json")["validators"].clone()).unwrap();
    let seat = |it: Candidate| if it.validator.mesh_key == name { usurper(&it) } else { it };
    let (founders, governance) =
        (founders.into_iter().map(seat).collect(), genesis.governance().clone());
    let genesis = Genesis::new(genesis.state_root(), founders, governance, genesis.epochs());
    let genesis = json!(genesis.unwrap()).to_string();
    let _nodes = [0, 1, 2, 3].map(|node| {
        let home = format!("net/node{node}");
        shell.write(&format!("{home}/genesis.json"), &genesis);
        // The state is the same, but these name the chain that it was made for.
        fs::remove_file(shell.path(&format!("{home}/data/identity.json"))).unwrap();
        let files = fs::read_dir(shell.path(&format!("{home}/data/state"))).unwrap().flatten();
        let names = files.filter(|it| it.path().extension().is_some_and(|it| it == "chain"));
        names.for_each(|it| fs::remove_file(it.path()).unwrap());
        shell.start_node(&home, "")
    });
    shell.await_status("net/node0", |status| {
        assert_eq!(status["voting"], false, "it says that it votes");
        status["height"].as_u64() > Some(8)
    });
    await_log(&shell, 0, "with another vote key");
    assert!(shell.ok("status --home net/node0").contains("with another vote key"));
    assert!(!shell.ok("status --home net/node1").contains("with another vote key"));
}

#[test]
fn no_command_pays_or_appoints_an_address_for_which_anyone_can_sign() {
    let chain = Committee::new(4, 8, EMPTY);
    let ((shell, _node), anyones) = (node_of(&chain, |_| None), Address([0; 32]));
    shell.ok("keygen my.key");
    for once in ["", " --once w"] {
        let output = shell.output(&format!("send --key my.key --to {anyones} --amount 5{once}"));
        assert_eq!(output.status.code(), Some(2), "a script could not tell that it is hopeless");
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.starts_with("error: ") && said.lines().count() == 1, "{said}");
        assert!(said.contains("anyone can spend"), "{said}");
    }
    let appoint = format!("validator governors --governor {anyones} --threshold 1");
    shell.fails(&format!("{appoint} --offline --out change"), "anyone can sign");
}

#[test]
fn no_genesis_is_made_with_money_at_such_an_address() {
    let shell = Shell::with_testnet("");
    for node in 0..4 {
        let file = shell.ok(&format!("validator candidate --home net/node{node}"));
        shell.write(&format!("c{node}"), file);
    }
    let (governor, anyones) = (shell.ok("address net/governance/0.key"), Address([0; 32]));
    shell.write("a.csv", format!("address,balance\n{governor},5\n{anyones},5\n"));
    let rules = format!("--governor {governor} --threshold 1");
    shell.fails(&format!("genesis c0 c1 c2 c3 --accounts-file a.csv {rules}"), "anyone can spend");
}
