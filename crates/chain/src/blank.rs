//! Whether this node may have lost what it knew of the chain.
//!
//! A node that starts without blocks is *blank*, for all it can tell after a wipe. Blocks from peers
//! do not change that, as they may be old, and neither does a restart: a file says so until the
//! node may vote, which takes a poll. Nobody takes the chain to end where blank nodes say that it does.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use crate::durable;

const MARK: &str = "blank";

pub(crate) struct Blank {
    dir: PathBuf,
    is_set: AtomicBool,
}

impl Blank {
    /// The mark is not synced here. The archive syncs the folder before its first block counts.
    ///
    /// Blocks that `are_unreadable` may be back at the next start, so they leave no mark.
    pub(crate) fn open(dir: &Path, has_blocks: bool, are_unreadable: bool) -> io::Result<Self> {
        let mark = dir.join(MARK);
        if !has_blocks && !are_unreadable {
            File::create(&mark)?;
        }
        Ok(Self { dir: dir.into(), is_set: (!has_blocks || mark.try_exists()?).into() })
    }

    pub(crate) fn is_set(&self) -> bool {
        self.is_set.load(Relaxed)
    }

    /// Blocks on the disk. If that fails, the next start is blank again, which is safe.
    pub(crate) fn clear(&self) {
        if !self.is_set.swap(false, Relaxed) {
            return;
        }
        let removed = fs::remove_file(self.dir.join(MARK)).or_else(|error| {
            if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) }
        });
        if let Err(error) = removed.and_then(|()| durable::sync_folder(&self.dir)) {
            tracing::warn!(%error, "cannot remove the mark of a blank disk");
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::{Committee, node_key};
    use kestrel_net::Network;

    use super::*;
    use crate::{Chain, Config, archive::Archive, disk::faults, record::Record};

    #[tokio::test]
    async fn a_start_while_no_read_works_does_not_mark_the_disk_as_blank() {
        let (mut committee, dir) =
            (Committee::new(4, 60, kestrel_trie::Hash([0; 32])), tempfile::tempdir().unwrap());
        let tip = committee.step();
        let record = Record::new(tip.block, Some(tip.certificate));
        Archive::open(dir.path()).unwrap().put(&[record]).unwrap().sync().unwrap();
        let open = || {
            let (listen, seeds) = (([127, 0, 0, 1], 0).into(), Vec::new());
            let network =
                kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds };
            let config = Config {
                dir: dir.path().into(),
                genesis: committee.genesis().clone(),
                checkpoint: None,
                key: node_key(0),
                keep_blocks: None,
                needed_from: 1,
                accepts_expired: false,
                background: Default::default(),
            };
            Chain::open(config, Network::bind(network).unwrap())
        };

        let file = dir.path().join("0000000000.blocks-v1");
        let stays_sound = || {
            drop(open());
            faults::heal();
            assert!(open().unwrap().tip().borrow().is_some());
            assert!(!dir.path().join(MARK).exists());
        };
        (0..5).for_each(|sector| faults::spoil(&file, 4096 * sector));
        stays_sound();
        faults::spoil(&file, 0);
        stays_sound();
        // The unused part of a table is a hole, which is read without the disk.
        faults::take_away();
        faults::spoil(&file, 0);
        stays_sound();
        // The disk is back by the time that it is tried.
        faults::spoil_once(&file, 0);
        stays_sound();
        // The file was replaced in an outage, and the node ended before it had written a block.
        fs::rename(&file, file.with_extension("damaged1")).unwrap();
        File::create(&file).unwrap();
        stays_sound();
    }
}
