//! Followers pass a block's witness on to each other, as they do the block.
//!
//! Whoever has executed a block holds all of its paths, however little else. So a follower that got
//! a block from another asks its neighbours to say when they have executed it, and takes the
//! witness from the first that does. Only those that validators feed ask validators. A neighbour's
//! word decides whom to ask first, and nothing else: what it sends is verified like any reply.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kestrel_net::{Lane, Network, Peer, ServiceId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

/// The request is a height. The reply is 1 once that block's witness can be had here, or else 0.
const EXECUTED: ServiceId = ServiceId::new("executed").max_request(8).max_reply(1);
/// The blocks whose witnesses the store still has in memory.
const KEPT: u64 = 3;
/// How long a request waits here, which is longer than any caller does.
const PARK: Duration = Duration::from_secs(2);
/// About how long a witness takes to send. Those who are told later may find another source first.
const SPACING: Duration = Duration::from_millis(60);

/// Clones share it.
#[derive(Clone)]
pub struct Upstream(Arc<Inner>);

struct Inner {
    network: Network,
    executed: watch::Sender<Range<u64>>,
    /// When the next caller may be told. Callers queue for the lock in order of arrival.
    next_turn: tokio::sync::Mutex<Instant>,
    source: Mutex<Option<Peer>>,
}

/// While it lives, witnesses are asked of the neighbour that was found.
pub struct Source(Upstream);

impl Upstream {
    /// Answers neighbours from now on.
    pub fn serve(network: &Network) -> Self {
        let this = Self(Arc::new(Inner {
            network: network.clone(),
            executed: watch::Sender::new(0..0),
            next_turn: Instant::now().into(),
            source: Mutex::default(),
        }));
        let served = this.clone();
        network.register(EXECUTED, move |_, _, request: Bytes| {
            let this = served.clone();
            async move {
                let Ok(height) = <[u8; 8]>::try_from(&request[..]) else { return Bytes::new() };
                let told = timeout(PARK, this.turn_for(u64::from_be_bytes(height))).await;
                Bytes::from(vec![u8::from(told == Ok(true))])
            }
        });
        this
    }

    /// This node has executed the final block at `height`.
    pub fn executed(&self, height: u64) {
        self.0.executed.send_modify(|range| {
            let start = if range.end == height { range.start } else { height };
            *range = start.max((height + 1).saturating_sub(KEPT))..height + 1;
        });
    }

    /// This node will not execute the final block at `height`.
    pub fn skipped(&self, height: u64) {
        self.0.executed.send_replace(height + 1..height + 1);
    }

    /// Waits up to `patience` for a neighbour that has executed the block at `height`.
    pub async fn find(&self, height: u64, patience: Duration) -> Option<Source> {
        let network = &self.0.network;
        let neighbours = network.peers().into_iter().filter(|it| it.connected && !it.validator);
        let ask = async |peer: Peer| {
            let request = Bytes::copy_from_slice(&height.to_be_bytes());
            let reply = network.call(&peer, EXECUTED, Lane::Urgent, request).await;
            (reply.ok()?[..] == [1]).then_some(peer)
        };
        let calls: FuturesUnordered<_> = neighbours.map(|info| ask(info.peer)).collect();
        let first = timeout(patience, calls.filter_map(std::future::ready).next()).await;
        *self.0.source.lock() = Some(first.ok()??);
        Some(Source(self.clone()))
    }

    /// The neighbour to ask for a witness now, if there is one.
    pub fn source(&self) -> Option<Peer> {
        self.0.source.lock().clone()
    }

    async fn turn_for(&self, height: u64) -> bool {
        let mut ranges = self.0.executed.subscribe();
        if !ranges
            .wait_for(|range| range.end > height)
            .await
            .is_ok_and(|range| range.contains(&height))
        {
            return false;
        }
        let mut next_turn = self.0.next_turn.lock().await;
        sleep_until(*next_turn).await;
        *next_turn = Instant::now() + SPACING;
        true
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        *self.0.0.source.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(seeds: Vec<Peer>) -> (Network, Upstream) {
        let listen = ([127, 0, 0, 1], 0).into();
        let config = kestrel_net::Config { network_id: [1; 32], listen, advertise: None, seeds };
        let network = Network::bind(config).unwrap();
        (network.clone(), Upstream::serve(&network))
    }

    #[tokio::test]
    async fn the_source_is_a_neighbour_that_executed_the_block_and_not_one_that_jumped_over_it() {
        let [(jumper, jumped), (runner, ran)] = [(); 2].map(|()| node(Vec::new()));
        let (network, asker) = node(vec![jumper.address().clone(), runner.address().clone()]);
        let mut changes = network.peer_changes();
        while network.peers().iter().filter(|info| info.connected).count() < 2 {
            changes.changed().await.unwrap();
        }
        let patience = Duration::from_secs(60);
        [5, 8].into_iter().for_each(|height| jumped.executed(height));
        (5..=8).for_each(|height| ran.executed(height));

        let found = asker.find(7, patience).await;
        assert_eq!(asker.source().as_ref(), Some(runner.address()));
        drop(found);
        assert!(asker.find(5, patience).await.is_none() && asker.source().is_none());
    }
}
