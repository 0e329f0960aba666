//! The blocks that hashes link to one that the newest validator set has certified. No I/O.
//!
//! It keeps one digest for each page of headers, and all those of the last page. So reading a range of old
//! blocks upwards fetches each header twice, and takes little memory however long the range is.

use std::collections::BTreeMap;

use kestrel_ledger::{Digest, Header};

use crate::{Headers, VerifyError};

#[derive(Debug, Default)]
pub(crate) struct Ancestors {
    /// The first height of that set.
    set_begins: u64,
    digests: BTreeMap<u64, Digest>,
}

impl Ancestors {
    /// Takes a header that the set from `set_begins` on has certified. Whatever an older set has
    /// vouched for is forgotten.
    pub fn start_at(&mut self, set_begins: u64, header: &Header) {
        self.turn_to(set_begins);
        let lowest = self.nearest(set_begins, set_begins);
        let is_lowest = lowest.is_none_or(|it| header.height < it.0);
        if set_begins == self.set_begins && header.height >= set_begins && is_lowest {
            if lowest.is_none() {
                self.digests.clear();
            }
            self.digests.insert(header.height, header.digest());
        }
    }

    /// The same with the digest of the block on which that set must build. That counts until it has one of its own.
    pub fn start_before(&mut self, set_begins: u64, digest: Digest) {
        self.turn_to(set_begins);
        if set_begins == self.set_begins {
            self.digests.insert(set_begins - 1, digest);
        }
    }

    fn turn_to(&mut self, set_begins: u64) {
        if set_begins > self.set_begins {
            *self = Self { set_begins, digests: BTreeMap::new() };
        }
    }

    /// The lowest block from `height` up that is linked to the set from `set_begins` on.
    pub fn nearest(&self, set_begins: u64, height: u64) -> Option<(u64, Digest)> {
        let (&height, &digest) = self.digests.range(height..).next()?;
        (set_begins == self.set_begins).then_some((height, digest))
    }

    /// Checks the page of `headers` from a block that [`Self::nearest`] gave, towards `bottom`.
    pub fn descend(
        &mut self,
        (top, digest): (u64, Digest),
        bottom: u64,
        headers: &[Header],
    ) -> Result<(), VerifyError> {
        let (mut linked, mut expected, mut headers) = (Vec::new(), digest, headers.iter());
        for height in Headers::page(top, bottom).rev() {
            let header = headers.next().filter(|it| it.digest() == expected);
            expected = header.ok_or(VerifyError::Unlinked)?.parent;
            linked.push((height - 1, expected));
        }
        // A clone of the client may have learnt of a newer set meanwhile.
        if self.digests.get(&top) == Some(&digest) {
            let is_kept = |height| height >= self.set_begins || (height + 1) % Headers::PAGE == 0;
            self.digests.retain(|height, _| is_kept(*height));
            self.digests.extend(linked);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    fn chain(length: u64) -> Vec<Header> {
        let first = Committee::new(4, 4, kestrel_trie::Hash([0; 32])).head().header().clone();
        let child =
            |it: &Header| Header { height: it.height + 1, parent: it.digest(), ..it.clone() };
        std::iter::successors(Some(first), |it| Some(child(it))).take(length as usize + 1).collect()
    }

    #[test]
    fn reading_old_blocks_upwards_takes_each_page_at_most_twice_and_little_memory() {
        let (headers, mut ancestors, mut pages) = (chain(5000), Ancestors::default(), 0);
        ancestors.start_at(5000, &headers[5000]);
        for height in 7..5000 {
            while let top = ancestors.nearest(5000, height).unwrap()
                && top != (height, headers[height as usize].digest())
            {
                let page =
                    Headers::page(top.0, height).rev().map(|it| headers[it as usize].clone());
                ancestors.descend(top, height, &Vec::from_iter(page)).unwrap();
                pages += 1;
                assert!(pages <= 10 && ancestors.digests.len() < 1100);
            }
        }
    }

    #[test]
    fn a_false_or_short_page_is_refused_and_a_newer_set_ends_every_link() {
        let (headers, mut ancestors) = (chain(9), Ancestors::default());
        ancestors.start_at(4, &headers[3]);
        assert_eq!(ancestors.nearest(4, 2), None, "a retired set's block is no start");
        ancestors.start_at(4, &headers[4]);
        let (top, forged) =
            ((4, headers[4].digest()), Header { timestamp: 1, ..headers[3].clone() });
        let page = |middle: &Header| [headers[4].clone(), middle.clone(), headers[2].clone()];
        for lie in [&page(&forged)[..], &page(&headers[3])[..2]] {
            assert_eq!(ancestors.descend(top, 2, lie), Err(VerifyError::Unlinked));
        }
        ancestors.start_at(8, &headers[9]);
        ancestors.descend(top, 2, &page(&headers[3])).unwrap();
        assert_eq!(ancestors.nearest(8, 2), Some((9, headers[9].digest())));
    }
}
