//! Making a version the head.

use std::sync::Arc;

use kestrel_ledger::Block;
use kestrel_store::Version;
use kestrel_trie::Fragment;
use kestrel_work::blocking;

use super::{Failure, State};
use crate::Error;

/// Why the head did not move.
#[derive(Debug, thiserror::Error)]
pub(super) enum Stuck {
    #[error("no peer delivered the skipped blocks")]
    NoBlocks,
    #[error("the block to jump to cannot be archived: {0}")]
    NotArchived(std::io::Error),
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error(transparent)]
    Fatal(Error),
}

impl From<kestrel_store::Error> for Stuck {
    fn from(error: kestrel_store::Error) -> Self {
        Self::Fatal(error.into())
    }
}

impl State {
    /// Were a crash to take a block that was not executed, its vote could be needed again, and that takes the
    /// state before it.
    pub(super) async fn archive_tip(&self) -> Result<(), Stuck> {
        self.chain.sync_tip().await.map_err(Stuck::NotArchived)
    }

    /// Makes the root that `tip` names the head, without executing anything. [Archive](Self::archive_tip) it first.
    pub(super) async fn move_head(
        &self,
        tip: &Block,
        paths: Vec<Arc<Fragment>>,
        on_final: &impl Fn(&Block),
    ) -> Result<(), Stuck> {
        let (store, height, root) = (self.store.clone(), tip.height(), tip.header().state_root);
        let backlog = self.backlog.clone();
        let head =
            blocking(move || backlog.drain().and_then(|()| store.jump_with(height, root, paths)))
                .await?;
        if height > 0 {
            on_final(tip);
        }
        self.publish(head);
        Ok(())
    }

    pub(super) fn publish(&self, head: Version) {
        self.executions.lock().forget_below(head.height());
        self.head.send_replace(Some(head));
    }
}
