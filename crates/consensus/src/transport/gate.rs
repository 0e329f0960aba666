//! Stands between the transport and its encrypted streams, to add the bounds that it lacks: a
//! [`Lobby`] for handshakes, and for each peer a [`Backlog`].

use std::{sync::Arc, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, Upgrader};
use parking_lot::Mutex;
use rand::CryptoRng;
use tokio::{sync::oneshot, time::sleep_until};

use super::{
    backlog::{Backlog, Backlogs},
    lobby::{Lobby, Ticket},
};

#[derive(Clone)]
pub(super) struct Gate<U> {
    inner: U,
    lobby: Arc<Mutex<Lobby<oneshot::Sender<()>>>>,
    backlogs: Arc<Backlogs>,
    message_cost: Duration,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal<E> {
    #[error(transparent)]
    Handshake(E),
    #[error("pushed out by newer handshakes")]
    Crowded,
}

impl<U> Gate<U> {
    /// `room` is for so many handshakes at once. A peer may send one message each `message_cost`.
    pub fn new(inner: U, room: usize, backlogs: Arc<Backlogs>, message_cost: Duration) -> Self {
        Self { inner, lobby: Arc::new(Mutex::new(Lobby::new(room))), backlogs, message_cost }
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for Gate<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = Refusal<U::Error>;
    type Sender<I: Stream, O: Sink> = U::Sender<I, Watched<O>>;
    type Receiver<I: Stream, O: Sink> = Bounded<U::Receiver<I, Watched<O>>>;

    fn public_key(&self) -> PublicKey {
        self.inner.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        peer: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error> {
        let sink = Watched { sink, place: None };
        let dialing = self.inner.dial(context, namespace, max_size, peer.clone(), stream, sink);
        let (sender, receiver) = dialing.await.map_err(Refusal::Handshake)?;
        Ok((sender, Bounded::new(receiver, &peer, self.backlogs, self.message_cost)))
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error>
    where
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let (guard, pushed_out) = oneshot::channel();
        let ticket = self.lobby.lock().enter(guard);
        let place = Place { lobby: self.lobby, ticket };
        let sink = Watched { sink, place: Some(place.clone()) };
        let _leaving = Leaving(place);
        let listening = self.inner.listen(context, namespace, max_size, bouncer, stream, sink);
        let (peer, sender, receiver) = tokio::select! {
            biased;
            done = listening => done.map_err(Refusal::Handshake)?,
            _ = pushed_out => return Err(Refusal::Crowded),
        };
        let receiver = Bounded::new(receiver, &peer, self.backlogs, self.message_cost);
        Ok((peer, sender, receiver))
    }
}

/// One handshake's place in the lobby.
#[derive(Clone)]
struct Place {
    lobby: Arc<Mutex<Lobby<oneshot::Sender<()>>>>,
    ticket: Ticket,
}

/// Gives up a place in the lobby, however the handshake ends.
struct Leaving(Place);

impl Drop for Leaving {
    fn drop(&mut self) {
        self.0.lobby.lock().leave(self.0.ticket);
    }
}

/// A handshake writes nothing until it has checked the other's signature, so its first write
/// vouches for it.
pub(super) struct Watched<O> {
    sink: O,
    place: Option<Place>,
}

impl<O: Sink> Sink for Watched<O> {
    fn send(
        &mut self,
        bytes: impl Into<IoBufs> + Send,
    ) -> impl Future<Output = Result<(), commonware_runtime::Error>> + Send {
        if let Some(Place { lobby, ticket }) = self.place.take() {
            lobby.lock().vouch(ticket);
        }
        self.sink.send(bytes)
    }
}

/// Holds a peer to its rate, and charges its long messages to its backlog.
pub(super) struct Bounded<R> {
    receiver: R,
    backlog: Backlog,
    backlogs: Arc<Backlogs>,
    message_cost: Duration,
}

impl<R> Bounded<R> {
    fn new(receiver: R, peer: &PublicKey, backlogs: Arc<Backlogs>, message_cost: Duration) -> Self {
        Self { receiver, backlog: backlogs.of(peer), backlogs, message_cost }
    }
}

impl<R: Receiver> Receiver for Bounded<R> {
    type Error = R::Error;

    async fn recv(&mut self) -> Result<IoBufs, R::Error> {
        loop {
            let message = self.receiver.recv().await?;
            let cost = self.message_cost + self.backlogs.cost_of(message.len());
            if let Some(turn) = self.backlog.spend(cost) {
                tracing::debug!("a validator is over its rate, and is not read for a while");
                sleep_until(turn).await;
            }
            if let Some(message) = self.backlog.charge(message, self.backlogs.share()) {
                return Ok(message);
            }
        }
    }
}
