//! Taking the state of genesis from peers, while no block is known.
//!
//! A founder that starts with that state and without blocks vouches that the chain has not begun,
//! since it would have neither after a wipe. But one peer is enough to fetch the state, and that peer
//! may lie or be far behind. So a state that is taken before a quorum has spoken is marked, by an empty
//! file in its folder, and the node stays blank for as long as that file is there.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_chain::durable;
use kestrel_ledger::Block;
use kestrel_work::blocking;
use tokio::time::sleep;

use super::State;
use super::params::AWAIT_A_BLOCK;

const MARK: &str = "fetched-genesis";

/// Whether the state in `folder` may be that of genesis although the chain has begun: it was fetched.
pub fn may_be_outdated(folder: &Path) -> bool {
    folder.join(MARK).try_exists().unwrap_or(true)
}

impl State {
    /// Genesis, once a node without a head may jump to it. The `folder` is the store's.
    pub(super) async fn genesis_to_take(&self, folder: &Path) -> io::Result<Arc<Block>> {
        let genesis = self.chain.genesis().block().clone();
        let is_served = async {
            // A jump to the tip is far cheaper than a state of genesis that has to catch up.
            sleep(AWAIT_A_BLOCK).await;
            while !self.repair.is_served(&genesis).await {
                sleep(AWAIT_A_BLOCK).await;
            }
        };
        tokio::select! {
            biased;
            () = self.chain.may_vote() => return Ok(genesis),
            () = is_served => {}
        }
        let folder = folder.to_owned();
        blocking(move || {
            File::create(folder.join(MARK)).and_then(|_| durable::sync_folder(&folder))
        })
        .await?;
        Ok(genesis)
    }

    /// Removes the mark once a quorum has said that the chain has not begun.
    pub async fn confirm_genesis(self: Arc<Self>, folder: PathBuf) {
        self.reach(0).await;
        self.chain.may_vote().await;
        if self.tip_height() == 0 {
            // If it stays, the next start is blank again, which is safe.
            let _ = blocking(move || fs::remove_file(folder.join(MARK))).await;
        }
    }
}
