//! `kestrel validator promote`: has a standby begin to sign.
//!
//! The request is a file in the node's `data/`, so only those who may write there can make it.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::Role;
use kestrel_node::home::{DATA_DIR, PROMOTE_FILE};
use tokio::time::{sleep, timeout};

use crate::remote::{Remote, Resident, explain};

const POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The folder of a node that runs on this machine with --standby
    #[arg(long, env = "KESTREL_HOME", value_name = "DIR")]
    home: PathBuf,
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
        if before.standby {
            fs::write(&request, [])
                .with_context(|| format!("cannot make {}", request.display()))?;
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
        match timeout(PATIENCE, takes_over).await {
            Ok(outcome) => outcome?,
            Err(_) if fs::remove_file(&request).is_ok() => {
                bail!("the node did not take the request, and is still a standby: see its log")
            }
            Err(_) => bail!(
                "the node is promoted but does not vote yet. It will once it reaches a quorum: see \
                 `kestrel status`"
            ),
        }
        say!("this node now signs");
        Ok(())
    }
}
