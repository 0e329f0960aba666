//! Copies verified blocks from one archive to another, for a backup or a restore. Every call blocks.

mod certificates;
mod descent;
mod sets;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use kestrel_ledger::{Block, Certificate, Checkpoint, Digest, Genesis, Header, ProofError, Trust};
use kestrel_net::Build;
use rangemap::RangeInclusiveSet;

use self::descent::Descent;
use super::{Archive, Heights, length};
use crate::{folders::Subfolder, record::Record};

/// The digests of blocks that an operator vouches for, by height.
pub type Pins = BTreeMap<u64, Digest>;

/// What a copy believes.
pub struct Anchors<'a> {
    /// The chain.
    pub genesis: &'a Genesis,
    /// A set that was in office by the last block.
    pub checkpoint: Option<&'a Checkpoint>,
    /// Blocks that need no certificate.
    pub pins: &'a Pins,
}

/// What [`BlockFolder::take`] has found.
pub struct Taken {
    /// Whom the last block has shown to be the validators.
    pub trust: Trust,
    /// The heights whose blocks or headers were left out, since they are damaged or have no proof.
    pub left_out: RangeInclusiveSet<u64>,
    /// Handovers from before the checkpoint were left out, since their files are damaged.
    pub lacks_handovers: bool,
}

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
    #[error("the files of handovers are damaged or cannot be read: check the disk")]
    Handovers,
    #[error("the blocks above {0} are damaged or cannot be read: check the disk")]
    Unread(u64),
    #[error("its state is at {reached}, and its blocks end at {top}: check its disk, and run it")]
    BelowState { top: u64, reached: u64 },
    #[error("the newest blocks need protocol {0}: run the release that the node runs")]
    Protocol(u32),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl BlockFolder {
    /// The folder is made with its first file.
    pub fn open(dir: &Path) -> io::Result<Self> {
        Archive::open(Arc::new(Subfolder::new(dir.into()))).map(Self)
    }

    /// For the last copy of some blocks, which is only read: it undoes one flipped bit in each.
    pub fn mending(self) -> io::Result<Self> {
        let mut drive = self.0.drive.clone();
        drive.mends = true;
        Archive::on(drive).map(Self)
    }

    /// The height of the newest block with a certificate, or 0.
    pub fn height(&self) -> u64 {
        self.0.newest_certified().map_or(0, |record| record.height())
    }

    /// For a folder that is only read: also finds the newest blocks if damage or a power cut has taken their slots.
    pub fn with_unlisted_blocks(self) -> Self {
        self.0.blocks.find_above(self.height());
        self
    }

    /// Fails if [`Self::height`] may have given `top` only because it could not read what is above.
    /// It also fails if the height that the node's state had `reached` shows that later blocks are gone.
    pub fn ensure_end_at(&self, top: u64, reached: u64) -> Result<(), CopyError> {
        let Archive { blocks, headers, .. } = &self.0;
        if self.0.protocol() > *Build::this().protocols.end() {
            return Err(CopyError::Protocol(self.0.protocol()));
        }
        // A writer adds a record, then its slot, and then its header.
        let header = headers.newest(|it| Header::at_start_of(&it)).map(|it| it.height);
        let mut signs = blocks.claimed_above(top).chain(header.filter(|it| *it > top));
        signs.all(|it| self.record(it).is_some()).then_some(()).ok_or(CopyError::Unread(top))?;
        let is_there = reached <= top || self.record(reached).is_some();
        is_there.then_some(()).ok_or(CopyError::BelowState { top, reached })
    }

    /// False if a file has gone that it has seen or written.
    pub fn has_its_files(&self) -> io::Result<bool> {
        let now = Archive::open(self.0.drive.disk.clone())?;
        Ok([(&self.0.blocks, now.blocks), (&self.0.headers, now.headers)]
            .iter()
            .all(|(before, now)| before.numbers() == now.numbers()))
    }

    /// The heights around `height`, up to `top`, from which its blocks lead to a certified one.
    pub fn stretch(&self, height: u64, top: u64) -> Option<Heights> {
        let first = self.gaps(1..=height).last().map_or(0, |gap| *gap.end());
        let last = self.gaps(height + 1..=top).first().map_or(top, |gap| gap.start() - 1);
        let certified = self.0.blocks.inventory().highest_certified(height..=last);
        Some(first..=certified.or((height == 0).then_some(0))?)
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

    /// Those of its blocks at `heights` that it has found damaged.
    pub fn damaged(&self, heights: Heights) -> RangeInclusiveSet<u64> {
        self.gaps(heights.clone());
        self.0.blocks.inventory().doubted(heights).into_iter().collect()
    }

    /// The height above which its files of blocks have at most so many `bytes` together.
    pub fn floor_within(&self, bytes: u64) -> u64 {
        let mut sum = 0;
        let files = self.0.blocks.sizes().into_iter().rev();
        let mut beyond = files.skip_while(|(_, size)| {
            sum += size;
            sum <= bytes
        });
        beyond.next().map_or(0, |(heights, _)| *heights.end())
    }

    /// How many of its blocks at `heights` have been neither written nor checked since it was opened.
    pub fn unchecked(&self, heights: Heights) -> u64 {
        self.gaps(heights.clone());
        self.0.blocks.inventory().unchecked(heights).iter().map(length).sum()
    }

    /// Reads a few of those, or of such headers, from the device, and syncs them. Damaged ones become
    /// gaps. False if none was left.
    pub fn check_some(&self, heights: Heights, genesis: &Genesis) -> io::Result<bool> {
        for (shelf, has_certificates) in [(&self.0.blocks, true), (&self.0.headers, false)] {
            shelf.gaps(heights.clone());
            let Some(range) = shelf.inventory().unchecked(heights.clone()).pop() else { continue };
            let lowest = shelf.check(range.clone())?.lowest;
            if has_certificates {
                self.drop_false_certificates(lowest..=*range.end(), genesis)?;
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Takes what it lacks of the blocks at `heights` and of all headers and handovers up to their end.
    /// A quorum must have certified the last. Each other must be an ancestor by hash of that, or, below
    /// a height that is lost, of a block that is certified or pinned. It does not search the heights
    /// that were `tried` for such a block.
    ///
    /// It is durable on return. `progress` is told how many heights are left, while those are many.
    pub fn take(
        &self,
        from: &Self,
        heights: Heights,
        anchors: &Anchors,
        tried: &RangeInclusiveSet<u64>,
        progress: impl FnMut(u64),
    ) -> Result<Taken, CopyError> {
        let (top, mut left_out) = (*heights.end(), RangeInclusiveSet::new());
        if top == 0 {
            return Ok(Taken {
                trust: Trust::new(anchors.genesis),
                left_out,
                lacks_handovers: false,
            });
        }
        let last = from.record(top).ok_or(CopyError::NoTop(top))?;
        let certificate = last.certificate.clone().ok_or(CopyError::NoTop(top))?;
        let (own, theirs) = (self.0.readable_handovers(), from.0.readable_handovers());
        let unverified = |error| match error {
            ProofError::UnknownSet if theirs.is_none() => CopyError::Handovers,
            error => CopyError::Unverified(top, error),
        };
        let saved = [&own, &theirs].map(|it| it.as_deref().unwrap_or_default());
        let lineage =
            self.lineage(from, last.block.header(), anchors, saved).map_err(unverified)?;
        let trust = lineage.trust();
        let tip = trust.tip(last.block.clone(), certificate).map_err(unverified)?;
        self.ensure_one_history(from, self.height().min(top))?;
        self.add_handovers(own, &lineage, tip.handover())?;

        let mut offered = RangeInclusiveSet::new();
        for gap in self.gaps(heights) {
            from.gaps(gap.clone());
            let inventory = from.0.blocks.inventory();
            offered.extend(inventory.held(gap.clone()).into_iter().chain(inventory.doubted(gap)));
        }
        // It may have that block from a node that lacked its certificate.
        if self.0.blocks.inventory().highest_certified(top..=top).is_none() {
            offered.insert(top..=top);
        }
        let wanted = &offered | &RangeInclusiveSet::from_iter(self.0.headers.gaps(1..=top));
        let (mut untried, mut pins) = (offered.clone(), anchors.pins.clone());
        tried.iter().for_each(|range| untried.remove(range.clone()));
        pins.insert(top, tip.block.digest());
        Descent { to: self, from, trust, pins, offered: &offered, untried }
            .run(&wanted, progress)?;

        left_out.extend(offered.into_iter().flat_map(|range| self.gaps(range)));
        for gap in self.0.headers.gaps(1..=top) {
            from.0.headers.gaps(gap.clone());
            left_out.extend(from.0.headers.inventory().doubted(gap));
        }
        let lacks_handovers = theirs.is_none() && !lineage.reaches_genesis();
        Ok(Taken { trust: trust.clone(), left_out, lacks_handovers })
    }

    fn ensure_one_history(&self, other: &Self, height: u64) -> Result<(), CopyError> {
        let digest = |it: &Self| {
            it.header(height).map(|it| it.digest()).or_else(|| Some(it.header(height + 1)?.parent))
        };
        match digest(self).zip(digest(other)) {
            None if height > 0 => Err(CopyError::Unlinked(height)),
            Some((own, its)) if own != its => Err(CopyError::OtherHistory(height)),
            _ => Ok(()),
        }
    }

    fn record(&self, height: u64) -> Option<Record> {
        Record::decode(self.0.blocks.get(height).found()?).ok().filter(|it| it.height() == height)
    }
}
