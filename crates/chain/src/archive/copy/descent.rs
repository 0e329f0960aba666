//! Goes down through the heights that a folder lacks, and takes what it can prove.
//!
//! Each block names its parent. Below a height of which nothing is left, the descent begins again at
//! the next block that is pinned or has a certificate.

use std::io;

use kestrel_ledger::{Digest, Header, ProofError, Trust};
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;

use super::{BlockFolder, Pins};
use crate::{
    archive::{Heights, clip, length},
    record::Record,
};

/// So many blocks are verified side by side, and share a sync.
const BATCH: u64 = 64;

pub(super) struct Descent<'a> {
    pub to: &'a BlockFolder,
    pub from: &'a BlockFolder,
    pub trust: &'a Trust,
    pub pins: Pins,
    /// The blocks that `to` lacks and `from` may have.
    pub offered: &'a RangeInclusiveSet<u64>,
    /// Those of them that are worth a search for a certificate.
    pub untried: RangeInclusiveSet<u64>,
}

/// What the heights above say of the next block down.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Is(Digest),
    /// A block of another history has this one as its parent, so its certificate is not enough.
    Suspects(Digest),
    Lost,
}

impl Descent<'_> {
    pub fn run(
        &self,
        wanted: &RangeInclusiveSet<u64>,
        mut progress: impl FnMut(u64),
    ) -> io::Result<()> {
        let mut below: u64 = wanted.iter().map(length).sum();
        for range in wanted.iter().rev() {
            let (bottom, mut high) = range.clone().into_inner();
            let mut link = self.to.header(high + 1).map_or(Link::Lost, |it| Link::Is(it.parent));
            below -= length(range);
            while let Some(top) = self.next_top(bottom..=high, link) {
                Some(below + top - bottom + 1).filter(|it| *it > BATCH).map(&mut progress);
                let batch = top.saturating_sub(BATCH - 1).max(bottom)..=top;
                high = batch.start() - 1;
                link = self.take(batch, link)?;
            }
        }
        Ok(())
    }

    fn next_top(&self, left: Heights, link: Link) -> Option<u64> {
        if left.is_empty() || link != Link::Lost {
            return left.max();
        }
        let pin = self.pins.range(left.clone()).next_back().map(|it| *it.0);
        pin.max(clip(&self.untried, left).last().map(|it| *it.end()))
    }

    fn take(&self, heights: Heights, mut link: Link) -> io::Result<Link> {
        let read: Vec<_> = heights.into_par_iter().map(|it| (it, self.read(it))).collect();
        let (mut records, mut headers) = (Vec::new(), Vec::new());
        for (height, read) in read.into_iter().rev() {
            let (record, is_certified) = read.map_or((None, false), |it| (Some(it.0), it.1));
            let pin = self.pins.get(&height).copied();
            let is_named = |header: &Header| match link {
                Link::Is(digest) => header.digest() == digest,
                _ => Some(header.digest()) == pin,
            };
            let may_begin = |it: Digest| !matches!(link, Link::Is(_)) && link != Link::Suspects(it);
            let own = record.as_ref().map(|it| it.block.header().clone());
            if let Some(own) = &own
                && (is_named(own) || (is_certified && may_begin(own.digest())))
            {
                link = Link::Is(own.parent);
                records.extend(record);
            } else if let Some(header) = self.headers(height).find(is_named) {
                link = Link::Is(header.parent);
                headers.push(header);
            } else {
                let other = own.or_else(|| self.from.header(height));
                let other = other.filter(|it| !may_begin(it.digest()));
                link = other.map_or(Link::Lost, |it| Link::Suspects(it.parent));
            }
        }
        self.to.0.put(&records)?.sync()?;
        self.to.0.put_headers(&headers).map(|()| link)
    }

    /// The record, unless its certificate is false, and whether that is known to be true.
    fn read(&self, height: u64) -> Option<(Record, bool)> {
        let record = self.offered.contains(&height).then(|| self.from.record(height))??;
        let verify = |it| self.trust.verify_header(record.block.header(), it).map(drop);
        match record.certificate.as_ref().map(verify) {
            Some(Ok(())) => Some((record, true)),
            None | Some(Err(ProofError::BeforeCheckpoint)) => Some((record, false)),
            Some(Err(_)) => None,
        }
    }

    /// Whatever may be the header at `height`.
    fn headers(&self, height: u64) -> impl Iterator<Item = Header> {
        let archives = [&self.from.0, &self.to.0].into_iter();
        let filed = archives.clone().filter_map(move |it| it.header(height));
        filed
            .chain(archives.filter_map(move |it| it.header_in_block(height)))
            .chain(std::iter::once_with(move || self.from.header(height)).flatten())
    }
}
