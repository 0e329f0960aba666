//! When the validators' attestation is enough to believe that the chain ends at a height.
//!
//! Among the attestations for that height or a lower one, this node's own included, two counts must hold:
//!
//! - A quorum has answered. It shares n - 2f members with those that know of a final block, more
//!   than may lie or have lost their disks. Fewer will not do, even to renew a lease: f liars and
//!   f honest members that are cut off would agree on an old head for ever.
//! - f + 1 are not blank, so that one of them was in any quorum that has
//!   taken the chain further, and has not been wiped since.

use crate::faults;

/// One validator's statement that it knows of nothing final above `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// At least that of its tip.
    pub height: u64,
    /// Whether it started with an empty disk and no tally has held for it since, so that it may have
    /// forgotten a longer chain.
    pub blank: bool,
}

/// The attestations of one set's members on one nonce.
#[derive(Clone)]
pub struct Tally {
    members: usize,
    /// f + 1.
    needed: usize,
    /// Of the first block that this set signs.
    first_height: u64,
    attestations: Vec<Attestation>,
}

impl Tally {
    /// For a set of so many `members`, whose first epoch begins at `first_height`.
    pub fn new(members: usize, first_height: u64) -> Self {
        let (needed, first_height) = (faults(members) + 1, first_height.max(1));
        Self { members, needed, first_height, attestations: Vec::new() }
    }

    /// At most once for each member, which may be this node.
    pub fn hear(&mut self, attestation: Attestation) {
        self.attestations.push(attestation);
    }

    /// How many more attestations, none of them blank, would show that the chain ends at `height`.
    pub fn lacking(&self, height: u64) -> usize {
        // The handover to this set is a final block, whatever its members know.
        if height < self.first_height - 1 {
            return self.needed;
        }
        let answered = self.up_to(height).count();
        let not_blank = self.up_to(height).filter(|attestation| !attestation.blank).count();
        self.quorum().saturating_sub(answered).max(self.needed.saturating_sub(not_blank))
    }

    /// Whether the attestations suffice for some height, should its header be verified.
    pub fn may_suffice(&self) -> bool {
        self.lacking(u64::MAX) == 0
    }

    /// Whether a quorum is up, and only lost disks stand in the way.
    pub fn is_too_blank(&self) -> bool {
        !self.may_suffice() && self.attestations.len() >= self.quorum()
    }

    fn up_to(&self, height: u64) -> impl Iterator<Item = &Attestation> {
        self.attestations.iter().filter(move |attestation| attestation.height <= height)
    }

    fn quorum(&self) -> usize {
        self.members - (self.needed - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a blank member makes of so many others' attestations, which are all for `height`.
    fn believes(members: usize, height: u64, blank: usize, not_blank: usize) -> bool {
        let mut tally = Tally::new(members, 0);
        tally.hear(Attestation { height: 0, blank: true });
        (0..blank + not_blank)
            .for_each(|index| tally.hear(Attestation { height, blank: index < blank }));
        tally.lacking(height) == 0
    }

    #[test]
    fn liars_and_as_many_that_are_cut_off_are_no_evidence() {
        for (members, faults) in [(4, 1), (7, 2), (300, 99)] {
            let mut tally = Tally::new(members, 0);
            (0..2 * faults).for_each(|_| tally.hear(Attestation { height: 7, blank: false }));
            assert_eq!(tally.lacking(7), members - 3 * faults);
        }
    }

    #[test]
    fn no_attestations_put_the_end_of_the_chain_before_the_handover_to_their_set() {
        let mut tally = Tally::new(4, 20);
        (0..4).for_each(|_| tally.hear(Attestation { height: 7, blank: false }));
        assert!(tally.lacking(18) > 0);
        assert_eq!(tally.lacking(19), 0);
    }

    #[test]
    fn an_attestation_counts_only_from_its_own_height_on() {
        let mut tally = Tally::new(4, 0);
        [7, 7, 9].into_iter().for_each(|height| tally.hear(Attestation { height, blank: false }));
        assert_eq!([6, 7, 9].map(|height| tally.lacking(height)), [3, 1, 0]);
    }

    #[test]
    fn a_poll_that_fails_tells_too_few_attestations_from_too_many_blank_ones() {
        let outlook = |attestations: &[(u64, bool)]| {
            let mut tally = Tally::new(4, 0);
            attestations
                .iter()
                .for_each(|&(height, blank)| tally.hear(Attestation { height, blank }));
            (tally.may_suffice(), tally.is_too_blank())
        };
        assert_eq!(outlook(&[(7, false); 2]), (false, false));
        assert_eq!(outlook(&[(9, false); 3]), (true, false), "a header for 9 may yet come");
        assert_eq!(outlook(&[(7, false), (0, true), (0, true)]), (false, true));
    }

    #[test]
    fn a_quorum_that_has_forgotten_is_no_evidence() {
        for height in [0, 7] {
            assert!(!believes(4, height, 2, 0));
            assert!(!believes(4, height, 3, 0));
            assert!(!believes(4, height, 1, 1), "the one may have slept through it all");
            assert!(!believes(4, height, 2, 1));
        }
    }

    #[test]
    fn a_bare_quorum_with_as_many_wiped_as_are_allowed_is_enough() {
        assert!(believes(4, 7, 0, 2));
        assert!(believes(9, 7, 3, 3));
        assert!(!believes(9, 7, 6, 2));
    }
}
