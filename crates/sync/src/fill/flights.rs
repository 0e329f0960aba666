//! The chunks that have been asked for and are not yet stored.
//!
//! A fast fill has over a thousand, and asks for their sums after every event, so those are kept.

use std::collections::BTreeMap;
use std::time::Instant;

use kestrel_trie::Position;

use super::chunk::Chunk;
use super::congestion::InFlight;
use crate::params::fill::LARGEST_CHUNK;
use crate::peers::PeerId;

pub(super) struct Flight {
    pub chunk: Chunk,
    pub peer: PeerId,
    /// How much of the window it takes up. It is a whole number, so that sums are exact.
    pub bytes: f64,
    pub is_split: bool,
    /// Since when it has waited for its peer. A chunk to repair waits for this node in between.
    pub sent: Option<Instant>,
    pub is_trial: bool,
    pub is_late: bool,
    pub arrived: bool,
}

impl Flight {
    /// Trials and late chunks may never come. They are outside the window, and nothing waits for them.
    pub fn is_expected(&self) -> bool {
        !self.is_trial && !self.is_late
    }

    fn count(&self, sums: &mut InFlight, times: isize) {
        if self.arrived {
            sums.backlog = sums.backlog.strict_add_signed(times);
        } else if self.is_expected() {
            sums.chunks = sums.chunks.strict_add_signed(times);
            sums.bytes += times as f64 * self.bytes;
            sums.on_network += self.sent.map_or(0.0, |_| times as f64 * self.bytes);
        }
    }
}

#[derive(Default)]
pub(super) struct Flights {
    by_position: BTreeMap<Position, Flight>,
    sums: InFlight,
}

impl Flights {
    pub fn all(&self) -> &BTreeMap<Position, Flight> {
        &self.by_position
    }

    pub fn sums(&self) -> InFlight {
        self.sums
    }

    /// Whether one more chunk fits in so many bytes. Those that have arrived count too, since a look at the disk
    /// does not see them yet. The last bytes go to one chunk at a time, so that a peer cannot hold them by stalling.
    pub fn leave_room_for_another(&self, room: u64) -> bool {
        self.sums.chunks + self.sums.backlog == 0
            || (self.by_position.len() as u64) < room / LARGEST_CHUNK
    }

    /// No other may have its position.
    pub fn insert(&mut self, flight: Flight) {
        flight.count(&mut self.sums, 1);
        self.by_position.insert(flight.chunk.id.position, flight);
    }

    pub fn remove(&mut self, position: Position) -> Option<Flight> {
        self.by_position.remove(&position).inspect(|flight| flight.count(&mut self.sums, -1))
    }

    pub fn change(&mut self, position: Position, change: impl FnOnce(&mut Flight)) {
        if let Some(flight) = self.by_position.get_mut(&position) {
            flight.count(&mut self.sums, -1);
            change(flight);
            flight.count(&mut self.sums, 1);
        }
    }
}
