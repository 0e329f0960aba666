//! Opens the store on a thread of its own, so that a large state does not keep the node from duty.
//!
//! A crash can leave the state a few blocks behind the archive. A complete node must execute those,
//! since after a power cut of every node nobody else may hold what they changed. It does that on the
//! same thread, and meanwhile goes on from the root of the last of them.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use kestrel_chain::Chain;
use kestrel_consensus::Invalid;
#[cfg(feature = "filler")]
use kestrel_filler::Filler as Folder;
use kestrel_ledger::{Block, ExecuteError, Fees, Tip};
#[cfg(not(feature = "filler"))]
use kestrel_store::Folder;
use kestrel_store::{Config, Store, Version};
use kestrel_trie::Update;
use kestrel_work::{Urgency, blocking};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::info;

use super::params::{BEYOND_A_CRASH, QUICK_OPEN};
use crate::pools::Pools;
use crate::{Error, home};

/// [`Store::begin_open`] for the home at `home`, which the caller has open.
pub fn open_store(home: &Path, config: Config) -> Result<(Store, kestrel_store::Opening), Error> {
    Store::begin_open(Folder::open(&home::state_dir(home))?, config).map_err(|error| match error {
        kestrel_store::Error::Format { found, expected } => {
            Error::StateFormat { home: home.into(), found, expected }
        }
        other => other.into(),
    })
}

/// The work of opening the store, unless it is done.
pub struct Opening(Option<oneshot::Receiver<Result<(), Error>>>);

impl Opening {
    /// Returns once the store knows its head. Until it has opened, it holds nothing of that.
    pub async fn begin(
        home: PathBuf,
        config: Config,
        chain: &Chain,
    ) -> Result<(Store, Self), Error> {
        let began = Instant::now();
        let (store, mut rest) = blocking(move || open_store(&home, config)).await?;
        let lost = lost_blocks(&store, chain).await;
        if let Some(last) = lost.last() {
            info!(blocks = lost.len(), "executing again the blocks whose state was not written");
            rest.skip_to(last.height(), last.header().state_root);
        }
        let (mut lost, fees) = (lost.into_iter(), chain.genesis().fees());
        let (done, result) = oneshot::channel();
        let finish = move || {
            Urgency::Soon.adopt();
            let opened = rest.finish_with(|parent| {
                lost.next().map_or(Ok(None), |block| execute(parent, &block, fees))
            });
            if began.elapsed() > QUICK_OPEN {
                info!(after = ?began.elapsed(), "the state has been read");
            }
            drop(done.send(opened));
        };
        thread::Builder::new().name("open".into()).spawn(finish).map_err(Error::Thread)?;
        let mut opening = Self(Some(result));
        timeout(QUICK_OPEN, opening.finished()).await.unwrap_or(Ok(()))?;
        Ok((store, opening))
    }

    /// It may be called again, also after it was cancelled.
    pub async fn finished(&mut self) -> Result<(), Error> {
        let Some(result) = &mut self.0 else { return Ok(()) };
        let opened = result.await.expect("opening the store panicked");
        self.0 = None;
        opened
    }

    /// Waits for the store to open, and then looks after it for good.
    pub async fn then_upkeep(&mut self, store: Store, pools: &Pools) -> Result<Infallible, Error> {
        self.finished().await?;
        super::upkeep::upkeep(store, pools).await
    }
}

/// The blocks in the archive that follow the head of a complete store. A partial one needs peers
/// for them, as for any other block.
async fn lost_blocks(store: &Store, chain: &Chain) -> Vec<Arc<Block>> {
    let Some(head) = store.head().filter(|_| store.saved().complete) else { return Vec::new() };
    let (mut blocks, tip) = (Vec::new(), chain.tip().borrow().as_ref().map_or(0, Tip::height));
    for height in head.height() + 1..=tip.min(head.height() + BEYOND_A_CRASH) {
        let Ok(block) = chain.block(height).await else { break };
        blocks.push(block);
    }
    blocks
}

/// `None` if the block meets a damaged cell. It blocks.
fn execute(parent: &Version, block: &Block, fees: Fees) -> Result<Option<Update>, Error> {
    let reason =
        match kestrel_ledger::execute(parent.prove(&block.keys())?, block.transfers(), fees) {
            Ok(update) if update.after().hash() == block.header().state_root => {
                return Ok(Some(update));
            }
            Ok(_) => Invalid::Root,
            Err(ExecuteError::Missing(_)) => return Ok(None),
            Err(error) => Invalid::Transfers(error),
        };
    Err(Error::InvalidFinalBlock { height: block.height(), reason })
}
