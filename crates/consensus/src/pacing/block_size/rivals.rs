//! The other rules for a block's size, as the model runs them.

mod best_of_four;
mod holding;
mod wish;

use std::time::Duration;

use self::{
    holding::{Ending, Holding},
    wish::Wish,
};
use super::model::{Lie, Machine, Rule, TIMING, View, quorum_of};
use crate::pacing::capacity::{self, Capacity, NO_LIMIT};

pub struct LimitAlone;

impl Rule for LimitAlone {
    fn limit(&self, _: &[Machine], _: usize, _: f64) -> usize {
        usize::MAX
    }

    fn learn(&mut self, _: &[Machine], _: &View) {}
}

pub struct BestOfFour(best_of_four::BlockSize, u64);

impl BestOfFour {
    pub fn new() -> Self {
        Self(best_of_four::BlockSize::new(TIMING), 0)
    }
}

impl Rule for BestOfFour {
    fn limit(&self, _: &[Machine], _: usize, _: f64) -> usize {
        self.0.limit()
    }

    fn learn(&mut self, _: &[Machine], view: &View) {
        self.1 += 1;
        self.0.record(self.1, view.transfers, view.took);
    }
}

/// The last release's rule.
pub struct Held(BestOfFour, Holding, Vec<Wish>);

impl Held {
    pub fn new() -> Self {
        Self(BestOfFour::new(), Holding::default(), Vec::new())
    }

    fn wished(&self, chain: &[Machine]) -> usize {
        let wish = |(it, wish): (&Machine, &Wish)| {
            if it.lie.is_some() { Some(0) } else { wish.size(it.is_joiner) }
        };
        self.1.limit(
            chain
                .iter()
                .zip(&self.2)
                .filter(|it| !it.0.is_down)
                .filter_map(wish)
                .min()
                .unwrap_or(1 << 30),
        )
    }
}

impl Rule for Held {
    fn limit(&self, chain: &[Machine], leader: usize, spacing: f64) -> usize {
        self.0.limit(chain, leader, spacing).min(self.wished(chain))
    }

    fn learn(&mut self, chain: &[Machine], view: &View) {
        self.0.learn(chain, view);
        if view.took.is_some() {
            let ending = Ending::of(view.transfers, view.is_cut_short, self.wished(chain));
            self.1.record(view.transfers, ending, (chain.len() - 1) / 3);
            self.2.resize_with(chain.len(), || Wish::new(TIMING));
            for (wish, (_, vote)) in self.2.iter_mut().zip(&view.work) {
                wish.record(Some(view.transfers), Some(Duration::from_secs_f64(*vote)));
            }
        }
    }
}

/// The (n - f)th fastest report. From the fourth failed view in a row each halves the size, and each good one adds a tenth.
pub struct Reports {
    each: Vec<Capacity>,
    failed: usize,
    halved: f64,
}

impl Reports {
    pub fn new() -> Self {
        Self { each: Vec::new(), failed: 0, halved: 1e9 }
    }
}

impl Rule for Reports {
    fn limit(&self, chain: &[Machine], _: usize, spacing: f64) -> usize {
        let report = |(it, own): (&Machine, &Capacity)| match it.lie {
            Some(Lie::Boasts | Lie::Idles) => NO_LIMIT,
            Some(_) => 0,
            None if it.is_old => NO_LIMIT,
            None => own.report(),
        };
        let reports = chain.iter().zip(&self.each).filter(|it| !it.0.is_down).map(report);
        let spacing = Duration::from_secs_f64(spacing);
        capacity::of_quorum(reports.collect(), quorum_of(chain.len()), spacing)
            .min(self.halved as usize)
    }

    fn learn(&mut self, chain: &[Machine], view: &View) {
        self.each.resize_with(chain.len(), || Capacity::new(TIMING));
        for (own, (busy, _)) in self.each.iter_mut().zip(&view.work) {
            own.record(view.transfers, Duration::from_secs_f64(*busy));
        }
        self.failed = if view.took.is_some() { 0 } else { self.failed + 1 };
        self.halved = match self.failed {
            0 => self.halved * 1.1,
            1..4 => self.halved,
            _ => (self.halved.min(view.transfers as f64) / 2.0).max(250.0),
        };
    }
}

/// The lesser of two rules.
pub struct Both<A, B>(pub A, pub B);

impl<A: Rule, B: Rule> Rule for Both<A, B> {
    fn limit(&self, chain: &[Machine], leader: usize, spacing: f64) -> usize {
        self.0.limit(chain, leader, spacing).min(self.1.limit(chain, leader, spacing))
    }

    fn learn(&mut self, chain: &[Machine], view: &View) {
        self.0.learn(chain, view);
        self.1.learn(chain, view);
    }
}
