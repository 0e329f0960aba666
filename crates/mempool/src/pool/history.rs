//! What the pool remembers of recent blocks.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::{HashMap, HashSet, quality::RandomState};
use kestrel_ledger::{Address, PROTOCOL, Transfer, TransferId};

use super::pace::Pace;
use crate::{Rejection, Round, params::TOUCHED_BLOCKS, recent::Recent};

/// A transfer with its id, which is hashed once and outside the lock.
pub(crate) type Identified = (TransferId, Transfer);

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

pub(crate) struct History {
    /// The heights of recent final transfers.
    finals: Recent<TransferId, u64>,
    /// Lower bounds on the nonces of recent senders, and their paces.
    nonces: Recent<Address, (u64, Pace)>,
    /// The accounts that each of the newest final blocks changed, from the newest back to any gap.
    /// They are hashed with a secret, to a quarter of their size.
    touched: VecDeque<HashSet<u64>>,
    secret: RandomState,
    /// The blocks that are not final yet, with their heights.
    in_flight: Vec<(u64, Spent)>,
    /// The latest round in which this node saw a block, and then voted to skip it.
    given_up: Option<Round>,
    /// The newest final height seen.
    pub height: u64,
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
            touched: VecDeque::new(),
            secret: RandomState::default(),
            in_flight: Vec::new(),
            given_up: None,
            height: 0,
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

    /// Notes a final block above the newest one.
    pub fn on_final(&mut self, height: u64, round: Round, transfers: &[Identified]) {
        self.touched.truncate(if height == self.height + 1 { TOUCHED_BLOCKS - 1 } else { 0 });
        let accounts = transfers.iter().flat_map(|(_, it)| [it.from, it.to]);
        self.touched.push_front(accounts.map(|it| self.secret.hash_one(it)).collect());
        self.in_flight.retain(|(later, _)| *later > height);
        (self.height, self.clock, self.round) = (height, self.clock + 1, self.round.max(round));
        self.block_size = transfers.len().max(self.block_size * 15 / 16);
        for (id, transfer) in transfers {
            self.finals.insert(*id, height);
            let (next, pace) = self.nonces.young_or_default(transfer.from);
            (*next, *pace) = (transfer.nonce.saturating_add(1), pace.step(self.clock));
        }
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

    pub fn final_height(&self, id: &TransferId) -> Option<u64> {
        self.finals.get(id)
    }

    /// Whether an account that was read at `height` is sure to be the same at the newest final height.
    pub fn is_unchanged(&self, address: &Address, height: u64) -> bool {
        let since = self.height.checked_sub(height).map(|blocks| blocks as usize);
        since.is_some_and(|since| {
            since <= self.touched.len()
                && !self
                    .touched
                    .range(..since)
                    .any(|it| it.contains(&self.secret.hash_one(address)))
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

    /// Whether no later block can hold the transfer, as far as that is plain without its account.
    pub fn is_void(&self, transfer: &Transfer) -> bool {
        transfer.amount == 0 || !transfer.may_be_sent_in(PROTOCOL) || self.is_used(transfer)
    }

    /// Why a transfer can never apply, as far as that is plain without its account or signature.
    pub fn rejection(&self, (id, transfer): &Identified) -> Option<Rejection> {
        if transfer.amount == 0 {
            return Some(Rejection::ZeroAmount);
        }
        if !transfer.may_be_sent_in(PROTOCOL) {
            return Some(Rejection::BadSignature);
        }
        (self.is_used(transfer) && self.finals.get(id).is_none()).then_some(Rejection::StaleNonce)
    }
}
