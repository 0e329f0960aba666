//! This node's place among those that operators wait to stop or wipe.
//!
//! A node says that it is leaving, and may go only after all peers have had time to hear that. So of two
//! that try at once, one at least counts without the other. Tickets settle who goes first, and no more than
//! that rests on the clocks. See `journal/bugs/recovery/bug-two-operators-passed-a-gate.md`.

use std::time::Duration;

use kestrel_ledger::{BLOCK_TIME, MeshKey};
use tokio::time::Instant;

/// A peer's word on what it keeps counts for so long. `kestrel wait` outlasts that.
pub const CLAIM_LASTS: Duration = BLOCK_TIME.saturating_mul(8);
/// Other nodes' gates count without a node for so long after its own has passed.
pub const LEAVE_LASTS: Duration = BLOCK_TIME.saturating_mul(30);

/// Another node that is to be stopped before this one, or has leave to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaver {
    pub(crate) key: MeshKey,
    /// Its index in the set, if it is a validator.
    pub index: Option<usize>,
    pub(crate) has_state: bool,
    pub(crate) wipes: bool,
}

/// What the peers are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent {
    /// When it joined the line, by its own clock.
    pub ticket: u64,
    /// It waits for no other node any more.
    pub is_leaving: bool,
    /// Its disk is to go too.
    pub wipes: bool,
}

impl Intent {
    /// Whether the node with this intent and `key` goes before the one with the `other` ticket and key.
    pub(crate) fn is_ahead(self, key: MeshKey, other: (u64, MeshKey)) -> bool {
        self.is_leaving || (self.ticket, key) < other
    }
}

/// A node's place in the line.
#[derive(Default)]
pub struct Turn {
    ticket: u64,
    wipes: bool,
    /// When the gate last held, but for the others in the line.
    held: Option<Instant>,
    leaving_since: Option<Instant>,
    granted: Option<Instant>,
}

impl Turn {
    /// The turn of an earlier process, which had leave until after `granted`.
    pub fn resumed(ticket: u64, wipes: bool, granted: Instant) -> Self {
        Self { ticket, wipes, granted: Some(granted), ..Self::default() }
    }

    /// `None` unless it is in the line.
    pub fn intent(&self, now: Instant) -> Option<Intent> {
        let has_leave = self.granted.is_some_and(|at| now - at < LEAVE_LASTS);
        let is_leaving = has_leave || self.leaving_since.is_some();
        let intent = Intent { ticket: self.ticket, is_leaving, wipes: self.wipes };
        (has_leave || self.held.is_some_and(|at| now - at < CLAIM_LASTS)).then_some(intent)
    }

    /// From when a process that takes over after a crash is to count the turn, and whether it wipes. The
    /// notice counts too, so that the note is on the disk long before the grant.
    pub fn prolonged(&self) -> Option<(Instant, bool)> {
        self.leaving_since.and(self.held).or(self.granted).map(|at| (at, self.wipes))
    }

    /// Joins the line or stays in it, and returns the ticket. Anyone can ask, so a node that has not
    /// used its turn goes to the back.
    pub fn queue(&mut self, wipes: bool, notice: Duration, now: Instant, clock: u64) -> u64 {
        if self.intent(now).is_none() {
            *self = Self { ticket: clock, ..Self::default() };
        } else if self.leaving_since.is_some_and(|since| now - since > notice + LEAVE_LASTS) {
            (self.ticket, self.leaving_since) = (clock, None);
        }
        if wipes && !self.wipes {
            (self.wipes, self.leaving_since) = (true, None);
        }
        self.held = Some(now);
        self.ticket
    }

    /// Says whether the node is `clear` of those ahead of it, and returns for how long it has been.
    pub fn advance(&mut self, is_clear: bool, now: Instant) -> Option<Duration> {
        self.leaving_since = is_clear.then(|| self.leaving_since.unwrap_or(now));
        self.leaving_since.map(|since| now - since)
    }

    /// Returns whether anyone has asked to wipe it in this turn.
    pub fn grant(&mut self, now: Instant) -> bool {
        self.granted = Some(now);
        self.wipes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four nodes of which one can be spared are asked without end, and hear of each other 3 s late.
    #[test]
    fn each_node_gets_a_turn_and_no_two_have_leave_at_once_whatever_their_clocks_say() {
        let (start, notice) = (Instant::now(), Duration::from_secs(10));
        for clocks in [[0; 4], [20, 0, 7, 3]] {
            let mut turns = <[Turn; 4]>::default();
            let (mut said, mut last) = (vec![[None::<Intent>; 4]; 3], [None::<Instant>; 4]);
            for second in 0..400 {
                let now = start + Duration::from_secs(second);
                let (heard, key) = (said[second as usize], |node: usize| MeshKey([node as u8; 32]));
                for (node, turn) in turns.iter_mut().enumerate() {
                    let own = (turn.queue(false, notice, now, second + clocks[node]), key(node));
                    let mut others = (0..4).filter(|other| *other != node);
                    let is_ahead =
                        |it: usize| heard[it].is_some_and(|its| its.is_ahead(key(it), own));
                    if turn.advance(!others.clone().any(is_ahead), now) >= Some(notice) {
                        turn.grant(now);
                        assert!(others.all(|it| last[it].is_none_or(|at| now - at >= LEAVE_LASTS)));
                        last[node] = Some(now);
                    }
                }
                said.push(turns.each_ref().map(|turn| turn.intent(now)));
            }
            assert!(last.iter().all(Option::is_some), "{last:?}");
        }
    }
}
