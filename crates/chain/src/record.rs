//! A final block as it is kept and sent: the same bytes on disk and on the wire.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use kestrel_ledger::{Block, Certificate, Header, Transfer, Wire};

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
    /// Its header ends within so many bytes.
    pub(crate) const MAX_START: usize = 1024 + Header::MAX_SIZE;

    pub(crate) fn new(block: Arc<Block>, certificate: Option<Certificate>) -> Self {
        let mut out = Writer::default();
        out.optional(certificate.as_ref());
        out.field(&block.to_bytes());
        Self { block, certificate, bytes: out.finish() }
    }

    /// The oldest protocol that a build must speak to make sense of it. Protocol 3 brought the trailer.
    pub(crate) fn protocol(&self) -> u32 {
        if self.block.records().last().is_some_and(Transfer::is_note) { 3 } else { 1 }
    }

    /// Hashes the whole block, so not for async threads.
    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes.clone());
        let certificate = reader.optional()?;
        let block = Arc::new(reader.value()?);
        reader.end()?;
        Ok(Self { block, certificate, bytes })
    }

    /// The header in the first bytes of a record. It may be damaged like the rest.
    pub(crate) fn header_in(start: &[u8]) -> Option<Header> {
        let (certificate_size, rest) = start.split_first_chunk()?;
        Header::at_start_of(rest.get(u32::from_be_bytes(*certificate_size) as usize..)?.get(4..)?)
    }

    /// A quick test of whether a record at one of these `heights` begins with these bytes.
    pub(crate) fn may_begin(start: &[u8], heights: &RangeInclusive<u64>) -> bool {
        let height = || {
            let (certificate_size, rest) = start.split_first_chunk()?;
            let size = Some(u32::from_be_bytes(*certificate_size)).filter(|it| *it < 1024)?;
            Some(u64::from_be_bytes(*rest.get(size as usize + 4..)?.first_chunk()?))
        };
        height().is_some_and(|it| it > 0 && heights.contains(&it))
            && Self::header_in(start).is_some()
    }

    pub(crate) fn height(&self) -> u64 {
        self.block.height()
    }

    pub(crate) fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
