//! Deletes this node's oldest files of blocks while they exceed the bound.
//!
//! A file goes only right after two independent places have each given back every block of it, verified. No listing,
//! claim or earlier reading counts, and nothing is noted on disk, so a kill at any point only has it read again.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use kestrel_gates::{
    ReadBack,
    copies::{Set, without},
};
use kestrel_net::{Lane, Peer};
use tokio::time::{Instant, sleep};

use super::{
    object::{self, Reach},
    watch,
};
use crate::{
    archive::{Heights, set_of},
    demand,
    framing::decode_list,
    history::claim,
    offsite::{Remote, keeper::Keeper, pack, twice},
    params::{ARCHIVE_ROUND, CALL_TIMEOUT, RETRY_PAUSE},
    shared::Shared,
    wire::{BLOCKS, MAX_BLOCKS, Span},
};

/// A file that was read in vain rests twice as long each time, up to this.
const LONGEST_REST: Duration = Duration::from_mins(30);
/// A keeper that is busy gives nothing, and is asked so many times in a row.
const TRIES: usize = 8;

pub(super) async fn run(shared: Arc<Shared>) {
    let mut rests = HashMap::new();
    while let Some(bound) = shared.offsite.bound() {
        let began = Instant::now();
        let files = shared.blocking(|it| it.archive.blocks.sizes()).await;
        // An idle chain can have a hundred thousand files within the bound.
        let pause = (began.elapsed() * 20).clamp(ARCHIVE_ROUND, 30 * ARCHIVE_ROUND);
        round(&shared, files, bound, &mut rests).await;
        sleep(pause).await;
        shared.offsite.pruned.send_replace(false);
    }
}

async fn round(
    shared: &Arc<Shared>,
    files: Vec<(Heights, u64)>,
    bound: u64,
    rests: &mut HashMap<Heights, (Instant, Duration)>,
) {
    let offsite = &shared.offsite;
    let mut bytes: u64 = files.iter().map(|it| it.1).sum();
    offsite.bytes.store(bytes, Relaxed);
    let mut stuck = None;
    for (file, size) in files {
        if bytes <= bound || !may_go(shared, &file) {
            break;
        }
        let heights = *file.start().max(&1)..=*file.end();
        let (rest, all) = (rests.get(&heights).copied(), heights.clone());
        let is_due = rest.is_none_or(|(since, pause)| since.elapsed() >= pause);
        let Some(safe) = (if is_due { read_back(shared, all.clone()).await } else { None }) else {
            stuck.get_or_insert(heights);
            continue;
        };
        let delete = move |it: &Shared| {
            let gaps = Set::from_iter(it.archive.blocks.gaps(all.clone()));
            let lost = &gaps & &it.copies.declared_lost.lock();
            safe.leaves_to_keep(without(set_of(all), &lost)).is_empty() && may_go(it, &file) && {
                it.copies.hand_over(safe);
                it.archive.drop_file(file)
            }
        };
        if shared.blocking(delete).await {
            tracing::debug!(?heights, "deleted blocks that two places hold");
            rests.remove(&heights);
            offsite.pruned.send_replace(true);
            bytes -= size;
            offsite.bytes.store(bytes, Relaxed);
        } else {
            let pause = rest.map_or(ARCHIVE_ROUND, |it| LONGEST_REST.min(it.1 * 2));
            rests.insert(heights.clone(), (Instant::now(), pause));
            stuck.get_or_insert(heights);
        }
    }
    let stuck = stuck.filter(|_| bytes > bound);
    if !offsite.is_stuck.swap(stuck.is_some(), Relaxed)
        && let Some(heights) = stuck
    {
        tracing::warn!(
            ?heights,
            "the history exceeds its bound until two independent archives or keepers hold these"
        );
    }
}

/// Neither the newest blocks go, nor those that a piece of the state needs, nor evidence.
fn may_go(shared: &Shared, file: &Heights) -> bool {
    shared.old_heights().contains(file.end())
        && *file.end() < shared.needed_from.load(Relaxed)
        && !shared.conflict.initialized()
}

/// Those of `heights` that two independent places give back now. `None` if too few are in reach to try.
pub(super) async fn read_back(shared: &Arc<Shared>, heights: Heights) -> Option<ReadBack> {
    let working = shared.offsite.remotes().iter().filter(|it| it.is_marked() && !it.is_failing());
    let (working, all) = (Vec::from_iter(working.map(|it| &**it)), set_of(heights.clone()));
    let (mut named, began) = (shared.offsite.keepers(), Instant::now());
    named.retain(|_, it| it.blocks.overlaps(&heights));
    let archives = Vec::from_iter(working.iter().map(|it| (*it, all.clone())));
    if twice(&archives, &Vec::from_iter(named.values().cloned())).is_empty() {
        return None;
    }
    let read = async |remote: &Remote| {
        let mut held = Set::new();
        for part in pack::covering(heights.clone()) {
            let found = object::ensure(shared, remote, *part.start(), Reach::Whole).await;
            let warn = |error: &_| tracing::warn!(%error, "cannot read back {}", remote.place);
            held.extend(found.inspect_err(warn).ok()?.held);
        }
        // A client's request reads in another way, and a copy that none can be served from is not enough.
        let last = *held.last()?.end();
        demand::is_served(shared, remote, last).await.then_some(held)
    };
    let held = join_all(working.iter().map(|it| read(it))).await;
    let mut archives =
        Vec::from_iter(working.into_iter().zip(held).filter_map(|(it, held)| Some((it, held?))));
    let mut keepers = Vec::new();
    for peer in named.keys() {
        if !without(all.clone(), &twice(&archives, &keepers)).is_empty() {
            keepers.extend(from_keeper(shared, peer, heights.clone()).await);
        }
    }
    // Last, since a name may have come to stand for another place meanwhile.
    let mut looks = join_all(archives.iter().map(|it| watch::look(shared, it.0))).await.into_iter();
    archives.retain(|(remote, _)| {
        let is_there = looks.next().is_some_and(|it| matches!(it, Ok(true)));
        is_there && remote.known.lock().marked.is_some_and(|at| at < began)
    });
    Some(ReadBack::new(began, twice(&archives, &keepers)))
}

/// What a keeper gives of `heights`, and afterwards says is on its own disk for good. It may serve an archive's blocks too.
async fn from_keeper(shared: &Arc<Shared>, peer: &Peer, heights: Heights) -> Option<Keeper> {
    let Keeper { key, blocks: claimed, .. } = claim::of_a_keeper(shared, peer).await?;
    let mut given = Set::new();
    for range in &claimed & &set_of(heights) {
        let (mut span, mut tries) = (Span::from(range), 0);
        while span.top >= span.bottom {
            let call =
                shared.network.call_within(peer, BLOCKS, Lane::Bulk, span.encode(), CALL_TIMEOUT);
            let reply = decode_list(call.await.ok()?, MAX_BLOCKS).unwrap_or_default();
            tries = if reply.is_empty() { tries + 1 } else { 0 };
            if tries > 0 {
                (tries < TRIES).then_some(())?;
                sleep(RETRY_PAUSE).await;
            }
            let this = shared.clone();
            let check = move || {
                let sound = span.heights().rev().zip(reply).map(|(height, bytes)| {
                    let (own, theirs) = object::both(&this, height, Some(bytes));
                    theirs
                        .filter(|it| object::is_as_good(it, own.as_ref()))
                        .map(|_| height..=height)
                });
                sound.collect::<Option<Vec<_>>>()
            };
            let sound = shared.backfill.run(check).await?;
            span.top -= sound.len() as u64;
            given.extend(sound);
        }
    }
    let keeper = claim::of_a_keeper(shared, peer).await.filter(|it| it.key == key)?;
    Some(Keeper { blocks: &given & &keeper.blocks, ..keeper })
}
