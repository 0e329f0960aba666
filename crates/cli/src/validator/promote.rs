//! `kestrel validator promote`: has a standby begin to sign.
//!
//! The request is a file in the node's `data/`, so only those who may write there can make it.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::Role;
use kestrel_node::home::{DATA_DIR, FORCE_FILE, PROMOTE_FILE, RESUME_FILE};
use tokio::time::{sleep, timeout};

use crate::remote::{Remote, Resident, explain};

const POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The folder of a node that runs on this machine as a standby
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// End a halt: sign although too few other validators are voting to record the failover. Start the old primary
    /// only with --standby afterwards
    #[arg(long)]
    force: bool,
    /// End a halt: state that NO other home has signed with this key since this one did, so that its disk counts as sound.
    /// If one has, this can fork the chain
    #[arg(long, conflicts_with = "force")]
    resume: bool,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = Remote::of_home(&self.home).client()?;
        let status = async || client.status().await.map_err(|error| explain(&client, error));
        let (before, request) = (status().await?, self.home.join(DATA_DIR).join(PROMOTE_FILE));
        Resident::of(&self.home)?.has_given(&before).map_err(anyhow::Error::msg)?;
        ensure!(
            before.role == Role::Validator,
            "this node is still starting, or its key is not in the set: see `kestrel status`"
        );
        let [force, resume] = [FORCE_FILE, RESUME_FILE].map(|it| self.home.join(DATA_DIR).join(it));
        let withdraw = || [&force, &resume].into_iter().for_each(|it| drop(fs::remove_file(it)));
        // An interrupted command may have left one.
        withdraw();
        for (file, is_wanted) in
            [(&force, self.force), (&resume, self.resume), (&request, before.standby)]
        {
            if is_wanted {
                fs::write(file, []).with_context(|| format!("cannot make {}", file.display()))?;
            }
        }
        let takes_over = async {
            while request.exists() {
                sleep(POLL).await;
            }
            loop {
                let status = status().await?;
                if status.voting {
                    return Ok(());
                }
                let stands_aside = before.key_in_use_elsewhere && status.key_in_use_elsewhere;
                ensure!(
                    !status.standby && !stands_aside,
                    "another process signs with this key, or is trying to: stop it, and try again"
                );
                sleep(POLL).await;
            }
        };
        let outcome = timeout(PATIENCE, takes_over).await;
        withdraw();
        match outcome {
            Ok(outcome) => outcome?,
            Err(_) if fs::remove_file(&request).is_ok() => {
                bail!("the node did not take the request, and is still a standby: see its log")
            }
            Err(_) if !self.force => bail!(
                "the node is promoted but does not vote yet. It will once a quorum of the other \
                 validators is voting, and has recorded the failover: see `kestrel status`. If the \
                 chain has halted and needs this node, run the command again with --force"
            ),
            Err(_) => bail!(
                "the node is promoted but does not vote yet. It will once it reaches a quorum: see \
                 `kestrel status`"
            ),
        }
        say!("this node now signs");
        Ok(())
    }
}
