//! Moves an incomplete state over a final block for which this node signs nothing.
//!
//! To execute a block takes the paths of all its keys. A follower has no use for those, and nor has a validator
//! whose vote would be late. So while a node holds under half of the state, it fetches only what the block changed
//! of the part that it stores, and takes the rest on the certificate's word. All that it held still counts.
//! Where it has logged paths that takes whole ones, so a node that logs most of them executes the block after all.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::OptionFuture;
use kestrel_ledger::{BLOCK_TIME, Block};
use kestrel_work::blocking;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::head::Stuck;
use super::params::{AWAIT_VOTE, BARE_LAG, LOOK_AGAIN, MANY_TRANSFERS, PATIENCE, SKIPS_BELOW};
use super::{Failure, State};

/// What decides whether a block is skipped.
#[derive(Default)]
pub(super) struct Skips {
    /// About the highest block that consensus has asked about.
    pub judged: AtomicU64,
    /// When a blank node got its first head.
    pub began: Mutex<Option<Instant>>,
    /// The height that is being skipped.
    pub under_way: watch::Sender<Option<u64>>,
    /// The last one that no peer helped to skip.
    failed: AtomicU64,
}

/// What has become of the block after the head.
pub(super) enum Next {
    Skipped,
    Executed,
    /// It must be replayed or jumped over.
    Open,
}

impl State {
    /// Whether to skip a block is cheaper than to execute it.
    pub(super) fn holds_little(&self) -> bool {
        !self.store.is_opening() && self.store.progress() < SKIPS_BELOW
    }

    /// Notes that consensus is at work on a block above the tip, which may get this node's vote. Call it before
    /// the signatures are checked: on a slow core the block is final before that is done.
    pub fn expect_vote(&self) {
        self.skips.judged.fetch_max(self.tip_height() + 1, Relaxed);
    }

    /// Skips the final block at `height`, unless this node's vote for it may still be on time.
    pub(super) async fn skip_unless_voted(
        self: &Arc<Self>,
        height: u64,
        on_final: &impl Fn(&Block),
    ) -> Result<Next, Stuck> {
        let Skips { under_way, failed, .. } = &self.skips;
        if !self.holds_little() || self.lag() > BARE_LAG || failed.load(Relaxed) == height {
            return Ok(Next::Open);
        }
        let Ok(block) = self.chain.block(height).await else { return Ok(Next::Open) };
        if self.is_executed_in_time(&block).await {
            return Ok(Next::Executed);
        }
        // A node that does not vote has the time to fold, and would otherwise log every block from now on.
        let (state, time) = (self.clone(), AWAIT_VOTE * u32::from(!self.is_voting(height)));
        let cost = move || state.backlog.drain().and_then(|()| state.syncer.cost_of_a_skip(time));
        if blocking(cost).await? >= SKIPS_BELOW {
            return Ok(Next::Open);
        }
        under_way.send_replace(Some(height));
        // That ends an execution, unless it has its paths already.
        let outcome = self.executions.lock().get(&block);
        let skipped = match OptionFuture::from(outcome).await {
            Some(Ok(_) | Err(Failure::Invalid(_))) => Ok(Next::Executed),
            _ => self.skip(block, on_final).await.map(|()| Next::Skipped),
        };
        under_way.send_replace(None);
        match skipped {
            Err(Stuck::Failed(reason)) => {
                debug!(height, %reason, "cannot skip a final block");
                failed.store(height, Relaxed);
                Ok(Next::Open)
            }
            other => other,
        }
    }

    fn is_voting(&self, height: u64) -> bool {
        let judged = self.skips.judged.load(Relaxed);
        judged > 0 && judged + BARE_LAG >= height
    }

    async fn is_executed_in_time(&self, block: &Block) -> bool {
        let is_voting = self.is_voting(block.height());
        // A blank node may not vote in its first second, and a large block would make its next vote late.
        let is_too_early = self.skips.began.lock().is_some_and(|it| it.elapsed() < BLOCK_TIME)
            && block.records().len() >= MANY_TRANSFERS;
        let may_be_on_time = is_voting && !is_too_early && block.height() >= self.tip_height();
        let executed = async {
            loop {
                let outcome = self.executions.lock().get(block);
                if let Some(outcome) = outcome
                    && let Ok(_) | Err(Failure::Invalid(_)) = outcome.await
                {
                    return;
                }
                sleep(LOOK_AGAIN).await;
            }
        };
        may_be_on_time && timeout(AWAIT_VOTE, executed).await.is_ok()
    }

    async fn skip(
        self: &Arc<Self>,
        block: Arc<Block>,
        on_final: &impl Fn(&Block),
    ) -> Result<(), Stuck> {
        let (began, height, root) = (Instant::now(), block.height(), block.header().state_root);
        self.upstream.skipped(height);
        self.archive_tip().await?;
        let (state, skipped) = (self.clone(), block.clone());
        let prepare = move || {
            state.syncer.pass_over(height, root, || skipped.keys(&state.chain_id()));
            state.backlog.drain().map(|()| skipped.keys(&state.chain_id()))
        };
        let (keys, child) = (blocking(prepare).await?, self.store.bare(height, root));
        let paths = self.syncer.changes(&child, keys, Instant::now() + PATIENCE).await;
        let (paths, _skipping) = paths.map_err(Failure::from)?;
        self.move_head(&block, paths, on_final).await?;
        debug!(height, took = ?began.elapsed(), "skipped a block");
        Ok(())
    }
}
