//! A sender's next nonce, when later ones have taken all the room.

use super::*;

fn own(nonces: impl IntoIterator<Item = u64>) -> Vec<Identified> {
    nonces.into_iter().map(|nonce| pay(1, 9, 1, nonce)).collect()
}

/// A sender's next nonce is 5, and 7 to 16 fill its bound. Others may fill the rest of the pool.
fn crowded(is_full: bool) -> Pool {
    let mut pool = Pool::new(CONFIG);
    pool.history.learn(&address(1), 5);
    let senders = 1..=if is_full { 4 } else { 1 };
    let later = senders.flat_map(|from| (7..17).map(move |it| pay(from, 9, 1, it)));
    pool.submit(&Vec::from_iter(later)).unwrap();
    assert!(pool.submit(&own([6])).is_err(), "it would free nothing");
    pool
}

#[test]
fn the_next_nonce_gets_into_a_full_pool_and_all_that_was_accepted_stays() {
    for is_full in [false, true] {
        let (mut pool, batch) = (crowded(is_full), own((17..=25).chain([5])));
        pool.submit(&batch).unwrap();
        assert_eq!(pool.fates(&batch), [Fate::Pending; 10]);
        assert_eq!(pool.fates(&own(7..17)), [Fate::Pending; 10], "an accepted transfer is evicted");
    }
}

#[test]
fn the_next_nonce_alone_gets_in_when_the_room_for_such_batches_is_used_up() {
    let mut pool = crowded(true);
    pool.submit(&own((17..=25).chain([5]))).unwrap();
    pool.history.learn(&address(2), 5);
    assert_eq!(pool.submit(&[pay(2, 9, 1, 5), pay(2, 9, 1, 6)]), Err(Full::Pool));
    pool.submit(&[pay(2, 9, 1, 5)]).unwrap();
    assert_eq!(pool.submit(&[pay(2, 9, 2, 5)]), Err(Full::Pool), "a sender has only one");
}

#[test]
fn a_batch_that_goes_too_far_beyond_a_bound_is_refused() {
    for (is_full, why) in [(false, Full::Sender(address(1))), (true, Full::Pool)] {
        let mut pool = crowded(is_full);
        let held = pool.counts();
        assert_eq!(pool.submit(&own((17..37).chain([5]))), Err(why));
        assert_eq!(pool.fates(&own(7..17)), [Fate::Pending; 10]);
        assert_eq!(pool.counts(), held);
    }
}

#[test]
fn a_stranger_evicts_nothing_with_the_old_transfers_of_a_sender() {
    let mut pool = Pool::new(CONFIG);
    let valid = Vec::from_iter((50..60).map(|nonce| pay(1, 9, 1, nonce)));
    pool.submit(&valid).unwrap();
    assert_eq!(pool.submit(&[pay(1, 9, 1, 49)]), Err(Full::Sender(address(1))));
    assert_eq!(pool.fates(&valid), [Fate::Pending; 10]);
}
