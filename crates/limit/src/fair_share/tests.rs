//! Callers that ask at steady rates, and try again later when they are refused.

use proptest::prelude::*;

use super::*;

const MS: Duration = Duration::from_millis(1);
const QUOTA: Quota = Quota { burst: Duration::from_millis(500), ceiling: Duration::from_secs(2) };
const SECONDS: u32 = 60;

/// The share of the rate that each caller gets, if it asks for `cost` ms once in `every` ms.
fn shares(callers: &[(u32, u32)]) -> Vec<f64> {
    let (mut share, start) = (FairShare::new(QUOTA), Instant::now());
    let mut got = vec![0.0; callers.len()];
    for tick in 0..SECONDS * 1000 {
        let now = start + tick * MS;
        for (key, &(cost, every)) in callers.iter().enumerate() {
            if (tick + key as u32).is_multiple_of(every) && share.admits(now, key, cost * MS) {
                share.charge(now, key, cost * MS, 1);
                got[key] += f64::from(cost) / f64::from(SECONDS * 1000);
            }
        }
    }
    got
}

/// The max-min fair shares of a rate of 1, found by filling all demands up to a common level.
fn max_min_fair(demands: &[f64]) -> Vec<f64> {
    let levels = (1..=10_000).map(|step| f64::from(step) / 10_000.0);
    let fits = |level: &f64| demands.iter().map(|it| it.min(*level)).sum::<f64>() <= 1.0;
    let level = levels.take_while(fits).last().unwrap_or_default();
    demands.iter().map(|it| it.min(level)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_caller_gets_its_max_min_fair_share(
        callers in prop::collection::vec((1..10u32, 1..100u32), 1..16),
    ) {
        let demand = |&(cost, every): &(u32, u32)| f64::from(cost) / f64::from(every);
        let fair = max_min_fair(&Vec::from_iter(callers.iter().map(demand)));
        // A caller may also have had the burst.
        for (got, fair) in shares(&callers).into_iter().zip(fair) {
            prop_assert!((fair - 0.001..fair + 0.01).contains(&got), "{got} for {fair}");
        }
    }
}

#[test]
fn a_new_name_for_each_request_gains_nothing_and_takes_bounded_memory() {
    let (mut share, start, mut admitted) = (FairShare::new(QUOTA), Instant::now(), 0);
    for key in 0..100_000 {
        let now = start + key * MS / 10;
        if share.admits(now, key, Duration::ZERO) {
            share.charge(now, key, MS, 1);
            admitted += 1;
        }
    }
    assert!((10_000..=12_001).contains(&admitted), "{admitted}");
    (0..100_000).for_each(|key| share.charge(start + 10_000 * MS, key, MS, 1));
    assert!(share.callers.len() < 5000 && share.penalties.len() == MAX_PENALTIES);
}

#[test]
fn a_large_overrun_shuts_out_its_caller_for_long_and_others_only_briefly() {
    let (mut share, start) = (FairShare::new(QUOTA), Instant::now());
    share.charge(start, "greedy", 60_000 * MS, 1);
    assert!(share.admits(start + QUOTA.burst, "other", Duration::ZERO));
    assert!(!share.admits(start + 50_000 * MS, "greedy", Duration::ZERO));
}

#[test]
fn an_idle_rate_admits_a_request_of_any_size_and_a_refund_gives_back_only_its_own() {
    let (mut share, now) = (FairShare::new(QUOTA), Instant::now());
    assert!(share.admits(now, 1, 60_000 * MS));
    share.charge(now, 1, 100 * MS, 1);
    share.charge(now, 2, 300 * MS, 1);
    share.refund(now, 1, 200 * MS);
    assert_eq!(share.total(now), 300 * MS);
    share.charge(now, 2, 60_000 * MS, 1);
    share.refund(now, 2, 60_000 * MS);
    assert_eq!(share.drain_time(now, 2), 300 * MS);
}

#[test]
fn nothing_drains_while_the_rate_is_preempted() {
    let (mut share, start) = (FairShare::new(QUOTA), Instant::now());
    share.charge(start, 1, 100 * MS, 1);
    share.preempt(start, 300 * MS);
    let left = [300, 350, 400].map(|at| share.drain_time(start + at * MS, 1));
    assert_eq!(left, [100 * MS, 50 * MS, Duration::ZERO]);
}

#[test]
fn many_backlogs_drain_on_time_however_often_they_are_looked_at() {
    let (mut share, start) = (FairShare::new(QUOTA), Instant::now());
    (0..10_000).for_each(|key| share.charge(start, key, MS / 100, 1));
    (0..=100_000).for_each(|tick| share.drain(start + tick * MS / 1000));
    assert!(share.callers.is_empty());
}

#[test]
fn a_flood_that_could_not_be_held_back_takes_nothing_from_others_once_it_is_over() {
    let (mut share, start) = (FairShare::new(QUOTA), Instant::now());
    (1..4000).for_each(|key| share.charge(start, key, 50 * MS, 1));
    for tick in 0..1000 {
        let now = start + QUOTA.ceiling + QUOTA.burst + 10 * tick * MS;
        assert!(share.admits(now, 0, 9 * MS), "after {tick}");
        share.charge(now, 0, 9 * MS, 1);
    }
    assert!(!share.admits(start + 10_000 * MS, 3999, Duration::ZERO));
}

#[test]
fn callers_that_overrun_together_get_less_than_twice_the_rate() {
    let (mut share, start, mut spent) = (FairShare::new(QUOTA), Instant::now(), 0);
    for now in (0..6000).map(|tick| start + 100 * tick * MS) {
        for key in Vec::from_iter((0..16).filter(|key| share.admits(now, *key, Duration::ZERO))) {
            share.charge(now, key, 1000 * MS, 1);
            spent += 1;
        }
    }
    assert!((590..1200).contains(&spent), "{spent}");
}
