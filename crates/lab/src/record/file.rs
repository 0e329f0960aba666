//! The record on disk: gzipped JSON lines, written by one thread so that nobody who reads the
//! clock ever waits for the disk.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};

use super::{Entry, Line, Time};

/// The most that is lost if the lab is killed.
const FLUSH_EVERY_S: Time = 1.0;

/// The lab's one clock, which counts from the run's beginning.
#[derive(Clone, Copy)]
pub struct Clock {
    began: Instant,
    pub unix_s: f64,
}

impl Clock {
    pub fn start() -> Self {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        Self { began: Instant::now(), unix_s }
    }

    /// To a tenth of a millisecond: further digits would only make the record larger.
    pub fn now(&self) -> Time {
        (self.began.elapsed().as_micros() / 100) as f64 / 1e4
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.began + Duration::from_secs_f64(time.max(0.0))
    }
}

/// Takes entries from any thread, and never blocks.
pub struct Recorder {
    pub clock: Clock,
    lines: mpsc::Sender<Line>,
}

impl Recorder {
    /// Writes `first`, then every entry up to [`Entry::End`], and hands each to `written`.
    pub fn create(
        path: &Path,
        clock: Clock,
        first: Entry,
        mut written: impl FnMut(Line) + Send + 'static,
    ) -> Result<(Self, JoinHandle<Result<()>>)> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let (lines, queue) = mpsc::channel::<Line>();
        let writer = thread::spawn(move || {
            let mut out =
                BufWriter::with_capacity(1 << 16, GzEncoder::new(file, Compression::new(4)));
            let mut flushed = 0.0;
            for line in queue {
                serde_json::to_writer(&mut out, &line)?;
                out.write_all(b"\n")?;
                if line.t > flushed + FLUSH_EVERY_S {
                    flushed = line.t;
                    out.flush()?;
                }
                let last = matches!(line.entry, Entry::End);
                written(line);
                if last {
                    break;
                }
            }
            out.into_inner().map_err(|error| error.into_error())?.finish()?;
            Ok(())
        });
        let recorder = Self { clock, lines };
        recorder.note_at(0.0, first);
        Ok((recorder, writer))
    }

    pub fn note(&self, entry: Entry) {
        self.note_at(self.clock.now(), entry);
    }

    pub fn note_at(&self, time: Time, entry: Entry) {
        // If the writer has failed, joining it tells why.
        let _ = self.lines.send(Line { t: time, entry });
    }
}

/// The lines of a record, in the order of writing.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Line>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(BufReader::new(GzDecoder::new(file)).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}
