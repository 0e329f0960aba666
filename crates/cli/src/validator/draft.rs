//! A change while it goes from governor to governor.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Action, ChainId, Change, ChangeError, Genesis, Governance, ValidatorSet};
use kestrel_node::home::{self, Secret};
use serde_json::{Value, json};

/// Where a file names the governors in office, unless they are those of genesis. That lets them sign
/// with no network. A false list can only make the change invalid.
const GOVERNORS_FIELD: &str = "governors_in_office";

pub struct Draft {
    pub change: Change,
    chain: ChainId,
    governors: Governance,
}

impl Draft {
    /// A change of `set` that nobody has approved yet.
    pub fn new(set: &ValidatorSet, action: Action, genesis: &Genesis) -> Self {
        let (chain, governors) = (*genesis.chain_id(), set.governance(genesis).clone());
        Self { change: Change::new(set, action), chain, governors }
    }

    pub fn read(file: &Path, genesis: &Genesis) -> Result<Self> {
        let mut json: Value = home::read_json(file)?;
        let listed = json.as_object_mut().and_then(|fields| fields.remove(GOVERNORS_FIELD));
        let parse = || {
            let governors = listed.map(serde_json::from_value).transpose()?;
            let governors = governors.unwrap_or_else(|| genesis.governance().clone());
            let change = serde_json::from_value(json)?;
            Ok::<_, serde_json::Error>(Self { change, chain: *genesis.chain_id(), governors })
        };
        parse().with_context(|| format!("{} does not hold a change", file.display()))
    }

    pub fn write(&self, file: &Path, genesis: &Genesis) -> Result<()> {
        let mut json = json!(self.change);
        if self.governors != *genesis.governance() {
            json[GOVERNORS_FIELD] = json!(self.governors);
        }
        Ok(home::write_json(file, &json)?)
    }

    /// Adds the approvals of the governors whose keys are in these files.
    pub fn approve(&mut self, keys: &[PathBuf]) -> Result<()> {
        let holds = self.change.action.newcomer().is_none_or(|new| new.proves_possession());
        ensure!(holds, "the candidate's proof of possession does not hold: ask for its file again");
        for file in keys {
            let key = Secret::read(file)?.account_key();
            let approved = self.change.approve(&self.chain, &self.governors, &key);
            approved.with_context(|| file.display().to_string())?;
        }
        Ok(())
    }

    pub fn check_approved(&self) -> Result<(), ChangeError> {
        self.change.check_approved(&self.chain, &self.governors)
    }

    pub fn show(&self) -> Result<()> {
        say!("{}", self.change);
        say!("applies only to membership {}", self.change.base);
        match self.check_approved() {
            Ok(()) => say!("approved; send it with `kestrel validator submit`"),
            Err(why) => say!("not ready: {why}"),
        }
        Ok(())
    }
}
