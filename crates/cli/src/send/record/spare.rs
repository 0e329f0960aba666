//! A copy of the record, for as long as a caller may yet pass a ticket. An earlier release rewrites the
//! record with its own payment alone, and does not know of the copy.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::Deserialize;
use tempfile::NamedTempFile;

use super::{Contents, Entry, Heard, files, read, write};

fn beside(record: &Path) -> PathBuf {
    record.with_added_extension("tickets")
}

/// The copy is written first, so that it never calls a payment unsent which the record lets a command send.
pub fn write_both(record: &Path, last: &Entry, earlier: &[Entry]) -> Result<()> {
    let spare = beside(record);
    if earlier.iter().chain([last]).any(Entry::is_awaited) {
        files::put(
            &spare,
            &Contents { last, earlier: earlier.iter().collect() },
            NamedTempFile::persist,
        )?;
        return write(record, last, earlier);
    }
    write(record, last, earlier)?;
    match fs::remove_file(&spare) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", spare.display())),
    }
}

/// The record's `entries`, with those that an earlier release has dropped.
pub fn restore(record: &Path, mut entries: Vec<Entry>) -> Result<Vec<Entry>> {
    #[derive(Deserialize)]
    struct Mark {
        heard: Option<Heard>,
    }
    let [last] = &mut entries[..] else { return Ok(entries) };
    if !beside(record).exists() || !matches!(files::read(record)?, Some(Mark { heard: None })) {
        return Ok(entries);
    }
    let mut kept = read(&beside(record))?;
    kept.retain(|it| it.saved.first.transfer.from == last.saved.first.transfer.from);
    if kept.extract_if(.., |it| it.is_of(&last.saved)).any(|it| it.is_awaited()) {
        last.heard = Heard::Others;
    }
    Ok([kept, entries].concat())
}
