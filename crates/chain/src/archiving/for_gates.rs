//! Reads the archives back for the gates, by the rule by which a node deletes its own blocks.

use std::sync::Arc;

use kestrel_gates::{ReadBack, copies::Set};
use tokio::time::{Instant, sleep};

use super::prune::read_back;
use crate::{
    archive::{HEIGHTS, Heights, set_of},
    history::own,
    offsite::pack,
    params::ARCHIVE_ROUND,
    shared::Shared,
};

pub(super) async fn run(shared: Arc<Shared>) {
    tokio::join!(for_a_wipe(&shared), for_what_is_lacking(&shared));
}

async fn for_a_wipe(shared: &Arc<Shared>) {
    loop {
        sleep(ARCHIVE_ROUND).await;
        let Some(since) = shared.copies.wipe_since() else { continue };
        let Some(at_stake) = own::at_stake(shared) else { continue };
        let earlier = shared.offsite.read_back.lock().clone().and_then(|it| it.since(since));
        let mut safe = earlier.unwrap_or(ReadBack::new(Instant::now(), Set::new()));
        let end = shared.height() - shared.height() % pack::HEIGHTS;
        let in_objects = &at_stake.blocks & &set_of(1..=end.saturating_sub(1));
        for heights in by_file(safe.leaves_to_keep(in_objects)) {
            if shared.copies.wipe_since().is_some()
                && let Some(read) = read_back(shared, heights).await
            {
                safe.add(read);
                *shared.offsite.read_back.lock() = Some(safe.clone());
            }
        }
    }
}

/// A node is not durable without this, so it needs no asking. But the state has the first claim on the link.
async fn for_what_is_lacking(shared: &Arc<Shared>) {
    let copies = &shared.copies;
    let awaited = || {
        let evidence = copies.evidence.lock();
        let evidence = evidence.as_ref().filter(|it| it.has_state || it.is_asked_for());
        evidence.map(|it| it.reliance.awaited.blocks.clone()).unwrap_or_default()
    };
    loop {
        let (began, wanted) = (Instant::now(), shared.archived().among(&awaited()));
        for heights in by_file(wanted.heights().clone()) {
            if awaited().overlaps(&heights)
                && let Some(read) = read_back(shared, heights).await
                && let Some(evidence) = &mut *copies.evidence.lock()
            {
                evidence.reliance.count_archives(read);
            }
        }
        let was_in_vain = wanted.among(&awaited()) == wanted;
        sleep(ARCHIVE_ROUND.max(began.elapsed() * u32::from(was_in_vain))).await;
    }
}

/// The newest come first, since nodes still have those, and can mend them.
fn by_file(heights: Set) -> impl Iterator<Item = Heights> {
    heights.into_iter().rev().flat_map(|range| {
        let (first, last) = range.into_inner();
        let part = move |file| first.max(file * HEIGHTS)..=last.min((file + 1) * HEIGHTS - 1);
        (first / HEIGHTS..=last / HEIGHTS).rev().map(part)
    })
}
