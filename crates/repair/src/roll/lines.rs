//! Settles lines of accounts that each paid the next, of which a sweep may settle only one link.

use std::sync::Arc;

use futures::future::join_all;
use kestrel_ledger::Block;

use super::attempt::{Roll, Stop};
use crate::params::WIDTH;

/// Reads the blocks once, newest first, since each answer rests only on later ones.
pub(super) async fn settle(roll: &Roll<'_>) -> Result<(), Stop> {
    let (shared, heights) = (roll.shared, roll.new_accounts.lock().begin_lines());
    for batch in Vec::from_iter(heights).rchunks(WIDTH) {
        roll.check_fill()?;
        let blocks = join_all(batch.iter().rev().map(|it| shared.blocks.block(*it))).await;
        let Some(blocks) = Option::<Vec<Arc<Block>>>::from_iter(blocks) else { break };
        let known = roll.new_accounts.clone();
        shared.worker.run(move || blocks.iter().for_each(|it| known.lock().follow_lines(it))).await;
    }
    Ok(())
}
