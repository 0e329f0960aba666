//! A sender's next nonce, when later ones have taken all the room.

use super::*;

#[test]
fn the_next_nonce_takes_the_room_of_its_senders_furthest() {
    // One sender reaches its own bound, and four that of the pool.
    for senders in [1, 4] {
        let mut pool = Pool::new(CONFIG);
        pool.history.learn(&address(1), 5);
        let later = (1..=senders).flat_map(|from| (7..17).map(move |it| pay(from, 9, 1, it)));
        pool.submit(&Vec::from_iter(later)).unwrap();
        let held = pool.counts();
        assert!(pool.submit(&[pay(1, 9, 1, 6)]).is_err(), "it would free nothing");

        pool.submit(&[pay(1, 9, 1, 17), pay(1, 9, 1, 5)]).unwrap();
        let evicted = Fate::Dropped(Dropped::Evicted);
        let fates = pool.fates(&[5, 15, 16, 17].map(|nonce| pay(1, 9, 1, nonce)));
        assert_eq!(fates, [Fate::Pending, Fate::Pending, evicted, evicted]);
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
