//! Settings of the whole process, to be made before it has threads, and its end.

use std::{ffi::c_long, io, os::fd::RawFd, panic};

use kestrel_node::Error;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The usual soft limit of 1,024 files is less than the API alone may have open, and less than a
/// large state has.
///
/// Linux also doubles a process's table of files as it fills, and once there are threads, each
/// doubling holds up whoever opens one for tens of milliseconds. So it is grown here, before any.
pub fn allow_many_files() {
    const EXPECTED_FILES: u64 = 8192;
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let last = limit.maximum.unwrap_or(u64::MAX).min(EXPECTED_FILES) as RawFd - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last);
}

/// Each block needs the same megabytes as the last. Were they given back to the system meanwhile,
/// it would have to clear and map them again, on the way to a vote.
///
/// By default the allocator gives back 32 MiB and more at once, and moves a vector that grows past
/// that size to fresh memory. The paths of a block of 15,000 transfers are larger.
pub fn keep_freed_memory() {
    use mimalloc::{option_set, sys};
    const MILLISECONDS: c_long = 10_000;
    const LARGEST_KEPT_KIB: c_long = 1 << 20;
    option_set(sys::mi_option_purge_delay, MILLISECONDS);
    option_set(sys::mi_option_arena_purge_immediate_size, LARGEST_KEPT_KIB);
    option_set(sys::mi_option_remap_threshold, LARGEST_KEPT_KIB);
}

/// For a node with no state. Each thread and each large buffer touches a little of many huge pages, and the
/// kernel would clear 110 MB more before the first block. On a machine that has just booted that takes
/// 0.3 s. Huge pages pay for the state's tree, so they come back if the node `will_fill`.
pub fn begin_with_small_pages(will_fill: bool) {
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{
            disable_transparent_huge_pages as disable, transparent_huge_pages_are_disabled,
        };
        const UNTIL_THE_FILL: std::time::Duration = std::time::Duration::from_secs(5);
        if transparent_huge_pages_are_disabled() == Ok(false) && disable(true).is_ok() && will_fill
        {
            tokio::spawn(async {
                tokio::time::sleep(UNTIL_THE_FILL).await;
                let _ = disable(false);
            });
        }
    }
    let _ = will_fill;
}

/// Hundreds of hollow nodes share one machine's memory.
#[cfg(feature = "hollow")]
pub fn return_freed_memory() {
    const MILLISECONDS: c_long = 100;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, MILLISECONDS);
}

/// Libraries panic if they cannot start a thread. That is no bug, so it gets an error that names the limit.
pub fn log_panics() {
    panic::set_hook(Box::new(move |panic| {
        match Error::lack_of_threads(panic.payload_as_str().unwrap_or_default()) {
            Some(error) => {
                super::logging::end_with(format!("error: {error}"));
                exit(1)
            }
            None => super::logging::report_panic(panic),
        }
    }));
}

/// Other threads may still be at work, so the exit handlers of C libraries must not run. That of
/// `aws-lc` has a thread abort the process if it asks for random bytes afterwards.
///
/// Standard output is written line by line, and needs no flush.
pub fn exit(code: u8) -> ! {
    signal_hook::low_level::exit(code.into())
}
