//! When the validators' attestation is enough to believe that the chain ends at a height.
//!
//! Among the attestations for that height or a lower one, this node's own included, two counts must hold:
//!
//! - A quorum has answered. It shares n - 2f members with those that know of a final block, more
//!   than may lie or have lost their disks. Fewer will not do, even to renew a lease: f liars and
//!   f honest members that are cut off would agree on an old head for ever.
//! - f + 1 are not blank, so that one of them was in any quorum that has
//!   taken the chain further, and has not been wiped since.
//!
//! A set that has made no block yet may be mostly blank by right. There, one member that is not is
//! enough, if the whole set has answered. But a blank member of the set before it has lost its disk. If
//! more of those have than any chain is promised to survive, the set may have made blocks and forgotten.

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
    /// The members that were in the set before, by their index in this one.
    veterans: Vec<usize>,
    /// How many more of those may be blank. `None` once too many are.
    spare_disks: Option<usize>,
}

impl Tally {
    /// For a set of so many `members`, whose first epoch begins at `first_height`.
    pub fn new(members: usize, first_height: u64) -> Self {
        let (needed, first_height) = (faults(members) + 1, first_height.max(1));
        let (attestations, veterans) = (Vec::new(), Vec::new());
        Self { members, needed, first_height, attestations, veterans, spare_disks: Some(0) }
    }

    /// For a set that follows one of so many `members`, of which the `veterans` are in both.
    pub fn after(self, members: usize, veterans: Vec<usize>) -> Self {
        // A set that has shrunk can lose fewer disks than the one before.
        let too_many = |members| members - 2 * faults(members);
        let spare_disks = too_many(members).min(too_many(self.members)).checked_sub(1);
        Self { veterans, spare_disks, ..self }
    }

    /// [`Self::hear`], for the member with this index.
    pub fn hear_from(&mut self, member: usize, attestation: Attestation) {
        if attestation.blank && self.veterans.contains(&member) {
            self.spare_disks = self.spare_disks.and_then(|spare| spare.checked_sub(1));
        }
        self.hear(attestation);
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
        let may_be_new = height < self.first_height && self.spare_disks.is_some();
        if may_be_new && answered == self.members && not_blank > 0 {
            return 0;
        }
        self.quorum().saturating_sub(answered).max(self.needed.saturating_sub(not_blank))
    }

    /// Whether a quorum, blank or not, knows of nothing above `height`.
    fn has_quorum(&self, height: u64) -> bool {
        self.up_to(height).count() >= self.quorum()
    }

    /// Whether the attestations suffice for `known`, or would for a higher header, should one be verified.
    pub fn may_suffice(&self, known: u64) -> bool {
        [known.max(self.first_height - 1), u64::MAX].iter().any(|height| self.lacking(*height) == 0)
    }

    /// Whether a quorum is up, and only lost disks stand in the way.
    pub fn is_too_blank(&self, known: u64) -> bool {
        !self.may_suffice(known) && self.has_quorum(u64::MAX)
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
            (tally.may_suffice(7), tally.is_too_blank(7))
        };
        assert_eq!(outlook(&[(7, false); 2]), (false, false));
        assert_eq!(outlook(&[(9, false); 3]), (true, false), "a header for 9 may yet come");
        assert_eq!(outlook(&[(7, false), (0, true), (0, true)]), (false, true));
    }

    #[test]
    fn a_new_set_may_be_mostly_blank_for_a_node_that_is_behind_its_handover() {
        let mut tally = Tally::new(4, 20);
        (0..4).for_each(|index| tally.hear(Attestation { height: 19, blank: index > 0 }));
        assert!(tally.may_suffice(0) && !tally.may_suffice(20));
    }

    #[test]
    fn a_new_set_starts_with_as_many_old_members_wiped_as_are_allowed_and_no_more() {
        for (old, allowed) in [(4, 1), (6, 3), (7, 2), (300, 101)] {
            for wiped in [allowed, allowed + 1] {
                let mut tally = Tally::new(1000, 20).after(old, (0..old).collect());
                for member in 0..1000 {
                    let blank = !(wiped..old).contains(&member);
                    tally.hear_from(member, Attestation { height: 19, blank });
                }
                assert_eq!(tally.lacking(19) == 0, wiped == allowed, "{wiped} of {old}");
                assert_eq!(tally.is_too_blank(19), wiped > allowed);
            }
        }
    }

    #[test]
    fn a_set_that_has_shrunk_does_not_begin_again_with_one_disk_left() {
        let mut tally = Tally::new(4, 20).after(6, (0..4).collect());
        for member in 0..4 {
            tally.hear_from(member, Attestation { height: 19, blank: member > 0 });
        }
        assert!(tally.lacking(19) > 0);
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
