//! A sender's next nonce, when later ones have taken all the room.

use super::*;

const EVICTED: Fate = Fate::Dropped(Dropped::Evicted);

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
fn the_next_nonce_takes_the_room_of_its_senders_furthest() {
    let mut pool = crowded(true);
    let held = pool.counts();
    pool.submit(&own([17, 5])).unwrap();
    assert_eq!(pool.fates(&own([5, 14, 17])), [Fate::Pending; 3]);
    assert_eq!(pool.fates(&own([15, 16])), [EVICTED; 2]);
    assert_eq!(pool.counts(), held);
}

/// A known issue. P98 asks for this, but in a full pool the next nonce could then never get in.
#[test]
#[should_panic(expected = "an accepted transfer is evicted")]
fn the_next_nonce_gets_into_a_full_pool_and_all_that_was_accepted_stays() {
    let mut pool = crowded(true);
    pool.submit(&own([5])).unwrap();
    assert_eq!(pool.fates(&own([16])), [Fate::Pending], "an accepted transfer is evicted");
}

#[test]
fn the_next_nonce_evicts_nothing_up_to_twice_its_senders_bound() {
    for (last, furthest) in [(25, Fate::Pending), (26, EVICTED)] {
        let (mut pool, batch) = (crowded(false), own((17..=last).chain([5])));
        pool.submit(&batch).unwrap();
        assert_eq!(pool.fates(&batch), vec![Fate::Pending; batch.len()]);
        assert_eq!(pool.fates(&own(7..16)), [Fate::Pending; 9]);
        assert_eq!(pool.fates(&own([16])), [furthest]);
    }
}

#[test]
fn a_batch_that_would_evict_its_own_is_refused() {
    for (is_full, why) in [(false, Full::Sender(address(1))), (true, Full::Pool)] {
        let mut pool = crowded(is_full);
        let held = pool.counts();
        assert_eq!(pool.submit(&own((17..37).chain([5]))), Err(why));
        assert_eq!(pool.fates(&own(7..17)), [Fate::Pending; 10]);
        assert_eq!(pool.counts(), held);
    }
}

#[test]
fn what_is_sent_again_with_the_next_nonce_stays() {
    let (mut pool, client) = (crowded(true), Client::Api(peer(0)));
    let [next, (again, _)] = [5, 16].map(|nonce| pay(1, 9, 1, nonce));
    pool.outbox.add(client, &[next], &[again], &Accounts::default(), &pool.history).unwrap();
    assert_eq!(pool.fates(&own([5, 15, 16])), [Fate::Pending, EVICTED, Fate::Pending]);
}

#[test]
fn a_stranger_evicts_nothing_with_the_old_transfers_of_a_sender() {
    let mut pool = Pool::new(CONFIG);
    let valid = Vec::from_iter((50..60).map(|nonce| pay(1, 9, 1, nonce)));
    pool.submit(&valid).unwrap();
    assert_eq!(pool.submit(&[pay(1, 9, 1, 49)]), Err(Full::Sender(address(1))));
    assert_eq!(pool.fates(&valid), [Fate::Pending; 10]);
}
