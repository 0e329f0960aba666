//! Taking from an incomplete peer only what the store lacks of a chunk.
//!
//! Asked for the whole chunk, such a peer would send all that it has of it each time, and mostly
//! the store has the same. So it is asked for one path into each hole, and then into the holes that
//! those paths leave. Whatever it sends is new, and a hole that it cannot fill takes one byte.
//!
//! Path by path, many hashes are sent only to be replaced in the next round. So if the store has little
//! of the chunk, it first tries its largest holes, and then a sample. A peer that has something for half
//! of either has much more than the store, and is asked for the whole chunk after all. While the
//! fill is patient, only a peer that has the whole paths into those largest holes is asked for more.
//!
//! Most holes are closed by the guess, if there is one, as soon as their hashes are known.

use std::collections::BTreeSet;

use kestrel_store::{Error, Store};
use kestrel_trie::{Hole, NodeId, Position};
use kestrel_work::cpu_time;
use tokio::time::Instant;

use super::{Event, Job, is_complete};
use crate::Transport;
use crate::check::{self, Failure, Found};
use crate::fill::{Arrival, Stored, Want};
use crate::params::fill::{
    HOLES_FOR, HOLES_SAMPLED, LARGEST_HOLES, LITTLE_STORED, MOST_HOLES, PATHS_WHILE_PATIENT,
};
use crate::wire::{Body, Extent, MAX_KEYS, Purpose, Refusal, Reply, Request, Target};

/// Which holes a request names.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Largest,
    Sample,
    All,
}

impl<T: Transport> Job<T> {
    pub(super) async fn fill_holes(
        &mut self,
        id: NodeId,
    ) -> Result<Result<Stored, Error>, Failure> {
        let (position, until) = (id.position, Instant::now() + HOLES_FOR);
        let mut leaves = self.guess.as_ref().map_or(0, |guess| guess.leaves().len());
        let (mut asked, mut has_gained) = (BTreeSet::new(), false);
        let stored = move |store: &Store| Some(store.head()?.region(position)?.stored());
        let has_little =
            self.on_worker(cpu_time, stored).await.is_some_and(|it| it < LITTLE_STORED);
        let waits = has_little && self.fetch.is_patient;
        let mut next = if has_little { Round::Largest } else { Round::Sample };
        if let Err(error) = self.try_guess().await {
            return Ok(Err(error));
        }
        while Instant::now() < until || next != Round::All {
            let listed = self.on_worker(cpu_time, move |store| list(store, position)).await;
            let (target, mut ids) = match listed {
                Ok(Some(listed)) => listed,
                Ok(None) => return self.attempt(Want::Leaves).await,
                Err(error) => return Ok(Err(error)),
            };
            ids.retain(|id| !asked.contains(&id.position));
            if ids.is_empty() {
                break;
            }
            // The sample begins anywhere, so every hole has its turn.
            let first = (self.salt % ids.len() as u64) as usize;
            ids.rotate_left(first);
            let round = next;
            let most;
            (most, next) = match round {
                Round::Largest => {
                    ids.sort_by_key(|id| id.position.depth());
                    (if waits { PATHS_WHILE_PATIENT } else { LARGEST_HOLES }, Round::Sample)
                }
                Round::Sample => (HOLES_SAMPLED, Round::All),
                Round::All => (MAX_KEYS, Round::All),
            };
            ids.truncate(most);
            ids.sort_unstable_by_key(|id| id.position);
            asked.extend(ids.iter().map(|id| id.position));
            let hole = |id: NodeId| Hole { id, keys: vec![id.position.first_key()] };
            let holes: Vec<_> = ids.into_iter().map(hole).collect();

            let sent = Instant::now();
            let Reply { demand, body, .. } =
                self.call(Request::paths(Purpose::Fill, target, &holes)).await?;
            let _ = self.remote.events.send(Event::Calling(position, None));
            // Paths need this very root, but a subtree is served from any version that has it.
            if let Body::Refused(Refusal::NotHeld | Refusal::Pruned { .. }) = body
                && !waits
            {
                // The peer may only be a block behind, so a repair is not given up at once.
                return match self.guess {
                    Some(_) => Err(Failure::Mismatch),
                    None => self.attempt(Want::Leaves).await,
                };
            }
            let (bytes, latency) = (body.data().len(), sent.elapsed());
            let is_refusal = matches!(body, Body::Refused(_));
            let arrival = Arrival {
                bytes,
                round_trips: 1,
                longest: bytes,
                latency,
                is_refusal,
                demand,
                link_rate: self.link_rate,
            };
            let _ = self.remote.events.send(Event::Arrived(position, arrival));

            let import = move |store: &Store| {
                let Found { paths, rest, .. } = check::paths(body, &holes, Extent::Whole, Some(0))?;
                let pieces = paths.fragments();
                let leaves = pieces.iter().map(|piece| piece.leaves().len()).sum::<usize>();
                let has_most = match waits {
                    true => 4 * rest.len() <= holes.len(),
                    false => 2 * pieces.len() >= holes.len(),
                };
                Ok((!pieces.is_empty()).then(|| store.import(&pieces).map(|()| (leaves, has_most))))
            };
            match self.on_worker(cpu_time, import).await? {
                Some(Ok((_, true))) if has_little && round != Round::All => {
                    return self.attempt(Want::Leaves).await;
                }
                Some(Ok((more, _))) => (leaves, has_gained) = (leaves + more, true),
                Some(Err(error)) => return Ok(Err(error)),
                None if round == Round::Largest => {}
                None => break,
            }
            if let Err(error) = self.try_guess().await {
                return Ok(Err(error));
            }
            if waits {
                break;
            }
        }
        match self.on_worker(cpu_time, move |store| is_complete(store, position)).await {
            Ok(true) => Ok(Ok(Stored { rest: Vec::new(), leaves })),
            Ok(false) if has_gained => Ok(Ok(Stored { rest: vec![id], leaves })),
            Ok(false) => Err(Failure::Refused(Refusal::NotHeld)),
            Err(error) => Ok(Err(error)),
        }
    }

    async fn try_guess(&self) -> Result<(), Error> {
        let Some(guess) = self.guess.clone() else { return Ok(()) };
        self.on_worker(cpu_time, move |store| store.import(&[guess])).await
    }
}

/// The head's holes in the subtree at `position`, or the one around it. `None` if there is no head.
fn list(store: &Store, position: Position) -> Result<Option<(Target, Vec<NodeId>)>, Error> {
    let overlaps = |id: &NodeId| position.contains(&id.position) || id.position.contains(&position);
    // The store reads on past the subtree's end, so it is first asked for few.
    let mut limit = 16;
    loop {
        let Some(mut found) = store.missing(position, Position::MAX_DEPTH, limit)? else {
            return Ok(None);
        };
        found.subtrees.retain(overlaps);
        if found.subtrees.len() < limit || limit >= MOST_HOLES {
            return Ok(Some((Target::of(&found.head), found.subtrees)));
        }
        limit *= 4;
    }
}
