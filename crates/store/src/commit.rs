//! The one place where the stored trie changes: a draft becomes a frame, which goes to the log and
//! then to the tree. Whoever holds the writer's lock decides the order of the changes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use kestrel_trie::Hash;

use crate::config::Config;
use crate::cores::Cores;
use crate::draft::{Draft, Target};
use crate::error::{Error, Result};
use crate::files::Files;
use crate::log::Log;
use crate::log::frame::{Frame, Header};
use crate::log::record::{Change, Records};
use crate::merge::{Aim, Schedule};
use crate::params::FRAMES_TO_SECOND_CROWN;
use crate::retention::{BYTES_A_RECORD, Retention};
use crate::run::Run;
use crate::share::Share;
use crate::tree::index::Mode;
use crate::tree::top::Top;
use crate::tree::{Cursor, Shape, Snapshot};
use crate::watch::Watch;

/// A version as it was when it last was the head.
#[derive(Clone)]
pub(crate) struct Restorable {
    pub height: u64,
    pub snapshot: Snapshot,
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
    pub merges: Schedule,
    retention: Retention,
    /// The most that any head has lacked since the last sync began. A power cut may leave any.
    pub most_missing: Share,
    /// No more than this is missing of what the cells and the log of paths have together.
    pub backed: Option<Share>,
    /// Whether that log has slices.
    pub has_paths: bool,
    pub has_stale_state: bool,
    /// The newest frame in which this process has given a crown, or would have if there were one.
    crowned: u64,
    /// The newest frame of this process that changed the root.
    rooted: u64,
    /// Counts this process's frames that are not those of blocks.
    pub imports: u64,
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
            merges: Schedule::default(),
            retention: Retention::default(),
            most_missing: Share::ALL,
            backed: None,
            has_paths: false,
            has_stale_state: false,
            crowned: 0,
            rooted: 0,
            imports: 0,
            is_suspect: false,
            is_poisoned: false,
        }
    }

    /// Writes the frame that makes the head this height and root, if one is needed. If that fails nothing
    /// has changed.
    ///
    /// `announce` is told how much that head will lack, and [`Self::backed`], before a power cut could leave it.
    pub fn commit(
        &mut self,
        files: &Files,
        height: u64,
        target: Target<'_>,
        draft: Draft,
        cores: Cores,
        announce: impl FnOnce(Share, Option<Share>),
    ) -> Result<Option<Frame>> {
        if self.is_poisoned {
            return Err(Error::Poisoned);
        }
        let (Draft { records, extents, is_block, is_backed, has_all_paths, .. }, root) =
            (draft, target.root);
        let (sequence, top) = (*self.stored.sequence + 1, self.stored.top.clone());
        if self.is_head(height, root) && records.all().is_empty() && !self.has_stale_header() {
            return Ok(None);
        }
        let drops_older = self.needs_rotten_segment();
        let oldest = self.still_restorable(height, root).next().filter(|_| !drops_older);
        let oldest = oldest.map(|it| &it.snapshot);
        let restore = oldest.map_or(sequence, |oldest| *oldest.sequence);
        let is_jump = top.hash != root && !is_block && !has_all_paths;
        // A block leaves a complete state complete, and there the walk would cost the most.
        let missing = match is_block && top.missing == Share::NONE {
            true => Share::NONE,
            false => missing_after(Some(self.stored.root()), 0, records.all(), cores),
        };
        let backed = match self.backed {
            _ if missing == Share::NONE || is_jump => None,
            _ if is_backed => Some(self.missing()).filter(|it| *it != Share::NONE),
            backed => backed.filter(|backed| *backed < missing),
        };
        let missing = missing.at_most(backed);
        let header = Header {
            sequence,
            synced: self.log.synced,
            restore,
            start: restore.min(oldest.map_or(top.unmerged, |oldest| oldest.top.unmerged)),
            height,
            root,
            missing,
            has_stale_state: self.has_stale_state || (is_jump && !top.is_bare()),
            suspect: self.is_suspect,
            heeds_paths: self.has_paths || !target.logged.is_empty(),
        };
        // A recovery must find the head's crown, but a fill writes too many frames for each to have it.
        let ends_a_fill = missing == Share::NONE && top.missing != Share::NONE;
        let age = sequence - self.rooted;
        let is_due = self.crowned < header.start.max(1)
            || (age >= FRAMES_TO_SECOND_CROWN && age.is_power_of_two());
        let is_crowned = top.hash != root || ends_a_fill || is_due;
        let levels = if is_crowned { self.config.crown_levels(top.sizes.bases) } else { 0 };
        let (crown, file_bytes) = (target.crown(&self.stored, levels), self.config.file_bytes);
        announce(missing, backed);
        self.log.append(files, header, records.all(), &extents, &crown, file_bytes)?;
        if is_crowned {
            // A crown goes no deeper than the tree before its frame, which a fill's last may divide.
            self.crowned = if ends_a_fill { 0 } else { sequence };
        }
        if top.hash != root {
            self.rooted = sequence;
        }

        let bytes = (records.all().most_bytes() + crown.len()) as u64;
        if !self.is_head(height, root) {
            self.retention.begin_version();
        }
        self.retention.replace(records.all().len() as u64 * BYTES_A_RECORD, &self.config);
        let frame = Frame::new(header, records, &extents);
        let (before, top) = (top.sizes.bases, self.replayed(&top, &frame, cores));
        if is_block {
            self.merges.earn(bytes, &self.config);
        } else {
            self.imports += 1;
            self.merges.spend(top.sizes.bases.saturating_sub(before), &self.config);
        }
        self.restorable.retain(|_| !drops_older);
        (self.backed, self.has_paths) = (backed, header.heeds_paths);
        self.advance(&header, top);
        assert_eq!(self.stored.top.hash, root, "the records do not give the root");
        Ok(Some(frame))
    }

    /// Whether the last frame calls the store suspect although the search has ended, or needs a rotten segment.
    pub fn has_stale_header(&self) -> bool {
        let was_suspect = self.log.last.is_some_and(|last| last.suspect);
        !self.is_suspect && (was_suspect || self.needs_rotten_segment())
    }

    /// Whether a restart would read a rotten segment, although all of its changes have been merged.
    fn needs_rotten_segment(&self) -> bool {
        let rotten = self.merges.rewrite_through;
        let merged = |last: Header| last.start.max(1)..self.stored.top.unmerged;
        self.log.last.is_some_and(|last| merged(last).contains(&rotten))
    }

    /// What the frame makes of `top`, whose older versions stay readable.
    pub fn replayed(&mut self, top: &Arc<Top>, frame: &Frame, cores: Cores) -> Arc<Top> {
        self.pins.retain(|pin| pin.strong_count() > 0);
        let floor = self.pins.iter().find_map(Weak::upgrade).map_or(0, |sequence| *sequence);
        top.apply(0, &[(frame, frame.records())], Mode::Live { floor }, &self.config, cores)
    }

    /// `top` is the tree after the frame with this header. After a gap in the log it may not have
    /// the header's root, and then is no version.
    pub fn advance(&mut self, header: &Header, top: Arc<Top>) {
        let Header { sequence, height, root, .. } = *header;
        self.restorable = self.still_restorable(height, root).cloned().collect();
        self.has_stale_state = header.has_stale_state && top.missing != Share::NONE;
        self.most_missing = self.most_missing.max(top.missing.at_most(self.backed));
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

    /// How many versions are to be kept behind the head.
    pub fn retain(&self) -> usize {
        self.retention.versions(&self.config)
    }

    /// How much of the head is missing.
    pub fn missing(&self) -> Share {
        self.restorable
            .back()
            .map_or(Share::ALL, |head| head.snapshot.top.missing.at_most(self.backed))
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

    pub fn merge_due(&mut self, files: &Files) -> Option<Aim> {
        self.trusted_head()?;
        self.merges.due(&self.stored.top, &self.log, files, &self.config)
    }

    /// The head, unless a part of the state may be lost. Nothing else is merged or sealed.
    pub fn trusted_head(&self) -> Option<Restorable> {
        self.restorable.back().filter(|_| !self.is_suspect).cloned()
    }

    /// Puts a run that was made from the watch's snapshot into the head, with what has changed there
    /// meanwhile.
    pub fn take_run(&mut self, Run { position, masks, subtree, .. }: Run, watch: &Watch) {
        self.merges.spend(subtree.sizes.bases, &self.config);
        let (nodes, top) =
            (subtree.sizes.nodes, self.stored.top.with_run(0, position, subtree, &masks));
        let edits = self.stored.top.sizes.overlay.saturating_sub(top.sizes.overlay);
        self.retention.replace(nodes + edits, &self.config);
        let top = watch.frames().iter().fold(top, |top, it| self.replayed(&top, it, Cores::ONE));
        let (old, new) = (&self.stored.top, &top);
        assert_eq!((new.hash, new.missing), (old.hash, old.missing), "a merge changed the state");
        self.stored.top = top;
        self.restorable.back_mut().into_iter().for_each(|head| head.snapshot = self.stored.clone());
    }

    /// The segment that begins with the frame `first` has rotted. No later frame goes into it, and all
    /// changes up to its end are to be merged.
    pub fn merge_past(&mut self, first: u64) {
        let next = self.log.segments.iter().find(|segment| segment.first > first).copied();
        let through = next.map_or(*self.stored.sequence, |next| next.first - 1);
        self.merges.rewrite_through = self.merges.rewrite_through.max(through);
        if next.is_none() {
            self.log.close_segment();
        }
    }

    /// Has what is due merged at once, and not at the pace of the blocks.
    pub fn hurry(&mut self) {
        self.merges.hurry();
    }
}

/// How much of the subtree at `depth` will be missing once `records` are applied. `cursor` is `None`
/// below a cell that they divide.
fn missing_after(
    cursor: Option<Cursor<'_>>,
    depth: usize,
    records: Records<'_>,
    cores: Cores,
) -> Share {
    if records.is_empty() {
        return cursor.map_or(Share::NONE, Cursor::missing);
    }
    let ((top, sides), cores) = (records.split(depth), cores.for_records(records.len()));
    let below = |cursors: [Option<Cursor<'_>>; 2]| {
        let side = |at: usize| missing_after(cursors[at], depth + 1, sides[at], cores);
        let [left, right] = cores.both(side);
        Share::mean(left, right)
    };
    match (top, cursor) {
        (Some(Change::Cell { missing, .. }), _) => missing,
        (Some(Change::Mask(Some(_))), _) => Share::ALL,
        (_, None) => below([None; 2]),
        (_, Some(cursor)) => cursor.open(|_, shape| match shape {
            Shape::Branch { masked: true, .. } if top.is_none() => Share::ALL,
            Shape::Branch { children, .. } => below(children.map(Some)),
            Shape::Cell(_) => below([None; 2]),
        }),
    }
}
