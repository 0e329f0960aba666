//! Calls between processes, in simulated time.

use std::hash::Hash;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kestrel_repair::wire::Pieces;
use kestrel_sync::{Contact, Lane, Transport, Unreachable};
use rand::RngExt;
use tokio::time::sleep;

use crate::liar::spoil;
use crate::world::{SECOND, World};

/// So slow that faults fall in the middle of fills and rolls.
const BYTES_A_SECOND: u32 = 20_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Service {
    State,
    Pieces,
}

pub struct Link {
    pub world: Arc<World>,
    pub from: usize,
    pub service: Service,
    pub life: Weak<()>,
    pub is_far: bool,
}

impl Transport for Link {
    type Peer = usize;

    fn peers(&self) -> Vec<Contact<usize>> {
        let others = (0..self.world.setup.nodes).filter(|peer| *peer != self.from);
        others
            .filter(|peer| self.world.machine(*peer).is_far == self.is_far)
            .map(Contact::new)
            .collect()
    }

    async fn call(
        &self,
        &to: &usize,
        _: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> Result<Bytes, Unreachable> {
        let Self { world, from, service, life, .. } = self;
        let round_trip = SECOND * world.rng.lock().random_range(20..150) / 1000;
        sleep(round_trip).await;
        let process = life.upgrade().and(world.reach(*from, to)).ok_or(Unreachable)?;
        let (state, pieces) = (process.state_server.clone(), process.piece_server.clone());
        drop(process);
        let mut reply = match service {
            Service::State => state.handle(*from, request.clone()).await,
            Service::Pieces => pieces.handle(from, request.clone()).await,
        };
        assert!(reply.len() <= max_reply, "a reply is longer than its asker allows");
        if *service == Service::Pieces {
            if let Some(asked) = Pieces::decode(&request).filter(|it| it.most_leaves > 1) {
                world.machine(*from).first_asked_for.get_or_insert(asked.position);
            }
            let piece_time = world.machine(to).piece_time;
            if let Some(time) = piece_time {
                sleep(time).await;
            }
            if !world.honest().contains(&to) {
                reply = spoil(world, &request, reply).await;
            }
            world.counts.lock().piece_bytes += reply.len() as u64;
        }
        (from, to, &request, &reply).hash(&mut *world.trace.lock());
        sleep((SECOND * reply.len() as u32 / BYTES_A_SECOND).min(SECOND / 2)).await;
        world.reach(*from, to).map(|_| reply).ok_or(Unreachable)
    }
}
