//! When blocks come more often than once in a block time.

use std::{num::NonZeroU16, sync::atomic::Ordering::SeqCst, time::Duration};

use kestrel_ledger::{Action, MAX_TRANSFERS, Switch};

use crate::{network::Network, record::Log};

const BLOCK_MS: u64 = 2000;

/// Whether a block of so many `transfers` is dated sooner after its parent than making up time allows.
fn is_any_early(log: &Log, transfers: usize) -> bool {
    let blocks = Vec::from_iter(log.finals.values().map(|(block, _)| block));
    blocks.windows(2).any(|pair| {
        let [parent, child] = [pair[0], pair[1]].map(|it| it.header().timestamp);
        pair.iter().all(|it| it.records().len() == transfers) && child < parent + BLOCK_MS * 6 / 10
    })
}

#[tokio::test]
async fn full_blocks_come_early_only_once_the_limit_is_the_most_that_a_body_holds() {
    let mut network = Network::new(4, 0, 3);
    network.block_time = Duration::from_millis(BLOCK_MS);
    let first_limit = network.genesis().validators().block_limit(network.genesis());
    (0..4).for_each(|node| network.behaviour(node).transfers.store(MAX_TRANSFERS, SeqCst));
    network.change(Action::Switch(Switch { protocol: 2, epoch: 1 }));
    network.change(Action::BlockLimit(NonZeroU16::MAX));
    network.start(0..4);
    network.until("an early block", |log| is_any_early(log, MAX_TRANSFERS)).await;
    assert!(!is_any_early(&network.record.lock(), first_limit));
}
