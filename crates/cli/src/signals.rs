//! The signals that ask for a clean stop.

use std::{
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag, low_level,
};
use tokio::signal::unix::{SignalKind, signal};

static IS_REQUESTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static EXITS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Ends at the first SIGTERM or Ctrl-C. Both are caught from this call on, not from the first poll.
pub fn stop_request() -> io::Result<impl Future<Output = ()>> {
    for signal in [SIGTERM, SIGINT] {
        // The handler sets one flag and then reads the other, and `exit_on_stop_request` does the reverse.
        flag::register(signal, IS_REQUESTED.clone())?;
        flag::register_conditional_shutdown(signal, 0, EXITS_AT_ONCE.clone())?;
    }
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Comes before the process replaces itself, since the new one would know of no request. It exits
/// if one has come, and so does any later one.
pub fn exit_on_stop_request() {
    EXITS_AT_ONCE.store(true, SeqCst);
    if IS_REQUESTED.load(SeqCst) {
        low_level::exit(0);
    }
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::CommandExt, process::Command};

    use super::*;

    /// It runs itself as a child, which replaces itself with a program that exits with 7.
    #[tokio::test]
    async fn a_request_to_stop_is_not_lost_in_a_restart() {
        const WHEN: &str = "KESTREL_TEST_SIGNAL";
        if let Ok(when) = env::var(WHEN) {
            let _request = stop_request().unwrap();
            let raise_if = |now| (when == now).then(|| low_level::raise(SIGTERM).unwrap());
            raise_if("before");
            exit_on_stop_request();
            raise_if("after");
            panic!("{}", Command::new("sh").args(["-c", "exit 7"]).exec());
        }
        let codes = ["before", "after", "never"].map(|when| {
            let mut child = Command::new(env::current_exe().unwrap());
            child.arg("a_request_to_stop_is_not_lost_in_a_restart").env(WHEN, when);
            child.output().unwrap().status.code()
        });
        assert_eq!(codes, [0, 0, 7].map(Some));
    }
}
