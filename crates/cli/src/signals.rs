//! The signals that ask for a clean stop.

use std::io::{self, IsTerminal};

use tokio::signal::unix::{SignalKind, signal};

/// Ends at the first SIGTERM or Ctrl-C, or when the terminal that shows the log is closed. All are caught
/// from this call on, not from the first poll.
pub fn stop_request() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (mut hangup, has_terminal) = (signal(SignalKind::hangup())?, io::stderr().is_terminal());
    Ok(async move {
        loop {
            tokio::select! {
                _ = terminate.recv() => return,
                _ = interrupt.recv() => return,
                _ = hangup.recv() => {}
            }
            if has_terminal {
                return;
            }
            tracing::warn!("SIGHUP does nothing: settings are read only at a start");
        }
    })
}
