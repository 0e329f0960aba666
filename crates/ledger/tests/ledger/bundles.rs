//! Protocol 3 against the verdicts of its model, which `clients/vectors/README.md` describes, and at its limits.

use std::{collections::BTreeMap, env, fs, sync::LazyLock};

use kestrel_ledger::{
    Account, AccountKey, Address, Anchor, Body, BodyFault, ChainId, Deadline, Fees, FormError,
    Group, MAX_RECORDS, MAX_TRANSFERS, Policy, Proven, Receipt, ReceiptError, Reference, Rules,
    Trailer, Transfer, Unit, Unsealed, Wire, all_signed, block_key, fees_key, is_complete,
    testing::account_key, units_signed,
};
use kestrel_trie::{Key, Leaf, Value};
use serde_json::{Value as Json, from_value};
use sha2::{Digest, Sha256};

type State = BTreeMap<Key, Value>;

struct Vectors {
    json: Json,
    records: Vec<Transfer>,
    chain: ChainId,
    fees: Fees,
}

static VECTORS: LazyLock<Vectors> = LazyLock::new(|| {
    let committed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/vectors/protocol-3.json");
    let file = fs::read(env::var("PROTOCOL_3_VECTORS").unwrap_or(committed.into())).unwrap();
    let json: Json = serde_json::from_slice(&file).unwrap();
    Vectors {
        records: list(&json["records"])
            .map(|it| Transfer::from_bytes(&bytes(it)).unwrap())
            .collect(),
        chain: from_value(json["chain_id"].clone()).unwrap(),
        fees: from_value(json["fees"].clone()).unwrap(),
        json,
    }
});

fn list(json: &Json) -> impl Iterator<Item = &Json> {
    json.as_array().unwrap().iter()
}

fn bytes(json: &Json) -> Vec<u8> {
    hex::decode(json.as_str().unwrap()).unwrap()
}

fn numbers(json: &Json) -> Vec<usize> {
    json.as_str().unwrap().split_terminator([' ', '.']).map(|it| it.parse().unwrap()).collect()
}

fn records(json: &Json) -> Vec<Transfer> {
    numbers(json).into_iter().map(|at| VECTORS.records[at]).collect()
}

fn hash(parts: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    Sha256::digest(Vec::from_iter(parts).concat()).to_vec()
}

fn account(state: &State, key: &Key) -> Option<Account> {
    state.get(key).map(|it| Account::from_value(it).unwrap())
}

fn rules(height: u64) -> Rules {
    VECTORS.fees.in_block(3, height).on_chain(VECTORS.chain)
}

fn execute(body: &Body<'_>, state: &State) -> Result<Vec<Leaf>, BodyFault> {
    body.execute(|keys| Ok(keys.iter().map(|key| state.get(key).copied()).collect()))
}

/// All that needs no state.
fn check(body: &[Transfer], height: u64, timestamp: u64) -> Option<Body<'_>> {
    let body = Body::read(body, rules(height), timestamp).ok()?;
    units_signed(&VECTORS.chain, body.units()).then_some(body)
}

/// A voter's work.
fn judge(state: &State, body: &[Transfer], height: u64, timestamp: u64) -> Option<Vec<Leaf>> {
    execute(&check(body, height, timestamp)?, state).ok()
}

/// An honest leader's work, on accounts that a refused unit must leave as they were.
fn build(
    state: &State,
    candidates: &[Vec<Transfer>],
    height: u64,
    timestamp: u64,
) -> Vec<Transfer> {
    let keys = kestrel_ledger::keys(&candidates.concat());
    let mut accounts = Vec::from_iter(keys.iter().map(|key| account(state, key)));
    let (mut body, mut made) = (Vec::new(), Vec::new());
    for records in candidates {
        let [Ok(unit)] = Vec::from_iter(Unit::cut(records))[..] else { continue };
        let places =
            unit.payments().iter().map(|it| it.keys().map(|it| keys.binary_search(&it).unwrap()));
        if unit.is_in_time(height, timestamp)
            && units_signed(&VECTORS.chain, [unit])
            && unit.apply(VECTORS.fees, &mut accounts, &Vec::from_iter(places), &mut made).is_ok()
        {
            body.extend(records);
        }
    }
    [body, Trailer::new(timestamp, &made).records(height)].concat()
}

fn receipts(body: &[Transfer], height: u64, places: impl Iterator<Item = usize>) -> Vec<Receipt> {
    let (records, Some(trailer)) = Trailer::split(body) else { return Vec::new() };
    let groups = Vec::from_iter(Group::all(records, Some(&trailer)));
    let hashes = Vec::from_iter(groups.iter().map(Group::hash));
    let (block, count) = ((VECTORS.chain, height, trailer.timestamp), records.len() as u16);
    places
        .map(|at| Receipt::new(block, count, at as u16, groups[at / Group::SIZE], hashes.clone()))
        .collect()
}

fn verify(receipt: &Receipt, state: &State) -> Result<Proven, ReceiptError> {
    receipt.verify(state.get(&receipt.key()).copied(), VECTORS.fees)
}

/// The state after each block, and each block's proven payments by their heights and places.
fn replay(chain: &Json) -> (Vec<State>, BTreeMap<[usize; 2], Proven>) {
    let leaf = |(key, value): (&String, &Json)| {
        (Key(hex::decode(key).unwrap().try_into().unwrap()), Value::new(&bytes(value)).unwrap())
    };
    let mut states = vec![State::from_iter(chain["state"].as_object().unwrap().iter().map(leaf))];
    let mut rows = BTreeMap::new();
    for (block, height) in list(&chain["blocks"]).zip(1..) {
        let (mut state, timestamp) =
            (states[states.len() - 1].clone(), block["timestamp"].as_u64().unwrap());
        for case in list(&block["others"]).chain([block]) {
            let leaves = judge(&state, &records(&case["body"]), height, timestamp);
            let changes = leaves
                .map(|it| hash(it.iter().map(|it| [&it.key.0, it.value.as_bytes()].concat())));
            assert_eq!(changes, case.get("changes").map(bytes), "{height}: {case}");
            let is_plain = |why: &Json| ["nonce", "funds", "trailer"].iter().all(|it| why != it);
            if case.get("invalid").is_some_and(is_plain) {
                assert!(
                    check(&records(&case["body"]), height, timestamp).is_none(),
                    "{height}: {case}"
                );
            }
        }
        let (body, candidates) =
            (records(&block["body"]), Vec::from_iter(list(&block["candidates"]).map(records)));
        assert_eq!(build(&state, &candidates, height, timestamp), body, "{height}");

        // A roll needs no other account.
        let (read, mut rolled) =
            (Body::read(&body, rules(height), timestamp).unwrap(), state.clone());
        for effect in read.effects() {
            let Account { balance, nonce } = account(&rolled, &effect.key).unwrap_or_default();
            let balance = (i128::from(balance) + effect.balance).try_into().unwrap();
            rolled.insert(effect.key, Account { balance, nonce: nonce + effect.nonce }.to_value());
        }
        rolled.extend(read.leaf().map(|it| (it.key, it.value)));
        state.extend(execute(&read, &state).unwrap().iter().map(|it| (it.key, it.value)));
        assert_eq!(rolled, state);

        assert_eq!(hash(read.units().map(|it| it.id().0.into())), bytes(&block["ids"]));
        let all = receipts(&body, height, (0..body.len()).filter(|at| !body[*at].is_note()));
        assert_eq!(hash(all.iter().map(Wire::to_bytes)), bytes(&block["receipts"]));
        assert_eq!(Receipt::from_bytes(&bytes(&block["last_receipt"])).ok().as_ref(), all.last());
        let proven = Vec::from_iter(all.iter().map(|it| verify(it, &state).unwrap()));
        assert_eq!(
            Vec::from_iter(proven.iter().map(|it| it.fee as usize)),
            numbers(&block["fees"])
        );
        rows.extend(proven.into_iter().map(|it| ([height as usize, it.place.into()], it)));
        states.push(state);
    }
    (states, rows)
}

#[test]
fn every_body_receipt_and_statement_gets_the_verdict_of_the_model() {
    assert_eq!(fees_key().0[..], bytes(&VECTORS.json["fees_key"]));
    for chain in list(&VECTORS.json["chains"]) {
        let (states, proven) = replay(chain);
        let supply = |state: &State| -> u64 {
            state.values().filter_map(|it| Account::from_value(it).ok()).map(|it| it.balance).sum()
        };
        assert!(states.iter().all(|it| supply(it) == supply(&states[0])));
        for case in list(&chain["statements"]) {
            let address: Address = from_value(case["address"].clone()).unwrap();
            let anchor = |at: usize| {
                let height = numbers(&case["between"])[at];
                Anchor {
                    height: height as u64,
                    account: account(&states[height], &address.key()).unwrap_or_default(),
                }
            };
            let rows =
                Vec::from_iter(numbers(&case["rows"]).as_chunks().0.iter().map(|it| proven[it]));
            let complete = |chain| is_complete(&chain, &address, [0, 1].map(anchor), &rows);
            assert_eq!(complete(VECTORS.chain), case["complete"], "{case}");
            assert!(rows.is_empty() || !complete(ChainId([7; 32])));
        }
    }
}

#[test]
fn a_payer_signs_the_bytes_of_the_model() {
    let chain = &VECTORS.chain;
    for case in list(&VECTORS.json["bundles"]) {
        let expected = records(&case["records"]);
        let unit = Unit::cut(&expected).next().unwrap().unwrap();
        let row = |it: &Transfer| (it.to, it.amount, it.terms().unwrap().unwrap().reference);
        let (rows, salt) = (Vec::from_iter(unit.payments().iter().map(row)), *b"saltsalt");
        assert_eq!(rows[0].2.as_str(), "INV-0 ~");
        let deadline = Deadline { last_height: 900, last_second: 1_800_000_000 };
        let keys: Vec<Address> = from_value(case["keys"].clone()).unwrap();
        let mut bundle = match case["threshold"].as_u64().unwrap() as u8 {
            0 => Unsealed::new(keys[0], 7, &rows, deadline, salt).unwrap(),
            least => Unsealed::shared(Policy::new(least, keys).unwrap(), 7, &rows, deadline, salt)
                .unwrap(),
        };
        assert_eq!(bundle.sign(chain, &account_key(0)), Err(FormError::Signers));
        for secret in list(&case["secrets"]) {
            assert_eq!(bundle.seal(), Err(FormError::Signers));
            let key = AccountKey::from_seed(&bytes(secret).try_into().unwrap());
            let [foreign, own] =
                [&ChainId([7; 32]), chain].map(|it| bundle.clone().sign(it, &key).unwrap());
            assert_eq!(bundle.add(chain, key.address(), foreign), Err(FormError::Signers));
            bundle.add(chain, key.address(), own).unwrap();
        }
        assert_eq!(
            (bundle.seal().unwrap(), bundle.id().0.into()),
            (expected.clone(), bytes(&case["id"]))
        );
        assert!(units_signed(chain, [unit]) && !units_signed(&ChainId([7; 32]), [unit]));
    }
}

#[test]
fn no_block_after_its_last_height_holds_a_bundle() {
    let (key, rows) = (account_key(0), [(Address([7; 32]), 1, Reference::NONE)]);
    let deadline = Deadline { last_height: 7, ..Deadline::NONE };
    let mut bundle = Unsealed::new(key.address(), 0, &rows, deadline, [0; 8]).unwrap();
    bundle.sign(&VECTORS.chain, &key).unwrap();
    let fault = |height| {
        let body = [bundle.seal().unwrap(), Trailer::new(5, &[false; 2]).records(height)].concat();
        Body::read(&body, rules(height), 5).err()
    };
    assert_eq!([7, 8].map(fault), [None, Some(FormError::PastDeadline)]);
}

#[test]
fn a_reference_is_printable_ascii() {
    let mut record = *VECTORS.records.iter().find(|it| it.reference().is_some()).unwrap();
    for byte in 0..=u8::MAX {
        record.signature.0[25..27].copy_from_slice(&[byte, b'a']);
        assert_eq!(record.terms().unwrap().is_ok(), (0x20..0x7f).contains(&byte), "{byte}");
    }
}

#[test]
fn each_signature_of_a_shared_account_must_hold() {
    let (keys, rows) = ([0, 1, 2].map(account_key), [(Address([7; 32]), 1, Reference::NONE)]);
    let policy = Policy::new(3, keys.iter().map(AccountKey::address).collect()).unwrap();
    let mut bundle = Unsealed::shared(policy, 0, &rows, Deadline::NONE, [0; 8]).unwrap();
    keys.iter().for_each(|key| _ = bundle.sign(&VECTORS.chain, key).unwrap());
    let is_signed =
        |records: &[Transfer]| units_signed(&VECTORS.chain, Unit::cut(records).map(Result::unwrap));
    assert!(is_signed(&bundle.seal().unwrap()));
    // The seals have the policy, two bytes that name the signers, and then their signatures.
    for at in [0, 1, 2].map(|signer| 3 + 3 * 32 + 2 + 64 * signer) {
        let mut records = bundle.seal().unwrap();
        records[1 + at / 64].signature.0[at % 64] ^= 1;
        assert!(!is_signed(&records), "byte {at}");
    }
}

#[test]
fn a_credit_counts_only_above_one_anchor_and_up_to_the_other() {
    let proven = replay(&VECTORS.json["chains"][0]).1;
    let mut row = proven.into_values().find(|it| it.transfer.from != it.transfer.to).unwrap();
    let anchors = [(4, 0), (6, row.transfer.amount)]
        .map(|(height, balance)| Anchor { height, account: Account { balance, nonce: 0 } });
    let counts = [4, 5, 6, 7].map(|height| {
        row.height = height;
        is_complete(&VECTORS.chain, &row.transfer.to, anchors, &[row])
    });
    assert_eq!(counts, [false, true, true, false]);
}

/// Plain transfers of one sender, with their trailer at height 1.
fn plain_body(count: usize) -> Vec<Transfer> {
    let first = account_key(0).transfer(&VECTORS.chain, Address([7; 32]), 1, 0);
    let records = (0..count as u64).map(|nonce| Transfer { nonce, ..first });
    records
        .chain(Trailer::new(5, &Vec::from_iter((0..count).map(|at| at == 0))).records(1))
        .collect()
}

#[test]
fn the_largest_body_fills_a_block_and_its_receipts_are_under_2_kb() {
    assert_eq!(plain_body(MAX_RECORDS).len(), MAX_TRANSFERS);
    assert_eq!(Body::read(&plain_body(MAX_RECORDS + 1), rules(1), 5).unwrap_err(), FormError::Size);
    for count in [1, 8, 9, 64, 65, 449, 4097, MAX_RECORDS] {
        let body = plain_body(count);
        let leaf = Body::read(&body, rules(1), 5).unwrap().leaf().unwrap();
        assert_eq!(leaf.key, block_key(&VECTORS.chain, 1));
        for receipt in receipts(&body, 1, (0..count).rev().step_by(count / 70 + 1)) {
            assert!(receipt.to_bytes().len() < 2000);
            let proven = receipt.verify(Some(leaf.value), VECTORS.fees).unwrap();
            assert_eq!(proven.transfer, body[usize::from(receipt.place)]);
        }
    }
}

#[test]
fn no_changed_bit_of_a_receipt_proves_a_falsehood() {
    let chain = &VECTORS.json["chains"][0];
    let ((states, proven), true_one) = (replay(chain), bytes(&chain["blocks"][0]["last_receipt"]));
    let state = states.last().unwrap();
    for bit in 0..8 * true_one.len() {
        let mut changed = true_one.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        if let Some(row) = Receipt::from_bytes(&changed).ok().and_then(|it| verify(&it, state).ok())
        {
            // Another place in the same page.
            assert_eq!((bit / 8, proven[&[1, row.place.into()]]), (51, row));
        }
    }
    let body = records(&chain["blocks"][0]["body"]);
    let seal = receipts(&body, 1, body.iter().position(Transfer::is_note).into_iter());
    assert_eq!(verify(&seal[0], state), Err(ReceiptError::Note));
}

#[test]
fn a_full_leaf_of_fees_halts_no_chain_and_a_fee_that_overflows_is_never_paid() {
    let full = Account { balance: u64::MAX, nonce: 0 }.to_value();
    let state = State::from([(fees_key(), full), (account_key(0).address().key(), full)]);
    let leaves = judge(&state, &plain_body(1), 1, 5).unwrap();
    assert!(leaves.contains(&Leaf { key: fees_key(), value: full }));

    let (key, rows) = (account_key(0), [(account_key(0).address(), 1, Reference::NONE)]);
    let mut bundle = Unsealed::new(key.address(), 0, &rows, Deadline::NONE, [0; 8]).unwrap();
    bundle.sign(&VECTORS.chain, &key).unwrap();
    let body = [bundle.seal().unwrap(), Trailer::new(5, &[false; 2]).records(1)].concat();
    assert!(judge(&state, &body, 1, 5).is_some());
    let dear = Fees { transfer: 1 << 63, account: 0 }.in_block(3, 1);
    assert!(execute(&Body::read(&body, dear, 5).unwrap(), &state).is_err());
}

#[test]
fn no_chain_takes_a_note_or_terms_yet() {
    let new = VECTORS.records.iter().filter(|it| it.is_note() || it.has_terms());
    assert!(
        new.take(1000).all(|it| !all_signed(&VECTORS.chain, [it]) && !it.is_signed(&VECTORS.chain))
    );
}
