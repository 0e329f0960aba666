//! What a disk may vouch for.
//!
//! A home vouches for a key only if no other home can have signed with it since. [Terms](crate::Terms) see to that within
//! one validator set: those who have recorded a takeover meet every quorum of that set. They need not meet any of the next.
//! So a home [keeps its key](Entry::keeps_its_key) in a new set only if it had it at the end of the set before.
//!
//! A home that cannot show that has lost no vote for all it knows. It is *in doubt*, which its operator can end.
//! `journal/consensus/what-a-disk-vouches-for.md` has the argument.

use commonware_consensus::types::{Round, View};

/// What a disk says of its key's votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Votes {
    /// It has all that were signed from it, and has voted since it last lacked any.
    Kept,
    /// It has none, and no sign that the key has signed any.
    Empty,
    /// It was wiped, restored or damaged while the key was in office, or has left the signing to another home.
    Lacking,
}

impl Votes {
    /// Those of a disk with these marks. That of a loss means nothing once the disk has voted again.
    pub fn of(is_blank: bool, has_lost_votes: bool) -> Self {
        match (is_blank, has_lost_votes) {
            (false, _) => Self::Kept,
            (true, false) => Self::Empty,
            (true, true) => Self::Lacking,
        }
    }
}

/// Where a key stands at the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Office {
    /// Its set has made the tip.
    Held,
    /// It is in no set, or in one that has yet to make a block.
    Awaited,
}

/// How a home counts among those who answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It vouches for all of its key's votes.
    Sound,
    /// It vouches that its key has none in the set that is to come.
    Newcomer,
    /// It is blank until it has voted, or its operator says that no other home has signed.
    InDoubt,
    /// It is blank until it has voted.
    Lost,
}

impl Standing {
    /// That of a home that has caught up. It `is_unsure` as [`Terms::is_unsure`](crate::Terms::is_unsure) says.
    pub fn of(votes: Votes, is_unsure: bool, office: Office) -> Self {
        match (votes, is_unsure, office) {
            (Votes::Kept, false, _) => Self::Sound,
            (Votes::Kept, true, _) => Self::InDoubt,
            (Votes::Empty, false, Office::Awaited) => Self::Newcomer,
            (Votes::Empty | Votes::Lacking, ..) => Self::Lost,
        }
    }

    /// Whether its answers count as those of a disk that remembers.
    pub fn vouches(self) -> bool {
        matches!(self, Self::Sound | Self::Newcomer)
    }
}

/// What a home knows when it first finds its key in a new set.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The block that hands over to that set, unless the tip is past it.
    pub handover: Option<Handover>,
    /// The highest round that its disk has marked, unless the disk is marked as blank.
    pub marked: Option<Round>,
    /// Whether it has [tenure](crate::Tenure) at this moment, in the last epoch of the set before.
    pub has_tenure: bool,
}

/// The last block of a set.
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    /// The round that first proposed it.
    pub round: Round,
    /// Whether the home's key is in the set that ends.
    pub was_member: bool,
}

impl Entry {
    /// Whether no other home can have taken the key over in an earlier set. A quorum of the old set passes
    /// this even after a crash, since it has voted for the last block.
    ///
    /// The home of a key that is to be added marks the epoch once it has tenure there. A blank disk has no mark to show,
    /// and its [`Standing`] says whether it is a newcomer.
    pub fn keeps_its_key(self) -> bool {
        let was_there = |Handover { round, was_member }| {
            let end = if was_member { round } else { Round::new(round.epoch(), View::zero()) };
            self.marked.map_or(!was_member, |marked| marked >= end)
        };
        self.has_tenure || self.handover.is_some_and(was_there)
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::Epoch;

    use super::*;

    fn round(epoch: u64, view: u64) -> Round {
        Round::new(Epoch::new(epoch), View::new(view))
    }

    #[test]
    fn only_a_home_that_was_there_at_the_end_of_a_set_keeps_its_key_in_the_next() {
        for (marked, was_member, keeps) in [
            (Some(round(3, 9)), true, true),
            (Some(round(3, 8)), true, false),
            (Some(round(3, 0)), false, true),
            (Some(round(2, 9)), false, false),
            (None, false, true),
            (None, true, false),
        ] {
            let handover = Some(Handover { round: round(3, 9), was_member });
            let entry = Entry { handover, marked, has_tenure: false };
            assert_eq!(entry.keeps_its_key(), keeps, "{entry:?}");
            assert!(!Entry { handover: None, ..entry }.keeps_its_key());
            assert!(Entry { handover: None, has_tenure: true, ..entry }.keeps_its_key());
        }
    }
}
