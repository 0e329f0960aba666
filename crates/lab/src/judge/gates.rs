//! The five gates that a run must pass to have a time to duty. They rule out a fast join that is
//! wrong, downloads too much, does not last, never ends, or slows the chain.

use super::{
    Facts,
    join::{Audited, Join},
    stats::max,
    window::block_rate,
};

const MAX_MB_BEFORE_DUTY: f64 = 100.0;
const MIN_VOTES_ON_TIME: f64 = 0.99;
const MIN_BLOCKS_PER_S: f64 = 0.98;

/// One line for each gate that each join failed. `broken` are the broken promises.
pub fn failed_gates(facts: &Facts, joins: &[Join], broken: &[String]) -> Vec<String> {
    let mut failed = Vec::from_iter((!broken.is_empty()).then(|| "a promise is broken".to_owned()));
    for join in joins.iter().filter(|join| !join.cut_short) {
        let uptime = &join.uptime;
        let together = joins.iter().filter(|other| other.uptime.step == uptime.step);
        let rate = max(together.filter_map(Join::on_duty_at))
            .and_then(|from| block_rate(facts, from, uptime.until.unwrap_or(facts.horizon())));
        // An uptime period that a fault ended leaves it to a later one to finish the fill.
        let must_complete = uptime.fill && uptime.until.is_none();
        let gates = [
            (join.duty_s.is_none(), "never came on duty"),
            (
                join.mb_before_duty.is_some_and(|mb| mb > MAX_MB_BEFORE_DUTY),
                "received over 100 MB before duty",
            ),
            (
                join.votes_on_time_while_incomplete.is_some_and(|share| share < MIN_VOTES_ON_TIME),
                "cast under 99% of its votes on time while incomplete",
            ),
            (
                must_complete && join.audit.is_none_or(|audit| audit == Audited::Failed),
                "did not become complete",
            ),
            (
                rate.is_some_and(|rate| rate < MIN_BLOCKS_PER_S),
                "was on duty on a chain of under 0.98 blocks a second",
            ),
        ];
        let unmet = gates.into_iter().filter(|(fails, _)| *fails);
        failed.extend(
            unmet.map(|(_, why)| format!("node {} (step {}) {why}", uptime.node, uptime.step)),
        );
    }
    failed
}
