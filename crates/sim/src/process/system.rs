//! Sorts the system calls, and answers those about time, chance and threads.

use std::time::Duration;

use futures::channel::oneshot;
use libc::*;
use rand::Rng;
use rustix::io::{Errno, Result};

use super::{
    Process,
    captive::{Call, Reply},
    clocks::read_clock,
    descriptors::REAL_DESCRIPTORS,
    layout::{c_struct, timespec},
};
use crate::scheduler::{draw, unless};

/// What every process and thread is told that its id is.
const ID: usize = 2;
/// Where the dynamic linker finds the C library.
const REAL_PATHS: [&str; 3] = ["/etc/ld.so.", "/lib", "/usr/lib"];

impl Process {
    /// Returns when the call would.
    pub(super) async fn answer(&self, call: &Call) -> Reply {
        let [first, second, ..] = call.arguments;
        let is_real = |path: String| REAL_PATHS.iter().any(|it| path.starts_with(it));
        match call.number {
            SYS_clone if first as i32 & CLONE_THREAD != 0 => Reply::Pass,
            SYS_exit | SYS_exit_group | SYS_tgkill => Reply::Pass,
            SYS_openat if self.captive.read_text(second).is_ok_and(is_real) => Reply::Pass,
            SYS_read | SYS_pread64 | SYS_fstat | SYS_newfstatat | SYS_close
                if REAL_DESCRIPTORS.contains(&(first as i32)) =>
            {
                Reply::Pass
            }
            SYS_futex if call.thread == self.captive.id() => {
                let signal = self.changes.until(|| self.is_signal_pending.take());
                unless(signal, self.futex(call)).await.map_or(Reply::Terminate, Reply::Return)
            }
            _ => Reply::Return(self.system_call(call).await.inspect_err(|error| {
                if [Errno::IO, Errno::NOSPC].contains(error) {
                    self.has_met_disk_error.set(true);
                }
            })),
        }
    }

    async fn system_call(&self, call: &Call) -> Result<usize> {
        let ([first, second, third, fourth, ..], captive) = (call.arguments, &self.captive);
        match call.number {
            SYS_futex => return self.futex(call).await,
            SYS_clock_nanosleep => {
                let clock = (second as i32 & TIMER_ABSTIME != 0).then_some(first as i32);
                self.machine.sleep(self.time_left(third, clock)?).await;
            }
            SYS_clock_gettime => {
                captive.write(second, &timespec(read_clock(&self.machine, first as i32)))?
            }
            SYS_getrandom => {
                let mut bytes = vec![0; second];
                draw(|chance| chance.fill_bytes(&mut bytes));
                return captive.scatter(&[(first, second)], &bytes);
            }
            SYS_getpid | SYS_gettid | SYS_set_tid_address => return Ok(ID),
            // One core, which gives the fewest threads.
            SYS_sched_getaffinity => return captive.scatter(&[(third, 8)], &1u64.to_le_bytes()),
            SYS_prlimit64 if fourth != 0 => {
                let limit = if second as u32 == RLIMIT_STACK { 8u64 << 20 } else { 1 << 16 };
                let limit = limit.to_le_bytes();
                captive.write(fourth, &c_struct!(rlimit { rlim_cur: limit, rlim_max: limit }))?;
            }
            // The kernel counts from 20 downwards.
            SYS_getpriority => return Ok(20),
            SYS_sched_yield | SYS_setpriority | SYS_prlimit64 | SYS_prctl | SYS_set_robust_list
            | SYS_getuid | SYS_geteuid | SYS_getgid | SYS_getegid => {}
            // Their callers do without them, or know an older way.
            SYS_clone3 | SYS_rseq | SYS_io_uring_setup | SYS_copy_file_range | SYS_sendfile
            | SYS_splice | SYS_sysinfo | SYS_getrusage | SYS_getcpu | SYS_uname => {
                return Err(Errno::NOSYS);
            }
            _ => return self.descriptor_call(call).await,
        }
        Ok(0)
    }

    async fn futex(&self, call: &Call) -> Result<usize> {
        let [address, operation, value, limit, ..] = call.arguments;
        let is_wall = operation as i32 & FUTEX_CLOCK_REALTIME != 0;
        let clock = match operation as i32 & FUTEX_CMD_MASK {
            FUTEX_WAKE | FUTEX_WAKE_BITSET => return Ok(self.wake(address, value as u32 as usize)),
            FUTEX_WAIT => None,
            FUTEX_WAIT_BITSET => Some(if is_wall { CLOCK_REALTIME } else { CLOCK_MONOTONIC }),
            other => panic!("the simulator lacks the futex operation {other}"),
        };
        if self.captive.read_array(address)? != (value as u32).to_le_bytes() {
            return Err(Errno::AGAIN);
        }
        let (limit, (wake, woken)) = (self.time_left(limit, clock)?, oneshot::channel());
        self.image.borrow_mut().futexes.entry(address).or_default().push(wake);
        unless(self.machine.sleep(limit), woken).await.map(|_| 0).ok_or(Errno::TIMEDOUT)
    }

    /// Returns how many threads it woke.
    pub(super) fn wake(&self, address: usize, most: usize) -> usize {
        let futexes = &mut self.image.borrow_mut().futexes;
        let mut waiting = futexes.remove(&address).unwrap_or_default().into_iter();
        let woken = waiting.by_ref().filter_map(|it| it.send(()).ok()).take(most).count();
        if waiting.len() > 0 {
            futexes.insert(address, waiting.collect());
        }
        woken
    }

    /// The time at `address` is a moment on `clock` if that is given, and a span otherwise.
    fn time_left(&self, address: usize, clock: Option<clockid_t>) -> Result<Duration> {
        if address == 0 {
            return Ok(Duration::MAX);
        }
        let start = clock.map(|id| read_clock(&self.machine, id)).unwrap_or_default();
        Ok(self.captive.read_time(address)?.saturating_sub(start))
    }
}
