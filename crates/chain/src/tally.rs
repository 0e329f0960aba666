//! When the validators' word is enough to believe that the chain ends at a height. No I/O.
//!
//! Among the words for that height or a lower one, two counts must each reach f + 1:
//!
//! - those that answered, so that one of them is honest. This node is among them only once it has
//!   been current, or f liars and its own ignorance would do;
//! - those that are not [blank](crate::blank), so that one of them was in any quorum that has
//!   taken the chain further, and has not been wiped since.
//!
//! A set that has made no block yet may be mostly blank by right. There, one member that is not is
//! enough, if the whole set has answered.

use kestrel_ledger::{Epochs, ValidatorSet};

/// One validator's statement that it knows of nothing final above `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Word {
    pub(crate) height: u64,
    /// Whether it [may have forgotten](crate::blank) a longer chain.
    pub(crate) blank: bool,
}

pub(crate) struct Tally {
    members: usize,
    needed: usize,
    /// Of the first block that this set signs.
    first_height: u64,
    /// Each with whether it may count as the honest one.
    words: Vec<(Word, bool)>,
}

impl Tally {
    pub(crate) fn new(set: &ValidatorSet, epochs: Epochs) -> Self {
        Self {
            members: set.len(),
            needed: set.faults() + 1,
            first_height: epochs.first(set.first_epoch()).max(1),
            words: Vec::new(),
        }
    }

    pub(crate) fn hear_self(&mut self, word: Word, has_been_current: bool) {
        self.words.push((word, has_been_current));
    }

    /// At most once for each other member.
    pub(crate) fn hear(&mut self, word: Word) {
        self.words.push((word, true));
    }

    /// How many more words, none of them blank, would show that the chain ends at `height`.
    pub(crate) fn lacking(&self, height: u64) -> usize {
        // The handover to this set is a final block, whatever its members know.
        if height < self.first_height - 1 {
            return self.needed;
        }
        let heard = self.words.iter().filter(|(word, _)| word.height <= height);
        let answered = heard.clone().filter(|(_, counts)| *counts).count();
        let not_blank = heard.clone().filter(|(word, _)| !word.blank).count();
        let is_new_set = height < self.first_height && heard.count() == self.members;
        let enough = if is_new_set && not_blank > 0 { answered } else { answered.min(not_blank) };
        self.needed.saturating_sub(enough)
    }

    /// Whether the words suffice for `known`, or would for a higher header, should one be verified.
    pub(crate) fn may_suffice(&self, known: u64) -> bool {
        [known.max(self.first_height - 1), u64::MAX].iter().any(|height| self.lacking(*height) == 0)
    }

    /// Whether a quorum is up, and only lost disks stand in the way.
    pub(crate) fn is_too_blank(&self, known: u64) -> bool {
        !self.may_suffice(known) && self.words.len() > self.members - self.needed
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    /// What a blank member makes of so many others' words, which are all for `height`.
    fn believes(members: usize, height: u64, blank: usize, not_blank: usize) -> bool {
        let committee = Committee::new(members, 10, kestrel_trie::Hash([1; 32]));
        let mut tally = Tally::new(committee.set(), committee.genesis().epochs());
        tally.hear_self(Word { height: 0, blank: true }, false);
        (0..blank + not_blank).for_each(|index| tally.hear(Word { height, blank: index < blank }));
        tally.lacking(height) == 0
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
