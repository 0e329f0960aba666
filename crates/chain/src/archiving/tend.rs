//! Keeps one archive whole: writes what it lacks, and notices what has changed or vanished.
//!
//! Every node does this, and none is in charge. An object is only ever replaced by one that has all its heights,
//! verified, so two writers cannot harm each other. What is not of this history is first put aside, in the archive.

use std::{collections::BTreeMap, io, os::unix::fs::MetadataExt, sync::Arc};

use bytes::Bytes;
use kestrel_gates::copies::{Set, without};
use rand::seq::{IteratorRandom, SliceRandom};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use crate::{
    archive::{Heights, set_of},
    demanded::Asker,
    history::shortcut,
    offsite::{Known, Remote, pack, place::Site},
    params::{ARCHIVE_AUDIT, ARCHIVE_LAG, ARCHIVE_ROUND, MAX_REST},
    record::Record,
    shared::Shared,
};

pub(super) async fn run(shared: Arc<Shared>, remote: Arc<Remote>) {
    let _ = shared.tip.subscribe().wait_for(Option::is_some).await;
    // Nodes wait for different times, so that one writes and the others find it done.
    let (lag, mut audits) = (rand::random_range(ARCHIVE_LAG), (Instant::now(), rand::random()));
    loop {
        let round = round(&shared, &remote, lag, &mut audits).await;
        report(&remote, round.as_ref().err());
        if !matches!(round, Ok(true)) {
            sleep(ARCHIVE_ROUND).await;
        }
    }
}

fn report(remote: &Remote, failure: Option<&io::Error>) {
    let failure = failure.map(ToString::to_string);
    let before = std::mem::replace(&mut remote.known.lock().failure, failure.clone());
    match (before, failure) {
        (None, Some(error)) => tracing::warn!(error, "cannot use the archive {}", remote.place),
        (Some(_), None) => tracing::info!("the archive {} works again", remote.place),
        _ => {}
    }
}

/// True if it has written something, and there is more.
async fn round(
    shared: &Arc<Shared>,
    remote: &Remote,
    lag: u64,
    audits: &mut (Instant, u32),
) -> io::Result<bool> {
    // One that cannot be written is still a source.
    let (looked, groups) = (look(shared, remote).await, shared.height() / pack::GROUP + 1);
    if let Err(error) = &looked {
        report(remote, Some(error));
    }
    if !remote.known.lock().is_listed {
        for group in (0..groups).rev() {
            list(shared, remote, group).await?;
        }
        remote.known.lock().is_listed = true;
    }
    looked?;
    if audits.0.elapsed() >= ARCHIVE_AUDIT {
        *audits = (Instant::now(), audits.1.wrapping_add(1));
        // Every other time the newest, which other nodes add to.
        let group =
            if audits.1.is_multiple_of(2) { groups - 1 } else { u64::from(audits.1 / 2) % groups };
        list(shared, remote, group).await?;
        let Known { listed, bad, .. } = remote.known.lock().clone();
        let doubted = (&listed & &bad).into_iter().choose(&mut rand::rng()).map(rand::random_range);
        let any = Some(rand::random_range(1..=shared.height())).filter(|it| listed.contains(it));
        for height in any.into_iter().chain(doubted) {
            ensure(shared, remote, pack::around(height)).await?;
        }
    }
    let (began, mut has_gained) = (Instant::now(), false);
    for heights in to_write(shared, remote, lag).await {
        if began.elapsed() > ARCHIVE_ROUND {
            return Ok(has_gained);
        }
        let before = remote.held();
        has_gained |= !without(ensure(shared, remote, heights).await?, &before).is_empty();
    }
    Ok(false)
}

/// Finds out whether it is still the place that this process has marked, and from which others it is apart.
pub(super) async fn look(shared: &Shared, remote: &Remote) -> io::Result<()> {
    let found = seek_marks(shared, remote).await;
    remote.known.lock().seen = found.is_ok().then(Instant::now);
    found
}

async fn seek_marks(shared: &Shared, remote: &Remote) -> io::Result<()> {
    let (place, site) = (&remote.place, remote.place.site().await?);
    let own = shared.offsite.setup.get().and_then(|it| it.own_device);
    // That is also what a folder looks like whose disk is not mounted.
    let system = own.and_then(|_| Some(std::fs::metadata("/").ok()?.dev()));
    let is_own = [own, system].into_iter().flatten().any(|it| site == Site::Device(it));
    let was_marked = remote.known.lock().marked.is_some();
    if was_marked && (is_own || !place.has(&remote.mark).await?) {
        *remote.known.lock() = Known::default();
        return Err(io::Error::other("it has been emptied, or is another place now"));
    }
    if is_own {
        return Err(io::Error::other("it is on this machine's own disk: mount another there"));
    }
    if !was_marked {
        place.put(&remote.mark, Bytes::new()).await?;
    }
    let (mut apart_from, mut twin) = (std::collections::BTreeSet::new(), None);
    for other in shared.offsite.remotes().iter().filter(|it| it.mark != remote.mark) {
        // It has a site once its mark is written.
        let Some(its_site) = other.known.lock().site.clone() else { continue };
        if its_site == site || place.has(&other.mark).await? {
            twin = Some(other.place.to_string());
        } else {
            apart_from.insert(other.mark.clone());
        }
    }
    let mut known = remote.known.lock();
    if let Some(twin) = twin.as_ref().filter(|_| known.twin.is_none()) {
        tracing::warn!(
            "the archives {place} and {twin} are one place, or on one disk or server, and count once"
        );
    }
    known.marked.get_or_insert_with(Instant::now);
    (known.site, known.apart_from, known.twin) = (Some(site), apart_from, twin);
    Ok(())
}

async fn list(shared: &Shared, remote: &Remote, group: u64) -> io::Result<()> {
    let all = set_of(group * pack::GROUP..=(group + 1) * pack::GROUP - 1);
    // What is written meanwhile may be missing from the answer.
    let before = &remote.known.lock().listed & &all;
    let names = remote.place.list(pack::folder(shared.genesis.chain_id(), group)).await?;
    let found = Set::from_iter(names.iter().filter_map(|it| pack::named(it, group)));
    let (vanished, mut known) = (without(before, &found), remote.known.lock());
    if let Some(heights) = vanished.first() {
        tracing::warn!(?heights, "blocks have vanished from the archive {}", remote.place);
    }
    known.listed = &without(known.listed.clone(), &vanished) | &found;
    Ok(())
}

/// Some of the objects that it lacks and this node has a source for. They are in random order, to share the work.
async fn to_write(shared: &Arc<Shared>, remote: &Remote, lag: u64) -> Vec<Heights> {
    const MOST: usize = 1024;
    let end = shared.height().saturating_sub(lag) / pack::HEIGHTS * pack::HEIGHTS;
    let mut sources = without(set_of(1..=end.saturating_sub(1)), &remote.held());
    let gaps = shared.blocking(move |it| it.archive.blocks.gaps(1..=end)).await;
    sources = without(sources, &without(Set::from_iter(gaps), &elsewhere(shared)));
    let mut packs = Vec::from_iter(sources.into_iter().flat_map(pack::covering).take(MOST));
    packs.dedup();
    packs.shuffle(&mut rand::rng());
    packs
}

/// What any archive or keeper is known to hold.
fn elsewhere(shared: &Shared) -> Set {
    let kept = Set::from_iter(shared.offsite.keepers().into_values().flat_map(|it| it.1));
    &kept | &shared.offsite.remotes().iter().flat_map(|it| it.held()).collect()
}

/// Reads the object of these `heights`, and writes it if it lacks a block or a certificate. Returns the heights
/// whose blocks the archive has just given, verified and as good as this node's.
pub(super) async fn ensure(
    shared: &Arc<Shared>,
    remote: &Remote,
    heights: Heights,
) -> io::Result<Set> {
    let (name, began) = (pack::name(shared.genesis.chain_id(), *heights.start()), Instant::now());
    let needed = without(set_of(heights.clone()), &shared.copies.declared_lost.lock());
    shortcut::prove(shared, heights.clone()).await;
    // Without the headers and the sets, a true object would look false.
    let is_proven = without(needed.clone(), &shared.links.lock().proven()).is_empty();
    if !is_proven || !shared.lineage().reaches_genesis() {
        return Ok(Set::new());
    }
    let read = async || {
        let found =
            remote.place.get(&name, None).await.inspect_err(|_| remote.doubt(heights.clone()));
        found.map(|it| it.map(|it| it.0)).map_err(|it| io::Error::other(format!("{name}: {it}")))
    };
    let note = |held: &Set, exists: bool| {
        let mut known = remote.known.lock();
        known.listed.extend(exists.then(|| heights.clone()));
        known.bad.insert(heights.clone());
        held.iter().for_each(|it| known.bad.remove(it.clone()));
    };
    let found = read().await?;
    let (this, object, all) = (shared.clone(), found.clone().unwrap_or_default(), heights.clone());
    let Compared { mut best, mut held, is_foreign } =
        shared.backfill.run(move || compare(&this, &object, all)).await;
    note(&held, found.is_some());
    let lacking =
        |best: &BTreeMap<_, _>| needed.iter().cloned().flatten().rfind(|it| !best.contains_key(it));
    while let Some(height) = lacking(&best).filter(|it| elsewhere(shared).contains(it))
        && let Ok(record) = shared.demand(height, Asker::Node).await
    {
        best.insert(height, record);
    }
    if lacking(&best).is_none() && best.keys().any(|it| !held.contains(it)) {
        if let Some(old) = found.filter(|_| is_foreign) {
            tracing::warn!("{name} in the archive {} is wrong, and is put aside", remote.place);
            let (old, hash) = shared.backfill.run(|| (old.clone(), { Sha256::digest(old) })).await;
            let hash = u128::from_be_bytes(hash.as_chunks().0[0]);
            remote.place.put(&format!("{name}.{hash:032x}.aside"), old).await?;
        }
        let all = Set::from_iter(best.keys().map(|it| *it..=*it));
        let object = shared.backfill.run(move || pack::encode(best.values())).await;
        remote.place.put(&name, object.clone()).await?;
        let back = read().await?;
        // If another node's has taken its place, the next round reads that.
        held =
            if shared.backfill.run(move || back == Some(object)).await { all } else { Set::new() };
        note(&held, true);
    }
    let share = shared.backfill.background().share();
    if share < 1.0 {
        sleep(MAX_REST.min(began.elapsed().mul_f64(1.0 / share - 1.0))).await;
    }
    Ok(held)
}

struct Compared {
    /// The better of the object's record and this node's, for each height.
    best: BTreeMap<u64, Record>,
    /// Where that is the object's.
    held: Set,
    /// Whether the object has anything but true records.
    is_foreign: bool,
}

/// Blocks on the disk.
fn compare(shared: &Shared, object: &Bytes, heights: Heights) -> Compared {
    let (mut best, mut held, mut true_ones) = (BTreeMap::new(), Set::new(), Vec::new());
    for height in heights {
        let (own, theirs) = both(shared, height, pack::record_in(object, height));
        true_ones.extend(theirs.clone());
        let theirs = theirs.filter(|it| is_as_good(it, own.as_ref()));
        held.extend(theirs.as_ref().map(|_| height..=height));
        best.extend(theirs.or(own).map(|it| (height, it)));
    }
    let is_whole = true_ones.len() as u64 == pack::HEIGHTS;
    Compared { best, held, is_foreign: !is_whole && pack::encode(true_ones.iter()) != object }
}

/// This node's record of `height`, and that in `bytes`, as far as each is true. Blocks on the disk.
pub(super) fn both(
    shared: &Shared,
    height: u64,
    bytes: Option<Bytes>,
) -> (Option<Record>, Option<Record>) {
    let header = shared.proven_header(height);
    let own = shared.read_if_left(height).ok().and_then(|it| Record::decode(it).ok());
    let own = own.filter(|it| Some(it.block.header()) == header.as_ref());
    let same = own.clone().filter(|it| Some(it.bytes()) == bytes.as_ref());
    (own, same.or_else(|| shared.verify_record(height, bytes?).ok()))
}

pub(super) fn is_as_good(record: &Record, own: Option<&Record>) -> bool {
    record.certificate.is_some() || own.is_none_or(|it| it.certificate.is_none())
}
