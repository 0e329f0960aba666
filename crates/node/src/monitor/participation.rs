//! Who has been signing and who holds the state, and so how many more validators may fail.
//!
//! A certificate holds only the fastest two thirds, and in a large set votes go to a few collectors.
//! So each validator tells the others how it is, in the messages that keep their connections alive
//! anyway. Polls and fills need its state port too, so the others call that in turn. A follower asks
//! a few validators at a time, and goes by the majority. A validator that lies about itself gains nothing
//! that it could not have by stopping later. Nothing here bears on safety, and no block waits for it.

mod signers;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use kestrel_chain::Chain;
use kestrel_client::{HostWarning, MissingValidator};
use kestrel_consensus::{Event, Handle, Step, Wait};
use kestrel_ledger::{MeshKey, Tip, ValidatorSet};
use kestrel_net::{CallError, Lane, Network, Peer};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tracing::{info, warn};

use self::signers::{Certified, OwnVotes, Signers};
use super::lateness::{Lateness, used_or_lost};
use crate::census::{
    PARTICIPATION,
    standing::{Standing, decode},
};

const TICK: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A validator calls so many others each time, beside those whose last call failed.
const CALLS_AT_ONCE: usize = 4;
/// A state port counts as closed after so many calls in a row have failed.
const FAILED_CALLS: u32 = 2;
/// The most reports that a node compares. A follower is connected to hardly more validators.
const MOST_REPORTS: usize = 15;
/// It gathers them in so many rounds, and keeps each for one more.
const ROUNDS: usize = 3;
const REPORT_LASTS: Duration = ASK_EVERY.saturating_mul(ROUNDS as u32 + 1);
/// A change is logged once it has lasted this long.
const LOG_AFTER: Duration = Duration::from_secs(3);
const NAMES_IN_LOG: usize = 5;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Participation(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    own_votes: OwnVotes,
    lateness: Lateness,
    home_sync_time: Duration,
    /// Who is signing, unless it is too early to say, and when that was worked out.
    signers: Option<(Signers, Instant)>,
    source: Source,
    /// This counts those too of whom only other validators tell.
    others_suffice: bool,
    /// The validators to which this one has a link of its own on the mesh, on which they answer it.
    links: BTreeSet<MeshKey>,
    reports: VecDeque<Report>,
    calls: BTreeMap<MeshKey, Calls>,
}

/// What the signers rest on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Source {
    #[default]
    Certificates,
    Reports,
    /// This node's own connections. Only then are they passed on.
    FirstHand,
}

/// What one validator told this node.
struct Report {
    from: MeshKey,
    at: Instant,
    standings: Bytes,
}

/// This node's calls to one validator.
#[derive(Clone, Copy, Default)]
struct Calls {
    last: Option<Instant>,
    failed_in_a_row: u32,
}

impl State {
    /// They are not shown for long after the task that works them out has stalled.
    fn signers(&self) -> Option<&Signers> {
        self.signers.as_ref().filter(|(_, at)| at.elapsed() < REPORT_LASTS).map(|(it, _)| it)
    }

    fn calls_to(&self, validator: &MeshKey) -> Calls {
        self.calls.get(validator).copied().unwrap_or_default()
    }

    /// The newest reports on `set`.
    fn reports_on(&self, set: &ValidatorSet) -> Vec<Vec<Standing>> {
        let newest = self.reports.iter().take(reports_wanted(set));
        newest.filter_map(|it| decode(set, &it.standings)).collect()
    }

    /// Whom a validator calls next of `others`, which are in the order of their turns. In a large set a
    /// turn takes minutes, so it also tries at once a few whose port some report calls closed.
    fn next_calls(&self, set: &ValidatorSet, others: Vec<(MeshKey, Peer)>) -> Vec<(MeshKey, Peer)> {
        let reports = self.reports_on(set);
        let is_suspect = |index: usize| reports.iter().any(|report| report[index].closed);
        let (failing, rest): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|(key, _)| self.calls_to(key).failed_in_a_row > 0);
        let mut rest = rest.into_iter();
        let due = Vec::from_iter(rest.by_ref().take(CALLS_AT_ONCE));
        let suspects = rest.filter(|(key, _)| set.index_of(key).is_some_and(is_suspect));
        failing.into_iter().chain(due).chain(suspects.take(CALLS_AT_ONCE)).collect()
    }

    /// The standings of `set` by this validator's own connections. `None` in its first seconds.
    fn own_report(&self, set: &ValidatorSet, consensus: &Handle) -> Option<Vec<Standing>> {
        let (connected, complete) = (consensus.peers_signing()?, consensus.peers_complete()?);
        let mut standings = vec![Standing::default(); set.len()];
        for (key, signing) in connected {
            if let Some(index) = set.index_of(&key) {
                let closed = self.calls_to(&key).failed_in_a_row >= FAILED_CALLS;
                let complete = complete.contains(&key);
                standings[index] = Standing { connected: true, signing, complete, closed };
            }
        }
        Some(standings)
    }
}

impl Participation {
    pub fn observe(&self, event: &Event, tip_height: u64) {
        match event {
            Event::Proposal { .. } => self.0.lock().own_votes.saw_proposal(),
            Event::Waiting { wait: Wait::Signing, .. } => self.0.lock().own_votes.approved(),
            Event::Vote { step: Step::Notarize, voted: Some(block), .. } => {
                self.0.lock().own_votes.voted(block.height);
            }
            Event::Vote { step: Step::Nullify, .. } => {
                self.0.lock().own_votes.timed_out(tip_height)
            }
            _ => {}
        }
    }

    /// Takes the same events once they say where a vote's time went.
    pub fn observe_stages(&self, event: &kestrel_client::Event) {
        self.0.lock().lateness.observe(event, Instant::now(), used_or_lost);
    }

    /// Why this node misses its votes, if it does.
    pub fn lateness(&self) -> Option<HostWarning> {
        self.0.lock().lateness.warning(Instant::now())
    }

    /// Whether this node itself is signing.
    pub fn is_signing(&self, chain: &Chain) -> bool {
        let tip_height = chain.tip().borrow().as_ref().map_or(0, Tip::height);
        let members = chain.validators().len();
        let own = &self.0.lock().own_votes;
        own.is_signing(tip_height) && !own.is_unable(members)
    }

    /// See [`Handle::home_sync_time`].
    pub fn home_sync_time(&self) -> Duration {
        self.0.lock().home_sync_time
    }

    /// Whether so many others are signing that this validator would complete a quorum.
    pub fn others_suffice(&self) -> bool {
        self.0.lock().others_suffice
    }

    /// How many more validators may fail, and the indices of those that are missing.
    pub fn margin(&self) -> (Option<i64>, Vec<u32>) {
        let state = self.0.lock();
        let missing = state.signers().into_iter().flat_map(Signers::missing);
        (state.signers().map(Signers::margin), missing.map(|index| index as u32).collect())
    }

    /// How many signers besides `own` cannot be counted on, since they lack links to one another.
    pub fn poorly_linked(&self, own: &MeshKey) -> u64 {
        let state = self.0.lock();
        let Some(signers) = state.signers() else { return 0 };
        let reports = state.reports.iter().filter_map(|it| {
            Some((signers.set.index_of(&it.from)?, decode(&signers.set, &it.standings)?))
        });
        signers.poorly_linked(own, reports)
    }

    pub fn missing(&self) -> Vec<MissingValidator> {
        self.0.lock().signers().map(describe_missing).unwrap_or_default()
    }

    /// Whether it is known that too few are signing for a block to be made.
    pub fn lacks_signers(&self) -> bool {
        self.0.lock().signers().is_some_and(Signers::lacks_signers)
    }

    /// How many validators besides `own` can supply the whole state. `None` unless each has told this node
    /// itself, on the mesh: two liars among three reports could name any number.
    pub fn other_copies(&self, own: &MeshKey) -> Option<u64> {
        let state = self.0.lock();
        let signers = state.signers().filter(|_| state.source == Source::FirstHand);
        signers.map(|it| it.other_copies(own))
    }

    /// Whether the validator with this key is connected, and yet cannot be called.
    pub fn is_closed(&self, key: &MeshKey) -> bool {
        let standing = |it: &Signers| Some(it.standings[it.set.index_of(key)?]);
        self.0.lock().signers().and_then(standing).is_some_and(|it| it.closed)
    }

    /// Keeps track of the signers for the node named `own`, and never returns.
    pub async fn run(
        self,
        own: MeshKey,
        chain: Chain,
        network: Network,
        consensus: Arc<OnceLock<Handle>>,
        is_idle: impl Fn() -> bool + Clone + Send + Sync + 'static,
    ) {
        let (served, stands_by) = (self.clone(), is_idle.clone());
        // A standby's word counts in no poll, so it must not pass for the validator at whose address it is.
        network.register(PARTICIPATION, move |_, _, _| {
            std::future::ready(if stands_by() { Bytes::new() } else { served.reply(&own) })
        });
        tokio::join!(
            self.track_signers(own, &chain, &consensus, is_idle),
            self.ask_validators(own, &chain, &network)
        );
    }

    async fn track_signers(
        &self,
        own: MeshKey,
        chain: &Chain,
        consensus: &OnceLock<Handle>,
        is_idle: impl Fn() -> bool,
    ) {
        let (mut tips, mut certified, mut log) =
            (chain.tip(), Certified::default(), Log::default());
        loop {
            sleep(TICK).await;
            let (now, set, is_signing) =
                (Instant::now(), chain.validators(), self.is_signing(chain));
            let tip = Some(tips.borrow_and_update())
                .filter(|it| it.has_changed())
                .and_then(|it| it.clone());
            tip.iter().filter(|_| chain.is_current()).for_each(|tip| certified.record(tip, now));

            let consensus = consensus.get().inspect(|it| it.set_signing(is_signing));
            // A standby goes by what others say of its key, as a follower does.
            let own_index = set.index_of(&own).filter(|_| !is_idle());

            let state = &mut *self.0.lock();
            state.reports.retain(|report| now - report.at < REPORT_LASTS);
            state.calls.retain(|key, _| set.index_of(key).is_some());
            state.own_votes.is_stalled = consensus.is_some_and(Handle::stalled);
            state.home_sync_time = consensus.map(Handle::home_sync_time).unwrap_or_default();
            let links = consensus.map(Handle::peers_answering).unwrap_or_default();
            state.links = links.into_iter().chain([own]).collect();
            let reports = state.reports_on(&set);
            let reports = Vec::from_iter(reports.iter().map(Vec::as_slice));
            let hearsay = Signers::new(&set, &reports, &certified, now);
            // Only others can tell whether this node can be called.
            let closed = own_index.is_some_and(|index| hearsay.standings[index].closed);
            let heard = hearsay.standings.clone();
            let mut signers;
            (state.source, signers) =
                match own_index.and_then(|_| state.own_report(&set, consensus?)) {
                    Some(own) => (Source::FirstHand, Signers::new(&set, &[&own], &certified, now)),
                    None if reports.is_empty() => (Source::Certificates, hearsay),
                    None => (Source::Reports, hearsay),
                };
            let signs = |it: &usize| heard[*it].signing || signers.standings[*it].signing;
            let others = (0..set.len()).filter(|it| Some(*it) != own_index).filter(signs).count();
            state.others_suffice = others + 1 >= set.quorum();
            // For the rest it goes by itself. Just after a restart, others speak of the process before.
            if let Some(index) = own_index {
                let complete = consensus.is_some_and(|it| !it.filling());
                signers.standings[index] =
                    Standing { connected: true, signing: is_signing, complete, closed };
            }
            // Certificates alone can show that nobody is missing, but not that somebody is.
            let is_known = state.source != Source::Certificates || signers.missing().count() == 0;
            state.signers = is_known.then_some((signers, now));
            state.signers.iter().for_each(|(signers, _)| log.note(signers, now));
        }
    }

    async fn ask_validators(&self, own: MeshKey, chain: &Chain, network: &Network) {
        let mut pause = TICK;
        loop {
            sleep(pause).await;
            let validators = self.whom_to_ask(own, &chain.validators(), network);
            join_all(validators.into_iter().map(|(key, peer)| self.ask(key, peer, network))).await;
            // Readiness waits for the first report.
            pause = ASK_EVERY.min(2 * pause);
        }
    }

    async fn ask(&self, from: MeshKey, address: Peer, network: &Network) {
        let call =
            network.call_within(&address, PARTICIPATION, Lane::Urgent, Bytes::new(), CALL_TIMEOUT);
        let standings = match call.await {
            // Another node may answer at its address.
            Ok(reply) => reply.strip_prefix(&from.0).map(|rest| reply.slice_ref(rest)),
            Err(CallError::Busy | CallError::NoService) => Some(Bytes::new()),
            _ => None,
        };
        let (state, at) = (&mut *self.0.lock(), Instant::now());
        let calls = state.calls.entry(from).or_default();
        calls.last = Some(at);
        calls.failed_in_a_row = if standings.is_some() { 0 } else { calls.failed_in_a_row + 1 };
        if let Some(standings) = standings {
            state.reports.retain(|report| report.from != from);
            state.reports.push_front(Report { from, at, standings });
            state.reports.truncate(MOST_REPORTS);
        }
    }

    /// Those that were asked longest ago. A validator takes them from its links on the mesh, to see
    /// that they can be called. Any other node takes those that it can call.
    fn whom_to_ask(
        &self,
        own: MeshKey,
        set: &ValidatorSet,
        network: &Network,
    ) -> Vec<(MeshKey, Peer)> {
        let others = set.iter().filter(|it| it.mesh_key != own);
        let others =
            others.filter_map(|it| Some((it.mesh_key, it.state_address.to_string().parse().ok()?)));
        let (mut others, peers): (Vec<(_, Peer)>, _) = (others.collect(), network.peers());
        others.shuffle(&mut rand::rng());

        let state = self.0.lock();
        others.sort_by_key(|(key, _)| state.calls_to(key).last);
        let Some(signers) = state.signers().filter(|_| state.source == Source::FirstHand) else {
            let is_open =
                |address: &Peer| peers.iter().any(|it| it.connected && it.peer == *address);
            others.retain(|(_, address)| is_open(address));
            others.truncate(reports_wanted(set).div_ceil(ROUNDS));
            return others;
        };
        let is_linked = |index: usize| signers.standings[index].connected;
        others.retain(|(key, _)| signers.set.index_of(key).is_some_and(is_linked));
        state.next_calls(set, others)
    }

    fn reply(&self, own: &MeshKey) -> Bytes {
        let (state, mut reply) = (self.0.lock(), own.0.to_vec());
        if let Some(signers) = state.signers().filter(|_| state.source == Source::FirstHand) {
            reply.extend(signers.set.digest().0);
            // A place in a certificate does not show that this link works.
            reply.extend(signers.set.iter().zip(&signers.standings).map(|(member, it)| {
                Standing { connected: state.links.contains(&member.mesh_key), ..*it }.to_byte()
            }));
        }
        reply.into()
    }
}

/// So many that the liars are a minority, if the set is not too large for that.
fn reports_wanted(set: &ValidatorSet) -> usize {
    MOST_REPORTS.min(2 * set.faults() + 1)
}

fn describe_missing(signers: &Signers) -> Vec<MissingValidator> {
    let describe = |index| {
        let validator = signers.set.get(index)?;
        let Standing { connected, closed, .. } = signers.standings[index];
        Some(MissingValidator {
            index: index as u32,
            mesh_key: validator.mesh_key,
            mesh_address: validator.mesh_address.to_string(),
            connected,
            state_port_closed: connected && closed,
        })
    };
    signers.missing().filter_map(describe).collect()
}

/// Says in the log who is missing, whenever that has changed for a while.
#[derive(Default)]
struct Log {
    said: Vec<MeshKey>,
    differs_since: Option<Instant>,
}

impl Log {
    fn note(&mut self, signers: &Signers, now: Instant) {
        let missing: Vec<_> =
            signers.missing().filter_map(|index| signers.set.get(index)).collect();
        let keys: Vec<_> = missing.iter().map(|it| it.mesh_key).collect();
        self.differs_since = (keys != self.said).then(|| self.differs_since.unwrap_or(now));
        if self.differs_since.is_none_or(|since| now - since < LOG_AFTER) {
            return;
        }
        *self = Self { said: keys, differs_since: None };
        let names = missing.iter().take(NAMES_IN_LOG).map(|it| it.mesh_address.to_string());
        let more = (missing.len() > NAMES_IN_LOG).then(|| "...".to_owned());
        let names = names.chain(more).collect::<Vec<_>>().join(", ");
        let who = format!(
            "{} of {} validators are not signing or cannot be called ({names})",
            missing.len(),
            signers.set.len()
        );
        match signers.margin() {
            _ if missing.is_empty() => info!("all validators are signing"),
            margin @ 1.. => info!("{who}; {margin} more may fail"),
            0 => warn!("{who}; one more failure halts the chain"),
            short => warn!(
                "{who}; unless this node is cut off, the chain is halted until {} of them sign",
                -short
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    fn set_of(size: usize) -> ValidatorSet {
        Committee::new(size, 100, kestrel_trie::Hash([0; 32])).set().clone()
    }

    /// A node to which one validator after another has said this of the last member.
    fn told(set: &ValidatorSet, said: &[Standing]) -> State {
        let report = |(from, last): (&kestrel_ledger::Validator, &Standing)| {
            let standings = [&set.digest().0[..], &vec![0; set.len() - 1], &[last.to_byte()]];
            Report { from: from.mesh_key, at: Instant::now(), standings: standings.concat().into() }
        };
        State { reports: set.iter().zip(said).map(report).collect(), ..State::default() }
    }

    #[test]
    fn two_liars_of_seven_do_not_convince_a_follower_that_a_validator_signs() {
        let (set, down) = (set_of(7), Standing::default());
        let lie = Standing { signing: true, ..down };
        let reports = told(&set, &[lie, lie, down, down, down]).reports_on(&set);
        let reports = Vec::from_iter(reports.iter().map(Vec::as_slice));
        let signers = Signers::new(&set, &reports, &Certified::default(), Instant::now());
        assert!(!signers.standings[6].signing);
    }

    #[test]
    fn only_a_validator_that_is_connected_is_said_to_have_a_closed_port() {
        let set = set_of(4);
        let is_said_closed = |connected| {
            let said = Standing { connected, closed: true, ..Standing::default() };
            let reports = told(&set, &[said; 3]).reports_on(&set);
            let reports = Vec::from_iter(reports.iter().map(Vec::as_slice));
            let signers = Signers::new(&set, &reports, &Certified::default(), Instant::now());
            describe_missing(&signers).iter().any(|it| it.index == 3 && it.state_port_closed)
        };
        assert_eq!([false, true].map(is_said_closed), [false, true]);
    }

    #[test]
    fn a_port_that_one_report_calls_closed_is_tried_before_its_turn() {
        let set = set_of(13);
        let is_called = |closed| {
            let others = set.iter().map(|it| (it.mesh_key, "a:1".parse().unwrap())).collect();
            let state = told(&set, &[Standing { closed, ..Standing::default() }]);
            state.next_calls(&set, others).iter().any(|(key, _)| set.index_of(key) == Some(12))
        };
        assert_eq!([false, true].map(is_called), [false, true]);
    }
}
