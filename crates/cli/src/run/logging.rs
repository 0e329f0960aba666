//! The node's log, on standard error.

use std::{
    io::{self, IsTerminal},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use tracing_subscriber::{EnvFilter, fmt::writer::MakeWriterExt};

/// Quiet when all is well. `RUST_LOG` overrides it.
const FILTER: &str = "error,kestrel=info";

static ENGINE_MUTED: AtomicBool = AtomicBool::new(false);

pub fn start(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(FILTER));
    let writer = io::stderr.with_filter(|event| {
        !(ENGINE_MUTED.load(Relaxed) && event.target().starts_with("commonware"))
    });
    // A line that cannot be written, as on a full disk, would be reported by a call that panics.
    let logs = tracing_subscriber::fmt().log_internal_errors(false);
    let logs = logs.with_env_filter(filter).with_writer(writer);
    if json { logs.json().init() } else { logs.with_ansi(io::stderr().is_terminal()).init() }
}

/// For a stop: the engine's actors end in no order, and each logs the loss of another as an error.
pub fn mute_engine() {
    ENGINE_MUTED.store(true, Relaxed);
}
