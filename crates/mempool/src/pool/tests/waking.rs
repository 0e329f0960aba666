//! How many parked transfers return to the outbox, and when.

use super::*;

/// A pool in which account 1 has these nonces parked, since it has this balance and nonce 0.
fn with_parked(nonces: std::ops::Range<u64>, balance: u64) -> (Pool, Vec<Identified>) {
    let (mut pool, sent) =
        (Pool::new(Config::default()), Vec::from_iter(nonces.map(|nonce| pay(1, 9, 1, nonce))));
    pool.submit(&sent).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(balance, 0);
    assert_eq!(pool.counts().parked, sent.len());
    (pool, sent)
}

#[test]
fn a_few_bytes_do_not_bring_parked_junk_back() {
    // It lacks its first nonce, or funds.
    for (first, balance) in [(1, 1), (0, 0)] {
        let (mut pool, junk) = with_parked(first..10_000, balance);
        for _ in 0..100 {
            pool.submit(&junk[..1]).unwrap();
        }
        pool.submit(&[pay(1, 9, 2, first)]).unwrap();
        pool.finalize(&[pay(2, 1, 1, 0)]);
        assert!(pool.counts().outbox < 20, "{:?}", pool.counts());
    }
}

#[test]
fn a_first_nonce_without_funds_wakes_the_junk_behind_it_only_once() {
    let (mut pool, _) = with_parked(1..10_000, 0);
    pool.submit(&[pay(1, 9, 1, 0)]).unwrap();
    pool.pass(2 * STUCK_BLOCKS);
    pool.review_all(0, 0);
    pool.submit(&[pay(1, 9, 2, 0)]).unwrap();
    assert_eq!(pool.counts().outbox, 2);
}

#[test]
fn a_long_parked_run_that_applies_is_final_within_a_few_blocks() {
    for is_gap in [true, false] {
        let (mut pool, _) = with_parked(u64::from(is_gap)..16_000, u64::from(is_gap));
        match is_gap {
            true => pool.submit(&[pay(1, 9, 1, 0)]).unwrap(),
            false => pool.finalize(&[pay(2, 1, 16_000, 0)]),
        }
        let mut nonces = Vec::new();
        for _ in 0..6 {
            let block = Vec::from_iter(pool.first(20_000).iter().map(|it| (it.id(), *it)));
            nonces.extend(block.iter().map(|(_, transfer)| transfer.nonce));
            pool.finalize(&block);
        }
        assert!(nonces.into_iter().eq(0..16_000));
    }
}

#[test]
fn a_payment_that_covers_only_the_last_of_many_rivals_brings_back_that_one_alone() {
    let (mut pool, small) = (Pool::new(Config::default()), pay(1, 9, 5, 0));
    pool.submit(&Vec::from_iter((100..1000).map(|it| pay(1, 9, it, 0)).chain([small]))).unwrap();
    for balance in [0, 50] {
        pool.finalize(&[pay(2, 1, 50, 0)][..usize::from(balance > 0)]);
        pool.pass(STUCK_BLOCKS);
        pool.review_all(balance, 0);
    }
    assert_eq!((pool.counts().outbox, pool.first(100)), (1, vec![small.1]));
}

#[test]
fn a_jump_wakes_a_nonce_however_far_it_is_from_the_last_one_seen() {
    let (mut pool, far) = (Pool::new(CONFIG), [pay(1, 9, 1, 1000)]);
    pool.submit(&far).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(5000, 1);
    assert_eq!(pool.fates(&far), [Fate::Parked]);
    pool.on_final(100, Round::default(), &[]);
    assert_eq!(pool.fates(&far), [Fate::Pending]);
}

#[test]
fn what_lacks_only_the_fee_for_an_account_wakes_when_another_makes_that_account() {
    let (mut pool, sent) = (Pool::new(CONFIG), [pay(1, 9, 10, 0)]);
    pool.submit(&sent).unwrap();
    pool.pass(STUCK_BLOCKS);
    let (account, fees) = (Account { balance: 10, nonce: 0 }, Fees { transfer: 0, account: 5 });
    pool.recheck(&address(1), account, pool.history.height, fees, |_| Some(false));
    assert_eq!(pool.fates(&sent), [Fate::Parked]);
    pool.finalize(&[pay(2, 9, 1, 0)]);
    assert_eq!(pool.fates(&sent), [Fate::Pending]);
}

#[test]
fn a_leader_takes_from_a_peer_what_it_has_parked_itself() {
    let (mut pool, sent) = with_parked(0..1, 0);
    assert_eq!(pool.relay(peer(1), &sent), 1);
    assert_eq!(pool.first(100), [sent[0].1]);
    pool.pass(RELAYED_BLOCKS);
    assert_eq!(pool.counts(), Counts { outbox: 0, parked: 1, relayed: 0 });
}
