//! `kestrel genesis --continue`: the genesis of a new chain whose first state is a backup's.

use std::{
    num::{NonZeroU16, NonZeroU32},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{
    Action, Candidate, Checkpoint, Genesis, Governance, Validator, ValidatorSet, is_account,
    salt_with_every_account,
};
use kestrel_node::home::read_json;
use kestrel_trie::{Hash, Leaf, stream};

use super::TrustingArgs;
use crate::db::last_state::{LastState, genesis_of};

#[derive(clap::Args)]
#[group(id = "continuing")]
pub struct Args {
    /// After a disaster: go on from the state in this folder of `kestrel db backup`, with its chain's
    /// fees, limit and protocol. Every later payment is taken back
    #[arg(long = "continue", value_name = "BACKUP")]
    #[arg(conflicts_with_all = ["accounts_file", "epoch_blocks", "block_limit", "transfer_fee", "account_fee"])]
    backup: Option<PathBuf>,
    /// The last block that is to count [default: the backup's newest]
    #[arg(long, value_name = "HEIGHT", requires = "backup", conflicts_with = "accounts_file")]
    height: Option<u64>,
    /// A checkpoint of the old chain, such as a home's trust/checkpoint.json. The newest of these and the
    /// backup's gives the validators and governors. Repeat for each
    #[arg(long = "checkpoint", value_name = "FILE", requires = "backup")]
    #[arg(conflicts_with = "accounts_file")]
    checkpoints: Vec<PathBuf>,
    // It brings back all other accounts from a damaged backup. It is off because the money in the lost
    // ones is then gone for good. Turn it on if no other backup or disk has them. See
    // journal/recovery/one-chain-id-one-history.md.
    /// Leave out the accounts that the backup has lost, and charge no account fee that is in doubt
    #[arg(long, requires = "backup", conflicts_with = "accounts_file")]
    declare_lost: bool,
}

impl Args {
    /// The old chain's `validators` and `governance` stay unless others are given.
    pub fn run(
        self,
        validators: Vec<Candidate>,
        governance: Option<Governance>,
        trusting: TrustingArgs,
    ) -> Result<()> {
        let backup = self.backup.as_ref().context("give --accounts-file or --continue")?;
        let (old, scratch) = (genesis_of(backup)?, tempfile::tempdir()?);
        let last = LastState::open(backup, &old, self.height, scratch)
            .with_context(|| format!("cannot continue {}", backup.display()))?;
        let set = self.newest_set(&last)?;
        let validators = if validators.is_empty() { candidates(&set, &last)? } else { validators };
        let governance = governance.unwrap_or_else(|| set.governance(&old).clone());
        let trusting = trusting.or(old.trusting().map_or(0, |it| it.period_s))?;
        let protocol = set.switch().map_or(old.protocol(), |it| it.protocol);
        let limit: NonZeroU16 = u16::try_from(set.block_limit(&old))?.try_into()?;
        let (height, digest, salt) = (last.header.height, last.header.digest(), rand::random());
        let with_root = |root| {
            let is_whole = root == last.header.state_root && old.has_every_account();
            let salt = if is_whole { salt_with_every_account(salt) } else { salt };
            Genesis::new(root, validators.clone(), governance.clone(), old.epochs())?
                .with_fees(old.fees())
                .with_block_limit(limit)
                .with_protocol(NonZeroU32::new(protocol).unwrap_or(NonZeroU32::MIN))
                .with_trusting(trusting)?
                .continuing(&old, height, digest, salt)
        };
        // Before the state is read, which can take long.
        with_root(last.header.state_root)?.check_possession()?;
        let genesis = with_root(self.root(&last)?)?;

        say!("{}", serde_json::to_string_pretty(&genesis)?);
        eprintln!("chain      {}", genesis.chain_id());
        eprintln!("continues  {} from block {height}, {digest}", old.chain_id());
        eprintln!("root       {}", genesis.state_root());
        eprintln!("rules      protocol {protocol}, and {limit} transfers a block");
        genesis.validators().iter().for_each(|it| eprintln!("validator  {}", it.mesh_key));
        genesis.governance().keys.iter().for_each(|it| eprintln!("governor   {it}"));
        eprintln!("Give this one file to all: each run of this command makes another chain.");
        Ok(())
    }

    /// The blocks that are lost may have removed keys that have leaked.
    fn newest_set(&self, last: &LastState) -> Result<ValidatorSet> {
        let (old, mut set) = (last.trust().genesis(), last.trust().latest().clone());
        if last.header.set == set.digest() {
            set = set.apply(&last.header.changes, old.epochs().of(last.header.height) + 1)?;
        }
        set = std::cmp::max_by_key(last.newest_set(), set, ValidatorSet::serial);
        for file in &self.checkpoints {
            let checkpoint: Checkpoint = read_json(file)?;
            let name = file.display();
            ensure!(checkpoint.chain_id == *old.chain_id(), "{name} is of another chain");
            set = std::cmp::max_by_key(checkpoint.set, set, ValidatorSet::serial);
        }
        Ok(set)
    }

    fn root(&self, last: &LastState) -> Result<Hash> {
        let hash = |leaves: &mut dyn Iterator<Item = Leaf>| {
            let mut count = 0u64;
            stream::root(leaves.inspect(|it| count += u64::from(is_account(it))))
                .map(|root| (root, count))
        };
        let (hashed, losses) = last.salvage(hash)?;
        let ((root, count), true_root) = (hashed?, last.header.state_root);
        // The founders then find out which fees were paid, by trying.
        let may_be_guessed =
            losses.keys.is_empty() && !losses.fees.is_empty() && !self.declare_lost;
        if root != true_root && !may_be_guessed {
            last.tell(&losses);
            let is_explained = !losses.keys.is_empty() || !losses.fees.is_empty();
            ensure!(is_explained, "the accounts do not have the block's root: use another backup");
            ensure!(count > 0, "the backup has no sound account at that height: use another");
            ensure!(
                self.declare_lost,
                "the backup has lost those accounts: use another, or go on with the other {count} by --declare-lost"
            );
        }
        eprintln!("accounts   {count}");
        Ok(if may_be_guessed { true_root } else { root })
    }
}

/// A set has no proofs of possession. Those are in the genesis and in the changes that added its members.
fn candidates(set: &ValidatorSet, last: &LastState) -> Result<Vec<Candidate>> {
    let handovers = last.handovers();
    let headers = handovers.iter().map(|it| &it.0.header).chain([&last.header]);
    let added = headers.flat_map(|it| &it.changes).filter_map(|change| match &change.action {
        Action::Add(new) | Action::Replace { new, .. } => Some(new),
        _ => None,
    });
    let known = Vec::from_iter(last.trust().genesis().candidates().iter().chain(added));
    let place = |member: &Validator| {
        let keys = |it: &Validator| (it.mesh_key, it.vote_key);
        known.iter().position(|it| keys(&it.validator) == keys(member)).with_context(|| {
            format!(
                "the backup does not show how {} became a validator: name the candidate files of all validators",
                member.mesh_key
            )
        })
    };
    let mut placed = set.iter().map(|it| Ok((place(it)?, it))).collect::<Result<Vec<_>>>()?;
    placed.sort_by_key(|(place, _)| *place);
    let candidate = |(place, member): (usize, &Validator)| Candidate {
        validator: member.clone(),
        possession: known[place].possession,
    };
    Ok(placed.into_iter().map(candidate).collect())
}
