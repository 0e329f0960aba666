//! The engine's files, which it calls blobs. All are in memory.
//!
//! Those of its journal, one for each view, come from the [`VoteStore`](crate::vote_store::VoteStore) and go
//! back to it at each sync. The rest hold recent blocks and certificates, and end with the runtime.

use std::{collections::BTreeMap, future::pending, ops::RangeInclusive, sync::Arc};

use bytes::BufMut;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_runtime::{
    self as engine, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use parking_lot::Mutex;

use super::{Context, Shared};

const JOURNALS: &str = "votes-";

/// The blobs of each partition, by name.
pub(super) type Partitions = BTreeMap<String, BTreeMap<Vec<u8>, Arc<Mutex<Vec<u8>>>>>;

/// Where the engine of `epoch` must keep its journal.
pub(crate) fn journal_partition(epoch: Epoch) -> String {
    format!("{JOURNALS}{epoch}")
}

fn epoch_of(partition: &str) -> Option<Epoch> {
    partition.strip_prefix(JOURNALS)?.parse().ok().map(Epoch::new)
}

/// `None` outside a journal.
fn round_of(partition: &str, name: &[u8]) -> Option<Round> {
    let epoch = epoch_of(partition)?;
    let view = name.try_into().expect("the journal names each blob after its view");
    Some(Round::new(epoch, View::new(u64::from_be_bytes(view))))
}

impl Storage for Context {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let round = round_of(partition, name);
        let bytes = match round {
            Some(round) => Arc::new(Mutex::new(self.votes().pages(round).into())),
            None => {
                let mut partitions = self.shared.partitions.lock();
                partitions
                    .entry(partition.into())
                    .or_default()
                    .entry(name.into())
                    .or_default()
                    .clone()
            }
        };
        let length = bytes.lock().len() as u64;
        Ok((Blob { bytes, round, shared: self.shared.clone() }, length, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut partitions = self.shared.partitions.lock();
        match name.map(|name| (name, round_of(partition, name))) {
            Some((_, Some(round))) => self.votes().forget(round..=round),
            Some((name, None)) => drop(partitions.get_mut(partition).map(|it| it.remove(name))),
            None => drop(partitions.remove(partition)),
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        if let Some(epoch) = epoch_of(partition) {
            return Ok(self
                .votes()
                .views(epoch)
                .iter()
                .map(|it| it.get().to_be_bytes().into())
                .collect());
        }
        let names =
            self.shared.partitions.lock().get(partition).map(|it| it.keys().cloned().collect());
        names.ok_or_else(|| Error::PartitionMissing(partition.into()))
    }
}

pub(crate) struct Blob {
    bytes: Arc<Mutex<Vec<u8>>>,
    /// Set for a blob of a journal.
    round: Option<Round>,
    shared: Arc<Shared>,
}

impl Blob {
    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        let bytes = self.bytes.lock();
        let wanted = bytes.get(offset as usize..).and_then(|rest| rest.get(..length));
        wanted.map(Vec::from).ok_or(Error::BlobInsufficientLength)
    }
}

impl engine::Blob for Blob {
    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read(offset, length).map(Into::into)
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let bytes = self.read(offset, length)?;
        let Ok(mut buffer) = buffers.into().try_into_single() else { return Ok(bytes.into()) };
        buffer.clear();
        buffer.put_slice(&bytes);
        Ok(buffer.into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let mut start = offset as usize;
        buffers.into().for_each_chunk(|chunk| {
            let (mut bytes, end) = (self.bytes.lock(), start + chunk.len());
            if bytes.len() < end {
                bytes.resize(end, 0);
            }
            bytes[start..end].copy_from_slice(chunk);
            start = end;
        });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.bytes.lock().resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        let Some(round) = self.round else { return Ok(()) };
        let pages = self.bytes.lock().clone();
        if let Err(error) = self.shared.votes.put(round, pages.into()).await {
            let _ = self.shared.failures.send(error);
            return pending().await;
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
