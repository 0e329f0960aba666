//! Fetches every final block once, in order, from the nodes in turn, and on demand again from one.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use kestrel_client::BlockAnswer;
use kestrel_ledger::{Body, Digest, Fees, Transfer};
use serde_json::Value;
use tokio::time::sleep;

use crate::{
    lab::Lab,
    record::{Block, Entry, Included},
    scenario::Node,
};

const PAUSE: Duration = Duration::from_millis(40);
/// A node that is being measured is spared the work, unless the others fail this often.
const TRIES_WITHOUT_MEASURED: usize = 5;
/// For a node to fetch a block of its history from its peers.
const REREAD_PATIENCE_S: f64 = 120.0;

pub async fn fetch(lab: Arc<Lab>) {
    for height in 1.. {
        while lab.head.load(Relaxed) < height {
            sleep(PAUSE).await;
        }
        for tries in 0.. {
            if let Some(node) = source(&lab, height, tries)
                && let Ok(answer) = lab.nodes[node].client.block(height).await
            {
                record(&lab, node, answer);
                break;
            }
            sleep(PAUSE).await;
        }
        lab.fetched.store(height, Relaxed);
    }
}

/// Reads every block that is final so far from one node's own disk.
pub async fn reread(lab: &Lab, node: Node) -> Result<()> {
    for height in 1..=lab.head.load(Relaxed) {
        let deadline = lab.now() + REREAD_PATIENCE_S;
        let hash = loop {
            match lab.nodes[node].client.held_block(height).await {
                Ok(block) => break block.digest(),
                Err(error) => {
                    ensure!(lab.now() < deadline, "node {node} lacks block {height}: {error}");
                }
            }
            sleep(PAUSE).await;
        };
        lab.recorder.note(Entry::History { node, height, hash });
    }
    Ok(())
}

fn source(lab: &Lab, height: u64, tries: usize) -> Option<Node> {
    let able = |node: &Node| {
        let watched = &lab.nodes[*node];
        let spared = *watched.measured.borrow() && tries < TRIES_WITHOUT_MEASURED;
        watched.up.load(Relaxed) && watched.height.load(Relaxed) >= height && !spared
    };
    let sources: Vec<Node> = (0..lab.nodes.len()).filter(able).collect();
    Some(sources[(height as usize + tries).checked_rem(sources.len())?])
}

fn record(lab: &Lab, node: Node, mut answer: BlockAnswer) {
    let body = Body::of_final(&answer.transfers, lab.chain_id, answer.height, Fees::ZERO);
    let leaf = body.and_then(|it| it.leaf());
    let leaf =
        leaf.and_then(|it| Some([it.key.0, it.value.as_bytes().try_into().ok()?].map(Digest)));
    lab.has_bundles.fetch_or(leaf.is_some(), Relaxed);
    let mut paid = Vec::new();
    let mut pending = lab.pending.lock();
    // The first seal of a bundle has its id.
    let middle = &answer.transfers[answer.transfers.len() / 2..];
    let id = |it: &Transfer| middle.get(usize::from(it.seals() > 0)).unwrap_or(it).id();
    let sample = middle.first().and_then(|it| Some((pending.get(it)?.serial, id(it))));
    let recognize = |transfer| match pending.remove(&transfer) {
        Some(sent) => {
            paid.push(sent.to);
            Included::Ours(sent.serial)
        }
        None => Included::Other(Box::new(transfer)),
    };
    let transfers = answer.transfers.drain(..).filter(|it| !it.is_note()).map(recognize).collect();
    drop(pending);
    if !paid.is_empty() {
        *lab.changed.lock() = paid;
    }

    let Ok(Value::Object(mut rest)) = serde_json::to_value(&answer) else {
        unreachable!("a block is a JSON object")
    };
    rest.retain(|field, _| {
        !["height", "hash", "parent", "state_root", "transfers"].contains(&&**field)
    });
    let BlockAnswer { height, hash, parent, state_root, .. } = answer;
    let block = Block { height, hash, parent, state_root, leaf, rest };
    lab.recorder.note(Entry::Block { node, block, transfers });
    lab.final_samples.lock().extend(sample);
}
