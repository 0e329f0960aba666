//! How far a vote goes in a large set while no certificate comes. No I/O.
//!
//! A voter cannot tell bad collectors from a slow quorum, and only the first is helped by more messages. So each step has
//! three times as many collectors as the last, and waits twice as long. Thirty are hardly ever all faulty, and the last step has everyone.

use std::{collections::BTreeSet, time::Duration};

use commonware_consensus::types::Round;

use crate::{
    event::Step,
    params::{REPEATS_TO_ALL, Timing},
    roster::Roster,
    transport::routes::{Job, Routes},
};

/// A number of collectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reach(usize);

impl Reach {
    pub const FIRST: Self = Self(3);
    const SECOND: Self = Self(10);
    const THIRD: Self = Self(30);

    /// The steps after the first in a set of so many, each with the wait before it.
    pub fn steps(timing: Timing, members: usize) -> impl Iterator<Item = (Duration, Self)> {
        let later = std::iter::successors(Some((timing.retry() * 3 / 2, Self::THIRD)), move |it| {
            let (wait, Self(count)) = *it;
            (count < members).then_some((2 * wait, Self(3 * count)))
        });
        [(timing.retry(), Self::SECOND)].into_iter().chain(later)
    }

    /// Of a `nullify` that has been sent so often before. `None` is everyone, whom a halted chain must hear from.
    pub fn of_repeat(repeats: u32, members: usize) -> Option<Self> {
        match repeats {
            0 => Some(Self::FIRST),
            2 if Self::THIRD.0 < members => Some(Self::THIRD),
            _ => (repeats % REPEATS_TO_ALL != 2).then_some(Self::SECOND),
        }
    }

    /// To how many peers this node passes a new certificate, if it collects. The first ten tell everyone. The next twenty each tell
    /// a fifth, which misses hardly anyone, and any further ones only gossip.
    pub fn audience(
        self,
        routes: &Routes,
        roster: &Roster,
        round: Round,
        step: Step,
    ) -> Option<usize> {
        let is_in = |most| {
            let drawn = self.min(most).draw(routes, roster, round, step);
            roster.me().is_some_and(|me| drawn.contains(&me))
        };
        let stands_in =
            || (self > Self::SECOND && is_in(Self::THIRD)).then(|| roster.set.len() / 5);
        is_in(Self::SECOND).then_some(usize::MAX).or_else(stands_in)
    }

    /// Their indices. After the first ten, the new and the slow count like any other: all others may be
    /// faulty, and voters may disagree on who is which.
    pub fn draw(
        self,
        routes: &Routes,
        roster: &Roster,
        round: Round,
        step: Step,
    ) -> BTreeSet<usize> {
        let preferred = routes.draw(roster, round, Job::Collect(step)).into_iter();
        let mut chosen = BTreeSet::from_iter(preferred.take(self.min(Self::SECOND).0));
        if self > Self::SECOND {
            chosen.extend(routes.plain_draw(roster, round, Job::Collect(step)).iter().take(self.0));
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use kestrel_ledger::{engine::round, testing::Committee};
    use kestrel_trie::Hash;
    use tokio::sync::watch;

    use super::*;

    const TIMING: Timing = Timing { block: Duration::from_secs(1) };

    /// The steps that a vote has taken after so many milliseconds without a certificate.
    fn steps_within(millis: u64, members: usize) -> Vec<Reach> {
        let mut waited = Duration::ZERO;
        let steps = Reach::steps(TIMING, members).take_while(|(wait, _)| {
            waited += *wait;
            waited <= Duration::from_millis(millis)
        });
        [Reach::FIRST].into_iter().chain(steps.map(|it| it.1)).collect()
    }

    #[test]
    fn a_slow_quorum_costs_a_large_set_no_more_messages_than_a_small_one() {
        for members in [100, 300, 1000] {
            let sent =
                steps_within(2700, members).iter().map(|it| it.0.min(members)).sum::<usize>();
            assert!(sent < 50, "{sent} messages from each of {members}");
            assert!((0..6).all(|repeats| Reach::of_repeat(repeats, members).is_some()));
        }
    }

    #[test]
    fn every_vote_goes_to_everyone_in_the_end() {
        for (members, millis, repeat) in [(22, 1250, 2), (300, 11_750, 6), (1024, 23_750, 6)] {
            assert!(steps_within(millis, members).iter().any(|it| it.0 >= members));
            assert_eq!(Reach::of_repeat(repeat, members), None);
        }
    }

    /// Two thirds are new, so the ten preferred collectors are nearly always among the faulty.
    #[test]
    fn an_honest_collector_is_reached_by_the_third_step_though_the_old_are_faulty() {
        let roster = Roster::first_of(&Committee::new(100, 100, Hash([0; 32])));
        let (voters, faults) = (roster.voters(), roster.set.faults());
        let routes = Routes::new(watch::channel(voters.iter().cloned().collect()).1, 20, TIMING);
        voters.iter().skip(faults + 1).for_each(|it| routes.started(it.clone(), Instant::now()));
        let failing = |reach: Reach| {
            let draws =
                (1..=100).map(|it| reach.draw(&routes, &roster, round(0, it), Step::Notarize));
            draws.filter(|chosen| chosen.iter().all(|index| *index < faults)).count()
        };
        assert!(failing(Reach::SECOND) > 50);
        assert_eq!(failing(Reach::THIRD), 0);
    }
}
