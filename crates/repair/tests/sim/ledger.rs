//! A chain of random transfers, and every state of it as a plain table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use kestrel_ledger::testing::Committee;
use kestrel_ledger::{
    Account, Address, Block, Body, ChainId, Fees, Header, Signature, Trailer, Transfer, fees_key,
};
use kestrel_trie::{Fragment, Hash, Key, Leaf, Lookup, Position};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::Setup;

type Table = BTreeMap<Key, Account>;

static ANY_HEADER: LazyLock<Header> =
    LazyLock::new(|| Committee::new(4, 100, Hash([1; 32])).head().header().clone());

pub struct Ledger {
    fees: Fees,
    upgrade_at: u64,
    pays_empty_from: u64,
    switch_at: u64,
    trailers_from: u64,
    /// Those of the blocks, by their heights.
    leaves: BTreeMap<u64, Leaf>,
    pub no_new_accounts_in: Option<Position>,
    rng: ChaCha8Rng,
    /// In the order in which they got their accounts.
    addresses: Vec<Address>,
    heights: Vec<(Arc<Block>, Table)>,
}

impl Ledger {
    pub fn new(setup: &Setup) -> Self {
        let Setup {
            seed,
            accounts,
            least_balance: least,
            fees,
            upgrade_at,
            pays_empty_from,
            switch_at,
            ..
        } = *setup;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let addresses = Vec::from_iter((0..accounts).map(|_| Address(rng.random())));
        let balances = [least, least + 2 * fees.account, 500, 100_000, 100_000];
        let account = |(index, address): (usize, &Address)| {
            let balance = if index == 0 { 3 << 62 } else { *balances.choose(&mut rng).unwrap() };
            (address.key(), Account { balance, nonce: 0 })
        };
        let table = addresses.iter().enumerate().map(account).collect();
        let mut ledger = Self {
            fees,
            upgrade_at,
            pays_empty_from,
            switch_at,
            trailers_from: setup.trailers_from,
            leaves: BTreeMap::new(),
            rng,
            addresses,
            no_new_accounts_in: None,
            heights: Vec::new(),
        };
        ledger.push(Vec::new(), table);
        ledger
    }

    pub fn tip(&self) -> u64 {
        self.heights.len() as u64 - 1
    }

    pub fn block(&self, height: u64) -> Arc<Block> {
        self.heights[height as usize].0.clone()
    }

    pub fn root(&self, height: u64) -> Hash {
        self.block(height).header().state_root
    }

    pub fn state(&self, height: u64) -> Fragment {
        trie(&self.heights[height as usize].1, self.leaves.range(..=height).map(|it| *it.1))
    }

    pub fn get(&self, key: &Key, height: u64) -> Lookup {
        let account = self.heights[height as usize].1.get(key);
        let leaf = || self.leaves.range(..=height).find(|it| it.1.key == *key).map(|it| it.1.value);
        account.map(|it| it.to_value()).or_else(leaf).map_or(Lookup::Absent, Lookup::Present)
    }

    /// One address is far busier than the rest, and so are the newest.
    pub fn any_address(&mut self) -> Address {
        let among = match self.rng.random_range(0..5) {
            0 => &self.addresses[..1],
            1 => &self.addresses[self.addresses.len().saturating_sub(2)..],
            _ => &self.addresses,
        };
        *among.choose(&mut self.rng).unwrap()
    }

    /// Adds a block of up to so many transfers.
    pub fn grow(&mut self, most: usize) {
        let mut table = self.heights.last().unwrap().1.clone();
        let is_choosy = (self.upgrade_at..self.switch_at).contains(&(self.tip() + 1));
        let before = is_choosy.then(|| trie(&table, []));
        let transfers = (0..most).filter_map(|_| self.pay(&mut table, before.as_ref())).collect();
        self.push(transfers, table);
    }

    /// Adds a block in which new accounts get less than the account fee, those of four blocks ago get
    /// more, and those of five blocks ago each make another.
    pub fn grow_cohorts(&mut self) {
        let (rich, due, height) = (self.addresses[0], self.fees.account, self.tip() + 1);
        let mut payments = Vec::new();
        for index in 0..20 {
            let made_at = |at: u64| Address(ChaCha8Rng::seed_from_u64(at << 32 | index).random());
            payments.push((rich, made_at(height), 1));
            payments.extend((height > 4).then(|| (rich, made_at(height - 4), 2 * due)));
            payments
                .extend((height > 5).then(|| (made_at(height - 5), Address(self.rng.random()), 1)));
        }
        self.grow_by(payments);
    }

    /// Adds a block that makes every other account of two lines `within` some keys, with just the account fee.
    /// A second block passes money along each line.
    pub fn grow_lines(&mut self, links: usize, within: Position) {
        let drawn = std::iter::repeat_with(|| Address(self.rng.random()));
        let all = Vec::from_iter(drawn.filter(|it| within.covers(&it.key())).take(2 * (links | 1)));
        let (rich, due) = (self.addresses[0], self.fees.account);
        self.grow_by(all.iter().step_by(2).map(|to| (rich, *to, due)).collect());
        let mut payments = Vec::new();
        for line in all.chunks(links | 1) {
            let amounts = (1..=line.len() as u64).rev().map(|rest| 2 * due * rest);
            let pairs = [&rich].into_iter().chain(line).zip(line);
            payments.extend(pairs.zip(amounts).map(|((from, to), amount)| (*from, *to, amount)));
        }
        self.grow_by(payments);
    }

    fn grow_by(&mut self, payments: Vec<(Address, Address, u64)>) {
        let (mut table, mut transfers) = (self.heights.last().unwrap().1.clone(), Vec::new());
        let Fees { transfer: fee, account: due } = self.fees;
        for (from, to, amount) in payments {
            let cost = amount + fee + if table.contains_key(&to.key()) { 0 } else { due };
            let Account { balance, nonce } = table[&from.key()];
            table.insert(from.key(), Account { balance: balance - cost, nonce: nonce + 1 });
            table.entry(to.key()).or_default().balance += amount;
            transfers.push(Transfer { from, to, amount, nonce, signature: Signature([0; 64]) });
        }
        self.push(transfers, table);
    }

    /// Given the state `before` the block, it leaves out what a leader would.
    fn pay(&mut self, table: &mut Table, before: Option<&Fragment>) -> Option<Transfer> {
        let (from, is_new) = (self.any_address(), self.rng.random_bool(0.3));
        let to = if is_new { Address(self.rng.random()) } else { self.any_address() };
        let is_empty = !is_new && table[&to.key()] == Account::default();
        let is_barred = is_new && self.no_new_accounts_in.is_some_and(|it| it.covers(&to.key()));
        if is_barred || is_empty && self.tip() + 1 < self.pays_empty_from {
            return None;
        }
        let is_due = is_new || is_empty && self.tip() + 1 >= self.switch_at;
        let fee = self.fees.transfer + if is_due { self.fees.account } else { 0 };
        let Account { balance, nonce } = table[&from.key()];
        let most = balance.checked_sub(fee).filter(|most| *most > 0)?.min(1 << 20);
        let amount = if self.rng.random_bool(0.2) { most } else { self.rng.random_range(1..=most) };
        let transfer = Transfer { from, to, amount, nonce, signature: Signature([0; 64]) };
        let rules = self.fees.in_block(1, self.tip() + 1);
        if before.is_some_and(|before| rules.hides_cost(&transfer, |key| before.get(key))) {
            return None;
        }
        table.insert(from.key(), Account { balance: balance - amount - fee, nonce: nonce + 1 });
        table.entry(to.key()).or_default().balance += amount;
        self.addresses.extend(is_new.then_some(to));
        Some(transfer)
    }

    fn push(&mut self, mut transfers: Vec<Transfer>, mut table: Table) {
        let height = self.heights.len() as u64;
        if height >= self.trailers_from && !transfers.is_empty() {
            let (before, mut paid) = (&self.heights[height as usize - 1].1, BTreeSet::new());
            let is_new = |to: Address| before.get(&to.key()).is_none_or(|it| it.is_empty());
            let made =
                Vec::from_iter(transfers.iter().map(|it| is_new(it.to) && paid.insert(it.to)));
            let fees =
                made.iter().map(|it| self.fees.transfer + u64::from(*it) * self.fees.account);
            table.entry(fees_key()).or_default().balance += fees.sum::<u64>();
            transfers.extend(Trailer::new(height, &made).records(height));
            let body = Body::of_final(&transfers, ChainId([0; 32]), height, self.fees).unwrap();
            self.leaves.insert(height, body.leaf().unwrap());
        }
        let state_root = trie(&table, self.leaves.values().copied()).hash();
        let header = Header { height, state_root, ..ANY_HEADER.clone() };
        self.heights.push((Arc::new(Block::seal(header, transfers)), table));
    }
}

fn trie(table: &Table, others: impl IntoIterator<Item = Leaf>) -> Fragment {
    let leaves = table.iter().map(|(key, account)| Leaf { key: *key, value: account.to_value() });
    let mut leaves = Vec::from_iter(leaves.chain(others));
    leaves.sort_by_key(|leaf| leaf.key);
    Fragment::from_leaves(Position::ROOT, &leaves).unwrap()
}
