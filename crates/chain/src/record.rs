//! A final block as it is kept and sent: the same bytes on disk and on the wire.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::{Block, Certificate, Wire};

use crate::framing::{Malformed, Reader, Writer};

/// A block, with its own certificate unless it became final through a descendant.
#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub(crate) block: Arc<Block>,
    pub(crate) certificate: Option<Certificate>,
    bytes: Bytes,
}

impl Record {
    /// The longest encoding; a certificate is far shorter than the allowance for it.
    pub(crate) const MAX_SIZE: usize = Block::MAX_SIZE + 1024;

    pub(crate) fn new(block: Arc<Block>, certificate: Option<Certificate>) -> Self {
        let mut out = Writer::default();
        out.optional(certificate.as_ref());
        out.field(&block.to_bytes());
        Self { block, certificate, bytes: out.finish() }
    }

    /// Hashes the whole block, so not for async threads.
    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes.clone());
        let certificate = reader.optional()?;
        let block = Arc::new(reader.value()?);
        reader.end()?;
        Ok(Self { block, certificate, bytes })
    }

    pub(crate) fn height(&self) -> u64 {
        self.block.height()
    }

    pub(crate) fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
