//! A power cut on one machine: every file loses what was appended to it since its last sync.
//!
//! The shim logs `write INODE LENGTH` before each write and `sync INODE LENGTH` after each sync,
//! with the length that the file had when the call began. The log outlasts a crash of the process,
//! as unsynced writes do. A real cut may also undo overwrites and renames, which this one keeps.

use std::{
    collections::HashMap,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result};

use super::disk;

/// Cuts the files under `data` back to their synced lengths, and empties the log.
pub fn cut(data: &Path, sync_log: &Path) -> Result<()> {
    let synced = synced_lengths(&fs::read_to_string(sync_log).unwrap_or_default())?;
    for (path, metadata) in disk::files(data) {
        if let Some(&length) = synced.get(&metadata.ino()).filter(|at| **at < metadata.len()) {
            File::options().write(true).open(path)?.set_len(length)?;
        }
    }
    Ok(fs::write(sync_log, "")?)
}

/// For each inode in the log, the length up to which it is safe from a power cut.
fn synced_lengths(log: &str) -> Result<HashMap<u64, u64>> {
    let mut synced = HashMap::new();
    for line in log.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        let [what, inode, length] = <[&str; 3]>::try_from(Vec::from_iter(line.split(' ')))
            .ok()
            .with_context(|| format!("cannot read `{line}` in the log of syncs"))?;
        let length: u64 = length.parse()?;
        let safe = synced.entry(inode.parse()?).or_insert(length);
        // A write to a shorter file means that it was truncated, or that its inode was used again.
        *safe = if what == "sync" { length.max(*safe) } else { length.min(*safe) };
    }
    Ok(synced)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_safe_up_to_its_last_sync() {
        let safe = |log| synced_lengths(log).unwrap()[&7];
        assert_eq!(safe("write 7 10\nwrite 7 20\n"), 10);
        assert_eq!(safe("write 7 0\nwrite 7 20\nsync 7 20\nwrite 7 30\nsync 7 4"), 20);
        assert_eq!(safe("sync 7 30\nsync 7 20\n"), 30, "two syncs may end out of order");
        assert_eq!(safe("sync 7 30\nwrite 7 0\n"), 0);
    }
}
