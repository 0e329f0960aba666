//! Floods against a few places, and random use against the limiter's invariants.

use proptest::prelude::*;

use super::*;

fn evicted<const N: usize>(permits: &[Option<Permit<u32>>; N]) -> [bool; N] {
    permits.each_ref().map(|permit| permit.as_ref().is_none_or(Permit::is_evicted))
}

#[test]
fn a_flood_crowds_out_only_itself_and_loses_its_newest_first() {
    for ties in [Ties::RefuseNewcomer, Ties::EvictOldest] {
        let limiter = ConcurrencyLimiter::new(5, ties);
        let permits = [1, 2, 2, 2, 2, 2, 3].map(|key| limiter.acquire(key, 1, ()));
        assert_eq!(evicted(&permits), [false, false, false, false, true, true, false]);
    }
}

#[test]
fn among_equals_either_the_newcomer_or_the_oldest_loses() {
    let losers = |ties| {
        let limiter = ConcurrencyLimiter::new(2, ties);
        evicted(&[7, 9, 8].map(|key| limiter.acquire(key, 1, ())))
    };
    assert_eq!(losers(Ties::RefuseNewcomer), [false, false, true]);
    assert_eq!(losers(Ties::EvictOldest), [true, false, false]);
}

#[test]
fn a_flood_from_many_callers_does_not_evict_one_that_has_shown_a_lighter_name() {
    let limiter =
        ConcurrencyLimiter::weighted(4, Ties::EvictOldest, |key| if *key == 0 { 1 } else { 16 });
    let flood =
        |keys: std::ops::Range<usize>| Vec::from_iter(keys.map(|key| limiter.acquire(key, 1, ())));
    let _before = flood(1..10);
    let known = [100, 100].map(|key| {
        let permit = limiter.acquire(key, 1, ()).expect("a newcomer gets in");
        permit.reassign(0);
        permit
    });
    let _after = flood(10..100);
    assert!(!known.iter().any(Permit::is_evicted));
}

#[test]
fn a_hoarder_loses_its_largest_permit_and_the_guard_with_it() {
    let limiter = ConcurrencyLimiter::new(250, Ties::EvictOldest);
    let buffers = [70, 100, 70].map(|amount| {
        let buffer = Arc::new(amount);
        (Arc::downgrade(&buffer), limiter.acquire("hoarder", amount, buffer))
    });
    assert!(limiter.acquire("honest", 251, Arc::new(0)).is_none());
    assert!(limiter.acquire("honest", 90, Arc::new(0)).is_some());
    assert_eq!(buffers.each_ref().map(|(buffer, _)| buffer.strong_count()), [1, 0, 1]);
}

#[test]
fn a_permit_grows_up_to_its_own_bound_and_at_the_cost_of_heavier_callers_only() {
    let limiter = ConcurrencyLimiter::new(150, Ties::EvictOldest);
    let [first, second] = [1, 2].map(|key| limiter.acquire(key, 0, ()).expect("there is room"));
    assert!(first.grow(100, 100) && !first.grow(1, 100));
    assert!(second.grow(50, 200) && !first.grow(1, 200));
    first.shrink(10);
    assert!(second.grow(10, 200) && !first.is_evicted());
    assert!(second.grow(1, 200) && first.is_evicted() && !first.grow(1, 200));
}

proptest! {
    #[test]
    fn the_capacity_holds_only_heavier_callers_lose_and_nothing_leaks(
        steps in prop::collection::vec((0..6u32, 0..40usize, any::<prop::sample::Index>()), 0..200),
        ties in prop_oneof![Just(Ties::RefuseNewcomer), Just(Ties::EvictOldest)],
    ) {
        let limiter = ConcurrencyLimiter::new(100, ties);
        let mut permits: Vec<(u32, usize, Permit<u32>)> = Vec::new();
        for (key, amount, index) in steps {
            let before = [0, 1, 2, 3, 4, 5].map(|key| limiter.held_by(key));
            permits.extend(limiter.acquire(key, amount, ()).map(|permit| (key, amount, permit)));
            for (loser, ..) in permits.extract_if(.., |it| it.2.is_evicted()) {
                prop_assert!(before[loser as usize] > before[key as usize]);
            }
            let held: usize = permits.iter().map(|it| it.1).sum();
            prop_assert!(held <= 100);
            prop_assert_eq!(held, (0..6).map(|key| limiter.held_by(key)).sum::<usize>());
            if amount % 3 == 0 && !permits.is_empty() {
                permits.swap_remove(index.index(permits.len()));
            }
        }
        drop(permits);
        let table = limiter.0.lock();
        prop_assert!(table.used == 0 && table.callers.is_empty() && table.by_load.is_empty());
    }
}
