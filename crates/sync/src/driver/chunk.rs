//! Fetching one chunk of the fill: asking a peer, checking its reply, and storing it.
//!
//! A subtree of which the store has an older copy is *repaired*, in two round trips. First the peer
//! says which cells differ, going by fingerprints of their hashes. Then it sends those leaves of
//! these cells that are not in a digest of the old ones. Neither side reads any other cell. The
//! subtree is rebuilt from the old hashes, the old leaves and the new, and must have its trusted hash.
//! If it has another, it is a *guess*: paths lead to what is wrong in it, and prove the rest.

mod holes;

use std::sync::Arc;
use std::time::Duration;

use kestrel_store::{Limit, Region, Store};
use kestrel_trie::{Fragment, Hash, NodeId, Position};
use kestrel_work::{busy_time, cpu_time};
use tokio::time::Instant;

use super::Event;
use super::tasks::Remote;
use crate::check::{self, Failure, Old};
use crate::fill::{Arrival, Fetch, Stored, Want};
use crate::params::fill::{LEAST_FOR_A_DIGEST, LEAST_TO_COMPARE};
use crate::wire::{
    Body, Digest, Fingerprints, HeldMap, MAX_LEAVES, MAX_LEVELS, Parts, Purpose, Reply, Request,
    Shape, Target,
};
use crate::{Lane, Transport};

/// One chunk on its way.
struct Job<T: Transport> {
    remote: Remote<T>,
    fetch: Fetch,
    salt: u64,
    /// As its latest reply said.
    peer_is_complete: bool,
    /// What its changes rebuilt, if that has the wrong hash.
    guess: Option<Arc<Fragment>>,
    /// How many requests have been answered, and the bytes of the longest message either way.
    round_trips: u32,
    longest: usize,
    link_rate: f64,
}

impl<T: Transport> Remote<T> {
    pub async fn fetch(self, fetch: Fetch, salt: u64) -> Event {
        let position = fetch.id.position;
        let mut job = Job {
            remote: self,
            fetch,
            salt,
            peer_is_complete: true,
            guess: None,
            round_trips: 0,
            longest: 0,
            link_rate: 0.0,
        };
        let outcome = job.run().await;
        match job.remote.counted(outcome) {
            Ok(Ok(stored)) => Event::Fetched(position, Ok(stored)),
            Ok(Err(error)) => Event::CannotStore(Some(position), error),
            Err(failure) => Event::Fetched(position, Err(failure)),
        }
    }
}

impl<T: Transport> Job<T> {
    async fn run(&mut self) -> Result<Result<Stored, kestrel_store::Error>, Failure> {
        let id = self.fetch.id;
        // The import would fold these in one piece, which can take seconds.
        let is_in_part = id.position.depth() >= HeldMap::DEPTH;
        while is_in_part && self.remote.shared.store.is_logging_paths_at(id.position) {
            match self.on_worker(cpu_time, move |store| store.fold_at(id.position)).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => return Ok(Err(error)),
            }
        }
        if self.fetch.only_holes {
            return self.fill_holes(id).await;
        }
        match self.attempt(self.fetch.want).await {
            // It lacks some of the changes, and another try would not bring them. Its paths may help.
            Err(Failure::Mismatch) if !self.peer_is_complete => self.fill_holes(id).await,
            outcome => outcome,
        }
    }

    async fn attempt(
        &mut self,
        want: Want,
    ) -> Result<Result<Stored, kestrel_store::Error>, Failure> {
        let (shape, old) = match want {
            Want::Levels(levels) | Want::Split(levels) => (Shape::Levels(levels), None),
            Want::Leaves => (Shape::Leaves, None),
            Want::Changes => match self.find_changes().await? {
                Some((shape, old)) => (shape, Some(old)),
                None => (Shape::Leaves, None),
            },
        };
        let is_too_large = want == Want::Changes && matches!(shape, Shape::Levels(_));
        let (id, sent) = (self.fetch.id, Instant::now());
        let Reply { demand, body, complete, .. } = self.ask(shape).await?;
        self.peer_is_complete = complete;
        let (bytes, latency) = (body.data().len(), sent.elapsed());
        let is_refusal = matches!(body, Body::Refused(_));
        let arrival = Arrival {
            bytes,
            round_trips: self.round_trips,
            longest: self.longest,
            latency,
            is_refusal,
            demand,
            link_rate: self.link_rate,
        };
        let _ = self.remote.events.send(Event::Arrived(id.position, arrival));

        // The wait for the store's lock is no cost, and the disk's part is charged to whoever syncs.
        let keep = move |store: &Store| {
            // The stubs of a rebuilt subtree are the cells that did not change.
            let is_rebuilt = matches!(body, Body::Leaves(_));
            let chunk = check::subtree(|at, fringe| store.hash_chunk(at, fringe), body, id, old);
            let chunk = chunk.map_err(|failure| (failure, None))?;
            if chunk.id() != id {
                return Err((Failure::Mismatch, Some(Arc::new(chunk))));
            }
            let mut rest = if is_rebuilt { Vec::new() } else { chunk.stubs() };
            if let Want::Levels(levels) = want {
                rest.retain(|stub| stub.position.depth() < id.position.depth() + levels);
            }
            let is_divided = is_too_large && !chunk.root().is_stub();
            let leaves = if is_divided { MAX_LEAVES } else { chunk.leaves().len() };
            Ok(store.import(&[chunk]).and_then(|()| {
                // What an incomplete peer left out may be just what the store has.
                if !rest.is_empty() && is_complete(store, id.position)? {
                    rest.clear();
                }
                if let Want::Split(_) = want {
                    rest.retain(|part| !is_complete(store, part.position).unwrap_or(false));
                }
                Ok(Stored { rest, leaves })
            }))
        };
        let _no_skip = match want {
            Want::Levels(_) => Some(self.remote.shared.storing_tops.clone().read_owned().await),
            _ => None,
        };
        self.on_worker(cpu_time, keep).await.map_err(|(failure, guess)| {
            self.guess = guess;
            failure
        })
    }

    /// What to ask for, and what the answer is to be laid over. `None` if too little is held.
    async fn find_changes(&mut self) -> Result<Option<(Shape, Old)>, Failure> {
        let (position, salt) = (self.fetch.id.position, self.salt);
        let found = self.on_worker(cpu_time, move |store| OldCopy::find(store, position)).await;
        let Some(OldCopy { target, id, region, whole, mut wanted }) = found else {
            return Ok(None);
        };
        // The old copy has any leaves that the head has gained since the scan, and no change can
        // take one away. So it is the subtree as it is now that is asked for.
        (self.fetch.target, self.fetch.id) = (target, id);

        let mut differences = vec![true; whole.len()];
        if whole.len() >= LEAST_TO_COMPARE {
            let reply = self.ask(Shape::Compare(Fingerprints::new(salt, &whole))).await?;
            let _ = self.remote.events.send(Event::Calling(position, None));
            let Some(found) = check::differences(reply.body, whole.len())? else { return Ok(None) };
            differences = found;
        }
        Ok(self
            .on_worker(busy_time, move |_| {
                let mut same = Vec::new();
                for ((position, hash), differs) in whole.into_iter().zip(differences) {
                    if differs {
                        wanted.push(position)
                    } else {
                        same.push(NodeId { position, hash })
                    }
                }
                wanted.sort_unstable();
                let Some(leaves) = region.for_repair().leaves(&wanted, MAX_LEAVES).ok()? else {
                    // Too many for one digest, so its quarters are repaired one by one.
                    return Some((Shape::Levels(2), Old { same, leaves: Vec::new() }));
                };
                let shape = Shape::Changes(Parts(wanted), Digest::new(salt, &leaves));
                let is_worth_it = !same.is_empty() || leaves.len() >= LEAST_FOR_A_DIGEST;
                is_worth_it.then_some((shape, Old { same, leaves }))
            })
            .await)
    }

    async fn ask(&mut self, shape: Shape) -> Result<Reply, Failure> {
        let Fetch { target, id, .. } = self.fetch;
        self.call(Request::Subtree { target, id, shape }).await
    }

    async fn call(&mut self, request: Request) -> Result<Reply, Failure> {
        let Fetch { id, timeout: patience, .. } = self.fetch;
        let _ =
            self.remote.events.send(Event::Calling(id.position, Some(Instant::now().into_std())));
        let flow = self.remote.flow(Lane::Bulk);
        let reply = flow.timeout(patience, self.remote.ask(&request)).await;
        let reply = reply.ok_or(Failure::TimedOut)??;
        self.link_rate = flow.link_rate(super::now());
        self.round_trips += 1;
        self.longest = self.longest.max(request.encode().len()).max(reply.body.data().len());
        Ok(reply)
    }

    /// Does a piece of work in its turn, and charges it the time that `clock` has run.
    async fn on_worker<V: Send + 'static>(
        &self,
        clock: fn() -> Duration,
        work: impl FnOnce(&Store) -> V + Send + 'static,
    ) -> V {
        let (own, shared) = (&self.remote.shared, self.remote.shared.clone());
        let timed = move || {
            let began = shared.workers.time(clock);
            (work(&shared.store), shared.workers.time(clock).saturating_sub(began))
        };
        let turn = own.fill.short_turn().await;
        let (value, took) = own.workers.run(Purpose::Fill, timed).await;
        turn.charge(took);
        value
    }
}

fn is_complete(store: &Store, position: Position) -> Result<bool, kestrel_store::Error> {
    let overlaps = |id: &NodeId| id.position.contains(&position);
    let missing = store.missing(position, position.depth(), 1)?;
    Ok(missing.is_some_and(|missing| !missing.subtrees.iter().any(overlaps)))
}

/// What the store has below a node of its head, from before a jump or after it.
struct OldCopy {
    target: Target,
    id: NodeId,
    region: Region,
    /// The parts that are stored whole, and may or may not have changed.
    whole: Vec<(Position, Hash)>,
    /// All other parts.
    wanted: Vec<Position>,
}

impl OldCopy {
    fn find(store: &Store, position: Position) -> Option<Self> {
        let head = store.head()?;
        let id = head.subtree(position, Limit::Levels(0)).ok()??.id();
        let (region, mut whole, mut wanted) = (head.region(position)?, Vec::new(), Vec::new());
        for (part, hash) in region.parts(MAX_LEVELS) {
            match hash.filter(|hash| *hash != Hash::EMPTY) {
                Some(hash) => whole.push((part, hash)),
                None => wanted.push(part),
            }
        }
        Some(Self { target: Target::of(&head), id, region, whole, wanted })
    }
}
