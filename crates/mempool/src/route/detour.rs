//! Which peers get the outbox while the leaders are out of reach. Told the time; does no I/O.
//!
//! An *upstream* peer, which is a validator or one from the config, is fed all of it as it comes. It is kept for
//! as long as most of that becomes final. But no peer is trusted to pass anything on. So while a transfer is
//! overdue, or there is no upstream, each peer in turn also gets a *pass* over the front of the outbox.

use std::time::Instant;

use kestrel_ledger::{Transfer, TransferId};
use kestrel_net::Peer;

use crate::{
    Fate,
    params::{ADOPTED, CARRIED_BATCH, DETOUR_BATCH, DETOUR_PASS},
    pool::{Cursor, Place, Pool},
};

#[derive(Default)]
pub(crate) struct Detour(Option<Pass>);

struct Pass {
    peer: Peer,
    began: Instant,
    cursor: Cursor,
    sent: usize,
}

impl Pass {
    /// For the peer after that of the `last` one.
    fn after(last: Option<&Pass>, now: Instant, peers: &[Peer]) -> Option<Self> {
        let after = peers.iter().filter(|peer| Some(*peer) > last.map(|it| &it.peer)).min();
        let peer = after.or(peers.iter().min())?.clone();
        Some(Self { peer, began: now, cursor: Cursor::default(), sent: 0 })
    }
}

impl Detour {
    /// The next call: to one of `peers`, with these transfers. The first of a pass may have none,
    /// since the changes of the set go along.
    pub fn next(
        &mut self,
        now: Instant,
        peers: &[Peer],
        pool: &mut Pool,
    ) -> Option<(Peer, Vec<Transfer>)> {
        let is_over = |pass: &Pass| now >= pass.began + DETOUR_PASS || !peers.contains(&pass.peer);
        let is_first = self.0.as_ref().is_none_or(is_over);
        if is_first {
            self.0 = Some(Pass::after(self.0.as_ref(), now, peers)?);
        }
        let pass = self.0.as_mut().filter(|it| it.sent < ADOPTED)?;
        let load = pool.outbox.load(&mut pass.cursor, DETOUR_BATCH, |_, _| false);
        let transfers = Vec::from_iter(load.into_iter().map(|(_, (_, transfer))| transfer));
        pass.sent += transfers.len();
        (is_first || !transfers.is_empty()).then(|| (pass.peer.clone(), transfers))
    }
}

#[derive(Default)]
pub(crate) struct Upstream {
    pass: Option<Pass>,
    /// Of the call under way.
    places: Vec<Place>,
    /// A transfer of each call in the first third of the pass, by which the peer is judged at its end.
    sample: Vec<TransferId>,
    /// The outbox's newest arrival and its count of final transfers when the pass began.
    newest: u64,
    finals: usize,
    is_overdue: bool,
    has_failed: bool,
    /// Once the peer has refused some, half of what the next call may carry.
    short: Option<usize>,
}

impl Upstream {
    /// As [`Detour::next`]. Each call must be answered through [`Self::on_reply`] before the next.
    pub fn next(
        &mut self,
        now: Instant,
        peers: &[Peer],
        pool: &mut Pool,
    ) -> Option<(Peer, Vec<Transfer>)> {
        let is_there = self.pass.as_ref().is_some_and(|it| peers.contains(&it.peer));
        let is_usable = is_there && !self.has_failed;
        let is_first =
            !is_usable || self.pass.as_ref().is_some_and(|it| now >= it.began + DETOUR_PASS);
        let mut front = None;
        if is_first {
            let waits = |id: &&TransferId| pool.outbox.fate(id) == Some(Fate::Pending);
            let is_slow = 2 * self.sample.iter().filter(waits).count() > self.sample.len();
            // Behind a backlog all wait long, but more become final than the other peers were given.
            let is_slow = is_slow && pool.outbox.finals - self.finals <= ADOPTED;
            let (oldest, newest) = pool.outbox.arrivals();
            self.is_overdue = oldest.is_some_and(|it| it < self.newest);
            (self.newest, self.finals, self.sample) = (newest, pool.outbox.finals, Vec::new());
            match &mut self.pass {
                Some(pass) if is_usable && !is_slow => {
                    pass.began = now;
                    // The peer may have refused a nonce whose turn has come since.
                    front = self.is_overdue.then(Cursor::default);
                }
                last => *last = Pass::after(last.as_ref(), now, peers),
            }
        }
        let pass = self.pass.as_mut()?;
        // A peer that has failed is only asked whether it is back.
        let most =
            self.short.map_or(CARRIED_BATCH, |it| (2 * it).clamp(DETOUR_BATCH, CARRIED_BATCH));
        let most = if self.has_failed { 0 } else { most };
        let load = pool.outbox.load(front.as_mut().unwrap_or(&mut pass.cursor), most, |_, _| false);
        if now < pass.began + DETOUR_PASS / 3 {
            self.sample.extend(load.last().map(|(_, (id, _))| *id));
        }
        let transfers: Vec<_>;
        (self.places, transfers) = load.into_iter().map(|(place, (_, it))| (place, it)).unzip();
        if front.is_some() {
            self.places.clear();
        }
        (is_first || !transfers.is_empty()).then(|| (pass.peer.clone(), transfers))
    }

    /// Notes how many from the front need not be sent again. `None` is a failure. True if that was all.
    pub fn on_reply(&mut self, taken: Option<usize>) -> bool {
        self.has_failed = taken.is_none();
        let refused = self.places.get(taken.unwrap_or(0)..).unwrap_or_default();
        if let Some(pass) = &mut self.pass {
            refused.iter().for_each(|place| pass.cursor.rewind(*place));
        }
        let is_whole = !self.has_failed && refused.is_empty();
        self.short = if is_whole {
            self.short.map(|it| (2 * it).clamp(DETOUR_BATCH, CARRIED_BATCH))
        } else {
            taken
        };
        is_whole
    }

    pub fn answers(&self) -> bool {
        self.pass.is_some() && !self.has_failed
    }

    /// Whether other peers should be tried as well.
    pub fn needs_help(&self) -> bool {
        !self.answers() || self.is_overdue
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::{Config, pool::Client, testing::pay};

    fn peers() -> [Peer; 2] {
        ["a:1", "b:1"].map(|it| it.parse().unwrap())
    }

    fn add(pool: &mut Pool, senders: std::ops::Range<u64>) {
        let batch = Vec::from_iter(senders.map(|from| pay(from, 9, 1, 0)));
        let client = Client::Api(Ipv4Addr::LOCALHOST.into());
        pool.outbox.add(client, &batch, &Default::default(), &pool.history).unwrap();
    }

    #[test]
    fn an_upstream_gets_again_what_it_had_no_room_for_and_is_left_once_it_fails_or_passes_nothing_on()
     {
        let (mut pool, mut upstream) = (Pool::new(Config::default()), Upstream::default());
        let ([a, b], start) = (peers(), Instant::now());
        add(&mut pool, 10..110);
        let mut call = |passes: u32, taken| {
            let (peer, sent) = upstream.next(start + passes * DETOUR_PASS, &peers(), &mut pool)?;
            upstream.on_reply(taken);
            Some((peer, sent.len(), upstream.needs_help()))
        };
        assert_eq!(call(0, Some(60)), Some((a.clone(), 100, false)));
        assert_eq!(call(0, Some(40)), Some((a.clone(), 40, false)));
        assert_eq!(call(0, Some(0)), None);
        assert_eq!(call(1, None), Some((b, 100, true)));
        assert_eq!(call(1, Some(0)), Some((a.clone(), 0, true)));
        assert_eq!(call(1, Some(100)), Some((a, 100, true)));
    }

    #[test]
    fn behind_a_backlog_that_moves_an_upstream_is_not_sent_again_all_that_it_holds() {
        let (mut pool, mut upstream) = (Pool::new(Config::default()), Upstream::default());
        let start = Instant::now();
        add(&mut pool, 10..30_010);
        let mut pass = |now, pool: &mut Pool| {
            let mut sent = 0;
            while let Some((_, more)) = upstream.next(now, &peers(), pool) {
                upstream.on_reply(Some(more.len()));
                sent += more.len();
            }
            sent
        };
        assert_eq!(pass(start, &mut pool), 30_000);
        pool.finalize(&Vec::from_iter((10..5010).map(|from| pay(from, 9, 1, 0))));
        assert_eq!(pass(start + DETOUR_PASS, &mut pool), CARRIED_BATCH);
    }

    #[test]
    fn one_transfer_that_is_left_behind_goes_to_other_peers_too_and_the_upstream_stays() {
        let (mut pool, mut upstream) = (Pool::new(Config::default()), Upstream::default());
        let ([a, _], start) = (peers(), Instant::now());
        add(&mut pool, 10..20);
        assert!(upstream.next(start, &peers(), &mut pool).is_some() && upstream.on_reply(Some(10)));
        pool.finalize(&Vec::from_iter((11..20).map(|from| pay(from, 9, 1, 0))));
        let again = upstream.next(start + DETOUR_PASS, &peers(), &mut pool);
        assert_eq!(again, Some((a, vec![pay(10, 9, 1, 0).1])));
        assert!(upstream.needs_help());
    }
}
