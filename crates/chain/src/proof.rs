//! Shows a client that a block is final: its header, and those of its descendants up to a certificate.

use std::sync::Arc;

use kestrel_ledger::{FinalProof, Header, MAX_PROOF_HEADERS};

use crate::{error::Absent, shared::Shared};

pub(crate) async fn of(shared: &Arc<Shared>, height: u64) -> Result<FinalProof, Absent> {
    let mut headers = Vec::new();
    for height in (height..=u64::MAX).take(MAX_PROOF_HEADERS) {
        shared.ensure_undisputed(height)?;
        match shared.record(height).await {
            Ok(record) => {
                headers.push(record.block.header().clone());
                if let Some(certificate) = record.certificate {
                    return Ok(FinalProof { headers, certificate });
                }
            }
            Err(absent) => {
                let parent = headers.last().ok_or(absent)?;
                headers.push(salvage_child(shared, parent).await.ok_or(absent)?);
            }
        }
    }
    Err(Absent::NotYet)
}

/// The header after `parent`, if its damaged record still has it whole, and the block above names it.
async fn salvage_child(shared: &Arc<Shared>, parent: &Header) -> Option<Header> {
    let height = parent.height + 1;
    let digest = shared.record(height + 1).await.ok()?.block.header().parent;
    let child = shared.blocking(move |it| it.archive.salvage_header(height, digest)).await?;
    (child.parent == parent.digest()).then_some(child)
}
