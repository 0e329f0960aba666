//! Which of the processes with one key runs consensus.
//!
//! That two never sign at once is the job of [tenure](kestrel_consensus#promises). This tells the operator of
//! a twin, and keeps all but one process off the mesh, where they would take each other's connections.
//!
//! A process that has been unable to sign for a while is *stuck*. It goes on trying, but claims no more than one that
//! stands aside. The disk of one whose twin may sign counts as lost, since it lacks those votes.
//!
//! A home that learns of a higher [term](kestrel_consensus::TermBook) of its key is a standby until it is promoted, even
//! with other data. `--standby` alone takes nothing from a disk that is sound, since it may have been left on by mistake.

mod note;
mod patience;
mod twins;

use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kestrel_chain::Chain;
use kestrel_consensus::{Handle, TermBook};
use kestrel_net::Network;
use kestrel_work::blocking;
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};
use tracing::{error, info, warn};

use self::note::Stance;
use self::patience::{HALTED_AFTER, Patience, STUCK_AFTER};
use self::twins::{Twin, Twins};
use crate::home::{DeposedMark, FORCE_FILE, Home, HomeError, PROMOTE_FILE, RESUME_FILE};
use crate::monitor::participation::Participation;

const TICK: Duration = Duration::from_millis(50);
/// A stuck process that has given way stays aside for so long, so that its twin hears of that.
const REST: Duration = Duration::from_secs(3);
const OFFER_EVERY: Duration = Duration::from_millis(500);
const DEPOSED: &str = "another home has taken this validator's key over, so this node is a \
                       standby until `kestrel validator promote`";

pub struct Standby {
    pub terms: TermBook,
    twins: Twins,
    stance: watch::Sender<Stance>,
    has_been_idle: AtomicBool,
    is_stuck: AtomicBool,
    is_key_contested: AtomicBool,
    participation: Participation,
    deposed: DeposedMark,
    /// The latest vote that the stance does not show yet.
    signed: Mutex<Option<(u64, u64)>>,
}

impl Standby {
    /// Call it before the status can show a standby, since it drops any request that an earlier process left.
    pub fn new(
        home: &Home,
        is_standby: bool,
        participation: Participation,
    ) -> Result<Self, HomeError> {
        let _ = fs::remove_file(home.data_dir().join(PROMOTE_FILE));
        let _ = fs::remove_file(home.data_dir().join(FORCE_FILE));
        let _ = fs::remove_file(home.data_dir().join(RESUME_FILE));
        let (votes, chain) = (home.consensus_dir(), *home.genesis.chain_id());
        let deposed = DeposedMark::of(home);
        let is_standby = is_standby || deposed.is_set();
        let terms = TermBook::open(&votes, home.key.clone(), chain, is_standby)
            .map_err(HomeError::io(&votes))?;
        if home.memory.votes.is_doubted() {
            terms.doubt();
        }
        let is_standby = is_standby || terms.is_deposed();
        Ok(Self {
            has_been_idle: AtomicBool::new(is_standby),
            terms,
            twins: Twins::new(home.key.clone(), chain),
            stance: watch::Sender::new(if is_standby { Stance::Standby } else { Stance::Starting }),
            is_stuck: AtomicBool::new(false),
            is_key_contested: AtomicBool::new(false),
            participation,
            deposed,
            signed: Mutex::default(),
        })
    }

    /// Whether this process waits to be promoted.
    pub fn is_standby(&self) -> bool {
        self.stance() == Stance::Standby
    }

    /// Whether it leaves the signing to another.
    pub fn is_idle(&self) -> bool {
        self.stance() < Stance::Starting
    }

    /// Whether its sound disk is in doubt, and it has neither voted nor left the signing to another since.
    pub fn awaits_operator(&self) -> bool {
        self.terms.has_missed_handover() && !self.is_idle()
    }

    /// Whether it has been idle at any time.
    pub fn has_been_idle(&self) -> bool {
        self.has_been_idle.load(Relaxed)
    }

    /// Whether it has a twin, and neither is a standby.
    pub fn is_key_contested(&self) -> bool {
        self.is_key_contested.load(Relaxed)
    }

    /// Records a vote of this process.
    pub fn has_signed(&self, epoch: u64, view: u64) {
        let mut signed = self.signed.lock();
        *signed = Some((epoch, view)).max(*signed);
    }

    /// Waits until [`Self::is_idle`] is as given.
    pub async fn becomes_idle(&self, is_idle: bool) {
        let _ = self.stance.subscribe().wait_for(|it| (*it < Stance::Starting) == is_idle).await;
    }

    /// Watches for twins, and for a request in `data` to be promoted.
    pub async fn run(
        &self,
        data: &Path,
        network: &Network,
        chain: &Chain,
        consensus: &OnceLock<Handle>,
    ) -> Infallible {
        tokio::join!(
            self.decide(data, network, chain, consensus),
            self.attest_in_halts(chain),
            self.twins.run(network, chain, &self.terms, || rank(
                self.stance(),
                self.is_stuck.load(Relaxed)
            ))
        )
        .0
    }

    /// Polls go to the address that the set has for this key, which may lead to a twin.
    async fn attest_in_halts(&self, chain: &Chain) {
        let (mut tips, mut pause) = (chain.tip(), HALTED_AFTER);
        loop {
            let is_halted = timeout(pause, tips.changed()).await.is_err();
            pause = if is_halted { OFFER_EVERY } else { HALTED_AFTER };
            if is_halted && !self.is_idle() {
                chain.offer_attestation().await;
            }
        }
    }

    async fn decide(
        &self,
        data: &Path,
        network: &Network,
        chain: &Chain,
        consensus: &OnceLock<Handle>,
    ) -> Infallible {
        let (request, mut since) = (data.join(PROMOTE_FILE), Instant::now());
        let (mut retreat, mut rests_until) = (self.stance().min(Stance::Aside), since);
        let mut patience = Patience::new(chain, &self.participation);
        let (mut has_met_twin, mut is_deposed, mut is_replaced) = (false, false, false);
        let (mut marked, mut says_deposed) = (None, self.deposed.is_set());
        loop {
            let is_outranked = is_replaced || self.terms.is_deposed();
            let absence = self.is_idle().then_some(is_outranked);
            if absence > marked {
                self.mark_absence(is_outranked).await;
            }
            marked = absence;
            self.note_deposition(&mut says_deposed).await;
            tokio::time::sleep(TICK).await;
            let (stance, twins) = (self.stance(), self.twins.present(Instant::now()));
            let is_promoted = stance == Stance::Standby && request.exists();
            self.follow_requests(data, is_promoted);
            if !std::mem::replace(&mut is_deposed, self.terms.is_deposed()) && is_deposed {
                warn!("{DEPOSED}");
                network.stand_by();
                retreat = Stance::Standby;
            }
            let voting = consensus.get().filter(|consensus| consensus.voting());
            let turn = voting.and_then(|consensus| *consensus.turn().borrow());
            let opened = turn.filter(|_| stance == Stance::Starting).map(|it| (it.epoch, it.view));
            let is_stuck = patience.is_stuck(stance, consensus.get(), opened.is_some());
            self.is_stuck.store(is_stuck, Relaxed);
            let awaits_term = self.terms.is_being_promoted() && self.terms.shown().is_none();
            if is_stuck || (awaits_term && stance == Stance::Starting) {
                rests_until = Instant::now() + REST;
            }
            let situation = Situation {
                is_resting: Instant::now() < rests_until,
                process: self.twins.process,
                is_stuck,
                stance,
                since,
                retreat,
                is_promoted,
                is_deposed,
                awaits_term,
                reached: self.signed.lock().take().max(opened),
            };
            let next = match situation.next(&twins) {
                Stance::Standby if !self.terms.withdraw() => Stance::Aside,
                next => next,
            };
            self.has_been_idle.fetch_or(next < Stance::Starting, Relaxed);
            if self.stance.send_replace(next) < Stance::Starting {
                since = Instant::now();
            }
            match next {
                Stance::Signed(..) => retreat = Stance::Aside,
                Stance::Standby if stance != next && !is_deposed => {
                    warn!("not promoted, since another process signs with this key");
                }
                _ if is_promoted => {
                    info!("promoted");
                    // This tells the command to go by the status from now on.
                    let _ = fs::remove_file(&request);
                }
                _ => {}
            }
            consensus.get().inspect(|consensus| consensus.stand_aside(self.is_idle()));
            has_met_twin |= !twins.is_empty();
            consensus.get().filter(|_| has_met_twin).inspect(|it| it.expect_twin());
            if self.is_idle() {
                chain.another_process_votes();
            }
            let twin_signs = twins.iter().any(|twin| twin.stance > Stance::Starting);
            is_replaced = self.is_idle() && (is_replaced || twin_signs);
            self.report_contested_key(retreat == Stance::Aside, &twins);
        }
    }

    fn follow_requests(&self, data: &Path, is_promoted: bool) {
        if is_promoted {
            self.terms.promote();
        }
        if self.terms.is_being_promoted() && fs::remove_file(data.join(FORCE_FILE)).is_ok() {
            warn!("this promotion is forced, and waits for no other validator to record it");
            self.terms.force();
        }
        if self.terms.may_resume() && fs::remove_file(data.join(RESUME_FILE)).is_ok() {
            self.terms.allow_resuming();
        }
    }

    /// An idle home is no newcomer, and its disk lacks votes if it `is_outranked`. It stays idle until the disk says so.
    async fn mark_absence(&self, is_outranked: bool) {
        loop {
            let terms = self.terms.clone();
            let mark = move || match is_outranked || terms.is_marked_blank()? {
                true => terms.mark_votes_as_lacking(),
                false => Ok(()),
            };
            let Err(error) = blocking(mark).await else {
                return;
            };
            warn!(%error, "cannot record that another process signs, and so cannot take over");
            tokio::time::sleep(STUCK_AFTER).await;
        }
    }

    async fn note_deposition(&self, is_set: &mut bool) {
        let is_wanted = self.terms.is_deposed() || *is_set && !self.terms.may_sign();
        if std::mem::replace(is_set, is_wanted) != is_wanted {
            let mark = self.deposed.clone();
            if let Err(error) = blocking(move || mark.set(is_wanted)).await {
                warn!(%error, "cannot note in the home whether this node is a standby");
            }
        }
    }

    /// A promotion that is refused is no accident, so that raises no alarm on the standby.
    fn report_contested_key(&self, means_to_sign: bool, twins: &[Twin]) {
        let is_key_contested =
            means_to_sign && twins.iter().any(|twin| twin.stance != Stance::Standby);
        match (self.is_key_contested.swap(is_key_contested, Relaxed), is_key_contested) {
            (false, true) => error!(
                "this validator's key is in use by another process, and only one of them signs: \
                 stop the other, or run it with --standby"
            ),
            (true, false) => info!("no other process uses this validator's key any more"),
            _ => {}
        }
    }

    fn stance(&self) -> Stance {
        *self.stance.borrow()
    }
}

/// The stance by which a process is compared with its twins.
fn rank(stance: Stance, is_stuck: bool) -> Stance {
    if is_stuck { stance.min(Stance::Aside) } else { stance }
}

/// What a process decides its stance by. No I/O.
#[derive(Clone, Copy)]
struct Situation {
    process: u64,
    stance: Stance,
    is_stuck: bool,
    /// Whether it was stuck, or awaited a term, a moment ago.
    is_resting: bool,
    /// When it was last idle. A twin that was last seen before may be the one whose place it has taken.
    since: Instant,
    /// The stance that it takes if it gives way.
    retreat: Stance,
    is_promoted: bool,
    is_deposed: bool,
    /// Whether its promotion has yet to take a term. It may wait in vain, where a twin could end the halt.
    awaits_term: bool,
    /// The epoch and view in which it has just signed, or has first become able to.
    reached: Option<(u64, u64)>,
}

impl Situation {
    fn next(self, twins: &[Twin]) -> Stance {
        let outranks = |twin: &Twin| {
            let own = (rank(self.stance, self.is_stuck), self.process);
            twin.seen >= self.since
                && ((twin.stance, twin.process) > own
                    || (self.awaits_term && twin.stance == Stance::Starting))
        };
        match self.stance {
            _ if self.is_deposed => Stance::Standby,
            Stance::Standby if !self.is_promoted => Stance::Standby,
            Stance::Aside if self.is_resting => Stance::Aside,
            Stance::Aside if twins.iter().any(|twin| twin.stance > Stance::Aside) => Stance::Aside,
            Stance::Standby | Stance::Aside => Stance::Starting,
            _ if twins.iter().any(outranks) => self.retreat,
            stance => self.reached.map_or(stance, |it| stance.max(Stance::Signed(it.0, it.1))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Instant, Situation, Stance::*, TICK, Twin};

    #[test]
    fn a_process_gives_way_only_to_a_higher_twin_that_it_has_seen_since_it_was_last_idle() {
        let earlier = Instant::now();
        let since = earlier + TICK;
        for (stance, reached, twin, process, seen, next) in [
            (Starting, None, Signed(0, 1), 1, since, Aside),
            (Starting, None, Starting, 9, since, Aside),
            (Starting, None, Starting, 1, since, Starting),
            (Starting, Some((0, 7)), Signed(0, 5), 9, earlier, Signed(0, 7)),
            (Signed(0, 7), Some((0, 8)), Starting, 9, since, Signed(0, 8)),
            (Signed(0, 7), None, Signed(0, 6), 9, since, Signed(0, 7)),
            (Signed(0, 7), None, Signed(1, 1), 1, since, Aside),
            (Aside, None, Signed(0, 1), 1, earlier, Aside),
            (Aside, None, Aside, 9, since, Starting),
            (Standby, None, Aside, 9, since, Standby),
        ] {
            let situation = Situation {
                process: 5,
                is_stuck: false,
                is_resting: false,
                stance,
                since,
                retreat: Aside,
                is_promoted: false,
                is_deposed: false,
                awaits_term: false,
                reached,
            };
            let twin = Twin { process, stance: twin, seen, age_ms: 0 };
            assert_eq!(situation.next(&[twin]), next, "{stance:?} beside {twin:?}");
        }
    }

    #[test]
    fn a_stuck_process_stays_aside_until_its_idle_twin_can_have_heard_of_it() {
        let since = Instant::now();
        let twins = [Twin { process: 9, stance: Aside, seen: since, age_ms: 0 }];
        let stuck = Situation {
            process: 5,
            stance: Signed(0, 7),
            is_stuck: true,
            is_resting: true,
            since,
            retreat: Aside,
            is_promoted: false,
            is_deposed: false,
            awaits_term: false,
            reached: None,
        };
        let aside = Situation { stance: stuck.next(&twins), is_stuck: false, ..stuck };
        assert_eq!([aside.stance, aside.next(&twins)], [Aside, Aside]);
        assert_eq!(Situation { is_resting: false, ..aside }.next(&twins), Starting);
    }
}
