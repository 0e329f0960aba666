//! The handshakes that others have begun and not finished. No I/O.
//!
//! The transport turns newcomers away when it has too many of these, so idle strangers could keep
//! every validator out. Here a newcomer always gets in, and the longest waiting makes room. One whose
//! first message bore a validator's signature goes only if all are such.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// Making a handshake leave drops its guard `G`, which is to end it.
pub(super) struct Lobby<G> {
    room: usize,
    next: u64,
    /// By whether they are vouched for, and then by age.
    waiting: BTreeMap<(bool, Ticket), G>,
}

impl<G> Lobby<G> {
    pub fn new(room: usize) -> Self {
        Self { room, next: 0, waiting: BTreeMap::new() }
    }

    pub fn enter(&mut self, guard: G) -> Ticket {
        if self.waiting.len() >= self.room {
            self.waiting.pop_first();
        }
        self.next += 1;
        self.waiting.insert((false, Ticket(self.next)), guard);
        Ticket(self.next)
    }

    pub fn vouch(&mut self, ticket: Ticket) {
        if let Some(guard) = self.waiting.remove(&(false, ticket)) {
            self.waiting.insert((true, ticket), guard);
        }
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.waiting.remove(&(false, ticket));
        self.waiting.remove(&(true, ticket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_push_out_only_each_other() {
        let mut lobby = Lobby::new(3);
        let validator = lobby.enter("validator");
        lobby.vouch(validator);
        (0..100).for_each(|_| _ = lobby.enter("stranger"));
        lobby.enter("newcomer");
        assert!(lobby.waiting.values().eq(&["stranger", "newcomer", "validator"]));
    }
}
