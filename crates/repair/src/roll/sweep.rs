//! Goes once through some holes in key order, a few chunks at a time.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::RangeInclusive;

use futures::future::join_all;
use kestrel_store::{Error, Store};
use kestrel_trie::{NodeId, Position};
use tracing::info;

use super::attempt::{Roll, Stop};
use super::chunk::{Chunk, Rebuilt};
use super::holes::Holes;
use super::top::Top;
use crate::cover::Cover;
use crate::effects::scan::Scan;
use crate::effects::sum::Effect;
use crate::params::{LEAF_BYTES, MOST_LOST_CELLS, MOST_REPORTED, RECENT_BLOCKS, WIDTH};
use crate::report::Missing;
use crate::shared::Shared;

#[derive(Default)]
pub(super) struct Swept {
    pub missing: Vec<Missing>,
    /// The top of a large hole was stored.
    pub has_divided: bool,
    /// Something was rebuilt that has not its hole's hash.
    pub has_mismatch: bool,
}

impl Swept {
    pub fn lacks(&mut self, missing: Missing) {
        if self.missing.len() < MOST_REPORTED && !self.missing.contains(&missing) {
            self.missing.push(missing);
        }
    }
}

pub(super) struct Sweep<'a, 'b> {
    roll: &'b mut Roll<'a>,
    holes: &'b Holes,
    scan: Scan<'a>,
    /// The blocks above this height are few, and on the disk.
    recent: u64,
    /// The highest block that nobody has delivered.
    lost_block: Option<u64>,
    ready: Vec<Chunk>,
    /// Of the holes that are larger than a chunk. `None` once a part cannot be had.
    tops: BTreeMap<NodeId, Option<Top>>,
    swept: Swept,
}

/// Why a cover did not become a chunk.
enum Unfit {
    TooManyEffects,
    Lacks(Missing),
    Overtaken,
}

impl<'a, 'b> Sweep<'a, 'b> {
    pub async fn run(roll: &'b mut Roll<'a>, holes: &'b Holes) -> Result<Swept, Stop> {
        let (shared, recent) = (roll.shared, holes.height.saturating_sub(RECENT_BLOCKS));
        let lacking = shared.blocks.highest_lacking(recent + 1..=holes.height).await;
        let scan = Scan::new(shared, roll.new_accounts.clone(), holes.positions.clone());
        let recent = lacking.unwrap_or(recent);
        let (lost_block, ready, tops, swept) = Default::default();
        let mut sweep = Self { roll, holes, scan, recent, lost_block, ready, tops, swept };
        sweep.divide(Position::ROOT, 0).await?;
        sweep.rebuild().await?;
        for (hole, top) in take(&mut sweep.tops) {
            let Some(top) = top else { continue };
            if sweep.roll.store(vec![move |store: &Store| top.store(store, hole)]).await? == [true]
            {
                sweep.swept.has_divided = true;
            } else {
                sweep.note(hole, Rebuilt::Mismatch);
            }
        }
        Ok(sweep.swept)
    }

    /// Goes through the positions that lie so many `levels` below this one.
    async fn divide(&mut self, position: Position, levels: usize) -> Result<(), Stop> {
        let halve = |all: Vec<Position>, _| {
            all.into_iter().flat_map(|it| <[_; 2]>::from(it.children())).collect()
        };
        for batch in (0..levels).fold(vec![position], halve).chunks(WIDTH) {
            self.roll.check_fill()?;
            let mut batch = Vec::from_iter(batch.iter().filter_map(|it| self.holes.narrow(*it)));
            batch.retain(|it| !self.around(*it).is_some_and(|it| self.is_given_up(it)));
            for cover in join_all(batch.into_iter().map(|it| self.gather(it))).await {
                let position = cover.position;
                match cover.levels_to_chunks(self.roll.shared.chunk_leaves) {
                    0 => self.take(cover).await?,
                    // The last step is the widest, so that few covers are fetched only for their size.
                    levels => Box::pin(self.divide(position, (levels - 1) % 6 + 1)).await?,
                }
            }
        }
        Ok(())
    }

    /// Every disk is asked for a newer piece before older blocks are fetched or read.
    async fn gather(&self, position: Position) -> Cover {
        let at_hand = self.scan.read_above(position).map_or(self.recent, |it| it.min(self.recent));
        let (mut cover, good) = (Cover::new(position), at_hand..=self.holes.height);
        let wanted = &self.holes.positions[self.holes.at(position)];
        self.roll.sources.improve(&mut cover, wanted, good).await;
        cover
    }

    async fn take(&mut self, cover: Cover) -> Result<(), Stop> {
        self.reach_back(&cover).await?;
        let (position, effects) = (cover.position, self.effects(&cover).await);
        *self.roll.shared.sweep_at.lock() = position.first_key().0[0];
        let holes = self.holes.at(position).map(|index| self.holes.id(index)).collect();
        match effects {
            Ok(effects) => {
                let new_accounts = self.roll.oldest.map(|_| self.roll.new_accounts.clone());
                self.ready.push(Chunk { cover, effects, holes, new_accounts });
                if self.around(position).is_some() {
                    self.roll.gained += 0.5_f64.powi(position.depth() as i32) / 2.0;
                }
            }
            // The lost blocks may not have touched these holes.
            Err(Unfit::Lacks(blocks @ (Missing::Blocks(_) | Missing::Handovers)))
                if self.around(position).is_none() && self.roll.sink.is_none() =>
            {
                let chunk = Chunk { cover, effects: Vec::new(), holes, new_accounts: None };
                self.roll.store(vec![|store: &Store| chunk.rebuild(store)]).await?;
                self.lacks(blocks);
            }
            Err(Unfit::TooManyEffects) => Box::pin(self.divide(position, 1)).await?,
            Err(Unfit::Overtaken) => return Err(Stop::Overtaken),
            Err(Unfit::Lacks(keys @ Missing::Keys(_))) if self.roll.sink.is_none() => {
                self.lacks(keys);
                Box::pin(self.go_around_gaps(cover)).await?;
            }
            Err(Unfit::Lacks(Missing::Keys(_))) if self.roll.lost.is_some() => {
                Box::pin(self.leave_out_gaps(cover)).await?;
            }
            Err(Unfit::Lacks(missing)) => {
                self.lacks(missing);
                self.tops.extend(self.around(position).map(|hole| (hole, None)));
            }
        }
        let leaves: usize = self.ready.iter().map(|chunk| chunk.cover.leaves()).sum();
        let room = self.roll.shared.syncer.room();
        if self.ready.len() == WIDTH || (leaves * LEAF_BYTES) as u64 >= room.left() {
            self.rebuild().await?;
        }
        if room.is_used_up() { Err(Stop::Overtaken) } else { Ok(()) }
    }

    /// Takes what a `cover` has beside the keys that it lacks. If no block has touched those, their old hash
    /// stands in for them in the top of their hole.
    async fn go_around_gaps(&mut self, cover: Cover) -> Result<(), Stop> {
        let gap = match cover.halves(MOST_LOST_CELLS) {
            Err(gap) => gap,
            Ok(halves) => {
                for half in halves {
                    let is_given_up =
                        self.around(half.position).is_some_and(|it| self.is_given_up(it));
                    if !is_given_up && !self.holes.at(half.position).is_empty() {
                        self.take(half).await?;
                    }
                }
                return Ok(());
            }
        };
        let (position, Some(hole)) = (gap.position, self.around(gap.position)) else {
            return Ok(());
        };
        if let Some((height, hash)) = gap.old_hash()
            && let last = self.holes.height
            && fetch(self.roll.shared, height + 1..=last, &mut self.lost_block).await.is_ok()
            && let Ok(Some(effects)) = self.scan.effects(position, &[height], last, 1).await
            && effects.is_empty()
        {
            // The parts of a top must come in order.
            self.rebuild().await?;
            self.note(hole, Rebuilt::Part(Top::stub(NodeId { position, hash })));
        } else {
            self.tops.insert(hole, None);
        }
        Ok(())
    }

    /// For a salvage: takes what a `cover` has, and notes the rest as lost.
    async fn leave_out_gaps(&mut self, cover: Cover) -> Result<(), Stop> {
        let cover = match cover.halves(usize::MAX) {
            // One reading has a limit, and a disk's error may pass.
            Err(gap) => self.gather(gap.position).await,
            Ok([left, right]) => {
                self.take(left).await?;
                return self.take(right).await;
            }
        };
        if !cover.has_no_copy() {
            return self.take(cover).await;
        }
        self.roll.lost.iter_mut().for_each(|lost| lost.push(cover.position));
        let mut pending = vec![cover.position];
        while let Some((position, oldest)) = pending.pop().zip(self.roll.oldest) {
            let most = self.scan.budget() / WIDTH;
            match self.scan.effects(position, &[oldest], self.holes.height, most).await {
                Ok(Some(effects)) => self.roll.new_accounts.lock().doubt_recipients(effects),
                Ok(None) => pending.extend([position.children().1, position.children().0]),
                Err(missing) => self.lacks(missing),
            }
        }
        Ok(())
    }

    /// With an account fee, starts to ask anew who paid it if `cover` has the oldest piece so far.
    async fn reach_back(&mut self, cover: &Cover) -> Result<(), Error> {
        if self.roll.shared.config.fees.account == 0 {
            return Ok(());
        }
        let wanted = &self.holes.positions[self.holes.at(cover.position)];
        if let Ok(dates) = cover.heights(wanted)
            && self.roll.oldest.is_none_or(|oldest| dates[0] < oldest)
        {
            // The chunks that wait lack the older blocks too, so they must not answer afterwards.
            self.rebuild().await?;
            self.roll.oldest = Some(dates[0]);
            self.roll.new_accounts.lock().forget();
        }
        Ok(())
    }

    /// Gets the effects that the holes in `cover` need.
    async fn effects(&mut self, cover: &Cover) -> Result<Vec<Effect>, Unfit> {
        let (roll, last) = (&mut *self.roll, self.holes.height);
        let wanted = &self.holes.positions[self.holes.at(cover.position)];
        let mut dates = cover.heights(wanted).map_err(|keys| Unfit::Lacks(Missing::Keys(keys)))?;
        let first = dates[0];
        dates.extend(roll.oldest);
        let read = async {
            fetch(roll.shared, first + 1..=last, &mut self.lost_block)
                .await
                .map_err(Missing::Blocks)?;
            roll.announced
                .call_once(|| info!(from = first, to = last, "rolling dated pieces forward"));
            // An effect may become a leaf with its hashes, which takes about four times as much.
            let most = self.scan.budget() / WIDTH / 4;
            self.scan.effects(cover.position, &dates, last, most).await
        };
        let overtaken = roll.overtaken(cover.position, wanted, first.midpoint(last) + 1..=last);
        let effects = tokio::select! {
            biased;
            effects = read => effects.map_err(Unfit::Lacks)?,
            // The next roll would settle for a recent piece again.
            () = overtaken, if first < self.recent => return Err(Unfit::Overtaken),
        };
        effects.ok_or(Unfit::TooManyEffects)
    }

    async fn rebuild(&mut self) -> Result<(), Error> {
        if let Some(sink) = &self.roll.sink {
            let worker = &self.roll.shared.worker;
            for leaves in join_all(self.ready.drain(..).map(|it| worker.run(|| it.leaves()))).await
            {
                let _ = sink.send(leaves).await;
            }
        }
        let jobs = self.ready.drain(..).map(|chunk| move |store: &Store| chunk.rebuild(store));
        for (hole, outcome) in self.roll.store(jobs.collect()).await?.into_iter().flatten() {
            self.note(hole, outcome);
        }
        Ok(())
    }

    fn note(&mut self, hole: NodeId, outcome: Rebuilt) {
        match outcome {
            Rebuilt::Stored { leaves } => {
                self.roll.shared.report.lock().rolled_accounts += leaves as u64;
                self.roll.shared.syncer.room().spend((leaves * LEAF_BYTES) as u64);
            }
            Rebuilt::Mismatch => {
                self.swept.has_mismatch = true;
                self.lacks(Missing::Keys(hole.position));
            }
            Rebuilt::Part(part) => {
                if let Some(top) = self.tops.entry(hole).or_insert_with(|| Some(Top::default())) {
                    top.append(part);
                }
            }
        }
    }

    fn lacks(&mut self, missing: Missing) {
        let undated = self.roll.sources.undated.lock().map(|it| Missing::Blocks(it..=it));
        [missing].into_iter().chain(undated).for_each(|missing| self.swept.lacks(missing));
    }

    /// The hole of which `position` is a part.
    fn around(&self, position: Position) -> Option<NodeId> {
        let first = self.holes.at(position).next().map(|index| self.holes.id(index));
        first.filter(|hole| hole.position < position)
    }

    fn is_given_up(&self, hole: NodeId) -> bool {
        matches!(self.tops.get(&hole), Some(None))
    }
}

/// Brings these blocks to the disk, or says which are lacking. One that was `lost` is not asked for again.
async fn fetch(
    shared: &Shared,
    heights: RangeInclusive<u64>,
    lost: &mut Option<u64>,
) -> Result<(), RangeInclusive<u64>> {
    let Some(lacking) = shared.blocks.lacking(heights).await else { return Ok(()) };
    if !lost.is_some_and(|lost| lacking.contains(&lost)) {
        shared.blocks.fetch(lacking.clone()).await;
    }
    let Some(lacking) = shared.blocks.lacking(lacking).await else { return Ok(()) };
    *lost = Some(*lacking.end());
    Err(lacking)
}
