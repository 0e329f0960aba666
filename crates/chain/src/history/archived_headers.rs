//! Reads headers from the blocks in archives, for when no node has them any more.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_ledger::{Digest, Header};
use tokio::time::timeout;

use crate::{
    archive::Heights,
    offsite::{
        Remote,
        pack::{self, Object},
    },
    params::DEMAND_PATIENCE,
    record::Record,
    shared::Shared,
};

/// The first read of an object takes so much, which is all of an idle chain's.
const FIRST_BYTES: usize = 64 << 10;
const AT_ONCE: usize = 4;

/// Those of `heights` that lead down from the top, whose block is `expected`.
pub(super) async fn read(
    shared: &Arc<Shared>,
    heights: Heights,
    mut expected: Digest,
) -> Vec<Header> {
    let (mut found, mut near) = (Vec::new(), Vec::<Header>::new());
    for height in heights.rev() {
        let named = |near: &[Header]| near.iter().find(|it| it.digest() == expected).cloned();
        let mut header = named(&near);
        for remote in shared.offsite.sources_of(height).into_iter().filter(|it| !it.is_failing()) {
            for object in remote.objects_with(height) {
                if header.is_none() {
                    let read = timeout(DEMAND_PATIENCE, headers_in(shared, &remote, object));
                    near = read.await.ok().flatten().unwrap_or_default();
                    header = named(&near);
                }
            }
        }
        let Some(header) = header else { break };
        expected = header.parent;
        found.push(header);
    }
    found
}

/// None of them is verified.
async fn headers_in(shared: &Shared, remote: &Remote, object: Object) -> Option<Vec<Header>> {
    let name = &object.name(shared.genesis.chain_id());
    let get = async |part| Some(remote.place.get(name, Some(part)).await.ok()??.0);
    let start: Bytes = get(0..FIRST_BYTES).await?;
    let header = async |height| {
        let place = pack::place_of(height, &start)?;
        let part = place.start..place.end.min(place.start + Record::MAX_START);
        match start.get(part.clone()) {
            Some(bytes) => Record::header_in(bytes),
            None => Record::header_in(&get(part).await?),
        }
    };
    let reads = Vec::from_iter(pack::around(object.last()).map(&header));
    let headers: Vec<_> = stream::iter(reads).buffer_unordered(AT_ONCE).collect().await;
    Some(headers.into_iter().flatten().collect())
}
