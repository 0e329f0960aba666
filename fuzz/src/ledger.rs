//! The ledger's binary encodings, and the rules that meet a decoded value first.

use kestrel_ledger::{
    Account, Block, Certificate, Change, Fees, FinalProof, Handover, Header, Transfer, Trust, Wire,
    execute,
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
        wire::<FinalProof>("ledger_final_proof", &[proof]),
        wire::<Change>("ledger_change", &CHAIN.changes),
        Target::canonical("ledger_account", vec![account.as_bytes().into()], |bytes| {
            Some(Account::from_value(&Value::new(bytes)?).ok()?.to_value().as_bytes().into())
        }),
        Target::new("ledger_transfers", vec![batch(&CHAIN.transfers)], transfers),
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
