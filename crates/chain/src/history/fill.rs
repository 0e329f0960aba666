//! Fetches missing blocks, newest first. Each must have the digest that a proven header gives it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use kestrel_gates::copies::{Set, without};
use kestrel_net::Peer;
use tokio::time::{Instant, sleep};

use super::{
    headers::{digest_of, link_down_to},
    replies::{check, keep},
    sources::{Mode, download, note_poor},
    survey,
};
use crate::{
    archive::{HEIGHTS, Heights, set_of},
    demanded::Asker,
    error::Absent,
    params::{HEDGE, LATE_BLOCKS, MAX_BARE, MAX_LIES, MAX_REQUESTS, MAX_REST, SHORT_FETCH_BYTES},
    record::Record,
    shared::Shared,
    wire::{BLOCK_BYTES, BLOCKS, MAX_BLOCKS, Span},
};

/// Fetches every block at `heights` that is missing and is to be kept, and proves those that are held. A
/// block that no peer gives does not hold up the older ones, but is an error in the end.
pub(crate) async fn fill(shared: &Arc<Shared>, heights: Heights, mode: Mode) -> Result<(), Absent> {
    let (bottom, top) = to_keep(shared, heights, mode).into_inner();
    if let Err(error) = mode.run(shared, move |it| it.archive.blocks.recover(bottom..=top)).await {
        tracing::warn!(%error, "cannot write damaged blocks again");
    }
    fill_from_backups(shared, bottom..=top, mode).await;
    let (mut wanted, mut offers) = (set_of(bottom..=top), None::<kestrel_gates::copies::Offers<_>>);
    loop {
        wanted = to_fetch(shared, wanted, mode);
        let Some(range) = wanted.last().cloned() else { break };
        let Some(gap) = shared.newest_gap(range.clone()).await else {
            wanted.remove(range);
            continue;
        };
        // A bounded node looks at its room again after each file.
        let lowest = shared.offsite.bound().map_or(0, |_| gap.end() - gap.end() % HEIGHTS);
        let gap = lowest.max(*gap.start())..=*gap.end();
        let outcome = fill_gap(shared, gap.clone(), mode).await;
        wanted.remove(outcome.err().unwrap_or(*gap.start())..=top);
        let Err(failed) = outcome else { continue };
        let offers = match &mut offers {
            Some(offers) => {
                // They offer what they do not give, and could do so for every height.
                offers.by_peer.retain(|_, offer| !offer.served.contains(&failed));
                offers
            }
            None if wanted.is_empty() => return Err(Absent::NotYet),
            None => {
                link_down_to(shared, bottom, mode).await;
                offers.insert(survey::ask_all(shared).await)
            }
        };
        wanted = &(&wanted & &offers.all()) & &shared.links.lock().proven();
    }
    if offers.is_some() {
        return Err(Absent::NotYet);
    }
    link_down_to(shared, bottom, mode).await;
    Ok(())
}

fn to_keep(shared: &Shared, heights: Heights, mode: Mode) -> Heights {
    let floor = if mode.goes_below_floor { shared.lowest_kept() } else { shared.floor() };
    floor.max(*heights.start())..=shared.height().min(*heights.end())
}

fn to_fetch(shared: &Shared, heights: Set, mode: Mode) -> Set {
    if mode.goes_below_floor { heights } else { without(heights, &shared.left_to_archives()) }
}

/// [`fill`], with the archives for what no peer gives. They may hang, so it is not for blocks that a vote waits for.
pub(crate) async fn fill_from_anywhere(
    shared: &Arc<Shared>,
    heights: Heights,
    mode: Mode,
) -> Result<(), Absent> {
    let Err(absent) = fill(shared, heights.clone(), mode).await else { return Ok(()) };
    let kept = to_keep(shared, heights, mode);
    let gaps = Set::from_iter(shared.blocking(|it| it.archive.blocks.gaps(kept)).await);
    let archived = || Set::from_iter(shared.offsite.remotes().iter().flat_map(|it| it.held()));
    for height in to_fetch(shared, &gaps & &archived(), mode).into_iter().flatten().rev() {
        match shared.fetch(height, false, Asker::Node).await {
            Some(record) => keep_within_room(shared, vec![record], mode).await?,
            None if !archived().contains(&height) => {}
            None => break,
        }
    }
    Err(absent)
}

/// Whatever fails here is left to the peers.
async fn fill_from_backups(shared: &Arc<Shared>, heights: Heights, mode: Mode) {
    for held in to_fetch(shared, shared.backups.held(heights), mode).into_iter().rev() {
        let gaps = mode.run(shared, |it| it.archive.blocks.gaps(held)).await;
        if let Some(lowest) = gaps.first() {
            link_down_to(shared, *lowest.start(), mode).await;
        }
        for height in gaps.into_iter().flatten().rev() {
            if let Some(record) = mode.run(shared, move |it| it.backed_up(height)).await {
                let _ = keep_within_room(shared, vec![record], mode).await;
            }
        }
    }
}

/// Waits until the disk can spare the room, unless the blocks are as new as those of a node that is just late.
async fn keep_within_room(
    shared: &Arc<Shared>,
    records: Vec<Record>,
    mode: Mode,
) -> Result<(), Absent> {
    if records.iter().all(|it| it.height() + LATE_BLOCKS < shared.height()) {
        let room = &shared.rooms[usize::from(mode.is_background())];
        room.available().await;
        room.spend(records.iter().map(|it| it.bytes().len() as u64).sum());
    }
    keep(shared, records).await
}

/// Fetches the blocks of a gap from the top. The error is the height at which that failed.
async fn fill_gap(shared: &Arc<Shared>, gap: Heights, mode: Mode) -> Result<(), u64> {
    let (bottom, mut unasked) = gap.into_inner();
    let mut expected = digest_of(shared, unasked, mode).await.ok_or(unasked)?;
    let ask = |span: Span, liars: Vec<Peer>| async move {
        let began = Instant::now();
        (span, download(shared, BLOCKS, span, mode, &liars).await, began.elapsed())
    };
    let mut pace = Pace::new(mode.requests, shared.usual_record_size());
    // `bare` counts the blocks in a row that have come without a certificate.
    let (mut downloads, mut bare) = (FuturesOrdered::new(), 0);
    let (mut liars, mut fetched) = (Vec::new(), 0);
    loop {
        let gives_way =
            mode.is_background() && fetched > SHORT_FETCH_BYTES && *shared.gives_way.borrow();
        if gives_way && downloads.is_empty() && unasked >= bottom {
            let _ = shared.gives_way.subscribe().wait_for(|gives_way| !gives_way).await;
            continue;
        }
        while unasked >= bottom && downloads.len() < pace.requests && !gives_way {
            let span =
                Span { top: unasked, bottom: unasked.saturating_sub(pace.blocks - 1).max(bottom) };
            downloads.push_back(ask(span, Vec::new()));
            unasked = span.bottom - 1;
        }
        let Some((mut rest, reply, took)) = downloads.next().await else { return Ok(()) };
        let (peer, encoded) = reply.filter(|_| liars.len() < MAX_LIES).ok_or(rest.top)?;
        let (count, bytes) = (encoded.len(), encoded.iter().map(Bytes::len).sum::<usize>());
        match check(shared, &peer, encoded, expected, mode).await {
            Ok(records) => {
                for record in &records {
                    bare = if record.certificate.is_some() { 0 } else { bare + 1 };
                    expected = record.block.header().parent;
                }
                keep_within_room(shared, records, mode).await.or(Err(rest.top))?;
                (rest.top, fetched) = (rest.top - count as u64, fetched + bytes);
                let is_short = rest.top >= rest.bottom && bytes < BLOCK_BYTES;
                if mode.is_background() && (bare > MAX_BARE || is_short) {
                    note_poor(shared, &peer);
                }
                let background = mode.is_background().then(|| shared.backfill.background());
                let pause =
                    pace.on_reply(bytes / count, took, background.map_or(1.0, |it| it.share()));
                if !pause.is_zero() {
                    sleep(pause).await;
                }
            }
            Err(fault) if fault.is_lie() => liars.push(peer),
            Err(_) => return Err(rest.top),
        }
        if rest.top < rest.bottom {
            liars.clear();
        } else {
            downloads.push_front(ask(rest, liars.clone()));
        }
    }
}

/// How much a fetch asks for at once. No I/O.
#[derive(Debug, PartialEq, Eq)]
struct Pace {
    requests: usize,
    /// In each request. That is as many as fill a reply.
    blocks: u64,
}

impl Pace {
    fn new(requests: usize, record_size: usize) -> Self {
        Self { requests, blocks: BLOCK_BYTES.div_ceil(record_size.max(1)).min(MAX_BLOCKS) as u64 }
    }

    /// Takes note of how long a reply `took`, and returns the pause before the next request. A slow reply
    /// shows a full link. Of its time the fetch takes only the `share` that the votes leave it.
    fn on_reply(&mut self, record_size: usize, took: Duration, share: f64) -> Duration {
        let wanted = if took < HEDGE { self.requests + 1 } else { self.requests / 2 };
        let most = (MAX_REQUESTS as f64 * share).ceil() as usize;
        *self = Self::new(wanted.clamp(1, most), record_size);
        MAX_REST.min(took.mul_f64(1.0 / share - 1.0) / self.requests as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_grows_on_a_fast_link_shrinks_on_a_full_one_and_rests_while_votes_are_late() {
        let (mut pace, quick) = (Pace::new(1, 500), HEDGE / 6);
        for _ in 0..20 {
            assert_eq!(pace.on_reply(500, quick, 1.0), Duration::ZERO);
        }
        assert_eq!(pace, Pace { requests: MAX_REQUESTS, blocks: MAX_BLOCKS as u64 });
        assert_eq!(pace.on_reply(2 << 20, HEDGE, 1.0), Duration::ZERO);
        assert_eq!(pace, Pace { requests: MAX_REQUESTS / 2, blocks: 1 });
        assert_eq!(pace.on_reply(2 << 20, quick, 1.0 / 16.0), quick * 15);
        assert_eq!(pace.requests, 1);
    }
}
