//! The consensus engine panics when its files fail it. Two causes deserve a better end.
//!
//! On a full disk the process exits with the error that any other write would give. On a damaged
//! file it is replaced with one that sets those files aside. In neither case does the task that
//! panicked go on, so it signs nothing that it could not record.

use std::{
    env,
    io::{self, Write},
    os::unix::process::CommandExt,
    panic,
    process::{self, Command},
};

use kestrel_node::{Disk, home::Home};

/// Set in the new process, so that a bad disk cannot make a loop.
const RESTARTED: &str = "KESTREL_RESTARTED";

pub fn install_hook(home: &Home) {
    let (disk, consensus) = (Disk::new(home.data_dir()), home.consensus_dir());
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if let Err(full) = disk.check_room() {
            // Held to the end, so that the error is the last line of the log.
            let mut log = io::stderr().lock();
            let _ = writeln!(log, "error: {full}");
            process::exit(1);
        }
        print(panic);
        if kestrel_consensus::is_damage(panic)
            && kestrel_consensus::report_damage(&consensus).is_ok()
            && env::var_os(RESTARTED).is_none()
            && let Ok(program) = env::current_exe()
        {
            let _ = Command::new(program).args(env::args_os().skip(1)).env(RESTARTED, "1").exec();
        }
    }));
}
