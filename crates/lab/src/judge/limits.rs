//! Holds a run's figures against the scenario's limits.

use std::{fmt, slice};

use serde::Serialize;

use super::{
    additions::Addition,
    cost::Cost,
    join::Join,
    window::{Slowdown, Upload, Window},
};
use crate::scenario::Limits;

/// One limit, and how the run did against it.
#[derive(Debug, Serialize)]
pub struct Check {
    pub name: String,
    pub bound: Bound,
    pub limit: f64,
    /// `None` if the figure is missing for anyone who should have it.
    pub worst: Option<f64>,
    pub holds: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    AtMost,
    AtLeast,
}

/// All that a limit can be set on.
pub struct Measured<'a> {
    pub joins: &'a [Join],
    pub additions: &'a [Addition],
    pub windows: &'a [Window],
    pub during_join: Option<&'a Window>,
    pub slowdown: Option<&'a Slowdown>,
    pub upload: Option<&'a Upload>,
}

/// One for each join, window or addition that a limit applies to.
type Figures = Vec<Option<f64>>;

/// One check for each limit that is set.
pub fn check(limits: &Limits, measured: &Measured) -> Vec<Check> {
    use Bound::{AtLeast, AtMost};

    let joins = || measured.joins.iter().filter(|join| !join.cut_short);
    let each = |figure: fn(&Join) -> Option<f64>| joins().map(figure).collect::<Figures>();
    let any = |figure: fn(&Join) -> Option<f64>| {
        measured.joins.iter().filter_map(figure).map(Some).collect::<Figures>()
    };
    let windows =
        |figure: fn(&Window) -> Option<f64>| measured.windows.iter().map(figure).collect();
    let each_node = |figure: fn(&Cost) -> Option<f64>| {
        measured.windows.iter().flat_map(|window| &window.nodes).map(figure).collect()
    };
    let voters = |figure: fn(&Join) -> Option<f64>| {
        joins().filter(|join| join.uptime.validator).map(figure).collect()
    };
    let fill_rates = joins()
        .filter(|join| join.uptime.fill && !(join.was_complete && join.complete_s.is_some()))
        .map(|join| join.fill_mb_per_s);
    let fillers = joins()
        .filter(|join| {
            join.uptime.fill && (join.uptime.until.is_none() || join.complete_s.is_some())
        })
        .map(|join| join.complete_s);
    let blank = || measured.joins.iter().filter(|join| join.uptime.blank);
    let after_drain = |window: &Window| {
        let drained = window.drain.and_then(|it| Some(window.from + it.seconds?));
        blank().map(move |join| Some((join.uptime.from + join.duty_s? - drained?).max(0.0)))
    };
    let returns = measured.joins.iter().filter(|join| !join.uptime.blank);
    let slowdown = measured.slowdown.map(|by| by.block_rate.max(by.finality_p99));
    let busiest = measured.during_join.and_then(|window| window.busiest_server);
    let added =
        |figure: fn(&Addition) -> Option<f64>| measured.additions.iter().map(figure).collect();

    macro_rules! checks {
        ($($name:ident $bound:ident $figures:expr;)+) => {
            [$(limits.$name.map(|limit| Check::new(stringify!($name).into(), $bound, limit, $figures))),+]
        };
    }
    let checks = checks! {
        duty_s AtMost each(|join| join.duty_s);
        duty_with_quorum_s AtMost any(|join| join.duty_with_quorum_s);
        duty_after_drain_s AtMost measured.windows.iter().flat_map(after_drain).collect();
        slow_link_s AtMost blank().map(|join| join.slow_link_s).collect();
        complete_s AtMost fillers.collect();
        complete_over_blank AtMost returns.map(|join| join.complete_over_blank).collect();
        fill_mb_per_s AtLeast fill_rates.collect();
        votes_on_time AtLeast voters(|join| join.votes_on_time);
        vote_p99_ms AtMost voters(|join| Some(join.vote_delay_ms?.p99));
        vote_p50_over_full_ms AtMost voters(|join| join.vote_lag_ms(|spread| spread.p50));
        vote_p99_over_full_ms AtMost voters(|join| join.vote_lag_ms(|spread| spread.p99));
        probes_good AtLeast each(|join| join.probes_good);
        cold_queries_good AtLeast each(|join| join.cold_queries_good);
        jumps AtMost each(|join| Some(join.jumps as f64));
        cold_query_p99_ms AtMost any(|join| Some(join.cold_query_ms?.p99));
        fetched_twice AtMost any(|join| join.fetched_twice);
        refill AtMost any(|join| join.refill);
        time_left_error AtMost any(|join| join.time_left_error);
        fill_pause_s AtMost any(|join| join.fill_pause_s);
        next_block_s AtMost each(|join| join.next_block_s);
        first_vote_s AtMost added(|added| added.first_vote_s);
        blocks_before_vote AtMost added(|added| added.blocks_before_vote);
        blocks_per_s AtLeast windows(|window| Some(window.blocks_per_s));
        largest_gap_s AtMost windows(|window| Some(window.largest_gap_s));
        finality_p50_ms AtMost windows(|window| Some(window.finality_ms?.p50));
        finality_p99_ms AtMost windows(|window| Some(window.finality_ms?.p99));
        finality_max_ms AtMost windows(|window| Some(window.finality_ms?.max));
        overtaken_ms AtMost windows(|window| Some(window.overtaken_ms?.max));
        untouched_votes_on_time AtLeast windows(|window| window.untouched_votes_on_time);
        untouched_answers_good AtLeast windows(|window| window.untouched_answers_good);
        finalized AtLeast windows(|window| window.finalized);
        drain_s AtMost windows(|window| window.drain?.seconds);
        drain_per_s AtLeast windows(|window| Some(window.drain?.transfers_per_s));
        blocks_filled AtLeast windows(|window| window.blocks_filled);
        copies AtMost windows(|window| window.copies);
        host_added AtMost windows(|window| Some(window.work?.host_added));
        refused AtMost windows(|window| window.refused);
        cpu_ms_per_block AtMost windows(|window| window.worst(|cost| cost.cpu_ms_per_block));
        cpu_us_per_transfer AtMost each_node(|cost| cost.cpu_us_per_transfer);
        shared_bytes_per_transfer AtLeast each_node(|cost| cost.shared_bytes_per_transfer);
        read_bytes_per_transfer AtLeast each_node(|cost| cost.read_bytes_per_transfer);
        merged_bytes_per_transfer AtLeast each_node(|cost| cost.merged_bytes_per_transfer);
        heap_mb AtMost windows(|window| window.worst(|cost| cost.peak_heap_mb));
        state_growth AtMost windows(|window| window.worst(|cost| cost.state_growth));
        slowdown AtMost vec![slowdown];
        busiest_server AtMost vec![busiest];
        upload AtMost vec![measured.upload.map(|it| it.mean.max(it.busiest))];
    };
    let during = limits.during.iter().flat_map(|(name, limits)| {
        let window = measured.windows.iter().find(|window| window.name == *name);
        let checks =
            check(limits, &Measured { windows: window.map_or(&[], slice::from_ref), ..*measured });
        checks.into_iter().map(move |it| Check { name: format!("{} during {name}", it.name), ..it })
    });
    checks.into_iter().flatten().chain(during).collect()
}

impl Check {
    fn new(name: String, bound: Bound, limit: f64, figures: Figures) -> Self {
        let worse = if bound == Bound::AtMost { f64::max } else { f64::min };
        let figures: Option<Vec<f64>> = figures.into_iter().collect();
        let worst = figures.and_then(|figures| figures.into_iter().reduce(worse));
        let holds = worst.is_some_and(|worst| worse(worst, limit) == limit);
        Self { name, bound, limit, worst, holds }
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, limit, .. } = self;
        let bound = if self.bound == Bound::AtMost { "at most" } else { "at least" };
        match self.worst {
            Some(worst) => write!(f, "{name} is {worst:.3}, and must be {bound} {limit}"),
            None => write!(f, "{name} has no figure, and must be {bound} {limit}"),
        }
    }
}
