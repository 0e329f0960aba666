//! The open connections: who is on them, and whether they are still there.
//!
//! The transport tells neither, and its own pings cost every validator the same whether a link is
//! busy or not. So the gate shows each connection here as it opens, speaks and closes.

use std::{
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_stream::Receiver;
use kestrel_limit::{Downlink, Flow};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{
    channel::{Inlet, Outlet},
    flows::Flows,
    keepalive::{Action, Keepalive, Signers, Standing, settling_time},
};
use crate::{
    error::Error,
    params::{PEER_TIMEOUT, SLOW_TICK},
    status::Status,
};

/// For the transport to let go of a connection that has closed.
const RELEASE: Duration = Duration::from_millis(20);
/// So long that a standby's second call is still waiting when the silent connection of its primary is ended.
const MAKE_WAY: Duration = PEER_TIMEOUT.saturating_mul(2);
/// A message is one of these, and then a 1 or a 0 each for whether its sender is signing, filling and outdated.
/// The last also has the bit [`RESTING`], with which `728ee5cb` reads it as 0.
const QUESTION: u8 = 0;
const ANSWER: u8 = 1;
const RESTING: u8 = 2;

pub(crate) struct Links {
    me: PublicKey,
    open: watch::Sender<BTreeMap<PublicKey, Arc<Link>>>,
    pub downlink: Downlink,
    pub flows: Flows,
    doubts: Notify,
    /// The peers that called while they seemed connected, and until when each one's call is awaited.
    returned: Mutex<HashMap<PublicKey, Instant>>,
    /// The end of each peer's last connection on which it had spoken.
    lost: Mutex<HashMap<PublicKey, Loss>>,
    /// The peers with which this node has begun a handshake, each with its start and a way to end it.
    calling: watch::Sender<HashMap<PublicKey, (Instant, Arc<Notify>)>>,
}

/// The end of a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loss {
    /// On the [clock](kestrel_work::clock) of leases.
    pub at: Instant,
    /// Whether this node hung up, which the process at the other end may not know.
    pub was_silent: bool,
}

pub(super) struct Link {
    id: u64,
    keepalive: Mutex<Keepalive>,
    hang_up: Notify,
    flow: Flow,
}

impl Links {
    pub fn new(me: PublicKey, downlink: Downlink) -> Arc<Self> {
        let (open, flows, doubts, returned, lost, calling) = Default::default();
        Arc::new(Self { me, open, downlink, flows, doubts, returned, lost, calling })
    }

    /// The connections on which the peer has spoken, each with its id. It may have refused any other.
    pub fn connections(&self) -> Vec<(PublicKey, u64)> {
        let open = self.open.borrow();
        let spoken = open.iter().filter(|(_, link)| link.keepalive.lock().has_spoken);
        spoken.map(|(peer, link)| (peer.clone(), link.id)).collect()
    }

    pub fn id_of(&self, peer: &PublicKey) -> Option<u64> {
        self.open.borrow().get(peer).map(|link| link.id)
    }

    /// How the last connection with `peer`'s key ended.
    pub fn last_loss(&self, peer: &PublicKey) -> Option<Loss> {
        self.lost.lock().get(peer).copied()
    }

    pub(super) fn hang_up(&self, peer: &PublicKey) {
        self.open.borrow().get(peer).inspect(|link| link.hang_up.notify_one());
    }

    pub(super) fn watch(&self) -> watch::Receiver<BTreeMap<PublicKey, Arc<Link>>> {
        self.open.subscribe()
    }

    /// Whether our handshake with `peer` is under way, or it is about to replace its old connection.
    /// Dialing it would spoil that.
    pub fn is_connecting(&self, peer: &PublicKey, now: Instant) -> bool {
        let mut returned = self.returned.lock();
        if returned.get(peer).is_some_and(|until| now > *until) {
            returned.remove(peer);
        }
        returned.contains_key(peer) || self.calling.borrow().contains_key(peer)
    }

    /// Asks after quiet peers, answers theirs, and hangs up on the silent.
    pub async fn run(&self, (outlet, inlet): (Outlet, Inlet), status: &Status) -> Error {
        tokio::select! {
            failed = self.answer(outlet.clone(), inlet, status) => failed,
            never = self.ask(outlet, status) => match never {},
        }
    }

    async fn ask(&self, mut outlet: Outlet, status: &Status) -> Infallible {
        let (started, mut signers) = (Instant::now(), Signers::new());
        loop {
            let _ = timeout(SLOW_TICK, self.doubts.notified()).await;
            let (now, open, own) = (Instant::now(), self.open.borrow(), standing(status));
            let (mut to_ask, mut to_tell, mut peers) = (Vec::new(), Vec::new(), Vec::new());
            for (peer, link) in open.iter() {
                let mut keepalive = link.keepalive.lock();
                keepalive.count(link.flow.bytes(), now);
                match keepalive.poll(open.len(), own, now) {
                    Some(Action::Ask) => to_ask.push(peer.clone()),
                    Some(Action::Tell) => to_tell.push(peer.clone()),
                    Some(Action::HangUp) => link.hang_up.notify_one(),
                    None => {}
                }
                peers.push((peer.clone(), keepalive.peer));
            }
            let who = |says: fn(Standing) -> bool| {
                let peers = peers.iter().filter(|(_, said)| said.is_some_and(says));
                peers.map(|(peer, _)| peer.clone()).collect()
            };
            *status.peers_resting.lock() = who(|it| it.resting);
            let at_work = peers.iter().filter_map(|(peer, said)| {
                said.filter(|it| it.signing).map(|it| (peer.clone(), !it.filling))
            });
            *status.peers_at_work.lock() = at_work.collect();
            *status.peers_filling.lock() = who(|it| it.filling);
            let outdated =
                peers.iter().filter(|(_, said)| said.is_some_and(|it| it.filling && it.outdated));
            status.peers_outdated.store(outdated.count(), Relaxed);
            // Until a peer has said its standing, its answer to the fence counts.
            status.peers_complete.send_if_modified(|complete| {
                let peers = peers.iter().map(|(peer, said)| (peer.into(), said));
                let holders = peers
                    .filter(|(peer, said)| said.map_or(complete.contains(peer), |it| !it.filling));
                let holders = holders.map(|(peer, _)| peer).collect();
                std::mem::replace(complete, holders) != *complete
            });
            let peers = signers.update(&peers, now);
            let mut published = status.peers_signing.lock();
            if published.is_some() || now - started >= settling_time(open.len()) {
                *published =
                    Some(peers.iter().map(|(peer, signs)| (peer.into(), *signs)).collect());
            }
            for (kind, peers) in [(QUESTION, to_ask), (ANSWER, to_tell)] {
                if !peers.is_empty() {
                    outlet.send(Recipients::Some(peers), encode(kind, own), true);
                }
            }
        }
    }

    async fn answer(&self, mut outlet: Outlet, inlet: Inlet, status: &Status) -> Error {
        let take = |peer: PublicKey, message: IoBuf| {
            let link = self.open.borrow().get(&peer).cloned();
            // Validators of `728ee5cb` also send wishes for a block's size here, some of them as long.
            let (Some(link), &[kind @ (QUESTION | ANSWER), signing, filling, last]) =
                (link, message.as_ref())
            else {
                return;
            };
            let (mut keepalive, own) = (link.keepalive.lock(), standing(status));
            let [signing, filling, outdated] =
                [signing, filling, last & !RESTING].map(|it| it == 1);
            keepalive.peer =
                Some(Standing { signing, filling, outdated, resting: last & RESTING != 0 });
            if kind == QUESTION {
                keepalive.told(own, Instant::now());
                outlet.send(Recipients::One(peer), encode(ANSWER, own), true);
            }
        };
        inlet.serve(take).await
    }

    /// The transport refuses a peer that it is dialing, and a dial to a port that drops calls lasts until its
    /// timeout. So that peer's call is held until the dial has `ended`, and no other is begun meanwhile.
    pub async fn outwait(&self, peer: &PublicKey, ended: impl Future) {
        self.returned.lock().insert(peer.clone(), Instant::now() + PEER_TIMEOUT + SLOW_TICK);
        let _ = timeout(PEER_TIMEOUT, ended).await;
        sleep(RELEASE).await;
    }

    /// When two call each other, each transport would refuse the other. So the higher key holds the
    /// incoming call until its own has been refused.
    ///
    /// Either key gives up a call that has had no answer for long. The peer's address may lead to a process
    /// that hangs, and its standby would be refused for as long as this node waits there.
    pub async fn give_way(&self, peer: &PublicKey) {
        let mut calling = self.calling.subscribe();
        let Some((began, superseded)) = calling.borrow().get(peer).cloned() else { return };
        let is_overdue = began.elapsed() >= PEER_TIMEOUT;
        if is_overdue {
            superseded.notify_one();
        }
        if is_overdue || self.me > *peer {
            let _ = timeout(PEER_TIMEOUT, calling.wait_for(|it| !it.contains_key(peer))).await;
            sleep(RELEASE).await;
        }
    }

    /// The transport refuses a peer that it takes to be connected. If that peer has restarted, a
    /// question on the old connection has its machine reset it.
    pub async fn make_way(&self, peer: &PublicKey) {
        let Some(old) = self.open.borrow().get(peer).cloned() else { return };
        old.keepalive.lock().doubt();
        let await_for = |time| self.returned.lock().insert(peer.clone(), Instant::now() + time);
        await_for(MAKE_WAY + PEER_TIMEOUT);
        self.doubts.notify_one();
        let _ = timeout(MAKE_WAY, self.watch().wait_for(|open| !open.contains_key(peer))).await;
        await_for(PEER_TIMEOUT);
        sleep(RELEASE).await;
    }
}

fn standing(status: &Status) -> Standing {
    let [outdated, resting] = [&status.outdated, &status.resting].map(|it| it.load(Relaxed));
    Standing { signing: status.is_signing(), filling: status.is_filling(), outdated, resting }
}

fn encode(kind: u8, standing: Standing) -> Vec<u8> {
    let last = u8::from(standing.outdated) | if standing.resting { RESTING } else { 0 };
    vec![kind, standing.signing.into(), standing.filling.into(), last]
}

/// Shows one of our own handshakes in [`Links`] until it ends or is dropped.
pub(super) struct Call(Arc<Links>, PublicKey, Arc<Notify>);

impl Call {
    pub fn begin(links: Arc<Links>, peer: PublicKey) -> Self {
        let superseded = Arc::<Notify>::default();
        let call = (Instant::now(), superseded.clone());
        links.calling.send_modify(|calling| drop(calling.insert(peer.clone(), call)));
        Self(links, peer, superseded)
    }

    /// Waits until the peer's own call is to take its place.
    pub async fn superseded(&self) {
        self.2.notified().await;
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.0.calling.send_if_modified(|calling| calling.remove(&self.1).is_some());
    }
}

/// The receiving half of a connection. It counts as open from its first read, since the transport
/// may yet refuse it after the handshake, and can send on it only by then.
pub(super) struct Line<R> {
    receiver: R,
    peer: PublicKey,
    links: Arc<Links>,
    flow: Flow,
    link: Option<Arc<Link>>,
    was_silent: bool,
}

impl<R> Line<R> {
    pub fn new(receiver: R, peer: PublicKey, links: Arc<Links>, flow: Flow) -> Self {
        Self { receiver, peer, links, flow, link: None, was_silent: false }
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum LineError<E> {
    #[error("the peer has fallen silent")]
    Silent,
    #[error(transparent)]
    Failed(E),
}

impl<R: Receiver> Receiver for Line<R> {
    type Error = LineError<R::Error>;

    async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
        let link = self.link.get_or_insert_with(|| {
            let keepalive = Mutex::new(Keepalive::new(self.links.me > self.peer, Instant::now()));
            let link = Arc::new(Link {
                id: rand::random(),
                keepalive,
                hang_up: Notify::new(),
                flow: self.flow.clone(),
            });
            self.links.flows.0.lock().insert(self.peer.clone(), self.flow.clone());
            self.links.open.send_modify(|open| drop(open.insert(self.peer.clone(), link.clone())));
            link
        });
        let message = tokio::select! {
            biased;
            message = self.receiver.recv() => message.map_err(LineError::Failed)?,
            () = link.hang_up.notified() => {
                self.was_silent = true;
                return Err(LineError::Silent);
            }
        };
        link.keepalive.lock().heard(Instant::now());
        Ok(message)
    }
}

impl<R> Drop for Line<R> {
    fn drop(&mut self) {
        if self.link.as_ref().is_some_and(|link| link.keepalive.lock().has_spoken) {
            let loss = Loss { at: kestrel_work::clock::now(), was_silent: self.was_silent };
            self.links.lost.lock().insert(self.peer.clone(), loss);
        }
        self.links.open.send_if_modified(|open| {
            let both = open.get(&self.peer).zip(self.link.as_ref());
            let is_ours = both.is_some_and(|(listed, ours)| Arc::ptr_eq(listed, ours));
            is_ours.then(|| self.links.flows.0.lock().remove(&self.peer));
            is_ours && open.remove(&self.peer).is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::node_key;

    use super::*;

    /// Its address leads to the process that hangs, and during that dial the transport would refuse the call.
    #[tokio::test]
    async fn a_peer_is_not_dialed_for_as_long_as_its_call_may_be_held() {
        let [me, peer] = [0, 1].map(|node| node_key(node).mesh().public_key());
        let (links, began) = (Links::new(me, Downlink::default()), Instant::now());
        let keepalive = Mutex::new(Keepalive::new(false, began));
        let link = Link { id: 0, keepalive, hang_up: Notify::new(), flow: Flow::default() };
        links.open.send_replace([(peer.clone(), Arc::new(link))].into());
        let mut held = std::pin::pin!(links.make_way(&peer));
        assert!(futures::FutureExt::now_or_never(&mut held).is_none());
        assert!(links.is_connecting(&peer, began + MAKE_WAY + RELEASE));

        links.open.send_replace(BTreeMap::new());
        held.await;
        assert!(!links.is_connecting(&peer, Instant::now() + PEER_TIMEOUT));
    }
}
