//! The consensus engine panics when its files fail it. That deserves a better end.
//!
//! On a full or failing disk, or at the limit of open files, the process exits with an error. On a
//! damaged file it is replaced with one that sets those files aside. In neither case does the task that
//! panicked go on, so it signs nothing that it could not record.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    env,
    fmt::Display,
    io,
    os::unix::process::CommandExt,
    panic,
    process::{self, Command},
    thread,
};

use kestrel_node::{Disk, home::Home};
use rustix::io::Errno;

use super::logging;

/// Counts the new processes, so that a bad disk cannot make a loop.
const RESTARTED: &str = "KESTREL_RESTARTED";
/// One for each kind of damage, since the engine may show them one at a time.
const RESTARTS: u32 = 3;

pub fn install_hook(home: &Home) {
    let (disk, consensus) = (Disk::new(home.data_dir()), home.consensus_dir());
    panic::set_hook(Box::new(move |panic| {
        let why = panic.payload_as_str().unwrap_or_default();
        if let Err(full) = disk.check_room_after(why) {
            fail(full);
        }
        if [Errno::MFILE, Errno::NFILE].into_iter().any(|errno| names(why, errno)) {
            fail(format!("no more files can be opened; raise the limit (LimitNOFILE): {why}"));
        }
        let disk_works = || kestrel_chain::durable::probe(&consensus).is_ok();
        let found = kestrel_consensus::find_damage(panic, &consensus, disk_works);
        if found.is_empty() && kestrel_consensus::is_failure_of_disk(panic) {
            fail(format!("consensus cannot use {}; check the disk: {why}", consensus.display()));
        }
        print(panic);
        let restarts = env::var(RESTARTED).map_or(0, |it| it.parse().unwrap_or(RESTARTS));
        if !found.is_empty()
            && found.iter().all(|it| kestrel_consensus::report_damage(&consensus, it).is_ok())
            && restarts < RESTARTS
            && let Ok(program) = env::current_exe()
        {
            let (arguments, restarts) = (env::args_os().skip(1), (restarts + 1).to_string());
            crate::signals::exit_on_stop_request();
            let _ = Command::new(program).args(arguments).env(RESTARTED, restarts).exec();
        }
    }));
}

/// A panic keeps the system's error only as text, in one of two forms.
fn names(message: &str, errno: Errno) -> bool {
    let error = io::Error::from(errno);
    message.contains(&error.to_string()) || message.contains(&format!("{error:?}"))
}

/// The standard hook would wait for whoever reads the log, and so keep a broken process alive.
fn print(panic: &panic::PanicHookInfo) {
    let (thread, stack) = (thread::current(), Backtrace::capture());
    logging::write_line(format!("thread '{}' {panic}", thread.name().unwrap_or("unnamed")));
    if stack.status() == BacktraceStatus::Captured {
        logging::write_line(stack);
    }
    logging::flush();
}

fn fail(error: impl Display) -> ! {
    logging::end_with(format!("error: {error}"));
    process::exit(1)
}
