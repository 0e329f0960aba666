//! Which transfers get a leader's credit first.

use super::*;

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
