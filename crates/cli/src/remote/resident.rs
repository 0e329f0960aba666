//! Tells the node of a home from any other that has its address, which a stopped node leaves free.

use std::path::{Path, PathBuf};

use anyhow::Result;
use kestrel_client::Status;
use kestrel_gates::Verdict;
use kestrel_ledger::{ChainId, Genesis, MeshKey};
use kestrel_node::home::{GENESIS_FILE, KEY_FILE, Secret, has_started_with, read_json};

pub struct Resident {
    home: PathBuf,
    chain_id: ChainId,
    /// `None` for a user who may not read it, and if it is encrypted. The data then names it.
    key: Option<MeshKey>,
}

impl Resident {
    pub fn of(home: &Path) -> Result<Self> {
        let chain_id = *read_json::<Genesis>(&home.join(GENESIS_FILE))?.chain_id();
        let file = Some(home.join(KEY_FILE)).filter(|it| !Secret::is_encrypted(it));
        let key = file.and_then(|it| Secret::read(&it).ok()).map(|it| it.node_key().mesh_key());
        Ok(Self { home: home.into(), chain_id, key })
    }

    pub fn has_given(&self, status: &Status) -> Verdict {
        let other = if status.chain_id.is_some_and(|it| it != self.chain_id) {
            "chain"
        } else if self.key.zip(status.mesh_key).is_some_and(|(own, its)| own != its) {
            "key"
        } else if self.key.is_none()
            && status.mesh_key.is_some_and(|its| !has_started_with(&self.home, &its))
        {
            return Err(
                "the node at this home's API address has another key than its data names, if \
                this user may read that: free that port"
                    .into(),
            );
        } else {
            return Ok(());
        };
        Err(format!("the node at this home's API address has another {other}: free that port"))
    }
}
