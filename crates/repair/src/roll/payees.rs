//! Finds the new accounts among the keys that the head holds. A sweep finds those in the holes.

use std::mem::take;

use kestrel_ledger::Account;
use kestrel_store::{Error, Version};
use kestrel_trie::{Lookup, Position};
use parking_lot::Mutex;

use super::attempt::{Roll, Stop};
use crate::effects::fees::NewAccounts;
use crate::effects::scan::Scan;
use crate::effects::sum::{Effect, sort};

/// Returns whether any answer has changed since the last call.
pub(super) async fn learn_more(roll: &mut Roll<'_>) -> Result<bool, Stop> {
    let (shared, mut pending) = (roll.shared, vec![Position::ROOT]);
    let mut scan = Scan::new(shared, roll.new_accounts.clone(), [Position::ROOT].into());
    let most = shared.chunk_leaves;
    while let Some((position, head)) = pending.pop().zip(shared.store.head()) {
        roll.check_fill()?;
        match scan.effects(position, roll.oldest.as_slice(), head.height(), most).await {
            Ok(Some(effects)) => {
                let known = roll.new_accounts.clone();
                shared.worker.run(move || learn(&head, effects, &known)).await?;
            }
            Ok(None) => pending.extend([position.children().1, position.children().0]),
            Err(_) => return Ok(false),
        }
    }
    Ok(take(&mut roll.new_accounts.lock().has_changed))
}

fn learn(
    head: &Version,
    mut effects: Vec<Effect>,
    known: &Mutex<NewAccounts>,
) -> Result<(), Error> {
    sort(&mut effects);
    let payees = effects.chunk_by(|a, b| a.key == b.key).filter(|it| it[0].first.is_recipient);
    let keys = Vec::from_iter(payees.clone().map(|effects| effects[0].key));
    let (found, mut known) = (head.prove(&keys)?.get_many(&keys), known.lock());
    for (effects, found) in payees.zip(found) {
        if let Lookup::Present(value) = found {
            known.learn(effects, head.height(), Account::from_value(&value).ok());
        }
    }
    Ok(())
}
