//! The files that say where the log had [gaps](crate::gap).

use std::collections::BTreeMap;

use super::{Files, Name};
use crate::error::Result;
use crate::gap::Gap;
use crate::params::MAX_GAPS;

pub(super) fn among(names: &[Name]) -> BTreeMap<Gap, bool> {
    let gap = |name: &Name| if let Name::Gap(it) = name { Some((*it, true)) } else { None };
    names.iter().filter_map(gap).collect()
}

impl Files {
    /// In order. Those of different recoveries may overlap.
    pub fn gaps(&self) -> Vec<Gap> {
        self.gaps.lock().keys().copied().collect()
    }

    /// It writes nothing, since the next recovery would find the gap again.
    pub fn add_gap(&self, gap: Gap) {
        let mut gaps = self.gaps.lock();
        if gap.start < gap.end && gaps.len() < MAX_GAPS {
            gaps.entry(gap).or_insert(false);
        }
    }

    /// Makes them durable. It comes before a merge, after which a recovery may not read those frames.
    pub fn save_gaps(&self) -> Result<()> {
        let unsaved = Vec::from_iter(self.gaps.lock().iter().filter(|it| !it.1).map(|it| *it.0));
        if !unsaved.is_empty() {
            for gap in &unsaved {
                self.disk.create(&Name::Gap(*gap).to_string())?;
            }
            self.disk.sync()?;
            self.gaps.lock().extend(unsaved.into_iter().map(|gap| (gap, true)));
        }
        Ok(())
    }

    pub fn forget_gaps(&self) -> Result<()> {
        let gaps = std::mem::take(&mut *self.gaps.lock());
        gaps.into_iter().filter(|it| it.1).try_for_each(|(gap, _)| self.remove(Name::Gap(gap), 0))
    }
}
