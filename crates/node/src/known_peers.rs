//! Keeps the peers that a node has lately worked with in its home, so that it finds the network again although
//! those of its config are gone. They are trusted no more than any address that it is told of.

use std::{net::IpAddr, path::PathBuf, time::Duration};

use kestrel_chain::durable;
use kestrel_net::{Network, Peer};
use kestrel_work::blocking;

/// One peer on each line, with the IP address at which it answered. The latest come first.
const FILE: &str = "known-peers";
const MOST: usize = 64;
const PERIOD: Duration = Duration::from_secs(2);

pub async fn keep(home: PathBuf, network: Network) {
    let file = home.join(FILE);
    let mut known = parse(&blocking(move || durable::read(&file)).await.unwrap_or_default());
    network.recall(&known);
    loop {
        tokio::time::sleep(PERIOD).await;
        let met = network.met();
        if met.is_empty() {
            // The network forgets an address that has failed a few times.
            network.recall(&known);
        } else if met.iter().any(|it| !known.contains(it)) {
            known.retain(|(peer, _)| met.iter().all(|(other, _)| other != peer));
            known = met.into_iter().chain(known).take(MOST).collect();
            let text = String::from_iter(known.iter().map(|(peer, ip)| format!("{peer} {ip}\n")));
            let home = home.clone();
            if let Err(error) =
                blocking(move || durable::replace(&home, FILE, text.as_bytes())).await
            {
                tracing::debug!(%error, "cannot note the peers in the home");
            }
        }
    }
}

fn parse(bytes: &[u8]) -> Vec<(Peer, IpAddr)> {
    let entry = |line: &str| {
        let (peer, ip) = line.split_once(' ')?;
        Some((peer.parse().ok()?, ip.parse().ok()?))
    };
    String::from_utf8_lossy(bytes).lines().filter_map(entry).take(MOST).collect()
}
