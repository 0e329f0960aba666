//! Which votes cannot contradict one that this validator may have forgotten.
//!
//! An old disk looks like any other, so every process assumes that an earlier one signed votes
//! which it knows nothing of. It asks each validator for the highest round in which that validator
//! had signed when this process started. Let the *high water* be the lowest round that a quorum of
//! these claims stay at or below. No certificate for a later round can have existed then. So:
//!
//! - the earlier process entered at most the next view, and signed nothing beyond it;
//! - in that next view it held no notarization, and signed no `finalize`.
//!
//! Hence `nullify` is safe above the high water, and every vote is safe from two views above it.
//! The one exception is a `nullify` in a view where a quorum has timed out without a `finalize`,
//! for such a view never becomes final.
//!
//! Claims are believed only from a set that is still in office, so nothing opens until the node
//! has caught up. And f + 1 of them must come from validators that remember what they signed, as a
//! newcomer does, and that have begun that set. `journal/consensus/double-signing.md` has the argument in full.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use commonware_consensus::types::{Epoch, Round, View};

use crate::faults;

/// What one validator says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    /// As far as its disk knows, it had neither signed in a later round nor begun a later epoch when
    /// the asking process started.
    pub signed: Round,
    /// The same for every disk that it ever had. `None` while it is *blank*: its disk began empty,
    /// and it has not voted above its own high water since.
    pub ever_signed: Option<Round>,
    /// The round in which it has timed out, unless it has signed in a later one since. It never
    /// signs a `finalize` there.
    pub timed_out: Round,
}

/// What may be signed in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Nothing yet: the node has not caught up, or too few have answered.
    Unknown,
    /// Nothing, unless more answers lower the high water or show that the view is dead.
    Nothing,
    /// Only a `nullify`.
    Nullify,
    /// Any vote.
    Everything,
}

impl Permission {
    /// Whether a `nullify` may be signed.
    pub fn admits_nullify(self) -> bool {
        matches!(self, Self::Nullify | Self::Everything)
    }
}

/// The claims gathered since this process started, its own among them. `K` names a validator.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fence<K> {
    me: K,
    claims: BTreeMap<K, Claim>,
    /// Those whose newest answer, and so whose `timed_out`, came from a blank disk.
    blank: BTreeSet<K>,
    /// The epoch that was current when the node caught up. Earlier sets have no say: a few lost
    /// disks can be a whole quorum of a small set that has long been replaced.
    first_epoch: Option<Epoch>,
    /// The first round of the newest set. A home judges whether it [keeps its key](crate::Entry) only when it gets there,
    /// so a claim from before vouches for nothing.
    set_begins: Round,
    /// Whether the node wants nothing signed for now.
    is_held: bool,
    /// The round that first proposed the newest final block, and that epoch's validators.
    newest_final: Option<(Round, Arc<[K]>)>,
    /// This epoch and all later ones began after this process did.
    clear_from: Option<Epoch>,
    /// The high water when this process last voted, or that vote's round if lower. It no longer
    /// counts as a fault then, so others may lose their disks, and their answers must open nothing.
    floor: Round,
    /// Covers the votes of disks that were lost, unless this validator is blank.
    lost_votes: Option<Round>,
    /// Withdrawn by a signature in a later round. This validator may have forgotten a `finalize`
    /// there, and must not vouch for the timeout once it counts as sound.
    timed_out: Round,
}

impl<K: Ord + Clone> Fence<K> {
    /// `on_disk` is a round above which this disk holds no vote.
    pub fn new(me: K, on_disk: Round, is_blank: bool) -> Self {
        let mut fence = Self {
            me: me.clone(),
            claims: BTreeMap::new(),
            blank: BTreeSet::new(),
            first_epoch: None,
            set_begins: Round::zero(),
            is_held: false,
            newest_final: None,
            clear_from: None,
            floor: Round::zero(),
            lost_votes: (!is_blank).then(Round::zero),
            timed_out: Round::zero(),
        };
        fence.hear(me, fence.claim(on_disk));
        fence
    }

    /// Shuts the fence, or lets it open again. It goes on learning meanwhile.
    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// Records that the node has caught up, and found the chain in `epoch`. A *newcomer* knows that it has
    /// lost no vote of that epoch, and so is not blank although it has yet to vote.
    pub fn catch_up(&mut self, epoch: Epoch, is_newcomer: bool) {
        self.first_epoch = Some(epoch);
        if is_newcomer {
            self.lost_votes.get_or_insert(Round::new(epoch, View::zero()));
        }
        let own = self.claims[&self.me];
        self.hear(self.me.clone(), Claim { timed_out: own.timed_out, ..self.claim(own.signed) });
    }

    /// Records that the node knows of a set whose first epoch this is.
    pub fn learn_of_set(&mut self, first: Epoch) {
        self.set_begins = self.set_begins.max(Round::new(first, View::zero()));
    }

    /// Whether it has [learnt](Self::learn_of_set) of that set, or of a later one.
    pub fn knows_of_set(&self, first: Epoch) -> bool {
        first <= self.set_begins.epoch()
    }

    /// Forgets all claims, for those to come speak of a later moment. This process had then `signed` in no
    /// later round.
    pub fn begin_again(&mut self, signed: Round) {
        (self.claims, self.blank, self.clear_from) = Default::default();
        self.hear(self.me.clone(), self.claim(signed));
    }

    /// Makes this validator blank. It must [begin again](Self::begin_again).
    pub(crate) fn stop_vouching(&mut self) {
        self.lost_votes = None;
    }

    /// Records an answer. The rounds signed speak of one moment, so the lowest are kept.
    /// `timed_out` is replaced, since a validator that loses its disk may come back in an earlier view.
    pub fn hear(&mut self, validator: K, claim: Claim) {
        match claim.ever_signed {
            Some(_) => self.blank.remove(&validator),
            None => self.blank.insert(validator.clone()),
        };
        let known = self.claims.entry(validator).or_insert(claim);
        known.signed = known.signed.min(claim.signed);
        known.ever_signed = known.ever_signed.into_iter().chain(claim.ever_signed).min();
        known.timed_out = claim.timed_out;
        self.look_for_clear_epoch();
    }

    /// Forgets the answers of `validator`.
    pub(crate) fn forget(&mut self, validator: &K) {
        self.claims.remove(validator);
        self.blank.remove(validator);
    }

    /// Records that a block first proposed in `round` is final.
    pub fn observe_final(&mut self, round: Round, voters: Arc<[K]>) {
        self.newest_final = Some((round, voters));
        self.look_for_clear_epoch();
    }

    /// Records that the engine has timed out in `round`, whether or not it may sign a `nullify`.
    pub fn time_out(&mut self, round: Round) {
        self.timed_out = self.timed_out.max(round);
        // The rounds signed are known from the start, and `hear` keeps the lowest.
        self.hear(
            self.me.clone(),
            Claim { timed_out: round, ..self.claim(self.claims[&self.me].signed) },
        );
    }

    /// Records a signature that the [permission](Self::permission) admitted.
    pub fn record_vote(&mut self, round: Round, voters: &[K]) {
        if round > self.timed_out {
            self.timed_out = Round::zero();
        }
        let high_water = self.high_water(voters).filter(|_| !self.is_clear(round.epoch()));
        self.floor = self.floor.max(high_water.map_or(self.floor, |it| it.min(round)));
        if high_water < Some(round) {
            self.lost_votes.get_or_insert(round);
        }
    }

    /// This validator's answer, given the highest round that its disk had signed in when the asking
    /// process started.
    pub fn claim(&self, signed: Round) -> Claim {
        let ever_signed = self.lost_votes.map(|lost| lost.max(signed));
        // A newcomer to one epoch may have forgotten a `finalize` of an earlier one.
        let is_vouched_for = self.lost_votes.is_none_or(|lost| lost <= self.timed_out);
        let timed_out = if is_vouched_for { self.timed_out } else { Round::zero() };
        Claim { signed, ever_signed, timed_out }
    }

    /// Whether this validator's disk began empty, and it has yet to vote above its high water.
    pub fn is_blank(&self) -> bool {
        self.lost_votes.is_none()
    }

    /// Whether nothing in `epoch` or after it is fenced.
    pub fn is_clear(&self, epoch: Epoch) -> bool {
        self.clear_from.is_some_and(|clear| clear <= epoch)
    }

    /// Whether `validator` has yet to answer, or was blank.
    pub fn lacks_answer(&self, validator: &K) -> bool {
        self.claims.get(validator).is_none_or(|claim| claim.ever_signed.is_none())
    }

    /// Whether a quorum has answered, and too few of it remember what they signed.
    pub fn is_too_blank(&self, voters: &[K]) -> bool {
        let remember = self.claims_of(voters).filter_map(|claim| self.vouched(claim));
        self.claims_of(voters).count() >= quorum(voters) && remember.count() <= faults(voters.len())
    }

    /// Whether it is shut in `round` only because claims speak of a moment before the set began. Without those, too few
    /// may remember, or a liar may be one of the f + 1 that do.
    pub fn should_begin_again(&self, round: Round, voters: &[K]) -> bool {
        let with_those = self.high_water_by(voters, |claim| claim.ever_signed);
        let is_in_the_way =
            |lower| self.high_water(voters).is_none_or(|it| lower < round && round <= it);
        self.believes(round.epoch())
            && !self.is_clear(round.epoch())
            && with_those.is_some_and(is_in_the_way)
    }

    /// Whether it knows from which round on it may sign, even if it is held.
    pub fn is_known(&self, epoch: Epoch, voters: &[K]) -> bool {
        self.believes(epoch) && (self.is_clear(epoch) || self.high_water(voters).is_some())
    }

    /// What may be signed in `round`, whose epoch has these `voters`.
    pub fn permission(&self, round: Round, voters: &[K]) -> Permission {
        if self.is_held || !self.believes(round.epoch()) {
            return Permission::Unknown;
        }
        if self.is_clear(round.epoch()) {
            return Permission::Everything;
        }
        let Some(high_water) = self.high_water(voters) else {
            return Permission::Unknown;
        };
        // An epoch's first view is entered without a certificate of that epoch.
        let high_water = high_water.max(Round::new(round.epoch(), View::zero()));
        if round <= high_water {
            return if self.is_dead(round, voters) {
                Permission::Nullify
            } else {
                Permission::Nothing
            };
        }
        if round.view().previous() == Some(high_water.view()) {
            Permission::Nullify
        } else {
            Permission::Everything
        }
    }

    /// Whether most answers so far will bar a `notarize` in `round`. It is a guess that saves work, and decides no vote.
    pub fn expects_to_bar(&self, round: Round) -> bool {
        let others =
            self.claims.iter().filter(|(key, it)| **key != self.me && it.ever_signed.is_some());
        let middle = nth_lowest(others.clone().count() / 2 + 1, others.map(|(_, it)| it.signed));
        let before = round.view().previous().unwrap_or(View::zero());
        middle.is_some_and(|it| Round::new(round.epoch(), before) <= it)
    }

    /// Whether no earlier process can have signed a `finalize` after `tip`. That is the round which
    /// proposed a final block, or view 0 of the epoch that follows it. `voters` are those of its epoch.
    pub fn is_past_earlier_votes(&self, tip: Round, voters: &[K]) -> bool {
        self.believes(tip.epoch())
            && (self.is_clear(tip.epoch()) || self.high_water(voters).is_some_and(|it| it <= tip))
    }

    pub(crate) fn believes(&self, epoch: Epoch) -> bool {
        self.first_epoch.is_some_and(|first| first <= epoch)
    }

    fn claims_of<'a>(&'a self, voters: &'a [K]) -> impl Iterator<Item = &'a Claim> {
        voters.iter().filter_map(|voter| self.claims.get(voter))
    }

    fn vouched(&self, claim: &Claim) -> Option<Round> {
        claim.ever_signed.filter(|round| *round >= self.set_begins)
    }

    /// Liars cannot hold this up: it falls as honest answers come in, and needs none of theirs.
    /// If those are from before the set, the node [asks again](Self::should_begin_again).
    fn high_water(&self, voters: &[K]) -> Option<Round> {
        self.high_water_by(voters, |claim| self.vouched(claim))
    }

    fn high_water_by(
        &self,
        voters: &[K],
        vouched: impl Fn(&Claim) -> Option<Round>,
    ) -> Option<Round> {
        let signed = self.claims_of(voters).map(|claim| claim.signed);
        // Any f + 1 include a signer of every certificate, however many others were wiped.
        let remembered = self.claims_of(voters).filter_map(vouched);
        let remembered = nth_lowest(faults(voters.len()) + 1, remembered)?;
        let high_water = nth_lowest(quorum(voters), signed)?.max(remembered);
        Some(high_water.max(self.floor))
    }

    fn is_dead(&self, round: Round, voters: &[K]) -> bool {
        let has_timed_out =
            |voter: &&K| self.claims.get(voter).is_some_and(|it| it.timed_out == round);
        let timed_out = voters.iter().filter(has_timed_out);
        let remember = timed_out.clone().filter(|voter| !self.blank.contains(voter));
        timed_out.count() >= quorum(voters) && remember.count() > faults(voters.len())
    }

    /// A block notarized above the high water shows that its epoch was not over at our start.
    fn look_for_clear_epoch(&mut self) {
        if self.clear_from.is_none()
            && let Some((round, voters)) = &self.newest_final
            && self.believes(round.epoch())
            && self.high_water(voters).is_some_and(|high_water| high_water < *round)
        {
            self.clear_from = Some(round.epoch().next());
        }
    }
}

pub(crate) fn quorum<K>(voters: &[K]) -> usize {
    voters.len() - faults(voters.len())
}

/// Counting from 1.
fn nth_lowest(n: usize, rounds: impl Iterator<Item = Round>) -> Option<Round> {
    let mut rounds: Vec<_> = rounds.collect();
    rounds.sort_unstable();
    rounds.get(n - 1).copied()
}

#[cfg(test)]
mod tests;
