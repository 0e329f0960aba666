//! When the validators' word is enough to believe that the chain ends at a height.
//!
//! Among the words for that height or a lower one, two counts must each reach f + 1:
//!
//! - those that answered, so that one of them is honest. This node is among them only once it has
//!   been current, or f liars and its own ignorance would do;
//! - those that are not blank, so that one of them was in any quorum that has
//!   taken the chain further, and has not been wiped since.
//!
//! A set that has made no block yet may be mostly blank by right. There, one member that is not is
//! enough, if the whole set has answered.

use crate::faults;

/// One validator's statement that it knows of nothing final above `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    /// At least that of its tip.
    pub height: u64,
    /// Whether it started with an empty disk and has not been current since, so that it may have
    /// forgotten a longer chain.
    pub blank: bool,
}

/// The words of one set's members on one nonce.
pub struct Tally {
    members: usize,
    needed: usize,
    /// Of the first block that this set signs.
    first_height: u64,
    /// Each with whether it may count as the honest one.
    words: Vec<(Word, bool)>,
}

impl Tally {
    /// For a set of so many `members`, whose first epoch begins at `first_height`.
    pub fn new(members: usize, first_height: u64) -> Self {
        let (needed, first_height) = (faults(members) + 1, first_height.max(1));
        Self { members, needed, first_height, words: Vec::new() }
    }

    /// This node's own word, if it is a member.
    pub fn hear_self(&mut self, word: Word, has_been_current: bool) {
        self.words.push((word, has_been_current));
    }

    /// At most once for each other member.
    pub fn hear(&mut self, word: Word) {
        self.words.push((word, true));
    }

    /// How many more words, none of them blank, would show that the chain ends at `height`.
    pub fn lacking(&self, height: u64) -> usize {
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
    pub fn may_suffice(&self, known: u64) -> bool {
        [known.max(self.first_height - 1), u64::MAX].iter().any(|height| self.lacking(*height) == 0)
    }

    /// Whether a quorum is up, and only lost disks stand in the way.
    pub fn is_too_blank(&self, known: u64) -> bool {
        !self.may_suffice(known) && self.words.len() > self.members - self.needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a blank member makes of so many others' words, which are all for `height`.
    fn believes(members: usize, height: u64, blank: usize, not_blank: usize) -> bool {
        let mut tally = Tally::new(members, 0);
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
