//! Which ranges of keys a node reads itself, and whom it asks for the others. Told the time.
//!
//! There are no groups to agree on. Each node offers the ranges that the fewest of its nearest peers offer.
//! So nodes that all see each other come to a partition, and in a large network each finds most ranges near it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use crate::Unreachable;
use crate::params::share::{
    AS_NEAR, FEWEST_PARTNERS, FIRST_PAUSE, FORGIVEN_AFTER, LEAST_KEYS, LEAST_PACE, MANY_KEYS,
    MAX_STRIKES, MOST_PARTNERS, PACE_SECONDS, PATIENCE, WINDOW,
};
use crate::tails::{RANGES, Ranges, Reply, Request};

pub(crate) type Call =
    Box<dyn Fn(Bytes, usize) -> BoxFuture<'static, Result<Bytes, Unreachable>> + Send + Sync>;

/// A partner, and the ranges that it is asked for.
pub(crate) type Owner = (Arc<Partner>, Ranges);

/// A peer that may offer ranges.
pub(crate) struct Partner {
    call: Call,
    /// Decides between it and others that are as good.
    salt: u64,
    pub record: Mutex<Record>,
}

#[derive(Default)]
pub(crate) struct Record {
    pub round_trip: Duration,
    offer: Ranges,
    /// The keys that it has been asked for, and how many more than the least it may be.
    owed: usize,
    credit: usize,
    strikes: u32,
    /// The keys that it has delivered since the strikes last changed.
    amends: usize,
    /// Grows with each strike. One hiccup fails all loans of one number.
    number: u64,
    paused_until: Option<Instant>,
}

/// Some keys that a partner is asked for.
pub(crate) struct Loan {
    pub partner: Arc<Partner>,
    pub keys: usize,
    /// How many of the same load it is asked for before these.
    pub before: usize,
    number: u64,
}

impl Partner {
    pub fn new(call: Call, salt: u64) -> Arc<Self> {
        Arc::new(Self { call, salt, record: Mutex::default() })
    }

    pub fn round_trip(&self) -> Duration {
        self.record.lock().round_trip
    }

    /// It notes what the partner now offers, which is nothing if the call fails or is late.
    pub async fn call(&self, request: &Request) -> Option<Reply> {
        let call = (self.call)(request.encode(), request.max_reply());
        let reply = tokio::time::timeout(self.round_trip() + PATIENCE, call).await;
        let reply = reply.ok().and_then(Result::ok).and_then(Reply::decode);
        // No honest node offers more, and none should have so much in its hands.
        let offer = reply.as_ref().map(|it| it.offer).filter(|offer| offer.share() <= 0.5);
        self.record.lock().offer = offer.unwrap_or_default();
        reply
    }

    /// For as many of so many keys as it can be trusted with.
    pub fn borrow(self: Arc<Self>, keys: usize) -> Option<Loan> {
        let mut record = self.record.lock();
        let keys = keys.min((WINDOW.0 + record.credit).saturating_sub(record.owed));
        (keys >= LEAST_KEYS).then_some(())?;
        record.owed += keys;
        Some(Loan { partner: self.clone(), keys, before: 0, number: record.number })
    }
}

impl Loan {
    /// That for its first so many keys.
    pub fn split_off(&mut self, keys: usize) -> Self {
        let first = Self { partner: self.partner.clone(), keys, ..*self };
        (self.keys, self.before) = (self.keys - keys, self.before + keys);
        first
    }

    /// So many tails were `used`, unless the partner has failed.
    pub fn end(self, now: Instant, used: Option<usize>) {
        let mut record = self.partner.record.lock();
        if record.number != self.number {
            return;
        }
        let Some(used) = used else {
            record.paused_until = Some(now + FIRST_PAUSE * (1 << record.strikes));
            record.strikes = MAX_STRIKES.min(record.strikes + 1);
            (record.credit, record.amends, record.number) = (0, 0, self.number + 1);
            return;
        };
        record.credit = (record.credit + 2 * used).saturating_sub(self.keys).min(WINDOW.1);
        record.amends += used;
        if record.amends >= FORGIVEN_AFTER {
            (record.strikes, record.amends) = (record.strikes.saturating_sub(1), 0);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.partner.record.lock().owed -= self.keys;
    }
}

/// A node's part in shared reads.
#[derive(Default)]
pub(crate) struct Partners {
    /// From where it wants tails. `None` while it neither asks nor offers.
    pub depth: Option<usize>,
    pub candidates: Vec<Arc<Partner>>,
    pub offer: Ranges,
    /// The offer before this one, which some peers still go by.
    pub offered: Ranges,
    /// The keys a second of the blocks that it executes, as of some time.
    pace: Option<(Instant, f64)>,
    /// How long a key has lately taken a load that was in a hurry.
    a_hurried_key: Duration,
}

impl Partners {
    pub fn on_block(&mut self, now: Instant, keys: usize) {
        self.pace = Some((now, self.pace(now) + keys as f64 / PACE_SECONDS));
    }

    pub fn pace(&self, now: Instant) -> f64 {
        let decay = |since: Instant| (-(now - since).as_secs_f64() / PACE_SECONDS).exp();
        self.pace.map_or(0.0, |(since, pace)| pace * decay(since))
    }

    /// The pace sags between two blocks, so it takes less to go on than to begin.
    pub fn has_large_blocks(&self, now: Instant) -> bool {
        self.pace(now) >= if self.depth.is_some() { LEAST_PACE / 4.0 } else { LEAST_PACE }
    }

    pub fn on_hurried(&mut self, keys: usize, took: Duration) {
        if keys >= MANY_KEYS {
            self.a_hurried_key = (3 * self.a_hurried_key + took / keys as u32) / 4;
        }
    }

    /// Those that can be asked, the nearest first, each with its offer and how many steps away it is.
    fn usable(&self, now: Instant) -> Vec<(u128, &Arc<Partner>, Ranges)> {
        let usable = |partner| {
            let record = Arc::<Partner>::as_ref(partner).record.lock();
            (record.offer != Ranges::NONE && record.paused_until <= Some(now)).then_some((
                record.round_trip.as_micros() / AS_NEAR.as_micros(),
                partner,
                record.offer,
            ))
        };
        let mut all = Vec::from_iter(self.candidates.iter().filter_map(usable));
        all.sort_by_key(|(steps, partner, _)| (*steps, partner.salt));
        all
    }

    /// Offers a fair part, and up to a quarter if that much is offered by nobody near.
    pub fn choose_offer(&mut self, now: Instant, salt: u64) {
        // Distant ones count only while there are few.
        let mut near = self.usable(now);
        let farthest = near.get(FEWEST_PARTNERS - 1).map_or(u128::MAX, |it| it.0 + 1);
        near.truncate(near.partition_point(|it| it.0 <= farthest).min(MOST_PARTNERS));
        let offers = |range: usize| near.iter().filter(|it| it.2.has(range)).count();
        let mut ranges = Vec::from_iter(0..RANGES);
        ranges.sort_by_key(|&it| (offers(it), !self.offer.has(it), drawn(salt, it)));
        let [least, most] =
            [MOST_PARTNERS, FEWEST_PARTNERS].map(|it| RANGES.div_ceil(1 + near.len().clamp(1, it)));
        let count = ranges.partition_point(|it| offers(*it) == 0).clamp(least, most);
        let offer = ranges[..count].iter().fold(0, |all, range| all | 1 << range);
        let offer = self.depth.map_or(Ranges::NONE, |_| Ranges(offer));
        self.offered = std::mem::replace(&mut self.offer, offer);
    }

    /// The depth to ask from, and whom to ask for which ranges. A load of so many `keys` asks only those that can
    /// answer in the time that it has to `spare`, or well before it has read them itself.
    pub fn owners(
        &self,
        now: Instant,
        keys: usize,
        spare: Duration,
    ) -> Option<(usize, Vec<Owner>)> {
        let (depth, all) = (self.depth?, self.usable(now));
        let mut owners = Vec::from_iter(all.iter().map(|it| (it.1.clone(), Ranges::NONE)));
        // Fewer partners make fewer calls.
        let rank = |at: usize| (all[at].0, at >= MOST_PARTNERS);
        for range in (0..RANGES).filter(|range| !self.offer.has(*range)) {
            let offering = (0..all.len()).filter(|at| all[*at].2.has(range));
            if let Some(at) = offering.min_by_key(|at| (rank(*at), drawn(all[*at].1.salt, range))) {
                owners[at].1.0 |= 1 << range;
            }
        }
        let farthest = spare.saturating_add(self.a_hurried_key * keys as u32 / 2);
        owners.retain(|(it, ranges)| *ranges != Ranges::NONE && it.round_trip() <= farthest);
        (!owners.is_empty()).then_some((depth, owners))
    }
}

fn drawn(salt: u64, range: usize) -> u64 {
    XxHash3_64::oneshot_with_seed(salt, &[range as u8])
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rand::seq::{IteratorRandom, SliceRandom};
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The mean and the greatest share that a node reads, and the most that one is asked for. Each of so many
    /// nodes, at so many sites, knows 16 others.
    fn settled(count: usize, sites: usize) -> [f64; 3] {
        let (mut rng, now) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Instant::now());
        let mut nodes = Vec::from_iter((0..count).map(|own| {
            let known = (0..count).filter(|it| *it != own).sample(&mut rng, 16);
            let candidates = Vec::from_iter(known.iter().map(|peer| {
                let call = Box::new(|_, _| async { Err(Unreachable) }.boxed());
                let (partner, is_far) =
                    (Partner::new(call, rng.random()), peer % sites != own % sites);
                partner.record.lock().round_trip =
                    Duration::from_millis(if is_far { 80 } else { 1 });
                partner
            }));
            (known, Partners { depth: Some(25), candidates, ..Partners::default() })
        }));
        let hear = |nodes: &[(Vec<usize>, Partners)], own: usize| {
            let peers = nodes[own].0.iter().zip(&nodes[own].1.candidates);
            peers.for_each(|(peer, partner)| partner.record.lock().offer = nodes[*peer].1.offer);
        };
        let mut order = Vec::from_iter(0..count);
        for _ in 0..6 {
            order.shuffle(&mut rng);
            for &own in &order {
                hear(&nodes, own);
                nodes[own].1.choose_offer(now, own as u64);
            }
        }
        let (mut read, mut asked) = (vec![1.0; count], vec![0.0; count]);
        for (own, (known, node)) in nodes.iter().enumerate() {
            hear(&nodes, own);
            for (partner, ranges) in node.owners(now, 0, Duration::MAX).unwrap().1 {
                let at = node.candidates.iter().position(|it| Arc::ptr_eq(it, &partner)).unwrap();
                read[own] -= ranges.share();
                asked[known[at]] += ranges.share();
            }
        }
        let most = |all: &[f64]| all.iter().copied().fold(0.0, f64::max);
        [read.iter().sum::<f64>() / count as f64, most(&read), most(&asked)]
    }

    #[test]
    fn nodes_that_all_know_each_other_read_equal_parts_or_at_most_a_quarter() {
        for count in [2, 3, 4, 6, 8] {
            let [_, most, _] = settled(count, 1);
            assert!(most < 1.001 / count.min(4) as f64, "{count}: {most}");
        }
    }

    #[test]
    fn among_300_a_node_reads_about_a_quarter() {
        for sites in [1, 3, 10] {
            let [mean, most, asked] = settled(300, sites);
            println!("{sites} sites: {mean:.2} {most:.2} {asked:.2}");
            assert!(mean < 0.28 && most <= 0.5, "{sites} sites: {mean}, {most}");
        }
    }
}
