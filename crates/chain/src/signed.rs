//! Small files that a node signs, so that it takes none for its own that has rotted or is another node's.

use std::io;

use commonware_cryptography::{Signer, Verifier, ed25519::Signature};
use kestrel_disk::Disk;
use kestrel_ledger::{NodeKey, Wire};

use crate::folders::replace;

/// The waymarks of 60 years.
const MOST_BYTES: u64 = 64 << 20;

/// It has the signature, and then the body.
pub(crate) struct SignedFile {
    pub(crate) name: &'static str,
    pub(crate) namespace: &'static [u8],
}

impl SignedFile {
    /// The body, unless the file is missing, damaged or another key's. Blocks on the disk.
    pub(crate) fn read(&self, disk: &dyn Disk, key: &NodeKey) -> Option<Vec<u8>> {
        let file = disk.open(self.name).ok()?;
        let mut bytes = vec![0; file.size().ok().filter(|it| *it <= MOST_BYTES)? as usize];
        file.is_read(0, &mut bytes).then_some(())?;
        let (signature, body) = bytes.split_at_checked(64)?;
        let signature: Signature = Wire::from_bytes(signature).ok()?;
        key.mesh().public_key().verify(self.namespace, body, &signature).then(|| body.to_vec())
    }

    /// Durable on return.
    pub(crate) fn write(&self, disk: &dyn Disk, key: &NodeKey, body: &[u8]) -> io::Result<()> {
        replace(disk, self.name, &[&key.mesh().sign(self.namespace, body)[..], body].concat())
    }
}
