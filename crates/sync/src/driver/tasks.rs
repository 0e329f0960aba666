//! The I/O behind each action: one call or one visit to the store, reported as events.

use std::sync::Arc;

use kestrel_store::{Error, Limit, Missing, Store};
use kestrel_trie::{Fragment, Leaf, NodeId, Position};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::Event;
use crate::check::{self, Failure};
use crate::fill::{Arrival, Fetch, Pass, Stored, Survey, Want};
use crate::lookup::Call;
use crate::peers::{PROBE_TIMEOUT, PeerId, Probe};
use crate::shared::Shared;
use crate::wire::{Body, Digest, HeldMap, MAX_LEAVES, Purpose, Reply, Request, Shape, Target};
use crate::{Lane, Transport};

/// A digest of fewer leaves saves less than a mismatch would cost.
const LEAST_SALVAGE: usize = 16;
/// Peers that are filling get their blocks at different times, and may be this far behind.
const FORAGE_LAG: u64 = 2;

/// All that a task needs to talk to one peer.
pub(super) struct Line<T: Transport> {
    pub shared: Arc<Shared>,
    pub transport: Arc<T>,
    pub events: mpsc::UnboundedSender<Event>,
    pub id: PeerId,
    /// `None` if it has left the transport's list.
    pub peer: Option<T::Peer>,
}

impl<T: Transport> Line<T> {
    pub async fn probe(self) -> Event {
        let sent = Instant::now();
        let answer = match timeout(PROBE_TIMEOUT, self.ask(&Request::Status)).await {
            Ok(Ok(Reply { complete, took, demand, body: Body::Status(held) })) => {
                let round_trip = sent.elapsed().saturating_sub(took);
                Some(Probe { round_trip, partial: (!complete).then_some(held), demand })
            }
            _ => None,
        };
        Event::Probed(self.id, answer)
    }

    pub async fn look_up(self, call: Call) -> Event {
        let Call { id, purpose, target, holes, by_hash, .. } = call;
        let request = if by_hash {
            Request::Nodes { purpose, ids: holes.iter().map(|hole| hole.id).collect() }
        } else {
            Request::paths(purpose, target, &holes)
        };
        let bits =
            if let Request::Paths { prefix, .. } = request { Some(8 * prefix) } else { None };
        let outcome = async {
            let Reply { complete, body, .. } = self.ask(&request).await?;
            let _ = self.events.send(Event::Replied(id, self.id, complete));
            self.shared.workers.run(purpose, move || check::paths(body, &holes, bits)).await
        };
        Event::Looked(id, self.counted(outcome.await))
    }

    pub async fn fetch(self, fetch: Fetch, salt: u64) -> Event {
        let Fetch { target, id, want, .. } = fetch;
        let outcome = async {
            let mut reuse = None;
            if want == Want::Changes {
                let store = self.shared.store.clone();
                let read = move || salvage(&store, id.position, salt);
                reuse = self.shared.workers.run(Purpose::Fill, read).await;
            }
            let shape =
                if let Want::Levels(levels) = want { Shape::Levels(levels) } else { Shape::Leaves };
            let (old, request) =
                reuse.unwrap_or((Vec::new(), Request::Subtree { target, id, shape }));
            let id = if let Request::Subtree { id, .. } = request { id } else { id };
            let sent = Instant::now();
            let reply = timeout(fetch.timeout, self.ask(&request)).await;
            let Reply { took, demand, body, .. } = reply.map_err(|_| Failure::TimedOut)??;
            let (bytes, latency) = (body.data().len(), sent.elapsed());
            let took = (!matches!(body, Body::Refused(_))).then_some(took);
            let arrival = Arrival { bytes, latency, took, demand };
            let _ = self.events.send(Event::Arrived(id.position, arrival));

            let store = self.shared.store.clone();
            let keep = move || {
                let began = Instant::now();
                Ok(keep(&store, check::subtree(body, id, old)?, want, began))
            };
            self.shared.workers.run(Purpose::Fill, keep).await
        };
        match self.counted(outcome.await) {
            Ok(Ok(stored)) => Event::Fetched(id.position, Ok(stored)),
            Ok(Err(error)) => Event::CannotStore(Some(id.position), error),
            Err(failure) => Event::Fetched(id.position, Err(failure)),
        }
    }

    async fn ask(&self, request: &Request) -> Result<Reply, Failure> {
        let peer = self.peer.as_ref().ok_or(Failure::Unreachable)?;
        let (purpose, bytes) = (request.purpose(), request.encode());
        let lane = if purpose == Some(Purpose::Fill) { Lane::Bulk } else { Lane::Urgent };
        let count = |calls, sent: usize, received: usize| {
            if let Some(purpose) = purpose {
                self.shared.stats.lock().count(purpose, calls, sent, received);
            }
        };
        count(1, bytes.len(), 0);
        let reply = self.transport.call(peer, lane, bytes, request.max_reply()).await;
        let reply = reply.map_err(|_| Failure::Unreachable)?;
        count(0, 0, reply.len());
        Reply::decode(reply).map_err(|_| Failure::Lie)
    }

    fn counted<V>(&self, outcome: Result<V, Failure>) -> Result<V, Failure> {
        outcome.inspect_err(|failure| {
            tracing::debug!(peer = ?self.peer, ?failure, "a request for state failed");
            let mut stats = self.shared.stats.lock();
            match failure {
                Failure::Refused(_) => stats.refusals += 1,
                Failure::Lie => stats.lies += 1,
                Failure::Mismatch => stats.mismatches += 1,
                Failure::Unreachable | Failure::TimedOut => {}
            }
        })
    }
}

/// What the store has of a subtree from before a jump, and a request for the rest.
///
/// Those leaves include any that the head has gained since the survey, and no change can take one
/// away. So it is the subtree as it is now that is asked for.
fn salvage(store: &Store, position: Position, salt: u64) -> Option<(Vec<Leaf>, Request)> {
    let old = store.salvage(position, MAX_LEAVES).ok().filter(|old| old.len() >= LEAST_SALVAGE)?;
    let head = store.head()?;
    let id = head.subtree(position, Limit::Levels(0)).ok()??.id();
    let shape = Shape::Changes(Digest::new(salt, &old));
    Some((old, Request::Subtree { target: Target::of(&head), id, shape }))
}

fn keep(store: &Store, chunk: Fragment, want: Want, began: Instant) -> Result<Stored, Error> {
    let mut rest = chunk.stubs();
    if let Want::Levels(levels) = want {
        rest.retain(|stub| stub.position.depth() < chunk.position().depth() + levels);
    }
    let full = chunk.leaves().len() >= MAX_LEAVES / 2;
    store.import(&[chunk])?;
    Ok(Stored { rest, full, work: began.elapsed() })
}

/// The mark pass: the next `limit` incomplete subtrees of the head. `None` if there is no head.
pub(super) fn survey(
    store: &Store,
    from: Position,
    pass: Pass,
    limit: usize,
) -> Result<Option<Survey>, Error> {
    let Some(Missing { head, subtrees: listed }) = store.missing(from, pass.depth, limit)? else {
        return Ok(None);
    };
    let next =
        listed.last().filter(|_| listed.len() >= limit).and_then(|last| last.position.next());
    let mut missing = Vec::new();
    for id in listed {
        // An incomplete subtree may well have its top already.
        let lacks_top = |down_to: usize| -> Result<bool, Error> {
            let levels = Limit::Levels(down_to - id.position.depth());
            let stubs = head.subtree(id.position, levels)?.map(|top| top.stubs());
            Ok(stubs.is_none_or(|stubs| stubs.iter().any(|stub| stub.position.depth() < down_to)))
        };
        if pass.down_to.map_or(Ok(true), lacks_top)? {
            missing.push(id);
        }
    }
    Ok(Some(Survey {
        target: Target::of(&head),
        missing,
        next,
        salvage: store.has_salvage(),
        progress: store.progress(),
    }))
}

/// The next `limit` incomplete subtrees that lie in `offered` parts, as they were a few blocks ago.
/// What has changed in them since came with the blocks. `None` if there are none from `from` on.
pub(super) fn forage(
    store: &Store,
    from: Position,
    offered: HeldMap,
    depth: usize,
    limit: usize,
) -> Result<Option<Survey>, Error> {
    let held = store.held_map(HeldMap::DEPTH)?;
    let mut parts = (from.first_key().0[0]..=u8::MAX).filter(|&part| held[usize::from(part)] < 1.0);
    let Some(part) = parts.by_ref().map(HeldMap::position).find(|part| offered.holds(*part)) else {
        return Ok(None);
    };
    let from = if part.first_key() > from.first_key() { part } else { from };
    let pass = Pass { depth, down_to: None };
    let Some(mut survey) = survey(store, from, pass, limit)? else { return Ok(None) };
    survey.missing.retain(|id| id.position.depth() == depth && offered.holds(id.position));
    if let Some(older) = store.version_at(survey.target.height.saturating_sub(FORAGE_LAG)) {
        let then =
            |id: &NodeId| Ok(older.subtree(id.position, Limit::Levels(0))?.map(|it| it.id()));
        let ids: Option<Vec<_>> = survey.missing.iter().map(then).collect::<Result<_, Error>>()?;
        if let Some(ids) = ids {
            (survey.target, survey.missing) = (Target::of(&older), ids);
        }
    }
    Ok(Some(survey))
}
