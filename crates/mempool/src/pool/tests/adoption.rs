//! What a node takes on for peers that cannot reach the leaders.

use super::*;
use crate::params::{ADOPTED, ADOPTED_ROOMS, JUNK_PENALTY_BLOCKS};

impl Pool {
    /// Every sender but account 0 has funds, and nonce 0. Returns how many were taken.
    fn hand(&mut self, origin: Origin, batch: &[Identified]) -> usize {
        let account = |from| Account { balance: u64::from(from != address(0)) * 100, nonce: 0 };
        let known = batch.iter().map(|(_, it)| (it.from, account(it.from))).collect();
        let before = self.counts().outbox;
        self.outbox.adopt(
            origin,
            batch.to_vec(),
            &Accounts { known, ..Accounts::default() },
            &self.history,
        );
        self.counts().outbox - before
    }
}

#[test]
fn only_what_is_funded_and_in_line_is_adopted_and_only_once() {
    let mut pool = Pool::new(CONFIG);
    let good = [pay(1, 9, 1, 1), pay(1, 9, 1, 0)];
    let junk = [pay(0, 9, 1, 0), pay(1, 9, 1, 3), pay(2, 9, 1, 1), pay(3, 9, 101, 0)];
    assert_eq!(pool.hand(peer(1), &[&junk[..], &good].concat()), 2);
    assert_eq!(pool.fates(&good), [Fate::Pending; 2]);
    assert_eq!(pool.hand(peer(2), &good), 0);

    // It comes back round a loop of nodes, after this one has found that it does not apply.
    pool.pass(STUCK_BLOCKS);
    pool.review_all(0, 0);
    assert_eq!(pool.hand(peer(2), &good), 0);
    assert_eq!(pool.fates(&good), [Fate::Parked; 2]);
}

#[test]
fn peers_share_a_small_room_and_earn_more_by_what_becomes_final() {
    let mut pool = Pool::new(Config::default());
    let flood = |index: u8| {
        Vec::from_iter((1..=10_000).map(|from| pay(10_000 * u64::from(index) + from, 9, 1, 0)))
    };
    assert_eq!(pool.hand(peer(0), &flood(0)), ADOPTED);
    assert_eq!(pool.hand(peer(0), &flood(0)), 0);
    assert!((1..30).all(|index| pool.hand(peer(index), &flood(index)) > 0));
    assert!(pool.counts().outbox <= ADOPTED_ROOMS * ADOPTED);
    pool.finalize(&flood(0)[..ADOPTED]);
    assert_eq!(pool.hand(peer(0), &flood(40)), ADOPTED / 30 + 2 * ADOPTED);
}

#[test]
fn dust_gets_no_junk_adopted() {
    let rivals = Vec::from_iter((10..100).map(|to| pay(1, to, 1, 0)));
    assert_eq!(Pool::new(Config::default()).hand(peer(1), &rivals), 1);

    // Each of these could be paid for alone.
    let (mut pool, run) = (Pool::new(Config::default()), run_of(1, 40, 0..100));
    assert_eq!(run.chunks(3).map(|batch| pool.hand(peer(1), batch)).sum::<usize>(), 2);

    // These follow one that the same stranger has sent for this node's turn to lead.
    let (mut pool, run) = (Pool::new(Config::default()), run_of(1, 1, 5..100));
    pool.relay(peer(1), &run[..1]);
    assert_eq!(pool.hand(peer(1), &run[1..]), 0);
}

#[test]
fn the_fee_for_a_new_account_counts() {
    let accounts = Accounts {
        known: [(address(1), Account { balance: 5, nonce: 0 })].into(),
        absent: [address(8)].into(),
        fees: Fees { transfer: 1, account: 10 },
        height: 0,
    };
    let (mut pool, sent) = (Pool::new(CONFIG), [pay(1, 8, 4, 0), pay(1, 9, 4, 0)]);
    pool.outbox.adopt(peer(1), sent.to_vec(), &accounts, &pool.history);
    assert_eq!(sent.map(|(id, _)| pool.fate(&id)), [None, Some(Fate::Pending)]);
}

#[test]
fn once_adopted_transfers_have_turned_into_junk_the_room_is_tiny_for_an_hour() {
    let mut pool = Pool::new(Config::default());
    let runs = |from: u64| (from..from + 30).flat_map(|it| run_of(it, 1, 0..100)).collect();
    let [first, second, third]: [Vec<_>; 3] = [100, 200, 300].map(runs);
    assert_eq!(pool.hand(peer(1), &first), 3000);
    // The senders have moved their funds away through other nodes.
    pool.pass(STUCK_BLOCKS);
    pool.review_all(0, 1);
    pool.pass(1);

    let (again, honest) = (pool.hand(peer(2), &second), pay(1, 9, 1, 0));
    pool.submit(&[honest]).unwrap();
    assert!(again > 0 && pool.first(100).contains(&honest.1), "{again} stand ahead of a client");
    assert!(again <= 64);
    pool.pass(JUNK_PENALTY_BLOCKS);
    assert_eq!(pool.hand(peer(3), &third), ADOPTED / 2);
}

#[test]
fn a_strangers_junk_does_not_keep_the_room_tiny_for_a_peer_whose_transfers_become_final() {
    let mut pool = Pool::new(Config::default());
    pool.hand(peer(1), &run_of(1, 1, 0..100));
    pool.pass(STUCK_BLOCKS);
    pool.review_all(0, 1);
    pool.pass(1);

    let pass = |pass: u64| {
        let sent = Vec::from_iter((0..3000).map(|it| pay(pass * 3000 + it, 9, 1, 0)));
        let adopted = pool.hand(peer(2), &sent);
        pool.finalize(&sent[..adopted]);
        pool.pass(2);
        adopted
    };
    let adopted = Vec::from_iter((1..=8).map(pass));
    assert!(matches!(adopted[..], [64, .., 3000]), "{adopted:?}");
}

#[test]
fn a_peer_is_taken_at_its_word_only_for_what_it_has_earned_and_not_after_junk() {
    let (mut pool, paid) = (Pool::new(Config::default()), run_of(1, 1, 0..100));
    pool.hand(peer(1), &paid);
    assert!(!pool.outbox.has_earned(peer(1), 1));
    pool.finalize(&paid);
    let has_earned = |pool: &Pool, more| pool.outbox.has_earned(peer(1), more);
    assert!(
        has_earned(&pool, 150) && !has_earned(&pool, 201) && !pool.outbox.has_earned(peer(2), 1)
    );
    pool.hand(peer(1), &run_of(2, 1, 0..20));
    pool.pass(STUCK_BLOCKS);
    assert!(has_earned(&pool, 1));
    pool.review_all(0, 1);
    assert!(!has_earned(&pool, 1));
}

fn run_of(from: u64, amount: u64, nonces: std::ops::Range<u64>) -> Vec<Identified> {
    nonces.map(|nonce| pay(from, 9, amount, nonce)).collect()
}

#[test]
fn what_is_adopted_does_not_stand_ahead_of_a_client() {
    let (mut pool, honest) = (Pool::new(Config::default()), pay(0, 9, 1, 0));
    assert_eq!(pool.hand(peer(1), &Vec::from_iter((1..4000).map(|it| pay(it, 9, 1, 0)))), 3999);
    pool.submit(&[honest]).unwrap();
    assert!(pool.first(2).contains(&honest.1) && pool.forwarded(2).contains(&honest.1));
}

/// A known issue: a node that stops for good forgets what no peer adopts.
#[test]
#[should_panic(expected = "some are forgotten")]
fn a_peer_takes_on_a_whole_backlog_and_nonces_whose_earlier_ones_wait_elsewhere() {
    let backlog = (1..=5000).map(|from| pay(from, 9, 1, 0)).chain([pay(9000, 9, 1, 1)]);
    let taken = Pool::new(Config::default()).hand(peer(0), &Vec::from_iter(backlog));
    assert_eq!(taken, 5001, "some are forgotten");
}
