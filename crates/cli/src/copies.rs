//! Asks the validators whether a stopped node's state can be spared.

use std::path::Path;

use anyhow::{Result, ensure};
use kestrel_node::{census, home};

/// Fails unless f + 1 validators hold the whole state, so that one of them is honest.
pub async fn ensure_state_is_elsewhere(path: &Path) -> Result<()> {
    let genesis = home::read_json(&path.join(home::GENESIS_FILE))?;
    let set = home::newest_validators(path, &genesis)?;
    let reports = census::take(genesis.chain_id(), set.iter(), None).await?;
    let healths = reports.iter().flatten().map(|report| &report.health);
    let tip = healths.clone().map(|it| it.height).max().unwrap_or(0);
    // Those that are out of touch may all be older than this node.
    let copies = healths.filter(|it| it.is_a_copy(tip)).count();
    ensure!(
        copies > set.faults(),
        "this may be one of the last copies of the state: only {copies} running validators hold all \
         of it, and {} must. Nothing was changed; wait for them, or pass --force",
        set.faults() + 1
    );
    Ok(())
}
