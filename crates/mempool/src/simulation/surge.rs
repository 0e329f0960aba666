//! Three times the limit for a while, and then half of it, from clients behind a balancer.
//!
//! Each client has its own address and senders, and gives each batch to a node at random. It tries a
//! refused batch again after a second, and its later batches do not wait for that.

use rand::seq::{IndexedRandom, SliceRandom};

use super::*;
use crate::{params::SAMPLE, select::Accounts};

/// What a client does to the order of its transfers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Order {
    Kept,
    /// From the fifth second on it gathers those of 20 s, and sends them in this order.
    Backwards,
    Shuffled,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Surge {
    seconds: u64,
    /// So many blocks fit in a pool.
    pub pool_blocks: usize,
    /// What a node has accepted is sent again after so long.
    resend_s: Option<u64>,
    order: Order,
}

#[derive(Default)]
pub(super) struct Payers {
    nonces: HashMap<u64, u64>,
    /// Behind a backlog, a node's API lets in about four transfers a millisecond. Until when it is busy.
    trickles: HashMap<usize, u64>,
    gathered: [Vec<Identified>; CLIENTS],
    /// By the time at which they are sent, with their clients.
    batches: BTreeMap<u64, Vec<(usize, Vec<Identified>)>>,
}

impl Payers {
    /// Signs what falls due in this millisecond, and notes it as `unpaid`.
    pub fn sign(&mut self, ms: u64, case: &Case, random: &mut ChaCha8Rng, unpaid: &mut Unpaid) {
        let Some(surge) = case.surge.filter(|_| ms % 500 < CLIENTS as u64) else { return };
        let (client, is_surge) = ((ms % 500) as usize, ms < 1000 * surge.seconds);
        let rate = if is_surge { 3 * case.block_limit } else { case.block_limit / 2 };
        let gathered = &mut self.gathered[client];
        for _ in (0..rate / 2 / CLIENTS).filter(|_| ms < 1000 * case.seconds) {
            let own = case.senders / CLIENTS as u64;
            let busy = (own as f64).powf(random.random()) as u64 - 1;
            let drawn =
                if random.random_bool(case.cold) { random.random_range(0..own) } else { busy };
            let sender = drawn * CLIENTS as u64 + client as u64;
            let nonce = self.nonces.entry(sender).or_default();
            gathered.push(pay(sender, 0, 1, std::mem::replace(nonce, *nonce + 1)));
        }
        match surge.order {
            Order::Kept => {}
            _ if is_surge && ms > 5000 && ms % 20_000 >= 500 => return,
            Order::Backwards => gathered.reverse(),
            Order::Shuffled => gathered.shuffle(random),
        }
        unpaid.extend(gathered.iter().map(|(id, _)| (*id, ms)));
        let size = (3 * case.block_limit / 2 / CLIENTS).min(4096);
        let batches = gathered.chunks(size).map(|batch| (client, batch.to_vec()));
        self.batches.entry(ms).or_default().extend(batches);
        gathered.clear();
    }

    /// Sends what is due. A node reads a sample of the senders in the final `state`.
    pub fn send(
        &mut self,
        ms: u64,
        case: &Case,
        random: &mut ChaCha8Rng,
        unpaid: &Unpaid,
        (nodes, state): (&mut [Node], &Fragment),
    ) {
        for (client, mut batch) in self.batches.remove(&ms).unwrap_or_default() {
            batch.retain(|(id, _)| unpaid.contains_key(id));
            let node = random.random_range(0..nodes.len());
            let pool = &mut nodes[node].pool;
            let origin = crate::pool::Client::Api([10, 0, 0, client as u8].into());
            if pool.is_backlogged(origin, case.block_limit) {
                let busy_until = self.trickles.entry(node).or_default();
                if *busy_until > ms + 200 {
                    self.batches.entry(ms + 1000).or_default().push((client, batch));
                    continue;
                }
                *busy_until = ms.max(*busy_until) + batch.len() as u64 / 4;
            }
            let new = Vec::from_iter(
                batch.iter().copied().filter(|it| !pool.outbox.claim(origin, &[*it])),
            );
            let read = |(_, it): &Identified| (it.from, account(state, &it.from).unwrap());
            let known = new.sample(random, SAMPLE).map(read).collect();
            let read = Accounts { height: pool.history.height, known, ..Accounts::default() };
            let read = pool.learn(read);
            let wait_s = match pool.add_own(client as u8, &new, &read) {
                Ok(()) => case.surge.and_then(|it| it.resend_s),
                Err(_) => Some(1),
            };
            if let Some(wait_s) = wait_s.filter(|_| !batch.is_empty()) {
                let later = ms + 1000 * wait_s + random.random_range(0..200);
                self.batches.entry(later).or_default().push((client, batch));
            }
        }
    }
}

/// In percent of the limit, what the worst 30 blocks in a row hold that leave over five blocks unpaid.
pub(super) fn worst_fill(blocks: &[(usize, usize)], limit: usize) -> usize {
    let behind = blocks.windows(30).filter(|it| it.iter().all(|(_, unpaid)| *unpaid > 5 * limit));
    let fill = |blocks: &[(usize, usize)]| blocks.iter().map(|it| it.0).sum::<usize>() * 100;
    behind.map(|blocks| fill(blocks) / (30 * limit)).min().unwrap_or(0)
}

/// Pools have room, and what is not final after 10 s is sent again.
const RESENT: Surge =
    Surge { seconds: 100, pool_blocks: 1200, resend_s: Some(10), order: Order::Kept };
/// Pools hold as many blocks as the defaults do, and nothing that was accepted is sent again.
const REFUSED: Surge = Surge { pool_blocks: 19, resend_s: None, ..RESENT };

fn case(validators: usize, block_limit: usize, surge: Surge) -> Case {
    let plain = plain(validators, 50 * block_limit as u64, surge.seconds + 50);
    Case { block_limit, senders: 4 * block_limit as u64, cold: 1.0, surge: Some(surge), ..plain }
}

fn assert_full_blocks(case: Case) {
    let figures = run(case);
    assert!(figures.worst_fill >= 95, "{case:?}: {figures:?}");
}

#[test]
fn blocks_stay_full_after_a_surge_that_clients_send_again() {
    assert_full_blocks(case(4, 160, RESENT));
}

#[test]
fn blocks_stay_full_after_a_surge_that_full_pools_refuse_and_nothing_accepted_is_lost() {
    assert_full_blocks(case(4, 160, REFUSED));
}

#[test]
fn blocks_stay_full_among_thirteen_although_clients_shuffle_their_nonces() {
    let surge = Surge { seconds: 45, pool_blocks: 10, order: Order::Shuffled, ..RESENT };
    assert_full_blocks(Case { cold: 0.5, ..case(13, 320, surge) });
}

fn assert_full_blocks_in(order: Order) {
    let both = Surge { resend_s: Some(10), ..REFUSED };
    for (validators, surge) in [(4, RESENT), (13, RESENT), (13, both)] {
        assert_full_blocks(case(validators, 500, Surge { order, ..surge }));
    }
}

#[test]
#[ignore = "takes minutes"]
fn blocks_stay_full_if_nonces_arrive_in_order() {
    assert_full_blocks_in(Order::Kept);
}

#[test]
#[ignore = "takes minutes"]
fn blocks_stay_full_if_nonces_arrive_backwards() {
    assert_full_blocks_in(Order::Backwards);
}

#[test]
#[ignore = "takes minutes"]
fn blocks_stay_full_if_nonces_arrive_shuffled() {
    assert_full_blocks_in(Order::Shuffled);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn blocks_stay_full_at_the_default_limit() {
    for resend_s in [None, Some(10)] {
        // The rate sets how much a pool remembers, here to its default.
        let surge = Surge { seconds: 50, resend_s, ..REFUSED };
        assert_full_blocks(Case { rate: 50_000, ..case(4, 32_000, surge) });
    }
}
