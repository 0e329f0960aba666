//! Who has been signing, and so how many more validators may fail before the chain halts.
//!
//! A certificate holds only the fastest two thirds, and in a large set votes go to a few collectors.
//! So each validator tells the others whether it is signing, in the messages that keep their
//! connections alive anyway. A follower asks one validator at a time, and goes by the last three.
//! A validator that lies about itself gains nothing that it could not have by stopping later. Nothing
//! here bears on safety, and no block waits for it.

mod roll;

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

use self::roll::{Certified, OwnVotes, Roll, Standing};

/// The request is empty. The reply is a set's digest and a byte for each member, or else empty.
const ATTENDANCE: ServiceId = ServiceId::new("attendance").max_request(0).max_reply(2048);
const STANDINGS: [Standing; 3] = [Standing::Unreachable, Standing::Connected, Standing::Signing];
const TICK: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How many validators' accounts a follower compares, and for how long it keeps one.
const ACCOUNTS: usize = 3;
const ACCOUNT_LASTS: Duration = ASK_EVERY.saturating_mul(ACCOUNTS as u32 + 1);
/// A change is logged once it has lasted this long.
const LOG_AFTER: Duration = Duration::from_secs(3);
const NAMES_IN_LOG: usize = 5;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Attendance(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    own_votes: OwnVotes,
    /// Who is signing, unless it is too early to say.
    roll: Option<Roll>,
    /// Whether that rests on this node's own connections. Only then is it passed on.
    is_first_hand: bool,
    accounts: VecDeque<Account>,
}

/// What one validator told this node.
struct Account {
    from: Peer,
    at: Instant,
    reply: Bytes,
}

impl Attendance {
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
        let roll = &self.0.lock().roll;
        let missing = roll.iter().flat_map(Roll::missing).map(|index| index as u32);
        (roll.as_ref().map(Roll::margin), missing.collect())
    }

    pub fn missing(&self) -> Vec<MissingValidator> {
        self.0.lock().roll.as_ref().map(describe_missing).unwrap_or_default()
    }

    /// Keeps the roll for the node named `own`, and never returns.
    pub async fn run(
        self,
        own: MeshKey,
        chain: Chain,
        network: Network,
        consensus: Arc<OnceLock<Handle>>,
    ) {
        let served = self.clone();
        network.register(ATTENDANCE, move |_, _, _| std::future::ready(served.reply()));
        tokio::join!(self.call_the_roll(own, &chain, &consensus), self.ask_validators(&network));
    }

    async fn call_the_roll(&self, own: MeshKey, chain: &Chain, consensus: &OnceLock<Handle>) {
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
            let own_account =
                heard.map(|peers| account_of(&set, peers.into_iter().chain([(own, is_signing)])));

            let state = &mut *self.0.lock();
            state.is_first_hand = own_account.is_some();
            state.accounts.retain(|account| now - account.at < ACCOUNT_LASTS);
            let hearsay =
                || state.accounts.iter().filter_map(|it| decode(&set, &it.reply)).collect();
            let accounts: Vec<_> = own_account.map_or_else(hearsay, |own| vec![own]);
            let accounts: Vec<_> = accounts.iter().map(Vec::as_slice).collect();
            let mut roll = Roll::new(&set, &accounts, &certified, now);
            // Just after a restart, the others still speak of the process before.
            if let Some(index) = set.index_of(&own).filter(|_| !is_signing) {
                roll.standings[index] = Standing::Connected;
            }
            // Certificates alone can show that nobody is missing, but not that somebody is.
            state.roll = Some(roll).filter(|it| !accounts.is_empty() || it.missing().count() == 0);
            state.roll.iter().for_each(|roll| log.note(roll, now));
        }
    }

    async fn ask_validators(&self, network: &Network) {
        loop {
            sleep(ASK_EVERY).await;
            let Some(from) = self.whom_to_ask(network) else { continue };
            let call = network.call(&from, ATTENDANCE, Lane::Urgent, Bytes::new());
            let Ok(Ok(reply)) = timeout(ASK_EVERY, call).await else { continue };
            let accounts = &mut self.0.lock().accounts;
            accounts.retain(|account| account.from != from);
            accounts.push_front(Account { from, at: Instant::now(), reply });
            accounts.truncate(ACCOUNTS);
        }
    }

    /// A connected validator, and if possible not one of those that were asked last.
    fn whom_to_ask(&self, network: &Network) -> Option<Peer> {
        let state = self.0.lock();
        let peers = if state.is_first_hand { Vec::new() } else { network.peers() };
        let peers: Vec<_> = peers.into_iter().filter(|it| it.validator && it.connected).collect();
        let recent = state.accounts.iter().take(peers.len().min(ACCOUNTS).saturating_sub(1));
        let others: Vec<_> = peers
            .iter()
            .filter(|it| !recent.clone().any(|account| account.from == it.peer))
            .collect();
        others.choose(&mut rand::rng()).map(|it| it.peer.clone())
    }

    fn reply(&self) -> Bytes {
        let state = self.0.lock();
        let Some(roll) = state.roll.as_ref().filter(|_| state.is_first_hand) else {
            return Bytes::new();
        };
        roll.set.digest().0.into_iter().chain(roll.standings.iter().map(|it| *it as u8)).collect()
    }
}

/// The standings of `set`, given who is connected and whether each says that it is signing.
fn account_of(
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

fn describe_missing(roll: &Roll) -> Vec<MissingValidator> {
    let describe = |index| {
        let validator = roll.set.get(index)?;
        Some(MissingValidator {
            index: index as u32,
            mesh_key: validator.mesh_key,
            mesh_address: validator.mesh_address.to_string(),
            connected: roll.standings[index] == Standing::Connected,
        })
    };
    roll.missing().filter_map(describe).collect()
}

/// Says in the log who is missing, whenever that has changed for a while.
#[derive(Default)]
struct Log {
    said: Vec<MeshKey>,
    differs_since: Option<Instant>,
}

impl Log {
    fn note(&mut self, roll: &Roll, now: Instant) {
        let missing: Vec<_> = roll.missing().filter_map(|index| roll.set.get(index)).collect();
        let keys: Vec<_> = missing.iter().map(|it| it.mesh_key).collect();
        self.differs_since = (keys != self.said).then(|| self.differs_since.unwrap_or(now));
        if self.differs_since.is_none_or(|since| now - since < LOG_AFTER) {
            return;
        }
        *self = Self { said: keys, differs_since: None };
        let names = missing.iter().take(NAMES_IN_LOG).map(|it| it.mesh_address.to_string());
        let more = (missing.len() > NAMES_IN_LOG).then(|| "...".to_owned());
        let names = names.chain(more).collect::<Vec<_>>().join(", ");
        let who =
            format!("{} of {} validators are not signing ({names})", missing.len(), roll.set.len());
        match roll.margin() {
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
