//! What a node leaves to other disks, and whether those have been read since it began to.
//!
//! A disk that is replaced or damaged was a copy, and the copies that are left may have rotted unnoticed. So each
//! lack is *awaited* until the node has fetched it, or enough other places have read it back after the lack began.
//! That evidence holds until the node loses something again, however often it restarts.
//! `journal/recovery/only-a-reading-lets-go.md` has the reasons.

use tokio::time::Instant;

use crate::{
    Own, Parts, ReadBack, Unread,
    copies::{Offers, Rule},
    heights::{Set, size, without},
};

/// A node that has missed no more than so many of the newest blocks has lost nothing, and its peers have only just
/// written them. After a longer absence it cannot be told from an old image of its disk.
const MISSED: u64 = 3600;

/// How far a node has looked at its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// The disk is new or a copy, and may replace one that had everything.
    Nothing,
    /// It has run on this disk with a build that noted nothing. The history that it lacks is no new loss.
    /// The state may be, since it has a disk of its own.
    Inherited,
    /// It has noticed each lack up to this height.
    To(u64),
}

/// Where the state on a node's disk comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateOrigin {
    /// The node has last run on it.
    Kept,
    /// The folder is new, and has none.
    Empty,
    /// Somebody has copied it there.
    Copied,
}

/// A node's evidence. All but `handed_over` is noted on its disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reliance {
    /// How far it has looked.
    pub seen: Seen,
    /// What came as a copy, and has not been read here. Every machine may have the same rot from one snapshot.
    pub copied: Parts,
    /// What is lacking or `copied`, and needs no further reading.
    pub settled: Parts,
    /// The rest of that.
    pub awaited: Parts,
    /// When the state became awaited. No earlier reading counts.
    pub state_since: Instant,
    /// The same of the latest block or header.
    pub history_since: Instant,
    /// Blocks that have just been read back from two places, and are being deleted here.
    pub handed_over: Set,
}

impl Reliance {
    /// That of a disk on which this node has not run. It came with the blocks up to `top`.
    pub fn of_a_new_disk(top: u64, state: StateOrigin, now: Instant) -> Self {
        let heights = Set::from_iter((top > 0).then_some(1..=top));
        let (state, headers) = (state != StateOrigin::Empty, heights.clone());
        let copied = Parts { state, blocks: heights, headers };
        Self { seen: Seen::Nothing, copied, ..Self::inherited(now) }
    }

    /// That of a disk on which it has run with an earlier build.
    pub fn inherited(now: Instant) -> Self {
        Self {
            seen: Seen::Inherited,
            copied: Parts::default(),
            settled: Parts::default(),
            awaited: Parts::default(),
            state_since: now,
            history_since: now,
            handed_over: Set::new(),
        }
    }

    /// For a node that leaves no block to others, so that even after an upgrade each lack up to `top` is a loss.
    pub fn inheriting_nothing(mut self, top: u64) -> Self {
        if self.seen == Seen::Inherited {
            self.seen = Seen::To(top);
        }
        self
    }

    /// Goes on after a start that has found blocks up to `top`.
    pub fn resumed(mut self, top: u64, state: StateOrigin) -> Self {
        if let Seen::To(height) = &mut self.seen {
            *height = top.max(*height);
        }
        if state != StateOrigin::Kept {
            (self.settled.state, self.awaited.state) = (false, false);
            self.copied.state = state == StateOrigin::Copied;
        }
        self
    }

    /// Notices what the node has gained and lost. It must be at the end of the chain.
    pub fn observe(&mut self, own: &Own, now: Instant) {
        // A state that is incomplete keeps its cells, and so stays a copy.
        let present = Parts { state: true, ..own.held.clone() };
        self.copied = self.copied.and(&present).without(&own.confirmed);
        let absent = own.absent();
        let no_loss = match self.seen {
            Seen::Nothing => Parts::default(),
            Seen::Inherited => Parts { state: false, ..absent.clone() },
            Seen::To(seen) => {
                let last_seen = seen.max(own.top.saturating_sub(MISSED));
                let missed = Set::from([last_seen.saturating_add(1)..=u64::MAX]);
                Parts { state: false, blocks: &missed | &self.handed_over, headers: missed }
            }
        };
        self.handed_over = without(self.handed_over.clone(), &absent.blocks);
        self.settled = self.settled.or(&no_loss.and(&absent)).and(&absent.or(&self.copied));
        self.seen = Seen::To(own.top);

        let awaited = own.lacks().or(&self.copied).without(&self.settled);
        let new = awaited.clone().without(&self.awaited);
        if new.state {
            self.state_since = now;
        }
        if new.has_history() {
            self.history_since = now;
        }
        self.awaited = awaited;
    }

    /// Takes in what the peers have read. A node that never `fetches` old blocks counts followers too.
    pub fn count_peers<A>(&mut self, offers: &Offers<A>, rule: Rule, fetches: bool) {
        if self.awaited != Parts::default() {
            let state = offers.read_since(self.state_since, rule).has_plenty_of_states();
            let history = offers.read_since(self.history_since, rule).plentiful_history(fetches);
            self.settle(Parts { state, ..history });
        }
    }

    /// Takes in what two independent places have given back.
    pub fn count_archives(&mut self, read: ReadBack) {
        if let Some(read) = read.since(self.history_since) {
            self.settle(Parts { blocks: read.into_heights(), ..Parts::default() });
        }
    }

    /// Says that the node is about to delete the blocks that were `read` back.
    pub fn hand_over(&mut self, read: ReadBack) {
        self.handed_over.extend(read.into_heights());
    }

    fn settle(&mut self, read: Parts) {
        self.settled = self.settled.or(&self.awaited.and(&read));
        self.awaited = self.awaited.clone().without(&read);
    }

    /// What the gates wait for.
    pub fn unread(&self, own: &Own) -> Unread {
        let lacked = self.awaited.and(&own.absent());
        Unread {
            state: lacked.state,
            blocks: size(&lacked.blocks),
            headers: size(&lacked.headers),
            own_copy: lacked != self.awaited,
        }
    }

    /// The history that a wipe may take. What a node cannot read or does not see, as on a disk that is not mounted,
    /// may be there all the same.
    pub fn at_stake(&self, own: &Own) -> Parts {
        let elsewhere = self.settled.clone().without(&own.doubted);
        own.held.or(&own.lacks().without(&elsewhere))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without the state, and without the first 10 of 20 blocks.
    fn incomplete() -> Own {
        let all = Set::from([1..=20]);
        let kept = Parts { state: true, blocks: all.clone(), headers: all.clone() };
        let held = Parts { state: false, blocks: Set::from([11..=20]), headers: all };
        Own { top: 20, kept, held, ..Own::default() }
    }

    #[test]
    fn an_upgrade_vouches_for_no_state_that_the_node_lacks() {
        let (own, now) = (incomplete(), Instant::now());
        // An empty state is kept from the second start on.
        for origin in [StateOrigin::Empty, StateOrigin::Copied, StateOrigin::Kept] {
            let mut reliance = Reliance::inherited(now).resumed(own.top, origin);
            reliance.observe(&own, now);
            let unread = reliance.unread(&own);
            assert_eq!((unread.state, unread.blocks), (true, 0), "{origin:?}");
        }
    }

    #[test]
    fn an_upgrade_vouches_for_no_block_that_the_node_has_yet_to_fetch() {
        let (own, now) = (incomplete(), Instant::now());
        let mut reliance = Reliance::inherited(now).inheriting_nothing(own.top);
        reliance.observe(&own, now);
        assert_eq!(reliance.unread(&own).blocks, 10);
        assert_eq!(reliance.at_stake(&own).blocks, own.kept.blocks);
    }
}
