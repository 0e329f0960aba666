//! Copies verified blocks from one archive to another, for a backup or a restore. Every call blocks.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use kestrel_ledger::{Block, Certificate, Checkpoint, Digest, Genesis, Header, ProofError, Trust};
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;

use super::{Archive, Heights, length};
use crate::{folders::Subfolder, lineage::Lineage, record::Record};

/// So many blocks are verified side by side, and share a sync.
const BATCH: u64 = 64;

/// An archive without a chain. Only [`Self::take`] writes, so any other may be in use by a node.
pub struct BlockFolder(pub(crate) Archive);

/// Why no block, or not every block, was copied.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum CopyError {
    #[error("block {0} is missing or damaged, or has no certificate of its own")]
    NoTop(u64),
    #[error("block {0} does not verify: {1}")]
    Unverified(u64, ProofError),
    #[error("the two have different blocks at height {0}, as after a fork: use a new folder")]
    OtherHistory(u64),
    #[error("the header of block {0}, which links the two, is not here yet: try again later")]
    Unlinked(u64),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl BlockFolder {
    /// The folder is made with its first file.
    pub fn open(dir: &Path) -> io::Result<Self> {
        Archive::open(Arc::new(Subfolder::new(dir.into()))).map(Self)
    }

    /// The height of the newest block with a certificate, or 0.
    pub fn height(&self) -> u64 {
        self.0.newest_certified().map_or(0, |record| record.height())
    }

    /// Verified only if [`Self::take`] has written it, like all that is read here.
    pub fn header(&self, height: u64) -> Option<Header> {
        self.0.header(height).or_else(|| Some(self.block(height)?.header().clone()))
    }

    /// `None` if it is missing or damaged.
    pub fn block(&self, height: u64) -> Option<Arc<Block>> {
        Some(self.record(height)?.block)
    }

    /// The block's own.
    pub fn certificate(&self, height: u64) -> Option<Certificate> {
        self.record(height)?.certificate
    }

    /// The ranges of `heights` that it lacks, ascending.
    pub fn gaps(&self, heights: Heights) -> Vec<Heights> {
        self.0.blocks.gaps(heights)
    }

    /// How many of its blocks at `heights` have been neither written nor checked since it was opened.
    pub fn unchecked(&self, heights: Heights) -> u64 {
        self.gaps(heights.clone());
        self.0.blocks.inventory().unchecked(heights).iter().map(length).sum()
    }

    /// Reads a few of those, or of such headers, from the device, and syncs them. Damaged ones become
    /// gaps. False if none was left.
    pub fn check_some(&self, heights: Heights) -> io::Result<bool> {
        for shelf in [&self.0.blocks, &self.0.headers] {
            shelf.gaps(heights.clone());
            let Some(range) = shelf.inventory().unchecked(heights.clone()).pop() else { continue };
            return shelf.check(range).map(|_| true);
        }
        Ok(false)
    }

    /// Takes what it lacks of the blocks at `heights` and of all headers and handovers up to their end.
    /// Each must be the ancestor by hash of the last block, which a quorum must have certified.
    ///
    /// It is durable on return, and gives whom that block has shown to be the validators, and the blocks
    /// that are damaged in `from`. `progress` is told how many heights are left, while those are many.
    pub fn take(
        &self,
        from: &Self,
        heights: Heights,
        (genesis, checkpoint): (&Genesis, Option<&Checkpoint>),
        mut progress: impl FnMut(u64),
    ) -> Result<(Trust, Vec<Heights>), CopyError> {
        let top = *heights.end();
        if top == 0 {
            return Ok((Trust::new(genesis), Vec::new()));
        }
        let Some(Record { block, certificate: Some(certificate), .. }) = from.record(top) else {
            return Err(CopyError::NoTop(top));
        };
        let unverified = |error| CopyError::Unverified(top, error);
        let lineage = self.lineage(from, top, genesis, checkpoint).map_err(unverified)?;
        let trust = lineage.trust();
        let tip = trust.tip(block, certificate).map_err(unverified)?;
        self.ensure_one_history(from, self.height().min(top))?;
        self.add_handovers(lineage.since(0).iter().cloned().chain(tip.handover()))?;

        let mut offered = RangeInclusiveSet::new();
        for gap in self.gaps(heights) {
            from.gaps(gap.clone());
            let inventory = from.0.blocks.inventory();
            offered.extend(inventory.held(gap.clone()).into_iter().chain(inventory.doubted(gap)));
        }
        let wanted = &offered | &RangeInclusiveSet::from_iter(self.0.headers.gaps(1..=top));
        let mut left: u64 = wanted.iter().map(length).sum();
        for range in wanted.iter().rev() {
            let (bottom, mut high) = range.clone().into_inner();
            let mut expected = match high == top {
                true => Some(tip.block.digest()),
                false => self.header(high + 1).map(|above| above.parent),
            };
            while let Some(digest) = expected.filter(|_| high >= bottom) {
                if left > BATCH {
                    progress(left);
                }
                let batch = high.saturating_sub(BATCH - 1).max(bottom)..=high;
                (high, left) = (batch.start() - 1, left - length(&batch));
                expected = self.take_batch(from, batch, digest, &offered, trust)?;
            }
        }
        Ok((trust.clone(), offered.into_iter().flat_map(|range| self.gaps(range)).collect()))
    }

    /// Takes the `heights` from the top, whose block is `expected`, with those blocks that are `offered`.
    /// Returns the digest of the next one down, unless a header was missing.
    fn take_batch(
        &self,
        from: &Self,
        heights: Heights,
        expected: Digest,
        offered: &RangeInclusiveSet<u64>,
        trust: &Trust,
    ) -> io::Result<Option<Digest>> {
        let is_sound = |record: &Record| {
            let verified = |it| trust.verify_header(record.block.header(), it);
            let verdict = record.certificate.as_ref().map(verified);
            matches!(verdict, None | Some(Ok(_) | Err(ProofError::BeforeCheckpoint)))
        };
        let read = |height| {
            let record = offered.contains(&height).then(|| from.record(height)).flatten();
            (height, record.filter(is_sound))
        };
        let read: Vec<_> = heights.into_par_iter().map(read).collect();
        let (mut records, mut headers, mut expected) = (Vec::new(), Vec::new(), Some(expected));
        for (height, record) in read.into_iter().rev() {
            if let Some(record) = record.filter(|it| Some(it.block.digest()) == expected) {
                expected = Some(record.block.header().parent);
                records.push(record);
            } else {
                let header = from.header(height).filter(|it| Some(it.digest()) == expected);
                expected = header.as_ref().map(|it| it.parent);
                headers.extend(header);
            }
        }
        self.0.put(&records)?.sync()?;
        self.0.put_headers(&headers).map(|()| expected)
    }

    /// Its own handovers, and those of `from` up to `top` as far as they verify.
    fn lineage(
        &self,
        from: &Self,
        top: u64,
        genesis: &Genesis,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Lineage, ProofError> {
        let (own, theirs) = (self.0.handovers(), from.0.handovers());
        let extended = |checkpoint, verified| {
            let mut lineage = Lineage::restore(genesis, checkpoint, verified)?;
            for handover in theirs.iter().filter(|it| it.0.header.height <= top) {
                // One that is known is refused at once. After a false one, the last block does not verify.
                let _ = lineage.advance(handover);
            }
            Ok(lineage)
        };
        let from_genesis = extended(None, own.clone())?;
        let Some(pin) = checkpoint else { return Ok(from_genesis) };
        let gets_there = from_genesis.latest().serial() >= pin.set.serial();
        extended(checkpoint, if gets_there { from_genesis.since(0).to_vec() } else { own })
    }

    fn add_handovers(&self, new: impl Iterator<Item = kestrel_ledger::Handover>) -> io::Result<()> {
        let own = self.0.handovers();
        let count = own.len();
        let all = BTreeMap::from_iter(new.chain(own).map(|it| (it.epoch(), it)));
        if all.len() == count && self.0.handovers_are_sound() {
            return Ok(());
        }
        self.0.save_handovers(&Vec::from_iter(all.into_values()))
    }

    fn ensure_one_history(&self, other: &Self, height: u64) -> Result<(), CopyError> {
        match self.header(height).zip(other.header(height)) {
            None if height > 0 => Err(CopyError::Unlinked(height)),
            Some((own, its)) if own != its => Err(CopyError::OtherHistory(height)),
            _ => Ok(()),
        }
    }

    fn record(&self, height: u64) -> Option<Record> {
        Record::decode(self.0.blocks.get(height).found()?).ok().filter(|it| it.height() == height)
    }
}
