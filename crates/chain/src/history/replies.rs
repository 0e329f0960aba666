//! Checks the old blocks that a peer has sent, and keeps them.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::Digest;
use kestrel_net::Peer;

use super::sources::{Mode, note_poor};
use crate::{
    error::{Absent, Fault},
    record::Record,
    shared::Shared,
};

/// Checks the reply of `peer`, which should begin with the block `expected`.
pub(super) async fn check(
    shared: &Arc<Shared>,
    peer: &Peer,
    encoded: Vec<Bytes>,
    expected: Digest,
    mode: Mode,
) -> Result<Vec<Record>, Fault> {
    let records = mode.run(shared, move |shared| shared.take_ancestors(&encoded, expected)).await;
    if let Some(lie) = records.as_ref().err().filter(|fault| fault.is_lie()) {
        shared.distrust(peer, lie);
        note_poor(shared, peer);
    }
    records
}

/// Writes final blocks. They are noted only then, so a cancelled fetch hides no gap.
pub(super) async fn keep(shared: &Arc<Shared>, records: Vec<Record>) -> Result<(), Absent> {
    if !shared.save(records.clone()).await.written().await {
        return Err(Absent::NotYet);
    }
    let note = move |shared: &Shared| records.iter().try_for_each(|it| shared.note_final(it));
    shared.blocking(note).await.or(Err(Absent::NotYet))
}
