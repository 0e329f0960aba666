//! Which transfers get a leader's credit first.

use super::*;
use crate::params::READ_AHEAD;

/// A pool that knows the next nonce of senders 1 to 9 to be 0.
fn pool() -> Pool {
    let mut pool = Pool::new(Config::default());
    (1..10).for_each(|sender| pool.history.learn(&address(sender), 0));
    pool
}

fn batch(of: &[(u64, u64)]) -> Vec<Identified> {
    of.iter().map(|(from, nonce)| pay(*from, 99, 1, *nonce)).collect()
}

impl Pool {
    /// The senders and nonces that a reader gets next.
    fn read(&mut self, cursor: &mut Cursor, most: usize) -> Vec<(u64, u64)> {
        let load = self.outbox.load(cursor, most, |_, _| false);
        let index = |it: Transfer| (0..100).find(|index| address(*index) == it.from).unwrap();
        load.into_iter().map(|(_, (_, it))| (index(it), it.nonce)).collect()
    }

    fn order(&mut self) -> Vec<(u64, u64)> {
        self.read(&mut Cursor::default(), usize::MAX)
    }
}

#[test]
fn a_gap_waits_behind_all_that_applies_and_what_fills_it_takes_its_place() {
    let mut pool = pool();
    pool.submit(&batch(&[(1, 2), (2, 0), (1, 1), (3, 0)])).unwrap();
    assert_eq!(pool.order(), [(2, 0), (3, 0), (1, 2), (1, 1)]);
    pool.submit(&batch(&[(1, 0), (1, 3)])).unwrap();
    assert_eq!(pool.order(), [(1, 0), (1, 1), (1, 2), (2, 0), (3, 0), (1, 3)]);
}

#[test]
fn a_nonce_is_due_as_soon_as_a_block_in_flight_has_the_one_before() {
    let mut pool = pool();
    pool.submit(&batch(&[(1, 1), (2, 0)])).unwrap();
    pool.on_proposed(1, Round { epoch: 0, view: 1 }, Spent::by([&pay(1, 99, 1, 0).1]));
    assert_eq!(pool.order(), [(1, 1), (2, 0)]);
}

#[test]
fn a_reader_gets_each_transfer_once_also_if_it_has_passed_its_place() {
    let (mut pool, mut cursor) = (pool(), Cursor::default());
    pool.submit(&batch(&[(1, 1), (2, 0)])).unwrap();
    assert_eq!(pool.read(&mut cursor, 9), [(2, 0), (1, 1)]);
    pool.submit(&batch(&[(1, 0), (3, 1)])).unwrap();
    assert_eq!(pool.read(&mut cursor, 9), [(1, 0), (3, 1)]);
    pool.submit(&batch(&[(3, 0)])).unwrap();
    assert_eq!(pool.read(&mut cursor, 9), [(3, 0)]);
    assert!(!pool.outbox.has_more(&cursor));
}

#[test]
fn a_transfer_that_was_parked_and_is_sent_again_keeps_its_place() {
    let (mut pool, sent) = (pool(), batch(&[(1, 0), (2, 0)]));
    let known = [(address(1), Account::default())].into();
    pool.add_own(0, &sent, &Accounts { known, ..Accounts::default() }).unwrap();
    assert_eq!(pool.order(), [(2, 0)]);
    pool.submit(&sent).unwrap();
    assert_eq!(pool.order(), [(1, 0), (2, 0)]);
}

#[test]
fn a_sender_leaps_over_gaps_only_while_its_transfers_become_final() {
    let mut pool = pool();
    pool.submit(&batch(&[(1, 5), (1, 7), (1, 90), (2, 0)])).unwrap();
    pool.finalize(&batch(&[(1, 0), (1, 1), (1, 2)]));
    assert_eq!(pool.order(), [(1, 5), (1, 7), (2, 0), (1, 90)]);
    pool.pass(STUCK_BLOCKS);
    assert_eq!(pool.order(), [(2, 0), (1, 5), (1, 7), (1, 90)]);
}

#[test]
fn a_gap_that_is_not_real_ends_without_a_turn() {
    // The node has skipped the blocks with the earlier nonces, or a stranger has sent an old one.
    for is_skipped in [true, false] {
        let mut pool = if is_skipped { pool() } else { Pool::new(Config::default()) };
        pool.add_own(7, &batch(&[(1, 3)])[usize::from(is_skipped)..], &Accounts::default())
            .unwrap();
        pool.submit(&batch(&[(1, 50), (20, 0)])).unwrap();
        (0..3).for_each(|_| pool.finalize(&[]));
        assert_eq!(pool.review_all(100, 50), 1);
        assert_eq!(pool.order(), [(1, 50), (20, 0)]);
    }
}

#[test]
fn transfers_behind_gaps_are_no_backlog_that_would_keep_the_missing_ones_out() {
    let mut pool = pool();
    let later = (1..4).flat_map(|from| (1..10_000).map(move |nonce| pay(from, 99, 1, nonce)));
    pool.submit(&Vec::from_iter(later)).unwrap();
    pool.finalize(&Vec::from_iter((0..3000).map(|nonce| pay(9, 99, 1, nonce))));
    assert!(!pool.is_backlogged(Client::Api(peer(0)), 3000));
    pool.submit(&batch(&[(1, 0), (2, 0)])).unwrap();
    assert!(pool.is_backlogged(Client::Api(peer(0)), 3000));
}

/// Sender 1 has 5 and a first payment of 100, with a thousand of 1 behind it. The first ten have had their turn.
fn overdrawn() -> (Pool, Vec<Identified>) {
    let row = |nonce| pay(1, 99, if nonce == 0 { 100 } else { 1 }, nonce);
    let (mut pool, payroll) = (pool(), Vec::from_iter((0..1000).map(row)));
    pool.submit(&payroll).unwrap();
    pool.submit(&batch(&[(2, 0)])).unwrap();
    pool.forwarded(10);
    (0..STUCK_BLOCKS).for_each(|_| pool.finalize(&[]));
    pool.review_all(5, 0);
    (pool, payroll)
}

#[test]
fn what_follows_an_overdraft_holds_nobody_up_however_often_it_is_sent() {
    let (mut pool, payroll) = overdrawn();
    assert_eq!(pool.order()[..1], [(2, 0)]);
    pool.submit(&payroll).unwrap();
    assert_eq!(pool.order()[..2], [(1, 0), (2, 0)]);
}

#[test]
fn what_follows_an_overdraft_is_due_again_as_far_as_new_funds_go() {
    let (mut pool, payroll) = overdrawn();
    pool.submit(&payroll).unwrap();
    pool.finalize(&payroll[..1]);
    (0..STUCK_BLOCKS).for_each(|_| pool.finalize(&[]));
    assert_eq!(pool.review_all(500, 1), 1);
    assert_eq!(pool.order()[500..502], [(1, 501), (2, 0)]);
}

#[test]
fn a_far_nonce_keeps_no_place_at_the_front_for_all_before_it() {
    let mut pool = pool();
    pool.submit(&batch(&[(1, 1 << 40), (2, 0)])).unwrap();
    pool.submit(&batch(&[(1, 0)])).unwrap();
    assert_eq!(pool.order()[..2], [(2, 0), (1, 0)]);
}

/// So many senders, of which the node knows nothing, have sent it only their second nonces. Returns the
/// blocks until a leader with credit for ten gets the valid transfer behind those.
fn blocks_lost_to_unseen_gaps(senders: u64) -> usize {
    let (mut pool, valid) = (pool(), pay(1, 99, 1, 0));
    let later = (100..100 + senders).map(|from| pay(from, 99, 1, 1));
    pool.submit(&Vec::from_iter(later.chain([valid]))).unwrap();
    let is_lost = |_: &u64| {
        let load = pool.forwarded(10);
        pool.finalize(&[]);
        // The node reads accounts four times a block.
        (0..4).for_each(|_| _ = pool.review_all(100, 0));
        !load.contains(&valid.1)
    };
    (0..).take_while(is_lost).count()
}

#[test]
fn gaps_of_unknown_senders_cost_the_same_few_blocks_however_many_they_are() {
    assert_eq!([100, 2000].map(blocks_lost_to_unseen_gaps), [STUCK_BLOCKS as usize; 2]);
}

#[test]
fn one_such_gap_has_only_a_few_others_read() {
    let mut pool = Pool::new(Config::default());
    pool.submit(&Vec::from_iter((0..1000).map(|it| pay(it, 9, 1, u64::from(it == 0))))).unwrap();
    pool.forwarded(1);
    (0..STUCK_BLOCKS).for_each(|_| pool.finalize(&[]));
    assert_eq!([(); 3].map(|()| pool.review_all(1, 0)), [1, READ_AHEAD, 0]);
}

/// A known issue: accounts are read ahead only once a turn has failed.
#[test]
#[should_panic(expected = "blocks are lost")]
fn gaps_of_unknown_senders_cost_no_block() {
    assert_eq!(blocks_lost_to_unseen_gaps(100), 0, "blocks are lost");
}
