//! The folders that the setting `backups` names, as sources for a running node.

use std::{path::PathBuf, sync::Arc};

use kestrel_chain::Chain;
use kestrel_disk::{Disk, Impatient};
use kestrel_store::{Piece, pieces_in};

use crate::home::{BACKED_UP_BLOCKS, BACKED_UP_PIECES, Home};

pub(crate) fn folders(home: &Home) -> impl Iterator<Item = PathBuf> {
    home.config.chain.backups.iter().map(|it| home.path().join(it))
}

/// Has `chain` read their blocks, and gives what lists their pieces.
pub(crate) fn open(home: &Home, chain: &Chain) -> kestrel_repair::Backups {
    let mut folders = Vec::new();
    for dir in self::folders(home) {
        chain.read_backup(dir.join(BACKED_UP_BLOCKS));
        let folder = Arc::new(Impatient::new(dir.join(BACKED_UP_PIECES)));
        folders.push(folder.clone());
        // A disk that is away must hold up no start.
        tokio::task::spawn_blocking(move || {
            if let Err(error) = folder.list() {
                let dir = dir.display();
                tracing::warn!(%error, "{dir} has no backup: check `backups` in config.toml");
            }
        });
    }
    Arc::new(move || folders.iter().flat_map(|folder| pieces(folder)).collect())
}

/// Each run of a backup has a folder of its own, and one that cannot be read hides no other.
fn pieces(folder: &Impatient) -> impl Iterator<Item = Piece> {
    let runs = folder.list().into_iter().flatten();
    runs.flat_map(|run| pieces_in(Arc::new(folder.join(&run)))).flatten()
}
