//! The node's log, on standard error.
//!
//! Whoever reads that may stall, so one thread does all the writing, and nothing waits for it. Lines
//! that do not fit its queue are dropped and counted. Only the end of the process waits, briefly.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fmt::Display,
    io::{self, IsTerminal, Write},
    panic,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::Duration,
};

use tracing_subscriber::{EnvFilter, fmt::writer::MakeWriterExt};

/// Quiet when all is well. `RUST_LOG` overrides it.
const FILTER: &str = "error,kestrel=info";
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

static ENGINE_MUTED: AtomicBool = AtomicBool::new(false);
static QUEUE: OnceLock<Queue> = OnceLock::new();

struct Queue {
    entries: Sender<Entry>,
    bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

enum Entry {
    Line(Vec<u8>),
    /// No line is written after this one.
    LastLine(String),
    /// It is dropped once all before it is written.
    Flush(Sender<()>),
}

pub fn start(json: bool) -> io::Result<()> {
    let (entries, queued) = mpsc::channel();
    // The thread comes first, or its failure would be told to a queue that nobody reads.
    thread::Builder::new().name("log".into()).spawn(|| QUEUE.wait().write_out(queued))?;
    let queue = QUEUE.get_or_init(|| Queue { entries, bytes: 0.into(), dropped_lines: 0.into() });

    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(FILTER));
    let writer = (move || queue).with_filter(|event| {
        !(ENGINE_MUTED.load(Relaxed) && event.target().starts_with("commonware"))
    });
    // The library would report its own errors straight to standard error.
    let logs = tracing_subscriber::fmt().log_internal_errors(false);
    let logs = logs.with_env_filter(filter).with_writer(writer);
    if json {
        logs.json().init()
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init()
    }
    Ok(())
}

/// For a stop: the engine's actors end in no order, and each logs the loss of another as an error.
pub fn mute_engine() {
    ENGINE_MUTED.store(true, Relaxed);
}

/// The standard hook would wait for whoever reads the log, and so keep a broken process alive.
pub fn report_panic(panic: &panic::PanicHookInfo) {
    let (thread, stack) = (thread::current(), Backtrace::capture());
    write_line(format!("thread '{}' {panic}", thread.name().unwrap_or("unnamed")));
    if stack.status() == BacktraceStatus::Captured {
        write_line(stack);
    }
    flush();
}

/// Queues plain text, whatever the filter says.
fn write_line(text: impl Display) {
    let line = format!("{text}\n");
    match QUEUE.get() {
        Some(mut queue) => drop(queue.write_all(line.as_bytes())),
        None => drop(io::stderr().write_all(line.as_bytes())),
    }
}

/// Gives the queued lines a moment to be written, before the process ends.
pub fn flush() {
    let Some(queue) = QUEUE.get() else { return };
    let (flushing, flushed) = mpsc::channel();
    let _ = queue.entries.send(Entry::Flush(flushing));
    let _ = flushed.recv_timeout(FLUSH_TIMEOUT);
}

/// Says why the process ends, as the last line on standard error. The log need not have been started.
pub fn end_with(reason: impl Display) {
    let line = format!("{reason}\n");
    match QUEUE.get() {
        Some(queue) => drop(queue.entries.send(Entry::LastLine(line))),
        None => drop(io::stderr().write_all(line.as_bytes())),
    }
    flush();
}

impl Queue {
    /// A line that cannot be written, as on a full disk, is lost.
    fn write_out(&self, queued: Receiver<Entry>) {
        let mut has_ended = false;
        for entry in queued {
            match entry {
                Entry::Flush(flushing) => drop(flushing),
                _ if has_ended => {}
                Entry::LastLine(line) => {
                    let _ = io::stderr().write_all(line.as_bytes());
                    has_ended = true;
                }
                Entry::Line(line) => {
                    let _ = io::stderr().write_all(&line);
                    let is_drained = self.bytes.fetch_sub(line.len(), Relaxed) == line.len();
                    if is_drained && let lines @ 1.. = self.dropped_lines.swap(0, Relaxed) {
                        tracing::warn!(lines, "the log was not being read, so lines were dropped");
                    }
                }
            }
        }
    }
}

/// Each call is one whole line.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.bytes.load(Relaxed) < MAX_QUEUED_BYTES {
            self.bytes.fetch_add(line.len(), Relaxed);
            let _ = self.entries.send(Entry::Line(line.into()));
        } else {
            self.dropped_lines.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_nobody_reads_take_bounded_memory_and_are_counted() {
        let (entries, queued) = mpsc::channel();
        let queue = Queue { entries, bytes: 0.into(), dropped_lines: 0.into() };
        let fitting = MAX_QUEUED_BYTES / 1024;
        (0..fitting + 7).for_each(|_| (&queue).write_all(&[b'x'; 1024]).unwrap());
        assert_eq!((queued.try_iter().count(), queue.dropped_lines.into_inner()), (fitting, 7));
    }
}
