//! Brings a folder level with a node, one short step at a time.
//!
//! Each step works out anew, from the blocks and pieces that it has verified, what the folder restores.
//! An error is the folder's own, or is for good. All else that holds it back is [`Step::Behind`].

use std::{ops::RangeInclusive, path::Path, thread::sleep};

use anyhow::{Error, Result, anyhow, bail};
use kestrel_chain::{
    Anchors, ArchiveReader, BlockFolder, CopyError, own_checkpoint, save_own_checkpoint,
};
use kestrel_gates::copies::without;
use kestrel_ledger::{BLOCK_TIME, Checkpoint, Trust};
use kestrel_node::home::{BACKED_UP_BLOCKS, BACKED_UP_PIECES};
use kestrel_store::Backup;
use rangemap::RangeInclusiveSet;

use super::{confirmation::Confirmation, source::Source};
use crate::db::{
    archives, describe_blocks,
    folder::{Folder, Progress, is_reached},
    pins, root_at,
    scrub::Scrub,
};

pub enum Step {
    /// It is copying or checking the state.
    Busy,
    /// The folder restores the node's newest block.
    Level,
    /// It lacks something, and can do nothing about that for now.
    Behind(Error),
}

pub struct Copier {
    source: Source,
    folder: Folder,
    pass: Pass,
    /// The newest block that has been taken.
    top: u64,
    /// The validators up to the last block that was taken.
    trust: Trust,
    progress: Progress,
}

/// One verification of the folder, which takes nothing in it to be sound.
struct Pass {
    blocks: BlockFolder,
    pieces: Backup,
    scrub: Scrub,
    left_out: RangeInclusiveSet<u64>,
    /// The oldest piece that the pass before relied on. It counts until this one has seen all pieces.
    earlier: Option<u64>,
    /// The damaged blocks that the archives have been asked for.
    sought: RangeInclusiveSet<u64>,
    /// It was taken before the pass began.
    confirmation: Confirmation,
    /// Whether the scrub was done at the last report, and whether the folder was confirmed.
    reported: Option<(bool, bool)>,
}

impl Pass {
    /// The last was at the height `since`.
    fn new(source: &Source, folder: &Folder, since: u64) -> Result<Self> {
        let confirmation = Confirmation::take(&source.home);
        let pieces = Backup::open(&folder.path.join(BACKED_UP_PIECES))?;
        let oldest = pieces.pieces().iter().map(|it| it.height()).min().min(folder.height()?);
        let added = source.blocks().map_or(0, |(_, top)| top.saturating_sub(since));
        let scrub = Scrub::new(oldest.unwrap_or(0), source.droppable(), folder.turn()?, added);
        let blocks = BlockFolder::open(&folder.path.join(BACKED_UP_BLOCKS))?;
        Ok(Self {
            blocks,
            pieces,
            scrub,
            left_out: RangeInclusiveSet::new(),
            earlier: None,
            sought: RangeInclusiveSet::new(),
            confirmation,
            reported: None,
        })
    }
}

impl Copier {
    pub fn new(source: Source, to: &Path, mut progress: Progress) -> Result<Self> {
        let (folder, trust) = (Folder::to_write(to, &source.genesis)?, Trust::new(&source.genesis));
        let top = folder.height()?.unwrap_or(0);
        let mut pass = Pass::new(&source, &folder, top)?;
        // A run that was cut short may not have synced its blocks.
        while !pass.scrub.is_past_the_newest() {
            pass.scrub.go_on(&pass.blocks, &folder, &mut progress)?;
        }
        Ok(Self { source, folder, pass, top, trust, progress })
    }

    pub fn top(&self) -> u64 {
        self.top
    }

    /// Whether this pass has read all the old blocks that it is to.
    pub fn has_scrubbed(&self) -> bool {
        self.pass.scrub.is_done()
    }

    /// Begins a new pass. The last began at the height `since`.
    pub fn renew(&mut self, since: u64) -> Result<()> {
        self.folder.ensure_in_place()?;
        let earlier = self.stretch(self.top).and_then(|it| self.pass.pieces.whole_from(&it));
        let earlier = earlier.filter(|_| self.has_its_files().is_ok_and(|it| it));
        self.pass = Pass { earlier, ..Pass::new(&self.source, &self.folder, since)? };
        Ok(())
    }

    /// Has the next steps try again what has failed.
    pub fn retry(&mut self) {
        self.pass.pieces.retry();
        self.pass.left_out.clear();
    }

    pub fn step(&mut self) -> Result<Step> {
        self.progress.step();
        self.folder.ensure_in_place()?;
        if !self.has_its_files()? {
            eprintln!("warning: files have gone from the folder, so it is checked anew");
            self.renew(self.top)?;
        }
        self.pass.scrub.go_on(&self.pass.blocks, &self.folder, &mut self.progress)?;
        let settings = self.source.read_settings();
        // At every step, since the node may drop its old blocks while a large state is copied.
        let hindrance = self.take_blocks()?.or(settings.err());
        if hindrance.is_none() {
            self.mend_from_archives()?;
        }
        Ok(match (self.take_state()?, hindrance) {
            (Step::Level | Step::Behind(_), Some(hindrance)) => Step::Behind(hindrance),
            (Step::Level, None) if self.pass.confirmation.is_near(self.top) => {
                sleep(BLOCK_TIME / 4);
                Step::Busy
            }
            (step, _) => step,
        })
    }

    /// The folder's damaged blocks that the node does not have, if it leaves blocks to archives.
    fn unmended(&self) -> RangeInclusiveSet<u64> {
        let config = &self.source.config.chain;
        if config.archive.is_empty() {
            return RangeInclusiveSet::new();
        }
        let lost = config.lost_blocks.iter().map(|it| it.0[0]..=it.0[1]).collect();
        without(self.pass.blocks.damaged(1..=self.top), &lost)
    }

    /// Asks for each damaged block once in a pass.
    fn mend_from_archives(&mut self) -> Result<()> {
        let wanted = without(self.unmended(), &self.pass.sought);
        if let Some(mut archives) = (!wanted.is_empty()).then(|| self.archives()).flatten() {
            let tell = |at| self.progress.tell(format_args!("mending old blocks, at {at}"));
            archives.mend(&self.pass.blocks, &wanted, &self.trust, tell)?;
            archives.failures().for_each(|it| eprintln!("warning: {it}"));
        }
        self.pass.sought.extend(wanted);
        Ok(())
    }

    /// Unless a poll has confirmed the folder, the archives may have final blocks that the node lacks. True if it has
    /// taken any.
    pub fn take_newer_from_archives(&mut self) -> Result<bool> {
        let before = self.top;
        if let Some(mut archives) = (!self.is_confirmed()).then(|| self.archives()).flatten() {
            let tell = |at| self.progress.tell(format_args!("reading the archives, at block {at}"));
            self.top =
                archives.extend(&self.pass.blocks, (before, u64::MAX), &mut self.trust, tell)?;
            archives.failures().for_each(|it| eprintln!("warning: {it}"));
        }
        Ok(self.top > before)
    }

    fn archives(&self) -> Option<ArchiveReader> {
        let Source { home, config, genesis, .. } = &self.source;
        archives(home, config, genesis).inspect_err(|it| eprintln!("warning: {it:#}")).ok()
    }

    fn is_confirmed(&self) -> bool {
        self.pass.confirmation.confirms(self.top)
    }

    /// Fails if a restore would find damage that the node's archives should have mended.
    pub fn ensure_mended(&self) -> Result<()> {
        let Some(heights) = self.unmended().last().cloned() else { return Ok(()) };
        bail!(
            "its block {} is damaged, and neither the node nor an archive gives it",
            heights.end()
        )
    }

    fn has_its_files(&self) -> Result<bool> {
        Ok(self.pass.blocks.has_its_files()? && self.pass.pieces.has_its_files()?)
    }

    /// Returns why the folder may lack the node's newest blocks or its handovers.
    fn take_blocks(&mut self) -> Result<Option<Error>> {
        // Before the blocks are listed, or a running node would get ahead of them.
        let reached = kestrel_store::height_reached(&self.source.state_dir());
        let expects_blocks = self.top > 0 || reached > 0 || self.source.has_had_a_block();
        let (from, top) = match self.source.blocks() {
            Ok(blocks) => blocks,
            Err(error) => return Ok(Some(error)),
        };
        let Source { genesis, config, checkpoints, .. } = &self.source;
        let checkpoint = checkpoints.iter().find(|it| is_reached(it, top, genesis));
        let anchors = Anchors { genesis, checkpoint, pins: &pins(config) };
        let tell = |left| self.progress.tell(format_args!("copying blocks, {left} left"));
        let taken = self.pass.blocks.take(&from, 1..=top, &anchors, &self.pass.left_out, tell);
        let outcome = taken.and_then(|taken| {
            (self.top, self.pass.left_out) = (self.top.max(top), taken.left_out);
            self.trust = taken.trust;
            from.ensure_end_at(top, reached)?;
            if taken.lacks_handovers { Err(CopyError::Handovers) } else { Ok(()) }
        });
        use CopyError::{BelowState, Disk, OtherHistory, Protocol};
        match outcome {
            Ok(()) | Err(BelowState { .. }) if top == 0 && expects_blocks => {
                Ok(Some(anyhow!("the node has no blocks: check its disk, and start it")))
            }
            Ok(()) => Ok(None),
            Err(error @ (Disk(_) | OtherHistory(_) | Protocol(_))) => Err(error.into()),
            Err(error) => Ok(Some(Error::new(error).context("cannot take all from the node"))),
        }
    }

    fn stretch(&self, around: u64) -> Option<RangeInclusive<u64>> {
        self.pass.blocks.stretch(around, self.top)
    }

    fn take_state(&mut self) -> Result<Step> {
        if let Some(step) = self.take_state_for(self.top)? {
            return Ok(step);
        }
        for around in self.older_stretches()? {
            match self.take_state_for(around)? {
                Some(Step::Busy) => return Ok(Step::Busy),
                Some(_) => break,
                None => {}
            }
        }
        if self.source.predates_seals() {
            return Ok(Step::Behind(anyhow!(
                "the node's state is from an earlier build, which made no seals: upgrade the node, \
                 and run it until `kestrel wait --for durable` succeeds. For a copy from before the \
                 upgrade, stop it and use `kestrel db snapshot`"
            )));
        }
        Ok(Step::Behind(anyhow!(
            "only about {:.1}% of the state has a sound copy with all later blocks: run the node \
             until `kestrel wait --for durable` succeeds, or `kestrel db verify` if that does",
            (self.share() * 100.0).min(99.9)
        )))
    }

    /// A height in each stretch of blocks below the newest gap, newest first, down to what the folder restores.
    fn older_stretches(&self) -> Result<Vec<u64>> {
        let (gaps, restored) = (self.pass.blocks.gaps(1..=self.top), self.folder.height()?);
        let between_gaps = gaps.iter().rev().skip(1).map(|gap| gap.end() + 1);
        let from_genesis = gaps.first().filter(|gap| *gap.start() > 1).map(|_| 0);
        let newer = between_gaps.chain(from_genesis).filter(|it| Some(*it) > restored);
        Ok(newer.chain(restored).collect())
    }

    /// Adds pieces for the blocks `around` a height, and promises the last of those blocks once there
    /// are enough. `None` if there are too few to be had.
    fn take_state_for(&mut self, around: u64) -> Result<Option<Step>> {
        let earlier = self.pass.earlier.take();
        let Some(usable) = self.stretch(around) else { return Ok(None) };
        let (Pass { blocks, pieces, .. }, mut added) = (&mut self.pass, Ok(false));
        if pieces.whole_from(&usable).is_none() {
            let root_at = |height| root_at(blocks, &self.source.genesis, height);
            added = pieces.add_some(&self.source.state_dir(), &usable, root_at);
        }
        if let Some((path, error)) = pieces.take_unread() {
            eprintln!("warning: cannot read {}: {error}; check the node's disk", path.display());
        }
        let (is_whole, has_added) =
            (pieces.whole_from(&usable).is_some(), matches!(added, Ok(true)));
        self.pass.earlier = earlier.filter(|it| has_added && !is_whole && usable.contains(it));
        if is_whole || self.pass.earlier.is_some() {
            self.promise(*usable.end())?;
        }
        // Also after a full disk, which gets back the room of what was cut short.
        let pruned = if matches!(added, Ok(false)) { Ok(()) } else { self.prune() };
        added.map_err(Error::from).and(pruned)?;
        if has_added && !is_whole {
            let done = 100.0 * self.pass.pieces.share(&usable);
            self.progress.tell(format_args!("copying the state, {done:.0}% done"));
        }
        Ok(if is_whole { Some(Step::Level) } else { has_added.then_some(Step::Busy) })
    }

    fn promise(&self, height: u64) -> Result<()> {
        let (Source { genesis, checkpoints, .. }, path) = (&self.source, &self.folder.path);
        self.folder.ensure_in_place()?;
        let age = |it: &Checkpoint| (it.set.serial(), it.in_office_ms);
        let saved = own_checkpoint(std::slice::from_ref(path), genesis);
        let reached = checkpoints.iter().find(|it| is_reached(it, height, genesis));
        if let Some(newer) = reached.filter(|it| Some(age(it)) > saved.as_ref().map(age)) {
            save_own_checkpoint(path, newer)?;
        }
        self.folder.raise_height(height)
    }

    fn prune(&mut self) -> Result<()> {
        let Some(_lock) = self.folder.without_readers()? else { return Ok(()) };
        Ok(self.pass.pieces.prune(self.folder.height()?)?)
    }

    /// The part of the state that can be rolled to the newest block.
    fn share(&self) -> f64 {
        self.stretch(self.top).map_or(0.0, |it| self.pass.pieces.share(&it))
    }

    /// Numbers of which one rises whenever a folder that is behind gets nearer to being level.
    pub fn reach(&self) -> Result<[f64; 3]> {
        let gaps = self.pass.blocks.gaps(1..=self.top);
        let lacking: usize = gaps.into_iter().map(Iterator::count).sum();
        Ok([self.folder.height()?.unwrap_or(0) as f64, self.share(), -(lacking as f64)])
    }

    /// Says what a folder that is behind is good for.
    pub fn restores(&self) -> Result<String> {
        Ok(match self.folder.height()? {
            Some(height) => format!("the folder restores no more than height {height}"),
            None => "the folder restores nothing".into(),
        })
    }

    /// Whether this pass has got further since its last report.
    pub fn has_news(&self) -> bool {
        self.pass.reported != Some((self.has_scrubbed(), self.is_confirmed()))
    }

    /// Says what a folder that is level has.
    pub fn report(&mut self) -> Result<()> {
        self.pass.reported = Some((self.has_scrubbed(), self.is_confirmed()));
        self.prune()?;
        if let Some(range) = self.pass.left_out.last() {
            let (last, count) = (range.end(), self.pass.left_out.iter().cloned().flatten().count());
            eprintln!(
                "warning: the node's block {last} is damaged or has no proof, and was left out \
                 ({count} in all)"
            );
        }
        if !self.is_confirmed() {
            let (top, why) = (self.top, &self.pass.confirmation);
            eprintln!("warning: unconfirmed: blocks above {top} may be final, since {why}");
        }
        let blocks = describe_blocks(&self.pass.blocks, self.top);
        say!("{} has the state at height {}, and {blocks}", self.folder.path.display(), self.top);
        Ok(())
    }
}
