//! A header with the transfers that it names. No `Block` exists whose two parts disagree, so the
//! header's digest stands for all of it.

pub mod engine;
mod header;
mod transition;

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Read, ReadExt, Write};
use kestrel_trie::Key;
use sha2::{Digest as _, Sha256};

pub use self::{header::Header, transition::Transition};
use crate::{
    ChainId, DecodeError, Digest, MAX_TRANSFERS, Touched, Trailer, Transfer, Unit, block_key,
    fees_key,
    wire::{list_size, read_list, write_list},
};

/// A block. Clones share the transfers.
#[derive(Clone)]
pub struct Block {
    header: Header,
    digest: Digest,
    transfers: Arc<[Transfer]>,
    /// Needed to load its paths, and again to execute it.
    touched: Arc<OnceLock<Touched>>,
}

impl Block {
    /// The longest encoding.
    pub const MAX_SIZE: usize = Header::MAX_SIZE + 2 + MAX_TRANSFERS * Transfer::SIZE;

    /// Makes `header` name `transfers`, whatever it named before.
    ///
    /// # Panics
    ///
    /// If there are more than [`MAX_TRANSFERS`].
    pub fn seal(header: Header, transfers: Vec<Transfer>) -> Self {
        assert!(transfers.len() <= MAX_TRANSFERS, "too many transfers for a block");
        let header = Header { body: body_digest(&transfers), ..header };
        Self {
            digest: header.digest(),
            header,
            transfers: transfers.into(),
            touched: Arc::default(),
        }
    }

    /// The same transfers under another header, which is made to name them. Nothing is copied or hashed again.
    pub fn with_header(&self, header: Header) -> Self {
        let header = Header { body: self.header.body, ..header };
        Self { digest: header.digest(), header, ..self.clone() }
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The header's digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The header's height.
    pub fn height(&self) -> u64 {
        self.header.height
    }

    /// The whole body, as it is hashed and sent.
    pub fn records(&self) -> &[Transfer] {
        &self.transfers
    }

    /// The body without its trailer, which is what counts against the limit.
    pub fn unit_records(&self) -> &[Transfer] {
        Trailer::split(self.records()).0
    }

    /// The parts of the body that apply whole or not at all, in order.
    pub fn units(&self) -> impl Iterator<Item = Unit<'_>> {
        Unit::all(self.unit_records())
    }

    /// The records that move money, in the order in which they apply, each with its place among all records.
    pub fn payments(&self) -> impl DoubleEndedIterator<Item = (u32, &Transfer)> {
        let payments = self.records().iter().enumerate().filter(|(_, it)| !it.is_note());
        payments.map(|(place, record)| (place as u32, record))
    }

    /// The [records](Self::records), under the name that users' programs have for them.
    pub fn transfers(&self) -> &[Transfer] {
        self.records()
    }

    /// The keys that executing it on this `chain` reads and writes, ascending and distinct.
    pub fn keys(&self, chain: &ChainId) -> Vec<Key> {
        let mut keys = Vec::with_capacity(self.touched().keys.len() + 2);
        keys.extend(&self.touched().keys);
        if self.records().last().is_some_and(Transfer::is_note) {
            for key in [fees_key(), block_key(chain, self.height())] {
                keys.insert(keys.partition_point(|it| *it < key), key);
            }
        }
        keys
    }

    fn touched(&self) -> &Touched {
        self.touched.get_or_init(|| Touched::by(&self.transfers))
    }
}

fn body_digest(transfers: &[Transfer]) -> Digest {
    let mut hasher = Sha256::new_with_prefix("kestrel/body/v1");
    for transfer in transfers {
        hasher.update(transfer.payload());
        hasher.update(transfer.signature.0);
    }
    Digest(hasher.finalize().into())
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Block {}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block {} ({}, {} transfers)", self.height(), self.digest, self.transfers.len())
    }
}

impl Write for Block {
    fn write(&self, buf: &mut impl BufMut) {
        self.header.write(buf);
        write_list(&self.transfers, buf);
    }
}

impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        self.header.encode_size() + list_size(&self.transfers)
    }
}

impl Read for Block {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        let header = Header::read(buf)?;
        let named = header.body;
        let block = Self::seal(header, read_list(buf, MAX_TRANSFERS)?);
        if block.header.body != named {
            return Err(DecodeError::Invalid("Block", "the header names other transfers"));
        }
        Ok(block)
    }
}
