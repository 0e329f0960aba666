//! Judges transfers by their accounts, and so chooses those of a block.

use std::{
    collections::{HashMap, HashSet},
    ops::Deref,
};

use kestrel_ledger::{Account, Address, Fees, Rules, Touched, Transfer, Unit};
use kestrel_trie::{Fragment, Key, Lookup, Paths};

/// Some senders' accounts at a final height.
#[derive(Default)]
pub(crate) struct Accounts {
    pub height: u64,
    pub known: HashMap<Address, Account>,
    /// Recipients that are known to cost the account fee there. They are read only for adoption.
    pub absent: HashSet<Address>,
    pub fees: Fees,
}

impl Accounts {
    /// Those of the `senders` that the `state` at `height` settles.
    pub fn of(
        senders: impl IntoIterator<Item = Address>,
        height: u64,
        state: &Fragment,
        fees: Fees,
    ) -> Self {
        let known = senders.into_iter().filter_map(|it| Some((it, account(state, &it)?))).collect();
        Self { height, known, absent: HashSet::new(), fees }
    }

    /// Whether the sender's account is known, and cannot pay for this unit, even if the
    /// recipients have accounts.
    pub fn refutes<'a>(&self, unit: impl IntoIterator<Item = &'a Transfer>) -> bool {
        let mut unit = unit.into_iter().peekable();
        let known = unit.peek().and_then(|it| Some((it.nonce, self.known.get(&it.from)?)));
        known.is_some_and(|(nonce, it)| {
            let needs = self.fees.needs(unit, |_| false);
            nonce < it.nonce || needs.is_none_or(|[needed, _]| needed > it.balance)
        })
    }
}

/// Transfers that may go into a block. Their keys are hashed and sorted once, for reading and for selecting.
pub struct Candidates {
    transfers: Vec<Transfer>,
    touched: Touched,
}

impl Candidates {
    /// The keys of their accounts, ascending and distinct.
    pub fn keys(&self) -> &[Key] {
        &self.touched.keys
    }
}

impl From<Vec<Transfer>> for Candidates {
    fn from(transfers: Vec<Transfer>) -> Self {
        Self { touched: Touched::by(&transfers), transfers }
    }
}

impl Deref for Candidates {
    type Target = [Transfer];

    fn deref(&self) -> &[Transfer] {
        &self.transfers
    }
}

/// What the transfers that were chosen so far have made of their accounts.
#[derive(Clone, Default)]
pub(crate) struct Selection {
    changed: foldhash::HashMap<Key, Account>,
    /// For each record, whether it seemed to make an account, and the places of those that did by their recipients.
    pub made: Vec<bool>,
    pub new_accounts: foldhash::HashMap<Address, usize>,
}

impl Selection {
    /// One with room for about so many transfers.
    pub fn expecting(transfers: usize) -> Self {
        Self { changed: foldhash::HashMapExt::with_capacity(2 * transfers), ..Self::default() }
    }

    /// The units of `candidates` that `may_go` and apply, in order, after `parent` and those. So the result executes
    /// under `rules`. A transfer with an account that `parent` does not reveal is passed over.
    pub fn select(
        &mut self,
        candidates: &Candidates,
        may_go: impl Fn(Unit<'_>) -> bool,
        parent: &Paths,
        rules: Rules,
    ) -> Vec<Transfer> {
        let Touched { keys, places } = &candidates.touched;
        #[cfg(feature = "hollow")]
        if let Some(hollow) = kestrel_ledger::hollow::get() {
            let units = Vec::from_iter(Unit::all(candidates));
            let chosen =
                hollow.select(&units, |it| (it.sender().0, it.nonce())).filter(|it| may_go(*it));
            let chosen = Vec::from_iter(chosen.flat_map(Unit::records).copied());
            self.made.extend(chosen.iter().map(|_| false));
            return chosen;
        }
        let found = keys.iter().zip(parent.get_many(keys));
        let found =
            found.map(|(key, it)| self.changed.get(key).map_or(read(it), |it| Some(Some(*it))));
        let (is_known, mut accounts): (Vec<_>, Vec<_>) =
            found.map(|account| (account.is_some(), account.flatten())).unzip();
        let (mut chosen, mut is_changed) =
            (Vec::with_capacity(places.len()), vec![false; keys.len()]);
        let (mut places, first) = (&places[..], self.made.len());
        for unit in Unit::all(candidates) {
            let payments = unit.records().iter().filter(|it| !it.is_note()).count();
            let own = places.split_off(..payments).expect("each payment has its places");
            let mut apply = || match rules.has_bundles() {
                true => unit.apply(rules.fees(), &mut accounts, own, &mut self.made).is_ok(),
                false => {
                    unit.is_plain()
                        && rules.apply(&unit.records()[0], &mut accounts, own[0]).is_ok()
                }
            };
            if own.as_flattened().iter().all(|at| is_known[*at]) && may_go(unit) && apply() {
                chosen.extend(unit.records());
                own.as_flattened().iter().for_each(|at| is_changed[*at] = true);
            }
        }
        let made = (first..self.made.len()).zip(&chosen).filter(|(at, _)| self.made[*at]);
        self.new_accounts.extend(made.map(|(at, it): (_, &Transfer)| (it.to, at)));
        let changed = (0..keys.len()).filter(|at| is_changed[*at]);
        self.changed.extend(changed.filter_map(|at| Some((keys[at], accounts[at]?))));
        chosen
    }
}

/// An account as transfers see it, if `state` reveals it.
pub(crate) fn account(state: &Fragment, address: &Address) -> Option<Account> {
    read(state.get(&address.key())).map(Option::unwrap_or_default)
}

/// Whether a transfer to `address` is free of the account fee, if `state` reveals that.
pub(crate) fn exists(state: &Fragment, address: &Address, rules: Rules) -> Option<bool> {
    let found = read(state.get(&address.key()))?;
    Some(found.is_some_and(|it| rules.spares_empty() || !it.is_empty()))
}

/// `None` if it is not revealed, and `Some(None)` if it is proven absent.
fn read(found: Lookup) -> Option<Option<Account>> {
    match found {
        Lookup::Present(value) => Account::from_value(&value).ok().map(Some),
        Lookup::Absent => Some(None),
        Lookup::Missing => None,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{execute, keys, testing::FREE};
    use kestrel_trie::Position;
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{pay, state};

    /// In two slices.
    fn select(candidates: &[Transfer], parent: &Paths, rules: Rules) -> Vec<Transfer> {
        let (mut selection, (a, b)) =
            (Selection::default(), candidates.split_at(candidates.len() / 2));
        [a, b]
            .map(|slice| selection.select(&slice.to_vec().into(), |_| true, parent, rules))
            .concat()
    }

    #[test]
    fn passes_over_what_the_parent_holds_and_takes_the_rival_that_applies() {
        let parent = state([(1, 100, 2)]).into();
        let candidates = [(5, 1), (101, 2), (60, 2), (30, 2), (40, 3), (1, 4)]
            .map(|(amount, nonce)| pay(1, 2, amount, nonce).1);
        assert_eq!(select(&candidates, &parent, FREE), [candidates[2], candidates[4]]);
    }

    proptest! {
        #[test]
        fn the_choice_executes_on_any_partial_state(
            picks in prop::collection::vec((0..12u64, 0..40u64, 0..60u64, 0..3u64), 0..80),
            revealed in 0..80usize,
            fees in (0..3u64, 0..50u64).prop_map(|(transfer, account)| Fees { transfer, account }),
            protocol in 1..=2u32,
        ) {
            let candidates: Vec<_> =
                picks.iter().map(|&(from, to, amount, nonce)| pay(from, to, amount, nonce).1).collect();
            let known = keys(&candidates[..revealed.min(candidates.len())]);
            let parent = state((0..35).map(|index| (index, if index < 30 { 100 } else { 0 }, 0)));
            let parent = Paths::from(parent.prove(Position::ROOT, &known).unwrap());
            let rules = fees.in_block(protocol, 1);
            let chosen = select(&candidates, &parent, rules);
            prop_assert!(execute(parent, &chosen, rules).is_ok());
        }
    }
}
