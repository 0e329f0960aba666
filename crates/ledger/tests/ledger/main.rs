//! The ledger's rules, through its public interface.
#![expect(clippy::unwrap_used, reason = "a test's helpers may fail as its body does")]

mod bundles;
mod changes;
mod encoding;
mod engine;
mod execution;
mod governance;
mod poll;
mod rules;
mod signatures;
mod small_order;
mod trust;
mod vectors;

use kestrel_ledger::{
    Action, Governance, Switch, Tip,
    testing::{Committee, candidate, governor_key},
};
use kestrel_trie::Hash;

const ROOT: Hash = Hash([7; 32]);

/// Four validators and epochs of eight blocks, of which the last two take no changes.
fn committee() -> Committee {
    Committee::new(4, 8, ROOT)
}

fn add(node: usize) -> Action {
    Action::Add(candidate(node))
}

fn remove(node: usize) -> Action {
    Action::Remove(candidate(node).validator.mesh_key)
}

fn replace(old: usize, new: usize) -> Action {
    Action::Replace { old: candidate(old).validator.mesh_key, new: candidate(new) }
}

fn governors(threshold: u8, keys: impl IntoIterator<Item = usize>) -> Action {
    let keys = keys.into_iter().map(|index| governor_key(index).address()).collect();
    Action::Governors(Governance { threshold, keys })
}

fn switch(protocol: u32, epoch: u64) -> Action {
    Action::Switch(Switch { protocol, epoch })
}

/// Makes a block final that brings `action`.
fn enact(chain: &mut Committee, action: Action) -> Tip {
    let change = chain.change(action);
    let tip = chain.extend(ROOT, Vec::new(), vec![change.clone()]);
    assert_eq!(tip.block.header().changes.last(), Some(&change));
    tip
}

/// Makes empty blocks final, up to the end of an epoch.
fn finish_epoch(chain: &mut Committee) -> Tip {
    loop {
        let tip = chain.step();
        if chain.genesis().epochs().is_last(tip.height()) {
            return tip;
        }
    }
}
