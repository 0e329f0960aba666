//! Copies the handovers, which say whose certificates count.

use std::collections::BTreeMap;

use kestrel_ledger::{Certified, Handover, Header, ProofError};

use super::{Anchors, BlockFolder, CopyError};
use crate::lineage::Lineage;

impl BlockFolder {
    /// Its own handovers, and those of `from` up to `top` as far as they verify.
    pub(super) fn lineage(
        &self,
        from: &Self,
        top: &Header,
        anchors: &Anchors,
        [own, theirs]: [&[Handover]; 2],
    ) -> Result<Lineage, ProofError> {
        let extended = |checkpoint, verified: &[Handover]| {
            let mut lineage = Lineage::restore(anchors.genesis, checkpoint, verified.to_vec())?;
            for handover in theirs.iter().filter(|it| it.0.header.height <= top.height) {
                // One that is known is refused at once. After a false one, the last block does not verify.
                let _ = lineage.advance(handover);
            }
            while [from, self].iter().any(|it| it.advance_by_blocks(&mut lineage, top).is_some()) {}
            Ok(lineage)
        };
        let from_genesis = extended(None, own)?;
        let Some(pin) = anchors.checkpoint else { return Ok(from_genesis) };
        let gets_there = from_genesis.latest().serial() >= pin.set.serial();
        extended(anchors.checkpoint, if gets_there { from_genesis.since(0) } else { own })
    }

    /// A handover is the last block of a set with its certificate, so the blocks stand in for lost files.
    fn advance_by_blocks(&self, lineage: &mut Lineage, top: &Header) -> Option<()> {
        let (set, epochs) = (lineage.latest(), lineage.trust().genesis().epochs());
        (set.digest() != top.set).then_some(())?;
        let ends = (set.first_epoch() + 1..=epochs.of(top.height)).map(|it| epochs.first(it) - 1);
        let header = ends.map_while(|it| self.header(it)).find(|it| !it.changes.is_empty())?;
        let certificate = self.certificate(header.height)?;
        lineage.advance(&Handover(Certified { header, certificate })).ok()
    }

    /// `own` is what its files gave, if they could be read.
    pub(super) fn add_handovers(
        &self,
        own: Option<Vec<Handover>>,
        lineage: &Lineage,
        last: Option<Handover>,
    ) -> Result<(), CopyError> {
        // The error may pass, so only a list that lacks nothing may replace such files.
        let own = own.or(lineage.reaches_genesis().then(Vec::new)).ok_or(CopyError::Handovers)?;
        let (count, new) = (own.len(), lineage.since(0).iter().cloned().chain(last));
        let all = BTreeMap::from_iter(new.chain(own).map(|it| (it.epoch(), it)));
        if all.len() == count && self.0.handovers_are_sound() {
            return Ok(());
        }
        Ok(self.0.save_handovers(&Vec::from_iter(all.into_values()))?)
    }
}
