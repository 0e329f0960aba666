//! Where trust begins, for a node and for every command that is given its home. No I/O.

use std::time::Duration;

use kestrel_ledger::{Checkpoint, Expired, Genesis, Handover, ProofError, Trust};

use crate::lineage::Lineage;

/// The newest validator set that a home knows of, with those before it as far as its handovers go.
pub struct Known {
    pub(crate) lineage: Lineage,
    /// Whether a checkpoint vouches for the sets, and not genesis.
    pub(crate) is_pinned: bool,
    /// When a checkpoint last saw that set in office, or one before it.
    in_office_ms: u64,
}

impl Known {
    /// From the operator's checkpoint `pinned`, the node's `own`, and its `saved` handovers. The
    /// latest set wins, whatever the dates are: all earlier ones are known to have retired.
    pub fn newest(
        genesis: &Genesis,
        pinned: Option<Checkpoint>,
        own: Option<Checkpoint>,
        saved: Vec<Handover>,
        now_ms: u64,
    ) -> Result<Self, ProofError> {
        let given = Lineage::restore(genesis, pinned.as_ref(), saved.clone())?;
        let later = own.as_ref().filter(|own| own.set.serial() > given.latest().serial());
        let lineage =
            if later.is_some() { Lineage::restore(genesis, later, saved)? } else { given };
        let is_pinned = later.is_some() || pinned.is_some();

        // The node's own date is ahead only if the clock has been set back, which must not stop it.
        let dates = [pinned.map(|it| it.in_office_ms), own.map(|it| it.in_office_ms.min(now_ms))];
        let holds = |date| genesis.trusting().is_some_and(|it| it.time_left(date, now_ms).is_ok());
        let best = dates.into_iter().flatten().max_by_key(|&date| (holds(date), date));
        Ok(Self { lineage, is_pinned, in_office_ms: best.unwrap_or(0) })
    }

    /// The sets, for a client.
    pub fn trust(&self) -> Trust {
        let mut trust = self.lineage.trust().clone();
        trust.redate(self.in_office_ms);
        trust
    }

    /// For how long a node may run unless it becomes current. `None` on a chain with no trusting period.
    pub(crate) fn time_left(
        &self,
        accepts_expired: bool,
        now_ms: u64,
    ) -> Result<Option<Duration>, Expired> {
        let Some(trusting) = self.lineage.trust().genesis().trusting() else { return Ok(None) };
        match trusting.time_left(self.in_office_ms, now_ms) {
            Err(_) if accepts_expired => Ok(Some(trusting.period())),
            left => left.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Action, Trusting, ValidatorSet,
        testing::{Committee, candidate},
    };
    use kestrel_trie::Hash;

    use super::*;

    #[test]
    fn the_latest_set_wins_and_a_recent_date_counts_only_together_with_its_set() {
        let trusting = Trusting { period_s: 100, since_ms: 0 };
        let mut chain = Committee::new(4, 2, Hash([0; 32])).with_trusting(trusting);
        let (chain_id, first) = (*chain.genesis().chain_id(), chain.set().clone());
        let change = chain.change(Action::Add(candidate(4)));
        let last = chain.extend(Hash([0; 32]), Vec::new(), vec![change]);
        let (second, handover) = (last.next_set.clone(), last.handover().unwrap());
        let at = |set: &ValidatorSet, s: u64| {
            Some(Checkpoint { chain_id, set: set.clone(), in_office_ms: 1000 * s })
        };
        // The set, and the seconds that are left of it.
        let decide = |pinned, own, has_handover: bool| {
            let saved = Vec::from_iter(has_handover.then(|| handover.clone()));
            let known = Known::newest(chain.genesis(), pinned, own, saved, 1_000_000).unwrap();
            let left = known.time_left(false, 1_000_000).ok().flatten();
            assert_eq!(known.trust().check_age(1_000_000).is_ok(), left.is_some());
            assert!(known.time_left(true, 1_000_000).is_ok());
            assert!(!has_handover || known.trust().set_for(0) == Some(&first));
            (known.trust().latest().serial(), left.map(|it| it.as_secs()))
        };
        assert_eq!(decide(None, None, true), (1, None));
        assert_eq!(decide(at(&second, 899), at(&second, 800), true), (1, None));
        assert_eq!(decide(at(&first, 950), None, false), (0, Some(50)));
        assert_eq!(decide(at(&first, 5), at(&second, 990), true), (1, Some(90)));
        assert_eq!(decide(None, at(&first, 990), true), (1, Some(90)));
        // The handovers are lost.
        assert_eq!(decide(None, at(&second, 990), false), (1, Some(90)));
        assert_eq!(decide(at(&first, 950), at(&second, 990), false), (1, Some(90)));
        assert_eq!(decide(at(&first, 950), at(&second, 5), false), (1, Some(50)));
        assert_eq!(decide(None, at(&second, 5), false), (1, None));
        // A date far ahead is refused, unless it is the node's own.
        for has_handover in [false, true] {
            let ahead = || at(&second, 1 << 30);
            assert_eq!(decide(ahead(), None, has_handover), (1, None));
            assert_eq!(decide(ahead(), at(&second, 990), has_handover), (1, Some(90)));
            assert_eq!(decide(None, ahead(), has_handover), (1, Some(100)));
        }
    }
}
