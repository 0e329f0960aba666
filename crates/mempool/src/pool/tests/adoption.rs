//! What a node takes on for peers that cannot reach the leaders.

use super::*;
use crate::params::{ADOPTED, ADOPTED_ROOMS};

impl Pool {
    /// Returns how many were taken.
    fn hand(&mut self, origin: Origin, batch: &[Identified]) -> usize {
        let batch = &batch[..batch.len().min(self.outbox.adoption_room(origin))];
        self.outbox.add(Client::Peer(origin), batch, &Accounts::default(), &self.history).unwrap()
    }
}

fn flood(index: u8) -> Vec<Identified> {
    (1..=10_000).map(|from| pay(10_000 * u64::from(index) + from, 9, 1, 0)).collect()
}

#[test]
fn peers_share_a_small_room_and_get_it_back() {
    let mut pool = Pool::new(Config::default());
    assert_eq!(pool.hand(peer(0), &flood(0)), ADOPTED);
    assert_eq!(pool.hand(peer(0), &flood(0)), 0);
    assert!((1..30).all(|index| pool.hand(peer(index), &flood(index)) > 0));
    assert!(pool.counts().outbox <= ADOPTED_ROOMS * ADOPTED);
    pool.finalize(&flood(0)[..ADOPTED]);
    assert_eq!(pool.hand(peer(0), &flood(30)), ADOPTED / 30);
}

#[test]
fn what_is_adopted_does_not_stand_ahead_of_a_client() {
    let (mut pool, honest) = (Pool::new(Config::default()), pay(0, 9, 1, 0));
    assert!((0..30).all(|index| pool.hand(peer(index), &flood(index)) > 0));
    pool.submit(&[honest]).unwrap();
    assert!(pool.first(100).contains(&honest.1) && pool.forwarded(100).contains(&honest.1));
}
