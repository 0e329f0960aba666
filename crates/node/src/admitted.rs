//! Follows `admitted` in a private node's config, so that a key can be added or struck off without a restart.

use std::{collections::HashSet, path::PathBuf, time::Duration};

use kestrel_net::Network;
use kestrel_work::blocking;

use crate::{config::Config, home::read_config};

const PERIOD: Duration = Duration::from_secs(1);

/// `None` if the node is not private.
pub fn keys(config: &Config) -> Option<HashSet<[u8; 32]>> {
    config.network.admitted.as_ref().map(|keys| keys.iter().map(|it| it.0).collect())
}

/// A file that is half written, or wrong, leaves the list as it was. Only a restart opens or closes a node.
pub async fn follow(home: PathBuf, network: Network, mut listed: Option<HashSet<[u8; 32]>>) {
    let mut complaint = None;
    loop {
        tokio::time::sleep(PERIOD).await;
        let home = home.clone();
        let problem =
            match (blocking(move || read_config(&home)).await.map(|it| keys(&it)), &listed) {
                (Ok(Some(read)), Some(before)) => {
                    if read != *before {
                        tracing::info!(keys = read.len(), "the list of admitted nodes has changed");
                        network.admit(read.clone());
                        listed = Some(read);
                    }
                    None
                }
                (Ok(Some(_)), None) => {
                    Some("this node answers anybody until it is restarted".into())
                }
                (Ok(None), Some(_)) => {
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
