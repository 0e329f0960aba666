use kestrel_ledger::{Address, ChainId, Signature, Transfer, all_signed, testing::account_key};

fn badly_signed(chain: &ChainId, all: &[Transfer]) -> Vec<usize> {
    kestrel_ledger::badly_signed(
        chain,
        &Vec::from_iter(all.chunks(1).flat_map(kestrel_ledger::Unit::all)),
    )
}

const CHAIN: ChainId = ChainId([1; 32]);

fn signed(count: usize) -> Vec<Transfer> {
    (0..count)
        .map(|i| account_key(i % 50).transfer(&CHAIN, Address([2; 32]), 1, i as u64))
        .collect()
}

/// The verdict of all three ways to check, which must agree.
fn verdict(transfer: Transfer) -> bool {
    let batch = [signed(20), vec![transfer]].concat();
    let alone = transfer.is_signed(&CHAIN);
    assert_eq!(all_signed(&CHAIN, &batch), alone);
    assert_eq!(badly_signed(&CHAIN, &batch), if alone { vec![] } else { vec![20] });
    alone
}

#[test]
fn the_signature_covers_every_field_and_the_chain() {
    let good = signed(1)[0];
    assert!(verdict(good));
    assert!(!verdict(Transfer { from: account_key(1).address(), ..good }));
    assert!(!verdict(Transfer { to: good.from, ..good }));
    assert!(!verdict(Transfer { amount: 2, ..good }));
    assert!(!verdict(Transfer { nonce: 1, ..good }));
    assert!(!good.is_signed(&ChainId([2; 32])));
}

#[test]
fn exactly_the_forged_ones_are_found() {
    assert!(all_signed(&CHAIN, &[]));
    let all: Vec<usize> = (0..300).collect();
    for forged in [&[][..], &[0], &[299], &[17, 18, 19, 150], &all] {
        let mut transfers = signed(300);
        forged.iter().for_each(|&index| transfers[index].amount += 1);
        assert_eq!(badly_signed(&CHAIN, &transfers), forged);
        assert_eq!(all_signed(&CHAIN, &transfers), forged.is_empty());
    }
}

#[test]
fn small_order_and_non_canonical_points_pass_as_zip_215_says() {
    let points = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ];
    for (key, commitment) in points.iter().flat_map(|key| points.map(|point| (key, point))) {
        let signature = format!("{commitment}{}", "00".repeat(32)).parse().unwrap();
        assert!(verdict(Transfer { from: key.parse().unwrap(), signature, ..signed(1)[0] }));
    }
}

#[test]
fn a_scalar_raised_by_the_group_order_fails() {
    let order: Address =
        "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010".parse().unwrap();
    let good = signed(1)[0];
    let (mut bytes, mut carry) = (good.signature.0, 0);
    for (byte, add) in bytes[32..].iter_mut().zip(order.0) {
        [carry, *byte] = (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_be_bytes();
    }
    assert!(!verdict(Transfer { signature: Signature(bytes), ..good }));
}

#[test]
fn a_sender_that_is_no_curve_point_fails() {
    let mut from = Address([0; 32]);
    from.0[0] = 2;
    assert!(!verdict(Transfer { from, ..signed(1)[0] }));
}

#[test]
fn unique_transfers_share_an_id_and_differ_in_signatures_that_both_hold() {
    let twins = [(); 2].map(|()| account_key(0).unique_transfer(&CHAIN, Address([2; 32]), 1, 0));
    assert!(twins[0].id() == twins[1].id() && twins[0] != twins[1]);
    assert!(badly_signed(&CHAIN, &twins).is_empty());
}

#[test]
fn equal_payments_have_different_successors_and_each_has_always_the_same() {
    let key = account_key(0);
    let twins = [(); 2].map(|()| key.unique_transfer(&CHAIN, Address([2; 32]), 1, 0));
    let successors = twins.map(|lost| key.successor(&CHAIN, &lost, 1));
    assert!(successors[0] != successors[1] && all_signed(&CHAIN, &successors));

    let pinned = key.successor(&CHAIN, &key.transfer(&CHAIN, Address([2; 32]), 1, 0), 1);
    assert_eq!(
        pinned.signature.to_string(),
        "52b978dbb9e0a2c79bb4cc9c68e6b3883b089f6a4143424fb31b5a964dc0562f19e97f2e35b17c2225b9f93aef9ce57fd3ac1cdc3ab8c5108c7ff9a90e8f5900"
    );
}
