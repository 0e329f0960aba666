//! Whom to ask for the next block. No I/O: time is an argument. A selection ends when the tip moves.
//!
//! One peer, the *feed*, sends each block as soon as it has it. Two announcers, drawn anew for each
//! block, announce only the header. An announcement is an offer: if the feed is late the block is
//! pulled from there, and a peer with a free slot becomes the new feed. Feeds that form a cycle or
//! too long a line are late by definition, so the tree of relays heals itself without anybody
//! knowing its shape. A node without a feed makes every peer an announcer.

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kestrel_net::{Peer, PeerInfo};
use tokio::time::Instant;

use crate::{
    params::{FEED_PATIENCE, HEDGE, RETRY_PAUSE, SILENCE, SLOT_PATIENCE, VALIDATOR_PATIENCE},
    wire::{Slot, Want},
};

/// A verified header above the tip.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub(crate) height: u64,
    pub(crate) slot: Slot,
    /// Whether its timestamp is about now.
    pub(crate) recent: bool,
}

#[derive(Clone, Copy)]
enum State {
    Watching,
    Feeding,
    Offered { offer: Offer, at: Instant },
    Pulling { since: Instant },
    Resting { until: Instant },
}

pub(crate) struct Selection {
    started: Instant,
    feed: Option<Peer>,
    peers: BTreeMap<Peer, State>,
    first_offer: Option<Instant>,
}

impl Selection {
    pub(crate) fn new(feed: Option<Peer>, now: Instant) -> Self {
        Self { started: now, feed, peers: BTreeMap::new(), first_offer: None }
    }

    /// The peer that holds a slot for us, as far as is known.
    pub(crate) fn feed(&self) -> Option<&Peer> {
        self.feed.as_ref()
    }

    /// Whether a decision is waiting on the clock, so that [`Self::plan`] should be called often.
    pub(crate) fn has_offers(&self) -> bool {
        self.first_offer.is_some()
    }

    /// The requests to send now. `peers` come in random order. While an overdue block comes from a
    /// peer that `keeps_pace` with the link, a second copy would only slow it.
    pub(crate) fn plan(
        &mut self,
        peers: &[PeerInfo],
        current: bool,
        now: Instant,
        keeps_pace: impl Fn(&Peer) -> bool,
    ) -> Vec<(Peer, Want)> {
        self.peers.retain(|_, state| !matches!(state, State::Resting { until } if *until <= now));
        let mut requests = Vec::new();
        if let Some(feed) = self.feed.clone().filter(|feed| !self.peers.contains_key(feed)) {
            self.peers.insert(feed.clone(), State::Feeding);
            requests.push((feed, Want::Feed));
        }
        for peer in self.announcers(peers, now) {
            self.peers.insert(peer.clone(), State::Watching);
            requests.push((peer, Want::Announcement));
        }
        let is_sending = |state: &State| matches!(state, State::Feeding | State::Pulling { .. });
        if let Some((peer, want)) = self.pull(peers, current, now)
            && !self.peers.iter().any(|(peer, state)| is_sending(state) && keeps_pace(peer))
        {
            self.peers.insert(peer.clone(), State::Pulling { since: now });
            requests.push((peer, want));
        }
        requests
    }

    fn announcers(&self, peers: &[PeerInfo], now: Instant) -> Vec<Peer> {
        let idle = peers.iter().filter(|info| !self.peers.contains_key(&info.peer));
        let late = self.first_offer.is_some_and(|at| now >= at + FEED_PATIENCE);
        if self.feed.is_none() || now >= self.started + SILENCE {
            return idle.map(|info| info.peer.clone()).collect();
        }
        // One validator has been asked, and in a crowd the others have no more room than it has.
        if late {
            return idle.filter(|info| !info.validator).map(|info| info.peer.clone()).collect();
        }
        let watching = |info: &PeerInfo| {
            matches!(self.peers.get(&info.peer), Some(State::Watching | State::Offered { .. }))
        };
        [true, false]
            .into_iter()
            .filter(|&kind| !peers.iter().any(|info| info.validator == kind && watching(info)))
            .filter_map(|kind| idle.clone().find(|info| info.validator == kind))
            .map(|info| info.peer.clone())
            .collect()
    }

    fn pull(&self, peers: &[PeerInfo], current: bool, now: Instant) -> Option<(Peer, Want)> {
        let waited = now - self.first_offer?;
        let busy =
            |state: &State| matches!(state, State::Pulling { since } if now < *since + HEDGE);
        if self.peers.values().any(busy) {
            return None;
        }
        let offers = self.peers.iter().filter_map(|(peer, state)| match *state {
            State::Offered { offer, at } => Some((peer, offer, at)),
            _ => None,
        });
        let highest = offers.clone().map(|(_, offer, _)| offer.height).max()?;
        let is_validator =
            |peer: &Peer| peers.iter().any(|info| info.peer == *peer && info.validator);
        let has_followers = peers.iter().any(|info| !info.validator);
        let patience = |peer: &Peer, offer: Offer| match (current, offer.slot) {
            (false, _) if offer.recent => Duration::ZERO,
            (false, _) => FEED_PATIENCE,
            (true, Slot::Full) if is_validator(peer) && has_followers => VALIDATOR_PATIENCE,
            (true, Slot::Full) => SLOT_PATIENCE,
            (true, _) if self.feed.is_some() => FEED_PATIENCE,
            (true, _) => Duration::ZERO,
        };
        let (peer, offer, _) = offers
            .filter(|&(peer, offer, _)| {
                offer.height + 1 >= highest && waited >= patience(peer, offer)
            })
            .max_by_key(|&(peer, offer, at)| {
                let full = offer.slot == Slot::Full;
                (offer.height, !full, full && !is_validator(peer), Reverse(at))
            })?;
        // Many may have been told of the same free slot, and only one of them is to get the block.
        let want = if current && offer.slot != Slot::Full { Want::Feed } else { Want::Blocks };
        Some((peer.clone(), want))
    }

    /// A peer showed a newer header, and sent no block.
    pub(crate) fn offered(&mut self, peer: Peer, offer: Offer, now: Instant) {
        self.feed.take_if(|feed| *feed == peer);
        self.first_offer.get_or_insert(now);
        self.peers.insert(peer, State::Offered { offer, at: now });
    }

    /// A peer had nothing new, or failed. It stays the feed only if it says so.
    pub(crate) fn brought_nothing(&mut self, peer: Peer, slot: Slot, now: Instant) {
        self.feed.take_if(|feed| *feed == peer && slot != Slot::Granted);
        self.peers.insert(peer, State::Resting { until: now + RETRY_PAUSE });
    }

    /// A peer's reply taught us validator sets but fell short of its head: ask it again at once.
    pub(crate) fn has_more(&mut self, peer: &Peer) {
        self.peers.remove(peer);
    }
}
