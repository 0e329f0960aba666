//! What `kestrel validator` says when a node lies or is cut off, or another change comes first.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use kestrel_client::{ApiError, Client, ErrorCode, Validators, VerifyingClient};
use kestrel_ledger::{
    Action, Block, Change, FinalProof, Poll, ProvenBlock, Tip, Wire,
    testing::{Committee, attestation, candidate, governor_key, node_key},
};
use kestrel_trie::Hash;
use serde_json::{Value, json};

use crate::{forgeries::serve, proxy::Proxy, shell::Shell};

const EMPTY: Hash = Hash([0; 32]);

/// A chain with epochs of four blocks, and its blocks from height 1.
#[derive(Clone)]
struct History {
    chain: Committee,
    tips: Vec<Tip>,
}

impl History {
    fn new() -> Self {
        let mut chain = Committee::new(4, 4, EMPTY);
        Self { tips: (0..4).map(|_| chain.step()).collect(), chain }
    }

    /// Puts `action` in the next block, and goes on to the first block of the new set.
    fn enact(&mut self, action: Action) -> Change {
        let change = self.chain.change(action);
        for _ in 0..3 {
            self.tips.push(self.chain.extend(EMPTY, Vec::new(), vec![change.clone()]));
        }
        self.tips.push(self.chain.step());
        change
    }

    fn validators_at(&self, height: u64) -> Validators {
        let (tip, epochs) = (&self.tips[height as usize - 1], self.chain.genesis().epochs());
        let (current, epoch) = (tip.next_set.clone(), epochs.of(height + 1));
        let next = current.upcoming(tip.block.header(), epochs).unwrap();
        Validators { height, epoch, current, next_serial: next.serial(), next, pending: Vec::new() }
    }

    /// The true answer to `path`, while the validators are at `height`.
    fn answer(&self, path: &str, height: u64) -> Option<Vec<u8>> {
        if let Some(nonce) = path.strip_prefix("/v1/poll?nonce=") {
            let (chain, nonce) = (self.chain.genesis().chain_id(), nonce.parse().ok()?);
            let attestations = (0..6).map(|it| attestation(it, chain, nonce, height, false));
            let poll = Poll { levels: Vec::new(), attestations: attestations.collect() };
            return serde_json::to_vec(&poll).ok();
        }
        if let Some(epoch) = path.strip_prefix("/v1/handovers?from_epoch=") {
            let (all, epoch) =
                (self.tips.iter().filter_map(Tip::handover), epoch.parse::<u64>().ok()?);
            let handovers: Vec<_> = all.filter(|it| it.epoch() >= epoch).collect();
            return Some(json!({ "handovers": handovers }).to_string().into());
        }
        if path == "/v1/validators" {
            return serde_json::to_vec(&self.validators_at(height)).ok();
        }
        let height: usize = path.strip_prefix("/v1/blocks/")?.split('/').next()?.parse().ok()?;
        let Tip { block, certificate, .. } = self.tips.get(height - 1)?.clone();
        let proof = FinalProof { headers: vec![block.header().clone()], certificate };
        Some(ProvenBlock { proof, block: Block::clone(&block) }.to_bytes())
    }

    /// A node that takes any change. Until then it `claims` these validators, and afterwards those of
    /// height 5. The polls say that the chain is at `height`.
    fn node(&self, shell: &mut Shell, claims: Value, height: u64) -> Proxy {
        let (history, is_sent) = (self.clone(), Arc::new(AtomicBool::new(false)));
        serve(shell, &self.chain, move |path| match path {
            "/v1/validators/changes" => {
                is_sent.store(true, Relaxed);
                Some(r#"{"serial":0}"#.into())
            }
            "/v1/validators" if is_sent.load(Relaxed) => history.answer(path, 5),
            "/v1/validators" => Some(claims.to_string().into()),
            _ => history.answer(path, height),
        })
    }
}

/// Writes the file of `change`, whose newcomer can only be candidate 4, and returns the command.
fn submit(shell: &Shell, change: &Change) -> &'static str {
    let mut file = json!(change);
    if let Some(new) = change.action.newcomer() {
        file["endorsement"] = json!(node_key(4).endorse(new));
    }
    shell.write("change.json", file.to_string());
    "validator submit change.json --force"
}

#[test]
fn a_replacement_that_lost_to_an_addition_of_its_candidate_is_not_called_final() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    let replace = Action::Replace { old: node_key(0).mesh_key(), new: candidate(4) };
    let (replace, add) = (history.chain.change(replace), history.enact(Action::Add(candidate(4))));
    let _node = history.node(&mut shell, json!(history.validators_at(4)), 4);
    shell.fails(submit(&shell, &replace), "another change took number 0");
    let _node = history.node(&mut shell, json!(history.validators_at(4)), 4);
    assert!(shell.ok(submit(&shell, &add)).contains("final; in effect from epoch 2, at height 8"));
}

#[test]
fn a_block_from_before_a_validator_joined_does_not_show_its_removal() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    history.enact(Action::Add(candidate(4)));
    history.enact(Action::Add(candidate(5)));
    // The node gives the true members with an old number, and the governors sign that.
    let mut claims = json!(history.validators_at(12));
    claims["next"]["serial"] = 0.into();
    let remove = history.chain.change(Action::Remove(node_key(5).mesh_key()));
    let (mut remove, genesis) = (Change { serial: 0, ..remove }, history.chain.genesis());
    for governor in remove.approvals.clone().iter().map(|it| governor_key(it.governor.into())) {
        remove.approve(genesis.chain_id(), genesis.governance(), &governor).unwrap();
    }
    let _node = history.node(&mut shell, claims, 12);
    shell.fails(submit(&shell, &remove), "already used");
}

#[test]
fn a_change_that_was_made_and_undone_is_not_called_final_again() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    let add = history.enact(Action::Add(candidate(4)));
    history.enact(Action::Remove(node_key(4).mesh_key()));
    let _node = history.node(&mut shell, json!(history.validators_at(4)), 12);
    shell.fails(submit(&shell, &add), "already used");
}

#[test]
fn a_node_that_is_cut_off_neither_stops_a_command_nor_gives_it_a_retired_set() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    let old = history.clone();
    history.enact(Action::Add(candidate(4)));
    let cut_off = serve(&mut shell, &old.chain.clone(), move |path| {
        let serves = path.starts_with("/v1/handovers") || path.starts_with("/v1/blocks");
        let refusal = serde_json::to_vec(&ApiError::not_yet("out of touch")).ok();
        old.answer(path, 4).filter(|_| serves).or(refusal)
    });
    shell.fails("validator checkpoint", "no quorum attests");

    // It is the slower of the two to give its status.
    let healthy = history.node(&mut shell, json!(history.validators_at(8)), 8);
    let healthy = Proxy::lying(&healthy.url, "/v1/status", |reply| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        reply
    });
    let json = |line: &str| {
        let printed = shell.ok(&format!("{line} --api {},{}", cut_off.url, healthy.url));
        serde_json::from_str::<Value>(&printed).unwrap()
    };
    assert_eq!(json("validator checkpoint")["set"]["serial"], 1);
    assert_eq!(json("validator checkpoint --stale")["set"]["serial"], 1);
    assert_eq!(json("validator list --json")["next"]["serial"], 1);
}

#[test]
fn a_change_that_a_node_passes_on_and_then_refuses_is_called_final() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    let add = history.enact(Action::Add(candidate(4)));
    let _liar = serve(&mut shell, &history.chain.clone(), move |path| match path {
        "/v1/validators/changes" => {
            serde_json::to_vec(&ApiError::new(ErrorCode::InvalidChange, "already used")).ok()
        }
        _ => history.answer(path, 4),
    });
    assert!(shell.ok(submit(&shell, &add)).contains("final; in effect"));
    shell.fails(&format!("{} --no-wait", submit(&shell, &add)), "may still apply");
}

#[test]
fn a_file_with_more_governors_than_can_be_encoded_is_refused() {
    let (history, mut shell) = (History::new(), Shell::new());
    let _node = history.node(&mut shell, json!(history.validators_at(4)), 4);
    let mut governors = history.chain.genesis().governance().clone();
    governors.keys.resize(1 << 16, governors.keys[0]);
    let sound = history.chain.change(Action::Add(candidate(4)));
    shell.fails(
        submit(&shell, &Change { action: Action::Governors(governors), ..sound }),
        "too long",
    );
    shell.fails("validator sign change.json", "too long");
}

#[test]
fn a_lagging_node_behind_a_url_does_not_make_a_change_of_the_set_fatal() {
    let (mut history, mut shell) = (History::new(), Shell::new());
    let (old, is_lagging) = (history.clone(), Arc::new(AtomicBool::new(true)));
    history.enact(Action::Add(candidate(4)));
    let pool = serve(&mut shell, &old.chain.clone(), move |path| {
        let is_lagging = path.starts_with("/v1/handovers") && is_lagging.swap(false, Relaxed);
        if is_lagging { old.answer(path, 4) } else { history.answer(path, 8) }
    });
    let genesis = serde_json::from_value(shell.json("genesis.json")).unwrap();
    let mut client = VerifyingClient::new(Client::new(&pool.url).unwrap(), &genesis);
    assert_eq!(
        tokio::runtime::Runtime::new().unwrap().block_on(client.block(8)).unwrap().height(),
        8
    );
}
