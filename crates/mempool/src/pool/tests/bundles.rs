//! A bundle is held, sent and dropped whole.

use kestrel_ledger::{Deadline, Unit};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    pool::batch::records,
    testing::{bundle, cancel},
};

const NONE: Deadline = Deadline::NONE;
const ROOMY: Config = Config { capacity: 4000, per_sender: 100, ..CONFIG };

fn bytes(batch: &[Identified]) -> Vec<Transfer> {
    records(batch).copied().collect()
}

/// A plain transfer of that bundle's sender.
fn beside(bundle: &[Identified], nonce: u64) -> Identified {
    let transfer = Transfer { from: bundle[0].1.from, ..pay(0, 9, 7, nonce).1 };
    (transfer.id(), transfer)
}

#[test]
fn a_bundle_takes_all_its_nonces_and_is_final_under_its_own_id() {
    let (mut pool, three) = (Pool::new(CONFIG), bundle(1, &[7, 8, 9], 0, NONE));
    let [rival, inside, next] = [0, 1, 3].map(|nonce| beside(&three, nonce));
    pool.history.learn(&next.1.from, 0);
    pool.submit(&[&three[..], &[next]].concat()).unwrap();
    assert_eq!(pool.outbox.due(), 5, "no gap lies between them");
    pool.submit(&[rival, inside]).unwrap();
    assert_eq!(pool.forwarded(1), bytes(&three));

    pool.finalize(&[&[pay(5, 6, 1, 0)], &three[..]].concat());
    let lost = Fate::Dropped(Dropped::Conflict);
    let paid = Fate::Final { height: 1, place: 4 };
    assert_eq!(pool.fates(&[three[0], rival, inside, next]), [paid, lost, lost, Fate::Pending]);
    assert_eq!(pool.fate(&three[1].1.id()), Some(Fate::Final { height: 1, place: 2 }));
    assert_eq!(pool.counts().outbox, 1);
}

#[test]
fn a_bundle_lapses_by_height_or_by_time_and_frees_its_nonce() {
    for deadline in [Deadline { last_height: 2, ..NONE }, Deadline { last_second: 1, ..NONE }] {
        let (mut pool, late) = (Pool::new(CONFIG), bundle(1, &[9], 0, deadline));
        let rival = beside(&late, 0);
        pool.submit(&[&late[..], &[rival]].concat()).unwrap();
        pool.history.time = 1999;
        pool.finalize(&[]);
        assert_eq!(pool.forwarded(9), bytes(&late));
        pool.history.time = 2000;
        pool.finalize(&[]);
        assert_eq!(pool.fates(&late[..1]), [Fate::Dropped(Dropped::PastDeadline)]);
        assert_eq!(pool.history.rejection(&late), Some(Rejection::PastDeadline));
        pool.relay(peer(1), &late);
        assert_eq!(pool.first(9), [rival.1]);
    }
}

#[test]
fn a_bundle_that_lacks_funds_for_its_last_row_is_parked_and_one_to_oneself_needs_them_once() {
    let (mut pool, short) = (Pool::new(CONFIG), bundle(1, &[7, 8, 9], 0, NONE));
    pool.submit(&short).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(2, 0);
    assert_eq!((pool.fates(&short[..1]), pool.counts().parked), (vec![Fate::Parked], 4));
    pool.finalize(&[(TransferId([1; 32]), Transfer { to: short[0].1.from, ..pay(5, 6, 1, 0).1 })]);
    assert_eq!(pool.fates(&short[..1]), [Fate::Pending]);

    let own = records(&short).map(|it| Transfer { to: it.from, ..*it });
    let fees = Fees { transfer: 1, account: 10 };
    assert_eq!(fees.needs(&Vec::from_iter(own), |_| false), Some([5, 4]));
    assert_eq!(fees.needs(records(&bundle(1, &[7, 7], 0, NONE)), |_| true), Some([15, 15]));
}

#[test]
fn room_counts_records() {
    let mut pool = Pool::new(Config { capacity: 100, ..CONFIG });
    let longest = |first: u64| bundle(16, &[9; 16], 16 * first, NONE);
    assert_eq!(longest(0).len(), Unit::LONGEST);
    let sent = [0, 1, 2].map(|it| pool.submit(&longest(it)));
    assert_eq!((sent, pool.counts().outbox), ([Ok(()), Ok(()), Err(Full::Pool)], 82));
}

#[test]
fn a_bundle_that_fits_no_block_holds_up_nothing_behind_it() {
    let (mut pool, next) = (Pool::new(ROOMY), pay(1, 9, 1, 0));
    pool.inbox.limit = 20;
    pool.relay(peer(1), &bundle(16, &[9], 0, NONE)[..]);
    pool.submit(&[&bundle(16, &[9], 1, NONE)[..], &[next]].concat()).unwrap();
    let mut picking = Picking::after(Spent::default());
    assert_eq!([(); 2].map(|()| pool.take(&mut picking, 20)).concat(), [next.1]);
}

#[test]
fn nothing_cuts_a_bundle_or_overfills_a_block_and_all_room_comes_back() {
    let all = [1, 3, 16].into_iter().flat_map(|keys| {
        (0..12).map(move |nonce| {
            let deadline = Deadline { last_height: 30 + 2 * nonce, ..NONE };
            bundle(keys, &[9; 16][..[1, 2, 16][nonce as usize % 3]], nonce, deadline)
        })
    });
    let all = Vec::from_iter(all);
    let assert_whole = |records: &[Transfer]| assert!(Unit::cut(records).all(|it| it.is_ok()));
    for seed in 0..200 {
        let (mut pool, rng) =
            (Pool::new(Config { capacity: 300, ..ROOMY }), &mut ChaCha8Rng::seed_from_u64(seed));
        while pool.history.height < 60 {
            let (any, most) = (all.choose(rng).unwrap(), rng.random_range(0..90));
            match rng.random_range(0..9) {
                0..3 => _ = pool.add_own(rng.random_range(0..3), any, &Accounts::default()),
                3..5 => _ = pool.relay(peer(rng.random_range(0..3)), any),
                5 => assert_whole(&pool.forwarded(most)),
                6 => _ = pool.review_all(rng.random_range(0..20), 0),
                7 => pool.finalize(if rng.random_bool(0.05) { any } else { &[] }),
                _ => {
                    let mut picking = Picking::after(Spent::default());
                    for _ in 0..3 {
                        let taken = in_order(pool.take(&mut picking, most));
                        assert!(taken.len() <= most);
                        assert_whole(&taken);
                        let chosen = Unit::all(&taken).filter(|_| rng.random());
                        let chosen = Vec::from_iter(chosen.flat_map(Unit::records).copied());
                        pool.inbox.refuse(&picking.on_selected(&taken, &chosen));
                    }
                    pool.inbox.rewind();
                }
            }
            assert!(pool.counts().outbox + pool.counts().parked <= 300, "seed {seed}");
        }
        assert_eq!(pool.counts(), Counts::default(), "seed {seed}");
    }
}

/// The units with this first nonce that a leader is sent.
fn forwarded_with(pool: &mut Pool, nonce: u64) -> Vec<TransferId> {
    let sent = pool.forwarded(usize::MAX);
    Unit::all(&sent).filter(|it| it.nonce() == nonce).map(Unit::id).collect()
}

#[test]
fn a_cancel_goes_before_a_rival_that_lacks_an_earlier_nonce_and_stays_there() {
    for is_parked in [false, true] {
        let (mut pool, [first, second]) = (Pool::new(ROOMY), [cancel(1, 16), cancel(17, 4)]);
        let (rows, from) = (Vec::from_iter((1..=20).map(|it| beside(&first, it))), first[0].1.from);
        pool.history.learn(&from, 1);
        pool.submit(&rows).unwrap();
        if is_parked {
            pool.pass(STUCK_BLOCKS);
            pool.review_all(6, 1);
        }
        pool.submit(&second).unwrap();
        pool.submit(&first).unwrap();
        assert_eq!(forwarded_with(&mut pool, 1), [rows[0].0], "that row may apply");
        pool.pass(STUCK_BLOCKS);
        pool.review_all(6, 1);
        assert_eq!(forwarded_with(&mut pool, 1), [first[0].0]);
        // Neither the funds, nor the earlier nonces, nor its payer bring the row back in front.
        pool.finalize(&[(TransferId([1; 32]), Transfer { to: from, ..pay(5, 6, 1000, 0).1 })]);
        pool.finalize(&first);
        pool.submit(&rows[16..]).unwrap();
        assert_eq!(forwarded_with(&mut pool, 17), [second[0].0]);
    }
}

#[test]
fn a_rival_goes_on_if_the_cancel_that_has_passed_it_lacks_funds() {
    let (mut pool, late) = (Pool::new(ROOMY), cancel(1, 16));
    let row = beside(&late, 1);
    pool.history.learn(&row.1.from, 0);
    pool.submit(&[row]).unwrap();
    pool.submit(&late).unwrap();
    assert_eq!(forwarded_with(&mut pool, 1), [late[0].0]);
    pool.finalize(&[beside(&late, 0)]);
    pool.pass(STUCK_BLOCKS);
    let (account, fees) = (Account { balance: 8, nonce: 1 }, Fees { transfer: 1, account: 0 });
    pool.recheck(&row.1.from, account, pool.history.height, fees, |_| Some(true));
    assert_eq!(forwarded_with(&mut pool, 1), [row.0]);
}

#[test]
fn a_leader_takes_a_cancel_before_a_rival_from_another_node() {
    let (mut pool, late) = (Pool::new(ROOMY), cancel(0, 1));
    pool.relay(peer(1), &[beside(&late, 0)]);
    pool.relay(peer(2), &late);
    assert_eq!(pool.first(9)[..2], bytes(&late));
}

#[test]
fn a_bundle_that_fits_no_block_any_more_lets_a_rival_pass_until_it_fits_again() {
    let (mut pool, split) = (Pool::new(ROOMY), bundle(1, &[9; 16], 0, NONE));
    let rival = beside(&split, 0);
    pool.submit(&split).unwrap();
    pool.submit(&[rival]).unwrap();
    pool.outbox.limit_blocks(split.len() - 1);
    pool.pass(STUCK_BLOCKS);
    pool.review_all(1000, 0);
    assert_eq!(pool.fates(&split[..1]), [Fate::Parked]);
    assert_eq!(forwarded_with(&mut pool, 0), [rival.0]);
    pool.outbox.limit_blocks(split.len());
    assert_eq!(forwarded_with(&mut pool, 0), [split[0].0]);
}
