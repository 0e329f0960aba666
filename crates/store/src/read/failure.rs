//! Tells a read error that passes from one that stays.
//!
//! Lost bytes become a hole, and are fetched again. Any other error only fails its read, and the
//! reader may well ask for the same cell for ever. So `Store::maintain` repeats the read until it
//! works, or until it is clear that the operator is needed.

use std::time::Instant;

use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::params::READ_ERROR_TIMEOUT;
use crate::tree::{Base, CellRef};

/// The cells of the oldest read that failed and has not worked since, and when it first failed.
#[derive(Default)]
pub(crate) struct Failure(Mutex<Option<(Vec<Base>, Instant)>>);

impl Failure {
    pub fn note(&self, cell_refs: &[CellRef]) {
        let bases = cell_refs.iter().filter_map(|cell_ref| cell_ref.base.clone());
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
                return if lasted < READ_ERROR_TIMEOUT { Ok(()) } else { Err(error) };
            }
        }
        *self.0.lock() = None;
        Ok(())
    }
}
