//! How many bytes a QUIC connection may have this node hold. No I/O.
//!
//! A peer can keep the room filled, by leaving one byte out or one packet unacknowledged. No reader
//! sees those bytes, so no other limit counts them.

use std::{collections::HashMap, sync::Arc};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Lane,
    params::{RECEIVE_BUFFER, TICKETS_A_VALIDATOR},
};

/// For a block or its witnesses, behind a lost packet.
const BURST: u32 = 8 << 20;
/// For the largest batch that is forwarded.
const TRANSFERS: u32 = 2560 << 10;
const SHORT_REQUESTS: u32 = 256 << 10;
/// A validator has two urgent connections to a node. So has its standby, and two more may be dead.
const URGENT_TICKETS: usize = 6;

#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub unread: u32,
    pub unacknowledged: u32,
}

impl Room {
    pub const MESH: Self = Self { unread: BURST, unacknowledged: BURST };

    /// For the end of a state port's connection that calls.
    pub fn calling(lane: Lane) -> Self {
        match lane {
            Lane::Urgent | Lane::Short => Self { unread: BURST, unacknowledged: TRANSFERS },
            Lane::Bulk => Self { unread: RECEIVE_BUFFER, unacknowledged: SHORT_REQUESTS },
        }
    }

    fn answering(lane: Lane) -> Self {
        let Self { unread, unacknowledged } = Self::calling(lane);
        Self { unread: unacknowledged, unacknowledged: unread }
    }
}

/// For each validator, how many more of its connections may have the room of each lane.
#[derive(Default)]
pub(crate) struct Rooms(HashMap<[u8; 32], [(Lane, Arc<Semaphore>); 2]>);

impl Rooms {
    /// For an accepted connection, until the permit is dropped. Further urgent ones get the room of bulk ones.
    pub fn take(&mut self, key: [u8; 32], lane: Lane) -> Option<(Room, OwnedSemaphorePermit)> {
        let counts =
            [(Lane::Urgent, URGENT_TICKETS), (Lane::Bulk, TICKETS_A_VALIDATOR - URGENT_TICKETS)];
        let fresh = || counts.map(|(lane, count)| (lane, Arc::new(Semaphore::new(count))));
        let left = self.0.entry(key).or_insert_with(fresh).iter();
        left.skip_while(|(it, _)| *it != lane).find_map(|(lane, left)| {
            Some((Room::answering(*lane), left.clone().try_acquire_owned().ok()?))
        })
    }
}
