//! The record on disk: gzipped JSON lines, written by one thread so that nobody who reads the
//! clock ever waits for the disk.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    iter, mem,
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
/// A smaller change of the machine's clock is not noted.
const LEAST_JUMP_S: f64 = 0.1;

/// The lab's one clock, which counts from the run's beginning.
#[derive(Clone, Copy)]
pub struct Clock {
    began: Instant,
    pub unix_s: f64,
}

impl Clock {
    pub fn start() -> Self {
        Self { unix_s: wall_clock(), began: Instant::now() }
    }

    /// To a tenth of a millisecond: further digits would only make the record larger.
    pub fn now(&self) -> Time {
        (self.began.elapsed().as_micros() / 100) as f64 / 1e4
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.began + Duration::from_secs_f64(time.max(0.0))
    }
}

fn wall_clock() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// Notices when the machine's clock is set, as it is after a virtual machine was paused.
struct Jumps {
    /// The Unix time of `t = 0`, by the machine's clock as it is now.
    unix_s: f64,
    /// When that was last seen to hold.
    held_at: Time,
}

impl Jumps {
    /// Takes a reading `wall` of the machine's clock, which was made between `before` and `after`.
    fn see(&mut self, before: Time, wall: f64, after: Time) -> Option<Line> {
        // This thread may have lost its core between the readings.
        if after - before > LEAST_JUMP_S / 10.0 {
            return None;
        }
        let (t, unix_s) = (mem::replace(&mut self.held_at, before), wall - before);
        ((unix_s - self.unix_s).abs() > LEAST_JUMP_S).then(|| {
            self.unix_s = unix_s;
            Line { t, entry: Entry::Clock { unix_s } }
        })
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
            let mut jumps = Jumps { unix_s: clock.unix_s, held_at: 0.0 };
            let with_jump = |line| {
                let is_first = matches!(line, Line { entry: Entry::Run(_), .. });
                let jump = (!is_first).then(|| jumps.see(clock.now(), wall_clock(), clock.now()));
                jump.flatten().into_iter().chain(iter::once(line))
            };
            for line in queue.into_iter().flat_map(with_jump) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_the_machines_clock_is_noted_once_and_a_stall_is_not() {
        let mut jumps = Jumps { unix_s: 1000.0, held_at: 0.0 };
        let mut see = |before, wall, after| match jumps.see(before, wall, after)? {
            Line { t, entry: Entry::Clock { unix_s } } => Some((t, unix_s)),
            other => panic!("{other:?}"),
        };
        assert_eq!(see(1.0, 1001.0, 1.0), None);
        assert_eq!(see(2.0, 1007.0, 7.0), None);
        assert_eq!(see(8.0, 1028.0, 8.0), Some((1.0, 1020.0)));
        assert_eq!(see(9.0, 1029.0, 9.0), None);
    }
}
