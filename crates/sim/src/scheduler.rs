//! Simulated time, chance and tasks, all on the calling thread.
//!
//! Time stands still while any task can run, and then moves to the next timer.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    future::poll_fn,
    ops::Range,
    pin::pin,
    task::{Poll, Waker},
    time::Duration,
};

use futures::{
    FutureExt,
    executor::{LocalPool, LocalSpawner},
    future::{AbortHandle, Either, abortable, select},
    task::LocalSpawnExt,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Notify;

/// When it is due, and a number that orders the timers of one moment.
type TimerKey = (Duration, u64);

thread_local! {
    static NOW: Cell<Duration> = Cell::default();
    static TIMERS: RefCell<BTreeMap<TimerKey, Waker>> = RefCell::default();
    static TIMERS_MADE: Cell<u64> = Cell::default();
    static CHANCE: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(0));
    static SPAWNER: RefCell<Option<LocalSpawner>> = RefCell::default();
}

/// Runs `main` from the time zero, and drops all other tasks when it ends.
pub fn simulate<T: 'static>(seed: u64, main: impl Future<Output = T> + 'static) -> T {
    let mut pool = LocalPool::new();
    NOW.take();
    reseed(seed);
    SPAWNER.set(Some(pool.spawner()));
    let mut main = pool.spawner().spawn_local_with_handle(main).expect("the pool lives");
    loop {
        pool.run_until_stalled();
        if let Some(result) = (&mut main).now_or_never() {
            return result;
        }
        let next = TIMERS.with_borrow_mut(BTreeMap::pop_first);
        let ((due, _), waker) = next.expect("some task waits for a timer");
        NOW.set(due);
        waker.wake();
    }
}

/// Starts a task that runs to its end.
pub fn spawn(task: impl Future<Output = ()> + 'static) {
    let spawner = SPAWNER.with_borrow(Clone::clone).expect("a simulation is running");
    spawner.spawn_local(task).expect("the pool lives");
}

/// A task that is not polled again once this is dropped.
pub struct Task(AbortHandle);

impl Task {
    pub fn spawn(task: impl Future<Output = ()> + 'static) -> Self {
        let (task, handle) = abortable(task);
        spawn(task.map(drop));
        Self(handle)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub fn now() -> Duration {
    NOW.get()
}

struct Timer(TimerKey);

impl Drop for Timer {
    fn drop(&mut self) {
        TIMERS.with_borrow_mut(|timers| timers.remove(&self.0));
    }
}

pub async fn sleep_until(due: Duration) {
    TIMERS_MADE.set(TIMERS_MADE.get() + 1);
    let timer = Timer((due, TIMERS_MADE.get()));
    poll_fn(|context| {
        if now() >= due {
            return Poll::Ready(());
        }
        TIMERS.with_borrow_mut(|timers| timers.insert(timer.0, context.waker().clone()));
        Poll::Pending
    })
    .await;
}

pub async fn sleep(time: Duration) {
    sleep_until(now().saturating_add(time)).await;
}

/// The result of `task`, unless `other` ends first.
pub async fn unless<T>(other: impl Future, task: impl Future<Output = T>) -> Option<T> {
    match select(pin!(task), pin!(other)).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}

pub async fn timeout<T>(limit: Duration, task: impl Future<Output = T>) -> Option<T> {
    unless(sleep(limit), task).await
}

/// Lets tasks wait for a condition that other tasks bring about.
#[derive(Default)]
pub struct Changes(Notify);

impl Changes {
    pub fn announce(&self) {
        self.0.notify_waiters();
    }

    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.0.notified().await;
        }
    }
}

/// Makes the next draws independent of how many there have been.
pub fn reseed(seed: u64) {
    CHANCE.set(ChaCha8Rng::seed_from_u64(seed));
}

pub fn draw<T>(from: impl FnOnce(&mut ChaCha8Rng) -> T) -> T {
    CHANCE.with_borrow_mut(from)
}

pub fn happens(probability: f64) -> bool {
    draw(|chance| chance.random_bool(probability))
}

pub fn any_below(end: usize) -> usize {
    draw(|chance| chance.random_range(0..end))
}

pub fn any_micros(range: Range<u64>) -> Duration {
    Duration::from_micros(draw(|chance| chance.random_range(range)))
}

pub fn any_of<T: Copy, const N: usize>(choices: [T; N]) -> T {
    choices[any_below(N)]
}
