//! The report, for people.

use std::fmt::{self, Display, Formatter};

use super::{
    Report,
    cost::Cost,
    join::Join,
    modelled::Work,
    stats::Spread,
    views::Table,
    votes::Votes,
    window::{Drain, Upload, Window},
};

/// Of a herd, only the slowest are shown.
const MAX_JOINS: usize = 5;
/// Of more nodes, only those with the most CPU time are shown.
const MAX_COSTS: usize = 8;
const MAX_FAILURES: usize = 12;

/// A figure to so many decimals, or a dash.
fn show(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".to_owned(), |figure| format!("{figure:.decimals$}"))
}

fn percent(share: Option<f64>) -> String {
    share.map_or("-".to_owned(), |share| format!("{:.2}%", 100.0 * share))
}

fn spread(spread: Option<Spread>) -> String {
    spread
        .map_or("-".to_owned(), |Spread { p50, p99, .. }| format!("p50 {p50:.0}, p99 {p99:.0} ms"))
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (conditions, checked) = (&self.conditions, &self.checked);
        let remarks = [
            (conditions.attached, ", attached"),
            (conditions.planned_starts, ", start times as planned"),
            (conditions.detected_starts, ", start times detected"),
            (!conditions.attached && !conditions.emulated_links, ", loopback"),
            (conditions.emulated_links, ", emulated links"),
            (!conditions.attached && conditions.cores_per_node == 0, ", not pinned"),
        ];
        let remarks: String = remarks.iter().filter(|(so, _)| *so).map(|(_, text)| *text).collect();
        writeln!(
            f,
            "{}: {} validators, {} accounts, {} transfers a second{remarks}, seed {}",
            self.scenario, conditions.validators, conditions.accounts, conditions.rate, self.seed
        )?;
        self.modelled.iter().try_for_each(|modelled| modelled.fmt(f))?;
        if let Some(late) = conditions.emulator_lateness {
            let (p50, p99, max) = (late.p50_ms, late.p99_ms, late.max_ms);
            writeln!(f, "the emulator itself was late by p50 {p50}, p99 {p99}, at most {max} ms")?;
        }

        let mut joins: Vec<&Join> = self.joins.iter().collect();
        if joins.len() > MAX_JOINS {
            let slowness =
                |join: &Join| join.duty_s.unwrap_or(if join.cut_short { 0.0 } else { f64::MAX });
            joins.sort_by(|a, b| slowness(b).total_cmp(&slowness(a)));
            herd(f, &joins)?;
            writeln!(f, "the slowest {MAX_JOINS} of {} joins:", joins.len())?;
        }
        joins.iter().take(MAX_JOINS).try_for_each(|join| join.fmt(f))?;
        for window in self.before_join.iter().chain(&self.during_join).chain(&self.windows) {
            window.fmt(f)?;
            if let Some(modelled) = &self.modelled {
                let views =
                    modelled.views.iter().filter(|it| (window.from..window.until).contains(&it.t));
                Table { views: views.collect(), has_rows: false }.fmt(f)?;
            }
        }
        if let Some(Upload { mean, busiest, worst }) = self.upload {
            writeln!(
                f,
                "upload during the join, over before: mean {mean:.2}, busiest {busiest:.2}, most for one node {worst:.2}"
            )?;
        }

        writeln!(
            f,
            "checked {} blocks, {} transfers, {} answers, {} votes and {} audits",
            checked.blocks, checked.transfers, checked.answers, checked.votes, checked.audits
        )?;
        match (self.time_to_duty_s, self.failed_gates.first()) {
            (Some(seconds), _) => writeln!(f, "time to duty: {seconds:.2} s")?,
            (None, Some(gate)) => writeln!(f, "no time to duty: {gate}")?,
            (None, None) => {}
        }
        self.limits
            .iter()
            .filter(|check| check.holds)
            .try_for_each(|check| writeln!(f, "ok: {check}"))?;
        self.failures.iter().take(MAX_FAILURES).try_for_each(|why| writeln!(f, "FAILED: {why}"))?;
        f.write_str(if self.passed { "passed" } else { "failed" })
    }
}

/// How many of a herd reached each milestone, and when.
fn herd(f: &mut Formatter<'_>, joins: &[&Join]) -> fmt::Result {
    let mut line = |name: &str, figure: fn(&Join) -> Option<f64>| {
        let times = || joins.iter().filter_map(|join| figure(join));
        let Some(Spread { p50, max, .. }) = Spread::of(times()) else { return Ok(()) };
        writeln!(
            f,
            "{name}: {} of {}, p50 {p50:.1} s, last {max:.1} s",
            times().count(),
            joins.len()
        )
    };
    line("first vote", |join| join.first_vote_s)?;
    line("first answer", |join| join.first_answer_s)?;
    line("duty", |join| join.duty_s)?;
    line("complete", |join| join.complete_s)
}

impl Display for Join {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let uptime = &self.uptime;
        let cause = if uptime.blank { "Blank".to_owned() } else { format!("{:?}", uptime.cause) };
        writeln!(
            f,
            "node {}, {} at {:.1} s: first vote {} s, first answer {} s, duty {} s after {} MB{}",
            uptime.node,
            cause.to_lowercase(),
            uptime.from,
            show(self.first_vote_s, 2),
            show(self.first_answer_s, 2),
            show(self.duty_s, 2),
            show(self.mb_before_duty, 1),
            if self.cut_short { " (cut short)" } else { "" },
        )?;
        if uptime.validator {
            writeln!(
                f,
                "    votes: {} of {} on time; {} (full nodes: {})",
                percent(self.votes_on_time),
                self.heights,
                spread(self.vote_delay_ms),
                spread(self.full_nodes_vote_delay_ms),
            )?;
        }
        writeln!(
            f,
            "    probes: {} good; cold {}",
            percent(self.probes_good),
            spread(self.cold_query_ms)
        )?;
        writeln!(
            f,
            "    fill: {:.1} MB at {} MB a second; {} jumps; complete {} s; time left off by up to {}%",
            self.fill_mb,
            show(self.fill_mb_per_s, 1),
            self.jumps,
            show(self.complete_s, 1),
            show(self.time_left_error.map(|share| 100.0 * share), 0)
        )
    }
}

impl Display for Window {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} ({:.0} s): {:.3} blocks and {:.0} transfers a second, largest gap {:.2} s, {}% of queries refused, finality {}",
            self.name,
            self.until - self.from,
            self.blocks_per_s,
            self.transfers_per_s,
            self.largest_gap_s,
            show(self.refused.map(|share| 100.0 * share), 2),
            spread(self.finality_ms),
        )?;
        writeln!(
            f,
            "    most on a node: {} ms of CPU a block, {} MB of heap, {} MB of state, {} MB sent",
            show(self.worst(|cost| cost.cpu_ms_per_block), 0),
            show(self.worst(|cost| cost.peak_heap_mb), 0),
            show(self.worst(|cost| cost.peak_state_mb), 0),
            show(self.worst(|cost| Some(cost.sent_mb)), 0),
        )?;
        let mut costs =
            Vec::from_iter(self.nodes.iter().filter(|it| it.cpu_ms_per_block.is_some()));
        if costs.len() > MAX_COSTS {
            let time = |cost: &Cost| cost.cpu_ms_per_block.unwrap_or(0.0);
            costs.sort_by(|a, b| time(b).total_cmp(&time(a)));
        }
        costs.iter().take(MAX_COSTS).try_for_each(|cost| cost.fmt(f))?;
        if let Some(share) = self.blocks_filled {
            writeln!(f, "    blocks that left a backlog were {} full", percent(Some(share)))?;
        }
        if let Some(Drain { backlog, seconds, transfers_per_s }) = self.drain {
            let end = seconds.map_or("not gone".to_owned(), |it| format!("gone after {it:.1} s"));
            writeln!(f, "    a backlog of {backlog}: {transfers_per_s:.0} a second, {end}")?;
        }
        if let Some(Work { done_cores, charged_cores, host_added }) = self.work {
            writeln!(
                f,
                "    {} copies forwarded a transfer; {done_cores:.1} cores of real work and {charged_cores:.1} of \
                 hollow, to which the host added {}",
                show(self.copies, 2),
                percent(Some(host_added))
            )?;
        }
        self.votes.iter().try_for_each(|votes| votes.fmt(f))
    }
}

impl Display for Cost {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let filler = self.filler_us_per_transfer.map(|us| format!(" without the filler's {us:.1}"));
        writeln!(
            f,
            "    node {} ({}), a transfer: {} µs of CPU{}, {} bytes read from the disk, {} merged, {} from partners",
            self.node,
            self.processor.name(),
            show(self.cpu_us_per_transfer, 1),
            filler.unwrap_or_default(),
            show(self.read_bytes_per_transfer, 0),
            show(self.merged_bytes_per_transfer, 0),
            show(self.shared_bytes_per_transfer, 0),
        )
    }
}

impl Display for Votes {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let stages = self.stages_ms.iter();
        let stages: Vec<_> =
            stages.map(|(stage, ms)| format!("{stage} {:.0}/{:.0}", ms.p50, ms.p99)).collect();
        let (group, cast, delay) = (self.group, self.cast, spread(Some(self.delay_ms)));
        writeln!(f, "    {cast} votes of {group}: {delay}; stages p50/p99: {}", stages.join(", "))?;
        for (cause, late) in &self.late {
            let Some(worst) = late.iter().max_by_key(|vote| vote.delay_ms) else { continue };
            writeln!(
                f,
                "        {} late for {cause}, at worst {} ms (node {}, block {} of {} transfers: {})",
                late.len(),
                worst.delay_ms,
                worst.node,
                worst.height,
                worst.transfers,
                worst.stages_ms
            )?;
        }
        Ok(())
    }
}
