//! The peers that have read their disks back. Only their claims let a copy go.

use tokio::time::Instant;

use super::{Claim, Count, LastReading, Offers, Rule, size, without};
use crate::{CheckedCopies, Leaver, Parts, ReadBack};

/// The claims of peers that have read their disks since some moment.
pub struct Checked<'a, A> {
    since: Instant,
    states: Count<'a, A>,
    histories: Count<'a, A>,
}

impl<A> Offers<A> {
    /// Leaves out each claim that rests on no reading `since` then.
    pub fn read_since(&self, since: Instant, rule: Rule) -> Checked<'_, A> {
        let of = |reading: fn(&Claim) -> LastReading| {
            let mut count = self.count(rule);
            count.claims.retain(|(_, it)| !reading(it).is_due(Some(since)));
            count
        };
        Checked { since, states: of(|it| it.state_read), histories: of(|it| it.archive_read) }
    }
}

impl<A> Checked<'_, A> {
    /// What would be left of all that is [`at_stake`](crate::Reliance::at_stake) without this node, and without those
    /// `ahead` that are to be wiped.
    pub fn after_wipe(
        mut self,
        at_stake: Parts,
        archives: Option<ReadBack>,
        ahead: &[Leaver],
    ) -> CheckedCopies {
        // Anyone can claim another's key, so only a claim that has an intent of its own is left out.
        let goes = |claim: &Claim| ahead.iter().any(|it| it.wipes && it.key == claim.key);
        for count in [&mut self.states, &mut self.histories] {
            count.claims.retain(|(_, claim)| claim.intent.is_none() || !goes(claim));
        }
        let Parts { mut blocks, headers, .. } = at_stake;
        if let Some(archives) = archives.and_then(|it| it.since(self.since)) {
            blocks = archives.leaves_to_keep(blocks);
        }
        CheckedCopies {
            state_copies: self.states.state_copies() as u64,
            scarce_blocks: size(&without(blocks, &self.histories.spare_blocks())),
            scarce_headers: size(&without(headers, &self.histories.beyond_liars(|it| &it.headers))),
        }
    }

    pub(crate) fn has_plenty_of_states(&self) -> bool {
        self.states.has_plenty_of_states()
    }

    /// What a node may be ready without. One that never `fetches` old blocks counts followers too.
    pub(crate) fn plentiful_history(&self, fetches: bool) -> Parts {
        let mut blocks = self.histories.plenty(|it| &it.blocks);
        if !fetches {
            blocks.extend(self.histories.claimed_by_three());
        }
        Parts { state: false, blocks, headers: self.histories.plenty(|it| &it.headers) }
    }
}
