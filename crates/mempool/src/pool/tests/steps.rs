//! Whatever clients have put in the pool, its work under the lock is in proportion to what changes.

use kestrel_ledger::{Deadline, Unit};

use super::*;
use crate::{
    params::RECHECK_BATCH,
    pool::{batch::identify, outbox::steps::taken_by},
    testing::bundle,
};

/// The most steps for each entry that a call touches. A search among rivals takes about 14.
const STEPS_EACH: usize = 50;
const SOON: Deadline = Deadline { last_height: 12, ..Deadline::NONE };

/// Bundles of one row, each from a sender, a nonce and an amount. The pool looks at no signature.
fn bundles(deadline: Deadline, all: impl Iterator<Item = (u64, u64, u64)>) -> Vec<Identified> {
    let [(_, row), (_, seal)] = bundle(1, &[9], 0, deadline)[..] else { panic!() };
    let made = all.flat_map(|(from, nonce, amount)| {
        // A bundle's id is its seal's, whose tag covers the rows.
        let seal = Transfer { to: address(from << 48 | nonce << 24 | amount), ..seal };
        identify(&[Transfer { from: address(from), nonce, amount, ..row }, seal])
    });
    made.collect()
}

/// Fills a pool of the default size, with as many bundles as each sender may have. Returns their number.
fn fill(pool: &mut Pool, deadline: Deadline, nonce_of: impl Fn(u64) -> u64) -> usize {
    let most = Config::default().per_sender as u64;
    for from in 1..100 {
        let own = bundles(deadline, (0..most).map(|it| (from, nonce_of(it), it + 1)));
        if own.chunks(4096).any(|it| pool.add_own(from as u8, it, &Accounts::default()).is_err()) {
            break;
        }
    }
    assert!(pool.counts().outbox > Config::default().capacity * 9 / 10);
    pool.counts().outbox / 2
}

fn steps_of_lapsing(pool: &mut Pool) -> usize {
    (pool.history.height..SOON.last_height - 1).for_each(|_| pool.finalize(&[]));
    taken_by(|| pool.finalize(&[]))
}

#[test]
fn a_full_pool_of_rivals_lapses_in_a_few_steps_each() {
    let mut pool = Pool::new(Config::default());
    let held = fill(&mut pool, SOON, |_| 0);
    let steps = steps_of_lapsing(&mut pool);
    assert_eq!(pool.counts(), Counts::default());
    assert!(steps < STEPS_EACH * held, "{steps} steps for {held}");
}

#[test]
fn a_full_pool_of_long_lines_lapses_in_a_few_steps_each() {
    let mut pool = Pool::new(Config::default());
    let held = fill(&mut pool, SOON, |it| it);
    let steps = steps_of_lapsing(&mut pool);
    assert_eq!(pool.counts(), Counts::default());
    assert!(steps < STEPS_EACH * held, "{steps} steps for {held}");
}

#[test]
fn a_rival_that_lapses_costs_no_walk_of_the_others() {
    let mut pool = Pool::new(Config::default());
    pool.submit(&bundles(SOON, [(1, 0, 1)].into_iter())).unwrap();
    let others = bundles(Deadline::NONE, (2..4000).map(|amount| (1, 0, amount)));
    pool.submit(&others).unwrap();
    assert!(steps_of_lapsing(&mut pool) < STEPS_EACH);
    assert_eq!(pool.forwarded(9), [others[0].1, others[1].1]);
}

#[test]
fn a_bundle_that_lapses_within_a_line_makes_the_later_ones_early() {
    let mut pool = Pool::new(Config::default());
    pool.history.learn(&address(1), 0);
    let deadline = |nonce| if nonce == 2 { SOON } else { Deadline::NONE };
    for nonce in 0..5 {
        pool.submit(&bundles(deadline(nonce), [(1, nonce, 1)].into_iter())).unwrap();
    }
    assert_eq!(pool.outbox.due(), 10);
    steps_of_lapsing(&mut pool);
    assert_eq!((pool.outbox.due(), pool.counts().outbox), (4, 8));
}

#[test]
fn rivals_pass_and_expire_in_a_few_steps_each() {
    let mut pool = Pool::new(Config { parked_blocks: 20, ..Config::default() });
    let (nonces, dear) = (8000, 1 << 40);
    for amount in [dear, 1] {
        pool.submit(&Vec::from_iter((0..nonces).map(|nonce| pay(1, 9, amount, nonce)))).unwrap();
    }
    pool.pass(STUCK_BLOCKS);
    let passing = taken_by(|| _ = pool.review_all(nonces, 0));
    assert!(pool.forwarded(usize::MAX).iter().all(|it| it.amount == 1));
    let expiring = taken_by(|| (0..20).for_each(|_| pool.finalize(&[])));
    assert_eq!(pool.counts(), Counts { outbox: nonces as usize, parked: 0, relayed: 0 });
    assert!(passing.max(expiring) < STEPS_EACH * 2 * nonces as usize, "{passing}, {expiring}");
}

#[test]
fn a_recheck_asks_for_a_bounded_number_of_the_rivals_recipients() {
    let mut pool = Pool::new(Config::default());
    pool.submit(&Vec::from_iter((0..16_000).map(|to| pay(1, to, 1, 0)))).unwrap();
    pool.pass(STUCK_BLOCKS);
    let (_, wanted) = pool.outbox.due_for_recheck(RECHECK_BATCH, Fees { transfer: 1, account: 1 });
    assert!(wanted.contains(&address(1)) && wanted.len() <= RECHECK_BATCH + Unit::LONGEST);
}

#[test]
fn a_request_costs_no_walk_of_the_other_clients() {
    let clients = 20_000;
    let mut pool = Pool::new(Config { capacity: clients, ..Config::default() });
    let client = |it: usize| Client::Api(std::net::Ipv4Addr::from(it as u32).into());
    let send = |pool: &mut Pool, from: usize, nonce| {
        pool.history.learn(&address(from as u64), 0);
        let (sent, read) = ([pay(from as u64, 9, 1, nonce)], Accounts::default());
        pool.outbox.put_back(client(from), &sent, &read, &pool.history);
        _ = (pool.is_backlogged(client(from), 0), pool.outbox.has_backlog());
        pool.outbox.adoption_room(peer(1));
    };
    (0..clients).for_each(|from| send(&mut pool, from, 5));
    // The pool is full of early transfers, so each of these evicts one.
    let steps = taken_by(|| (clients..clients + 100).for_each(|from| send(&mut pool, from, 0)));
    assert_eq!((pool.outbox.due(), pool.counts().outbox), (100, clients));
    assert!(steps < STEPS_EACH * 100, "{steps}");
}
