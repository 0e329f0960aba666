//! Reads blocks for their effects on one range of keys at a time, within a budget of memory.
//!
//! Chunks are asked for in key order. The range is halved whenever its effects outgrow the budget, and the
//! first chunk beyond it starts a new reading. Blocks are read only as far back as some chunk needs.
//!
//! Far from the height of any piece, each account's effects are summed, so that a day of blocks takes
//! an entry for each account and not two for each transfer.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use kestrel_ledger::{Body, block_key};
use kestrel_trie::{Key, Position};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::fees::NewAccounts;
use super::sum::{Effect, net, sort};
use crate::params::WIDTH;
use crate::report::Missing;
use crate::shared::Shared;

pub(crate) struct Scan<'a> {
    shared: &'a Shared,
    new_accounts: Arc<Mutex<NewAccounts>>,
    /// In order. Effects on other keys are dropped.
    wanted: Arc<[Position]>,
    range: Position,
    layers: Vec<Layer>,
    /// The heights whose effects are not summed.
    near_pieces: RangeSet<u64>,
}

/// The sorted effects of some blocks.
struct Layer {
    heights: Range<u64>,
    is_summed: bool,
    effects: Vec<Effect>,
}

impl<'a> Scan<'a> {
    pub fn new(
        shared: &'a Shared,
        new_accounts: Arc<Mutex<NewAccounts>>,
        wanted: Arc<[Position]>,
    ) -> Self {
        let (layers, near_pieces) = Default::default();
        Self { shared, new_accounts, wanted, range: Position::ROOT, layers, near_pieces }
    }

    /// The effects below `position` of the blocks above the lowest of `dates` and up to `last`, in no
    /// order. None is a sum across any of `dates`. `None` if there are over `most`, or too many to hold.
    pub async fn effects(
        &mut self,
        position: Position,
        dates: &[u64],
        last: u64,
        most: usize,
    ) -> Result<Option<Vec<Effect>>, Missing> {
        let (key, first) = (position.first_key(), dates.iter().min().unwrap_or(&last) + 1);
        let (heights, spread) = (first..last + 1, self.shared.config.piece_spread());
        if heights.is_empty() {
            return Ok(Some(Vec::new()));
        }
        if !self.range.covers(&key) {
            // As much as leaves out the last range, and at most twice as much as that.
            let above = (self.range.depth() - 1..).map(|depth| Position::of(&key, depth));
            self.range = { above }.find(|it| !it.contains(&self.range)).expect("they part");
            self.layers.clear();
        }
        self.near_pieces.extend(dates.iter().map(|it| it.saturating_sub(spread)..it + spread + 1));
        let divides =
            |heights: &Range<u64>, at: &u64| (heights.start..heights.end - 1).contains(at);
        self.layers.retain(|layer| {
            !(layer.is_summed && dates.iter().chain([&last]).any(|at| divides(&layer.heights, at)))
        });
        while let Some(gap) = self.first_unread(&heights) {
            let far = self.near_pieces.gaps(&gap).next();
            let (is_summed, heights) = (far.is_some(), far.unwrap_or(gap));
            self.read(Layer { heights, is_summed, effects: Vec::new() }, key).await?;
        }

        let all = self.layers.iter().flat_map(|layer| position.select(&layer.effects));
        let all = all.filter(|effect| heights.contains(&effect.first.height));
        let is_one_key = || all.clone().zip(all.clone().skip(1)).all(|(a, b)| a.key == b.key);
        let fits = all.clone().nth(most).is_none() || is_one_key();
        Ok((self.range.contains(&position) && fits).then(|| all.copied().collect()))
    }

    /// The height above which blocks have been read for `position`.
    pub fn read_above(&self, position: Position) -> Option<u64> {
        let lowest = self.layers.iter().map(|layer| layer.heights.start - 1).min();
        lowest.filter(|_| self.range.contains(&position))
    }

    /// How many effects fit in memory.
    pub fn budget(&self) -> usize {
        self.shared.config.memory_bytes / size_of::<Effect>()
    }

    fn first_unread(&self, heights: &Range<u64>) -> Option<Range<u64>> {
        RangeSet::from_iter(self.layers.iter().map(|it| it.heights.clone())).gaps(heights).next()
    }

    /// Fills and adds a `layer`. If the range must shrink, it keeps `key`.
    async fn read(&mut self, mut layer: Layer, key: Key) -> Result<(), Missing> {
        for first in layer.heights.clone().step_by(WIDTH) {
            let batch = (first..layer.heights.end).take(WIDTH);
            for effects in join_all(batch.map(|height| self.of_block(height))).await {
                layer.effects.extend(effects?);
            }
            if self.held() + layer.effects.len() > self.budget() {
                if layer.is_summed {
                    self.tidy(&mut layer).await;
                }
                self.shrink(&mut layer, key);
            }
        }
        self.tidy(&mut layer).await;
        layer.effects.shrink_to_fit();
        self.layers.push(layer);
        Ok(())
    }

    async fn of_block(&self, height: u64) -> Result<Vec<Effect>, Missing> {
        let blocks = &self.shared.blocks;
        let block = blocks.block(height).await.ok_or(Missing::Blocks(height..=height))?;
        let (fees, made) = (self.shared.config.fees, self.new_accounts.lock().in_block(height));
        // Without a trailer, the protocols differ only in who pays the account fee.
        let is_plain = block.records().last().is_some_and(|it| !it.is_note());
        if is_plain
            && fees.account > 0
            && blocks.rules(height).ok_or(Missing::Handovers)?.spares_empty()
        {
            let until = &mut self.new_accounts.lock().spares_empty_until;
            *until = height.max(*until);
        }
        let (range, wanted, chain) = (self.range, self.wanted.clone(), self.shared.config.chain_id);
        let is_wanted = move |key: &Key| {
            let before = || wanted[..wanted.partition_point(|it| it.first_key() <= *key)].last();
            range.covers(key) && before().is_some_and(|position| position.covers(key))
        };
        let scan = move || {
            if let Some(body) = Body::of_final(block.records(), chain, height, fees) {
                let leaf = is_wanted(&block_key(&chain, height)).then(|| body.leaf()).flatten();
                let effects = body.effects().filter(|it| is_wanted(&it.key));
                let effects = effects.map(|it| Effect::certain(it, height));
                return effects.chain(leaf.map(|it| Effect::setting(it, height))).collect();
            }
            let effects = block.payments().flat_map(|(index, transfer)| {
                Effect::of(transfer, fees, made.get(index), height, index)
            });
            effects.filter(|it| is_wanted(&it.key)).collect()
        };
        Ok(self.shared.worker.run(scan).await)
    }

    async fn tidy(&self, layer: &mut Layer) {
        let (mut effects, is_summed) = (take(&mut layer.effects), layer.is_summed);
        let tidy = move || {
            sort(&mut effects);
            if is_summed {
                net(&mut effects);
            }
            effects
        };
        layer.effects = self.shared.worker.run(tidy).await;
    }

    /// Halves the range until a quarter of the budget is free.
    fn shrink(&mut self, open: &mut Layer, key: Key) {
        while self.held() + open.effects.len() > self.budget() / 4 * 3
            && self.range.depth() < Position::MAX_DEPTH
        {
            self.range = Position::of(&key, self.range.depth() + 1);
            for layer in self.layers.iter_mut().chain([&mut *open]) {
                layer.effects.retain(|effect| self.range.covers(&effect.key));
                layer.effects.shrink_to_fit();
            }
        }
    }

    fn held(&self) -> usize {
        self.layers.iter().map(|layer| layer.effects.len()).sum()
    }
}
