//! What outlives a process: a disk, two clocks and a place in the network.

use std::{
    cell::{Cell, RefCell},
    fmt::Display,
    rc::Rc,
    time::Duration,
};

use rand::RngExt;

use crate::{
    disk::Disk,
    network::Host,
    scheduler::{Changes, draw, now, sleep},
};

/// The true time at the start of every run, since 1970.
const FIRST_DAY: Duration = Duration::from_secs(1_900_000_000);
const UPTIME_AT_START: Duration = Duration::from_secs(100_000);

/// What is wrong with a machine for a while.
#[derive(Default)]
pub struct Troubles {
    pub clock_offset_ms: Cell<i64>,
    /// The longest that a thread may wait for a core.
    pub thread_delay: Cell<Duration>,
    pub sync_delay: Cell<Duration>,
    pub failing_syncs_percent: Cell<u8>,
    pub failing_reads_percent: Cell<u8>,
    pub is_disk_full: Cell<bool>,
}

pub struct Machine {
    pub host: Rc<Host>,
    pub disk: RefCell<Disk>,
    pub troubles: Troubles,
    /// How many syncs its programs have asked for.
    pub syncs: Cell<usize>,
    pub sync_began: Changes,
    /// Its name in the log, if one is printed.
    log_name: Option<String>,
    /// Of the monotonic clock. Any two are within 5%, as the promises assume.
    clock_rate: f64,
}

impl Machine {
    pub fn new(host: Rc<Host>, disk: Disk, log_name: Option<String>) -> Rc<Self> {
        let clock_rate = draw(|chance| chance.random_range(0.98..1.02));
        let (troubles, syncs, sync_began) = Default::default();
        Rc::new(Self { host, disk: disk.into(), troubles, syncs, sync_began, log_name, clock_rate })
    }

    pub fn wall_clock(&self) -> Duration {
        let offset = self.troubles.clock_offset_ms.get();
        Duration::from_millis((FIRST_DAY.as_millis() as i64 + offset) as u64) + now()
    }

    pub fn monotonic_clock(&self) -> Duration {
        UPTIME_AT_START + now().mul_f64(self.clock_rate)
    }

    /// Sleeps for so long by the monotonic clock.
    pub async fn sleep(&self, time: Duration) {
        let time = Duration::try_from_secs_f64(time.as_secs_f64() / self.clock_rate);
        sleep(time.unwrap_or(Duration::MAX)).await;
    }

    pub fn log(&self, line: impl Display) {
        if let Some(name) = &self.log_name {
            eprintln!("{:8.3} {name}: {line}", now().as_secs_f64());
        }
    }
}
