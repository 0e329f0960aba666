//! Whether a block above the tip may have become final on this validator's vote, without its knowledge.
//!
//! A liar can keep a certificate to itself, and a partition can keep it from everyone here. If the voters
//! still attested that the chain ends below that block, old answers would pass for current ones. Every
//! quorum has an honest voter of each final block, so it is enough that voters do not. A validator is
//! *undecided*:
//!
//! - from [`VOTE_GRACE`] after each `finalize`, until its tip has that height;
//! - from its start, until it is known that no earlier process has voted above the tip. An old or empty
//!   disk cannot tell that, so the other validators do, through the [fence](kestrel_safety::Fence);
//! - from before any vote for the last block of its set, until its tip has that height. The next set needs
//!   none of its votes, and the old one may lose more disks than the fence allows for, so this has no
//!   grace and is marked on disk;
//! - while another home may have taken its key over, since this process lacks [tenure](kestrel_safety::Tenure).
//!
//! Its attestations are then *provisional*, and make nobody current. They still let a validator that has
//! restarted vote, for otherwise the block might never be decided.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Instant,
};

use commonware_cryptography::{Hasher, Sha256};
use kestrel_ledger::Epochs;
use kestrel_safety::VOTE_GRACE;
use parking_lot::Mutex;

use crate::{durable, wire::Nonce};

const MARK: &str = "undecided";

pub(crate) struct Undecided {
    /// Held while the mark is written.
    dir: Mutex<PathBuf>,
    /// That of the newest last block of a set for which this validator may have voted.
    height: AtomicU64,
    /// Until when no other process with this key has signed a `finalize` above the tip, if that is known at all.
    has_key_until: Mutex<Option<Instant>>,
    /// When this process first signed a `finalize` at each height. Of those whose grace is over, only
    /// the highest is kept.
    finalized: Mutex<BTreeMap<u64, Instant>>,
}

impl Undecided {
    /// A block is kept before any vote for it. So a damaged mark is taken to name the highest of the `voted`
    /// heights that ends an epoch.
    pub(crate) fn open(
        dir: &Path,
        epochs: Epochs,
        voted: impl FnOnce() -> io::Result<BTreeSet<u64>>,
    ) -> io::Result<Self> {
        let height = match durable::read(&dir.join(MARK)) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            bytes => match decode(&bytes?) {
                Some(height) => height,
                None => voted()?.into_iter().rfind(|it| epochs.is_last(*it)).unwrap_or(0),
            },
        };
        Ok(Self {
            dir: Mutex::new(dir.into()),
            height: height.into(),
            has_key_until: Mutex::default(),
            finalized: Mutex::default(),
        })
    }

    /// Records that another process may sign a `finalize` at any time.
    pub(crate) fn another_process_votes(&self) {
        *self.has_key_until.lock() = None;
    }

    /// Records that none has signed one above the tip, and that none can until then.
    pub(crate) fn has_key_until(&self, until: Instant) {
        *self.has_key_until.lock() = Some(until);
    }

    /// Records a `finalize` that is about to be sent.
    pub(crate) fn votes_to_finalize(&self, height: u64, now: Instant) {
        let mut finalized = self.finalized.lock();
        finalized.entry(height).or_insert(now);
        let overdue = highest_overdue(&finalized, now);
        finalized.retain(|height, _| *height >= overdue);
    }

    /// Durable on return. Blocks on the disk.
    pub(crate) fn mark(&self, height: u64) -> io::Result<()> {
        let dir = self.dir.lock();
        if height > self.height.load(SeqCst) {
            durable::replace(&dir, MARK, [height, !height].map(u64::to_be_bytes).as_flattened())?;
            self.height.store(height, SeqCst);
        }
        Ok(())
    }

    /// The lowest height at which this validator may attest that the chain ends. Read it before the
    /// tip, since the doubt about earlier processes ends only for the tip of that moment.
    pub(crate) fn decided_from(&self, now: Instant) -> u64 {
        if self.has_key_until.lock().is_none_or(|until| now >= until) {
            return u64::MAX;
        }
        highest_overdue(&self.finalized.lock(), now).max(self.height.load(SeqCst))
    }
}

/// What to sign for `nonce` in an attestation that the chain ends at `height`.
pub(crate) fn nonce_to_sign(nonce: Nonce, height: u64, decided_from: u64) -> Nonce {
    if height < decided_from { provisional(&nonce) } else { nonce }
}

fn highest_overdue(finalized: &BTreeMap<u64, Instant>, now: Instant) -> u64 {
    finalized.iter().rfind(|(_, at)| now >= **at + VOTE_GRACE).map_or(0, |(height, _)| *height)
}

/// What a provisional attestation signs in place of `nonce`. No relay can pass it off as a poll's.
pub(crate) fn provisional(nonce: &Nonce) -> Nonce {
    Sha256::hash(&[b"kestrel/provisional/v1", nonce]).0
}

/// The height is followed by its complement, so that a damaged one cannot silence this validator.
fn decode(bytes: &[u8]) -> Option<u64> {
    let (&[height, complement], []) = bytes.as_chunks() else { return None };
    let height = u64::from_be_bytes(height);
    (!height == u64::from_be_bytes(complement)).then_some(height)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    fn open(dir: &Path, voted: &[u64]) -> Undecided {
        let epochs = Committee::new(4, 10, kestrel_trie::Hash([0; 32])).genesis().epochs();
        let undecided = Undecided::open(dir, epochs, || Ok(voted.iter().copied().collect()));
        undecided.inspect(|it| it.has_key_until(Instant::now() + 1000 * VOTE_GRACE)).unwrap()
    }

    #[test]
    fn a_voter_of_its_sets_last_block_stays_undecided_though_the_mark_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        for damage in [&[][..], &[0; 16], &[7; 16]] {
            std::fs::write(dir.path().join(MARK), damage).unwrap();
            assert_eq!(open(dir.path(), &[9, 18, 19]).decided_from(Instant::now()), 19);
            assert_eq!(open(dir.path(), &[21]).decided_from(Instant::now()), 0);
        }
    }

    #[test]
    fn a_validator_is_undecided_while_another_home_may_have_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let (undecided, start) = (open(dir.path(), &[]), Instant::now());
        undecided.has_key_until(start + VOTE_GRACE);
        assert_eq!([start, start + VOTE_GRACE].map(|it| undecided.decided_from(it)), [0, u64::MAX]);
        undecided.has_key_until(start + 2 * VOTE_GRACE);
        assert_eq!(undecided.decided_from(start + VOTE_GRACE), 0);
        undecided.another_process_votes();
        assert_eq!(undecided.decided_from(start), u64::MAX);
    }

    #[test]
    fn each_vote_has_a_grace_of_its_own_which_no_later_vote_renews() {
        let dir = tempfile::tempdir().unwrap();
        let (undecided, start) = (open(dir.path(), &[]), Instant::now());
        let after = |halves: u32| start + VOTE_GRACE * halves / 2;
        for (height, halves, decided_from) in
            [(5, 0, 0), (6, 1, 0), (7, 2, 5), (7, 3, 6), (4, 4, 7), (8, 9, 7)]
        {
            undecided.votes_to_finalize(height, after(halves));
            assert_eq!(undecided.decided_from(after(halves)), decided_from);
        }
        assert_eq!(undecided.finalized.lock().len(), 2);
    }
}
