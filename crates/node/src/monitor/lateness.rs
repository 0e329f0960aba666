//! Why a validator misses its votes.
//!
//! Blocks are not made smaller for a validator that the quorum can do without, so its operator must be told
//! whether its link or its cores fall short.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_client::{Event, HostWarning, Stage, Stages, Step};

use crate::params::VOTE_DEADLINE;

/// It is late if it has missed most of so many proposals of others, which is more than faulty leaders often cause.
const PROPOSALS: usize = 7;
const MISSED: usize = 4;
/// Or so many in a row. A missed one is known only after two seconds, and a short backlog is soon over.
const IN_A_ROW: usize = 3;
/// A process that uses this share of its cores is waiting for those, also while it seems to wait for its peers.
const BUSY: f64 = 0.75;
/// A proposal says nothing of the present after so long.
const LASTS: Duration = Duration::from_secs(30);

/// The latest proposals, newest first.
#[derive(Default)]
pub struct Lateness(VecDeque<Outcome>);

struct Outcome {
    at: Instant,
    /// [`used_or_lost`] by then.
    used: Duration,
    /// Where the time went, if it was too long.
    missed: Option<Stages>,
}

/// A clock that keeps real time while the process uses all that it gets of its cores.
pub fn used_or_lost() -> Duration {
    let statistics = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    kestrel_work::cpu_time_a_core() + stolen_a_core(&statistics).unwrap_or_default()
}

/// The time that a virtual machine's host has kept from its average core.
fn stolen_a_core(statistics: &str) -> Option<Duration> {
    let mut lines = statistics.lines().take_while(|line| line.starts_with("cpu"));
    let hundredths: u64 = lines.next()?.split_whitespace().nth(8)?.parse().ok()?;
    Duration::from_millis(10 * hundredths).checked_div(lines.count() as u32)
}

impl Lateness {
    pub fn observe(&mut self, event: &Event, at: Instant, used: impl FnOnce() -> Duration) {
        // A leader's vote for its own block has no stages.
        if let Event::Vote { step: Step::Notarize, stages_ms, .. }
        | Event::Abstain { stages_ms, .. } = event
            && !stages_ms.is_empty()
        {
            let is_late = Duration::from_millis(stages_ms.total_ms()) > VOTE_DEADLINE;
            self.0.truncate(PROPOSALS - 1);
            self.0.push_front(Outcome {
                at,
                used: used(),
                missed: is_late.then(|| stages_ms.clone()),
            });
        }
    }

    pub fn warning(&self, now: Instant) -> Option<HostWarning> {
        let recent = Vec::from_iter(self.0.iter().take_while(|it| now < it.at + LASTS));
        let missed = Vec::from_iter(recent.iter().filter_map(|it| it.missed.as_ref()));
        let ms = |stages: &[Stage]| -> u64 {
            missed.iter().flat_map(|it| stages.iter().filter_map(|stage| it.0.get(stage))).sum()
        };
        // A wait for the parent has the parent's cause. A slow disk has its own warnings, and a fence is no fault.
        let link = ms(&[Stage::Pieces, Stage::Witness, Stage::Hints]);
        let cores = ms(&[Stage::Gathering, Stage::Hashing, Stage::Signatures]);
        let other = ms(&[Stage::Reads, Stage::Disk, Stage::Signing]);
        let in_a_row = recent.iter().take_while(|it| it.missed.is_some()).count();
        if (missed.len() < MISSED && in_a_row < IN_A_ROW) || other >= link.max(cores) {
            return None;
        }
        let (last, first) = (recent.first()?, recent.last()?);
        let is_busy = last.used.saturating_sub(first.used) > (last.at - first.at).mul_f64(BUSY);
        let (code, cause, remedy) = if is_busy || cores > link {
            ("slow_cores", "its cores do not execute the blocks", "more cores")
        } else {
            ("slow_link", "its link does not bring the blocks and their paths", "more bandwidth")
        };
        let message = format!(
            "the node misses its votes, since {cause} in time: give it {remedy}, lower the chain's \
             limit on blocks, or wait for the load to fall"
        );
        Some(HostWarning { code: code.into(), message })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After proposals a second apart, in which its cores were busy for so many milliseconds.
    fn code_after(proposals: &[&[(Stage, u64)]], busy_ms: u64) -> Option<String> {
        let (start, mut lateness) = (Instant::now(), Lateness::default());
        for (second, stages) in (0..).zip(proposals) {
            let stages_ms = Stages(stages.iter().copied().collect());
            let event = Event::Abstain { epoch: 0, view: second, reason: String::new(), stages_ms };
            let used = || Duration::from_millis(second * busy_ms);
            lateness.observe(&event, start + Duration::from_secs(second), used);
        }
        assert_eq!(lateness.warning(start + 2 * LASTS), None);
        lateness.warning(start + LASTS / 2).map(|it| it.code)
    }

    const THIN: &[(Stage, u64)] =
        &[(Stage::Pieces, 600), (Stage::Parent, 1300), (Stage::Signatures, 90)];
    const PROMPT: &[(Stage, u64)] = &[(Stage::Witness, 100)];

    #[test]
    fn a_node_that_waits_for_its_peers_names_its_link_unless_its_cores_are_full() {
        assert_eq!(code_after(&[THIN; 3], 400).as_deref(), Some("slow_link"));
        assert_eq!(code_after(&[THIN; 4], 950).as_deref(), Some("slow_cores"));
        let starved = [(Stage::Hashing, 900), (Stage::Witness, 300)];
        assert_eq!(code_after(&[&starved[..]; 4], 200).as_deref(), Some("slow_cores"));
    }

    #[test]
    fn the_time_that_a_host_takes_is_shared_among_the_cores() {
        let statistics = "cpu  9 0 9 9 9 0 9 300 0 0\ncpu0 1\ncpu1 1\nintr 5\n";
        assert_eq!(stolen_a_core(statistics), Some(Duration::from_millis(1500)));
    }

    #[test]
    fn late_leaders_a_fence_and_a_backlog_that_has_ended_raise_no_warning() {
        assert_eq!(code_after(&[THIN, PROMPT, PROMPT].repeat(4), 400), None);
        let fenced = [(Stage::Signing, 1900), (Stage::Witness, 100)];
        assert_eq!(code_after(&[&fenced[..]; 7], 400), None);
        assert_eq!(code_after(&[[THIN; 4], [PROMPT; 4]].concat(), 400), None);
    }
}
