//! Tells a read error that passes from one that stays.
//!
//! Lost bytes become a hole, and are fetched again. Any other error only fails its read, and the
//! reader may well ask for the same cell for ever. So upkeep repeats the read until it works, or
//! until it is clear that the operator is needed.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::tree::{Base, Ticket};

/// Longer than a shortage of memory or a switch between paths to a disk should last.
const PATIENCE: Duration = Duration::from_secs(10);

/// The cells of the oldest read that failed and has not worked since, and when it first failed.
#[derive(Default)]
pub(crate) struct Failure(Mutex<Option<(Vec<Base>, Instant)>>);

impl Failure {
    pub fn note(&self, tickets: &[Ticket]) {
        let bases = tickets.iter().filter_map(|ticket| ticket.base.clone());
        self.0.lock().get_or_insert_with(|| (bases.collect(), Instant::now()));
    }

    /// Repeats that read, if there is one. Fails only once the error has lasted.
    pub fn retry(&self) -> Result<()> {
        let Some((bases, since)) = self.0.lock().clone() else { return Ok(()) };
        for base in bases {
            let buffer = &mut vec![0; base.length.into()];
            if let Err(error) = base.file.handle.read(base.offset.into(), buffer) {
                let (file, lasted) = (base.file.name.to_string(), since.elapsed());
                let error = Error::Unreadable { file, seconds: lasted.as_secs(), error };
                return if lasted < PATIENCE { Ok(()) } else { Err(error) };
            }
        }
        *self.0.lock() = None;
        Ok(())
    }
}
