//! Follows `admitted` in a private node's config, so that a key can be added or struck off without a restart.
//! A node that has closed itself notes that in its home, so that it is closed from its next start on.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    time::Duration,
};

use kestrel_chain::durable;
use kestrel_net::Network;
use kestrel_work::blocking;

use crate::{config::Config, home::read_config};

const PERIOD: Duration = Duration::from_secs(1);
/// An empty file.
const MARK: &str = "private";
const CLOSED: &str = "over a third of the validators are private, so this node has closed itself and admits no \
    follower: set `admitted` in its config. If the chain is open again, delete the file `private` in its home, \
    and restart it";

/// `None` if the node is not private.
pub fn keys(config: &Config) -> Option<HashSet<[u8; 32]>> {
    config.network.admitted.as_ref().map(|keys| keys.iter().map(|it| it.0).collect())
}

/// Whether the node has closed itself before.
pub fn is_marked(home: &Path) -> bool {
    home.join(MARK).exists()
}

/// A file that is half written, or wrong, leaves the list as it was. Only a restart opens a node.
pub async fn follow(home: PathBuf, network: Network, mut listed: Option<HashSet<[u8; 32]>>) {
    let (is_configured, mut complaint) = (listed.is_some(), None);
    // It is written only once, or it would come back between its deletion and the restart.
    let mut is_noted = is_marked(&home);
    loop {
        tokio::time::sleep(PERIOD).await;
        let home = home.clone();
        if !is_configured && network.is_private() {
            listed.get_or_insert_default();
            let home = home.clone();
            // If that fails, it is tried again in a second.
            is_noted =
                is_noted || blocking(move || durable::replace(&home, MARK, &[])).await.is_ok();
        }
        let problem =
            match (blocking(move || read_config(&home)).await.map(|it| keys(&it)), &listed) {
                (Ok(read), Some(before)) if read.is_some() || !is_configured => {
                    let problem = read.is_none().then(|| CLOSED.into());
                    let read = read.unwrap_or_default();
                    if read != *before {
                        tracing::info!(keys = read.len(), "the list of admitted nodes has changed");
                        network.admit(read.clone());
                        listed = Some(read);
                    }
                    problem
                }
                (Ok(Some(_)), None) => {
                    Some("this node answers anybody until it is restarted".into())
                }
                (Ok(_), Some(_)) => {
                    Some("`admitted` is gone, and its last list holds until a restart".into())
                }
                (Err(error), Some(_)) => {
                    Some(format!("the last list of admitted nodes still holds: {error}"))
                }
                (_, None) => None,
            };
        if problem != complaint {
            problem.iter().for_each(|it| tracing::warn!("{it}"));
            complaint = problem;
        }
    }
}
