//! Finds certificates in a backup that pass their checksums, but do not prove their blocks.

use std::io;

use kestrel_ledger::{Certificate, Genesis, ProofError, Trust};
use rayon::prelude::*;

use super::BlockFolder;
use crate::{
    archive::{
        HEIGHTS, Heights,
        segment::{Entry, Segment},
    },
    framing::Reader,
    lineage::Lineage,
    record::Record,
};

impl BlockFolder {
    /// Their blocks stay, but count as gaps so that they are taken again.
    pub(super) fn drop_false_certificates(
        &self,
        within: Heights,
        genesis: &Genesis,
    ) -> io::Result<()> {
        let Ok(lineage) = Lineage::restore(genesis, None, self.0.handovers()) else {
            return Ok(());
        };
        let (blocks, drive) = (&self.0.blocks, &self.0.drive);
        let heights =
            within.into_par_iter().filter(|it| self.is_false(*it, lineage.trust()) == Some(true));
        for record in heights.filter_map(|it| self.record(it)).collect::<Vec<_>>() {
            let height = record.height();
            let file =
                Segment::of(drive, drive.disk.open_to_write(&blocks.name(height / HEIGHTS))?);
            let slot = file.append(&Entry::of_block(&Record::new(record.block, None)))?;
            file.sync().and_then(|()| file.set_slot(height, slot)).and_then(|()| file.sync())?;
            blocks.inventory().doubt(height..=height);
        }
        Ok(())
    }

    fn is_false(&self, height: u64, trust: &Trust) -> Option<bool> {
        let start = self.0.blocks.unchecked_start(height, 1024)?;
        let certificate: Certificate = Reader::new(start.into()).optional().ok()??;
        let verdict = trust.verify_header(&self.0.header_in_block(height)?, &certificate);
        Some(verdict.is_err_and(|it| it != ProofError::UnknownSet))
    }
}
