//! Keeps one client's junk from standing ahead of the others' transfers, at a node that has met much of it.
//!
//! Nothing tells junk from a valid transfer on arrival, since its sender can spend its funds elsewhere a
//! moment later. But only valid transfers become final. So for an hour after much was parked, each client
//! has a *window*: a few transfers, and a multiple of what it has lately had final in one block.
//!
//! What does not fit is *deferred*. It keeps its place in the outbox and is rechecked like the rest, but
//! goes to no leader and counts as no backlog until the client's earlier transfers have left.

use foldhash::HashMap;

use super::{Origin, Pool};
use crate::params::{FIRST_WINDOW, JUNK_PENALTY_BLOCKS, LONG_OUTBOX, STUCK_BLOCKS, WINDOW_GROWTH};

/// Who sent a transfer to this node's API. Adopted transfers have `None`, and share one window.
pub(crate) type Client = Option<Origin>;

#[derive(Default)]
pub(super) struct SlowStart {
    windows: HashMap<Client, Window>,
    /// The transfers that were parked in about the last [`STUCK_BLOCKS`].
    parked: usize,
    last_client: Client,
    /// By the pool's clock: until when junk is about, and until when there are clients to protect from it.
    junk_until: u64,
    shared_until: u64,
}

#[derive(Default)]
struct Window {
    /// The transfers that it has let through, and that were still in the outbox at the last block.
    used: usize,
    /// The most that one recent block has made final, and those of the block at hand.
    rate: usize,
    served: usize,
}

impl SlowStart {
    fn is_on(&self, clock: u64) -> bool {
        clock < self.junk_until.min(self.shared_until)
    }

    /// A client has sent new transfers.
    pub fn on_sent(&mut self, client: Client, clock: u64) {
        if std::mem::replace(&mut self.last_client, client).is_some_and(|it| Some(it) != client) {
            self.shared_until = clock + JUNK_PENALTY_BLOCKS;
        }
    }

    /// One of its transfers has become final.
    pub fn on_served(&mut self, client: Client) {
        self.windows.entry(client).or_default().served += 1;
    }

    pub fn on_parked(&mut self, transfers: usize) {
        self.parked += transfers;
    }

    /// How many more of a client's transfers may go to the leaders.
    pub fn room(&self, client: Client, clock: u64) -> usize {
        if !self.is_on(clock) {
            return usize::MAX;
        }
        // Addresses are cheap, so they share what needs no merit.
        let first = (FIRST_WINDOW / self.windows.len().max(1)).max(1);
        let left = |it: &Window| (first + WINDOW_GROWTH * it.rate).saturating_sub(it.used);
        self.windows.get(&client).map_or(first, left)
    }

    /// Counts a transfer of the outbox against its client's window, or says that it must wait.
    pub fn defers(&mut self, client: Client, clock: u64) -> bool {
        let is_full = self.room(client, clock) == 0;
        if !is_full && self.is_on(clock) {
            self.windows.entry(client).or_default().used += 1;
        }
        is_full
    }
}

impl Pool {
    /// After a final block: sizes the windows again, and gives each to its client's oldest transfers.
    pub(super) fn move_windows(&mut self) {
        let (state, clock) = (&mut self.slow_start, self.clock);
        if state.parked >= LONG_OUTBOX {
            state.junk_until = clock + JUNK_PENALTY_BLOCKS;
        }
        state.parked -= state.parked.div_ceil(STUCK_BLOCKS as usize);
        state.windows.retain(|_, window| {
            let was_used = std::mem::take(&mut window.used) > 0;
            window.rate = std::mem::take(&mut window.served).max(window.rate * 15 / 16);
            was_used || window.rate > 0
        });
        if state.is_on(clock) || self.entries.deferred() > 0 {
            self.entries.defer(|client| state.defers(client, clock));
        }
    }
}
