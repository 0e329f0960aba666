use std::collections::BTreeMap;

use kestrel_ledger::{
    Account, Address, ExecuteError, Fees, Rejection, Signature, Transfer, execute, keys,
    testing::FREE,
};
use kestrel_trie::{Fragment, Leaf, Position, Value};
use proptest::prelude::*;

/// Balances and nonces by address, with the rules written out apart from the crate's.
#[derive(Clone)]
struct Model(BTreeMap<Address, (u64, u64)>);

impl Model {
    fn new(accounts: u8) -> Self {
        Self((0..accounts).map(|index| (address(index), (100, 0))).collect())
    }

    fn apply(&mut self, transfer: &Transfer, fees: Fees) -> bool {
        let Some(&(balance, nonce)) = self.0.get(&transfer.from) else { return false };
        let making = if self.0.contains_key(&transfer.to) { 0 } else { fees.account };
        let cost = transfer.amount + fees.transfer + making;
        if nonce != transfer.nonce || transfer.amount == 0 || cost > balance {
            return false;
        }
        self.0.insert(transfer.from, (balance - cost, nonce + 1));
        self.0.entry(transfer.to).or_default().0 += transfer.amount;
        true
    }

    fn trie(&self) -> Fragment {
        let leaves = self.0.iter().map(|(address, &(balance, nonce))| Leaf {
            key: address.key(),
            value: Account { balance, nonce }.to_value(),
        });
        Fragment::from_leaves(Position::ROOT, &leaves.collect::<Vec<_>>()).unwrap()
    }
}

fn address(index: u8) -> Address {
    Address([index; 32])
}

fn pay(from: u8, to: u8, amount: u64, nonce: u64) -> Transfer {
    Transfer { from: address(from), to: address(to), amount, nonce, signature: Signature([0; 64]) }
}

proptest! {
    #[test]
    fn a_witness_and_the_full_state_both_reach_the_model(
        blocks in prop::collection::vec(prop::collection::vec((0..60u8, 0..90u8, 0..130u64), 0..60), 1..6),
        transfer in 0..3u64,
        account in prop_oneof![Just(0), 1..30u64],
    ) {
        let fees = Fees { transfer, account };
        let mut model = Model::new(40);
        for wishes in blocks {
            let full = model.trie();
            let mut transfers = Vec::new();
            for (from, to, amount) in wishes {
                let nonce = model.0.get(&address(from)).map_or(0, |account| account.1);
                let transfer = pay(from, to, amount, nonce);
                transfers.push(transfer);
                if !model.apply(&transfer, fees) {
                    let refused = execute(full.clone(), &transfers, fees.in_block(2, 1));
                    let Err(ExecuteError::Invalid { index, .. }) = refused else { panic!() };
                    transfers.pop();
                    prop_assert_eq!(index, transfers.len());
                }
            }
            let witness = full.prove(Position::ROOT, &keys(&transfers)).unwrap();
            for before in [witness, full] {
                prop_assert_eq!(execute(before, &transfers, fees.in_block(2, 1))?.after().hash(), model.trie().hash());
            }
        }
    }

    #[test]
    fn an_account_survives_the_trie(balance: u64, nonce: u64, shift in 0..64) {
        let account = Account { balance: balance >> shift, nonce };
        prop_assert_eq!(Account::from_value(&account.to_value()), Ok(account));
    }
}

#[test]
fn each_rule_has_its_own_rejection() {
    let cases = [
        (pay(0, 1, 0, 0), Rejection::ZeroAmount),
        (pay(0, 1, 1, 1), Rejection::WrongNonce { expected: 0 }),
        (pay(0, 1, 101, 0), Rejection::InsufficientFunds { balance: 100 }),
        (pay(0, 0, 101, 0), Rejection::InsufficientFunds { balance: 100 }),
        (pay(9, 1, 1, 0), Rejection::InsufficientFunds { balance: 0 }),
    ];
    for (transfer, reason) in cases {
        let result = execute(Model::new(2).trie(), &[transfer], FREE);
        assert_eq!(result.err(), Some(ExecuteError::Invalid { index: 0, reason }));
    }
}

#[test]
fn fees_are_burned_and_an_account_is_paid_for_once() {
    let mut model = Model::new(2);
    model.0.insert(address(2), (0, 0));
    let after = |transfers: &[Transfer], transfer, account| {
        let update =
            execute(model.trie(), transfers, Fees { transfer, account }.in_block(1, 1)).ok()?;
        Some(update.after().hash())
    };
    // To a new account twice, to oneself, and all that is left to an account that holds nothing.
    let transfers = [pay(0, 9, 10, 0), pay(0, 9, 10, 1), pay(0, 0, 50, 2), pay(0, 2, 48, 3)];
    let expected = [(0, (0, 4)), (1, (100, 0)), (2, (48, 0)), (9, (20, 0))];
    let expected = Model(expected.map(|(index, account)| (address(index), account)).into());
    assert_eq!(after(&transfers, 3, 20), Some(expected.trie().hash()));
    assert_eq!(after(&transfers, 3, 21), None);
    assert_eq!(after(&[pay(0, 0, 98, 0)], 3, 0), None);
    assert_eq!(after(&[pay(0, 1, u64::MAX, 0)], 3, 0), None, "the cost must not wrap around");
    assert_eq!(after(&[pay(0, 9, 1, 0)], 3, u64::MAX), None);
}

#[test]
fn from_protocol_2_on_an_empty_account_is_paid_for_once_and_an_emptied_one_is_not() {
    let state = |accounts: [_; 3]| Model((0..).map(address).zip(accounts).collect()).trie();
    let transfers = [pay(0, 1, 1, 0), pay(0, 1, 1, 1), pay(0, 2, 1, 2)];
    for (protocol, left) in [(1, 97), (2, 77)] {
        let fees = Fees { transfer: 0, account: 20 }.in_block(protocol, 1);
        let update = execute(state([(100, 0), (0, 0), (0, 1)]), &transfers, fees).unwrap();
        assert_eq!(update.after().hash(), state([(left, 3), (2, 0), (1, 1)]).hash());
    }
}

#[test]
fn a_hidden_account_is_missing_and_never_absent() {
    let full = Model::new(200).trie();
    let transfers = [pay(0, 1, 5, 0), pay(2, 3, 5, 0)];
    let partial = full.prove(Position::ROOT, &[address(0).key()]).unwrap();
    let Err(ExecuteError::Missing(holes)) = execute(partial.clone(), &transfers, FREE) else {
        panic!()
    };

    // One round of fetching what it named is enough.
    let pieces = holes.0.iter().map(|hole| full.prove(hole.id.position, &hole.keys).unwrap());
    let filled = partial.merge(&pieces.collect::<Vec<_>>());
    let root = |before| execute(before, &transfers, FREE).unwrap().after().hash();
    assert_eq!(root(filled), root(full));
}

#[test]
fn an_empty_block_needs_no_state() {
    let id = Model::new(9).trie().id();
    assert_eq!(execute(Fragment::stub(id), &[], FREE).unwrap().after().hash(), id.hash);
}

#[test]
fn an_account_has_one_encoding() {
    let over_64_bits = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x02, 0];
    for bytes in [&[][..], &[1], &[1, 2, 3], &[0x81, 0x00, 0], &over_64_bits] {
        assert!(Account::from_value(&Value::new(bytes).unwrap()).is_err(), "{bytes:?}");
    }
}
