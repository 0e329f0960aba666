//! Building the tree in memory from the runs and the log, which is the long part of recovery.
//!
//! There is no checkpoint. Each run holds one subtree as of some frame, and takes the log's records
//! from there. Up to the oldest version that is brought back, that is done on all cores and without
//! hashing. The last frames are then applied as they were when they were written, and so are the
//! merges that came between them.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_trie::{Fragment, NodeId, Position};

use crate::commit::Writer;
use crate::config::Config;
use crate::cores::Cores;
use crate::error::Result;
use crate::files::{CellFile, Files, Name};
use crate::gap::{Gap, Place};
use crate::log::frame::{Frame, Header};
use crate::log::record::{Change, Content};
use crate::log::{Log, Segment};
use crate::params::SEGMENTS_A_WAVE;
use crate::rewrites::Rewrites;
use crate::run::{Outline, Run};
use crate::share::Share;
use crate::tree::index::Mode;
use crate::tree::top::Top;

/// The writer as it was after the log's last frame. `runs` are sorted.
///
/// If anything is lost, the writer is suspect, and its tree may not have the last frame's root. In
/// that case the crown of that root is given too, if the log has it.
///
/// What lies outside the `range` is left empty, and takes no memory. Only a store that is viewed may leave out any.
pub(crate) fn recover(
    files: &Files,
    config: Config,
    log: Log,
    runs: Vec<Arc<CellFile>>,
    range: Position,
) -> Result<(Writer, Option<Fragment>)> {
    files.spare_cache(&runs, config.page_cache_bytes);
    let (last, mut segments) = (log.last, Vec::from(log.segments.clone()));
    segments.retain(|segment| last.is_some_and(|last| segment.end > last.start));
    let writer = Writer::new(config, log);
    Cores::share(runs.len() + segments.len(), |cores| {
        let (crown, is_whole) = (Vec::new(), true);
        let mut recovery = Recovery {
            files,
            config,
            range,
            cores,
            writer,
            runs: VecDeque::new(),
            crown,
            is_whole,
            last_gap: None,
            whole_runs: VecDeque::new(),
            rewrites: Rewrites::default(),
        };
        recovery.prefetch(segments.chunks(segments_a_wave(config, range)).next())?;
        recovery.read_runs(&runs)?;
        let top = recovery.with_runs(Top::empty(), last.map_or(u64::MAX, |last| last.restore));
        match last {
            Some(last) => recovery.replay(top, &segments, &last)?,
            None => recovery.writer.restart_at(recovery.writer.log.synced, top.rehashed(cores)),
        }
        let Recovery { mut writer, crown, is_whole, last_gap, rewrites, .. } = recovery;
        if let Some(sequence) = last_gap {
            files.set_rewrites(sequence, rewrites);
        }
        writer.is_suspect = !is_whole || last.is_some_and(|last| last.suspect);
        let lost_root = last.map(|last| last.root).filter(|root| *root != writer.stored.top.hash);
        Ok((writer, lost_root.and_then(|root| Fragment::verify(&crown, NodeId::root(root)).ok())))
    })
}

/// How many segments are in memory at once. A range is viewed beside another store, so its segments may take
/// only a quarter of the memory that that store leaves.
fn segments_a_wave(config: Config, range: Position) -> usize {
    let fitting = config.page_cache_bytes / 4 / config.file_bytes;
    let most = SEGMENTS_A_WAVE as u64;
    (if range == Position::ROOT { most } else { fitting.clamp(1, most) }) as usize
}

fn overlap(a: Position, b: Position) -> bool {
    a.contains(&b) || b.contains(&a)
}

struct Recovery<'a> {
    files: &'a Files,
    config: Config,
    range: Position,
    cores: Cores,
    writer: Writer,
    /// Those that are not in the tree yet, each with its frame, oldest first.
    runs: VecDeque<(u64, Run)>,
    /// The newest one so far.
    crown: Vec<u8>,
    is_whole: bool,
    /// The frame in which the newest gap so far ends.
    last_gap: Option<u64>,
    /// The frames and positions of the runs without holes that the log has yet to pass, oldest first.
    whole_runs: VecDeque<(u64, Position)>,
    rewrites: Rewrites,
}

impl Recovery<'_> {
    fn read_runs(&mut self, files: &[Arc<CellFile>]) -> Result<()> {
        let (config, range) = (&self.config, self.range);
        let read = |file: &_| {
            let mut run = Outline::read(file)?.map_or(Ok(None), |it| it.decode(config))?;
            // It still says which of the branches above it are masked.
            if let Some(run) = run.as_mut().filter(|it| !overlap(range, it.position)) {
                run.subtree = run.subtree.emptied();
            }
            Ok(run)
        };
        let runs = self.cores.map(files, read).into_iter().collect::<Result<Vec<_>>>()?;
        for (file, run) in files.iter().zip(runs) {
            let (Some(run), Name::Run { sequence, .. }) = (run, file.name) else {
                tracing::warn!(file = %file.name, "a file of the state is damaged");
                // It is the evidence, until a frame has said that something was lost.
                file.keep_for(self.writer.log.synced + 1);
                self.is_whole = false;
                continue;
            };
            self.whole_runs.extend(run.is_whole.then_some((sequence, run.position)));
            self.runs.push_back((sequence, run));
        }
        Ok(())
    }

    /// Puts in the runs up to the frame `sequence`.
    fn with_runs(&mut self, mut top: Arc<Top>, sequence: u64) -> Arc<Top> {
        while let Some((_, run)) = self.runs.pop_front_if(|(at, _)| *at <= sequence) {
            top = top.with_run(0, run.position, run.subtree, &run.masks);
        }
        top
    }

    fn replay(&mut self, top: Arc<Top>, segments: &[Segment], last: &Header) -> Result<()> {
        let cores = self.cores;
        // The runs that are left go in after the tree's hashes have been computed.
        self.runs.iter_mut().for_each(|(_, run)| run.subtree = run.subtree.rehashed(cores));

        // The tree, until the oldest version is reached and the writer takes over.
        let (mut bulk, mut next) = (Some(top), last.start);
        let mut height = None;
        let mut waves = segments.chunks(segments_a_wave(self.config, self.range)).peekable();
        while let Some(wave) = waves.next() {
            let frames = self.read(wave, last.start)?;
            self.prefetch(waves.peek().copied())?;
            for frame in &frames {
                self.is_whole &= frame.header.sequence == next;
                if frame.header.sequence > next {
                    self.note_lost_frames(next, height, &frame.header, frame.breaks.is_some());
                }
                self.note_lost_slices(frame);
                self.note_rewrites(frame);
                (next, height) = (frame.header.sequence + 1, Some(frame.header.height));
            }
            if let Some(frame) = frames.iter().rfind(|frame| !frame.crown.is_empty()) {
                self.crown = frame.crown.to_vec();
            }
            let middle = frames.partition_point(|frame| frame.header.sequence <= last.restore);
            let (old, new) = frames.split_at(middle);
            if let Some(top) = &mut bulk {
                let records: Vec<_> = old.iter().map(|frame| (frame, frame.records())).collect();
                *top = top.apply(0, &records, Mode::Bulk, &self.config, cores);
            }
            if let Some(top) = bulk.take_if(|_| next > last.restore) {
                // The last frame asks for these, even if the window is now too short to hold them.
                let until = last.sequence.min(last.restore + 1);
                top.each_range(&mut |index| index.files().for_each(|file| file.keep_for(until)));
                match old.last().filter(|frame| frame.header.sequence == last.restore) {
                    Some(frame) => self.writer.advance(&frame.header, top.rehashed(cores)),
                    None => self.writer.restart_at(last.restore, top.rehashed(cores)),
                }
            }
            for frame in new {
                // A run is older than the frame only if its own frame is lost.
                let top = self.with_runs(self.writer.stored.top.clone(), frame.header.sequence - 1);
                let top = self.writer.replayed(&top, frame, cores);
                let top = self.with_runs(top, frame.header.sequence);
                self.writer.advance(&frame.header, top);
            }
            if let Some(error) = frames.into_iter().find_map(|it| it.failed_read.into_inner()) {
                return Err(error.into());
            }
        }
        if next <= last.sequence {
            let top = bulk.map_or(self.writer.stored.top.clone(), |top| top.rehashed(cores));
            self.writer.advance(last, top);
            self.is_whole = false;
            self.note_lost_frames(next, height, last, false);
        }
        Ok(())
    }

    /// Those from `first` on are lost, up to the one with this `header`, whose block `is_kept` or not.
    /// The frame before them, if the log has it, was at the `height`.
    fn note_lost_frames(
        &mut self,
        first: u64,
        height: Option<u64>,
        header: &Header,
        is_kept: bool,
    ) {
        let Header { sequence, height: reached, .. } = *header;
        let before = height.unwrap_or(reached.saturating_sub(sequence - first + 1));
        let start = Place::start_of_block(before.saturating_add(1));
        let end = Place::start_of_block(reached.saturating_add(u64::from(!is_kept)));
        self.files.add_gap(Gap { start, end, sequence });
        self.last_gap = Some(sequence);
    }

    fn note_lost_slices(&mut self, frame: &Frame) {
        let Header { sequence, height, .. } = frame.header;
        let position = |number| frame.records().paths().nth(number).map(|path| path.position());
        for &next in frame.breaks.iter().flatten() {
            let last = next.checked_sub(1).and_then(position);
            let start = last.map_or(Place::start_of_block(height), |it| Place::after(height, it));
            let end = position(next).map(|it| Place::of(height, &it.first_key()));
            let end = end.unwrap_or(Place::after(height, Position::ROOT));
            self.files.add_gap(Gap { start, end, sequence });
            self.last_gap = Some(sequence);
        }
    }

    /// Notes the cells and runs that this frame has brought up to date, if it comes after a gap. A block's
    /// edits do not, since they give only what that block changed.
    fn note_rewrites(&mut self, frame: &Frame) {
        let Header { sequence, height, .. } = frame.header;
        while let Some((at, position)) = self.whole_runs.pop_front_if(|(at, _)| *at <= sequence) {
            // If its own frame is lost, each frame since may have been a block.
            if self.last_gap.is_some() {
                self.rewrites.add(position, height.saturating_sub(sequence - at));
            }
        }
        if self.last_gap.is_none() {
            return;
        }
        for (path, change) in frame.records().iter() {
            if let Change::Cell { missing: Share::NONE, content, .. } = change
                && (matches!(content, Content::Stored(_)) || frame.breaks.is_none())
            {
                self.rewrites.add(path.position(), height);
            }
        }
    }

    /// The frames of these segments from `start` on, or what is left of them.
    fn read(&mut self, segments: &[Segment], start: u64) -> Result<Vec<Frame>> {
        let files = self.files;
        let read = |segment: &Segment| -> Result<(bool, Vec<Frame>)> {
            let mut found = segment.read(files)?;
            found.retain(|frame| frame.header.sequence >= start);
            let is_whole = found.iter().all(|frame| frame.is_whole);
            Ok((is_whole, found.into_iter().filter_map(|found| found.frame(files)).collect()))
        };
        let mut frames = Vec::new();
        for segment in self.cores.map(segments, read) {
            let (is_whole, more) = segment?;
            self.is_whole &= is_whole;
            frames.extend(more);
        }
        if self.range != Position::ROOT {
            frames.iter_mut().for_each(|frame| frame.retain(|it| overlap(self.range, it)));
        }
        Ok(frames)
    }

    /// Lets the disk read the next wave while the cores apply this one.
    fn prefetch(&self, segments: Option<&[Segment]>) -> Result<()> {
        for Segment { first, bytes, .. } in segments.unwrap_or_default() {
            self.files.disk.open(&Name::Segment(*first).to_string())?.prefetch(0, *bytes);
        }
        Ok(())
    }
}
