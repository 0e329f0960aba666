//! The one way in which background work gives way to votes and answers.
//!
//! Each kind of background work is a [`Job`]: the fill, merging, scrubbing, fetching old blocks. A
//! job does its work in short pieces, and takes a turn before each. A turn waits for two things.
//!
//! - **For blocks.** No piece begins while a block is being executed or built. A low priority is not
//!   enough: two threads of one core share its units whatever their priorities, and all cores share
//!   caches and memory, so beside the fill a block is hashed two or three times more slowly.
//! - **For its share.** A piece is charged the time that it kept a core or the disk busy, and a job's
//!   threads are busy for at most the share of their time that the [`Throttle`] allows. All jobs have
//!   the same share, and each has its own account, so none can starve another.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use kestrel_limit::LeakyBucket;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::params::{CALM, MAX_WAIT, MIN_REST};

use crate::{Throttle, blocking, busy_time};

/// What all of one node's background work gives way to. Clones are the same.
#[derive(Clone, Default)]
pub struct Background {
    throttle: Arc<Mutex<Throttle>>,
    blocks: watch::Sender<Blocks>,
}

/// How many blocks are being executed or built, and how many of those wait for their paths.
#[derive(Clone, Copy, Default)]
struct Blocks {
    paused_for: usize,
    waiting: usize,
}

impl Blocks {
    fn need_the_cores(&self) -> bool {
        self.paused_for > 0 && self.waiting == 0
    }
}

/// While one lives, no job begins a piece of work, and no paths that were fetched ahead are verified.
#[must_use = "the pause ends when this is dropped"]
pub struct Pause(watch::Sender<Blocks>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.send_modify(|blocks| blocks.paused_for -= 1);
    }
}

/// While one lives, a block is waiting for its paths. Those may be among the ones being read ahead.
pub struct Waiting<'a>(&'a watch::Sender<Blocks>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|blocks| blocks.waiting -= 1);
    }
}

impl Background {
    /// A kind of work that is done on so many threads.
    pub fn job(&self, threads: usize) -> Job {
        // Each thread gets a second place, so that it never waits for work to be handed over.
        let (places, (busy, paused)) = (Semaphore::new(2 * threads), Default::default());
        Job { background: self.clone(), threads: threads as u32, places, busy, paused }
    }

    /// Says what part of its deadline some urgent work used, or what part of its bound a queue has
    /// reached. Above [`Throttle::TARGET`] the share is cut. Report each kind about once a block.
    pub fn report_pressure(&self, pressure: f64) {
        self.throttle.lock().report(now(), pressure);
    }

    /// The same for work that was so slow only because it waited for peers.
    pub fn report_wait(&self, pressure: f64) {
        self.throttle.lock().report_wait(now(), pressure);
    }

    /// Says for what part of the last second or so the cores were idle.
    pub fn report_idle(&self, part: f64) {
        self.throttle.lock().idle = part.clamp(0.0, 1.0);
    }

    /// Whether a deadline has just been missed, so that all should be put off that can be.
    pub fn is_late(&self) -> bool {
        self.throttle.lock().is_late(now())
    }

    /// The part of their time for which the threads of a job may be busy.
    pub fn share(&self) -> f64 {
        self.throttle.lock().share(now())
    }

    /// For a large job that is about to begin, so that it finds its limit from below.
    pub fn start_slowly(&self) {
        self.throttle.lock().start_slowly(now());
    }

    /// Hold the result while a block is being executed or built.
    pub fn pause(&self) -> Pause {
        self.blocks.send_modify(|blocks| blocks.paused_for += 1);
        Pause(self.blocks.clone())
    }

    /// Hold the result while that block waits for its paths.
    pub fn wait_for_paths(&self) -> Waiting<'_> {
        self.blocks.send_modify(|blocks| blocks.waiting += 1);
        Waiting(&self.blocks)
    }

    /// Whether a block needs the cores now.
    pub fn is_hashing(&self) -> bool {
        self.blocks.borrow().need_the_cores()
    }

    /// Waits until none does.
    pub async fn after_hashing(&self) {
        let mut blocks = self.blocks.subscribe();
        let _ = timeout(MAX_WAIT, blocks.wait_for(|blocks| !blocks.need_the_cores())).await;
    }
}

impl fmt::Debug for Background {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Background").finish_non_exhaustive()
    }
}

/// One kind of background work.
pub struct Job {
    background: Background,
    threads: u32,
    /// Work waits here and not in the threads' queue, where a pause could not reach it.
    places: Semaphore,
    /// The time in which the share pays for the work done.
    busy: Mutex<LeakyBucket>,
    /// Twice the time that has been spent in pauses.
    paused: Mutex<LeakyBucket>,
}

/// Leave to do one piece of a job's work.
pub struct Turn<'a> {
    job: &'a Job,
    began: Instant,
    _place: SemaphorePermit<'a>,
}

impl Job {
    /// Waits until a piece of work may begin. Keep the result until it is done.
    pub async fn turn(&self) -> Turn<'_> {
        self.turn_when(|blocks| blocks.paused_for == 0).await
    }

    /// The same for a piece of a millisecond or two. While blocks have much slack, it may also be done as
    /// one waits for its paths.
    pub async fn short_turn(&self) -> Turn<'_> {
        let is_calm = self.background.throttle.lock().pressure() <= CALM;
        self.turn_when(|it| it.paused_for == 0 || (is_calm && !it.need_the_cores())).await
    }

    async fn turn_when(&self, is_free: impl FnMut(&Blocks) -> bool) -> Turn<'_> {
        let place = self.places.acquire().await.expect("it is never closed");
        let rest = self.busy.lock().level(now());
        if rest > MIN_REST {
            sleep(rest).await;
        }
        let (rested, mut blocks) = (Instant::now(), self.background.blocks.subscribe());
        let patience = MAX_WAIT.saturating_sub(self.paused.lock().level(now()) / 2);
        let _ = timeout(patience, blocks.wait_for(is_free)).await;
        self.paused.lock().add(now(), rested.elapsed() / self.threads);
        Turn { job: self, began: Instant::now(), _place: place }
    }

    /// What it gives way to.
    pub fn background(&self) -> &Background {
        &self.background
    }

    /// How many threads do its work.
    pub fn threads(&self) -> usize {
        self.threads as usize
    }

    /// Does a piece of [`blocking`] work in its turn, and charges it its [`busy_time`].
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.turn().await;
        let timed = move || {
            let began = busy_time();
            (work(), busy_time().saturating_sub(began))
        };
        let (result, cost) = blocking(timed).await;
        turn.charge(cost);
        result
    }
}

impl Turn<'_> {
    /// Ends the turn. Its work kept a core or the disk busy for so long.
    pub fn charge(self, cost: Duration) {
        let (Job { background, threads, busy, .. }, now) = (self.job, now());
        let cost = cost / *threads;
        background.throttle.lock().spend(now, cost);
        let mut busy = busy.lock();
        busy.add(self.began.into_std(), cost.div_f64(background.share()));
        let excess = busy.level(now).saturating_sub(MAX_WAIT);
        busy.refund(now, excess);
    }
}

/// Through tokio, so that a simulation can move it.
fn now() -> std::time::Instant {
    Instant::now().into_std()
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// How long so many pieces of work take on a job's two threads, under this pressure.
    async fn time_of(background: &Background, pieces: usize, each: Duration, pressure: f64) -> f64 {
        let (job, threads, began) = (background.job(2), Semaphore::new(2), Instant::now());
        let piece = async |_| {
            let turn = job.turn().await;
            let _thread = threads.acquire().await;
            sleep(each).await;
            background.report_pressure(pressure);
            turn.charge(each);
        };
        join_all((0..pieces).map(piece)).await;
        began.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_has_all_of_its_threads_until_there_is_pressure_and_then_its_least_share() {
        let time =
            async |pressure| time_of(&Default::default(), 2000, MAX_WAIT / 100, pressure).await;
        let (calm, pressed) = (time(0.5).await, time(1.0).await);
        assert!(calm < 10.5 && (130.0..170.0).contains(&pressed), "{calm} {pressed}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_whose_disk_takes_seconds_goes_on_and_holds_up_no_other() {
        let background = Background::default();
        let slow = time_of(&background, 40, 2 * MAX_WAIT, 1.0);
        let (slow, quick) = tokio::join!(slow, time_of(&background, 100, MAX_WAIT / 100, 1.0));
        assert!(slow < 60.0 && quick < 9.0, "{slow} {quick}");
    }

    #[tokio::test(start_paused = true)]
    async fn work_waits_for_a_pause_to_end() {
        let (background, began) = (Background::default(), Instant::now());
        let (job, pause) = (background.job(2), background.pause());
        let end = async {
            sleep(MAX_WAIT / 3).await;
            drop(pause);
        };
        let work = async { (job.turn().await, began.elapsed()).1 };
        assert!((MAX_WAIT / 3..MAX_WAIT / 2).contains(&tokio::join!(end, work).1));
    }

    #[tokio::test(start_paused = true)]
    async fn reading_ahead_goes_on_in_a_pause_while_the_block_waits_for_its_paths() {
        let background = Background::default();
        let _pause = background.pause();
        assert!(timeout(MAX_WAIT / 3, background.after_hashing()).await.is_err());
        let _waiting = background.wait_for_paths();
        assert!(timeout(Duration::ZERO, background.after_hashing()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_block_leaves_the_cores_to_short_work_only_while_it_has_slack() {
        for (pressure, has_slack) in [(0.3, true), (0.9, false)] {
            let background = Background::default();
            background.report_wait(pressure);
            let (job, _pause) = (background.job(2), background.pause());
            let _waiting = background.wait_for_paths();
            assert_eq!(timeout(MAX_WAIT / 4, job.short_turn()).await.is_ok(), has_slack);
            assert!(timeout(MAX_WAIT / 4, job.turn()).await.is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_that_never_ends_leaves_the_work_some_of_the_time() {
        let background = Background::default();
        let _pause = background.pause();
        assert!(time_of(&background, 2000, MAX_WAIT / 100, 0.0).await < 30.0);
    }
}
