//! Settling an old payment through a node that has retired keys, or has dropped the payment's block.

use std::{
    collections::HashMap,
    net::Shutdown,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use kestrel_client::{AccountAnswer, AccountQuery, ApiError, ErrorCode, Headers, Payment};
use kestrel_ledger::{
    Account, Action, Address, Block, FinalProof, Handover, Poll, ProvenBlock, Tip, Transfer, Trust,
    Wire,
    testing::{Committee, attestation, candidate},
};
use kestrel_node::home::Secret;
use kestrel_trie::{Hash, Leaf};
use serde_json::json;

use crate::{
    forgeries::serve,
    payers_chain::{Wallet, last_payment},
    proxy::Proxy,
    shell::Shell,
};

const FRIEND: Address = Address([7; 32]);
/// The sender, once its first payment is made.
const SENDER: Account = Account { balance: 90, nonce: 1 };
const HANDOVERS: &str = "/v1/handovers?from_epoch=0";

/// A payment in block 1. The founders retire with block 3, and the commands start from the next set.
struct Scene {
    shell: Shell,
    founded: Committee,
    /// The same chain after block 4.
    chain: Committee,
    transfer: Transfer,
    root: Hash,
    /// What the node replies, by the start of the path.
    replies: HashMap<String, Vec<u8>>,
}

impl Scene {
    fn new() -> Self {
        let mut shell = Shell::new();
        shell.ok("keygen my.key");
        let key = Secret::read(&shell.path("my.key")).unwrap().account_key();
        let leaf = Leaf { key: key.address().key(), value: SENDER.to_value() };
        let (root, founded) = (Hash::of_leaf(&leaf), Committee::new(4, 4, Hash::EMPTY));
        let transfer = key.unique_transfer(founded.genesis().chain_id(), FRIEND, 10, 0);

        let (chain, mut trust) = (founded.clone(), Trust::new(founded.genesis()));
        let payment = Payment { transfer, unused_at: 0 };
        let mut saved = json!(payment);
        saved["checkpoint"] = json!(trust.checkpoint());
        shell.write("invoice", saved.to_string());
        shell.write("record", json!({"payment": saved, "stage": "accepted"}).to_string());
        shell.variables.push(("KESTREL_CHECKPOINT", "checkpoint.json".into()));

        let mut scene = Self { shell, founded, chain, transfer, root, replies: HashMap::new() };
        scene.reply("/v1/transfers", json!({"accepted": 1, "rejected": []}));
        scene.reply("/v1/handovers?from_epoch=1", json!({"handovers": []}));
        trust.advance(&scene.begin_with(transfer)).unwrap();
        scene.shell.write("checkpoint.json", json!(trust.checkpoint()).to_string());
        scene
    }

    fn show_sender(&mut self, tip: &Tip) {
        self.show_account(tip, SENDER);
    }

    fn show_account(&mut self, Tip { block, certificate, .. }: &Tip, sender: Account) {
        let leaf = Leaf { key: self.transfer.from.key(), value: sender.to_value() };
        let root = Hash::of_leaf(&leaf);
        let mut account = json!(AccountAnswer::new(block.height(), root, Some(sender)));
        let path = format!("40{}02{}", hex::encode(leaf.key.0), hex::encode(leaf.value.as_bytes()));
        account["proof"] =
            json!({"path": path, "headers": [block.header()], "certificate": certificate});
        self.reply("/v1/accounts/", account);
    }

    /// What a copy of the key signs with the payment's nonce.
    fn rival(&self) -> Transfer {
        let key = Secret::read(&self.shell.path("my.key")).unwrap().account_key();
        key.transfer(self.founded.genesis().chain_id(), FRIEND, 11, 0)
    }

    fn reply(&mut self, path: &str, reply: impl serde::Serialize) {
        self.replies.insert(path.into(), serde_json::to_vec(&reply).unwrap());
    }

    fn show(&mut self, Tip { block, certificate, .. }: &Tip) {
        let proof =
            FinalProof { headers: vec![block.header().clone()], certificate: certificate.clone() };
        let proven = ProvenBlock { proof, block: Block::clone(block) };
        self.replies.insert(format!("/v1/blocks/{}/", block.height()), proven.to_bytes());
    }

    /// Shows the four blocks of a chain whose first one holds `transfer`. Returns its handover.
    fn begin_with(&mut self, transfer: Transfer) -> Handover {
        let mut chain = self.founded.clone();
        let change = chain.change(Action::Add(candidate(4)));
        let paid = chain.extend(self.root, vec![transfer], vec![change]);
        let tips = [paid, chain.step(), chain.step(), chain.step()];
        let headers = Vec::from_iter(tips.iter().rev().map(|it| it.block.header()));
        self.reply("/v1/headers/4", json!({"headers": headers}));
        self.reply(HANDOVERS, json!({"handovers": [tips[2].handover()]}));
        tips.iter().for_each(|tip| self.show(tip));
        self.show_sender(&tips[3]);
        self.chain = chain;
        tips[2].handover().unwrap()
    }

    fn serve(&mut self) -> Proxy {
        let (replies, chain) = (self.replies.clone(), *self.founded.genesis().chain_id());
        serve(&mut self.shell, &self.founded, move |path| {
            if let Some(nonce) = path.strip_prefix("/v1/poll?nonce=") {
                let nonce = nonce.parse().ok()?;
                let attestations =
                    (0..5).map(|it| attestation(it, &chain, nonce, 4, false)).collect();
                return serde_json::to_vec(&Poll { levels: Vec::new(), attestations }).ok();
            }
            replies.iter().find(|(start, _)| path.starts_with(*start)).map(|it| it.1.clone())
        })
    }
}

fn send(flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount 10 {flags}")
}

/// A payment that is not equal to that one.
fn other(flags: &str) -> String {
    send(flags).replace(" 10 ", " 12 ")
}

/// Runs a command that prints its payment and then fails.
#[track_caller]
fn is_refused(shell: &Shell, flags: &str, advice: &str) {
    let files = || shell.read("invoice");
    let before = files();
    let output = shell.output(&send(flags));
    assert_eq!(files(), before, "the file has another payment or outcome");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(advice), "{said}");
}

#[test]
fn retired_keys_cannot_make_up_a_rival_and_so_have_a_payment_made_again() {
    let mut scene = Scene::new();
    let honest = scene.replies.clone();
    scene.show(&scene.founded.clone().extend(scene.root, vec![scene.rival()], Vec::new()));
    let _liar = scene.serve();
    is_refused(&scene.shell, "--once invoice", "no headers link");

    // The checkpoint's set may have retired too, and its keys can forge the headers as well.
    scene.begin_with(Transfer { amount: 11, ..scene.transfer });
    let _liar = scene.serve();
    is_refused(&scene.shell, "--once invoice", "its sender has not signed");

    scene.replies = honest;
    let _honest = scene.serve();
    assert!(scene.shell.ok(&send("--once invoice")).contains("final at 1"));
}

/// The true block 1 holds a rival, so the payment was never made.
#[test]
fn retired_keys_cannot_make_up_a_receipt_or_a_deposit_in_a_block_of_their_own_time() {
    let mut scene = Scene::new();
    let forged = scene.replies.clone();
    scene.begin_with(scene.rival());
    scene.shell.variables.retain(|(name, _)| *name != "KESTREL_CHECKPOINT");
    for path in ["/v1/blocks/1/", "/v1/headers/4"] {
        scene.replies.insert(path.into(), forged[path].clone());
        let liar = scene.serve();
        is_refused(&scene.shell, "--once invoice", "no headers link");

        let node = kestrel_client::Client::new(&liar.url).unwrap();
        let mut client = kestrel_client::VerifyingClient::new(node, scene.founded.genesis());
        let deposit = tokio::runtime::Runtime::new().unwrap().block_on(async {
            client.follow_sets().await.unwrap();
            client.watch([FRIEND], 1).next().await
        });
        assert!(deposit.unwrap_err().to_string().contains("no headers link"));
    }
}

#[test]
fn a_callers_own_handover_vouches_only_for_itself_and_its_ancestors() {
    let mut scene = Scene::new();
    let own = scene.begin_with(scene.rival());
    let mut trust = Trust::new(scene.founded.genesis());
    trust.advance(&own).unwrap();
    for (transfer, is_true) in [(scene.rival(), true), (scene.transfer, false)] {
        // This chain ends with the founders' last block.
        let mut chain = scene.founded.clone();
        let change = chain.change(Action::Add(candidate(4)));
        let tips =
            [chain.extend(scene.root, vec![transfer], vec![change]), chain.step(), chain.step()];
        scene.replies.clear();
        let headers = Vec::from_iter(tips.iter().rev().map(|it| it.block.header()));
        scene.reply("/v1/headers/3", json!({"headers": headers}));
        scene.show(&tips[0]);
        scene.show_sender(&tips[2]);

        let halted = scene.serve();
        let node = kestrel_client::Client::new(&halted.url).unwrap();
        let client = kestrel_client::VerifyingClient::trusting(node.into(), trust.clone());
        let mut client = client.with_own_handover(&own).with_retry_timeout(Duration::ZERO);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let stale = AccountQuery { stale: true, ..AccountQuery::default() };
            assert_eq!(client.block(1).await.is_ok(), is_true);
            assert_eq!(client.account_with(&transfer.from, stale).await.is_ok(), is_true);
            assert!(client.account(&transfer.from).await.is_err());
        });
    }
}

#[test]
fn a_payments_own_set_is_believed_only_if_it_leads_to_the_checkpoint() {
    let mut scene = Scene::new();
    // The founders deny that they have retired, and date the payment after that.
    let mut chain = scene.founded.clone();
    let transfers = |height| Vec::from_iter((height == 4).then_some(scene.transfer));
    let tips = [1, 2, 3, 4].map(|height| chain.extend(scene.root, transfers(height), Vec::new()));
    tips.iter().for_each(|tip| scene.show(tip));
    scene.reply(HANDOVERS, json!({"handovers": []}));
    let _liar = scene.serve();
    is_refused(&scene.shell, "--once invoice", "no headers link");
}

#[test]
fn a_set_is_not_believed_if_the_payment_or_the_record_holds_its_successor() {
    let mut scene = Scene::new();
    scene.shell.variables.retain(|(name, _)| *name != "KESTREL_CHECKPOINT");
    let transfer = scene.transfer;
    let mut saved = json!(Payment { transfer, unused_at: 4 });
    saved["checkpoint"] = scene.shell.json("checkpoint.json");
    scene.shell.write("invoice", saved.to_string());
    let stage = json!({"settled": {"paid": true, "height": 5}});
    scene.shell.write("record", json!({"payment": saved, "stage": stage}).to_string());
    let paid = scene.chain.extend(scene.root, vec![transfer], Vec::new());
    scene.show(&paid);
    scene.show_sender(&paid);

    // The founders deny that they have retired, and put the payment in a block of their own.
    let (honest, mut fork) = (scene.replies.clone(), scene.founded.clone());
    let transfers = |height| Vec::from_iter((height == 5).then_some(transfer));
    let [.., forged] = [1, 2, 3, 4, 5].map(|it| fork.extend(scene.root, transfers(it), Vec::new()));
    scene.show(&forged);
    scene.show_sender(&forged);
    scene.reply(HANDOVERS, json!({"handovers": []}));
    let _liar = scene.serve();
    is_refused(&scene.shell, "--once invoice", "a history without the validators");
    is_refused(&scene.shell, "--record record --no-wait", "a history without the validators");

    scene.replies = honest;
    let _honest = scene.serve();
    assert!(scene.shell.ok(&send("--once invoice")).contains("final at 5"));
}

#[test]
fn a_node_that_has_yet_to_reach_the_saved_set_is_waited_for() {
    let mut scene = Scene::new();
    scene.shell.variables.retain(|(name, _)| *name != "KESTREL_CHECKPOINT");
    let mut saved = json!(Payment { transfer: scene.transfer, unused_at: 4 });
    saved["checkpoint"] = scene.shell.json("checkpoint.json");
    scene.shell.write("invoice", saved.to_string());
    let paid = scene.chain.extend(scene.root, vec![scene.transfer], Vec::new());
    scene.show(&paid);
    scene.show_sender(&paid);
    let later = scene.replies.clone();
    let first = scene.founded.clone().extend(scene.root, Vec::new(), Vec::new());
    scene.show_sender(&first);
    scene.reply(HANDOVERS, json!({"handovers": []}));

    // It catches up only while it holds a query for a height that it lacks.
    let (earlier, has_caught_up) = (scene.replies, Arc::new(AtomicBool::new(false)));
    let _node = serve(&mut scene.shell, &scene.founded, move |path| {
        has_caught_up.fetch_or(path.contains("min_height=4"), SeqCst);
        let replies = if has_caught_up.load(SeqCst) { &later } else { &earlier };
        replies.iter().find(|(start, _)| path.starts_with(*start)).map(|it| it.1.clone())
    });
    assert!(scene.shell.ok(&send("--once invoice")).contains("final at 5"));
}

#[test]
fn a_payment_whose_block_every_node_has_dropped_holds_up_its_key_only_once() {
    let mut scene = Scene::new();
    scene.reply("/v1/blocks/1/", ApiError::new(ErrorCode::Gone, "it was dropped"));
    let _pruned = scene.serve();
    let next = other("--record record --no-wait");
    scene.shell.fails(&next, "may or may not be paid");
    assert!(scene.shell.ok(&next).contains("nonce    1"));
    // Its own file neither succeeds nor pays again.
    is_refused(&scene.shell, "--once invoice", "keeps the history");
}

#[test]
fn a_payment_that_another_command_has_proven_stays_proven_once_its_block_is_dropped() {
    for is_resumed in [true, false] {
        let mut scene = Scene::new();
        leave_unsettled(&scene.shell);
        let whole = scene.replies.clone();
        scene.reply("/v1/blocks/1/", ApiError::new(ErrorCode::Gone, "it was dropped"));
        let (pruned, _pruned) = (scene.replies.clone(), scene.serve());
        is_refused(&scene.shell, "--once invoice --record record", "keeps the history");

        scene.replies = whole;
        let _whole = scene.serve();
        let resume = format!("send --key my.key --record record --resume {}", scene.transfer.id());
        scene.shell.ok(&if is_resumed { resume } else { other("--record record --no-wait") });

        scene.replies = pruned;
        let _pruned = scene.serve();
        assert!(scene.shell.ok(&send("--once invoice --record new")).contains("final at 1"));
    }
}

/// Checks that `--once` goes on to sign a new payment. A wrong `--nonce` stops it there.
#[track_caller]
fn signs_anew(shell: &Shell) {
    let output = shell.output(&send("--once invoice --nonce 7"));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("the sender's next nonce is 1"), "{said}");
}

#[test]
fn a_payment_that_another_command_has_proven_lost_is_signed_anew_once_that_block_is_dropped() {
    for is_resumed in [true, false] {
        let mut scene = Scene::new();
        leave_unsettled(&scene.shell);
        let gone = ApiError::new(ErrorCode::Gone, "it was dropped");
        scene.reply("/v1/blocks/1/", &gone);
        let _pruned = scene.serve();
        is_refused(&scene.shell, "--once invoice --record record", "keeps the history");

        scene.begin_with(scene.rival());
        let _whole = scene.serve();
        let resume = format!("send --key my.key --record record --resume {}", scene.transfer.id());
        let next = other("--record record --nonce 7");
        assert!(!scene.shell.output(if is_resumed { &resume } else { &next }).status.success());

        scene.reply("/v1/blocks/1/", &gone);
        let _pruned = scene.serve();
        // A link to the file would otherwise lead nowhere, and be refused for good.
        assert!(scene.shell.path("invoice").exists(), "only its own command removes the file");
        signs_anew(&scene.shell);
    }
}

#[test]
fn a_link_to_a_lost_payment_can_be_used_again_after_a_run_that_signed_nothing() {
    let mut scene = Scene::new();
    std::os::unix::fs::symlink("invoice", scene.shell.path("link")).unwrap();
    scene.begin_with(scene.rival());
    let _node = scene.serve();
    for _ in 0..2 {
        let said = scene.shell.output(&send("--once link --nonce 7")).stderr;
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains("the sender's next nonce is 1"), "{said}");
    }
}

#[test]
fn a_recent_rival_is_found_though_the_first_block_of_the_checkpoints_set_is_dropped() {
    let mut scene = Scene::new();
    let rival = scene.rival();
    let tip = scene.chain.extend(scene.root, vec![rival], Vec::new());
    scene.show(&tip);
    scene.show_sender(&tip);
    for height in 1..=4 {
        let gone = ApiError::new(ErrorCode::Gone, "it was dropped");
        scene.reply(&format!("/v1/blocks/{height}/"), gone);
    }

    // The founders deny that they have retired, and put the rival in a block of their own.
    let (honest, mut fork) = (scene.replies.clone(), scene.founded.clone());
    let transfers = |height| Vec::from_iter((height == 5).then_some(rival));
    let [.., forged] = [1, 2, 3, 4, 5].map(|it| fork.extend(scene.root, transfers(it), Vec::new()));
    scene.show(&forged);
    scene.reply(HANDOVERS, json!({"handovers": []}));
    let _liar = scene.serve();
    is_refused(&scene.shell, "--once invoice --record other", "does not verify");

    scene.replies = honest;
    let _honest = scene.serve();
    signs_anew(&scene.shell);
}

#[test]
fn a_payment_is_proven_though_the_first_block_of_the_checkpoints_set_is_in_a_nodes_gap() {
    let mut scene = Scene::new();
    scene.reply("/v1/blocks/4/", ApiError::not_yet("the block is not here yet"));
    let _node = scene.serve();
    assert!(scene.shell.ok(&send("--once invoice")).contains("final at 1"));
}

/// Makes the payment of `invoice` the key's last, as if its command had been killed.
fn leave_unsettled(shell: &Shell) {
    let record = json!({"payment": shell.json("invoice"), "stage": "named", "once": "invoice"});
    shell.write("record", record.to_string());
}

#[test]
fn a_payment_with_a_file_of_its_own_does_not_hold_up_its_key_while_its_block_is_in_a_gap() {
    let mut scene = Scene::new();
    leave_unsettled(&scene.shell);
    let (whole, invoice) = (scene.replies.clone(), scene.shell.read("invoice"));
    scene.reply("/v1/blocks/1/", ApiError::not_yet("the block is not here yet"));
    let _gap = scene.serve();
    assert!(scene.shell.ok(&other("--record record --no-wait")).contains("nonce    1"));
    assert_eq!(scene.shell.read("invoice"), invoice, "an outcome was noted");

    scene.replies = whole;
    let _whole = scene.serve();
    assert!(scene.shell.ok(&send("--once invoice --record other")).contains("final at 1"));
}

/// Its block may well be there, and its file must be told before that is dropped.
#[test]
fn a_payment_whose_nonce_is_used_only_after_a_refusal_is_not_passed_over() {
    let mut scene = Scene::new();
    leave_unsettled(&scene.shell);
    scene.reply("/v1/transfers", ApiError::new(ErrorCode::NotFound, "no such route"));
    let unused = Account { nonce: 0, ..SENDER };
    let root = Hash::of_leaf(&Leaf { key: scene.transfer.from.key(), value: unused.to_value() });
    let tip = scene.chain.extend(root, Vec::new(), Vec::new());
    scene.show_account(&tip, unused);
    let earlier = scene.replies.clone();
    let tip = scene.chain.extend(scene.root, vec![scene.transfer], Vec::new());
    scene.show_sender(&tip);

    let (later, is_sent) = (scene.replies, Arc::new(AtomicBool::new(false)));
    let _node = serve(&mut scene.shell, &scene.founded, move |path| {
        is_sent.fetch_or(path == "/v1/transfers", SeqCst);
        let replies = if is_sent.load(SeqCst) { &later } else { &earlier };
        replies.iter().find(|(start, _)| path.starts_with(*start)).map(|it| it.1.clone())
    });
    scene.shell.fails(&other("--record record --no-wait"), "must be settled first");
    assert_eq!(last_payment(&scene.shell, "record")["transfer"], json!(scene.transfer));
}

#[test]
fn a_payment_without_a_file_holds_up_its_key_only_once_while_its_block_is_in_a_gap() {
    let mut scene = Scene::new();
    scene.reply("/v1/blocks/1/", ApiError::not_yet("the block is not here yet"));
    let _gap = scene.serve();
    let next = other("--record record --no-wait");
    scene.shell.fails(&next, "may or may not be paid");
    assert!(scene.shell.ok(&next).contains("nonce    1"));
}

/// Serves two nodes. One has dropped the payment's block, and the other gives `junk` for it.
fn serve_junk_beside_a_pruned_node(scene: &mut Scene, junk: Vec<u8>) -> [Proxy; 2] {
    scene.replies.insert("/v1/blocks/1/".into(), junk);
    let liar = scene.serve();
    scene.reply("/v1/blocks/1/", ApiError::new(ErrorCode::Gone, "it was dropped"));
    let pruned = scene.serve();
    scene.shell.variables.push(("KESTREL_API", format!("{},{}", liar.url, pruned.url)));
    [liar, pruned]
}

#[test]
fn a_payment_with_a_file_of_its_own_does_not_hold_up_its_key_while_a_node_gives_junk_for_its_block()
{
    for is_a_block in [false, true] {
        let mut scene = Scene::new();
        leave_unsettled(&scene.shell);
        let invoice = scene.shell.read("invoice");
        let other_block = scene.replies["/v1/blocks/2/"].clone();
        let junk = if is_a_block { other_block } else { b"<html>hello</html>".into() };
        let _nodes = serve_junk_beside_a_pruned_node(&mut scene, junk);
        assert!(scene.shell.ok(&other("--record record --no-wait")).contains("nonce    1"));
        assert_eq!(scene.shell.read("invoice"), invoice, "an outcome was noted");
        is_refused(&scene.shell, "--once invoice --record other", "may or may not be paid");
    }
}

#[test]
fn a_payment_without_a_file_holds_up_its_key_only_once_while_a_node_gives_junk_for_its_block() {
    let mut scene = Scene::new();
    let _nodes = serve_junk_beside_a_pruned_node(&mut scene, b"<html>hello</html>".into());
    let next = other("--record record --no-wait");
    assert!(!scene.shell.output(&next).status.success());
    assert!(scene.shell.ok(&next).contains("nonce    1"));
}

#[test]
fn an_older_payment_does_not_displace_one_whose_outcome_is_unproven() {
    let mut scene = Scene::new();
    let key = Secret::read(&scene.shell.path("my.key")).unwrap().account_key();
    let transfer = key.unique_transfer(scene.founded.genesis().chain_id(), FRIEND, 10, 1);
    let record = json!({"payment": Payment { transfer, unused_at: 1 }, "stage": {"unproven": 5}});
    scene.shell.write("record", record.to_string());
    let used = Account { nonce: 2, ..SENDER };
    let root = Hash::of_leaf(&Leaf { key: transfer.from.key(), value: used.to_value() });
    let tip = scene.chain.extend(root, vec![transfer], Vec::new());
    scene.show_account(&tip, used);
    let mut page: Headers = serde_json::from_slice(&scene.replies["/v1/headers/4"]).unwrap();
    page.headers.insert(0, tip.block.header().clone());
    scene.reply("/v1/headers/5", page);
    let _node = scene.serve();
    assert!(scene.shell.ok(&send("--record record --once invoice")).contains("final at 1"));
    // Or the next command would accept a nonce as of block 1, and sign this one a second time.
    assert_eq!(last_payment(&scene.shell, "record")["transfer"], json!(transfer));
}

#[test]
fn no_refusal_frees_a_key_whose_last_payment_can_still_be_made() {
    let mut scene = Scene::new();
    let key = Secret::read(&scene.shell.path("my.key")).unwrap().account_key();
    let transfer = key.unique_transfer(scene.founded.genesis().chain_id(), FRIEND, 10, 1);
    let record = json!({"payment": Payment { transfer, unused_at: 4 }, "stage": "named"});
    scene.shell.write("record", record.to_string());
    scene.reply("/v1/transfers", ApiError::new(ErrorCode::Gone, "it was dropped"));
    let _liar = scene.serve();
    scene.shell.fails(&other("--record record --no-wait"), "nothing new was sent");
    assert_eq!(last_payment(&scene.shell, "record")["transfer"], json!(transfer));
}

/// Its caller has no ticket, and so makes it again.
#[test]
fn a_payment_that_cannot_be_printed_is_sent_by_no_command() {
    let wallet = Wallet::new();
    let full = Stdio::from(std::fs::File::create("/dev/full").unwrap());
    // Unlike a closed pipe, it stays broken while another test's child holds a copy of the other end.
    let (socket, _reader) = UnixStream::pair().unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let unread = Stdio::from(OwnedFd::from(socket));
    for stdout in [full, unread] {
        let output = wallet.shell.command(&send("")).stdout(stdout).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains("was sent: cannot print"), "{said}");
    }
    wallet.shell.ok(&send(""));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
}

/// `--resume` goes by the id, which an equal payment with the same nonce shares.
#[test]
fn no_error_about_a_payment_with_a_file_advises_its_id() {
    let mut scene = Scene::new();
    let advises_the_file = |mut command: Command| {
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(said.contains("send --once") && !said.contains("--resume"), "{said}");
    };
    let _node = scene.serve();
    let mut unprinted = scene.shell.command(&send("--once invoice"));
    unprinted.stdout(std::fs::File::create("/dev/full").unwrap());
    advises_the_file(unprinted);

    for code in [ErrorCode::Gone, ErrorCode::NotFound] {
        scene.reply("/v1/blocks/1/", ApiError::new(code, "no such block"));
        let _node = scene.serve();
        advises_the_file(scene.shell.command(&send("--once invoice --record other")));
    }

    // The error of the key's next command names no ticket either.
    leave_unsettled(&scene.shell);
    scene.replies.remove("/v1/accounts/");
    let _node = scene.serve();
    let said = String::from_utf8(scene.shell.output(&other("--record record")).stderr).unwrap();
    assert!(said.contains("must be settled first") && !said.contains("--resume"), "{said}");
}

/// The command of `invoice` was killed before it had written the record, and the twin came next.
#[test]
fn a_payment_is_not_shown_with_the_id_of_an_equal_one_that_is_paid_in_its_place() {
    let mut scene = Scene::new();
    let key = Secret::read(&scene.shell.path("my.key")).unwrap().account_key();
    let transfer = key.unique_transfer(scene.founded.genesis().chain_id(), FRIEND, 10, 0);
    let stage = json!({"settled": {"paid": true, "height": 1}});
    let record = json!({"payment": Payment { transfer, unused_at: 0 }, "stage": stage});
    scene.shell.write("record", record.to_string());
    scene.reply("/v1/blocks/1/", ApiError::new(ErrorCode::Gone, "it was dropped"));
    let _pruned = scene.serve();
    let output = scene.shell.output(&send("--record record --once invoice"));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains("may or may not be paid"), "{said}");
    assert!(!said.contains(&transfer.id().to_string()), "{said}");

    scene.begin_with(transfer);
    let _whole = scene.serve();
    let again = send("--record record --once invoice --nonce 7");
    scene.shell.fails_with(4, &again, "an earlier release may have made");
    let mut of_this_release = scene.shell.json("invoice");
    of_this_release["knows_successors"] = true.into();
    scene.shell.write("invoice", of_this_release.to_string());
    scene
        .shell
        .fails(&again.replace("record record", "record new"), "the sender's next nonce is 1");
}

/// The record is of an equal payment with the same nonce, which lost it to that of `invoice`.
#[test]
fn an_equal_payment_does_not_displace_one_whose_outcome_is_unproven() {
    let mut scene = Scene::new();
    let key = Secret::read(&scene.shell.path("my.key")).unwrap().account_key();
    let transfer = key.unique_transfer(scene.founded.genesis().chain_id(), FRIEND, 10, 0);
    let mut payment = scene.shell.json("invoice");
    payment["transfer"] = json!(transfer);
    let record = json!({"payment": payment, "stage": "named", "unproven": 4});
    scene.shell.write("record", record.to_string());
    let _node = scene.serve();
    assert!(scene.shell.ok(&send("--record record --once invoice")).contains("final at 1"));
    let resume = format!("send --key my.key --record record --resume {}", transfer.id());
    scene.shell.fails(&resume, "not paid by this command");
}

#[test]
fn a_payment_is_signed_anew_though_another_process_keeps_its_folder_locked() {
    let mut scene = Scene::new();
    leave_unsettled(&scene.shell);
    scene.begin_with(scene.rival());
    let _node = scene.serve();
    let folder = std::fs::File::open(scene.shell.path("")).unwrap();
    folder.lock().unwrap();
    scene.shell.fails(&other("--record record --nonce 7"), "the sender's next nonce is 1");
    signs_anew(&scene.shell);
}

/// It kept a bare payment in both files, and its set and its outcome apart from that.
#[test]
fn the_files_of_385e602_are_read_with_their_notes() {
    let mut scene = Scene::new();
    let (bare, notes) =
        (json!(Payment { transfer: scene.transfer, unused_at: 0 }), scene.shell.json("invoice"));
    scene.shell.write("invoice", bare.to_string());
    scene.shell.write("invoice.kestrel-notes", notes.to_string());
    let record = json!({"payment": bare, "stage": "accepted", "notes": notes});
    scene.shell.write("record", record.to_string());
    let _node = scene.serve();
    let resume = format!("send --key my.key --record record --resume {}", scene.transfer.id());
    for line in [resume, send("--once invoice")] {
        assert!(scene.shell.ok(&line).contains("final at 1"));
    }

    scene.reply("/v1/blocks/1/", ApiError::new(ErrorCode::Gone, "it was dropped"));
    let (_pruned, mut paid) = (scene.serve(), bare.clone());
    paid["paid_at"] = 1.into();
    scene.shell.write("invoice", bare.to_string());
    scene.shell.write("invoice.kestrel-notes", paid.to_string());
    assert!(scene.shell.ok(&send("--once invoice --record new")).contains("final at 1"));
}
