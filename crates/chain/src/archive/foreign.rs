//! Telling another chain's blocks from this one's. An archive serves what it holds without a new check, so no single
//! damaged record may hide that.

use kestrel_ledger::{Certified, Genesis, Header, Trust};

use super::Archive;
use crate::record::Record;

impl Archive {
    /// Whether it shows that it is not of the chain of `genesis`.
    pub(crate) fn is_foreign(&self, genesis: &Genesis) -> bool {
        let header = |height| {
            self.header(height).or_else(|| Record::header_in(&self.blocks.get(height).found()?))
        };
        if let Some(first) = header(1) {
            return first.parent != genesis.block().digest();
        }
        let founders = genesis.validators().digest();
        let has_other_founders = |it: &Header| it.epoch() == 0 && it.set != founders;
        // A signature names its chain. The founders have signed the first handover, or else the newest block.
        let newest = || {
            let Record { block, certificate, .. } = self.newest_certified()?;
            Some(Certified { header: block.header().clone(), certificate: certificate? })
        };
        let signed = self.handovers().into_iter().next().map(|it| it.0).or_else(newest);
        let is_signed_elsewhere = |it: Certified| {
            has_other_founders(&it.header)
                || it.header.set == founders && Trust::new(genesis).verify(&it).is_err()
        };
        header(2).is_some_and(|it| has_other_founders(&it))
            || signed.is_some_and(is_signed_elsewhere)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kestrel_disk::MemoryDisk;
    use kestrel_ledger::testing::Committee;
    use kestrel_trie::Hash;

    use super::*;

    #[test]
    fn another_chains_blocks_are_known_without_the_first_and_beyond_the_first_epoch() {
        let mut own = Committee::new(4, 5, Hash([1; 32]));
        let tips = Vec::from_iter((0..8).map(|_| own.step()));
        let records =
            Vec::from_iter(tips.into_iter().map(|it| Record::new(it.block, Some(it.certificate))));
        for lost in 0..2 {
            let archive = Archive::open(Arc::new(MemoryDisk::new())).unwrap();
            archive.put(&records[lost..]).unwrap().sync().unwrap();
            assert!(!archive.is_foreign(own.genesis()));
            for validators in [4, 5] {
                let other = Committee::new(validators, 5, Hash([2; 32]));
                assert!(archive.is_foreign(other.genesis()), "{lost} lost, {validators} founders");
            }
        }
    }
}
