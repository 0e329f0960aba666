//! Makes the engine's requests for blocks and certificates work on a slow link.
//!
//! The engine gives a peer a fixed time, then asks another, and ignores the first one's reply. If the
//! link is the cause, it does so for ever. But when a request cannot be sent, it tries each peer in turn,
//! and again a moment later. So this stands in its channel, and refuses requests:
//!
//! - those to a peer that is in the middle of a long message, behind which replies would pile up;
//! - most others while long messages crowd a jammed link. The node gets final blocks by itself too;
//! - all repeats while a reply is coming as fast as the link allows, and all others once it is half overdue;
//! - once a late reply is here, those to other peers. The repeat to its sender is answered with it,
//!   so the engine checks it as usual and blames the right peer.

use std::{
    collections::HashMap,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::{IoBuf, IoBufs};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::flows::Flows;
use crate::params::{MAX_MESSAGE, TICK};

/// The engine's messages are an id, one of these tags, and the rest.
type Id = [u8; 8];
const REQUEST: u8 = 0;
const DATA: u8 = 1;
/// How long a request is remembered while nothing is arriving from its peer.
const REMEMBERED: Duration = Duration::from_secs(30);
/// Between two requests on a crowded link.
const CROWDED_SPACING: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct Asking<S> {
    outlet: S,
    requests: Arc<Mutex<Requests>>,
    late: mpsc::UnboundedSender<Message<PublicKey>>,
}

#[derive(Debug)]
pub(crate) struct Hearing<R> {
    inlet: R,
    requests: Arc<Mutex<Requests>>,
    late: mpsc::UnboundedReceiver<Message<PublicKey>>,
    tidy_at: Instant,
}

#[derive(Debug, Default)]
struct Requests {
    /// The engine's.
    timeout: Duration,
    flows: Flows,
    by_subject: HashMap<Vec<u8>, Vec<Request>>,
    subjects: HashMap<Id, Vec<u8>>,
    last_sent: Option<Instant>,
}

#[derive(Debug)]
struct Request {
    id: Id,
    peer: PublicKey,
    /// When it was sent, or its late reply came.
    at: Instant,
    /// A peer that has sent so many bytes in all is sending something else than the reply. Zero after that.
    due_by_byte: u64,
    late_reply: Option<IoBuf>,
}

enum Verdict {
    Send,
    Refuse,
    Answer(IoBuf),
}

/// Wraps the channel of an engine whose requests have this `timeout`.
pub(crate) fn patiently<S, R>(
    (outlet, inlet): (S, R),
    flows: Flows,
    timeout: Duration,
) -> (Asking<S>, Hearing<R>) {
    let requests = Arc::new(Mutex::new(Requests { timeout, flows, ..Requests::default() }));
    let (sender, late) = mpsc::unbounded_channel();
    let asking = Asking { outlet, requests: requests.clone(), late: sender };
    (asking, Hearing { inlet, requests, late, tidy_at: Instant::now() })
}

fn split(message: &IoBuf) -> Option<(Id, u8, &[u8])> {
    let (id, rest) = message.as_ref().split_first_chunk()?;
    rest.split_first().map(|(tag, rest)| (*id, *tag, rest))
}

pub(super) fn is_request(message: &IoBuf) -> bool {
    matches!(split(message), Some((_, REQUEST, _)))
}

impl Requests {
    fn judge(&mut self, to: &PublicKey, subject: &[u8]) -> Verdict {
        let is_busy = self.flows.of(to).is_some_and(|flow| flow.is_arriving())
            || (self.last_sent.is_some_and(|at| at.elapsed() < CROWDED_SPACING)
                && self.flows.is_crowded())
            || self.is_link_taken();
        let mut verdict = if is_busy { Verdict::Refuse } else { Verdict::Send };
        for earlier in self.by_subject.get_mut(subject).into_iter().flatten() {
            let Some(flow) = self.flows.of(&earlier.peer) else { continue };
            if let Some(reply) = earlier.late_reply.take_if(|_| earlier.peer == *to) {
                return Verdict::Answer(reply);
            }
            let is_coming =
                flow.bytes() < earlier.due_by_byte && flow.keeps_pace(Instant::now().into_std());
            if is_coming || earlier.late_reply.is_some() {
                verdict = Verdict::Refuse;
            }
        }
        verdict
    }

    /// The engine asks for one block by its round, its commitment and its height, and each reply is all of it.
    fn is_link_taken(&self) -> bool {
        let now = Instant::now();
        let mut overdue =
            self.by_subject.values().flatten().filter(|it| now - it.at >= self.timeout / 2);
        overdue.any(|it| {
            let flow = self.flows.of(&it.peer).filter(|flow| flow.bytes() < it.due_by_byte);
            flow.is_some_and(|flow| flow.keeps_pace(now.into_std()))
        })
    }

    fn sent(&mut self, id: Id, peer: PublicKey, subject: &[u8]) {
        let due_by_byte = self.flows.of(&peer).map_or(0, |it| it.bytes() + MAX_MESSAGE as u64);
        let request = Request { id, peer, at: Instant::now(), due_by_byte, late_reply: None };
        self.by_subject.entry(subject.into()).or_default().push(request);
        self.subjects.insert(id, subject.into());
        self.last_sent = Some(Instant::now());
    }

    fn received(&mut self, (peer, message): &Message<PublicKey>) -> Option<()> {
        let (id, tag, _) = split(message)?;
        let requests = self.by_subject.get_mut(self.subjects.get(&id)?)?;
        let request = requests.iter_mut().find(|it| it.id == id && it.peer == *peer)?;
        let is_late = tag == DATA && request.at.elapsed() + TICK >= self.timeout;
        request.late_reply = is_late.then(|| message.slice(size_of::<Id>()..));
        (request.at, request.due_by_byte) = (Instant::now(), 0);
        self.subjects.remove(&id).map(drop)
    }

    /// A late reply that the engine still wants is asked for within its timeout and a pause.
    fn tidy(&mut self) {
        let is_kept = |request: &Request| {
            let time = if request.due_by_byte == 0 { 2 * self.timeout } else { REMEMBERED };
            request.at.elapsed() < time
                || self
                    .flows
                    .of(&request.peer)
                    .is_some_and(|flow| flow.is_arriving() && flow.bytes() < request.due_by_byte)
        };
        self.by_subject.retain(|_, requests| {
            for forgotten in requests.extract_if(.., |it| !is_kept(it)) {
                self.subjects.remove(&forgotten.id);
            }
            !requests.is_empty()
        });
    }
}

impl<S: Sender<PublicKey = PublicKey>> LimitedSender for Asking<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a, S>;

    /// The peer's rate is checked later, so that a request that is refused uses none of it.
    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Addressed<'_, S>, SystemTime> {
        Ok(Addressed(self, to))
    }
}

pub(crate) struct Addressed<'a, S>(&'a mut Asking<S>, Recipients<PublicKey>);

impl<S: Sender<PublicKey = PublicKey>> CheckedSender for Addressed<'_, S> {
    type PublicKey = PublicKey;

    /// The engine sends each of these messages to one peer.
    fn recipients(&self) -> Vec<PublicKey> {
        if let Recipients::One(peer) = &self.1 { vec![peer.clone()] } else { Vec::new() }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(Asking { outlet, requests, late }, to), message) =
            (self, message.into().coalesce());
        let mut send = || match outlet.check(to.clone()) {
            Ok(checked) => checked.send(message.clone(), priority),
            Err(_) => Unreliable::Rejected,
        };
        let (Some((id, REQUEST, subject)), Recipients::One(peer)) = (split(&message), &to) else {
            return send();
        };
        let mut requests = requests.lock();
        match requests.judge(peer, subject) {
            Verdict::Refuse => Unreliable::Rejected,
            Verdict::Answer(reply) => {
                let _ = late.send((peer.clone(), [&id, reply.as_ref()].concat().into()));
                Unreliable::new(Feedback::Ok)
            }
            Verdict::Send => {
                let outcome = send();
                if !matches!(outcome, Unreliable::Rejected) {
                    requests.sent(id, peer.clone(), subject);
                }
                outcome
            }
        }
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Hearing<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            tokio::select! {
                biased;
                Some(reply) = self.late.recv() => return Ok(reply),
                () = sleep_until(self.tidy_at) => {
                    let mut requests = self.requests.lock();
                    requests.tidy();
                    self.tidy_at = Instant::now() + requests.timeout;
                }
                message = self.inlet.recv() => {
                    return message.inspect(|message| _ = self.requests.lock().received(message));
                }
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inlet.capacity()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::node_key;
    use kestrel_limit::Downlink;

    use super::*;

    #[test]
    fn nothing_else_is_asked_for_while_an_overdue_reply_fills_the_link() {
        let [first, second] = [0, 1].map(|it| node_key(it).mesh().public_key());
        let (link, mut requests) = (Downlink::default(), Requests::default());
        let flow = link.flow();
        requests
            .flows
            .0
            .lock()
            .extend([(first.clone(), flow.clone()), (second.clone(), link.flow())]);
        requests.sent([0; 8], first, b"by round");
        assert!(matches!(requests.judge(&second, b"by height"), Verdict::Send));
        let _arriving = flow.arriving();
        flow.received(Instant::now().into_std(), MAX_MESSAGE - 1);
        assert!(matches!(requests.judge(&second, b"by height"), Verdict::Refuse));
    }
}
