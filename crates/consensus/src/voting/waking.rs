//! Ends a [rest](crate::pacing::rest) when the next views may fare better than the last.
//!
//! A new connection is such a sign, at both of its ends. A validator that has become able to vote
//! without losing its connections tells the others, by sending them its [heartbeat](super::liveness).
//! Nobody would notice that a congested network has cleared, so in a long halt each pings the others.
//! For the same reason one with a slow disk goes on syncing.

use std::{
    convert::Infallible,
    mem::replace,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use commonware_p2p::{Recipients, Sender};
use tokio::time::sleep;

use super::{liveness, outbox::Outbox};
use crate::{
    params::{FETCH_ENDS, SLOW_TICK},
    signing::inquirer::Ping,
    status::Status,
};

/// Says that this node can vote, and could not before. That matters only in a long halt.
pub(crate) fn wake_all(outbox: &Outbox) {
    let Some((roster, round)) = outbox.progress.current() else { return };
    let mut rests = outbox.rests();
    if let Some(me) = roster.me()
        && rests.next_rest(round).is_some()
    {
        rests.wake(&roster.voters()[me], Instant::now());
        let heartbeat = liveness::heartbeat(roster.epoch);
        outbox.votes.in_epoch(roster.epoch).send(Recipients::All, heartbeat, true);
    }
}

/// Watches the connections, the fetch of missed certificates, and what the node says of itself.
pub(crate) async fn watch(outbox: &Outbox, status: &Status) -> Infallible {
    let (mut known, mut was_hindered, mut was_fetching) = (Arc::default(), false, false);
    let mut connected = outbox.routes.connected.clone();
    loop {
        let peers = connected.borrow_and_update().clone();
        let before = replace(&mut known, peers.clone());
        let new =
            peers.iter().filter(|peer| !Arc::ptr_eq(&before, &peers) && !before.contains(peer));
        new.for_each(|peer| outbox.rests().wake(peer, Instant::now()));
        let is_hindered = status.hindered.load(Relaxed);
        if replace(&mut was_hindered, is_hindered) && !is_hindered {
            wake_all(outbox);
        }
        // That can take longer than the others stay awake for a new connection.
        let is_fetching =
            outbox.sent.lock().last_fetched.is_some_and(|at| at.elapsed() < FETCH_ENDS);
        if replace(&mut was_fetching, is_fetching) && !is_fetching {
            wake_all(outbox);
        }
        tokio::select! {
            Ok(()) = connected.changed() => {}
            () = sleep(SLOW_TICK) => {}
        }
    }
}

/// Tells the rule for a long halt whether a quorum answers within a block time, which is quick enough
/// for a view to succeed. Nothing is sent at other times, and nothing is ever written.
pub(crate) async fn watch_delays(outbox: &Outbox, ping: &Ping) -> Infallible {
    loop {
        sleep(outbox.timing.block).await;
        let Some((roster, round)) = outbox.progress.current() else { continue };
        if roster.me().is_none() || outbox.rests().next_rest(round).is_none() {
            continue;
        }
        let answered = ping.answers_within(outbox.timing.block).await;
        let others = roster.voters().iter().filter(|voter| answered.contains(voter)).count();
        let round = outbox.progress.current().map_or(round, |(_, now)| now);
        outbox.rests().pinged(round, others + 1 >= roster.set.quorum(), Instant::now());
    }
}
