//! What each of the last blocks did to each account.

use std::collections::BTreeMap;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_store::{Error, Place};
use kestrel_trie::{Key, Position};

/// What one block did to one account.
#[derive(Clone, Copy)]
pub struct Step {
    pub height: u64,
    pub key: Key,
    gain: i128,
    sent: u64,
}

impl Step {
    /// One that leaves the account as it was.
    pub fn empty(height: u64, key: Key) -> Self {
        Self { height, key, gain: 0, sent: 0 }
    }

    pub fn is_empty(&self) -> bool {
        (self.gain, self.sent) == (0, 0)
    }

    pub fn sends(&self) -> bool {
        self.sent > 0
    }

    pub fn place(&self) -> Place {
        Place::of(self.height, &self.key)
    }

    /// One that does what both do.
    pub fn and(self, other: &Self) -> Self {
        Self { gain: self.gain + other.gain, sent: self.sent + other.sent, ..self }
    }
}

/// What these steps make of an account. `None` if there is none, or if they cannot have come after it.
pub fn advanced<'a>(
    old: Option<Account>,
    steps: impl Iterator<Item = &'a Step>,
) -> Option<Account> {
    let mut steps = steps.peekable();
    let old = old.or_else(|| steps.peek().map(|_| Account::default()))?;
    let (gain, sent) = steps.fold((0, 0), |(gain, sent), it| (gain + it.gain, sent + it.sent));
    let balance = u64::try_from(i128::from(old.balance) + gain).ok()?;
    Some(Account { balance, nonce: old.nonce.checked_add(sent)? })
}

#[derive(Default)]
struct Track {
    /// The newest is first.
    steps: Vec<Step>,
    /// If the account's earliest transfer pays it: how many transfers came after that, and the sender.
    paid_first: Option<(u64, Key)>,
    /// Its nonce after all steps, or 0 if they send nothing.
    nonce: u64,
}

pub struct History {
    fees: Fees,
    follows_all: bool,
    tracks: BTreeMap<Key, Track>,
    transfers: u64,
    steps: usize,
}

impl History {
    pub fn new(fees: Fees) -> Self {
        Self { follows_all: fees.account > 0, ..Self::narrow(fees) }
    }

    /// One that follows only the accounts that are wanted. Their fees for new accounts are left to its owner.
    pub fn narrow(fees: Fees) -> Self {
        Self { fees, follows_all: false, tracks: BTreeMap::new(), transfers: 0, steps: 0 }
    }

    pub fn accounts(&self) -> usize {
        self.tracks.len()
    }

    pub fn has(&self, key: &Key) -> bool {
        self.tracks.contains_key(key)
    }

    pub fn has_senders(&self) -> bool {
        self.tracks.values().flat_map(|track| &track.steps).any(|step| step.sent > 0)
    }

    /// How many steps it has.
    pub fn len(&self) -> usize {
        self.steps
    }

    /// Whether it follows every account, in order to tell which transfers paid for a new one.
    pub fn follows_all(&self) -> bool {
        self.follows_all
    }

    /// Adds a block that came before all the others, for the accounts that are wanted.
    pub fn prepend(&mut self, height: u64, block: &[Transfer], is_wanted: impl Fn(&Key) -> bool) {
        for transfer in block.iter().rev() {
            let (from, to) = (transfer.from.key(), transfer.to.key());
            let amount = i128::from(transfer.amount);
            let credit = (to, amount, 0, Some((self.transfers, from)));
            let debit = (from, -amount - i128::from(self.fees.transfer), 1, None);
            for (key, gain, sent, paid_first) in [credit, debit] {
                if !self.follows_all() && !is_wanted(&key) {
                    continue;
                }
                let track = self.tracks.entry(key).or_default();
                track.paid_first = paid_first;
                track.nonce = track.nonce.max(sent * transfer.nonce.saturating_add(1));
                if let Some(step) = track.steps.last_mut().filter(|it| it.height == height) {
                    (step.gain, step.sent) = (step.gain + gain, step.sent + sent);
                } else {
                    track.steps.push(Step { height, key, gain, sent });
                    self.steps += 1;
                }
            }
            self.transfers += 1;
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Key) -> bool) {
        self.tracks.retain(|key, _| is_kept(key));
        self.steps = self.tracks.values().map(|track| track.steps.len()).sum();
    }

    /// Charges the senders for the accounts that they made. Call it once, after the last block.
    ///
    /// An account counts as new if nothing of it is `stored`, or if its steps lead from nothing to what
    /// is. The latest are settled first, since their fees are among the steps of the earlier ones.
    pub fn charge_for_accounts(
        &mut self,
        stored: impl Fn(&Key) -> Result<Option<Account>, Error>,
    ) -> Result<(), Error> {
        if !self.follows_all() {
            return Ok(());
        }
        let paid = self.tracks.iter().filter_map(|(key, it)| Some((it.paid_first?, *key)));
        let mut paid = Vec::from_iter(paid);
        paid.sort_unstable();
        for ((_, payer), key) in paid {
            let (steps, stored) = (&self.tracks[&key].steps, stored(&key)?);
            let mut values = steps.iter().rev().scan(None, |value, step| {
                *value = advanced(*value, std::iter::once(step));
                *value
            });
            let is_new = stored.is_none_or(|stored| values.any(|value| value == stored));
            if let Some(height) = steps.last().filter(|_| is_new).map(|step| step.height) {
                self.charge(&payer, height);
            }
        }
        Ok(())
    }

    /// Charges the `payer`, if it is followed, for an account that it made at this `height`.
    pub fn charge(&mut self, payer: &Key, height: u64) {
        let steps = self.tracks.get_mut(payer).into_iter().flat_map(|it| &mut it.steps);
        for step in steps.filter(|step| step.height == height).take(1) {
            step.gain -= i128::from(self.fees.account);
        }
    }

    /// Who made this account and at which height, if it seems new. That is so if nothing of it is
    /// `stored`, or if its steps lead from nothing to what is, but for fees that it may have paid itself.
    pub fn maker_of(&self, key: &Key, stored: Option<Account>) -> Option<(Key, u64)> {
        let Track { steps, paid_first, .. } = self.tracks.get(key)?;
        let (payer, height) = (paid_first.as_ref()?.1, steps.last()?.height);
        let (fee, mut sum) = (i128::from(self.fees.account), Step::empty(height, *key));
        let leads_to = |stored: Account| {
            steps.iter().rev().any(|step| {
                sum = sum.and(step);
                let burned = sum.gain - i128::from(stored.balance);
                let made = burned.checked_div(fee).filter(|made| made * fee == burned);
                sum.sent == stored.nonce
                    && made.is_some_and(|it| (0..=sum.sent.into()).contains(&it))
            })
        };
        stored.is_none_or(leads_to).then_some((payer, height))
    }

    /// The steps of an account of which its `stored` value shows whether they are lost.
    pub fn shown_by(&self, key: &Key, stored: Option<Account>) -> Vec<(&Step, bool)> {
        let Some(Track { steps, nonce, .. }) = self.tracks.get(key) else { return Vec::new() };
        let Some(stored) = stored else { return Vec::from_iter(steps.last().map(|it| (it, true))) };
        let mut from_nothing = steps.iter().rev().scan(None, |value, step| {
            *value = advanced(*value, std::iter::once(step));
            *value
        });
        if let Some(at) = from_nothing.position(|value| value == stored) {
            let kept = steps.len() - 1 - at;
            return steps[..=kept].iter().enumerate().map(|(at, it)| (it, at < kept)).collect();
        }
        let (mut lacked, mut shown) = (nonce.saturating_sub(stored.nonce), Vec::new());
        shown.extend(steps.first().filter(|it| lacked == 0 && it.sent > 0).map(|it| (it, false)));
        for step in steps {
            shown.extend((lacked > 0).then_some((step, true)));
            lacked = lacked.saturating_sub(step.sent);
        }
        shown
    }

    /// The steps of one account, the newest first.
    pub fn steps_of(&self, key: &Key) -> &[Step] {
        self.tracks.get(key).map_or(&[], |track| &track.steps)
    }

    /// The oldest and the newest height at which an account had this `nonce`.
    pub fn heights_with(&self, key: &Key, nonce: u64) -> (u64, u64) {
        let last = self.tracks.get(key).map_or(0, |track| track.nonce);
        let (mut lacked, mut newest) = (last.saturating_sub(nonce), u64::MAX);
        for step in self.steps_of(key).iter().filter(|step| step.sent > 0) {
            if lacked == 0 {
                return (step.height, newest);
            }
            (lacked, newest) = (lacked.saturating_sub(step.sent), step.height - 1);
        }
        (0, newest)
    }

    /// The accounts below `position` that changed, in order.
    pub fn keys(&self, position: Position) -> impl Iterator<Item = &Key> {
        let from = self.tracks.range(position.first_key()..);
        from.map(|(key, _)| key).take_while(move |key| position.covers(key))
    }

    /// Their steps, in the order in which a store's log has them.
    pub fn steps(&self, position: Position) -> Vec<Step> {
        let steps = self.keys(position).flat_map(|key| &self.tracks[key].steps);
        let mut steps = Vec::from_iter(steps.copied());
        steps.sort_unstable_by_key(|step| (step.height, step.key));
        steps
    }
}
