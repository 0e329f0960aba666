//! Pins every byte that another implementation must agree on. After a deliberate change of format,
//! run `cargo xtask pins --update` and review the difference.

use std::{env, fs};

use commonware_codec::Encode;
use kestrel_ledger::{
    Account, Action, Block, Digest, FinalProof, Population, Tip, ValidatorSet, Wire, engine,
    execute,
    testing::FREE,
    testing::{Committee, candidate},
};
use kestrel_trie::{Fragment, Position};
use serde_json::{Value, json};

use crate::{add, finish_epoch, governors, remove, replace, switch};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/ledger-vectors.json");
const PROTOCOL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/protocol.md");

fn bytes(value: &impl Wire) -> String {
    hex::encode(value.to_bytes())
}

fn framed(namespace: &[u8], message: &[u8]) -> String {
    hex::encode([&[namespace.len() as u8], namespace, message].concat())
}

fn set(set: &ValidatorSet) -> Value {
    let leaders: Vec<_> = (1..=8).map(|view| set.leaders(set.first_epoch()).of(view)).collect();
    json!({"set": set, "bytes": hex::encode(set.encode()), "digest": set.digest(), "membership": set.membership(), "first_leaders": leaders})
}

fn block(block: &Block) -> Value {
    let header = block.header();
    json!({
        "height": header.height,
        "header": header,
        "digest": block.digest(),
        "body_digest": header.body,
        "state_root": Digest(header.state_root.0),
        "transfers": block.records(),
        "changes": header.changes,
    })
}

fn certificate(chain: &Committee, tip: &Tip) -> Value {
    let namespace = [engine::namespace(chain.genesis().chain_id()), b"_FINALIZE".into()].concat();
    json!({
        "bytes": tip.certificate,
        "signed_message": framed(&namespace, &tip.certificate.proposal.encode()),
        "signers": tip.certificate.signers().collect::<Vec<_>>(),
    })
}

fn vectors() -> Value {
    let people = Population { spenders: 2, ..Population::new("vectors", 5) };
    let leaves: Vec<_> = (0..people.accounts).map(|index| people.leaf(index)).collect();
    let first = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
    let mut chain = Committee::new(4, 8, first.hash());
    let genesis = chain.genesis().clone();
    let id = genesis.chain_id();

    let payer = people.key(0).unwrap();
    let transfer = payer.transfer(id, people.address(5), 300, 0);
    let transfers = vec![transfer, payer.transfer(id, payer.address(), 1, 1)];
    let state = execute(first, &transfers, FREE).unwrap().after().to_fragment();
    let paid = chain.extend(state.hash(), transfers, Vec::new());

    let mesh_key = candidate(1).validator.mesh_key;
    let [mesh_address, state_address] =
        ["[fd00::7]:9001", "node1.example.org:9002"].map(|text| text.parse().unwrap());
    let moves = Action::Move { mesh_key, mesh_address, state_address };
    let mut changed = [add(4), add(5), remove(0), moves].map(|action| {
        let change = chain.change(action);
        chain.extend(state.hash(), Vec::new(), vec![change])
    });
    let last = finish_epoch(&mut chain);
    let after = chain.step();
    let amending = chain.changes([replace(2, 6), governors(1, [3, 0]), switch(2, 5)]);
    chain.extend(state.hash(), Vec::new(), amending.clone());
    let amended = finish_epoch(&mut chain);
    let under_amended = chain.step();

    let child = changed[0].clone();
    let headers = vec![paid.block.header().clone(), child.block.header().clone()];
    let through_child = FinalProof { headers, certificate: child.certificate };
    let header = changed[1].block.header().clone();
    changed[1].certificate = chain.certify(&header, genesis.validators(), 0..2);
    let mut by_retired = after.block.header().clone();
    by_retired.set = genesis.validators().digest();
    let retired = chain.certify(&by_retired, genesis.validators(), 0..4);

    let accounts = (0..7).map(|index| {
        let address = people.address(index);
        let path = state.prove(Position::ROOT, &[address.key()]).unwrap().encode();
        json!({
            "address": address,
            "checksummed": address.to_string(),
            "secret": people.secret(index).map(hex::encode),
            "key": hex::encode(address.key().0),
            "path_at_height_1": hex::encode(path),
        })
    });
    let values = [(0, 0), (300, 1), (u64::MAX, 128)].map(|(balance, nonce)| {
        let value = hex::encode(Account { balance, nonce }.to_value().as_bytes());
        json!({"balance": balance.to_string(), "nonce": nonce.to_string(), "value": value})
    });
    let trusting = kestrel_ledger::Trusting { period_s: 1_209_600, since_ms: 1_800_000_000_000 };
    let child = genesis.clone().continuing(&genesis, 1, paid.block.digest(), [1; 32]).unwrap();
    let continued = genesis.clone().with_trusting(Some(trusting)).unwrap();
    let continued = continued.continuing(&child, 0, child.block().digest(), [2; 32]).unwrap();
    let transfer_namespace = [b"kestrel/transfer/v1".as_slice(), &id.0].concat();
    json!({
        "population": people,
        "accounts": accounts.collect::<Vec<_>>(),
        "account_values": values,
        "genesis": genesis,
        "transfer": {
            "json": transfer,
            "bytes": bytes(&transfer),
            "id": transfer.id(),
            "signed_message": framed(&transfer_namespace, &transfer.to_bytes()[..80]),
        },
        "sets": [set(genesis.validators()), set(&last.next_set)],
        "blocks": ([genesis.block(), &paid.block, &last.block, &after.block].map(|b| block(b))),
        "certificate_of_block_1": certificate(&chain, &paid),
        "block_1_through_block_2": through_child,
        "handover": last.handover(),
        "after_handover": after.certified(),
        "amendments": {
            "changes": amending,
            "handover": amended.handover(),
            "set": set(&amended.next_set),
            "after_handover": under_amended.certified(),
        },
        "genesis_with_a_trusting_period": genesis.clone().with_trusting(Some(trusting)).unwrap(),
        "genesis_that_continues": continued,
        "must_fail": {
            "short_of_a_quorum": changed[1].certified(),
            "retired_set_after_handover": {"header": by_retired, "certificate": retired},
        },
    })
}

#[test]
fn the_vectors_file_is_what_the_code_makes() {
    let made = serde_json::to_string_pretty(&vectors()).unwrap() + "\n";
    if env::var_os("UPDATE_PINS").is_some() {
        fs::write(VECTORS, &made).unwrap();
    }
    let pinned: Value = serde_json::from_slice(&fs::read(VECTORS).unwrap()).unwrap();
    assert_eq!(pinned, vectors());
}

#[test]
fn the_protocol_document_quotes_them() {
    let (vectors, document) = (vectors(), fs::read_to_string(PROTOCOL).unwrap());
    let quoted = [
        "/genesis/chain_id",
        "/accounts/0/secret",
        "/accounts/0/address",
        "/accounts/0/checksummed",
        "/accounts/2/address",
        "/account_values/2/value",
        "/transfer/id",
        "/sets/0/digest",
        "/blocks/0/digest",
        "/blocks/1/digest",
        "/blocks/0/body_digest",
    ];
    for place in quoted {
        assert!(document.contains(vectors.pointer(place).unwrap().as_str().unwrap()), "{place}");
    }
}
