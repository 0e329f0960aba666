//! Packs the engine's requests for certificates, and its replies, into few messages.
//!
//! A peer reads only so many messages a second, and a validator that returns to a long halt needs a
//! certificate for each view. So a node whose messages no longer fit its pace *offers* bundles. A peer that
//! knows them accepts, and each then sends the other one bundle at that pace. A bundle names an epoch that
//! never comes, so earlier releases drop the offer, and get single messages as before.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode, Encode};
use commonware_consensus::types::Epoch;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::{IoBuf, IoBufs};
use kestrel_limit::LeakyBucket;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    channel::{Inlet, Outlet},
    demux::{Demux, MAX_VOTE},
    fetching::is_request,
};
use crate::error::Error;

const NO_EPOCH: Epoch = Epoch::new(u64::MAX);
/// The requests in a bundle, and all its messages. The replies to several bundles may fall due together.
const REQUESTS: usize = 16;
const MESSAGES: usize = 4 * REQUESTS;
/// How often an offer is repeated. A peer that has sent no bundle for as long may run another build by now.
const REMEMBERED: Duration = Duration::from_secs(2);
/// The bundles of all peers together may bring a message this often, beyond the first of each.
const UNPACKING: Duration = Duration::from_micros(250);

/// The channel for certificates that were missed.
pub(crate) struct Bundles {
    pub outlet: Outlet,
    packer: Mutex<Packer>,
}

/// No I/O: time is an argument.
struct Packer {
    /// Between two messages to one peer, on average.
    spacing: Duration,
    peers: HashMap<PublicKey, Peer>,
    unpacked: LeakyBucket,
}

#[derive(Default)]
struct Peer {
    pace: LeakyBucket,
    heard: Option<Instant>,
    offered: Option<Instant>,
    /// The next bundle. An empty one is an offer.
    due: Option<Vec<Bytes>>,
}

#[derive(Debug, PartialEq)]
enum Way {
    Alone,
    Bundled,
    Refused,
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|it| now < it + REMEMBERED)
}

impl Packer {
    fn new(spacing: Duration) -> Self {
        Self { spacing, peers: HashMap::new(), unpacked: LeakyBucket::default() }
    }

    fn pack(&mut self, to: &PublicKey, epoch: Epoch, message: &IoBuf, now: Instant) -> Way {
        let peer = self.peers.entry(to.clone()).or_default();
        if is_recent(peer.heard, now) {
            let due = peer.due.get_or_insert_default();
            if due.len() >= if is_request(message) { REQUESTS } else { MESSAGES } {
                return Way::Refused;
            }
            due.push([&epoch.encode(), message.as_ref()].concat().into());
            return Way::Bundled;
        }
        if peer.pace.try_add(now, self.spacing, 4 * self.spacing) {
            return Way::Alone;
        }
        if !is_recent(peer.offered, now) {
            peer.offered = Some(now);
            peer.due.get_or_insert_default();
        }
        Way::Refused
    }

    /// The bundles to send, once in each `spacing`.
    fn flush(&mut self, now: Instant) -> Vec<(PublicKey, IoBuf)> {
        let due = self.peers.iter_mut().filter_map(|(to, peer)| {
            let messages = peer.due.take()?;
            peer.pace.add(now, self.spacing * u32::from(!messages.is_empty()));
            Some((to.clone(), (NO_EPOCH, messages).encode().into()))
        });
        let due = due.collect();
        self.peers.retain(|_, it| is_recent(it.heard, now) || !it.pace.level(now).is_zero());
        due
    }

    /// The messages in what a peer has sent, each with its epoch before it.
    fn unpack(&mut self, from: &PublicKey, bytes: IoBuf, now: Instant) -> Vec<IoBuf> {
        let limits = ((), ((..=MESSAGES).into(), (..=2 * MAX_VOTE).into()));
        let Ok((NO_EPOCH, mut messages)) =
            <(Epoch, Vec<Bytes>)>::decode_cfg(bytes.clone(), &limits)
        else {
            return vec![bytes];
        };
        let peer = self.peers.entry(from.clone()).or_default();
        peer.heard = Some(now);
        if messages.is_empty() {
            peer.due.get_or_insert_with(|| vec![Bytes::new()]);
        }
        if !self.unpacked.try_add(now, UNPACKING * messages.len() as u32, REMEMBERED) {
            messages.truncate(1);
        }
        messages.into_iter().map(IoBuf::from).collect()
    }
}

impl Bundles {
    /// Sends each peer one message every `spacing`.
    pub fn new(outlet: Outlet, spacing: Duration) -> Arc<Self> {
        Arc::new(Self { outlet, packer: Mutex::new(Packer::new(spacing)) })
    }

    /// What the engine of `epoch` sends through.
    pub fn in_epoch(self: &Arc<Self>, epoch: Epoch) -> Bundling {
        Bundling(self.clone(), epoch)
    }

    /// Sends the bundles, and hands what arrives to `demux`.
    pub async fn run(&self, inlet: Inlet, demux: &Demux) -> Error {
        let take = |peer: PublicKey, bytes| {
            let messages = self.packer.lock().unpack(&peer, bytes, Instant::now());
            messages.into_iter().for_each(|it| demux.sort(peer.clone(), it, |_, _, _| {}));
        };
        tokio::select! {
            failed = inlet.serve(take) => failed,
            never = self.flush() => match never {},
        }
    }

    async fn flush(&self) -> Infallible {
        let (spacing, mut outlet) = (self.packer.lock().spacing, self.outlet.clone());
        loop {
            sleep(spacing).await;
            let due = self.packer.lock().flush(Instant::now());
            for (peer, bundle) in due {
                outlet.send(Recipients::One(peer), bundle, true);
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Bundling(Arc<Bundles>, Epoch);

pub(crate) struct Addressed<'a>(&'a Bundling, Recipients<PublicKey>);

impl LimitedSender for Bundling {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        Ok(Addressed(self, to))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    /// The engine sends each of these messages to one peer.
    fn recipients(&self) -> Vec<PublicKey> {
        if let Recipients::One(peer) = &self.1 { vec![peer.clone()] } else { Vec::new() }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(Bundling(bundles, epoch), to), message) = (self, message.into().coalesce());
        let Recipients::One(peer) = &to else { return Unreliable::Rejected };
        let way = bundles.packer.lock().pack(peer, *epoch, &message, Instant::now());
        match way {
            Way::Alone => match bundles.outlet.in_epoch(*epoch).check(to) {
                Ok(checked) => checked.send(message, priority),
                Err(_) => Unreliable::Rejected,
            },
            Way::Bundled => Unreliable::new(Feedback::Ok),
            Way::Refused => Unreliable::Rejected,
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::node_key;

    use super::*;

    const SPACING: Duration = Duration::from_micros(62_500);

    /// The messages that a validator sends in 10 s of asking, and the requests that its peer finds in them.
    fn ask(knows_bundles: bool) -> (usize, usize) {
        let (key, request) = (node_key(0).mesh().public_key(), IoBuf::from(vec![0; 17]));
        let whole = IoBuf::from([&[7], request.as_ref()].concat());
        let ([mut asker, mut peer], start) = ([SPACING; 2].map(Packer::new), Instant::now());
        let (mut messages, mut requests) = (0, 0);
        for now in (0..160).map(|tick| start + SPACING * tick) {
            let ways = std::iter::repeat_with(|| asker.pack(&key, Epoch::new(7), &request, now));
            let alone = ways.take_while(|it| *it != Way::Refused).filter(|it| *it == Way::Alone);
            let mut sent = vec![whole.clone(); alone.count()];
            sent.extend(asker.flush(now).into_iter().map(|(_, bundle)| bundle));
            messages += sent.len();
            if knows_bundles {
                sent = sent.into_iter().flat_map(|it| peer.unpack(&key, it, now)).collect();
            }
            requests += sent.iter().filter(|it| **it == whole).count();
            peer.flush(now).into_iter().for_each(|(_, it)| drop(asker.unpack(&key, it, now)));
        }
        (messages, requests)
    }

    #[test]
    fn two_peers_can_be_asked_for_the_views_of_a_month_at_half_their_rate_for_10_seconds() {
        let (messages, requests) = ask(true);
        assert!(messages <= 170 && 2 * requests > 4700, "{requests} in {messages}");
    }

    #[test]
    fn a_peer_of_an_earlier_release_gets_single_requests_at_that_rate() {
        let (messages, requests) = ask(false);
        assert!(messages <= 170 && requests >= 160, "{requests} in {messages}");
    }

    #[test]
    fn liars_that_flood_bundles_bring_few_more_messages_than_they_could_alone() {
        let (mut packer, now) = (Packer::new(SPACING), Instant::now());
        let (liar, full) = (node_key(0).mesh().public_key(), vec![Bytes::new(); MESSAGES]);
        let bundle = IoBuf::from((NO_EPOCH, full).encode());
        let brought: usize =
            (0..3200).map(|_| packer.unpack(&liar, bundle.clone(), now).len()).sum();
        assert!((3200..12_000).contains(&brought), "{brought}");
    }
}
