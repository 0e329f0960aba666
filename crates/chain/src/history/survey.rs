//! Asks the peers what they hold, for [`Offers`].
//!
//! The working set is always asked. While that leaves this node short of copies, it goes through all other
//! addresses that it can learn of, and keeps asking those that help.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::future::join_all;
use kestrel_gates::copies::{Count, Needs, Offers, without};
use kestrel_net::Peer;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{claim, evidence, held::held, kept, lacking, own};
use crate::{
    copies::reliance::Request,
    params::{
        BACKFILL_RETRY, FAR_FOLLOWERS, SEARCH_AGAIN, SEARCHED_AT_ONCE, SURVEY_PERIOD, SURVEY_TRIES,
    },
    shared::{Shared, address},
};

/// Keeps the offers fresh, and soon asks about a new gap.
pub(crate) async fn run(shared: Arc<Shared>) {
    tokio::join!(refresh(&shared), search(&shared));
}

async fn refresh(shared: &Arc<Shared>) {
    let is_awaited = || {
        let lacking = lacking(shared, &kept(shared));
        lacking.is_some_and(|lacking| !shared.copies.offers.lock().knows_of(&lacking))
            || awaits_claims(shared)
    };
    let mut tries = 0;
    loop {
        // No node is current during a halt, and a gate must be able to learn of one.
        let is_current = timeout(BACKFILL_RETRY.start, shared.caught_up()).await.is_ok();
        if !is_current && !shared.copies.is_at_a_gate() {
            continue;
        }
        if shared.copies.wipe_since().is_some() {
            // A wipe must know all headers that go with it.
            shared.blocking(|it| it.archive.headers.gaps(1..=it.height())).await;
        }
        let (began, tip) = (Instant::now(), shared.height());
        join_all(whom_to_ask(shared).iter().map(|peer| ask_fully(shared, peer))).await;
        let mut validators = shared.peers().into_iter().filter(|it| it.validator && it.connected);
        if is_current {
            let mut offers = shared.copies.offers.lock();
            let have_answered = validators.all(|it| offers.by_peer.contains_key(&it.peer));
            tries = if have_answered { 0 } else { tries + 1 };
            if tries == 0 || tries >= SURVEY_TRIES {
                offers.known_to = Some(tip);
            }
        }
        sleep(BACKFILL_RETRY.start).await;
        while began.elapsed() < SURVEY_PERIOD && !is_awaited() {
            sleep(BACKFILL_RETRY.start).await;
        }
    }
}

/// Whether somebody waits for what all other validators say.
fn awaits_claims(shared: &Shared) -> bool {
    let wanted = evidence::wanted(shared);
    shared.copies.is_at_a_gate()
        || shared.copies.wipe_since().or(wanted.state).or(wanted.archive).is_some()
}

/// Asks a few further addresses at a time, and learns of more from each.
async fn search(shared: &Shared) {
    let mut asked = HashMap::<Peer, Instant>::new();
    loop {
        sleep(SURVEY_PERIOD).await;
        shared.caught_up().await;
        let offers = shared.copies.offers.lock().clone();
        if needs(shared, &offers.count(own::rule(shared))).is_empty() {
            continue;
        }
        let mut peers = shared.network.addresses();
        asked = peers.iter().filter_map(|peer| asked.remove_entry(peer)).collect();
        peers.retain(|peer| {
            let is_due = asked.get(peer).is_none_or(|at| at.elapsed() > SEARCH_AGAIN);
            is_due && !offers.by_peer.contains_key(peer) && !shared.is_distrusted(peer)
        });
        peers.sort_by_key(|peer| asked.get(peer).copied());
        peers.truncate(SEARCHED_AT_ONCE);
        asked.extend(peers.iter().map(|peer| (peer.clone(), Instant::now())));
        let visit = async |peer| {
            tokio::join!(shared.network.learn_from(peer), ask_fully(shared, peer));
        };
        join_all(peers.iter().map(visit)).await;
    }
}

fn needs(shared: &Shared, count: &Count<Peer>) -> Needs {
    count.needs(&own::holdings(shared), shared.copies.has_state() == Some(false))
}

/// The working set and those beyond it that help, or at a gate all validators. Forgets the others.
fn whom_to_ask(shared: &Shared) -> HashSet<Peer> {
    let near = shared.peers().into_iter().filter(|info| info.connected || info.validator);
    let mut peers = HashSet::from_iter(near.map(|info| info.peer));
    peers.extend(shared.copies.keepers.lock().iter().cloned());
    if awaits_claims(shared) {
        let lineage = shared.lineage();
        let others = lineage.latest().iter().filter(|it| it.mesh_key != shared.key.mesh_key());
        peers.extend(others.filter_map(address));
    }
    let offers = shared.copies.offers.lock().clone();
    let mut count = offers.count(own::rule(shared));
    count.claims.retain(|(peer, _)| peers.contains(*peer));
    let needs = needs(shared, &count);
    let far = offers.by_peer.iter().filter(|(peer, offer)| {
        !peers.contains(*peer) && !shared.is_distrusted(peer) && needs.is_helped_by(offer)
    });
    let (validators, mut followers): (Vec<_>, Vec<_>) =
        far.partition(|(peer, _)| shared.network.is_validator_address(peer));
    // Those with the oldest blocks stay. Among equals chance decides, so that liars cannot hold every place.
    followers.shuffle(&mut rand::rng());
    followers.sort_by_key(|(_, offer)| offer.served.first().map_or(u64::MAX, |it| *it.start()));
    followers.truncate(FAR_FOLLOWERS);
    peers.extend(validators.into_iter().chain(followers).map(|(peer, _)| peer.clone()));
    let is_new = |peer: &Peer| !offers.by_peer.contains_key(peer);
    shared.copies.offers.lock().by_peer.retain(|peer, _| peers.contains(peer) || is_new(peer));
    peers
}

/// Asks at once which blocks the peers serve.
pub(super) async fn ask_all(shared: &Shared) -> Offers<Peer> {
    join_all(whom_to_ask(shared).iter().map(|peer| ask_what_is_served(shared, peer))).await;
    shared.copies.offers.lock().clone()
}

async fn ask_fully(shared: &Shared, peer: &Peer) {
    let (offers, since) = (&shared.copies.offers, shared.copies.wipe_since());
    let last = offers.lock().by_peer.get(peer).and_then(|offer| offer.claim.clone());
    let relied_on = evidence::wanted(shared);
    let wanted = last.map_or_else(Default::default, |it| {
        let for_a_wipe = since.filter(|_| it.is_validator || it.is_named);
        let for_a_lack =
            relied_on.archive.filter(|_| it.is_validator || relied_on.counts_followers);
        Request {
            state: it.is_validator
                && it.has_state
                && it.state_read.is_due(since.max(relied_on.state)),
            archive: it.archive_read.is_due(for_a_wipe.max(for_a_lack)),
        }
    });
    let ((), claim) =
        tokio::join!(ask_what_is_served(shared, peer), claim::ask(shared, peer, wanted));
    if let Some(offer) = offers.lock().by_peer.get_mut(peer) {
        offer.claim = claim.or(offer.claim.take());
    }
}

/// A member of the working set that gives no answer keeps its last one.
async fn ask_what_is_served(shared: &Shared, peer: &Peer) {
    let offers = &shared.copies.offers;
    let Some(served) = held(shared, peer, shared.lowest_kept()..=shared.height()).await else {
        if !shared.peers().iter().any(|it| it.connected && it.peer == *peer) {
            offers.lock().by_peer.remove(peer);
        }
        return;
    };
    let helps = &served & &lacking(shared, &kept(shared)).unwrap_or_default();
    let mut offers = offers.lock();
    if !helps.is_empty() && !without(helps, &offers.all()).is_empty() {
        shared.gaps.notify_one();
    }
    offers.by_peer.entry(peer.clone()).or_default().served = served;
}
