//! The one place where the stored trie changes: a frame goes to the log, and then to the tree.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kestrel_trie::Hash;

use crate::config::{Config, MERGE_PACE};
use crate::error::{Error, Result};
use crate::files::{CellFile, Files};
use crate::log::Log;
use crate::log::frame::{Extent, Frame, Header};
use crate::read::mark::missing_after;
use crate::run::Run;
use crate::share::Share;
use crate::tree::Snapshot;
use crate::tree::index::Mode;
use crate::tree::top::{CLEAN, Top};
use crate::write::graft::Draft;
use crate::write::merge::Aim;

/// A version as it was when it last was the head.
#[derive(Clone)]
pub(crate) struct Restorable {
    pub height: u64,
    pub snapshot: Snapshot,
}

/// A draft whose cells are in a heap. That takes no lock, so a fill never holds up a block.
pub(crate) struct Prepared {
    records: Vec<u8>,
    cells: Extent,
    heap: Option<Arc<CellFile>>,
    is_block: bool,
}

impl Prepared {
    pub fn new(draft: Draft, files: &Files, config: &Config) -> Result<Self> {
        let Draft { records, cells, is_block } = draft;
        if cells.is_empty() {
            return Ok(Self { records, cells: Extent::default(), heap: None, is_block });
        }
        let (heap, offset) = files.append(&cells, config.heap_bytes())?;
        Ok(Self { records, cells: Extent::of(&heap, offset, &cells), heap: Some(heap), is_block })
    }
}

pub(crate) struct Writer {
    config: Config,
    pub log: Log,
    /// Without any version, this has what is left of an earlier state, or nothing.
    pub stored: Snapshot,
    /// The versions that a restart would bring back. The head is last.
    pub restorable: VecDeque<Restorable>,
    /// The sequence numbers of all snapshots that somebody may hold, in order.
    pins: Vec<Weak<u64>>,
    /// The frames since the merge that is under way took its snapshot.
    merging: Option<Vec<Frame>>,
    /// Bytes that merging may write, earned by those that the log took.
    credit: u64,
    /// Every change up to this frame is to be merged, because a file has rotted.
    renew_through: u64,
    /// The most that any head has lacked since the last sync began. A power cut may leave any.
    pub most_missing: Share,
    pub has_salvage: bool,
    /// Recovery found a frame or a run missing, and not every cell has been hashed since.
    pub is_suspect: bool,
    pub is_poisoned: bool,
}

impl Writer {
    pub fn new(config: Config, log: Log) -> Self {
        Self {
            config,
            log,
            stored: Snapshot { sequence: Arc::new(0), top: Top::empty() },
            restorable: VecDeque::new(),
            pins: Vec::new(),
            merging: None,
            credit: 0,
            renew_through: 0,
            most_missing: Share::ALL,
            has_salvage: false,
            is_suspect: false,
            is_poisoned: false,
        }
    }

    /// Writes the frame that makes the head this height and root. If that fails nothing has changed.
    pub fn commit(&mut self, files: &Files, height: u64, root: Hash, it: Prepared) -> Result<()> {
        if self.is_poisoned {
            return Err(Error::Poisoned);
        }
        let (sequence, top) = (*self.stored.sequence + 1, self.stored.top.clone());
        if self.is_head(height, root) && it.records.is_empty() {
            return Ok(());
        }
        let oldest = self.still_restorable(height, root).next().map(|it| &it.snapshot);
        let restore = oldest.map_or(sequence, |oldest| *oldest.sequence);
        let is_jump = top.hash != root && !it.is_block;
        let header = Header {
            sequence,
            synced: self.log.synced,
            restore,
            start: restore.min(oldest.map_or(top.unmerged, |oldest| oldest.top.unmerged)),
            height,
            root,
            missing: top.missing,
            salvage: self.has_salvage || (is_jump && top.hash != Hash::EMPTY),
            suspect: self.is_suspect,
            cells: it.cells,
        };
        let records = Bytes::from(it.records);
        let mut frame = Frame::new(header, records.clone(), it.heap).expect("it was just encoded");
        // A block leaves a complete state complete, and there the walk would cost the most.
        if !it.is_block || top.missing != Share::NONE {
            frame.header.missing = missing_after(Some(self.stored.root()), 0, frame.records());
        }
        let bytes = self.log.append(files, frame.header, &records, self.config.file_bytes)?;
        self.credit = self.credit.saturating_add(MERGE_PACE * bytes);

        let top = self.replayed(&top, &frame);
        self.advance(&frame.header, top);
        assert_eq!(self.stored.top.hash, root, "the records do not give the root");
        self.merging.iter_mut().zip([frame]).for_each(|(since, frame)| since.push(frame));
        Ok(())
    }

    /// What the frame makes of `top`, whose older versions stay readable.
    pub fn replayed(&mut self, top: &Arc<Top>, frame: &Frame) -> Arc<Top> {
        self.pins.retain(|pin| pin.strong_count() > 0);
        let floor = self.pins.iter().find_map(Weak::upgrade).map_or(0, |sequence| *sequence);
        top.apply(0, &[frame.records()], Mode::Live { floor }, self.config.range_nodes())
    }

    /// `top` is the tree after the frame with this header. After a gap in the log it may not have
    /// the header's root, and then is no version.
    pub fn advance(&mut self, header: &Header, top: Arc<Top>) {
        let Header { sequence, height, root, .. } = *header;
        self.restorable = self.still_restorable(height, root).cloned().collect();
        self.has_salvage = header.salvage && top.missing != Share::NONE;
        self.most_missing = self.most_missing.max(top.missing);
        self.restart_at(sequence, top);
        if self.stored.top.hash == root {
            self.restorable.push_back(Restorable { height, snapshot: self.stored.clone() });
        } else {
            self.restorable.clear();
        }
    }

    /// Takes a tree that does not come from a frame.
    pub fn restart_at(&mut self, sequence: u64, top: Arc<Top>) {
        self.stored = Snapshot { sequence: Arc::new(sequence), top };
        self.pins.push(Arc::downgrade(&self.stored.sequence));
    }

    /// How much of the head is missing.
    pub fn missing(&self) -> Share {
        self.restorable.back().map_or(Share::ALL, |head| head.snapshot.top.missing)
    }

    fn is_head(&self, height: u64, root: Hash) -> bool {
        self.restorable.back().is_some_and(|it| (it.height, it.snapshot.top.hash) == (height, root))
    }

    /// Those of the restorable versions that would stay behind such a head.
    fn still_restorable(&self, height: u64, root: Hash) -> impl Iterator<Item = &Restorable> {
        let end = match self.restorable.back() {
            _ if self.is_head(height, root) => self.restorable.len() - 1,
            Some(head) if head.height.checked_add(1) == Some(height) => self.restorable.len(),
            _ => 0,
        };
        self.restorable.range(end.saturating_sub(self.config.restored_versions())..end)
    }

    /// Whether a merge is due, and why.
    ///
    /// The log decides how long a restart takes. Once it has a quarter of its steady size, merging goes
    /// on at a fixed pace. A joiner lets it grow longer: to rewrite what a fill has just written
    /// would only slow the fill.
    pub fn merge_due(&mut self, files: &Files) -> Option<Aim> {
        let (top, config) = (&self.stored.top, &self.config);
        if self.is_suspect || self.restorable.is_empty() || top.unmerged == CLEAN {
            return None;
        }
        if top.sizes.overlay > config.overlay_bytes() {
            return Some(Aim::Memory);
        }
        // Cells that were replaced or never used take room, and hardly any of it in the log.
        if files.heap_bytes_from(top.unmerged) > 2 * top.sizes.bases + config.file_bytes {
            files.close_heap();
            return Some(Aim::Log);
        }
        let least = if top.missing == Share::NONE { 0 } else { config.memory_bytes };
        let allowed = (top.sizes.bases / MERGE_PACE / 4).max(2 * config.file_bytes).max(least);
        let logged = self.log.bytes_from(top.unmerged);
        if logged <= allowed && top.unmerged > self.renew_through {
            self.credit = 0;
            return None;
        }
        let cost = top.sizes.bases.min(config.run_bytes());
        (self.credit >= cost || logged > allowed.max(top.sizes.bases)).then_some(Aim::Log)
    }

    /// Returns the snapshot to merge from. [`Self::end_merge`] must follow.
    pub fn begin_merge(&mut self) -> Snapshot {
        self.merging = Some(Vec::new());
        self.stored.clone()
    }

    /// Puts the run, if one was written, into the head, with what has changed there meanwhile.
    pub fn end_merge(&mut self, run: Option<Run>) {
        let since = self.merging.take().unwrap_or_default();
        let Some(Run { position, masks, subtree }) = run else { return };
        self.credit = self.credit.saturating_sub(subtree.sizes.bases);
        let top = self.stored.top.with_run(0, position, subtree, &masks);
        let top = since.iter().fold(top, |top, frame| self.replayed(&top, frame));
        let (old, new) = (&self.stored.top, &top);
        assert_eq!((new.hash, new.missing), (old.hash, old.missing), "a merge changed the state");
        self.replace_top(top);
    }

    /// Has everything written anew, which is what mends a rotten frame or a run's outline. It is
    /// done at the usual pace unless it is urgent.
    pub fn renew(&mut self, is_urgent: bool) {
        if is_urgent || self.stored.top.unmerged > self.renew_through {
            self.renew_through = *self.stored.sequence;
            self.replace_top(self.stored.top.all_unmerged(self.renew_through));
        }
        self.credit = if is_urgent { u64::MAX } else { self.credit };
    }

    fn replace_top(&mut self, top: Arc<Top>) {
        self.stored.top = top;
        self.restorable.back_mut().into_iter().for_each(|head| head.snapshot = self.stored.clone());
    }
}
