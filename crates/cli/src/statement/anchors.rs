//! The file of `--anchors`: proven values of accounts, and how far each account's payments have been printed.

use std::{fs::File, path::PathBuf};

use anyhow::{Result, ensure};
use kestrel_client::{Line, Statement};
use kestrel_ledger::{Account, Address, Ancestor, Anchor, ChainId, Genesis, decimal};
use serde::{Deserialize, Serialize};

use crate::{rewrite, send::files};

/// What one run has left.
#[derive(Serialize, Deserialize)]
struct Saved {
    chain_id: ChainId,
    address: Address,
    height: u64,
    #[serde(with = "decimal")]
    balance: u64,
    #[serde(with = "decimal")]
    nonce: u64,
    /// The bookmark, if that is below `height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    printed_to: Option<u64>,
}

impl Saved {
    fn account(&self) -> Account {
        Account { balance: self.balance, nonce: self.nonce }
    }

    fn bookmark(&self) -> u64 {
        self.printed_to.unwrap_or(self.height)
    }
}

/// The file as one account sees it on one chain. No other command has it meanwhile.
pub struct Anchors {
    path: PathBuf,
    saved: Vec<Saved>,
    chain_id: ChainId,
    address: Address,
    _lock: File,
}

impl Anchors {
    pub fn open(path: PathBuf, chain_id: ChainId, address: Address) -> Result<Self> {
        let path = files::resolve(path)?;
        if !path.exists() {
            files::create(&path, &Vec::<Saved>::new())?;
        }
        let _lock = rewrite::lock(&path)?;
        Ok(Self { saved: files::read(&path)?.unwrap_or_default(), path, chain_id, address, _lock })
    }

    fn on(&self, chain_id: ChainId) -> impl Iterator<Item = &Saved> {
        self.saved.iter().filter(move |it| (it.chain_id, it.address) == (chain_id, self.address))
    }

    pub fn proven(&self) -> Vec<Anchor> {
        self.on(self.chain_id)
            .map(|it| Anchor { height: it.height, account: it.account() })
            .collect()
    }

    /// The height up to which the payments have been printed. It is 0 if that was on another chain.
    pub fn bookmark(&self) -> Option<u64> {
        self.on(self.chain_id).map(Saved::bookmark).max().or(self.on_another_chain().map(|_| 0))
    }

    /// The run that printed furthest on the chain that was read last, unless any block of this one is printed.
    fn on_another_chain(&self) -> Option<&Saved> {
        let printed = |it: &&Saved| it.address == self.address && it.chain_id != self.chain_id;
        let has_begun = self.on(self.chain_id).any(|it| it.bookmark() > 0);
        let last = self.saved.iter().rfind(|it| printed(it) && it.printed_to != Some(0));
        let chain_id = last.filter(|_| !has_begun)?.chain_id;
        self.on(chain_id).max_by_key(|it| (it.bookmark(), it.printed_to.is_none()))
    }

    /// Whether the next statement is the first since another chain's.
    pub fn is_between_chains(&self) -> bool {
        self.on_another_chain().is_some()
    }

    /// Fails unless `statement`, of this whole chain, begins with the account as the other chain's last one left it.
    /// With the same nonce it has no debit between them, and then with the same balance no credit.
    pub fn ensure_joined(&self, statement: &Statement, genesis: &Genesis) -> Result<()> {
        let Some(old) = self.on_another_chain() else { return Ok(()) };
        let now = statement.proven.account.unwrap_or_default();
        let mut payments = statement.lines.iter().map(|Line { payment, .. }| payment.transfer);
        let nonce = payments.find(|it| it.from == self.address).map_or(now.nonce, |it| it.nonce);
        let balance =
            if statement.lines.is_empty() { Some(now.balance) } else { statement.opening };
        let (chain, height) = (old.chain_id, old.bookmark());
        let between = what_is_left(genesis.ancestors(), chain, height);
        ensure!(
            old.printed_to.is_none() && (balance, nonce) == (Some(old.balance), old.nonce),
            "the last statement ended at block {height} of the chain {chain}, and this chain is not known to begin with \
             the account as it was there. {between}. Then run this once with --from-height 1"
        );
        Ok(())
    }

    pub fn save(mut self, statement: &Statement, bookmark: u64) -> Result<()> {
        let (chain_id, address, height) = (self.chain_id, self.address, statement.proven.height);
        let Account { balance, nonce } = statement.proven.account.unwrap_or_default();
        let printed_to = Some(bookmark).filter(|it| *it < height);
        self.saved.push(Saved { chain_id, address, height, balance, nonce, printed_to });
        files::replace(&self.path, &self.saved)
    }
}

/// What a reader lacks of the `ancestors`, who has the rows of `chain` up to `height`.
fn what_is_left(ancestors: &[Ancestor], chain: ChainId, height: u64) -> String {
    let mut since = ancestors.iter().skip_while(|it| it.chain_id != chain);
    let first = match since.next().map(|it| it.height) {
        Some(end) if end < height => {
            format!("Its blocks above {end} are void, so take their rows back")
        }
        Some(end) => format!("Get its rows up to block {end} with the old genesis and --stale"),
        None => "This chain does not continue that one".into(),
    };
    let later = since.map(|Ancestor { chain_id, height, .. }| {
        format!(". The chain {chain_id} came between: get its rows up to block {height} with its genesis and --stale")
    });
    first + &String::from_iter(later)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::Digest;

    use super::*;

    #[test]
    fn every_chain_since_the_last_statement_is_named() {
        let chains = [1, 2, 3].map(|it| ChainId([it; 32]));
        let ancestors =
            chains.map(|chain_id| Ancestor { chain_id, height: 9, digest: Digest([0; 32]) });
        let advice = what_is_left(&ancestors, chains[1], 5);
        assert!(advice.starts_with("Get its rows up to block 9"), "{advice}");
        assert_eq!(chains.map(|it| advice.contains(&it.to_string())), [false, false, true]);
    }
}
