//! The pool while only a part of a final block is noted.

use super::*;

/// Notes the first `settled` transfers of the block at height 1, does something, and notes the rest.
fn amid(block: &[Identified], settled: usize, pool: &mut Pool, meanwhile: impl FnOnce(&mut Pool)) {
    assert!(pool.begin_final(1, pool.history.secret.changed_by(block)));
    pool.settle(0, &block[..settled]);
    meanwhile(pool);
    pool.settle(settled, &block[settled..]);
    pool.end_final(Round::default(), block);
}

#[test]
fn an_account_of_the_blocks_height_does_not_make_its_own_transfer_stale() {
    let (mut pool, block) = (Pool::new(CONFIG), [pay(2, 9, 1, 0), pay(1, 9, 1, 0)]);
    pool.submit(&block).unwrap();
    amid(&block, 1, &mut pool, |pool| {
        pool.recheck(&address(1), Account { balance: 9, nonce: 1 }, 1, Fees::ZERO, |_| None);
        assert_eq!(pool.fates(&block[1..]), [Fate::Pending]);
        assert_eq!(pool.history.rejection(&block[1..2]), None);
    });
    assert_eq!(pool.fates(&block), [0, 1].map(|place| Fate::Final { height: 1, place }));
}

#[test]
fn an_account_from_before_the_block_does_not_take_a_settled_nonce_back() {
    let (mut pool, sent) = (Pool::new(CONFIG), [pay(1, 9, 1, 0), pay(1, 9, 1, 1)]);
    pool.submit(&sent).unwrap();
    amid(&sent[..1], 1, &mut pool, |pool| {
        pool.recheck(&address(1), Account { balance: 9, nonce: 0 }, 0, Fees::ZERO, |_| None);
    });
    assert_eq!(pool.outbox.due(), 1);
}

#[test]
fn a_transfer_of_the_block_that_is_sent_meanwhile_is_not_rejected_and_does_not_stay() {
    for settled in 0..=2 {
        let (mut pool, block) = (Pool::new(CONFIG), [pay(1, 9, 1, 0), pay(1, 9, 1, 1)]);
        amid(&block, settled, &mut pool, |pool| {
            assert_eq!(block.map(|it| pool.history.rejection(&[it])), [None; 2]);
            pool.submit(&block).unwrap();
        });
        assert_eq!(pool.counts(), Counts::default());
    }
}
