//! Which of the blocks and headers on this node's disk it believes, by the rule in [`crate::links`].
//!
//! Whatever reads a header blocks on the disk.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_ledger::{Digest, Header, Wire};
use rangemap::RangeInclusiveSet;

use crate::{
    archive::{Heights, set_of},
    error::{Absent, Conflict},
    record::Record,
    shared::Shared,
};

impl Shared {
    /// The record of a block that this node holds, unless retired keys may have forged it.
    pub(crate) async fn believed_record(self: &Arc<Self>, height: u64) -> Result<Record, Absent> {
        match self.remembered(height) {
            Some(_) => self.believed(self.record(height).await?),
            None => self.blocking(move |it| it.read_believed(height)).await,
        }
    }

    /// The same for a caller that may block.
    pub(crate) fn read_believed(&self, height: u64) -> Result<Record, Absent> {
        self.believed(self.read_record(height)?)
    }

    /// [`Self::believed_record`], also beyond the history for as long as the block has not been deleted.
    pub(crate) async fn record_to_prove(self: &Arc<Self>, height: u64) -> Result<Record, Absent> {
        let read = move |it: &Self| {
            if !it.archive.blocks.gaps(height..=height).is_empty() {
                return Err(Absent::Dropped);
            }
            it.believed(Record::decode(it.read_if_left(height)?).or(Err(Absent::NotYet))?)
        };
        match self.believed_record(height).await {
            Err(Absent::Dropped) => self.blocking(read).await,
            found => found,
        }
    }

    fn believed(&self, record: Record) -> Result<Record, Absent> {
        // Its certificate was checked when it came, against the set that it names.
        let is_of_newest_set = record.certificate.is_some()
            && record.block.header().set == self.lineage().latest().digest();
        let is_believed = is_of_newest_set || self.links.lock().proves(record.height());
        is_believed.then_some(record).ok_or(Absent::NotYet)
    }

    /// The heights `within` of retired sets, as far as no hashes lead to them.
    pub(crate) fn unproven(&self, within: &Heights) -> RangeInclusiveSet<u64> {
        let top = self.set_begins().saturating_sub(1).min(*within.end());
        let mut unproven = set_of(*within.start()..=top);
        self.links.lock().proven().into_iter().for_each(|range| unproven.remove(range));
        unproven
    }

    /// The header in memory or in the files of headers, proven or not.
    pub(crate) fn own_header(&self, height: u64) -> Option<Header> {
        let remembered = self.remembered(height).map(|it| it.block.header().clone());
        remembered.or_else(|| self.archive.header(height))
    }

    pub(crate) fn proven_header(&self, height: u64) -> Option<Header> {
        let is_proven = self.links.lock().proves(height) && !self.conflict.initialized();
        is_proven.then(|| self.own_header(height))?
    }

    /// The digest that the block at `height` is known to have.
    pub(crate) fn digest_at(&self, height: u64) -> Option<Digest> {
        let own = self.proven_header(height).map(|header| header.digest());
        own.or_else(|| Some(self.proven_header(height.checked_add(1)?)?.parent))
            .or_else(|| self.links.lock().pinned(height))
    }

    /// Notes a final header. The node stops if that contradicts one that it has noted before.
    pub(crate) fn link(&self, header: &Header, is_certified: bool) -> Result<(), Conflict> {
        let is_known = self.links.lock().contains(header.height);
        if is_known {
            let Some(known) = self.own_header(header.height) else { return Ok(()) };
            Conflict::between(&known, header).map_or(Ok(()), |it| Err(self.halt(it)))?;
        }
        let inserted = self.links.lock().insert(header, is_certified);
        inserted.map_err(|conflict| self.halt(conflict))
    }

    /// Stops the node if its newest header up to the `tip` and its block there are two blocks of one set. One
    /// of the files is then from another fork, and the tip must not overrule the headers.
    pub(crate) fn ensure_files_agree(&self, tip: u64) -> Result<(), Conflict> {
        let conflict = || {
            let header =
                |bytes: Bytes| Header::from_bytes(&bytes).ok().filter(|it| it.height <= tip);
            let filed = self.archive.headers.newest(header)?;
            let own = Record::header_in(&self.archive.blocks.get(filed.height).found()?)?;
            Conflict::between(&filed, &own).filter(|_| filed.set == own.set)
        };
        conflict().map_or(Ok(()), |it| Err(self.halt(it)))
    }

    /// Stops the node if it holds another block at `height` than the true one, which has this `digest`.
    pub(crate) fn ensure_no_other_block(
        &self,
        height: u64,
        digest: Digest,
    ) -> Result<(), Conflict> {
        // A header that differs may be rot, which only the whole record shows.
        let differs = self.archive.header_in_block(height).is_some_and(|it| it.digest() != digest);
        let held = differs.then(|| self.read_record(height).ok()).flatten();
        match held.map(|it| it.block.digest()).filter(|held| *held != digest) {
            Some(held) => Err(self.halt(Conflict { height, held, other: Some(digest) })),
            None => Ok(()),
        }
    }
}
