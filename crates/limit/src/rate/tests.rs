//! Connections that work as fast as the limiter lets them, on a simulated clock.

use futures::{FutureExt, future::join_all};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// The units that each caller gets in 20 s, with so many connections that rest so many ms.
async fn spent(callers: &[(usize, u64)]) -> Vec<u32> {
    spent_boosting(Duration::ZERO, callers).await
}

/// The same, where each piece of the first caller's work earns it so much boost.
async fn spent_boosting(boost: Duration, callers: &[(usize, u64)]) -> Vec<u32> {
    let (limiter, end) = (&RateLimiter::per_second(1000), Instant::now() + 20 * SECOND);
    let connection = async |key, rest| {
        let mut spent = 0;
        loop {
            limiter.ready(key).await;
            if Instant::now() >= end {
                return spent;
            }
            limiter.boost(key, if key == 0 { boost } else { Duration::ZERO });
            limiter.charge(key, 10);
            spent += 10;
            sleep(Duration::from_millis(rest)).await;
        }
    };
    let caller = async |(key, &(connections, rest))| {
        join_all((0..connections).map(|_| connection(key, rest))).await.into_iter().sum()
    };
    join_all(callers.iter().enumerate().map(caller)).await
}

#[tokio::test(start_paused = true)]
async fn a_flood_gets_what_the_modest_leave_however_many_connections_it_has() {
    let spent = spent(&[(500, 1), (5, 1), (1, 100)]).await;
    assert_eq!(spent[2], 2000);
    assert!(spent[0] < 2 * spent[1], "{spent:?}");
    assert!((18_000..23_000).contains(&spent.iter().sum::<u32>()), "{spent:?}");
}

#[tokio::test(start_paused = true)]
async fn a_boosted_caller_gets_a_larger_part_of_the_same_rate_but_never_all() {
    for (connections, rest, parts) in [(4, 200, 2), (500, 1, 8)] {
        let callers = [&[(connections, rest)][..], &[(1, 1); 16]].concat();
        let spent = spent_boosting(SECOND, &callers).await;
        assert!(spent[0] > parts * spent[1] && spent.iter().all(|it| *it > 200), "{spent:?}");
        assert!(spent.iter().sum::<u32>() < 23_000, "{spent:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn thousands_of_callers_get_no_more_than_one() {
    assert!(spent(&[(1, 1); 4000]).await.iter().sum::<u32>() < 22_000);
}

#[tokio::test(start_paused = true)]
async fn small_work_does_not_queue_behind_many_callers_whose_work_is_large() {
    let limiter = RateLimiter::per_second(1000);
    for key in 1..=16 {
        let limiter = limiter.clone();
        tokio::spawn(async move {
            loop {
                limiter.ready(key).await;
                limiter.charge(key, 250);
            }
        });
    }
    // Their first pieces are of unknown size.
    sleep(10 * SECOND).await;
    for _ in 0..50 {
        assert!(limiter.delay(0).is_none());
        limiter.charge(0, 1);
        sleep(SECOND * 3 / 7).await;
    }
    // Rare work of their size waits for one or two of theirs, and not for a round of all.
    for _ in 0..10 {
        let began = Instant::now();
        let _in_flight = limiter.acquire(0, 1.0).await;
        assert!(began.elapsed() <= SECOND / 2, "{:?}", began.elapsed());
        limiter.charge(0, 250);
        sleep(7 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_caller_may_have_the_whole_rate() {
    assert_eq!(spent(&[(90, 1000)]).await, [18_000]);
}

#[tokio::test(start_paused = true)]
async fn a_caller_has_only_so_much_in_flight_and_holds_up_no_other() {
    let limiter = RateLimiter::per_second(1000);
    let (first, _second) = (limiter.acquire(1, 0.5).await, limiter.acquire(1, 0.5).await);
    // Enough others for the table to be swept.
    for key in 2..1000 {
        limiter.acquire(key, 1.0).await;
    }
    assert!(limiter.acquire(1, 0.0).now_or_never().is_none());
    assert!(limiter.0.lock().callers.len() < 100);
    drop(first);
    assert!(limiter.acquire(1, 0.5).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn only_a_caller_that_does_not_wait_is_overdrawn() {
    let limiter = RateLimiter::per_second(1000);
    for _ in 0..1000 {
        limiter.ready("waits").await;
        limiter.charge("waits", 10);
        assert!(!limiter.is_overdrawn("waits"));
    }
    limiter.charge("does not", 1000);
    assert!(limiter.is_overdrawn("does not"));
}
