//! `kestrel validator checkpoint`. It prints only a set that has signed a block.
//!
//! A node believes no block from before its checkpoint. Pinned to a set that has yet to sign, it could
//! not take the block on which that set must build.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use kestrel_client::{Client, VerifyingClient};
use kestrel_ledger::Checkpoint;
use tokio::time::timeout;

use crate::{
    params::{CLAIM_TIMEOUT, FIRST_BLOCK_TIMEOUT},
    remote::Remote,
    trust_digest::TrustDigest,
};

#[derive(clap::Args)]
pub struct Args {
    // It gives a checkpoint while no quorum is in touch. The gain was not measured. It is off because
    // nodes that are cut off, or lie, can then pass a retired set off as the newest. Turn it on while
    // the chain is halted. See journal/bugs/operating/bug-checkpoint-at-a-handover.md.
    /// Take the newest set that these nodes know, without a quorum's word, as on a halted chain
    #[arg(long)]
    stale: bool,
    /// Print one word for `kestrel join --trust`, in place of the file
    #[arg(long)]
    digest: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut client = self.remote.connect_verifying().await?;
        let checkpoint = if self.stale {
            last_known(client.accept_stale()).await?
        } else {
            let unattested =
                "no quorum attests to the newest set: if the chain has halted, pass --stale";
            client.recent_block().await.context(unattested)?;
            client.trust().checkpoint()
        };
        match self.digest {
            true => say!("{}", TrustDigest::of(&self.remote.genesis()?, &checkpoint)),
            false => say!("{}", serde_json::to_string_pretty(&checkpoint)?),
        }
        Ok(())
    }
}

async fn last_known(mut client: VerifyingClient) -> Result<Checkpoint> {
    client.follow_sets().await?;
    let mut client = client.with_retry_timeout(FIRST_BLOCK_TIMEOUT);
    let first = client.trust().genesis().epochs().first(client.trust().latest().first_epoch());
    if reads_newest_block(&mut client, first).await {
        return Ok(client.trust().checkpoint());
    }
    if client.block(first).await.is_ok() {
        // That block may have been made only just now.
        ensure!(
            client.trust().genesis().trusting().is_none()
                || reads_newest_block(&mut client, first).await,
            "no node shows its newest block, which would date the checkpoint: name another node"
        );
        return Ok(client.trust().checkpoint());
    }
    eprintln!("warning: no node shows block {first}, so this is the last set known to have signed");
    Ok(client.trust().checkpoint_at(first.saturating_sub(1)))
}

/// Whether a node's newest block is at `first` or above, and verifies. That also says when the set was
/// last in office. A node has that block even if it cannot get the state.
async fn reads_newest_block(client: &mut VerifyingClient, first: u64) -> bool {
    let nodes = client.nodes().clone();
    let statuses = join_all(nodes.all().iter().map(Client::status)).await.into_iter().flatten();
    let tips = statuses.map(|it| it.height.unwrap_or(0).saturating_add(it.lag));
    // A node may lie about its height, so the others' are tried too. Block 0 dates nothing.
    for tip in BTreeSet::from_iter(tips).range(first.max(1)..).rev() {
        if let Ok(Ok(_)) = timeout(CLAIM_TIMEOUT, client.block(*tip)).await {
            return true;
        }
    }
    false
}
