//! What a node forwards of each client's transfers once it has met much junk.

use super::*;
use crate::params::{FIRST_WINDOW, JUNK_PENALTY_BLOCKS};

const LIMIT: usize = 2000;

/// A run of one sender's transfers that lacks its first nonce.
fn junk(sender: u64, count: u64) -> Vec<Identified> {
    (1..=count).map(|nonce| pay(sender, 9, 1, nonce)).collect()
}

/// One valid transfer of each of these senders.
fn valid(senders: std::ops::Range<u64>) -> Vec<Identified> {
    senders.map(|sender| pay(100_000 + sender, 9, 1, 0)).collect()
}

impl Pool {
    fn send(&mut self, client: u8, batch: &[Identified]) {
        self.add_own(Some(peer(client)), batch, &Accounts::default()).unwrap();
    }

    /// Client 1 has sent a wave of junk, which is parked, and so many `clients` have sent anything.
    fn after_junk(config: Config, clients: u8) -> Self {
        let mut pool = Self::new(config);
        pool.send(1, &junk(1, 2000));
        (2..=clients).for_each(|client| pool.send(client, &junk(client.into(), 1)));
        pool.pass(STUCK_BLOCKS);
        pool.review_all(1_000_000, 0);
        pool.pass(1);
        assert_eq!(pool.counts().outbox, 0);
        pool
    }

    fn forwarded(&self) -> Vec<Transfer> {
        self.outbox_after(0).filter_map(|(_, transfer)| transfer.copied()).collect()
    }

    /// Makes a block of the valid ones among the first that are forwarded, and returns its size.
    fn serve(&mut self, limit: usize) -> usize {
        let block = self.forwarded().into_iter().take(limit).filter(|it| it.nonce == 0);
        let block = Vec::from_iter(block.map(|it| (it.id(), it)));
        self.finalize(&block);
        block.len()
    }
}

#[test]
fn later_junk_from_one_address_or_many_holds_up_no_busy_client() {
    for addresses in [1, 200] {
        let mut pool = Pool::after_junk(Config::default(), 2);
        for block in 0..20 {
            for address in 0..addresses {
                let sender = 1000 + 200 * block + u64::from(address);
                pool.send(10 + address, &junk(sender, 4000 / u64::from(addresses)));
            }
            pool.send(2, &valid(100 * block..100 * (block + 1)));
            let in_own_block = pool.first(LIMIT).iter().filter(|it| it.nonce == 0).count();
            assert_eq!(pool.serve(LIMIT), in_own_block);
            // Many addresses leave it little to begin with.
            assert!(in_own_block == 100 || (addresses > 1 && block < 4), "{block}: {in_own_block}");
            pool.review_all(1_000_000, 0);
        }
    }
}

/// Client 1 sends 600 valid transfers and 4,000 of junk a block, and client 2 sends 100 valid ones.
/// Returns how many of client 1's became final, and in how many blocks client 2 had to wait.
fn mix_junk_with_valid_transfers() -> (usize, usize) {
    let (mut pool, mut served, mut delayed) = (Pool::after_junk(Config::default(), 2), 0, 0);
    for block in 0..30 {
        pool.send(1, &valid(10_000 + 600 * block..10_000 + 600 * (block + 1)));
        pool.send(1, &junk(1000 + block, 4000));
        let honest = valid(100 * block..100 * (block + 1));
        pool.send(2, &honest);
        served += pool.serve(LIMIT);
        delayed += usize::from(honest.iter().any(|(id, _)| pool.finals.get(id).is_none()));
        pool.review_all(1_000_000, 0);
    }
    let others = valid(0..3000).into_iter().filter(|(id, _)| pool.finals.get(id).is_some());
    (served - others.count(), delayed)
}

/// A known issue (`docs/known-issues.md`).
#[test]
#[should_panic(expected = "the other client had to wait")]
fn later_junk_from_an_address_that_also_sends_valid_transfers_holds_up_no_busy_client() {
    let (served, delayed) = mix_junk_with_valid_transfers();
    assert!(delayed == 0, "the other client had to wait in {delayed} blocks, beside {served}");
}

#[test]
fn later_junk_counts_as_no_backlog_and_leaves_room_for_others() {
    let mut pool = Pool::after_junk(Config { capacity: 50_000, ..Config::default() }, 2);
    pool.send(2, &valid(0..2000));
    pool.finalize(&valid(0..2000));
    let mut sender = 1000;
    while pool.add_own(Some(peer(1)), &junk(sender, 1000), &Accounts::default()).is_ok() {
        sender += 1;
    }
    assert!(pool.counts().outbox > 20_000);
    assert!(!pool.is_backlogged(LIMIT));
    assert!(pool.waiting() <= FIRST_WINDOW && pool.backlog() <= FIRST_WINDOW);
    pool.send(2, &valid(2000..6000));
}

#[test]
fn a_burst_of_valid_transfers_is_deferred_for_a_few_blocks_and_none_is_lost() {
    let mut pool = Pool::after_junk(Config::default(), 2);
    pool.send(2, &valid(0..20_000));
    assert_eq!([(); 4].map(|()| pool.serve(usize::MAX)), [256, 2304, 17_440, 0]);
    assert_eq!(pool.counts().outbox, 0);
}

#[test]
fn nothing_is_deferred_at_a_node_with_one_client_or_an_hour_after_the_junk() {
    let mut pool = Pool::after_junk(Config::default(), 1);
    pool.send(1, &valid(0..1000));
    assert_eq!(pool.forwarded().len(), 1000);

    pool.send(2, &valid(1000..2000));
    assert!(pool.forwarded().len() < 2000);
    pool.pass(JUNK_PENALTY_BLOCKS);
    assert_eq!((pool.forwarded().len(), pool.backlog()), (2000, 2000));
}

#[test]
fn a_later_rival_does_not_pass_one_that_is_deferred() {
    let (mut pool, later) = (Pool::after_junk(Config::default(), 2), pay(7, 9, 2, 0));
    pool.send(2, &[valid(0..1000), vec![pay(7, 9, 1, 0)]].concat());
    pool.send(3, &[later]);
    assert!(!pool.forwarded().contains(&later.1) && !pool.first(LIMIT).contains(&later.1));
}

#[test]
fn a_window_does_not_fill_with_transfers_that_wait_for_deferred_ones() {
    let mut pool = Pool::after_junk(Config::default(), 2);
    pool.send(2, &Vec::from_iter((0..1000).rev().map(|nonce| pay(7, 9, 1, nonce))));
    pool.pass(1);
    let nonces = pool.forwarded().into_iter().map(|transfer| transfer.nonce);
    assert!(nonces.eq((0..FIRST_WINDOW as u64).rev()));
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(32))]

    /// A release build stops on a panic, and clients and peers choose what the pool holds.
    #[test]
    fn no_mix_of_clients_peers_and_blocks_miscounts_what_is_deferred(
        steps in proptest::collection::vec((0..8u8, 0..3u64, 1..3u64, 0..9u64, 0..99usize), 0..200),
    ) {
        let mut pool = Pool::after_junk(Config::default(), 2);
        (10..=255).for_each(|client| pool.send(client, &valid(client.into()..u64::from(client) + 1)));
        for (what, from, amount, nonce, number) in steps {
            let sent = [pay(500 + from, 9, amount, nonce), pay(501 + from, 9, 1, nonce)];
            match what {
                0..3 => pool.send(what, &sent),
                3 | 4 => pool.finalize(&sent[..usize::from(number < 9)]),
                5 => pool.review_all(1, 0),
                _ => drop(pool.add_relayed(peer(what), number, &sent)),
            }
            let open = pool.entries.outbox.values().filter(|entry| !entry.is_deferred);
            assert_eq!(open.count(), pool.backlog());
            let block = pool.candidates(&[(address(500 + from), nonce)].into_iter().collect(), 999);
            let distinct: std::collections::HashSet<_> = block.iter().map(Transfer::id).collect();
            assert_eq!(distinct.len(), block.len());
        }
    }
}
