//! Whether no other process with this validator's key can be signing.
//!
//! A validator keeps one connection to each key, so processes that share a key share out its peers. One
//! gains *tenure* once a quorum, itself included, is connected to it and has been to no other since the moment
//! of which its [`Fence`] speaks. It keeps tenure while it has a lease from f + 1 others. It signs only
//! with tenure.
//!
//! A quorum leaves only f others. So two processes never have tenure at once, and whatever another has
//! signed lies behind the fence. If peers have had another connection since the fence's moment, the process
//! *begins again*: it forgets all claims, and asks about the present.
//!
//! Liars may give leases to both. A key that runs twice counts among the f, which leaves f - 1 of those. So a
//! process that knows of a twin needs as many more leases.

use std::collections::BTreeMap;

use commonware_consensus::types::Round;

use crate::{Fence, Permission, faults, fence::quorum};

/// An open connection, on which the peer has spoken.
#[derive(Clone, Copy, Debug)]
pub struct Connection {
    /// Tells it from other connections to that peer.
    pub id: u64,
    /// Whether the peer has answered no question for so long that it may be answering another process.
    pub is_overdue: bool,
}

/// What a peer says of other processes with this key, since the moment that it was asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// It has been with none.
    Never,
    /// It may have been, and owes them nothing any more.
    Over,
    /// It has restarted, and a lease that it gave before may still run.
    MayGoOn,
}

/// What is known of the peer on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Peer {
    Unasked,
    /// It may have been with another process since the fence's moment.
    Shared,
    /// It has been with this process alone since that moment, or since this process last had tenure.
    Ours,
    /// So it has, if the connection is still open at its end. Any answer shows that.
    OursIfOpen,
}

/// One process's hold on its key. `K` names a validator.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tenure<K> {
    me: K,
    peers: BTreeMap<K, (u64, Peer)>,
    is_held: bool,
    has_twin: bool,
    /// The last round that it was in with tenure. The certificate before it lies behind the fence of any
    /// successor, which so signs no `finalize` there.
    last_round: Option<Round>,
}

impl<K: Ord + Clone> Tenure<K> {
    /// That of a process which has just started.
    pub fn new(me: K) -> Self {
        Self { me, peers: BTreeMap::new(), is_held: false, has_twin: false, last_round: None }
    }

    /// Whether this process may sign what its fence admits.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Records that another process has had this key. It may still run, unheard.
    pub fn expect_twin(&mut self) {
        self.has_twin = true;
    }

    /// What may be signed in `round`. Without tenure, a process may still time out the view in which it lost it.
    pub fn permission(&self, fence: &Fence<K>, round: Round, voters: &[K]) -> Permission {
        let permission =
            if self.is_held { fence.permission(round, voters) } else { Permission::Unknown };
        if self.last_round == Some(round) && !permission.admits_nullify() {
            Permission::Nullify
        } else {
            permission
        }
    }

    /// Takes the connections that are `open` now, in a round whose epoch has these `voters`.
    pub fn review(
        &mut self,
        open: impl IntoIterator<Item = (K, Connection)>,
        (round, voters): (Round, &[K]),
        fence: &Fence<K>,
    ) {
        if self.is_held
            && self.last_round != Some(round)
            && !fence.is_blank()
            && fence.permission(round, voters).admits_nullify()
        {
            self.last_round = Some(round);
        }
        let describe = |(key, it): (K, Connection)| {
            let peer = self.on(&key, it.id).unwrap_or(Peer::Unasked);
            (key, (it, peer))
        };
        let open = BTreeMap::from_iter(open.into_iter().map(describe));
        let is_live = |voter: &&K| {
            open.get(voter).is_some_and(|(it, peer)| !it.is_overdue && *peer == Peer::Ours)
        };
        let liars = if self.has_twin { faults(voters.len()).saturating_sub(1) } else { 0 };
        let enough = (faults(voters.len()) + 1).min(voters.len() - 1) + liars;
        // Tenure in a set that has been replaced shows nothing.
        let is_kept = self.is_held
            && fence.believes(round.epoch())
            && voters.iter().filter(is_live).count() >= enough;
        let peers = open.into_iter().map(|(key, (Connection { id, is_overdue }, peer))| {
            let is_in_doubt = peer == Peer::Ours && is_overdue && !is_kept;
            (key, (id, if is_in_doubt { Peer::OursIfOpen } else { peer }))
        });
        self.peers = peers.collect();
        self.is_held = is_kept || self.has_quorum(voters, &[Peer::Ours]);
    }

    /// Takes an answer on the connection `id`, which says whether the peer may have been with another process.
    /// The question must have been put since the last pause, and since the process last began again.
    pub fn hear(&mut self, key: K, id: u64, sharing: Sharing, voters: &[K]) {
        let was_ours = matches!(self.on(&key, id), Some(Peer::Ours | Peer::OursIfOpen));
        let is_ours = self.is_held || was_ours || sharing == Sharing::Never;
        let otherwise = if sharing == Sharing::Over { Peer::Shared } else { Peer::Unasked };
        self.peers.insert(key, (id, if is_ours { Peer::Ours } else { otherwise }));
        self.is_held = self.is_held || self.has_quorum(voters, &[Peer::Ours]);
    }

    /// Forgets the answers of `key`.
    pub(crate) fn forget(&mut self, key: &K) {
        self.peers.remove(key);
    }

    /// Records that the process has stood still, so that peers may have hung up without its knowledge.
    pub fn was_paused(&mut self) {
        let ours = self.peers.values_mut().filter(|it| it.1 == Peer::Ours);
        ours.for_each(|it| it.1 = Peer::OursIfOpen);
        self.is_held = false;
    }

    /// Whether an answer from `validator` could help to gain tenure, or to keep it.
    pub fn lacks_answer(&self, validator: &K) -> bool {
        match self.peers.get(validator).map(|it| it.1) {
            None => !self.is_held,
            Some(Peer::Unasked | Peer::OursIfOpen) => true,
            Some(Peer::Shared) => self.is_held,
            Some(Peer::Ours) => false,
        }
    }

    /// Whether a quorum has answered, and only the past stands in the way.
    pub fn should_begin_again(&self, voters: &[K]) -> bool {
        !self.is_held && self.has_quorum(voters, &[Peer::Ours, Peer::Shared])
    }

    /// Records that the fence now speaks of the present. Those who have answered had left other processes by
    /// then, so a liar among them can no longer stand in the way.
    pub fn begin_again(&mut self) {
        let answered = self.peers.values_mut().filter(|it| it.1 != Peer::Unasked);
        answered.for_each(|it| it.1 = Peer::OursIfOpen);
    }

    fn on(&self, key: &K, connection: u64) -> Option<Peer> {
        self.peers.get(key).filter(|it| it.0 == connection).map(|it| it.1)
    }

    fn has_quorum(&self, voters: &[K], counted: &[Peer]) -> bool {
        let counts = |voter: &&K| {
            **voter == self.me || self.peers.get(voter).is_some_and(|it| counted.contains(&it.1))
        };
        voters.iter().filter(counts).count() >= quorum(voters)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use commonware_consensus::types::Epoch;

    use super::*;

    const VOTERS: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

    fn review(tenure: &mut Tenure<usize>, open: Range<usize>, overdue: Range<usize>) -> bool {
        let mut fence = Fence::new(0, Round::zero(), false);
        fence.catch_up(Epoch::zero(), false);
        let open =
            open.map(|peer| (peer, Connection { id: 0, is_overdue: overdue.contains(&peer) }));
        tenure.review(open, (Round::zero(), VOTERS), &fence);
        tenure.is_held()
    }

    fn hear(tenure: &mut Tenure<usize>, peers: Range<usize>, was_shared: bool) -> bool {
        let sharing = if was_shared { Sharing::Over } else { Sharing::Never };
        peers.for_each(|peer| tenure.hear(peer, 0, sharing, VOTERS));
        tenure.is_held()
    }

    #[test]
    fn tenure_takes_a_quorum_and_lasts_while_no_other_process_can_have_one() {
        let tenure = &mut Tenure::new(0);
        assert!(!review(tenure, 1..7, 0..0) && !hear(tenure, 1..4, false));
        assert!(hear(tenure, 4..5, false));
        assert!(hear(tenure, 5..7, true) && review(tenure, 4..7, 0..0));
        assert!(!review(tenure, 4..7, 4..5), "that peer may have hung up");
        assert!(!review(tenure, 3..7, 0..0) && !hear(tenure, 3..7, true));
        assert!(tenure.should_begin_again(VOTERS));
    }

    #[test]
    fn a_peer_that_may_owe_a_lease_helps_to_keep_tenure_and_not_to_gain_it() {
        let tenure = &mut Tenure::new(0);
        hear(tenure, 1..4, false);
        tenure.hear(4, 0, Sharing::MayGoOn, VOTERS);
        assert!(!tenure.is_held() && !tenure.should_begin_again(VOTERS) && tenure.lacks_answer(&4));
        assert!(hear(tenure, 5..6, false));
        tenure.hear(4, 0, Sharing::MayGoOn, VOTERS);
        assert!(review(tenure, 3..6, 0..0));
    }

    /// Whether the honest peers can be so divided that both have tenure, if `liars` stay with both.
    fn both_have_tenure(liars: usize, knows_of_twin: bool) -> bool {
        (1..=7 - liars).any(|first_liar| {
            let (primary, twin) = (&mut Tenure::new(0), &mut Tenure::new(0));
            if knows_of_twin {
                primary.expect_twin();
            }
            assert!(hear(primary, 1..7, false));
            review(primary, 1..first_liar + liars, 0..0) && hear(twin, first_liar..7, false)
        })
    }

    #[test]
    fn fewer_than_f_liars_cannot_give_tenure_to_a_primary_and_its_standby() {
        assert!(!both_have_tenure(1, true));
    }

    /// Expected to fail: see `docs/known-issues.md`.
    #[test]
    #[should_panic(expected = "both have tenure")]
    fn a_liar_cannot_give_tenure_to_two_processes_that_have_never_heard_of_each_other() {
        assert!(!both_have_tenure(1, false), "both have tenure");
    }

    #[test]
    fn after_a_pause_any_answers_on_the_old_connections_bring_tenure_back() {
        let tenure = &mut Tenure::new(0);
        assert!(hear(tenure, 1..5, false));
        tenure.was_paused();
        assert!(!review(tenure, 1..5, 0..0) && tenure.lacks_answer(&1));
        assert!(hear(tenure, 1..5, true));
    }

    #[test]
    fn liars_neither_keep_a_process_from_tenure_nor_take_it_away() {
        for do_liars_answer in [false, true] {
            let tenure = &mut Tenure::new(0);
            let lie = |tenure: &mut Tenure<usize>, id| {
                (5..7)
                    .filter(|_| do_liars_answer)
                    .for_each(|it| tenure.hear(it, id, Sharing::Over, VOTERS));
            };
            review(tenure, 1..7, 0..0);
            assert!(!hear(tenure, 1..5, true) && tenure.should_begin_again(VOTERS));
            tenure.begin_again();
            lie(tenure, 1);
            assert!(hear(tenure, 1..5, false));
            lie(tenure, 2);
            assert!(review(tenure, 1..5, 0..0) && !tenure.should_begin_again(VOTERS));
        }
    }
}
