//! Which few validators do a job for all the others in one view. No I/O.
//!
//! Each validator draws them by itself, walking the epoch's shuffled order from a place that the
//! view and the job fix. It passes over those that it is not connected to, and puts last those that
//! are new, or signed none of the latest certificates and so are slow. So draws agree
//! nearly always. Where they do not, time is lost and nothing else.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use commonware_consensus::types::Round;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Recipients;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use super::{Connected, newcomers::Newcomers};
use crate::{
    event::{Step, Turn},
    params::{CERTIFICATES_REMEMBERED, GOSSIP_PEERS, Timing, VIEWS_AHEAD},
    roster::Roster,
};

/// Places between the starts of two jobs. A prime, so that small sets take turns too.
const STRIDE: u64 = 37;
/// For a set whose size is a multiple of that, where the same few would get every job.
const OTHER_STRIDE: u64 = 41;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Job {
    /// Turning one kind of vote into a certificate.
    Collect(Step),
    /// Passing on a piece of the slice with this number.
    Relay(u8),
}

pub(crate) struct Routes {
    pub connected: Connected,
    direct_up_to: usize,
    timing: Timing,
    prompt: Mutex<Prompt>,
    newcomers: Mutex<Newcomers>,
    /// Those that are filling, each as if its first minute were about to end.
    filling: Mutex<Newcomers>,
    /// How many of those are complete, and only outdated.
    outdated: Mutex<usize>,
    /// In a small set: the peers that say that they rest, and until when this node does.
    resting: Mutex<(Vec<PublicKey>, Option<Instant>)>,
}

/// Who has signed the latest certificates.
#[derive(Default)]
struct Prompt {
    certificates: u64,
    last_signed: HashMap<PublicKey, u64>,
}

impl Routes {
    pub fn new(connected: Connected, direct_up_to: usize, timing: Timing) -> Self {
        let [newcomers, filling] = [timing.probation(); 2].map(Newcomers::new).map(Mutex::new);
        let (prompt, outdated, resting) = Default::default();
        Self { connected, direct_up_to, timing, prompt, newcomers, filling, outdated, resting }
    }

    /// Records when a validator, which may be this one, started.
    pub fn started(&self, validator: PublicKey, at: Instant) {
        self.newcomers.lock().record([validator], at, Instant::now());
    }

    /// Records who is filling now. Each rests for one more block time, and is then on probation.
    pub fn saw_filling(
        &self,
        validators: impl IntoIterator<Item = PublicKey>,
        outdated: usize,
        now: Instant,
    ) {
        *self.outdated.lock() = outdated;
        let Some(started) = now.checked_sub(self.timing.settling() - self.timing.block) else {
            return;
        };
        self.filling.lock().record(validators, started, now);
    }

    /// Whether this node should say that it rests while it fills, beside peers that are `at_work` and may be complete.
    /// Half of those who lead must be honest. And where its vote is needed, a third of the turns are lost already.
    pub fn may_rest(&self, roster: &Roster, at_work: &[(PublicKey, bool)]) -> bool {
        let members = at_work.iter().filter(|(peer, _)| roster.voters().position(peer).is_some());
        self.is_direct(roster)
            && members.clone().count() >= roster.set.quorum()
            && members.filter(|(_, is_complete)| *is_complete).count() >= 2 * roster.set.faults()
    }

    /// Records which `peers` say that they rest, and whether this node `says` so. It goes on for a block time after
    /// that, since it must not propose to peers that still skip it.
    pub fn saw_resting(&self, peers: Vec<PublicKey>, says: bool, now: Instant) {
        let resting = &mut *self.resting.lock();
        *resting = (peers, says.then(|| now + self.timing.block).or(resting.1));
    }

    /// Whether a peer of a small set says that it rests.
    pub fn says_it_rests(&self, roster: &Roster, peer: &PublicKey) -> bool {
        self.is_direct(roster) && self.resting.lock().0.contains(peer)
    }

    /// The indices, in order, of those who are spared for being younger than `age`, or for filling.
    pub fn newcomers(&self, roster: &Roster, age: Duration) -> Vec<usize> {
        let (now, groups) = (Instant::now(), [&self.newcomers, &self.filling]);
        if self.is_direct(roster) {
            let (peers, own) = &*self.resting.lock();
            let rests = |index: &usize| match Some(*index) == roster.me() {
                true => own.is_some_and(|until| now < until),
                false => peers.contains(&roster.voters()[*index]),
            };
            return (0..roster.set.len()).filter(rests).collect();
        }
        if !groups.iter().any(|group| group.lock().has_any(age, now)) {
            return Vec::new();
        }
        let (voters, me) = (roster.voters().iter().enumerate(), roster.me());
        // A newcomer's last connections take seconds, so signatures count as well.
        let is_live = |voter| self.is_connected(voter) || self.is_prompt(voter);
        let live = voters.filter(|&(index, voter)| Some(index) == me || is_live(voter));
        let (live, faults): (Vec<_>, _) = (live.collect(), roster.set.faults());
        let among = |group: &Mutex<Newcomers>, others| {
            group.lock().among(live.iter().copied(), age, (others, self.timing.settling()), now)
        };
        // A fill may take hours, so half of those who lead meanwhile must be sure to be honest.
        let complete = (2 * faults - 1).saturating_sub(*self.outdated.lock());
        let mut spared = [among(&self.newcomers, faults), among(&self.filling, complete)].concat();
        spared.sort_unstable();
        spared.dedup();
        // The two groups together must not be everyone.
        if live.len() - spared.len() > faults { spared } else { among(&self.newcomers, faults) }
    }

    /// Whether this node is a newcomer that lets its turns to lead go by.
    pub fn is_settling(&self, roster: &Roster) -> bool {
        self.is_younger(roster, self.timing.settling())
    }

    /// Whether this node is spared for being younger than `age`.
    pub fn is_younger(&self, roster: &Roster, age: Duration) -> bool {
        roster.me().is_some_and(|me| self.newcomers(roster, age).contains(&me))
    }

    /// A few random peers to pass a certificate to.
    pub fn gossip(&self) -> Recipients<PublicKey> {
        self.sample(GOSSIP_PEERS)
    }

    /// So many random peers, or all if there are no more.
    pub fn sample(&self, count: usize) -> Recipients<PublicKey> {
        let connected = self.connected.borrow();
        if count >= connected.len() {
            return Recipients::All;
        }
        Recipients::Some(connected.sample(&mut rand::rng(), count).cloned().collect())
    }

    /// Whether everyone sends to everyone in this epoch.
    pub fn is_direct(&self, roster: &Roster) -> bool {
        roster.set.len() <= self.direct_up_to
    }

    /// Records the signers of a new certificate.
    pub fn record<'a>(&self, signers: impl Iterator<Item = &'a PublicKey>) {
        let Prompt { certificates, last_signed } = &mut *self.prompt.lock();
        *certificates += 1;
        last_signed.extend(signers.map(|signer| (signer.clone(), *certificates)));
        last_signed.retain(|_, last| *certificates - *last < CERTIFICATES_REMEMBERED);
    }

    pub fn is_prompt(&self, validator: &PublicKey) -> bool {
        self.prompt.lock().last_signed.contains_key(validator)
    }

    pub fn is_connected(&self, validator: &PublicKey) -> bool {
        self.connected.borrow().binary_search(validator).is_ok()
    }

    /// The next few turns after `round`, but for those of leaders that are absent or new.
    pub fn turns_after(&self, roster: &Roster, round: Round) -> impl Iterator<Item = Turn> {
        let newcomers = self.newcomers(roster, self.timing.settling());
        let turns = (1..=VIEWS_AHEAD).map(move |ahead| roster.turn(round.view().get() + ahead));
        turns.filter(move |it| self.is_there(roster, it.leader) && !newcomers.contains(&it.leader))
    }

    /// The indices of this node and its peers, in the order in which they take on `job`.
    pub fn draw(&self, roster: &Roster, round: Round, job: Job) -> Vec<usize> {
        let (mut drawn, mut newcomers) = self.candidates(roster, round, job);
        let voters = roster.voters();
        // A third of the relays must be sound, and every faulty validator may be among the old.
        if matches!(job, Job::Relay(_)) && drawn.len() < newcomers.len() + 2 * roster.set.faults() {
            newcomers.clear();
        }
        drawn.sort_by_cached_key(|index| {
            (newcomers.binary_search(index).is_ok(), !self.is_prompt(&voters[*index]))
        });
        drawn
    }

    /// The same order, with nobody put last.
    pub fn plain_draw(&self, roster: &Roster, round: Round, job: Job) -> Vec<usize> {
        self.candidates(roster, round, job).0
    }

    /// The earliest place that this node can have in another's [`Self::draw`], if the two disagree
    /// only on whether to put the new and the slow last.
    pub fn earliest_place(&self, roster: &Roster, round: Round, job: Job) -> usize {
        let (candidates, newcomers) = self.candidates(roster, round, job);
        let before = candidates.into_iter().take_while(|&index| Some(index) != roster.me());
        let is_preferred = |index: &usize| {
            newcomers.binary_search(index).is_err() && self.is_prompt(&roster.voters()[*index])
        };
        before.filter(is_preferred).count()
    }

    /// This node and its peers in the order that the view and the job fix, and the newcomers.
    fn candidates(&self, roster: &Roster, round: Round, job: Job) -> (Vec<usize>, Vec<usize>) {
        let place = match job {
            Job::Collect(step) => step as u64,
            // Among 300, so the relays of one slice are nearly all different from those of the two before.
            Job::Relay(slice) => 3 + 3 * u64::from(slice),
        };
        let size = roster.voters().len() as u64;
        let stride = if size.is_multiple_of(STRIDE) { OTHER_STRIDE } else { STRIDE };
        let start = (round.view().get() % size * 4 + place) * stride;
        let order = (start..start + size).map(|place| roster.turn(place).leader);
        let present = order.filter(|&index| self.is_there(roster, index));
        (present.collect(), self.newcomers(roster, self.timing.probation()))
    }

    fn is_there(&self, roster: &Roster, index: usize) -> bool {
        Some(index) == roster.me() || self.is_connected(&roster.voters()[index])
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use kestrel_ledger::testing::{Committee, node_key};
    use kestrel_trie::Hash;
    use tokio::sync::watch;

    use super::*;

    #[test]
    fn an_older_validator_counts_from_its_signature_though_it_is_not_yet_connected() {
        let roster = Roster::first_of(&Committee::new(7, 100, Hash([0; 32])));
        let [young @ .., _, _, unmet] =
            [0, 1, 2, 3, 4, 5, 6].map(|n| node_key(n).mesh().public_key());
        let connected = roster.voters().iter().filter(|&voter| *voter != unmet).cloned().collect();
        let timing = Timing { block: Duration::from_secs(1) };
        let routes = Routes::new(watch::channel(connected).1, 0, timing);
        young.into_iter().for_each(|validator| routes.started(validator, Instant::now()));

        assert_eq!(routes.newcomers(&roster, timing.settling()).len(), 0);
        routes.record([&unmet].into_iter());
        assert_eq!(routes.newcomers(&roster, timing.settling()).len(), 4);
    }

    #[test]
    fn in_a_small_set_only_its_own_word_spares_a_peer_and_this_node_rests_beside_2f() {
        let roster = Roster::first_of(&Committee::new(7, 100, Hash([0; 32])));
        let (me, timing) = (roster.me().unwrap(), Timing { block: Duration::from_secs(1) });
        let others = Vec::from_iter((0..7).filter(|it| *it != me));
        let peers = Vec::from_iter(others.iter().map(|it| roster.voters()[*it].clone()));
        let routes = Routes::new(watch::channel(peers.clone().into()).1, 20, timing);
        let stranger = node_key(9).mesh().public_key();
        let may_rest = |signing: usize, complete| {
            let peers = peers.iter().take(signing).cloned().zip((0..).map(|it| it < complete));
            routes.may_rest(&roster, &Vec::from_iter(peers.chain([(stranger.clone(), true)])))
        };
        assert_eq!([may_rest(5, 4), may_rest(6, 3), may_rest(4, 4)], [true, false, false]);

        // That is all that `728ee5cb` says, and it goes on leading.
        routes.saw_filling([peers[0].clone()], 0, Instant::now());
        routes.saw_resting(vec![peers[1].clone()], false, Instant::now());
        assert_eq!(routes.newcomers(&roster, timing.settling()), [others[1]]);
        for (ago, rests) in [(2, false), (0, true)] {
            routes.saw_resting(Vec::new(), true, Instant::now() - ago * timing.block);
            routes.saw_resting(Vec::new(), false, Instant::now());
            assert_eq!(routes.is_settling(&roster), rests);
        }
    }

    /// A known issue, which P22 demands: the first f are faulty, and one other has not restarted.
    #[test]
    #[should_panic(expected = "most who lead are faulty")]
    fn half_of_those_who_lead_are_honest_after_two_thirds_have_restarted() {
        let roster = Roster::first_of(&Committee::new(22, 100, Hash([0; 32])));
        let (voters, faults) = (roster.voters(), roster.set.faults());
        let timing = Timing { block: Duration::from_secs(1) };
        let routes = Routes::new(watch::channel(voters.iter().cloned().collect()).1, 0, timing);
        voters.iter().skip(faults + 1).for_each(|it| routes.started(it.clone(), Instant::now()));
        let leaders = voters.len() - routes.newcomers(&roster, timing.settling()).len();
        assert!(leaders >= 2 * faults, "most who lead are faulty");
    }

    #[test]
    fn validators_rest_while_they_fill_but_only_as_long_as_2f_others_are_complete() {
        let roster = Roster::first_of(&Committee::new(7, 100, Hash([0; 32])));
        let (voters, timing) = (roster.voters(), Timing { block: Duration::from_secs(1) });
        let resting = |filling: usize, ago: u64, age| {
            let routes = Routes::new(watch::channel(voters.iter().cloned().collect()).1, 0, timing);
            let seen = Instant::now() - Duration::from_secs(ago);
            routes.saw_filling(voters.iter().take(filling).cloned(), 0, seen);
            routes.newcomers(&roster, age)
        };
        assert_eq!(resting(3, 0, timing.probation()), [0, 1, 2]);
        assert_eq!(resting(4, 0, timing.probation()), [0; 0]);
        assert_eq!(resting(3, 2, timing.settling()), [0; 0], "they have completed");

        let routes = Routes::new(watch::channel(voters.iter().cloned().collect()).1, 0, timing);
        routes.saw_filling(voters.iter().take(4).cloned(), 1, Instant::now());
        assert_eq!(routes.newcomers(&roster, timing.probation()).len(), 4, "one is only outdated");
    }
}
