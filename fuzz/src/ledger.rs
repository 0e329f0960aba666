//! The ledger's binary encodings, and the rules that meet a decoded value first.

use kestrel_ledger::{
    Account, Block, Body, BodyFault, Certificate, Change, Deadline, Fees, FinalProof, Handover,
    Header, Policy, ProvenReceipt, Receipt, Reference, Trailer, Transfer, Trust, Unit, Unsealed,
    Wire, execute, testing::account_key, units_signed,
};
use kestrel_trie::{Position, Value};

use crate::{
    fixture::{CHAIN, STATE, of_tips},
    target::Target,
};

pub fn targets() -> Vec<Target> {
    let headers = of_tips(|tip| tip.block.header().clone());
    let certificate = CHAIN.tips[2].certificate.clone();
    let proof = FinalProof { headers: headers.clone(), certificate };
    let account = Account { balance: u64::MAX, nonce: 128 }.to_value();
    vec![
        wire::<Block>("ledger_block", &of_tips(|tip| Block::clone(&tip.block))),
        wire::<Header>("ledger_header", &headers),
        wire::<Certificate>("ledger_certificate", &of_tips(|tip| tip.certificate.clone())),
        wire::<Handover>("ledger_handover", &of_tips(|tip| Handover(tip.certified()))),
        wire::<FinalProof>("ledger_final_proof", std::slice::from_ref(&proof)),
        wire::<ProvenReceipt>(
            "ledger_proven_receipt",
            &[ProvenReceipt { receipt: receipt(&bundled(), 2), proof, path: vec![0] }],
        ),
        wire::<Change>("ledger_change", &CHAIN.changes),
        Target::canonical("ledger_account", vec![account.as_bytes().into()], |bytes| {
            Some(Account::from_value(&Value::new(bytes)?).ok()?.to_value().as_bytes().into())
        }),
        Target::new("ledger_transfers", vec![batch(&CHAIN.transfers)], transfers),
        // A batch of signatures takes 130 KB, however short it is.
        Target::new("ledger_body", vec![batch(&bundled())], body).with_slack(256 << 10),
        wire::<Receipt>("ledger_receipt", &[receipt(&bundled(), 2)]),
        Target::new("ledger_receipt_check", vec![receipt(&bundled(), 2).to_bytes()], check_receipt),
        Target::new("ledger_rules", vec![Handover(CHAIN.tips[1].certified()).to_bytes()], rules),
    ]
}

fn wire<T: Wire>(name: &'static str, seeds: &[T]) -> Target {
    let recode = |bytes: &[u8]| Some(T::from_bytes(bytes).ok()?.to_bytes());
    Target::canonical(name, seeds.iter().map(T::to_bytes).collect(), recode)
}

fn batch(transfers: &[Transfer]) -> Vec<u8> {
    transfers.iter().flat_map(Wire::to_bytes).collect()
}

/// A batch as the API takes it. If it applies, it makes no money, and burns exactly its fees.
fn transfers(bytes: &[u8]) -> bool {
    let transfers = bytes.chunks(Transfer::SIZE).map(Transfer::from_bytes);
    let Ok(transfers) = transfers.collect::<Result<Vec<_>, _>>() else { return false };
    assert_eq!(batch(&transfers), bytes);
    let witness = STATE.prove(Position::ROOT, &kestrel_ledger::keys(&transfers)).unwrap();
    let fees = Fees { transfer: 1, account: 2 };
    let rules = fees.in_block(kestrel_ledger::PROTOCOL, 1);
    let Ok(update) = execute(witness, &transfers, rules) else { return false };
    let [before, after] = [update.before(), update.after()].map(|paths| {
        let accounts = paths.leaves().map(|leaf| Account::from_value(&leaf.value));
        accounts.map(|account| account.unwrap().balance).sum::<u64>()
    });
    let made = update.after().leaves().count() - update.before().leaves().count();
    assert_eq!(before, after + fees.transfer * transfers.len() as u64 + fees.account * made as u64);
    true
}

const FEES: Fees = Fees { transfer: 1, account: 2 };

/// A body of protocol 3 at height 1 and time 0: a plain transfer, and the bundles of a key and of a shared account.
fn bundled() -> Vec<Transfer> {
    let (rules, keys) = (FEES.in_block(3, 1), [0, 1, 2].map(account_key));
    let rows = [
        (keys[2].address(), 5, "INV-17".parse().unwrap()),
        (keys[0].address(), 1, Reference::NONE),
    ];
    let policy = Policy::new(2, keys.iter().map(|it| it.address()).collect()).unwrap();
    let mut own = Unsealed::new(keys[0].address(), 0, &rows, Deadline::NONE, [1; 8]).unwrap();
    let mut shared = Unsealed::shared(policy, 0, &rows, Deadline::NONE, [2; 8]).unwrap();
    own.sign(rules.chain_id(), &keys[0]).unwrap();
    keys.iter().for_each(|key| _ = shared.sign(rules.chain_id(), key).unwrap());
    let plain = vec![keys[1].transfer(rules.chain_id(), keys[0].address(), 1, 0)];
    let records = [plain, own.seal().unwrap(), shared.seal().unwrap()].concat();
    [records.clone(), Trailer::new(0, &vec![false; records.len()]).records(1)].concat()
}

fn receipt(body: &[Transfer], place: u16) -> Receipt {
    Receipt::of(*FEES.in_block(3, 1).chain_id(), 1, body, place).unwrap()
}

/// On a state in which every account is rich. If it applies, signed or not, it makes and loses no money, every
/// record costs one fee, and its last payment has a receipt.
fn body(bytes: &[u8]) -> bool {
    let records = bytes.chunks(Transfer::SIZE).map(Transfer::from_bytes);
    let Ok(records) = records.collect::<Result<Vec<_>, _>>() else { return false };
    let rules = FEES.in_block(3, 1);
    // A batch has no trailer.
    units_signed(rules.chain_id(), Unit::cut(&records).flatten());
    let Ok(body) = Body::read(&records, rules, 0) else { return false };
    let rich = Account { balance: 1 << 40, nonce: 0 };
    let leaves = body.execute::<BodyFault>(|keys| Ok(vec![Some(rich.to_value()); keys.len()]));
    let (Ok(leaves), Some(own)) = (leaves, body.leaf()) else { return false };
    let gain = |leaf: &kestrel_trie::Leaf| {
        Account::from_value(&leaf.value).unwrap().balance as i64 - (1 << 40)
    };
    assert_eq!(leaves.iter().filter(|it| **it != own).map(gain).sum::<i64>(), 0);
    let burned = leaves.iter().find(|it| it.key == kestrel_ledger::fees_key()).map(gain);
    assert_eq!(burned, Some(Trailer::split(&records).0.len() as i64));
    let last = records.iter().rposition(|it| !it.is_note()).unwrap();
    assert_eq!(
        receipt(&records, last as u16).verify(Some(own.value), FEES).unwrap().transfer,
        records[last]
    );
    true
}

/// Nothing is proven that the block does not hold.
fn check_receipt(bytes: &[u8]) -> bool {
    static TRUE: std::sync::LazyLock<Vec<Transfer>> = std::sync::LazyLock::new(bundled);
    let Ok(receipt) = Receipt::from_bytes(bytes) else { return false };
    let leaf = Body::read(&TRUE, FEES.in_block(3, 1), 0)
        .unwrap()
        .leaf()
        .filter(|it| it.key == receipt.key());
    let proven = receipt.verify(leaf.map(|it| it.value), FEES);
    proven.inspect(|it| assert_eq!(it.transfer, TRUE[usize::from(it.place)])).is_ok()
}

/// A handover from a stranger. Nothing is believed that the validators did not sign.
fn rules(bytes: &[u8]) -> bool {
    let Ok(handover) = Handover::from_bytes(bytes) else { return false };
    let (genesis, [parent, real, _]) = (&CHAIN.genesis, &CHAIN.tips);
    let header = &handover.0.header;
    let _ = header.check_follows(parent.block.header(), &parent.next_set, genesis);
    let _ = genesis.validators().next(header, genesis);
    let believed = Trust::new(genesis).advance(&handover).is_ok();
    assert_eq!(believed, handover.0 == real.certified());
    believed
}
