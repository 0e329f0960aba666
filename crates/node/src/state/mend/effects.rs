//! What the last blocks did to each account, found by going through their transfers backwards.
//!
//! A block does not say which of its transfers made an account, and so paid a fee for that. Only an
//! account's earliest transfer can have. It did if undoing it leaves nothing of an account that the
//! head holds, or if the stale state below a hole lacks that account.

use std::collections::BTreeMap;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_trie::{Key, Leaf, Position};

use super::overlay::Changes;

/// What the store has of an account.
#[derive(Clone, Copy)]
pub enum Stored {
    Held(Account),
    Stale,
    Nothing,
}

#[derive(Clone, Copy, Default)]
pub struct Effect {
    /// Without the fees for accounts that it made.
    gain: i128,
    pub sent: u64,
    /// Its nonce after those blocks, if it sent anything.
    pub nonce: Option<u64>,
    /// How many accounts it seems to have made.
    pub made: u64,
    /// If its earliest transfer pays it: the sender, and what the store has of this account.
    paid_first: Option<(Key, Stored)>,
    /// That sender's `made` counts it.
    is_counted: bool,
}

impl Effect {
    /// What becomes of the `old` account, if it has `made` so many others.
    pub fn on(&self, old: Account, made: u64, fees: Fees) -> Option<Account> {
        let burned = i128::from(made).checked_mul(fees.account.into())?;
        let balance = u64::try_from((i128::from(old.balance) + self.gain).checked_sub(burned)?);
        Some(Account { balance: balance.ok()?, nonce: old.nonce.checked_add(self.sent)? })
    }

    fn seems_new(&self, fees: Fees) -> bool {
        match self.paid_first {
            Some((_, Stored::Held(now))) => {
                self.on(Account::default(), self.made, fees) == Some(now)
            }
            Some((_, Stored::Nothing)) => true,
            Some((_, Stored::Stale)) | None => false,
        }
    }
}

pub struct Effects {
    pub fees: Fees,
    all: BTreeMap<Key, Effect>,
}

impl Changes for Effects {
    fn has_any(&self, position: Position) -> bool {
        self.below(position).next().is_some()
    }

    fn leaves(&self, position: Position, stale: &[Leaf]) -> Option<Vec<Leaf>> {
        self.leaves_if(position, stale, |effect| effect.made)
    }
}

impl Effects {
    pub fn new(fees: Fees) -> Self {
        Self { fees, all: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn below(&self, position: Position) -> impl Iterator<Item = (&Key, &Effect)> {
        self.all.range(position.first_key()..).take_while(move |(key, _)| position.covers(key))
    }

    /// What the changed accounts among the `stale` ones become, if each sender has `made` so many.
    pub fn leaves_if(
        &self,
        position: Position,
        stale: &[Leaf],
        mut made: impl FnMut(&Effect) -> u64,
    ) -> Option<Vec<Leaf>> {
        let leaf = |(key, effect): (&Key, &Effect)| {
            let old = match stale.binary_search_by_key(key, |leaf| leaf.key) {
                Ok(at) => Account::from_value(&stale[at].value).ok()?,
                Err(_) => Account::default(),
            };
            Some(Leaf { key: *key, value: effect.on(old, made(effect), self.fees)?.to_value() })
        };
        self.below(position).map(leaf).collect()
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Key) -> bool) {
        self.all.retain(|key, _| is_kept(key));
    }

    /// Adds a transfer that came before all the others, for those of its accounts that are followed.
    /// `recipient` is what the store has of that one, if known. It lists the accounts that it has `changed`.
    pub fn prepend(
        &mut self,
        transfer: &Transfer,
        recipient: Option<Stored>,
        is_followed: impl Fn(&Key) -> bool,
        changed: &mut Vec<Key>,
    ) {
        let (from, to) = (transfer.from.key(), transfer.to.key());
        let amount = i128::from(transfer.amount);
        if is_followed(&to) {
            self.set_paid_first(to, None, changed);
            self.all.entry(to).or_default().gain += amount;
        }
        if is_followed(&from) {
            self.set_paid_first(from, None, changed);
            let effect = self.all.entry(from).or_default();
            effect.gain -= amount + i128::from(self.fees.transfer);
            effect.sent += 1;
            effect.nonce.get_or_insert(transfer.nonce.saturating_add(1));
        }
        if is_followed(&to) && from != to {
            self.set_paid_first(to, recipient.map(|stored| (from, stored)), changed);
        }
    }

    fn set_paid_first(&mut self, key: Key, to: Option<(Key, Stored)>, changed: &mut Vec<Key>) {
        changed.push(key);
        self.recount(key, Some(false), changed);
        self.all.entry(key).or_default().paid_first = to;
        self.recount(key, None, changed);
    }

    /// Corrects the count of whoever paid this account first. That may change whether the payer seems
    /// new itself. Each step leads to an earlier transfer, so this ends.
    fn recount(&mut self, mut key: Key, mut is_new: Option<bool>, changed: &mut Vec<Key>) {
        while let Some(effect) = self.all.get_mut(&key)
            && let Some((payer, _)) = effect.paid_first
        {
            let is_new = is_new.take().unwrap_or_else(|| effect.seems_new(self.fees));
            if std::mem::replace(&mut effect.is_counted, is_new) == is_new {
                return;
            }
            let Some(effect) = self.all.get_mut(&payer) else { return };
            effect.made = if is_new { effect.made + 1 } else { effect.made.saturating_sub(1) };
            changed.push(payer);
            key = payer;
        }
    }
}
