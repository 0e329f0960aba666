//! How the clients of one node share its outbox.

use super::*;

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
        self.add_own(client, batch, &Accounts::default()).unwrap();
    }

    /// Makes a block of the valid ones among the first that are forwarded, and returns its size.
    fn serve(&mut self) -> usize {
        let block = self.forwarded(LIMIT).into_iter().filter(|it| it.nonce == 0);
        let block = Vec::from_iter(block.map(|it| (it.id(), it)));
        self.finalize(&block);
        self.review_all(1_000_000, 0);
        block.len()
    }
}

#[test]
fn new_junk_from_one_client_does_not_queue_ahead_of_another_clients_transfer() {
    let (mut pool, honest) = (Pool::new(Config::default()), pay(2, 9, 1, 0));
    pool.send(1, &junk(1, 9999));
    pool.send(2, &[honest]);
    assert!(pool.first(3000).contains(&honest.1), "junk stands ahead of an honest transfer");
}

#[test]
fn junk_from_one_address_or_many_holds_up_no_busy_client() {
    for addresses in [1, 200] {
        let mut pool = Pool::new(Config::default());
        for block in 0..20 {
            for address in 0..addresses {
                let sender = 1000 + 200 * block + u64::from(address);
                pool.send(10 + address, &junk(sender, 4000 / u64::from(addresses)));
            }
            pool.send(2, &valid(100 * block..100 * (block + 1)));
            let in_own_block = pool.first(LIMIT).iter().filter(|it| it.nonce == 0).count();
            assert_eq!(pool.serve(), in_own_block);
            // Many addresses leave it little to begin with.
            assert!(in_own_block == 100 || (addresses > 1 && block < 2), "{block}: {in_own_block}");
        }
    }
}

/// Client 2 sends 100 valid transfers, after each of these has sent 20 of junk.
fn assert_no_wait_behind(strangers: impl Iterator<Item = u8>) {
    let mut pool = Pool::new(Config::default());
    strangers.zip(1000..).for_each(|(client, sender)| pool.send(client, &junk(sender, 20)));
    pool.send(2, &valid(0..100));
    assert_eq!(pool.serve(), 100, "it waits behind junk");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "it waits behind junk")]
fn junk_from_hundreds_of_addresses_holds_up_no_new_client() {
    assert_no_wait_behind(10..210);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "it waits behind junk")]
fn junk_holds_up_no_client_behind_the_same_address() {
    assert_no_wait_behind(std::iter::repeat_n(2, 200));
}

#[test]
fn junk_from_an_address_that_also_sends_valid_transfers_holds_up_no_busy_client() {
    let mut pool = Pool::new(Config::default());
    for block in 0..30 {
        pool.send(1, &valid(10_000 + 600 * block..10_000 + 600 * (block + 1)));
        pool.send(1, &junk(1000 + block, 4000));
        let honest = valid(100 * block..100 * (block + 1));
        pool.send(2, &honest);
        pool.serve();
        assert!(
            honest.iter().all(|(id, _)| !pool.outbox.holds(id)),
            "the other client had to wait"
        );
    }
}

#[test]
fn one_clients_junk_has_no_other_refused() {
    let mut pool = Pool::new(Config { capacity: 50_000, ..Config::default() });
    pool.send(2, &valid(0..2000));
    pool.finalize(&valid(0..2000));
    let mut sender = 1000;
    while pool.add_own(1, &junk(sender, 1000), &Accounts::default()).is_ok() {
        sender += 1;
    }
    assert!(pool.counts().outbox > 20_000);
    pool.send(2, &valid(2000..6000));
    assert_eq!([1, 2].map(|it| pool.is_backlogged(Client::Api(peer(it)), LIMIT)), [true, false]);
}

#[test]
fn a_later_rival_does_not_pass_one_that_waits_in_a_longer_queue() {
    let (mut pool, later) = (Pool::new(Config::default()), pay(7, 9, 2, 0));
    pool.send(2, &[valid(0..3000), vec![pay(7, 9, 1, 0)]].concat());
    pool.send(3, &[later]);
    assert!(!pool.forwarded(LIMIT).contains(&later.1) && !pool.first(LIMIT).contains(&later.1));
}

#[test]
fn a_client_cannot_hide_anothers_transfer_behind_its_junk() {
    let (mut pool, honest) = (Pool::new(Config::default()), pay(2, 9, 1, 0));
    pool.send(1, &[junk(1, 9999), vec![honest]].concat());
    assert!([2, 1].iter().all(|client| pool.outbox.claim(Client::Api(peer(*client)), &[honest])));
    assert!(pool.forwarded(2).contains(&honest.1));
}

/// A known issue.
#[test]
#[should_panic(expected = "later ones from lower addresses have passed it")]
fn a_backlog_from_many_addresses_is_served_by_age() {
    let (mut pool, oldest) = (Pool::new(Config::default()), pay(1, 9, 1, 0));
    pool.send(255, &[oldest]);
    for block in 0..20 {
        for client in 10 * block..10 * (block + 1) {
            pool.send(client, &valid(client.into()..u64::from(client) + 1));
        }
        let served = Vec::from_iter(pool.forwarded(10).into_iter().map(|it| (it.id(), it)));
        pool.finalize(&served);
    }
    assert!(!pool.outbox.holds(&oldest.0), "later ones from lower addresses have passed it");
}
