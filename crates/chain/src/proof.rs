//! Shows a client that a block is final: its header, and those of its descendants up to a certificate.

use std::sync::Arc;

use kestrel_ledger::{FinalProof, MAX_PROOF_HEADERS};

use crate::{demanded::Asker, error::Absent, history::shortcut, shared::Shared};

pub(crate) async fn of(
    shared: &Arc<Shared>,
    height: u64,
    mut fetches: bool,
) -> Result<FinalProof, Absent> {
    let mut headers = Vec::new();
    for height in (height..=u64::MAX).take(MAX_PROOF_HEADERS) {
        shortcut::prove(shared, height..=height).await;
        let mut found = shared.record_to_prove(height).await;
        if found.is_err() && fetches {
            // One wait in vain is enough, as headers can stand in for the later blocks.
            found = shared.demand(height, Asker::Client).await.or(found);
            fetches = found.is_ok();
        }
        match found {
            Ok(record) => {
                headers.push(record.block.header().clone());
                if let Some(certificate) = record.certificate {
                    return Ok(FinalProof { headers, certificate });
                }
            }
            Err(absent) if headers.is_empty() => return Err(absent),
            Err(absent) => {
                headers
                    .push(shared.blocking(move |it| it.proven_header(height)).await.ok_or(absent)?);
            }
        }
    }
    Err(Absent::NotYet)
}
