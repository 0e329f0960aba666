//! Lists the folders of backups, and checks what they give against the node's own headers.

use std::{path::PathBuf, time::Duration};

use crate::{chain::Chain, record::Record, shared::Shared};

const LIST_AGAIN: Duration = Duration::from_secs(10);

impl Chain {
    /// From now on it also reads the archive in `dir`, which a backup may be adding to.
    pub fn read_backup(&self, dir: PathBuf) {
        let (shared, backup) = (self.shared.clone(), self.shared.backups.add(dir));
        self.spawn(async move {
            loop {
                let backup = backup.clone();
                let list = move |it: &Shared| backup.list(it.height(), |at| it.proven_header(at));
                if shared.blocking(list).await {
                    shared.gaps.notify_one();
                }
                tokio::time::sleep(LIST_AGAIN).await;
            }
        });
    }

    /// Whether [this block](Self::block_in_history) may have to come from a backup, an archive or a peer. It never waits.
    pub fn is_elsewhere(&self, height: u64) -> bool {
        let is_here = self.shared.archive.blocks.inventory().holds(height);
        !is_here && height <= self.shared.height() && self.shared.remembered(height).is_none()
    }
}

impl Shared {
    /// Whether peers get this block from a backup or an archive.
    pub(crate) fn is_only_backed_up(&self, height: u64) -> bool {
        let is_here = self.archive.blocks.inventory().holds(height);
        !is_here
            && (!self.backups.held(height..=height).is_empty()
                || self.offered_from_archives().contains(&height))
    }

    /// The proven block at `height`, with a true certificate if any folder has one. Blocks on the disk.
    pub(crate) fn backed_up(&self, height: u64) -> Option<Record> {
        self.backups.held(height..=height).first()?;
        let (header, mut bare) = (self.proven_header(height)?, None);
        for record in self.backups.all().filter_map(|it| it.read(&header)) {
            let block = record.block.clone();
            match self.check_certificate(record) {
                Ok(record) if record.certificate.is_some() => return Some(record),
                Ok(record) => bare = Some(record),
                Err(fault) if fault.is_lie() => {
                    bare = Some(Record::new(block, None));
                }
                Err(_) => {}
            }
        }
        bare
    }
}
