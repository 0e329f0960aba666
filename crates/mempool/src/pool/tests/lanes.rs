//! How a leader divides its credit and its block among the peers.

use std::ops::Range;

use super::*;

fn leader(limit: usize) -> Pool {
    let mut pool = Pool::new(Config::default());
    pool.inbox.limit = limit;
    pool
}

/// One transfer of each of these senders. It applies if its nonce is 0.
fn of(senders: Range<u64>, nonce: u64) -> Vec<Identified> {
    senders.map(|from| pay(from, 9, 1, nonce)).collect()
}

#[test]
fn a_leader_takes_two_blocks_of_a_backlog_and_gives_credit_for_one() {
    let mut pool = leader(8000);
    assert_eq!(pool.credit(peer(1), 1 << 20), Credit { share: 9000, used: 0 });
    assert_eq!(pool.add_relayed(peer(1), (FAR, 1 << 20), &of(0..30_000, 0)), 18_000);
}

#[test]
fn neither_copies_nor_transfers_in_flight_use_credit() {
    let (mut pool, sent) = (leader(8000), of(0..3000, 0));
    pool.relay(peer(1), &sent[..1000]);
    pool.relay(peer(2), &sent[..2000]);
    let used = |pool: &mut Pool| [1, 2].map(|it| pool.credit(peer(it), 3000).used);
    assert_eq!(used(&mut pool), [1000, 1000]);

    let block = sent[..1500].iter().chain(&sent[2000..]).map(|(_, transfer)| transfer);
    pool.on_proposed(1, Round { epoch: 0, view: 1 }, Spent::by(block));
    pool.relay(peer(1), &sent[2000..]);
    assert_eq!(used(&mut pool), [0, 500]);
    // That block has lost.
    pool.on_proposed(1, Round { epoch: 0, view: 2 }, Spent::default());
    assert_eq!((used(&mut pool), pool.first(8000).len()), ([2000, 1000], 3000));
}

#[test]
fn a_leader_forgets_what_was_sent_for_a_turn_that_is_past() {
    let (mut pool, round) = (leader(8000), |view| Round { epoch: 0, view });
    pool.add_relayed(peer(1), (round(1), 20), &of(0..10, 7));
    pool.add_relayed(peer(1), (round(5), 20), &of(10..15, 7));
    pool.on_proposed(1, round(1), Spent::default());
    assert_eq!(pool.counts().relayed, 5);
    pool.pass(RELAYED_BLOCKS);
    assert_eq!((pool.counts(), pool.inbox.origins()), (Counts::default(), 0));
}

#[test]
fn a_leader_that_has_a_backlog_itself_wants_only_a_part_of_a_peers() {
    let mut pool = leader(8000);
    pool.submit(&of(0..20_000, 0)).unwrap();
    assert_eq!(pool.credit(peer(1), 20_000).share, 4500);
}

#[test]
fn many_flooding_addresses_leave_a_latecomer_half_of_an_equal_share_whatever_they_claim() {
    let mut pool = leader(800);
    for address in 0..9 {
        let from = 10_000 * (1 + u64::from(address));
        let claim = 8usize.pow(address.into()) << 8;
        pool.add_relayed(peer(address), (FAR, claim), &of(from..from + 4000, 0));
        assert!(pool.counts().relayed <= 8 * 900);
    }
    let honest = of(0..500, 0);
    assert!(pool.credit(peer(9), 500).share >= 45 && pool.relay(peer(9), &honest) >= 90);
    let block = pool.first(800);
    assert!(honest[..40].iter().all(|(_, transfer)| block.contains(transfer)));
}

#[test]
fn a_peer_with_a_long_backlog_gets_more_of_the_credit_and_of_the_block() {
    let mut pool = leader(1120);
    for quiet in 1..10 {
        pool.add_relayed(peer(quiet as u8), (FAR, 1000), &of(1000 * quiet..1000 * quiet + 100, 0));
    }
    // Its part is a half, and each of the nine others has a tenth.
    assert_eq!(pool.credit(peer(0), 9000).share, 450);
    let busy = Vec::from_iter((0..450).map(|nonce| pay(0, 99, 1, nonce)));
    pool.add_relayed(peer(0), (FAR, 9000), &busy);
    assert_eq!(pool.first(280).iter().filter(|it| it.from == address(0)).count(), 100);
}

#[test]
fn junk_takes_no_room_in_a_block_and_little_time_whatever_its_addresses_claim() {
    let claims: [fn(u8) -> usize; 3] =
        [|_| 0, |_| u32::MAX as usize, |address| if address == 1 { u32::MAX as usize } else { 0 }];
    for claim in claims {
        let (mut pool, mut picking) = (leader(3000), Picking::after(Spent::default()));
        let (mut block, mut tried, mut sender) = (0, 0, 0);
        // A leader takes about ten slices. Sixteen addresses send junk, and ignore their credit.
        for _ in 0..10 {
            for address in 0..=16 {
                let backlog = if address == 0 { 50_000 } else { claim(address) };
                let room = if address == 0 { pool.credit(peer(0), backlog).room() } else { 3000 };
                let sent = of(sender..sender + room as u64, address.into());
                sender += pool.add_relayed(peer(address), (FAR, backlog), &sent) as u64;
            }
            let slice = pool.take(&mut picking, 3000 - block);
            let chosen = Vec::from_iter(slice.iter().copied().filter(|it| it.nonce == 0));
            pool.inbox.refuse(&picking.on_selected(&slice, &chosen));
            (block, tried) = (block + chosen.len(), tried + slice.len());
        }
        assert!(block == 3000 && tried < 3 * 3000, "{block} of {tried}");
    }
}

#[test]
fn a_refused_transfer_is_handed_out_again_once_the_nonce_before_it_is_chosen() {
    let (mut pool, mut picking) = (leader(3000), Picking::after(Spent::default()));
    let sent = [0, 1, 2, 4].map(|nonce| pay(1, 9, 1, nonce));
    pool.relay(peer(1), &sent[1..]);
    let early = pool.take(&mut picking, 9);
    picking.on_selected(&early, &[]);
    assert_eq!(pool.take(&mut picking, 9), []);
    pool.relay(peer(2), &sent[..1]);
    let late = pool.take(&mut picking, 9);
    picking.on_selected(&late, &late);
    assert_eq!((late, pool.take(&mut picking, 9)), (vec![sent[0].1], vec![sent[1].1, sent[2].1]));
}
