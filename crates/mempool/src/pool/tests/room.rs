//! Transfers that apply, when later nonces have taken the room.

use super::*;

fn own(nonces: impl IntoIterator<Item = u64>) -> Vec<Identified> {
    nonces.into_iter().map(|nonce| pay(1, 9, 1, nonce)).collect()
}

/// A sender's next nonce is 5, and 7 to 16 fill its bound. Others may fill the rest of the pool.
fn crowded(is_full: bool) -> Pool {
    let mut pool = Pool::new(CONFIG);
    (1..=4).for_each(|sender| pool.history.learn(&address(sender), 5));
    let senders = 1..=if is_full { 4 } else { 1 };
    let later = senders.flat_map(|from| (7..17).map(move |it| pay(from, 9, 1, it)));
    pool.submit(&Vec::from_iter(later)).unwrap();
    assert!(pool.submit(&own([6])).is_err(), "it would free nothing");
    pool
}

#[test]
fn the_next_nonce_passes_its_senders_bound_and_all_that_was_accepted_stays() {
    let (mut pool, batch) = (crowded(false), own((17..=25).chain([5])));
    pool.submit(&batch).unwrap();
    assert_eq!(pool.fates(&batch), [Fate::Pending; 10]);
    assert_eq!(pool.fates(&own(7..17)), [Fate::Pending; 10], "an accepted transfer is evicted");
}

#[test]
fn in_a_full_pool_transfers_behind_a_gap_give_way_to_those_that_apply_up_to_a_quarter() {
    let (mut pool, valid) = (crowded(true), Vec::from_iter((10..20).map(|it| pay(it, 9, 1, 0))));
    pool.submit(&valid).unwrap();
    assert_eq!(pool.fates(&valid), [Fate::Pending; 10]);
    assert_eq!(pool.fates(&[pay(4, 9, 1, 7)]), [Fate::Dropped(Dropped::Evicted)]);
    assert_eq!(pool.counts().outbox, CONFIG.capacity);
    assert_eq!(pool.submit(&[pay(20, 9, 1, 0)]), Err(Full::Pool), "blocks would be no fuller");
}

#[test]
fn the_next_nonce_alone_gets_in_when_the_room_for_such_batches_is_used_up() {
    let mut pool = crowded(true);
    pool.submit(&Vec::from_iter((10..20).map(|it| pay(it, 9, 1, 0)))).unwrap();
    assert_eq!(pool.submit(&[pay(2, 9, 1, 5), pay(2, 9, 1, 6)]), Err(Full::Pool));
    pool.submit(&[pay(2, 9, 1, 5)]).unwrap();
    assert_eq!(pool.submit(&[pay(2, 9, 2, 5)]), Err(Full::Pool), "a sender has only one");
}

#[test]
fn the_last_quarter_of_the_room_goes_to_batches_by_how_much_of_them_applies() {
    let mut pool = Pool::new(Config { capacity: 400, per_sender: 400, ..CONFIG });
    pool.history.learn(&address(1), 0);
    pool.add_own(0, &own(1..171), &Accounts::default()).unwrap();
    pool.add_own(1, &own(171..341), &Accounts::default()).unwrap();
    pool.submit(&[pay(2, 9, 1, 0)]).unwrap();
    pool.finalize(&[pay(2, 9, 1, 0)]);
    // Six tenths of that quarter are free.
    let batch = |early: u64| {
        [own(341..341 + early), Vec::from_iter((early..10).map(|it| pay(10 + it, 9, 1, 0)))]
            .concat()
    };
    assert_eq!(pool.submit(&batch(7)), Err(Full::Pool));
    pool.submit(&batch(6)).unwrap();
}

#[test]
fn one_clients_gaps_neither_keep_anothers_out_nor_have_them_evicted() {
    let mut pool = Pool::new(Config { capacity: 400, per_sender: 400, ..CONFIG });
    (1..=2).for_each(|sender| pool.history.learn(&address(sender), 0));
    pool.add_own(1, &own(1..391), &Accounts::default()).unwrap();
    let spread = [1, 3, 5].map(|nonce| pay(2, 9, 1, nonce));
    pool.add_own(2, &spread, &Accounts::default()).unwrap();
    pool.add_own(1, &Vec::from_iter((10..100).map(|it| pay(it, 9, 1, 0))), &Accounts::default())
        .unwrap();
    assert_eq!(pool.fates(&spread), [Fate::Pending; 3]);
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

/// A known issue: a batch is taken whole or not at all, and to make room would lose what was accepted.
#[test]
#[should_panic(expected = "blocks hold only")]
fn blocks_stay_full_although_clients_shuffle_more_than_the_pool_holds() {
    use rand::{SeedableRng, seq::SliceRandom};

    let mut pool = Pool::new(Config { capacity: 400, ..Config::default() });
    let mut unpaid = Vec::from_iter((0..1600).map(|it| pay(it % 2, 9, 1, it / 2)));
    unpaid.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    (0..2).for_each(|sender| pool.history.learn(&address(sender), 0));
    for _ in 0..60 {
        unpaid.chunks(40).for_each(|batch| _ = pool.submit(batch));
        let mut next = [0, 1].map(|it| pool.history.next_nonce(&address(it)).unwrap());
        let applies = |it: &Transfer| {
            let next = &mut next[usize::from(it.from == address(1))];
            (it.nonce == *next).then(|| *next += 1).is_some()
        };
        let block = pool.first(400).into_iter().filter(applies).take(20);
        let block = Vec::from_iter(block.map(|it| (it.id(), it)));
        pool.finalize(&block);
        unpaid.retain(|it| !block.contains(it));
    }
    let paid = 1600 - unpaid.len();
    assert!(paid >= 60 * 19, "blocks hold only {paid} of 1,200");
}
