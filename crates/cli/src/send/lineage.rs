//! Which block the chain has at an old height. A block's own certificate cannot tell, since an abandoned
//! block keeps that. So headers, which outlast their blocks, are followed down from a current one.

use std::time::Duration;

use futures::{FutureExt, future::select_ok};
use kestrel_client::{Client, Error, Headers, Verified, VerifyError};
use kestrel_ledger::Digest;
use tokio::time::{Instant, sleep};

/// Further down, a node that has the current header is believed if it agrees with what is saved.
const LONGEST_PROOF: u64 = 8 * Headers::PAGE;
const PAUSE: Duration = Duration::from_millis(250);

/// Whether `head` descends from the block `wanted`, by the first of the `nodes` that can show it.
/// Each is asked again until it has brought nothing new for so long.
pub async fn leads_to(
    nodes: &[Client],
    head: &Verified,
    wanted: (u64, Digest),
    patience: Duration,
) -> Result<bool, Error> {
    let walk = async |node| {
        let (mut known, mut advanced) = ((head.height, head.block), Instant::now());
        while known.0 > wanted.0 {
            match descend(node, known, wanted).await {
                Ok(lower) => (known, advanced) = (lower, Instant::now()),
                Err(error) if error.is_retryable() && advanced.elapsed() < patience => {
                    sleep(PAUSE).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(known == wanted)
    };
    Ok(select_ok(nodes.iter().map(|node| walk(node).boxed_local())).await?.0)
}

/// The lowest block that one page of headers links to the `known` one.
async fn descend(
    node: &Client,
    known: (u64, Digest),
    wanted: (u64, Digest),
) -> Result<(u64, Digest), Error> {
    let (mut headers, mut lowest) = (node.headers(known.0, wanted.0 + 1).await?.into_iter(), known);
    for height in Headers::page(known.0, wanted.0 + 1).rev() {
        let header = headers.next().filter(|header| header.digest() == lowest.1);
        lowest = (height - 1, header.ok_or(VerifyError::Unlinked)?.parent);
    }
    if lowest.0 - wanted.0 > LONGEST_PROOF
        && node.headers(wanted.0, wanted.0).await?.iter().any(|it| it.digest() == wanted.1)
    {
        return Ok(wanted);
    }
    Ok(lowest)
}
