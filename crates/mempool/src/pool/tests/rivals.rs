//! Two transfers with one nonce.

use std::time::Instant;

use kestrel_net::Peer;

use super::*;
use crate::route::{Detour, Router, Turn};

/// Pairs of rivals with nonce 1, whose ids come in either order.
fn pairs() -> impl Iterator<Item = (Identified, Identified)> {
    (2..20).map(|amount| (pay(1, 9, amount, 1), pay(1, 9, amount + 100, 1)))
}

fn comes_first(pool: &mut Pool, earlier: &Identified, later: &Identified) -> bool {
    let mut block = pool.first(100).into_iter();
    block.find(|it| [earlier.1, later.1].contains(it)) == Some(earlier.1)
}

#[test]
fn the_earlier_of_two_rivals_comes_first() {
    for (earlier, later) in pairs() {
        for is_relayed in [false, true] {
            let mut pool = Pool::new(CONFIG);
            pool.finalize(&[pay(1, 9, 1, 0)]);
            for sent in [earlier, later] {
                match is_relayed {
                    true => assert_eq!(pool.relay(peer(1), &[sent]), 1),
                    false => pool.submit(&[sent]).unwrap(),
                }
            }
            assert!(comes_first(&mut pool, &earlier, &later));
            assert!(!is_relayed || pool.first(100).contains(&later.1));
        }
    }
}

#[test]
fn the_earlier_of_two_rivals_comes_first_when_the_nonce_before_them_is_late() {
    for (earlier, later) in pairs() {
        for is_parked in [false, true] {
            let mut pool = Pool::new(CONFIG);
            pool.history.learn(&address(1), 0);
            pool.submit(&[earlier]).unwrap();
            if is_parked {
                pool.pass(STUCK_BLOCKS);
                pool.review_all(1000, 0);
                assert_eq!(pool.fates(&[earlier]), [Fate::Parked]);
            }
            pool.submit(&[later]).unwrap();
            pool.submit(&[pay(1, 9, 1, 0)]).unwrap();
            assert!(comes_first(&mut pool, &earlier, &later));
        }
    }
}

#[test]
fn an_equal_payment_with_another_signature_does_not_replace_one_that_is_parked() {
    let mut pool = Pool::new(CONFIG);
    let earlier = pay(1, 9, 5, 1);
    let mut later = earlier;
    later.1.signature.0[0] = 1;
    pool.submit(&[earlier]).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(1000, 0);
    assert_eq!(pool.fates(&[earlier]), [Fate::Parked]);
    pool.submit(&[later]).unwrap();
    pool.submit(&[pay(1, 9, 1, 0)]).unwrap();
    assert!(pool.forwarded(9).contains(&earlier.1));
}

#[test]
fn a_peer_cannot_keep_a_transfer_out_with_a_twin_that_does_not_apply() {
    for (honest, twin) in pairs() {
        let mut pool = Pool::new(Config::default());
        pool.finalize(&[pay(1, 9, 1, 0)]);
        let junk = (100..110).map(|from| pay(from, 9, 1, 7));
        pool.relay(peer(1), &Vec::from_iter(junk.chain([twin])));
        pool.relay(peer(2), &[honest]);
        assert!(pool.first(6).contains(&honest.1));
    }
}

#[test]
fn a_peer_cannot_keep_a_transfer_out_with_old_ones_of_its_sender_whatever_nonce_is_known() {
    for known in [None, Some(0)] {
        let (mut pool, honest) = (Pool::new(Config::default()), pay(1, 9, 1, 50));
        // The blocks with nonces 1 to 49 were skipped.
        pool.finalize(&Vec::from_iter(known.map(|nonce| pay(1, 9, 1, nonce))));
        pool.on_final(60, Round::default(), &[]);
        let junk = (100..200).map(|from| pay(from, 9, 1, 7));
        let old = (1..50).map(|nonce| pay(1, 9, 1, nonce));
        pool.relay(peer(1), &Vec::from_iter(junk.chain(old)));
        pool.relay(peer(2), &[honest]);
        assert!(pool.first(6).contains(&honest.1), "{known:?}");
    }
}

/// What a node sends to a leader whose turn has just come near, and to a peer if it is cut off.
fn sent_on(pool: &mut Pool) -> [Vec<Identified>; 2] {
    let (now, to) = (Instant::now(), "10.0.0.9:9".parse::<Peer>().unwrap());
    let turn = Turn { round: Round::default(), leader: Some(to.clone()) };
    let forwarded = Router::default().poll(now, &[vec![turn]], true, pool, 0).remove(0).transfers;
    let (_, handed_over) = Detour::default().next(now, &[to], pool).unwrap();
    [forwarded, handed_over].map(|sent| sent.into_iter().map(|it| (it.id(), it)).collect())
}

#[test]
fn the_later_of_two_rivals_does_not_win_at_a_leader_that_is_sent_the_earlier_again() {
    for (earlier, later) in pairs() {
        let mut node = Pool::new(Config::default());
        node.submit(&[earlier]).unwrap();
        node.submit(&[later, pay(2, 9, 1, 0)]).unwrap();
        for sent in sent_on(&mut node) {
            let mut leader = Pool::new(Config::default());
            leader.finalize(&[pay(1, 9, 1, 0)]);
            leader.submit(&Vec::from_iter((100..110).map(|from| pay(from, 9, 1, 0)))).unwrap();
            leader.relay(peer(1), &sent);
            // Sent again, the earlier moves from the node's queue to the leader's own.
            leader.submit(&[earlier]).unwrap();
            let winner = leader.first(100).into_iter().find(|it| it.from == address(1));
            assert_eq!(winner, Some(earlier.1), "the later rival won");
            assert_eq!(sent, [earlier, pay(2, 9, 1, 0)], "the later rival left the node");
        }
    }
}

#[test]
fn the_later_of_two_rivals_goes_on_once_the_earlier_is_parked() {
    let (mut pool, overdraft, valid) = (Pool::new(CONFIG), pay(1, 9, 11, 0), pay(1, 9, 10, 0));
    pool.submit(&[overdraft, valid]).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(10, 0);
    assert_eq!(sent_on(&mut pool), [[valid], [valid]]);
    // Whoever has seen the overdraft cannot put it back in front.
    pool.submit(&[overdraft]).unwrap();
    assert_eq!(sent_on(&mut pool), [[valid], [valid]]);
}

/// P24: the later passes only while the earlier cannot apply.
#[test]
fn the_earlier_of_two_rivals_comes_first_when_its_funds_are_late() {
    let (mut pool, earlier, later) = (Pool::new(CONFIG), pay(1, 9, 11, 0), pay(1, 9, 10, 0));
    pool.submit(&[earlier, later]).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.review_all(10, 0);
    pool.finalize(&[pay(2, 1, 1, 0)]);
    assert!(comes_first(&mut pool, &earlier, &later), "the later has replaced the earlier");
}

#[test]
fn a_rival_from_a_peer_does_not_keep_our_clients_transfer_from_being_forwarded() {
    let (mut pool, valid) = (Pool::new(CONFIG), pay(1, 9, 10, 0));
    pool.relay(peer(1), &[pay(1, 9, 11, 0)]);
    pool.submit(&[valid]).unwrap();
    assert_eq!(sent_on(&mut pool), [[valid], [valid]]);
}

#[test]
fn a_younger_rival_does_not_pass_one_that_is_parked_for_a_missing_nonce() {
    let (mut pool, earlier, later) = (Pool::new(CONFIG), pay(1, 9, 2, 1), pay(1, 9, 3, 1));
    pool.submit(&[earlier]).unwrap();
    pool.pass(STUCK_BLOCKS);
    pool.submit(&[later]).unwrap();
    pool.review_all(1000, 0);
    assert_eq!(pool.fates(&[earlier]), [Fate::Parked]);
    pool.finalize(&[pay(1, 9, 1, 0)]);
    assert_eq!(sent_on(&mut pool), [[earlier], [earlier]]);
}

#[test]
fn a_parked_rival_stays_first_when_it_is_sent_again_or_a_third_comes() {
    let [first, second, third] = [5, 6, 7].map(|amount| pay(1, 9, amount, 1));
    let known = [(address(1), Account::default())].into();
    let (unfunded, unread) = (Accounts { known, ..Accounts::default() }, Accounts::default());
    for (sent, accounts) in [(first, &unfunded), (first, &unread), (third, &unread)] {
        let mut pool = Pool::new(CONFIG);
        pool.add_own(0, &[first, second], &unfunded).unwrap();
        pool.add_own(0, &[sent], accounts).unwrap();
        pool.pass(STUCK_BLOCKS);
        pool.review_all(0, 0);
        pool.finalize(&[pay(1, 9, 1, 0)]);
        assert_eq!(sent_on(&mut pool), [[first], [first]]);
    }
}

#[test]
fn a_stranger_cannot_keep_a_correction_back_with_the_overdrafts_before_it() {
    let (mut pool, fees) = (Pool::new(Config::default()), Fees { transfer: 0, account: 5 });
    let (wrong, right) = (Vec::from_iter((10..30).map(|to| pay(1, to, 10, 0))), pay(1, 9, 10, 0));
    pool.submit(&[&wrong[..], &[right]].concat()).unwrap();
    for nonce in 0..30 {
        pool.pass(STUCK_BLOCKS);
        let (_, read) = pool.outbox.due_for_recheck(9, fees);
        let exists = |to: &Address| read.contains(to).then_some(*to == address(9));
        pool.recheck(
            &address(1),
            Account { balance: 10, nonce: 0 },
            pool.history.height,
            fees,
            exists,
        );
        pool.submit(&wrong).unwrap();
        pool.finalize(&[pay(2, 1, 1, nonce)]);
    }
    assert_eq!(sent_on(&mut pool), [[right], [right]]);
}
