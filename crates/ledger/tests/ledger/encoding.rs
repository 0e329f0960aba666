use std::fmt::Debug;

use kestrel_ledger::{
    Action, Address, Approval, Block, Candidate, Certified, Change, Endpoint, Epochs, FinalProof,
    Genesis, Header, MAX_CHANGES, MAX_GOVERNORS, MAX_TRANSFERS, Signature, Transfer, Trust, Wire,
    testing::{Committee, account_key, candidate},
};
use serde_json::{Value, json};

use crate::{ROOT, add, committee, finish_epoch, governors, remove, replace, switch};

fn transfer(chain: &Committee) -> Transfer {
    account_key(0).transfer(chain.genesis().chain_id(), Address([1; 32]), u64::MAX, 3)
}

/// Each encoding one byte changed, one byte longer or any amount shorter, and what it decodes to.
fn mutants<T: Wire + PartialEq + Debug>(value: &T) -> Vec<T> {
    let bytes = value.to_bytes();
    assert_eq!(&T::from_bytes(&bytes).unwrap(), value);
    assert!(T::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
    let mut decoded = Vec::new();
    for index in 0..bytes.len() {
        assert!(T::from_bytes(&bytes[..index]).is_err());
        for flip in [0x01, 0x80] {
            let mut changed = bytes.clone();
            changed[index] ^= flip;
            if let Ok(other) = T::from_bytes(&changed) {
                assert_eq!(other.to_bytes(), changed, "a second encoding, at byte {index}");
                decoded.push(other);
            }
        }
    }
    decoded
}

#[test]
fn no_changed_byte_keeps_a_blocks_digest_or_a_proofs_validity() {
    let mut chain = committee();
    let mesh_key = candidate(1).validator.mesh_key;
    let [mesh_address, state_address] = ["[::1]:10", "a.b:2"].map(|text| text.parse().unwrap());
    let moves = Action::Move { mesh_key, mesh_address, state_address };
    let changes =
        chain.changes([add(4), remove(0), moves, replace(2, 5), governors(1, [3]), switch(2, 9)]);
    assert_eq!(chain.extend(ROOT, Vec::new(), changes).block.header().changes.len(), 6);
    let block = chain.propose(ROOT, vec![transfer(&chain); 2], Vec::new());
    assert!(mutants(&block).iter().all(|other| other.digest() != block.digest()));

    let (trust, tip) = (Trust::new(chain.genesis()), finish_epoch(&mut chain));
    assert!(mutants::<Certified>(&tip.certified()).iter().all(|bad| trust.verify(bad).is_err()));
    mutants(&FinalProof::from(tip.certified()));
    mutants(&tip.handover().unwrap());
}

#[test]
fn the_largest_block_is_as_large_as_promised_and_nothing_larger_decodes() {
    let chain = committee();
    let far = Endpoint::new(&format!("{}a", "a.".repeat(124)), 65535).unwrap();
    let new = kestrel_ledger::testing::node_key(4).candidate(far.clone(), far);
    let action = Action::Replace { old: new.validator.mesh_key, new };
    let approvals = vec![Approval { governor: 0, signature: Signature([0; 64]) }; MAX_GOVERNORS];
    let changes = vec![Change { approvals, ..Change::new(chain.set(), action) }; MAX_CHANGES];
    let mut header = Header { changes, ..chain.head().header().clone() };
    let block = Block::seal(header.clone(), vec![transfer(&chain); MAX_TRANSFERS]);
    let mut bytes = block.to_bytes();
    assert_eq!(bytes.len(), Block::MAX_SIZE);
    assert_eq!(Block::from_bytes(&bytes).unwrap(), block);

    bytes.extend(transfer(&chain).to_bytes());
    assert_eq!(bytes[Header::MAX_SIZE..][..2], [0xff; 2], "no count is higher");
    assert!(Block::from_bytes(&bytes).is_err());
    header.changes.push(header.changes[0].clone());
    assert!(Header::from_bytes(&header.to_bytes()).is_err());
}

#[test]
fn amounts_in_json_are_decimal_strings_only() {
    let transfer = transfer(&committee());
    let mut json = json!(transfer);
    assert_eq!(json["amount"], "18446744073709551615");
    assert_eq!(serde_json::from_value::<Transfer>(json.clone()).unwrap(), transfer);
    for bad in [json!(1), json!("+1"), json!(""), json!("18446744073709551616")] {
        json["amount"] = bad;
        assert!(serde_json::from_value::<Transfer>(json.clone()).is_err());
    }
}

#[test]
fn an_endpoint_has_one_spelling() {
    for good in ["10.0.0.7:9002", "[fd00::7]:1", "node-7.example.org:65535"] {
        assert_eq!(good.parse::<Endpoint>().unwrap().to_string(), good);
    }
    for bad in
        ["", "a", ":1", "a:0", "a:01", "a:+1", "a:65536", "[a]:1", "::1:1", "a b:1", "a..b:1"]
    {
        assert!(bad.parse::<Endpoint>().is_err(), "{bad}");
    }
}

#[test]
fn the_chain_id_covers_all_of_genesis() {
    let genesis = committee().genesis().clone();
    let read = |json: Value| serde_json::from_value::<Genesis>(json);
    assert_eq!(read(json!(genesis)).unwrap().block(), genesis.block());

    let other = json!(candidate(9));
    let edits = [
        ("/state_root", json!("00".repeat(32))),
        ("/epoch_blocks", json!(9)),
        ("/governance/threshold", json!(1)),
        ("/governance/keys/2", json!(account_key(0).address())),
        ("/validators/1/mesh_key", other["mesh_key"].clone()),
        ("/validators/1/vote_key", other["vote_key"].clone()),
        ("/validators/1/mesh_address", json!("a:1")),
        ("/validators/1/state_address", json!("a:1")),
        ("/validators/1/possession", other["possession"].clone()),
    ];
    for (place, value) in edits {
        let mut json = json!(genesis);
        *json.pointer_mut(place).unwrap() = value;
        assert!(read(json).unwrap_err().to_string().contains("chain_id"), "{place}");
    }
}

#[test]
fn the_chain_id_covers_every_ancestor_and_the_salt() {
    let first = committee().genesis().clone();
    let after = |parent: &Genesis, salt| {
        first.clone().continuing(parent, 7, kestrel_ledger::Digest([7; 32]), [salt; 32]).unwrap()
    };
    let second = after(&first, 1);
    let third = after(&second, 1);
    assert_ne!(second.chain_id(), after(&first, 2).chain_id());
    let ids = Vec::from_iter(third.ancestors().iter().map(|it| &it.chain_id));
    assert_eq!(ids, [first.chain_id(), second.chain_id()]);
    assert!([&first, &second, &third].iter().all(|it| it.first_chain_id() == first.chain_id()));

    let read = |json: Value| serde_json::from_value::<Genesis>(json);
    assert_eq!(read(json!(third)).unwrap().block(), third.block());
    let other = json!("00".repeat(32));
    for (place, value, objection) in [
        ("/continues/salt", other.clone(), "chain_id"),
        ("/continues/ancestors/0/chain_id", other.clone(), "chain_id"),
        ("/continues/ancestors/0/height", json!(8), "chain_id"),
        ("/continues/ancestors/1/digest", other, "chain_id"),
        ("/continues", Value::Null, "chain_id"),
        ("/continues/ancestors", json!([]), "at least one"),
        ("/continues/ancestors/1/chain_id", json!(first.chain_id()), "none twice"),
    ] {
        let mut json = json!(third);
        *json.pointer_mut(place).unwrap() = value;
        assert!(read(json).unwrap_err().to_string().contains(objection), "{place}");
    }
}

#[test]
fn an_unsound_genesis_is_refused() {
    let governance = committee().genesis().governance().clone();
    let four: Vec<Candidate> = (0..4).map(candidate).collect();
    let make = |validators: &[Candidate], spoil: fn(&mut kestrel_ledger::Governance)| {
        let mut governance = governance.clone();
        spoil(&mut governance);
        Genesis::new(ROOT, validators.to_vec(), governance, Epochs::default())
    };
    assert!(make(&four, |_| ()).unwrap().check_possession().is_ok());
    assert!(make(&four[..3], |_| ()).is_err());
    assert!(make(&[&four[..], &four[..1]].concat(), |_| ()).is_err());
    assert!(make(&four, |g| g.threshold = 0).is_err());
    assert!(make(&four, |g| g.threshold = 4).is_err());
    assert!(make(&four, |g| g.keys[2] = g.keys[0]).is_err());

    let rogue = Candidate { possession: four[0].possession, ..candidate(4) };
    let with_rogue = make(&[four, vec![rogue]].concat(), |_| ()).unwrap();
    assert!(with_rogue.check_possession().is_err());
}
