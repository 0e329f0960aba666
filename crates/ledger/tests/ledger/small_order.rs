//! The keys for which anyone can sign under ZIP 215.

use kestrel_ledger::{
    Action, Address, Candidate, ChainId, ChangeError, Genesis, Governance, MeshKey, Signature,
    Transfer, Validator,
    testing::{account_key, candidate, governor_key},
};

use crate::{ROOT, changes::check, committee};

/// Every encoding of the eight points of small order: seven values of y, each with either sign.
fn anyones() -> impl Iterator<Item = Address> {
    let near_prime = |low| format!("{low}{}7f", "ff".repeat(30));
    let ys = [
        "00".repeat(32),
        format!("01{}", "00".repeat(31)),
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05".into(),
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a".into(),
        near_prime("ec"),
        near_prime("ed"),
        near_prime("ee"),
    ];
    ys.into_iter().flat_map(|y| {
        [0, 0x80].map(|sign| {
            let mut address = Address::from_hex(&y).unwrap();
            address.0[31] |= sign;
            address
        })
    })
}

#[test]
fn no_change_and_no_genesis_makes_such_a_key_a_governor() {
    let chain = committee();
    for key in anyones() {
        let governance = Governance { threshold: 2, keys: vec![governor_key(0).address(), key] };
        let refusal = ChangeError::AnyonesKey(key);
        let change = chain.change(Action::Governors(governance.clone()));
        assert_eq!(check(&chain, &change), Err(refusal.clone()));
        let founders = (0..4).map(candidate).collect();
        let genesis = Genesis::new(ROOT, founders, governance, chain.genesis().epochs());
        assert_eq!(genesis.err(), Some(refusal.into()));
    }
    assert!(!account_key(0).address().is_anyones());
}

#[test]
fn no_change_makes_such_a_key_a_validators_name() {
    let chain = committee();
    for key in anyones() {
        let validator = Validator { mesh_key: MeshKey(key.0), ..candidate(4).validator };
        let change = chain.change(Action::Add(Candidate { validator, ..candidate(4) }));
        assert_eq!(chain.set().apply(&[change], 1), Err(ChangeError::AnyonesKey(key)));
    }
}

#[test]
fn money_at_such_an_address_cannot_be_taken() {
    // R is the neutral point, and s is 0.
    let signature = Signature(std::array::from_fn(|index| u8::from(index == 0)));
    let (to, chain) = (account_key(0).address(), ChainId([1; 32]));
    for from in anyones() {
        let theft = Transfer { from, to, amount: 1, nonce: 0, signature };
        assert!(theft.is_signed(&chain) && theft.may_be_sent_in(1), "old blocks must verify");
        assert!(!theft.may_be_sent_in(2), "an account was spent without a key");
        assert!(account_key(0).transfer(&chain, from, 1, 0).may_be_sent_in(2));
    }
}
