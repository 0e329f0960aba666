//! What the last blocks did to each account, found by going through their transfers backwards.
//!
//! A block does not say which of its transfers made an account, and so paid a fee for that. Only an
//! account's earliest transfer can have. It did if undoing it leaves nothing of an account that the
//! head holds, or if the stale state below a hole lacks that account.

use std::collections::BTreeMap;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_trie::{Fragment, Key, Leaf, Position};

use super::overlay::Changes;

/// What the store has of an account.
#[derive(Clone, Copy)]
pub enum Stored {
    Held(Account),
    /// The same, but the accounts that it has made itself are not counted.
    HeldButForFees(Account),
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
    /// It is to be taken back from an account that has had those blocks.
    is_undone: bool,
}

impl Effect {
    /// What becomes of the `old` account, if it has `made` so many others.
    pub fn on(&self, old: Account, made: u64, fees: Fees) -> Option<Account> {
        let burned = i128::from(made).checked_mul(fees.account.into())?;
        if self.is_undone {
            let balance = u64::try_from((i128::from(old.balance) - self.gain).checked_add(burned)?);
            let nonce = old.nonce.checked_sub(self.sent)?;
            return Some(Account { balance: balance.ok()?, nonce });
        }
        let balance = u64::try_from((i128::from(old.balance) + self.gain).checked_sub(burned)?);
        Some(Account { balance: balance.ok()?, nonce: old.nonce.checked_add(self.sent)? })
    }

    fn seems_new(&self, fees: Fees) -> bool {
        if self.is_undone {
            return Self { is_undone: false, ..*self }.seems_new(fees);
        }
        match self.paid_first {
            Some((_, Stored::Held(now))) => {
                self.on(Account::default(), self.made, fees) == Some(now)
            }
            Some((_, Stored::HeldButForFees(now))) => {
                let made = (self.gain - i128::from(now.balance)).checked_div(fees.account.into());
                let made = made.and_then(|it| u64::try_from(it).ok()).filter(|it| *it <= self.sent);
                made.is_some_and(|made| self.on(Account::default(), made, fees) == Some(now))
            }
            Some((_, Stored::Nothing)) => true,
            Some((_, Stored::Stale)) | None => false,
        }
    }
}

#[derive(Clone)]
pub struct Effects {
    pub fees: Fees,
    all: BTreeMap<Key, Effect>,
    has_undone: bool,
}

impl Changes for Effects {
    fn has_any(&self, position: Position) -> bool {
        self.below(position).next().is_some()
    }

    fn leaves(&self, position: Position, stale: &[Leaf]) -> Option<Vec<Leaf>> {
        self.leaves_if(position, stale, |effect| effect.made)
    }

    /// An account of which nothing is left was made by the blocks that are undone.
    fn subtree(&self, position: Position, stale: &[Leaf], changed: &[Leaf]) -> Option<Fragment> {
        let mut leaves = [stale, changed].concat();
        if self.has_undone {
            let nothing = Account::default().to_value();
            let changed =
                |key| changed.binary_search_by_key(&key, |it| it.key).map(|at| &changed[at]);
            leaves.retain(|leaf| !changed(leaf.key).is_ok_and(|it| it.value == nothing));
        }
        Fragment::from_leaves(position, &leaves).ok()
    }

    fn removes(&self) -> bool {
        self.has_undone
    }
}

impl Effects {
    pub fn new(fees: Fees) -> Self {
        Self { fees, all: BTreeMap::new(), has_undone: false }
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

    /// What becomes of the `old` account with this `key`.
    pub fn on(&self, key: &Key, old: Account) -> Option<Account> {
        self.all.get(key).map_or(Some(old), |effect| effect.on(old, effect.made, self.fees))
    }

    /// Whether the blocks seem to have made this account. That is known only if accounts have a fee.
    pub fn is_new(&self, key: &Key) -> bool {
        self.all.get(key).is_some_and(|effect| effect.is_counted)
    }

    /// This account was there before the blocks. It lists the senders whose fees that has `changed`.
    pub fn count_as_old(&mut self, key: Key, changed: &mut Vec<Key>) {
        self.recount(key, Some(false), changed);
        self.all.entry(key).and_modify(|effect| effect.paid_first = None);
    }

    /// How many accounts this one seems to have made.
    pub fn made(&self, key: &Key) -> u64 {
        self.all.get(key).map_or(0, |effect| effect.made)
    }

    /// This account has made so many `more` among payees that are not followed.
    pub fn add_made(&mut self, key: Key, more: i64) {
        self.all.entry(key).and_modify(|it| it.made = it.made.saturating_add_signed(more));
    }

    /// Gives one account the effect that it has in the `other`.
    pub fn copy(&mut self, key: &Key, other: &Self) {
        if let Some(&Effect { gain, sent, nonce, made, .. }) = other.all.get(key) {
            let own = self.all.entry(*key).or_default();
            *own = Effect { gain, sent, nonce, made, is_undone: false, ..*own };
        }
    }

    /// The accounts in this sorted list have had none of the transfers so far, and have paid for no new account.
    pub fn leave_out(&mut self, keys: &[Key]) {
        let is_listed = |key: &Key| keys.binary_search(key).is_ok();
        for (key, effect) in &mut self.all {
            if is_listed(key) {
                (effect.gain, effect.sent, effect.made) = (0, 0, 0);
            }
            if effect.paid_first.is_some_and(|(payer, _)| is_listed(&payer)) {
                (effect.paid_first, effect.is_counted) = (None, false);
            }
        }
    }

    /// Turns them all around, so that they lead from after the blocks to before. The `spared` accounts stay as they
    /// are. It must be given no more transfers.
    pub fn undo(&mut self, spared: &[Key]) {
        self.has_undone = true;
        self.all.values_mut().for_each(|it| (it.nonce, it.is_undone) = (None, true));
        for key in spared {
            self.all.entry(*key).and_modify(|it| (it.gain, it.sent, it.made) = (0, 0, 0));
        }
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
