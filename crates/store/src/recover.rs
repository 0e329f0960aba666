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
use crate::files::{CellFile, Files, Name, or_unopened};
use crate::log::frame::{Frame, Header};
use crate::log::{Log, Segment};
use crate::params::SEGMENTS_A_WAVE;
use crate::run::{Outline, Run};
use crate::tree::index::Mode;
use crate::tree::top::Top;

/// The writer as it was after the log's last frame. It takes the runs among the sorted `names`.
///
/// If anything is lost, the writer is suspect, and its tree may not have the last frame's root. In
/// that case the crown of that root is given too, if the log has it.
pub(crate) fn recover(
    files: &Files,
    config: Config,
    log: Log,
    names: &[Name],
) -> (Writer, Option<Fragment>) {
    let runs = names.iter().filter(|name| matches!(name, Name::Run { .. }));
    let runs = Vec::from_iter(runs.filter_map(|name| files.get(*name)));
    files.spare_cache(&runs, config.page_cache_bytes);
    let (last, mut segments) = (log.last, Vec::from(log.segments.clone()));
    segments.retain(|segment| last.is_some_and(|last| segment.end > last.start));
    let writer = Writer::new(config, log);
    Cores::share(runs.len() + segments.len(), |cores| {
        let (crown, is_whole) = (Vec::new(), true);
        let mut recovery =
            Recovery { files, config, cores, writer, runs: VecDeque::new(), crown, is_whole };
        recovery.prefetch(segments.chunks(SEGMENTS_A_WAVE).next());
        recovery.read_runs(&runs);
        let top = recovery.with_runs(Top::empty(), last.map_or(u64::MAX, |last| last.restore));
        match last {
            Some(last) => recovery.replay(top, &segments, &last),
            None => recovery.writer.restart_at(recovery.writer.log.synced, top.rehashed(cores)),
        }
        let Recovery { mut writer, crown, is_whole, .. } = recovery;
        writer.is_suspect = !is_whole || last.is_some_and(|last| last.suspect);
        let lost_root = last.map(|last| last.root).filter(|root| *root != writer.stored.top.hash);
        (writer, lost_root.and_then(|root| Fragment::verify(&crown, NodeId::root(root)).ok()))
    })
}

struct Recovery<'a> {
    files: &'a Files,
    config: Config,
    cores: Cores,
    writer: Writer,
    /// Those that are not in the tree yet, each with its frame, oldest first.
    runs: VecDeque<(u64, Run)>,
    /// The newest one so far.
    crown: Vec<u8>,
    is_whole: bool,
}

impl Recovery<'_> {
    fn read_runs(&mut self, files: &[Arc<CellFile>]) {
        let config = &self.config;
        let runs = self.cores.map(files, |file| Outline::read(file)?.decode(config));
        for (file, run) in files.iter().zip(runs) {
            let (Some(run), Name::Run { sequence, .. }) = (run, file.name) else {
                tracing::warn!(file = %file.name, "a file of the state is damaged");
                // It is the evidence, until a frame has said that something was lost.
                file.keep_for(self.writer.log.synced + 1);
                file.mark_rotten();
                self.is_whole = false;
                continue;
            };
            self.runs.push_back((sequence, run));
        }
    }

    /// Puts in the runs up to the frame `sequence`.
    fn with_runs(&mut self, mut top: Arc<Top>, sequence: u64) -> Arc<Top> {
        while let Some((_, run)) = self.runs.pop_front_if(|(at, _)| *at <= sequence) {
            top = top.with_run(0, run.position, run.subtree, &run.masks);
        }
        top
    }

    fn replay(&mut self, top: Arc<Top>, segments: &[Segment], last: &Header) {
        let cores = self.cores;
        // The runs that are left go in after the tree's hashes have been computed.
        self.runs.iter_mut().for_each(|(_, run)| run.subtree = run.subtree.rehashed(cores));

        // The tree, until the oldest version is reached and the writer takes over.
        let (mut bulk, mut next) = (Some(top), last.start);
        let mut waves = segments.chunks(SEGMENTS_A_WAVE).peekable();
        while let Some(wave) = waves.next() {
            let frames = self.read(wave, last.start);
            self.prefetch(waves.peek().copied());
            for frame in &frames {
                self.is_whole &= frame.header.sequence == next;
                next = frame.header.sequence + 1;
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
                top.each_range(Position::ROOT, &mut |_, index| {
                    index.files().for_each(|file| file.keep_for(until))
                });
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
        }
        if next <= last.sequence {
            let top = bulk.map_or(self.writer.stored.top.clone(), |top| top.rehashed(cores));
            self.writer.advance(last, top);
            self.is_whole = false;
        }
    }

    /// The frames of these segments from `start` on, or what is left of them.
    fn read(&mut self, segments: &[Segment], start: u64) -> Vec<Frame> {
        let files = self.files;
        let read = |segment: &Segment| {
            let mut found = segment.read(&*or_unopened(files.disk.open(&segment.name())));
            found.retain(|frame| frame.header.sequence >= start);
            let is_whole = found.iter().all(|frame| frame.is_whole);
            (is_whole, Vec::from_iter(found.into_iter().filter_map(|found| found.frame(files))))
        };
        let mut frames = Vec::new();
        for (is_whole, more) in self.cores.map(segments, read) {
            self.is_whole &= is_whole;
            frames.extend(more);
        }
        frames
    }

    /// Lets the disk read the next wave while the cores apply this one.
    fn prefetch(&self, segments: Option<&[Segment]>) {
        for segment in segments.unwrap_or_default() {
            or_unopened(self.files.disk.open(&segment.name())).prefetch(0, segment.bytes);
        }
    }
}
