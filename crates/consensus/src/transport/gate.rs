//! Stands between the transport and its encrypted streams, to add the bounds that it lacks: one on
//! unfinished handshakes, and for each peer a [`Backlog`]. It also shows each connection in [`Links`].
//!
//! The transport turns newcomers away when it has too many handshakes, so idle strangers could keep
//! every validator out. Here a newcomer always gets in, and the oldest handshake makes room. One whose
//! first message bore a validator's signature goes only if all are such.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, IoBufs, Sink, Stream, Supervisor};
use commonware_stream::{Receiver, Upgrader};
use kestrel_limit::{ConcurrencyLimiter, Permit, Ties};
use rand::CryptoRng;
use tokio::{sync::oneshot, time::sleep};

use super::{
    backlog::{Backlog, Backlogs, Staked},
    flows::Metered,
    greetings::{Greetings, Guard, Stamped},
    links::{Call, Line, Links},
    members::Members,
};
use crate::runtime::Context;

/// The transport does not say where a handshake comes from, so each counts as a caller of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Handshake {
    number: u64,
    is_signed: bool,
}

impl Handshake {
    fn limiter(room: usize) -> ConcurrencyLimiter<Self, Guard> {
        ConcurrencyLimiter::weighted(room, Ties::EvictOldest, |it| if it.is_signed { 1 } else { 2 })
    }
}

#[derive(Clone)]
pub(super) struct Gate<U> {
    inner: U,
    wall_clock: Arc<Context>,
    links: Arc<Links>,
    members: Members,
    handshakes: ConcurrencyLimiter<Handshake, Guard>,
    begun: Arc<AtomicU64>,
    greetings: Arc<Greetings>,
    backlogs: Arc<Backlogs>,
    message_cost: Duration,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal<E> {
    #[error(transparent)]
    Handshake(E),
    #[error("pushed out by newer handshakes")]
    Crowded,
    #[error("given up for a call from that peer")]
    Superseded,
}

impl<U> Gate<U> {
    /// `room` is for so many handshakes at once. A peer may send one message each `message_cost`.
    pub fn new(
        inner: U,
        context: &Context,
        links: Arc<Links>,
        members: Members,
        room: usize,
        backlogs: Arc<Backlogs>,
        message_cost: Duration,
    ) -> Self {
        let handshakes = Handshake::limiter(room);
        let wall_clock = Arc::new(context.on_wall_clock());
        let (begun, greetings) = Default::default();
        Self {
            inner,
            wall_clock,
            links,
            members,
            handshakes,
            begun,
            greetings,
            backlogs,
            message_cost,
        }
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for Gate<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = Refusal<U::Error>;
    type Sender<I: Stream, O: Sink> = U::Sender<Staked<Stamped<Metered<I>>>, Staked<Watched<O>>>;
    type Receiver<I: Stream, O: Sink> =
        Line<Bounded<U::Receiver<Staked<Stamped<Metered<I>>>, Staked<Watched<O>>>>>;

    fn public_key(&self) -> PublicKey {
        self.inner.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        _: C,
        namespace: &[u8],
        max_size: u32,
        peer: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error> {
        let call = Call::begin(self.links.clone(), peer.clone());
        let flow = self.links.downlink.flow();
        let (stream, sink) =
            (Stamped(Metered(stream, flow.clone()), None), Watched { sink, caller: None });
        let known = Arc::<OnceLock<_>>::default();
        let (stream, sink) = (Staked(stream, known.clone()), Staked(sink, known.clone()));
        let context = self.wall_clock.child("dial");
        let dialing = self.inner.dial(context, namespace, max_size, peer.clone(), stream, sink);
        let (sender, receiver) = tokio::select! {
            biased;
            done = dialing => done.map_err(Refusal::Handshake)?,
            () = call.superseded() => return Err(Refusal::Superseded),
        };
        self.backlogs.members.store(self.members.keys().len(), Relaxed);
        let backlog = known.get_or_init(|| self.backlogs.of(&peer)).clone();
        let receiver = Bounded { receiver, backlog, message_cost: self.message_cost };
        Ok((sender, Line::new(receiver, peer, self.links, flow)))
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        _: C,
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
        let handshake = Handshake { number: self.begun.fetch_add(1, Relaxed), is_signed: false };
        let permit =
            Arc::new(self.handshakes.acquire(handshake, 1, guard).ok_or(Refusal::Crowded)?);
        let (guard, replaced) = oneshot::channel();
        let (name, stamp) = (Arc::<OnceLock<_>>::default(), Arc::<OnceLock<_>>::default());
        let caller = Caller {
            handshake,
            permit: Arc::downgrade(&permit),
            name: name.clone(),
            stamp: stamp.clone(),
            greetings: self.greetings.clone(),
            guard,
        };
        let sink = Watched { sink, caller: Some(caller) };
        let (links, flow) = (&self.links, self.links.downlink.flow());
        let stream = Stamped(Metered(stream, flow.clone()), Some(stamp));
        let bouncer = |peer: PublicKey| async {
            let _ = name.set(peer.clone());
            let address = self.members.address_of(&peer);
            if let Some(dial) = address.and_then(|it| self.wall_clock.connecting().to(&it)) {
                links.outwait(&peer, dial.cancelled()).await;
            }
            links.give_way(&peer).await;
            links.make_way(&peer).await;
            bouncer(peer).await
        };
        let known = Arc::<OnceLock<_>>::default();
        let (stream, sink) = (Staked(stream, known.clone()), Staked(sink, known.clone()));
        let context = self.wall_clock.child("listen");
        let listening = self.inner.listen(context, namespace, max_size, bouncer, stream, sink);
        let (peer, sender, receiver) = tokio::select! {
            biased;
            done = listening => done.map_err(Refusal::Handshake)?,
            _ = pushed_out => return Err(Refusal::Crowded),
            _ = replaced => return Err(Refusal::Crowded),
        };
        self.backlogs.members.store(self.members.keys().len(), Relaxed);
        let backlog = known.get_or_init(|| self.backlogs.of(&peer)).clone();
        let receiver = Bounded { receiver, backlog, message_cost: self.message_cost };
        Ok((peer.clone(), sender, Line::new(receiver, peer, self.links, flow)))
    }
}

/// A handshake writes nothing until it has checked the other's signature, so its first write
/// shows that the signature holds.
pub(super) struct Watched<O> {
    sink: O,
    caller: Option<Caller>,
}

/// One whose signature has not been checked yet.
struct Caller {
    handshake: Handshake,
    permit: Weak<Permit<Handshake, Guard>>,
    name: Arc<OnceLock<PublicKey>>,
    stamp: Arc<OnceLock<u64>>,
    greetings: Arc<Greetings>,
    guard: Guard,
}

impl Caller {
    /// Gives it a validator's place, unless its greeting is a copy.
    fn promote(self) -> Option<()> {
        self.greetings.admit(self.name.get()?, *self.stamp.get()?, self.guard).then_some(())?;
        self.permit.upgrade()?.reassign(Handshake { is_signed: true, ..self.handshake });
        Some(())
    }
}

impl<O: Sink> Sink for Watched<O> {
    async fn send(
        &mut self,
        bytes: impl Into<IoBufs> + Send,
    ) -> Result<(), commonware_runtime::Error> {
        if let Some(caller) = self.caller.take() {
            caller.promote().ok_or(commonware_runtime::Error::SendFailed)?;
        }
        self.sink.send(bytes).await
    }
}

/// Holds a peer to its rate, and charges its long messages to its backlog.
pub(super) struct Bounded<R> {
    receiver: R,
    backlog: Backlog,
    message_cost: Duration,
}

impl<R: Receiver> Receiver for Bounded<R> {
    type Error = R::Error;

    async fn recv(&mut self) -> Result<IoBufs, R::Error> {
        loop {
            let message = self.receiver.recv().await?;
            if let Some(pause) = self.backlog.spend(message.len(), self.message_cost) {
                tracing::debug!("a validator is over its rate, and is not read for a while");
                sleep(pause).await;
            }
            if let Some(message) = self.backlog.receive(message) {
                return Ok(message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_push_out_only_each_other_and_the_oldest_first() {
        let limiter = Handshake::limiter(3);
        let begin = |number| {
            let handshake = Handshake { number, is_signed: false };
            limiter.acquire(handshake, 1, oneshot::channel().0).expect("a newcomer gets in")
        };
        let validator = begin(0);
        validator.reassign(Handshake { number: 0, is_signed: true });
        let strangers = Vec::from_iter((1..=100).map(begin));
        assert!(!validator.is_evicted());
        assert_eq!(strangers.iter().position(|it| !it.is_evicted()), Some(98));
    }
}
