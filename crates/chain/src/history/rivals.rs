//! Withholds the blocks below a gap once a peer has shown that their signers made others too.
//!
//! A *rival* of a held block is another block at its height with a valid certificate. It proves that the
//! keys of that retired set have leaked, and not which of the two is true. So clients get none of that
//! run of blocks, but for those that the check of the [seams](super::seams) confirms. Peers still get them,
//! since they take no block on this node's word alone.
//!
//! A handover can show a rival too, since it is a certified header. Retired keys can forge that as well as
//! a block, so it has the run withheld, and does not stop the node.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_net::Peer;
use tokio::time::sleep;

use super::{
    Search, anchors, runs,
    seams::highest,
    sources::{BACKGROUND, ask},
};
use crate::{
    archive::Heights,
    error::Conflict,
    params::{BACKFILL_RETRY, MAX_LIES, RETRY_PAUSE},
    record::Record,
    shared::Shared,
    wire::BlocksRequest,
};

pub(crate) async fn run(shared: Arc<Shared>) {
    let mut search = Search::default();
    loop {
        let runs = runs::below_gaps(&shared).await;
        let open = shared.doubts.lock().open(&runs);
        shared.save_disputes().await;
        search.follow(shared.lineage().latest());
        if search.is_due(&open) {
            for run in open.into_iter().rev() {
                let held = run.clone();
                match shared.blocking(move |it| rival_in_a_handover(it, &held)).await {
                    Some(height) => runs::dispute(&shared, run, height, &"a handover").await,
                    None => look_for_a_rival(&shared, run).await,
                }
            }
        }
        sleep(BACKFILL_RETRY.start).await;
    }
}

/// A height of `run` at which a handover is or names another block. Of the handovers within the run only
/// the highest is compared, since that names all blocks below it.
fn rival_in_a_handover(shared: &Shared, run: &Heights) -> Option<u64> {
    let (top, lineage) = (*run.end(), shared.lineage());
    let since = lineage.since(shared.genesis.epochs().of(*run.start()));
    let headers = since.iter().map(|handover| &handover.0.header);
    let within = headers.clone().rfind(|header| header.height <= top);
    let above = headers.filter(|header| (top + 1..=top + 2).contains(&header.height));
    within.into_iter().chain(above).find_map(|header| {
        let held = shared.read_record(header.height.min(top)).ok()?;
        let is_rival = Conflict::between(held.block.header(), header).is_some()
            || (header.height == top + 2
                && anchors::is_named_by(shared, header, &held) == Some(false));
        is_rival.then(|| held.height())
    })
}

/// A peer that has the same block has the same ones below it, so only its highest ones are compared.
async fn look_for_a_rival(shared: &Arc<Shared>, run: Heights) {
    for info in shared.peers().into_iter().filter(|info| info.connected).take(MAX_LIES) {
        // Most gaps are soon filled or bridged, and each question costs a block.
        if runs::in_doubt(shared, *run.end()).await.is_none() {
            return;
        }
        let shows = |height| shows_a_block(shared, &info.peer, height);
        if let Err(Conflict { height, .. }) = highest(&run, shows).await {
            runs::dispute(shared, run, height, &info.peer).await;
            return;
        }
    }
}

/// Whether `peer` shows the held block at `height`, or else the rival that it shows.
async fn shows_a_block(shared: &Arc<Shared>, peer: &Peer, height: u64) -> Result<bool, Conflict> {
    sleep(RETRY_PAUSE).await;
    let request = BlocksRequest { top: height, bottom: height };
    let reply = ask(shared, peer, request, BACKGROUND).await;
    let Some(encoded) = reply.and_then(|mut records| records.pop()) else { return Ok(false) };
    let (this, bytes) = (shared.clone(), encoded.len());
    let verdict = shared.backfill.run(move || compare(&this, height, encoded)).await;
    BACKGROUND.pause_after(bytes).await;
    verdict.unwrap_or(Ok(false))
}

/// `None` if the peer's record shows nothing, as another block without a valid certificate does.
fn compare(shared: &Shared, height: u64, encoded: Bytes) -> Option<Result<bool, Conflict>> {
    let (held, theirs) = (shared.read_record(height).ok()?, Record::decode(encoded).ok()?);
    let header = Some(theirs.block.header()).filter(|header| header.height == height)?;
    let Some(conflict) = Conflict::between(held.block.header(), header) else {
        return Some(Ok(true));
    };
    shared.lineage().trust().verify_header(header, theirs.certificate.as_ref()?).ok()?;
    Some(Err(conflict))
}
