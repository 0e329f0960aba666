//! `kestrel db total`: the sum of all balances in a stopped node's newest state.

use std::ops::Add;

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Account, fees_key, is_account};
use kestrel_node::home::Home;
use kestrel_store::{Limit, Version};
use kestrel_trie::{Lookup, NodeId};
use rayon::prelude::*;

const LEAVES_AT_ONCE: usize = 1 << 14;

#[derive(Default)]
struct Sum {
    accounts: u64,
    balances: u128,
}

impl Add for Sum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { accounts: self.accounts + other.accounts, balances: self.balances + other.balances }
    }
}

pub fn total(home: &Home) -> Result<()> {
    let mut is_summed = false;
    super::inspect(home, |_, head| {
        super::ensure_true_root(home, head)?;
        let Sum { accounts, balances } = sum(head, NodeId::root(head.root()))?;
        say!("accounts  {accounts}\ntotal     {balances}");
        if let Lookup::Present(burned) = head.prove(&[fees_key()])?.get(&fees_key()) {
            say!("fees      {}", Account::from_value(&burned)?.balance);
        }
        is_summed = true;
        Ok(())
    })?;
    ensure!(is_summed, "there is no state to add up");
    Ok(())
}

/// Each part must have the hash that the part above it names, so the sum is that of the root's accounts.
fn sum(head: &Version, id: NodeId) -> Result<Sum> {
    let part = head.subtree(id.position, Limit::Leaves(LEAVES_AT_ONCE))?;
    let part = part.filter(|it| it.id() == id && it.stubs() != [id]).context(
        "the total would lack accounts, since the state is partial or damaged: run the node until it is complete",
    )?;
    let mut own = Sum::default();
    for leaf in part.leaves().iter().filter(|it| is_account(it)) {
        own = own + Sum { accounts: 1, balances: Account::from_value(&leaf.value)?.balance.into() };
    }
    let below = part.stubs().into_par_iter().map(|id| sum(head, id));
    Ok(own + below.try_reduce(Sum::default, |one, other| Ok(one + other))?)
}
