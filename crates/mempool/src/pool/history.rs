//! What the pool remembers of recent blocks.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::{HashMap, HashSet, HashSetExt, quality::RandomState};
use kestrel_ledger::{Address, Deadline, PROTOCOL, Transfer, TransferId};

use super::{
    batch::{Identified, records},
    pace::Pace,
};
use crate::{Rejection, Round, params::TOUCHED_BLOCKS, recent::Recent};

/// For each sender in some blocks, its next nonce after them.
#[derive(Default)]
pub(crate) struct Spent(HashMap<Address, u64>);

impl Spent {
    pub fn by<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> Self {
        let transfers = transfers.into_iter();
        Self::with_capacity(transfers.size_hint().0, transfers)
    }

    pub fn with_capacity<'a>(size: usize, transfers: impl Iterator<Item = &'a Transfer>) -> Self {
        let mut nonces = HashMap::<Address, u64>::default();
        nonces.reserve(size);
        for transfer in transfers {
            let next = nonces.entry(transfer.from).or_default();
            *next = transfer.nonce.saturating_add(1).max(*next);
        }
        Self(nonces)
    }

    pub fn next_nonces(&self) -> impl Iterator<Item = (&Address, &u64)> {
        self.0.iter()
    }

    /// Whether those blocks take from either of the transfer's accounts.
    pub fn touches(&self, transfer: &Transfer) -> bool {
        self.0.contains_key(&transfer.from) || self.0.contains_key(&transfer.to)
    }

    /// Whether those blocks have used the transfer's nonce, by itself or by another.
    pub fn covers(&self, transfer: &Transfer) -> bool {
        self.0.get(&transfer.from).is_some_and(|next| transfer.nonce < *next)
    }
}

/// The accounts that a block has changed. They are hashed with a [`Secret`], to a quarter of their size.
pub(crate) struct Changed(HashSet<u64>);

#[derive(Clone, Default)]
pub(crate) struct Secret(RandomState);

impl Secret {
    pub fn changed_by(&self, transfers: &[Identified]) -> Changed {
        let mut changed = HashSet::with_capacity(2 * transfers.len());
        for Transfer { from, to, .. } in records(transfers).filter(|it| !it.is_note()) {
            changed.insert(self.0.hash_one(from));
            changed.insert(self.0.hash_one(to));
        }
        Changed(changed)
    }
}

pub(crate) struct History {
    /// The heights of recent final transfers, each above the 16 bits of its place.
    finals: Recent<TransferId, u64>,
    /// Lower bounds on the nonces of recent senders, and their paces.
    nonces: Recent<Address, (u64, Pace)>,
    /// By each of the newest final blocks, from the newest back to any gap.
    changed: VecDeque<Changed>,
    /// That of the first of those. It is above `height` while that block is being settled.
    settling: u64,
    pub secret: Secret,
    /// The blocks that are not final yet, with their heights.
    in_flight: Vec<(u64, Spent)>,
    /// The latest round in which this node saw a block, and then voted to skip it.
    given_up: Option<Round>,
    /// The newest final height seen.
    pub height: u64,
    /// [The time](super::time) at that block.
    pub time: u64,
    /// Final blocks seen. Unlike the height, it does not leap when the node jumps to the head.
    pub clock: u64,
    /// That of the newest block seen, final or not.
    pub round: Round,
    /// The transfers in the largest recent final block. It shrinks by a sixteenth with each smaller one.
    pub block_size: usize,
}

impl History {
    pub fn new(remembered: usize) -> Self {
        Self {
            finals: Recent::new(remembered),
            nonces: Recent::new(remembered / 2),
            changed: VecDeque::new(),
            settling: 0,
            secret: Secret::default(),
            in_flight: Vec::new(),
            given_up: None,
            height: 0,
            time: 0,
            clock: 0,
            round: Round::default(),
            block_size: 0,
        }
    }

    /// Notes a block that is not final yet, in place of any that it competes with.
    pub fn on_proposed(&mut self, height: u64, round: Round, spent: Spent) {
        if height > self.height && round > self.round {
            self.round = round;
            self.in_flight.retain(|(earlier, _)| *earlier < height);
            self.in_flight.push((height, spent));
        }
    }

    /// Begins to note a final block above the newest one. From now on no older account that it has changed is believed.
    pub fn begin_final(&mut self, height: u64, changed: Changed) {
        (self.settling, self.clock) = (height, self.clock + 1);
        self.changed.truncate(if self.is_skipping() { 0 } else { TOUCHED_BLOCKS - 1 });
        self.changed.push_front(changed);
    }

    /// Whether blocks are missing before that one.
    pub fn is_skipping(&self) -> bool {
        self.settling > self.height + 1
    }

    /// Notes a part of it, which begins at `place`.
    pub fn settle(&mut self, place: usize, transfers: &[Identified]) {
        // One table at a time, so that the processor overlaps the misses of its cache.
        for (place, (id, it)) in (place as u64..).zip(transfers) {
            // The first seal has the bundle's id.
            let id = if it.is_plain() { *id } else { it.id() };
            self.finals.insert(id, self.settling << u16::BITS | place);
        }
        for transfer in records(transfers).filter(|it| !it.is_note()) {
            let (next, pace) = self.nonces.young_or_default(transfer.from);
            (*next, *pace) = (transfer.nonce.saturating_add(1), pace.step(self.clock));
        }
    }

    /// Only now may accounts of its height be believed, and its transfers no longer count as in flight.
    pub fn end_final(&mut self, round: Round, size: usize) {
        (self.height, self.round) = (self.settling, self.round.max(round));
        self.block_size = size.max(self.block_size * 15 / 16);
        self.in_flight.retain(|(later, _)| *later > self.height);
    }

    /// Notes the nonce in an account that was read.
    pub fn learn(&mut self, address: &Address, nonce: u64) {
        let (known, pace) = self.nonces.get(address).unwrap_or_default();
        self.nonces.insert(*address, (known.max(nonce), pace));
    }

    /// A lower bound, if the sender is remembered.
    pub fn next_nonce(&self, address: &Address) -> Option<u64> {
        self.nonces.get(address).map(|(next, _)| next)
    }

    /// The same after the blocks in flight, and how fast it grows.
    pub(super) fn outlook(&self, address: &Address) -> (Option<u64>, Pace) {
        let (next, pace) = self.nonces.get(address).unzip();
        let in_flight = self.in_flight.iter().filter_map(|(_, spent)| spent.0.get(address));
        (in_flight.copied().max().max(next), pace.unwrap_or_default())
    }

    /// The height of its block, and its place there.
    pub fn final_place(&self, id: &TransferId) -> Option<(u64, u16)> {
        self.finals.get(id).map(|both| (both >> u16::BITS, both as u16))
    }

    /// Whether an account that was read at `height` is sure to be the same at the newest final height.
    pub fn is_unchanged(&self, address: &Address, height: u64) -> bool {
        let since = self.settling.checked_sub(height).map(|blocks| blocks as usize);
        since.is_some_and(|since| {
            since <= self.changed.len()
                && !self
                    .changed
                    .range(..since)
                    .any(|it| it.0.contains(&self.secret.0.hash_one(address)))
        })
    }

    /// Notes this node's vote to skip `round`.
    pub fn on_nullify(&mut self, round: Round) {
        if round == self.round {
            self.given_up = Some(round);
        }
    }

    /// Whether this node has voted to skip the newest block.
    pub fn is_given_up(&self) -> bool {
        self.given_up == Some(self.round)
    }

    /// That of the newest block seen, final or not.
    pub fn newest_height(&self) -> u64 {
        self.in_flight.last().map_or(self.height, |(height, _)| *height)
    }

    pub fn has_blocks_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    /// Whether a block that is not final yet has used the transfer's nonce.
    pub fn is_in_flight(&self, transfer: &Transfer) -> bool {
        self.in_flight.iter().any(|(_, spent)| spent.covers(transfer))
    }

    /// Whether the transfer's nonce is known to be used, by itself or by another.
    pub fn is_used(&self, transfer: &Transfer) -> bool {
        self.next_nonce(&transfer.from).is_some_and(|next| transfer.nonce < next)
    }

    /// Whether no honest leader would put a bundle with this `deadline` in a later block.
    pub fn is_past(&self, deadline: Deadline) -> bool {
        !deadline.allows(self.height + 1, self.time)
    }

    /// Whether no later block will hold the unit, as far as that is plain without its account.
    pub fn is_void(&self, unit: &[Identified]) -> bool {
        self.flaw(unit).is_some()
    }

    /// Why, unless it is known to be final.
    pub fn rejection(&self, unit: &[Identified]) -> Option<Rejection> {
        self.flaw(unit).filter(|_| self.finals.get(&unit[0].0).is_none())
    }

    fn flaw(&self, unit: &[Identified]) -> Option<Rejection> {
        let first = &unit[0].1;
        if first.amount == 0 {
            Some(Rejection::ZeroAmount)
        } else if !first.may_be_sent_in(PROTOCOL) {
            Some(Rejection::BadSignature)
        } else if self.is_used(first) {
            Some(Rejection::StaleNonce)
        } else {
            self.is_past(Deadline::of(records(unit))).then_some(Rejection::PastDeadline)
        }
    }
}
