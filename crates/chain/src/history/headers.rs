//! Follows the hashes of parents down from the tip, and so proves old blocks and finds their headers.
//!
//! Each header is looked for in the files of headers, in this node's blocks, at its peers, in its backups, and in archives.
//! So this also makes those files for an archive that has none, and repairs them. Below a header that
//! nobody has, it begins again at a block that the newest set has certified, or at one that is pinned.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::{Digest, Header, Tip, Wire};

use super::{
    archived_headers,
    replies::keep,
    sources::{BACKGROUND, Mode, URGENT, download, note_poor, sources},
    survey,
};
use crate::{
    archive::{HEIGHTS, Heights, set_of},
    error::{Conflict, Fault},
    params::{MAX_LIES, URGENT_HEADERS},
    record::Record,
    shared::Shared,
    wire::{BLOCKS, HEADER_BYTES, HEADERS, MAX_BLOCKS, Span},
};

/// Proves and keeps every header from the tip down to `bottom`. False if some are not to be had.
pub(crate) async fn link_down_to(shared: &Arc<Shared>, bottom: u64, mode: Mode) -> bool {
    walk(shared, bottom, mode, true).await
}

/// The same for all heights, as far as this node's own disk leads.
pub(super) async fn link_without_peers(shared: &Arc<Shared>) {
    walk(shared, 1, BACKGROUND, false).await;
}

/// A node that has missed a change of the set cannot serve its own older blocks until it has the headers
/// between. So it fetches those at once, on duty or not. Clients wait for a short gap, so that goes the
/// way by which the tip came, and neither behind the fill nor on a connection that a partition has stalled.
pub(crate) async fn link_own_blocks(shared: Arc<Shared>) {
    let mut tips = shared.tip.subscribe();
    loop {
        let linked_to = *shared.linked_to.borrow();
        let set_of = |tip: &Option<Tip>| tip.as_ref().map(|it| it.next_set.digest());
        let changed = tips.wait_for(|tip| set_of(tip).is_some_and(|set| set != linked_to));
        let Some(set) = changed.await.ok().and_then(|tip| set_of(&tip)) else { return };
        let highest_unproven = |it: &Shared| {
            it.unproven(&(it.lowest_kept()..=u64::MAX)).into_iter().rev().find_map(|range| {
                it.archive.blocks.gaps(range.clone());
                it.archive.blocks.inventory().held(range).pop()
            })
        };
        if let Some(held) = shared.blocking(highest_unproven).await {
            let is_short = shared.height().saturating_sub(*held.end()) <= URGENT_HEADERS;
            // If this fails, the backfill tries again.
            link_down_to(&shared, *held.end(), if is_short { URGENT } else { BACKGROUND }).await;
        }
        shared.linked_to.send_replace(set);
    }
}

/// The digest of the final block at `height`, for which the headers above it are fetched if need be.
pub(crate) async fn digest_of(shared: &Arc<Shared>, height: u64, mode: Mode) -> Option<Digest> {
    let known = || shared.blocking(move |it| it.digest_at(height));
    if let Some(digest) = known().await {
        return Some(digest);
    }
    link_down_to(shared, height, mode).await;
    known().await
}

async fn walk(shared: &Arc<Shared>, bottom: u64, mode: Mode, with_peers: bool) -> bool {
    let (mut top, mut is_whole) = (shared.height(), true);
    while let Some(gap) = shared.blocking(move |it| newest_gap(it, bottom.max(1)..=top)).await {
        let (low, high) = gap.clone().into_inner();
        // One file at a time, so that a long walk gives way to votes and may be cancelled.
        let part = low.max(high - high % HEIGHTS)..=high;
        let mut lowest = None;
        if let Some(digest) = shared.blocking(move |it| it.digest_at(high)).await {
            let own = part.clone();
            lowest = mode.run(shared, move |it| link_own(it, own, digest)).await;
            if lowest.is_none() && with_peers && !shared.conflict.initialized() {
                lowest = link_from_peers(shared, part.clone().into(), digest, mode).await;
                if lowest.is_none() {
                    let part = part.clone();
                    lowest = mode.run(shared, move |it| link_backed_up(it, part, digest)).await;
                }
                // An archive may hang, so nobody who waits asks one.
                if lowest.is_none() && mode.is_background() {
                    lowest = link_archived(shared, part, digest, mode).await;
                }
            }
        }
        is_whole &= lowest.is_some();
        top = match lowest {
            Some(lowest) => lowest - 1,
            None => begin_again(shared, gap, mode, with_peers).await.unwrap_or(low - 1),
        };
    }
    is_whole
}

/// The highest range `within` whose headers are not proven, or not on the disk.
fn newest_gap(shared: &Shared, within: Heights) -> Option<Heights> {
    let (proven, mut gaps) = (shared.links.lock().proven(), set_of(within.clone()));
    proven.into_iter().for_each(|range| gaps.remove(range));
    let above = gaps.last().map_or(*within.start(), |gap| gap.end() + 1)..=*within.end();
    gaps.extend(shared.archive.headers.gaps(above));
    gaps.last().cloned()
}

/// Proves what this node's disk has of `heights`, from the top, whose block is `expected`. Returns the
/// lowest height that it has reached. Blocks on the disk.
pub(crate) fn link_own(shared: &Shared, heights: Heights, mut expected: Digest) -> Option<u64> {
    let mut filed = shared.archive.headers.read_down(heights.clone()).fuse();
    let (mut headers, mut new) = (Vec::new(), Vec::new());
    for height in heights.rev() {
        let is_expected = |header: &Header| header.digest() == expected;
        let next = filed.next().and_then(|bytes| Header::from_bytes(&bytes).ok());
        let mut header = next.or_else(|| shared.archive.header(height)).filter(is_expected);
        if header.is_none() {
            header = header_of_own_block(shared, height, expected);
            new.extend(header.clone());
        }
        let Some(header) = header else {
            // An operator's pin may be a slip of the hand, so it exposes nothing.
            if shared.links.lock().pinned(height) != Some(expected) {
                shared.ensure_no_other_block(height, expected).ok()?;
            }
            break;
        };
        expected = header.parent;
        headers.push(header);
    }
    accept(shared, &headers, &new)
}

fn header_of_own_block(shared: &Shared, height: u64, digest: Digest) -> Option<Header> {
    let archived = shared.archive.header_in_block(height).filter(|it| it.digest() == digest);
    archived.or_else(|| {
        let held = shared.read_record(height).ok().map(|it| it.block);
        let block = held.filter(|it| it.digest() == digest);
        Some(block.or_else(|| shared.voted.find(height, digest))?.header().clone())
    })
}

/// Asks for the headers of `span`. A peer that cannot prove its old blocks has not filed theirs, so
/// those blocks are asked for next.
async fn link_from_peers(
    shared: &Arc<Shared>,
    span: Span,
    expected: Digest,
    mode: Mode,
) -> Option<u64> {
    let header: fn(&[u8]) -> _ = |bytes| Header::from_bytes(bytes).ok();
    for (service, decode) in [(HEADERS, header), (BLOCKS, Record::header_in)] {
        let mut liars = Vec::new();
        while liars.len() < MAX_LIES
            && let Some((peer, reply)) = download(shared, service, span, mode, &liars).await
        {
            let is_full = reply.iter().map(Bytes::len).sum::<usize>() >= HEADER_BYTES;
            let take = move |it: &Shared| take_reply(it, span, expected, &reply, decode);
            let taken = mode.run(shared, take).await;
            if !taken.as_ref().is_ok_and(|lowest| is_full || *lowest == Some(span.bottom)) {
                note_poor(shared, &peer);
            }
            match taken {
                Err(lie) if lie.is_lie() => shared.distrust(&peer, &lie),
                taken => return taken.ok()?,
            }
            liars.push(peer);
        }
    }
    None
}

/// Takes each header from whichever folder of backups has the one that is `expected`. Blocks on the disk.
fn link_backed_up(shared: &Shared, heights: Heights, expected: Digest) -> Option<u64> {
    let (archives, mut next) = (shared.backups.archives(), expected);
    let find = |height| {
        let filed = archives.iter().filter_map(|it| it.header(height));
        let in_blocks = archives.iter().filter_map(|it| it.header_in_block(height));
        let header = filed.chain(in_blocks).find(|it| it.digest() == next)?;
        next = header.parent;
        Some(Bytes::from(header.to_bytes()))
    };
    let found = Vec::from_iter(heights.clone().rev().map_while(find));
    take_reply(shared, heights.into(), expected, &found, |it| Header::from_bytes(it).ok()).ok()?
}

async fn link_archived(
    shared: &Arc<Shared>,
    heights: Heights,
    expected: Digest,
    mode: Mode,
) -> Option<u64> {
    let found = archived_headers::read(shared, heights.clone(), expected).await;
    let found = Vec::from_iter(found.iter().map(|it| Bytes::from(it.to_bytes())));
    let decode = |it: &[u8]| Header::from_bytes(it).ok();
    mode.run(shared, move |it| take_reply(it, heights.into(), expected, &found, decode))
        .await
        .ok()?
}

fn take_reply(
    shared: &Shared,
    span: Span,
    mut expected: Digest,
    reply: &[Bytes],
    decode: fn(&[u8]) -> Option<Header>,
) -> Result<Option<u64>, Fault> {
    let (gaps, mut headers) = (shared.archive.blocks.gaps(span.heights()), Vec::new());
    for (height, bytes) in span.heights().rev().zip(reply) {
        let header = decode(bytes).ok_or(Fault::Malformed)?;
        if (header.height, header.digest()) != (height, expected) {
            return Err(Fault::OffChain);
        }
        if !gaps.iter().any(|gap| gap.contains(&height)) {
            shared.ensure_no_other_block(height, expected)?;
        }
        expected = header.parent;
        headers.push(header);
    }
    Ok(accept(shared, &headers, &headers))
}

/// Notes true `headers`, highest first, once those that are `new` to the files are kept. Returns the
/// lowest height.
fn accept(shared: &Shared, headers: &[Header], new: &[Header]) -> Option<u64> {
    let written = shared.archive.keep_headers(new);
    written.inspect_err(|error| tracing::warn!(%error, "cannot write old headers")).ok()?;
    headers.iter().try_for_each(|header| shared.link(header, false)).ok()?;
    Some(headers.last()?.height)
}

/// For a `gap` whose highest header is not to be had: the highest height below that, from which the
/// hashes can be followed again.
async fn begin_again(
    shared: &Arc<Shared>,
    gap: Heights,
    mode: Mode,
    with_peers: bool,
) -> Option<u64> {
    let (low, high) = gap.into_inner();
    let in_office = shared.set_begins().max(low)..=high;
    let pin = shared.links.lock().highest_pin_below(high).filter(|height| *height >= low);
    let own = in_office.clone();
    let mut certified = shared.blocking(move |it| own_certified(it, own)).await;
    let above = certified.map_or(*in_office.start(), |height| height + 1)..=high;
    if with_peers && !above.is_empty() {
        certified = certified.max(offered_certified(shared, above, mode).await);
    }
    certified.map(|height| height - 1).max(pin)
}

/// Proves the highest block `within` the newest set's time that this node holds with a certificate.
fn own_certified(shared: &Shared, within: Heights) -> Option<u64> {
    let blocks = &shared.archive.blocks;
    blocks.gaps(within.clone());
    let held = blocks.inventory().held(within);
    let highest =
        held.into_iter().rev().find_map(|range| blocks.inventory().highest_certified(range));
    let block = shared.read_record(highest?).ok()?.block;
    let (height, lineage) = (block.height(), shared.lineage());
    // Its certificate was checked when it came, against the set that it names.
    if lineage.trust().set_for(shared.genesis.epochs().of(height))?.digest() != block.header().set {
        shared.halt(Conflict { height, held: block.digest(), other: None });
        return None;
    }
    shared.archive.keep_headers(std::slice::from_ref(block.header())).ok()?;
    shared.link(block.header(), true).ok().map(|()| height)
}

/// Fetches the highest block `within` that a peer offers and the newest set has certified. A peer whose
/// offer comes to nothing is passed over, so that a liar costs one try.
async fn offered_certified(shared: &Arc<Shared>, within: Heights, mode: Mode) -> Option<u64> {
    let offers = survey::ask_all(shared).await.by_peer;
    let mut tops = Vec::from_iter(offers.iter().filter_map(|(peer, offer)| {
        Some((*offer.served.overlapping(&within).next_back()?.end().min(within.end()), peer))
    }));
    tops.sort();
    for (top, peer) in tops.into_iter().rev() {
        let bottom = top.saturating_sub(MAX_BLOCKS as u64 - 1).max(*within.start());
        let others = sources(shared, mode, &[]).into_iter().filter(|it| it != peer);
        let (others, mut span) = (Vec::from_iter(others), Span { top, bottom });
        // The highest may have become final through a descendant.
        while span.top >= bottom
            && let Some((_, reply)) = download(shared, BLOCKS, span, mode, &others).await
        {
            span.top -= reply.len() as u64;
            let find = move |it: &Shared| reply.into_iter().find_map(|bytes| certified(it, bytes));
            if let Some(record) = mode.run(shared, find).await
                && let height = record.height()
                && (bottom..=top).contains(&height)
            {
                return keep(shared, vec![record]).await.ok().map(|()| height);
            }
        }
    }
    None
}

/// The record, if the newest set has certified it.
fn certified(shared: &Shared, record: Bytes) -> Option<Record> {
    let (record, lineage) = (Record::decode(record).ok()?, shared.lineage());
    let signers =
        lineage.trust().verify_header(record.block.header(), record.certificate.as_ref()?);
    (signers.ok()? == lineage.latest()).then_some(record)
}
