//! Finds out what one archive is and what it has: whether it answers, from which others it is apart, and its objects.
//!
//! It writes no block, so an archive that is full, or whose writes hang, is still known and read.

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_gates::copies::{Set, without};
use tokio::time::{Instant, sleep};

use crate::{
    archive::set_of,
    offsite::{
        Found, Known, Remote, Trouble,
        pack::{self, Object},
    },
    params::{ARCHIVE_AUDIT, ARCHIVE_ROUND},
    shared::Shared,
};

/// So many objects are opened in a round, and so many of them at once. A year's take 18 hours.
const OPENED_IN_A_ROUND: usize = 64;
const OPENED_AT_ONCE: usize = 4;

pub(super) async fn run(shared: Arc<Shared>, remote: Arc<Remote>) {
    let _ = shared.tip.subscribe().wait_for(Option::is_some).await;
    let mut audits = (Instant::now(), rand::random());
    loop {
        let round = round(&shared, &remote, &mut audits).await;
        remote.report(Trouble::Reading, round.as_ref().err());
        if round.is_err() || remote.known.lock().is_listed {
            sleep(ARCHIVE_ROUND).await;
        }
    }
}

async fn round(shared: &Shared, remote: &Remote, audits: &mut (Instant, u32)) -> io::Result<()> {
    look(shared, remote).await?;
    let (began, newest) = (Instant::now(), shared.height() / pack::GROUP);
    let unlisted = || without(Set::from_iter([0..=newest]), &remote.known.lock().groups);
    for group in unlisted().into_iter().flatten().rev() {
        if began.elapsed() > ARCHIVE_ROUND {
            return Ok(());
        }
        list(shared, remote, group).await?;
    }
    if audits.0.elapsed() >= ARCHIVE_AUDIT {
        *audits = (Instant::now(), audits.1.wrapping_add(1));
        // Every other time the newest, which other nodes add to.
        let turn = u64::from(audits.1 / 2) % (newest + 1);
        list(shared, remote, if audits.1.is_multiple_of(2) { newest } else { turn }).await?;
    }
    let unopened = remote.known.lock().listing.unopened().clone();
    let some = unopened.into_iter().flat_map(pack::covering).take(OPENED_IN_A_ROUND);
    let some = some.map(|it| Object::whole(*it.start())).collect();
    for (whole, present) in open(shared, remote, some, &BTreeSet::new()).await? {
        remote.known.lock().listing.note_table(whole, &present);
    }
    let is_listed = unlisted().is_empty();
    let mut known = remote.known.lock();
    (known.is_listed, known.answered) = (is_listed, Some(Instant::now()));
    Ok(())
}

/// Finds out whether it is still the place that this process has marked, and from which others it is apart. False if
/// it answers, but has no mark.
pub(super) async fn look(shared: &Shared, remote: &Remote) -> io::Result<bool> {
    let found = seek_marks(shared, remote).await;
    remote.known.lock().seen = matches!(found, Ok(true)).then(Instant::now);
    found
}

async fn seek_marks(shared: &Shared, remote: &Remote) -> io::Result<bool> {
    let (place, site) = (&remote.place, remote.place.site().await?);
    let is_own = shared.offsite.setup.get().is_some_and(|it| it.own.overlaps(&site));
    let was_marked = remote.known.lock().marked.is_some();
    let has_mark = place.has(&remote.mark).await?;
    if was_marked && (is_own || !has_mark) {
        *remote.known.lock() = Known::default();
        return Err(io::Error::other("it has been emptied, or is another place now"));
    }
    let own_disk = is_own.then_some("it is on this machine's own disk: mount another there");
    remote.report(Trouble::OwnDisk, own_disk);
    if is_own {
        return Ok(false);
    }
    if !was_marked {
        let written = place.put(&remote.mark, Bytes::new()).await;
        remote.report(Trouble::Marking, written.as_ref().err());
        if written.is_err() {
            return Ok(false);
        }
        // What was listed before may have been another place's.
        *remote.known.lock() = Known { marked: Some(Instant::now()), ..Known::default() };
    }
    let (mut apart_from, mut twins) = (BTreeSet::new(), Vec::new());
    for other in shared.offsite.remotes().iter().filter(|it| it.mark != remote.mark) {
        let (its_site, its_mark) = {
            let known = other.known.lock();
            (known.site.clone(), known.marked)
        };
        let Some((its_site, marked)) = its_site.zip(its_mark) else { continue };
        // A name can resolve to other addresses each time, so once is enough.
        let twin = (other.place.to_string(), marked);
        if remote.known.lock().twins.contains(&twin)
            || its_site.overlaps(&site)
            || place.has(&other.mark).await?
            || place.serves_bucket_of(&other.place, &other.mark).await
        {
            twins.push(twin);
        } else {
            apart_from.insert(other.mark.clone());
        }
    }
    let keepers = shared.offsite.keepers();
    let mut known = remote.known.lock();
    for (peer, keeper) in keepers.iter().filter(|it| it.1.site.overlaps(&site)) {
        if !known.beside.contains(&keeper.key) {
            tracing::warn!("the keeper {peer} is on the server of {place}, so they count once");
            known.beside.push(keeper.key);
        }
    }
    if let Some((twin, _)) = twins.first().filter(|_| known.twins.is_empty()) {
        tracing::warn!(
            "the archives {place} and {twin} are one place, or on one disk or server, and count once"
        );
    }
    (known.site, known.apart_from, known.twins) = (Some(site), apart_from, twins);
    Ok(true)
}

async fn list(shared: &Shared, remote: &Remote, group: u64) -> io::Result<()> {
    let within = group * pack::GROUP..=(group + 1) * pack::GROUP - 1;
    let Known { listing: before, marked, .. } = remote.known.lock().clone();
    let names = remote.place.list(pack::folder(shared.genesis.chain_id(), group)).await?;
    let found = BTreeSet::from_iter(names.iter().filter_map(|it| Object::named(it, group)));
    let flagged = names.iter().filter_map(|it| Object::named(it.strip_suffix(pack::FLAG)?, group));
    let (flagged, lost) = (flagged.collect(), shared.copies.declared_lost.lock().clone());
    let mut suspects = suspects(&found, &flagged, &lost);
    suspects.retain(|it| !before.has(*it) || before.unopened().contains(&it.last()));
    let tables = open(shared, remote, suspects, &flagged).await?;

    let mut known = remote.known.lock();
    if known.marked != marked {
        return Ok(());
    }
    if let Some(heights) = known.listing.renew(within, &before, &found).first() {
        tracing::warn!(?heights, "blocks have vanished from the archive {}", remote.place);
    }
    tables.iter().for_each(|(whole, present)| known.listing.note_table(*whole, present));
    known.groups.insert(group..=group);
    known.answered = Some(Instant::now());
    Ok(())
}

/// The objects that an earlier build is likely to have named as whole without the blocks that were declared `lost`. They
/// are opened before they count, and all others in time.
fn suspects(found: &BTreeSet<Object>, flagged: &BTreeSet<Object>, lost: &Set) -> Vec<Object> {
    let whole = || found.iter().copied().filter(|it| it.is_whole());
    let runs = Set::from_iter(whole().flat_map(|it| it.heights()));
    let edges = runs.iter().chain(lost.iter()).flat_map(|it| [*it.start(), *it.end()]);
    let edges = BTreeSet::from_iter(edges.map(Object::whole));
    whole().filter(|it| edges.contains(it) || flagged.contains(it)).collect()
}

/// Reads the table of each whole object, for the heights that it has. One that lacks any gets a flag beside it, unless
/// it is `flagged`, so that every node opens it first.
async fn open(
    shared: &Shared,
    remote: &Remote,
    objects: Vec<Object>,
    flagged: &BTreeSet<Object>,
) -> io::Result<Vec<(Object, Set)>> {
    let open = async |whole: Object| {
        let name = whole.name(shared.genesis.chain_id());
        let Found::Bytes(table, size) = remote.read(&name, Some(0..pack::TABLE)).await? else {
            return Ok((whole, Set::new()));
        };
        let is_present = |it: &u64| pack::place_of(*it, &table).is_some_and(|it| it.end <= size);
        let present = pack::around(whole.last()).filter(is_present);
        let present = Set::from_iter(present.flat_map(|it| set_of(it..=it)));
        if present != whole.heights() && !flagged.contains(&whole) && remote.is_marked() {
            let _ = remote.place.put(&(name + pack::FLAG), Bytes::new()).await;
        }
        Ok((whole, present))
    };
    let calls = Vec::from_iter(objects.into_iter().map(&open));
    stream::iter(calls).buffer_unordered(OPENED_AT_ONCE).try_collect().await
}
