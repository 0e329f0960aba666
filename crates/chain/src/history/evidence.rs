//! Keeps this node's [`Reliance`] up to date, and has others read what it awaits.

use std::sync::Arc;

use kestrel_gates::{Reliance, Unread};
use tokio::time::{Instant, sleep};

use super::own;
use crate::{
    copies::reliance::{Evidence, Request},
    params::{EVIDENCE_NOTED_EVERY, SURVEY_PERIOD},
    shared::Shared,
};

/// Since when the peers are to have read each part of their disks, if this node waits for that.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    pub(crate) state: Option<Instant>,
    pub(crate) archive: Option<Instant>,
    /// Whether followers' blocks count too.
    pub(crate) counts_followers: bool,
}

/// A small lack is fetched before any peer is asked, and what archives list is read from those.
pub(crate) fn wanted(shared: &Shared) -> Wanted {
    let archived = shared.archived();
    let evidence = shared.copies.evidence.lock();
    let Some(Evidence { reliance, fetches, .. }) = evidence.as_ref().filter(|it| it.is_asked_for())
    else {
        return Wanted::default();
    };
    let awaited = &reliance.awaited;
    let blocks = !archived.leaves_to_fetch(awaited.blocks.clone()).is_empty();
    let due = |is_awaited: bool, since: Instant| {
        (is_awaited && since.elapsed() >= SURVEY_PERIOD).then_some(since)
    };
    Wanted {
        state: due(awaited.state, reliance.state_since),
        archive: due(blocks || !awaited.headers.is_empty(), reliance.history_since),
        counts_followers: blocks && !fetches,
    }
}

/// Takes in all that has been lost, fetched or read since the last call. `None` while the node cannot tell.
pub(crate) fn review(shared: &Shared, has_state: Option<bool>) -> Option<Unread> {
    let (copies, rule) = (&shared.copies, own::rule(shared));
    // Held throughout, so that no older look at the disk is taken in after a newer one.
    let mut evidence = copies.evidence.lock();
    let evidence = evidence.as_mut()?;
    evidence.has_state = has_state.unwrap_or(evidence.has_state);
    shared.is_current().then_some(())?;
    let (reliance, own) = (&mut evidence.reliance, own::disk(shared, evidence.has_state)?);
    reliance.observe(&own, rule.now);
    reliance.count_peers(&copies.offers.lock(), rule, evidence.fetches);
    Some(reliance.unread(&own))
}

/// Notes the evidence, and reads what was copied to the disk while somebody waits for that.
pub(crate) async fn keep(shared: Arc<Shared>) {
    let copies = &shared.copies;
    let look = async {
        loop {
            review(&shared, copies.has_state().filter(|has_state| *has_state));
            if let Some(evidence) = copies.evidence.lock().as_ref().filter(|it| it.is_asked_for()) {
                let Reliance { copied, awaited, .. } = &evidence.reliance;
                let archive = copied.has_history() && awaited.has_history();
                copies.read_own_disk(Request { state: copied.state && awaited.state, archive });
            }
            shared.blocking(save).await;
            sleep(EVIDENCE_NOTED_EVERY).await;
        }
    };
    tokio::join!(look, shared.blocking(|it| it.archive.headers.gaps(1..=u64::MAX)));
}

/// Blocks on the disk, if there is news.
pub(crate) fn save(shared: &Shared) {
    let mut writer = shared.copies.note.lock();
    let reliance = shared.copies.evidence.lock().as_ref().map(|it| it.reliance.clone());
    if let Some((writer, reliance)) = writer.as_mut().zip(reliance) {
        writer.write(&shared.key, reliance);
    }
}
