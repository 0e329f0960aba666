//! Chooses a block's transfers, given the state that the block builds on.

use std::collections::HashMap;

use kestrel_ledger::{Account, Address, MAX_TRANSFERS, Transfer};
use kestrel_trie::{Fragment, Lookup};

/// Those of `candidates` that apply to `parent` in order, up to a full block.
///
/// The parent need not be final: what it already holds has a used nonce there, and is passed over.
/// So is a transfer with an account that `parent` does not reveal. The result always executes.
pub fn select(candidates: &[Transfer], parent: &Fragment) -> Vec<Transfer> {
    let mut accounts = revealed(candidates, parent);
    let mut apply = |transfer: &Transfer| {
        let read = |address| accounts.get(address).copied();
        let from = read(&transfer.from)?.debit(transfer).ok()?;
        let to = if transfer.to == transfer.from { from } else { read(&transfer.to)? };
        let to = to.credit(transfer.amount).ok()?;
        accounts.extend([(transfer.from, from), (transfer.to, to)]);
        Some(*transfer)
    };
    candidates.iter().filter_map(&mut apply).take(MAX_TRANSFERS).collect()
}

/// The accounts of `transfers` that `state` reveals, found in one walk in the order of the keys. A
/// large witness is too big for the processor's cache, and a walk for each key would miss it at
/// every level.
fn revealed(transfers: &[Transfer], state: &Fragment) -> HashMap<Address, Account> {
    let addresses = transfers.iter().flat_map(|transfer| [transfer.from, transfer.to]);
    let mut named: Vec<_> = addresses.map(|address| (address.key(), address)).collect();
    named.sort_unstable_by_key(|(key, _)| *key);
    let (keys, addresses): (Vec<_>, Vec<_>) = named.into_iter().unzip();
    let mut accounts = HashMap::with_capacity(keys.len());
    let found = addresses.into_iter().zip(state.get_many(&keys));
    accounts.extend(found.filter_map(|(address, found)| Some((address, read(found)?))));
    accounts
}

/// An account as transfers see it, if `state` reveals it.
pub(crate) fn account(state: &Fragment, address: &Address) -> Option<Account> {
    read(state.get(&address.key()))
}

fn read(found: Lookup) -> Option<Account> {
    match found {
        Lookup::Present(value) => Account::from_value(&value).ok(),
        Lookup::Absent => Some(Account::default()),
        Lookup::Missing => None,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{execute, keys};
    use kestrel_trie::Position;
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{pay, state};

    #[test]
    fn passes_over_what_the_parent_holds_and_takes_the_rival_that_applies() {
        let parent = state([(1, 100, 2)]);
        let candidates = [(5, 1), (101, 2), (60, 2), (30, 2), (40, 3), (1, 4)]
            .map(|(amount, nonce)| pay(1, 2, amount, nonce).1);
        assert_eq!(select(&candidates, &parent), [candidates[2], candidates[4]]);
    }

    proptest! {
        #[test]
        fn the_choice_executes_on_any_partial_state(
            picks in prop::collection::vec((0..12u64, 0..40u64, 0..60u64, 0..3u64), 0..80),
            revealed in 0..80usize,
        ) {
            let candidates: Vec<_> =
                picks.iter().map(|&(from, to, amount, nonce)| pay(from, to, amount, nonce).1).collect();
            let known = keys(&candidates[..revealed.min(candidates.len())]);
            let parent = state((0..30).map(|index| (index, 100, 0)));
            let parent = parent.prove(Position::ROOT, &known).unwrap();
            let chosen = select(&candidates, &parent);
            prop_assert!(execute(parent, &chosen).is_ok());
        }
    }
}
