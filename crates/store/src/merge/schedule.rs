//! When a merge is due, and who has to wait for one. The rules are the same for a complete store
//! and a partial one.

use kestrel_trie::Key;

use crate::config::Config;
use crate::files::Files;
use crate::log::Log;
use crate::params::{MAX_RUNS_OWED, MERGE_PACE};
use crate::tree::top::{CLEAN, Top};

/// Why a merge is made, which decides what it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Aim {
    /// To let the start of the log and the oldest heaps go: the subtree with the oldest change.
    Log,
    /// To free memory: the subtree with the most edits for its size.
    Memory,
    /// To do without a file that has rotted: the subtree with this key.
    Rot(Key),
}

/// Spreads merging evenly over the blocks.
#[derive(Default)]
pub(crate) struct Schedule {
    /// Bytes that merging may write. It is below zero while a fill writes faster than blocks earn.
    credit: i64,
    /// Every change up to this frame is to be merged, because a segment has rotted.
    pub rewrite_through: u64,
    /// Whether some of those changes were left when a merge was last considered.
    is_rewriting: bool,
    /// The owner is short of time. Credit is kept, so merging catches up later.
    pub is_put_off: bool,
}

impl Schedule {
    /// A block has added so many bytes to the log, not counting headers.
    ///
    /// While a rotten segment waits to be replaced, even an empty block pays for a run.
    pub fn earn(&mut self, logged: u64, config: &Config) {
        let least = if self.is_rewriting { config.run_bytes() } else { 0 };
        self.credit = self.credit.saturating_add_unsigned(least.max(MERGE_PACE * logged));
    }

    /// A merge or an import has written so many bytes of the state. While a fill writes all of it
    /// anew, merging would only write it twice and need room for both. So they have one pace.
    pub fn spend(&mut self, written: u64, config: &Config) {
        let least = 0i64.saturating_sub_unsigned(MAX_RUNS_OWED * config.run_bytes());
        self.credit = self.credit.saturating_sub_unsigned(written).max(least);
    }

    /// What is due is merged at once, and not at the pace of the blocks.
    pub fn hurry(&mut self) {
        self.credit = i64::MAX;
    }

    /// Whether a merge is due, and why.
    ///
    /// The log decides how long a restart takes. Once it has a quarter of its steady size, merging
    /// goes on at a fixed pace.
    pub fn due(&mut self, top: &Top, log: &Log, files: &Files, config: &Config) -> Option<Aim> {
        self.is_rewriting = self.rewrite_through > 0 && top.unmerged <= self.rewrite_through;
        if top.unmerged == CLEAN {
            return None;
        }
        if top.sizes.overlay > config.overlay_bytes() {
            return Some(Aim::Memory);
        }
        // Cells that were replaced or never used take room, and hardly any of it in the log.
        if files.heap_bytes_from(top.unmerged) > 2 * top.sizes.bases + config.file_bytes {
            files.close_heaps();
            return Some(Aim::Log);
        }
        let allowed = (top.sizes.bases / MERGE_PACE / 4).max(2 * config.file_bytes);
        let logged = log.bytes_from(top.unmerged);
        if logged <= allowed && top.unmerged > self.rewrite_through {
            self.credit = self.credit.min(0);
            return None;
        }
        if self.is_put_off && !self.is_rewriting && logged <= 8 * allowed {
            return None;
        }
        let cost = top.sizes.bases.min(config.run_bytes());
        (self.credit >= cost as i64 || logged > allowed.max(top.sizes.bases)).then_some(Aim::Log)
    }
}

/// Who would add to the edits in memory.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Import,
    Block,
}

impl Caller {
    /// How many bytes of edits must be merged before it may go on. Merging is due as soon as they are
    /// over their budget. Imports wait first, which leaves the disk and the cores to the blocks.
    pub fn excess(self, top: &Top, config: &Config) -> u64 {
        const MIN_MARGIN_BYTES: u64 = 1 << 20;
        let margin = (config.overlay_bytes() / 32).max(MIN_MARGIN_BYTES);
        let margins = match self {
            Self::Import => 1,
            Self::Block => 2,
        };
        top.sizes.overlay.saturating_sub(config.overlay_bytes() + margins * margin)
    }
}
