//! Who has been signing, and so how many more validators may fail before the chain halts.
//!
//! A certificate holds only the fastest two thirds, and in a large set votes go to a few collectors.
//! So each validator tells the others whether it is signing, in the messages that keep their
//! connections alive anyway. A follower asks one validator at a time, and goes by the last three.
//! A validator that lies about itself gains nothing that it could not have by stopping later. Nothing
//! here bears on safety, and no block waits for it.

mod signers;

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use kestrel_chain::Chain;
use kestrel_client::MissingValidator;
use kestrel_consensus::{Event, Handle, Step};
use kestrel_ledger::{MeshKey, Tip, ValidatorSet};
use kestrel_net::{Lane, Network, Peer, ServiceId};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use self::signers::{Certified, OwnVotes, Signers, Standing};

/// The request is empty. The reply is a set's digest and a byte for each member, or else empty.
const PARTICIPATION: ServiceId = ServiceId::new("participation").max_request(0).max_reply(2048);
const STANDINGS: [Standing; 3] = [Standing::Unreachable, Standing::Connected, Standing::Signing];
const TICK: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How many validators' reports a follower compares, and for how long it keeps one.
const REPORTS: usize = 3;
const REPORT_LASTS: Duration = ASK_EVERY.saturating_mul(REPORTS as u32 + 1);
/// A change is logged once it has lasted this long.
const LOG_AFTER: Duration = Duration::from_secs(3);
const NAMES_IN_LOG: usize = 5;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Participation(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    own_votes: OwnVotes,
    /// Who is signing, unless it is too early to say.
    signers: Option<Signers>,
    /// Whether that rests on this node's own connections. Only then is it passed on.
    is_first_hand: bool,
    reports: VecDeque<Report>,
}

/// What one validator told this node.
struct Report {
    from: Peer,
    at: Instant,
    reply: Bytes,
}

impl Participation {
    pub fn observe(&self, event: &Event) {
        match event {
            Event::Proposal { .. } => self.0.lock().own_votes.saw_proposal(),
            Event::Vote { step: Step::Notarize, voted: Some(block), .. } => {
                self.0.lock().own_votes.voted(block.height);
            }
            _ => {}
        }
    }

    /// Whether this node itself is signing.
    pub fn is_signing(&self, chain: &Chain) -> bool {
        let tip_height = chain.tip().borrow().as_ref().map_or(0, Tip::height);
        self.0.lock().own_votes.is_signing(tip_height)
    }

    /// How many more validators may fail, and the indices of those that are missing.
    pub fn margin(&self) -> (Option<i64>, Vec<u32>) {
        let signers = &self.0.lock().signers;
        let missing = signers.iter().flat_map(Signers::missing).map(|index| index as u32);
        (signers.as_ref().map(Signers::margin), missing.collect())
    }

    pub fn missing(&self) -> Vec<MissingValidator> {
        self.0.lock().signers.as_ref().map(describe_missing).unwrap_or_default()
    }

    /// Keeps track of the signers for the node named `own`, and never returns.
    pub async fn run(
        self,
        own: MeshKey,
        chain: Chain,
        network: Network,
        consensus: Arc<OnceLock<Handle>>,
    ) {
        let served = self.clone();
        network.register(PARTICIPATION, move |_, _, _| std::future::ready(served.reply()));
        tokio::join!(self.track_signers(own, &chain, &consensus), self.ask_validators(&network));
    }

    async fn track_signers(&self, own: MeshKey, chain: &Chain, consensus: &OnceLock<Handle>) {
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
            let heard =
                consensus.filter(|_| set.index_of(&own).is_some()).and_then(Handle::peers_signing);
            let own_report =
                heard.map(|peers| report_of(&set, peers.into_iter().chain([(own, is_signing)])));

            let state = &mut *self.0.lock();
            state.is_first_hand = own_report.is_some();
            state.reports.retain(|report| now - report.at < REPORT_LASTS);
            let second_hand =
                || state.reports.iter().filter_map(|it| decode(&set, &it.reply)).collect();
            let reports: Vec<_> = own_report.map_or_else(second_hand, |own| vec![own]);
            let reports: Vec<_> = reports.iter().map(Vec::as_slice).collect();
            let mut signers = Signers::new(&set, &reports, &certified, now);
            // Just after a restart, the others still speak of the process before.
            if let Some(index) = set.index_of(&own).filter(|_| !is_signing) {
                signers.standings[index] = Standing::Connected;
            }
            // Certificates alone can show that nobody is missing, but not that somebody is.
            state.signers =
                Some(signers).filter(|it| !reports.is_empty() || it.missing().count() == 0);
            state.signers.iter().for_each(|signers| log.note(signers, now));
        }
    }

    async fn ask_validators(&self, network: &Network) {
        loop {
            sleep(ASK_EVERY).await;
            let Some(from) = self.whom_to_ask(network) else { continue };
            let call = network.call(&from, PARTICIPATION, Lane::Urgent, Bytes::new());
            let Ok(Ok(reply)) = timeout(ASK_EVERY, call).await else { continue };
            let reports = &mut self.0.lock().reports;
            reports.retain(|report| report.from != from);
            reports.push_front(Report { from, at: Instant::now(), reply });
            reports.truncate(REPORTS);
        }
    }

    /// A connected validator, and if possible not one of those that were asked last.
    fn whom_to_ask(&self, network: &Network) -> Option<Peer> {
        let state = self.0.lock();
        let peers = if state.is_first_hand { Vec::new() } else { network.peers() };
        let peers: Vec<_> = peers.into_iter().filter(|it| it.validator && it.connected).collect();
        let recent = state.reports.iter().take(peers.len().min(REPORTS).saturating_sub(1));
        let others: Vec<_> = peers
            .iter()
            .filter(|it| !recent.clone().any(|report| report.from == it.peer))
            .collect();
        others.choose(&mut rand::rng()).map(|it| it.peer.clone())
    }

    fn reply(&self) -> Bytes {
        let state = self.0.lock();
        let Some(signers) = state.signers.as_ref().filter(|_| state.is_first_hand) else {
            return Bytes::new();
        };
        signers
            .set
            .digest()
            .0
            .into_iter()
            .chain(signers.standings.iter().map(|it| *it as u8))
            .collect()
    }
}

/// The standings of `set`, given who is connected and whether each says that it is signing.
fn report_of(
    set: &ValidatorSet,
    connected: impl Iterator<Item = (MeshKey, bool)>,
) -> Vec<Standing> {
    let mut standings = vec![Standing::Unreachable; set.len()];
    for (index, is_signing) in connected.filter_map(|(key, it)| Some((set.index_of(&key)?, it))) {
        standings[index] = if is_signing { Standing::Signing } else { Standing::Connected };
    }
    standings
}

fn decode(set: &ValidatorSet, reply: &[u8]) -> Option<Vec<Standing>> {
    let bytes = reply.strip_prefix(&set.digest().0).filter(|it| it.len() == set.len())?;
    bytes.iter().map(|byte| STANDINGS.get(usize::from(*byte)).copied()).collect()
}

fn describe_missing(signers: &Signers) -> Vec<MissingValidator> {
    let describe = |index| {
        let validator = signers.set.get(index)?;
        Some(MissingValidator {
            index: index as u32,
            mesh_key: validator.mesh_key,
            mesh_address: validator.mesh_address.to_string(),
            connected: signers.standings[index] == Standing::Connected,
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
            "{} of {} validators are not signing ({names})",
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
