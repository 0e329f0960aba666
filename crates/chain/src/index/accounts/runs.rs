//! The runs of an index, and which of them to join next. No I/O.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use rangemap::RangeInclusiveSet;

use super::run::Run;

/// Consecutive blocks in memory become a file at this number or size. A restart indexes them again.
const FILE_BLOCKS: u64 = 64;
const FILE_BYTES: u64 = 24 << 20;
/// Files are joined once none of them is over such a part of all. So each entry is written about eight times.
const GROWTH: u64 = 4;
/// No join makes a larger file. One bad page costs a whole file, which at this size takes minutes to make again.
const MAX_BYTES: u64 = 16 << 30;

/// By their first heights. No two overlap.
#[derive(Clone, Default)]
pub(super) struct Runs(BTreeMap<u64, Arc<Run>>);

impl Runs {
    pub fn at(&self, height: u64) -> Option<&Arc<Run>> {
        self.0
            .range(..=height)
            .next_back()
            .map(|it| it.1)
            .filter(|it| it.heights().contains(&height))
    }

    pub fn covered(&self) -> RangeInclusiveSet<u64> {
        self.0.values().map(|it| it.heights()).collect()
    }

    pub fn holds(&self, run: &Arc<Run>) -> bool {
        self.at(*run.heights().start()).is_some_and(|it| Arc::ptr_eq(it, run))
    }

    /// False if it overlaps another, and is left out.
    pub fn add(&mut self, run: Arc<Run>) -> bool {
        let (first, last) = run.heights().into_inner();
        let is_free =
            self.0.range(..=last).next_back().is_none_or(|it| *it.1.heights().end() < first);
        is_free && self.0.insert(first, run).is_none()
    }

    pub fn remove(&mut self, run: &Arc<Run>) -> bool {
        self.holds(run) && self.0.remove(run.heights().start()).is_some()
    }

    /// Those that have nothing at `height` or above.
    pub fn below(&self, height: u64) -> Vec<Arc<Run>> {
        self.0.values().take_while(|it| *it.heights().end() < height).cloned().collect()
    }

    /// Those in files, or those in memory, in lists of consecutive heights.
    fn stretches(&self, are_files: bool) -> Vec<Vec<Arc<Run>>> {
        let runs =
            Vec::from_iter(self.0.values().filter(|it| it.name.is_some() == are_files).cloned());
        runs.chunk_by(|one, next| one.heights().end() + 1 == *next.heights().start())
            .map(Vec::from)
            .collect()
    }

    /// Those in memory that should become a file now.
    pub fn to_write(&self) -> Option<Vec<Arc<Run>>> {
        let stretches = self.stretches(false);
        let size = |runs: &[Arc<Run>]| {
            let bytes: u64 = runs.iter().map(|it| it.bytes()).sum();
            (runs.len() as f64 / FILE_BLOCKS as f64).max(bytes as f64 / FILE_BYTES as f64)
        };
        // It can grow no more, and would keep its neighbours from being joined.
        let is_enclosed = |runs: &[Arc<Run>]| {
            let (first, last) = span(runs).into_inner();
            (first == 1 || self.at(first - 1).is_some()) && self.at(last + 1).is_some()
        };
        if let Some(due) = stretches.iter().find(|it| size(it) >= 1.0 || is_enclosed(it)) {
            return Some(due.clone());
        }
        let is_crowded = stretches.iter().map(|it| size(it)).sum::<f64>() >= 3.0;
        stretches.into_iter().max_by(|a, b| size(a).total_cmp(&size(b))).filter(|_| is_crowded)
    }

    /// The smallest list of files that should become one, of at most `max_blocks`.
    pub fn to_join(&self, max_blocks: u64) -> Option<Vec<Arc<Run>>> {
        let shortest_from = |runs: &[Arc<Run>]| {
            let (mut bytes, mut largest) = (0, 0);
            for (at, run) in runs.iter().enumerate() {
                (bytes, largest) = (bytes + run.bytes(), run.bytes().max(largest));
                let (first, last) = span(&runs[..=at]).into_inner();
                (bytes <= MAX_BYTES && last - first < max_blocks).then_some(())?;
                if bytes >= GROWTH * largest {
                    return Some((bytes, runs[..=at].to_vec()));
                }
            }
            None
        };
        let stretches = self.stretches(true);
        let lists =
            stretches.iter().flat_map(|it| (0..it.len()).filter_map(|at| shortest_from(&it[at..])));
        lists.min_by_key(|it| it.0).map(|it| it.1)
    }
}

fn span(runs: &[Arc<Run>]) -> RangeInclusive<u64> {
    *runs[0].heights().start()..=*runs[runs.len() - 1].heights().end()
}
