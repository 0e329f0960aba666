//! Ends the doubt in a disk that has no [mark in memory](kestrel_consensus::VoteMemory), or says how to.
//!
//! A validator's first vote ends it too. That takes f + 1 others whose disks are neither lost nor in doubt.

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use kestrel_chain::{BLANK_FILE, Chain};
use kestrel_client::HostWarning;
use kestrel_consensus::{VoteMemory, is_marked_blank};
use kestrel_ledger::MeshKey;
use kestrel_work::blocking;

use crate::{
    home::{self, Home, RUNTIME_DIR, Requests},
    monitor::host::{HostWarnings, warning},
    standby::Standby,
};

const TICK: Duration = Duration::from_millis(200);
/// After an ordinary reboot a validator votes sooner, and has no need of its operator.
const WARN_AFTER: Duration = Duration::from_secs(5);

struct Doubt {
    home: PathBuf,
    own: MeshKey,
    trusts_disk: bool,
    memory: Arc<VoteMemory>,
    chain: Chain,
    standby: Arc<Standby>,
    requests: Requests,
    started: Instant,
}

pub(crate) async fn watch(
    home: &Home,
    chain: &Chain,
    standby: &Arc<Standby>,
    warnings: &HostWarnings,
) -> Infallible {
    let mut doubt = Doubt {
        home: std::path::absolute(home.path()).unwrap_or_else(|_| home.path().into()),
        own: home.key.mesh_key(),
        trusts_disk: home.config.chain.trust_disk,
        memory: home.memory.votes.clone(),
        chain: chain.clone(),
        standby: standby.clone(),
        requests: Requests::new(home),
        started: Instant::now(),
    };
    loop {
        let found;
        (found, doubt) = blocking(move || (doubt.check(), doubt)).await;
        warnings.set_doubt(found);
        tokio::time::sleep(TICK).await;
    }
}

impl Doubt {
    /// It blocks.
    fn check(&mut self) -> Option<HostWarning> {
        let Self { home, memory, chain, .. } = self;
        self.requests.take(|| {
            tracing::info!("the operator has vouched for this disk");
            // First, since the engine asks it when it begins again.
            chain.vouch();
            let _ = memory.vouch();
        });
        // Its key has no vote to forget in the set in office, and its disk vouches for no earlier one.
        let is_outsider = || chain.may_vote().now_or_never().is_some() && !chain.was_wiped();
        let is_blank = || matches!(is_marked_blank(&home::consensus_dir(home)), Ok(true));
        if memory.is_doubted() && is_outsider() && is_blank() {
            let _ = memory.end_doubt();
        }
        self.warning()
    }

    fn missed_handover(&self) -> HostWarning {
        let message = format!(
            "this node has been a standby, or away while the validator set changed, so its disk counts \
             as lost until it has voted. If the chain is halted and NO other home has signed with its \
             key since this one did, run `kestrel validator promote --resume --home {}`",
            self.home.display()
        );
        warning("disk_in_doubt", message)
    }

    fn warning(&self) -> Option<HostWarning> {
        self.chain.validators().index_of(&self.own)?;
        if !self.memory.is_doubted() {
            if self.standby.awaits_operator() && self.started.elapsed() >= WARN_AFTER {
                return Some(self.missed_handover());
            }
            return (self.memory.has_failed() && !self.trusts_disk).then(no_memory_mark);
        }
        let is_lost = home::chain_dir(&self.home).join(BLANK_FILE).exists();
        if is_lost || self.standby.is_idle() || self.started.elapsed() < WARN_AFTER {
            return None;
        }
        let (what, condition, command) =
            match home::is_new(&self.home, self.chain.genesis().chain_id()) {
                true => (
                    "nothing shows that this new home is the first with its key",
                    "its key has NEVER voted on this chain",
                    "begin",
                ),
                false => (
                    "nothing tells this disk from an old image, as after a reboot",
                    "it was NOT restored from an image, a snapshot or a copy",
                    "vouch",
                ),
            };
        let message = format!(
            "{what}, so it counts as lost until it has voted. If the chain is halted and {condition}, \
             run `kestrel validator {command} --home {}`",
            self.home.display()
        );
        Some(warning("disk_in_doubt", message))
    }
}

fn no_memory_mark() -> HostWarning {
    let message = format!(
        "the node cannot keep its mark in memory, so each restart counts as a reboot: make room in \
         /run/kestrel or /dev/shm, or name a folder on a tmpfs in {RUNTIME_DIR}"
    );
    warning("no_memory_mark", message)
}
