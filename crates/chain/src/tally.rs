//! When the validators' word is enough to believe that the chain ends at a height. No I/O.
//!
//! Two counts must each reach f + 1:
//!
//! - those that answered, so that one of them is honest. This node is among them only once it has
//!   been current, or f liars and its own ignorance would do;
//! - those that are not [blank](crate::blank), so that one of them was in any quorum that has
//!   taken the chain further, and has not been wiped since.
//!
//! A set that has made no block yet may be mostly blank by right. There, one member that is not is
//! enough, if the whole set has answered.

use kestrel_ledger::{Epochs, ValidatorSet};

use crate::word::Word;

pub(crate) struct Tally {
    members: usize,
    needed: usize,
    /// Of the first block that this set signs.
    first_height: u64,
    heard: usize,
    /// 1 while this node's own word is in `heard`, and does not count as honest.
    unproven: usize,
    not_blank: usize,
    highest: u64,
}

impl Tally {
    pub(crate) fn new(set: &ValidatorSet, epochs: Epochs, tip: u64) -> Self {
        Self {
            members: set.len(),
            needed: set.faults() + 1,
            first_height: epochs.first(set.first_epoch()).max(1),
            heard: 0,
            unproven: 0,
            not_blank: 0,
            highest: tip,
        }
    }

    pub(crate) fn hear_self(&mut self, blank: bool, has_been_current: bool) {
        self.hear(Word { height: self.highest, blank });
        self.unproven = usize::from(!has_been_current);
    }

    /// At most once for each member.
    pub(crate) fn hear(&mut self, word: Word) {
        self.heard += 1;
        self.not_blank += usize::from(!word.blank);
        self.highest = self.highest.max(word.height);
    }

    /// How many more answers are wanted, if none of them is blank.
    pub(crate) fn lacking(&self) -> usize {
        let is_new_set =
            self.highest < self.first_height && self.heard == self.members && self.not_blank > 0;
        let answered = self.heard - self.unproven;
        self.needed.saturating_sub(if is_new_set { answered } else { answered.min(self.not_blank) })
    }

    /// Whether a quorum is up, and only lost disks stand in the way.
    pub(crate) fn is_too_blank(&self) -> bool {
        self.lacking() > 0 && self.heard > self.members - self.needed
    }

    pub(crate) fn height(&self) -> Option<u64> {
        (self.lacking() == 0).then_some(self.highest)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    /// What a blank member makes of so many others' words, which are all for `height`.
    fn believes(members: usize, height: u64, blank: usize, not_blank: usize) -> bool {
        let committee = Committee::new(members, 10, kestrel_trie::Hash([1; 32]));
        let mut tally = Tally::new(committee.set(), committee.genesis().epochs(), 0);
        tally.hear_self(true, false);
        (0..blank + not_blank).for_each(|index| tally.hear(Word { height, blank: index < blank }));
        tally.height() == Some(height)
    }

    #[test]
    fn a_quorum_that_has_forgotten_is_no_evidence() {
        for height in [0, 7] {
            assert!(!believes(4, height, 2, 0));
            assert!(!believes(4, height, 3, 0));
            assert!(!believes(4, height, 1, 1), "the one may have slept through it all");
        }
        assert!(!believes(4, 7, 2, 1));
    }

    #[test]
    fn a_bare_quorum_with_as_many_wiped_as_are_allowed_is_enough() {
        assert!(believes(4, 7, 0, 2));
        assert!(believes(9, 7, 3, 3));
        assert!(!believes(9, 7, 6, 2));
    }

    #[test]
    fn a_new_chain_starts_from_one_founder_with_the_state_once_all_are_there() {
        assert!(believes(4, 0, 2, 1));
        assert!(!believes(9, 0, 6, 1));
        assert!(believes(9, 0, 7, 1));
    }
}
