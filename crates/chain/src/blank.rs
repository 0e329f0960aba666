//! Whether this node may have lost what it knew of the chain.
//!
//! A node that starts without blocks is *blank*, for all it can tell after a wipe. Blocks from peers
//! do not change that, as they may be old, and neither does a restart: a file says so until the
//! node may vote, which takes a poll. Nobody takes the chain to end where blank nodes say that it does.
//!
//! A node that stops being blank before it has a block renames that file, and the new name tells a
//! later start why there are no blocks. It goes with the first block, so that it cannot hide their loss.
//!
//! A *newcomer* has a mark from the making of its home, which a wipe removes. It has lost nothing, and a
//! set of such must be able to start, so it is not blank. But homes get copied, so that holds only until
//! its set has made a block.
//!
//! A disk that is *in doubt* may be an old image, whatever its marks say. It is blank in the same way, but for one
//! process only, and only until its operator vouches for it.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::durable;

/// The file that [`mark_restored`] makes.
pub const MARK: &str = "blank";
const NO_BLOCK_YET: &str = "no-block-yet";
/// The file that [`mark_newcomer`] makes.
pub const NEWCOMER: &str = "newcomer";
/// Stays when a node stops being blank while it is a validator, since it may have voted in that set. It goes when
/// the node catches up with its key in no set, which also covers a new key.
const WIPED: &str = "wiped";

/// Says that the key of the node with the archive in `dir` has never voted.
pub fn mark_newcomer(dir: &Path) -> io::Result<()> {
    File::create(dir.join(NEWCOMER)).map(drop)
}

/// Says that the archive in `dir` is a backup, which makes its node blank. Durable on return.
pub fn mark_restored(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    File::create(dir.join(MARK))?;
    durable::sync_folder(dir)
}

pub(crate) struct Blank {
    dir: PathBuf,
    is_set: AtomicBool,
    /// Whether the start found the mark, or made it.
    pub(crate) was_marked: bool,
    /// Whether the start made the mark, for no other reason than that it found no block.
    pub(crate) is_new: bool,
    /// Whether the start found the mark of a newcomer in its place.
    pub(crate) is_newcomer: bool,
    was_wiped: AtomicBool,
    is_doubted: AtomicBool,
    /// Whether its key was in office when a tally first held.
    was_member: OnceLock<bool>,
    /// Held while the files are changed.
    disk: Mutex<OnDisk>,
    /// Set once the node may vote, and no later start will be blank unless something is lost.
    pub(crate) is_over: tokio::sync::SetOnce<()>,
}

struct OnDisk {
    has_blocks: bool,
    may_have_mark: bool,
    may_say_no_block_yet: bool,
}

impl Blank {
    /// The mark is not synced here. The archive syncs the folder before its first block counts.
    ///
    /// Blocks that cannot be read or verified now `may_return`, and so leave no mark.
    pub(crate) fn open(
        dir: &Path,
        has_blocks: bool,
        may_return: bool,
        is_doubted: bool,
    ) -> io::Result<Self> {
        let (mark, no_block_yet) = (dir.join(MARK), dir.join(NO_BLOCK_YET));
        let lacks_blocks = !has_blocks && (may_return || !no_block_yet.try_exists()?);
        let has_mark = mark.try_exists()?;
        let is_newcomer = !has_mark && dir.join(NEWCOMER).try_exists()?;
        let is_new = lacks_blocks && !may_return && !has_mark && !is_newcomer;
        if is_new {
            File::create(&mark)?;
        }
        let was_marked = has_mark || is_newcomer || is_new;
        let is_set = lacks_blocks || was_marked;
        let may_say_no_block_yet = no_block_yet.try_exists().unwrap_or(true);
        let disk = OnDisk { has_blocks, may_have_mark: is_set, may_say_no_block_yet }.into();
        let blank = Self {
            dir: dir.into(),
            is_set: is_set.into(),
            was_marked,
            is_new,
            is_newcomer,
            was_wiped: dir.join(WIPED).try_exists()?.into(),
            is_doubted: is_doubted.into(),
            was_member: OnceLock::new(),
            disk,
            is_over: <_>::default(),
        };
        if has_blocks {
            blank.saw_block_synced();
        }
        Ok(blank)
    }

    pub(crate) fn is_set(&self) -> bool {
        self.is_set.load(Relaxed)
    }

    pub(crate) fn was_wiped(&self) -> bool {
        self.was_wiped.load(Relaxed)
            || self.is_doubted.load(Relaxed) && self.was_member.get() == Some(&true)
    }

    /// Whether its tip may be that of an old image.
    pub(crate) fn is_doubted(&self) -> bool {
        self.is_doubted.load(Relaxed) && self.was_member.get().is_none()
    }

    pub(crate) fn vouch(&self) {
        self.is_doubted.store(false, Relaxed);
    }

    /// Records that a tally has held for the tip.
    pub(crate) fn has_caught_up(&self, is_member: bool) {
        let _ = self.was_member.set(is_member);
        self.unset();
    }

    /// Blocks on the disk. If that fails, a later start is only more cautious.
    fn forget_wipe(&self) {
        if self.was_wiped.swap(false, Relaxed) {
            let _ = self.sync_after(fs::remove_file(self.dir.join(WIPED)));
        }
    }

    /// For this process only.
    pub(crate) fn unset(&self) {
        self.is_set.store(false, Relaxed);
    }

    /// Records that the tip is no lower than the newest block which the start found on the disk.
    pub(crate) fn has_its_blocks_back(&self) {
        if !self.was_marked {
            self.unset();
        }
    }

    /// Blocks while the files are changed.
    pub(crate) fn may_be_on_disk(&self) -> bool {
        self.disk.lock().may_have_mark
    }

    /// Durable on return. Blocks on the disk. If that fails, the next start may be blank again.
    pub(crate) fn clear(&self, may_have_voted: bool) -> io::Result<()> {
        self.unset();
        let (mut disk, mark) = (self.disk.lock(), self.dir.join(MARK));
        if self.was_member.get() == Some(&false) {
            self.forget_wipe();
        }
        if !disk.may_have_mark {
            return Ok(());
        }
        let newcomer = self.dir.join(NEWCOMER);
        let mark = if self.is_newcomer {
            newcomer
        } else {
            // A backup may have both marks.
            ignore_missing(fs::remove_file(newcomer))?;
            mark
        };
        if may_have_voted && !self.is_newcomer {
            self.was_wiped.store(true, Relaxed);
            File::create(self.dir.join(WIPED))?;
        }
        if disk.has_blocks {
            self.sync_after(fs::remove_file(mark))?;
        } else {
            disk.may_say_no_block_yet = true;
            self.sync_after(fs::rename(mark, self.dir.join(NO_BLOCK_YET)))?;
        }
        disk.may_have_mark = false;
        Ok(())
    }

    /// Records that the archive has a certified block for good. Blocks on the disk, the first time.
    pub(crate) fn saw_block_synced(&self) {
        let mut disk = self.disk.lock();
        disk.has_blocks = true;
        if disk.may_say_no_block_yet {
            match self.sync_after(fs::remove_file(self.dir.join(NO_BLOCK_YET))) {
                Ok(()) => disk.may_say_no_block_yet = false,
                Err(error) => tracing::warn!(%error, "cannot remove the file {NO_BLOCK_YET}"),
            }
        }
    }

    fn sync_after(&self, change: io::Result<()>) -> io::Result<()> {
        ignore_missing(change).and_then(|()| durable::sync_folder(&self.dir))
    }
}

/// A file that is gone already is no error.
fn ignore_missing(change: io::Result<()>) -> io::Result<()> {
    change
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::{Committee, node_key};
    use kestrel_net::Network;

    use super::*;
    use crate::{
        Chain, Config, OpenError,
        archive::Archive,
        params::{BACKFILL_RETRY, WRITES},
        record::Record,
    };

    fn open(committee: &Committee, dir: &Path) -> Result<Chain, OpenError> {
        open_on(committee, dir, crate::Folders::at(dir).unwrap())
    }

    fn open_on(
        committee: &Committee,
        dir: &Path,
        folders: crate::Folders,
    ) -> Result<Chain, OpenError> {
        let (listen, seeds) = (([127, 0, 0, 1], 0).into(), Vec::new());
        let network = kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds };
        let config = Config {
            dir: dir.into(),
            genesis: committee.genesis().clone(),
            checkpoint: None,
            key: node_key(0),
            keep_blocks: None,
            needed_from: 1,
            trust_dir: None,
            memory: None,
            is_doubted: false,
            accepts_expired: false,
            background: Default::default(),
        };
        Chain::open_on(config, Network::bind(network).unwrap(), folders)
    }

    fn new_chain() -> (Committee, tempfile::TempDir, Chain) {
        let (committee, dir) =
            (Committee::new(4, 60, kestrel_trie::Hash([0; 32])), tempfile::tempdir().unwrap());
        let chain = open(&committee, dir.path()).unwrap();
        (committee, dir, chain)
    }

    /// The height and the blankness that a node attests to after a crash at this moment.
    fn after_a_crash(committee: &Committee, dir: &Path) -> (u64, bool) {
        let copy = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        let chain = open(committee, copy.path()).unwrap();
        chain.close();
        let attestation = chain.shared.attestation();
        (attestation.height, attestation.blank)
    }

    #[tokio::test]
    async fn a_founder_that_may_vote_is_not_blank_after_a_crash_before_its_first_block() {
        let (committee, dir, chain) = new_chain();
        assert_eq!(after_a_crash(&committee, dir.path()), (0, true));
        chain.shared.may_vote.set(()).unwrap();
        chain.may_vote().await;
        assert_eq!(after_a_crash(&committee, dir.path()), (0, false));
    }

    #[tokio::test]
    async fn a_founder_that_loses_its_blocks_is_blank() {
        let (mut committee, dir, chain) = new_chain();
        chain.holds_genesis().await;
        assert_eq!(after_a_crash(&committee, dir.path()), (0, false));
        let tip = committee.step();
        chain.add(tip.block, Some(tip.certificate)).await.unwrap();
        chain.close();
        let (file, away) = (dir.path().join("0000000000.blocks-v1"), dir.path().join("away"));
        fs::rename(&file, &away).unwrap();
        assert_eq!(after_a_crash(&committee, dir.path()), (0, true));

        // The same if it had crashed just after that block was synced, and has been started since.
        fs::rename(&away, &file).unwrap();
        File::create(dir.path().join(NO_BLOCK_YET)).unwrap();
        open(&committee, dir.path()).unwrap().close();
        fs::remove_file(file).unwrap();
        assert_eq!(after_a_crash(&committee, dir.path()), (0, true));
    }

    #[tokio::test]
    async fn a_founder_whose_archive_has_never_worked_is_not_blank() {
        let (mut committee, dir, chain) = new_chain();
        chain.holds_genesis().await;
        chain.keep_voted(committee.step().block).await.unwrap();
        chain.close();
        let restarted = open(&committee, dir.path()).unwrap();
        restarted.close();
        assert!(!restarted.shared.attestation().blank, "it comes back blank");
    }

    #[tokio::test]
    async fn a_backup_with_the_state_of_genesis_and_no_block_stays_blank() {
        let (committee, dir, chain) = new_chain();
        chain.holds_genesis().await;
        chain.close();
        mark_newcomer(dir.path()).unwrap();
        mark_restored(dir.path()).unwrap();
        let restored = open(&committee, dir.path()).unwrap();
        restored.holds_genesis().await;
        assert_eq!(after_a_crash(&committee, dir.path()), (0, true));
        restored.shared.may_vote.set(()).unwrap();
        restored.may_vote().await;
        restored.close();
        assert!(restored.was_wiped() && open(&committee, dir.path()).unwrap().was_wiped());
    }

    #[test]
    fn a_wipe_is_remembered_until_the_node_catches_up_with_its_key_in_no_set() {
        let dir = tempfile::tempdir().unwrap();
        mark_restored(dir.path()).unwrap();
        for (is_member, was_wiped) in [(true, true), (true, true), (false, false), (true, false)] {
            let open = || Blank::open(dir.path(), true, false, false).unwrap();
            let blank = open();
            blank.has_caught_up(is_member);
            blank.clear(is_member).unwrap();
            assert_eq!([blank.was_wiped(), open().was_wiped()], [was_wiped; 2]);
        }
    }

    #[tokio::test]
    async fn a_newcomer_is_blank_only_between_a_block_of_its_set_and_its_first_poll() {
        let (mut committee, _, _) = new_chain();
        let dir = tempfile::tempdir().unwrap();
        mark_newcomer(dir.path()).unwrap();
        let chain = open(&committee, dir.path()).unwrap();
        assert_eq!(after_a_crash(&committee, dir.path()), (0, false));
        let tip = committee.step();
        chain.add(tip.block, Some(tip.certificate)).await.unwrap();
        assert_eq!(after_a_crash(&committee, dir.path()), (1, true));
        chain.shared.may_vote.set(()).unwrap();
        chain.may_vote().await;
        assert_eq!(after_a_crash(&committee, dir.path()), (1, false));
        assert!(!chain.was_wiped());
    }

    #[tokio::test]
    async fn the_mark_goes_after_the_tip_is_synced_and_before_any_vote() {
        let (mut committee, dir, chain) = new_chain();
        let (old, tip) = (committee.step(), committee.step());
        chain.add(old.block, Some(old.certificate)).await.unwrap();
        let stalled = chain.shared.writes.acquire_many(WRITES as u32).await.unwrap();
        chain.shared.take_final(tip.block, Some(tip.certificate)).unwrap();
        chain.shared.may_vote.set(()).unwrap();
        let early = tokio::time::timeout(BACKFILL_RETRY.start, chain.may_vote()).await;
        assert_eq!(after_a_crash(&committee, dir.path()), (1, true));
        assert!(early.is_err(), "it may vote while its disk says that it is blank");

        drop(stalled);
        chain.may_vote().await;
        assert_eq!(after_a_crash(&committee, dir.path()), (2, false));
    }

    #[tokio::test]
    async fn a_start_while_no_read_works_does_not_mark_the_disk_as_blank() {
        let (mut committee, dir) =
            (Committee::new(4, 60, kestrel_trie::Hash([0; 32])), tempfile::tempdir().unwrap());
        let tip = committee.step();
        let record = Record::new(tip.block, Some(tip.certificate));
        let disk = std::sync::Arc::new(kestrel_disk::MemoryDisk::new());
        Archive::open(disk.clone()).unwrap().put(&[record]).unwrap().sync().unwrap();
        let folders =
            crate::Folders { archive: disk.clone(), ..crate::Folders::at(dir.path()).unwrap() };
        let open = || open_on(&committee, dir.path(), folders.clone()).unwrap();

        const FILE: &str = "0000000000.blocks-v1";
        let stays_sound = |heal: &dyn Fn()| {
            open().close();
            heal();
            assert!(open().tip().borrow().is_some());
            assert!(!dir.path().join(MARK).exists());
        };
        for bad in [0..5 * 4096, 0..1] {
            disk.set_bad_sectors(FILE, bad);
            stays_sound(&|| disk.set_bad_sectors(FILE, 0..0));
        }
        disk.set_unopenable(FILE, true);
        stays_sound(&|| disk.set_unopenable(FILE, false));
        for (share, seed) in (0..10).map(|seed| (0.5, seed)).chain([(1.0, 0)]) {
            disk.fail_reads(share, seed);
            stays_sound(&|| disk.fail_reads(0.0, 0));
        }
        // The file was replaced in an outage, and the node ended before it had written a block.
        kestrel_disk::Disk::rename(&*disk, FILE, "0000000000.damaged1").unwrap();
        kestrel_disk::Disk::create(&*disk, FILE).unwrap();
        stays_sound(&|| ());
    }
}
