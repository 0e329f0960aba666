//! Settles the [voted](crate::voted) blocks: archives those that are final, and deletes the rest.
//!
//! This node may have the only copy of one, and no state may become complete anywhere until it is
//! served. So this runs in every node at all times, whether or not it is complete or a validator.

use std::{collections::BTreeSet, io, sync::Arc};

use kestrel_ledger::Certified;
use tokio::time::sleep;

use crate::{
    error::Absent,
    history::{BACKGROUND, digest_of, fill},
    params::{SETTLE_VOTED, WRITES},
    shared::Shared,
};

pub(crate) async fn run(shared: Arc<Shared>) {
    // A long fetch must not keep newer blocks from being deleted.
    tokio::join!(
        repeat(|| take_head(&shared)),
        repeat(|| take_final(&shared)),
        repeat(|| fetch_above(&shared)),
        repeat(|| shared.blocking(forget_archived)),
    );
}

async fn repeat<F: Future<Output = io::Result<()>>>(step: impl Fn() -> F) {
    loop {
        sleep(SETTLE_VOTED).await;
        if let Err(error) = step().await {
            tracing::warn!(%error, "cannot settle the blocks that this node voted for");
        }
    }
}

/// Makes a voted block the tip, if its header is known to be final and nobody has sent the block.
async fn take_head(shared: &Arc<Shared>) -> io::Result<()> {
    let take = |it: &Shared| {
        let Certified { header, certificate } = it.newest_header()?;
        (header.height > it.height()).then_some(())?;
        it.take_final(it.voted.find(header.height, header.digest())?, Some(certificate)).ok()
    };
    let Some(record) = shared.blocking(take).await else { return Ok(()) };
    shared.save(vec![record]).await.synced().await
}

/// Archives the voted blocks below the tip that are final. Only the hash in the header above shows that,
/// so the headers are fetched down to them, whatever else is allowed.
async fn take_final(shared: &Arc<Shared>) -> io::Result<()> {
    let heights = shared.blocking(|it| it.voted.heights()).await?;
    for &height in heights.range(..shared.height()).rev() {
        if !matches!(shared.record(height).await, Err(Absent::NotYet)) {
            continue;
        }
        // What no peer has sent is asked for again the next time.
        let Some(digest) = digest_of(shared, height, BACKGROUND).await else { continue };
        let take = move |it: &Shared| it.take_final(it.voted.find(height, digest)?, None).ok();
        if let Some(record) = shared.blocking(take).await {
            shared.save(vec![record]).await.synced().await?;
        }
    }
    Ok(())
}

/// Whoever needs a voted block needs the later ones too. So those are fetched, also while the backfill is
/// not allowed.
async fn fetch_above(shared: &Arc<Shared>) -> io::Result<()> {
    if let Some(&lowest) = shared.blocking(|it| it.voted.heights()).await?.first()
        && !*shared.may_backfill.borrow()
    {
        let _ = fill(shared, lowest..=u64::MAX, BACKGROUND).await;
    }
    Ok(())
}

fn forget_archived(shared: &Shared) -> io::Result<()> {
    let heights = Vec::from_iter(shared.voted.heights()?.range(..=shared.height()).copied());
    for heights in heights.chunks(WRITES) {
        let (mut settled, mut records) = (BTreeSet::new(), Vec::new());
        for &height in heights {
            match shared.read_record(height) {
                Ok(record) => records.push(record),
                Err(Absent::Dropped) => {}
                Err(_) => continue,
            }
            settled.insert(height);
        }
        // A block is of no use after a restart without the handovers up to it.
        if !records.is_empty() {
            shared.save_handovers()?;
        }
        // A block that can be read may be only in memory, or not yet synced.
        shared.archive.put(&records)?.sync()?;
        shared.voted.forget(&settled)?;
    }
    Ok(())
}
