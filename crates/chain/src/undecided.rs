//! Whether this validator's set may have ended without its knowledge.
//!
//! A set's last block can become final on this validator's vote, and the certificate be kept from
//! it. The next set needs none of its votes, and goes on. If the validator still attested that the
//! chain ends below that block, then f liars and f + 1 like it would be current for ever.
//!
//! So from before that vote until its tip has reached that height, the validator is *undecided*,
//! also across a restart. Its attestations are then *provisional*, and make nobody current. They
//! still let a validator that has restarted vote, for otherwise the block might never be decided.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use commonware_cryptography::{Hasher, Sha256};
use parking_lot::Mutex;

use crate::{durable, wire::Nonce};

const MARK: &str = "undecided";

pub(crate) struct Undecided {
    /// Held while the mark is written.
    dir: Mutex<PathBuf>,
    /// That of the newest last block of a set for which this validator may have voted.
    height: AtomicU64,
}

impl Undecided {
    /// A mark that is cut short was never followed by a vote.
    pub(crate) fn open(dir: &Path) -> io::Result<Self> {
        let height = match fs::read(dir.join(MARK)) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            bytes => decode(&bytes?).unwrap_or(0),
        };
        Ok(Self { dir: Mutex::new(dir.into()), height: height.into() })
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

    /// Whether the set may have ended above `height`.
    pub(crate) fn is_above(&self, height: u64) -> bool {
        height < self.height.load(SeqCst)
    }

    /// What to sign for `nonce` in an attestation that the chain ends at `height`.
    pub(crate) fn nonce_to_sign(&self, nonce: Nonce, height: u64) -> Nonce {
        if self.is_above(height) { provisional(&nonce) } else { nonce }
    }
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
