//! Getting past damaged files.
//!
//! The engine panics when a file fails its checksum, and would again at every start. Whoever
//! catches that panic calls [`report_damage`], and the next start sets the files aside. That is as
//! safe as a wiped disk, which the fence allows for, and better: the highest round stays known.

use std::{
    fs,
    io::{self, Write},
    panic::PanicHookInfo,
    path::Path,
};

use super::watermarks::{PARTITION, Watermarks};
use crate::error::Error;

const REPORT: &str = "damage-reported";
/// Holds the last damaged files, for an operator to look at.
const ASIDE: &str = "damaged";

/// Whether the engine panicked over a file's contents. A full or failing disk does not count, and
/// nor does a bug, since those may strike all validators at once and must not cost them their votes.
pub fn is_damage(panic: &PanicHookInfo<'_>) -> bool {
    const SIGNS: [&str; 6] =
        ["corrupt", "checksum", "codec", "insufficientlength", "versionmismatch", "layoutmismatch"];
    let in_engine = panic.location().is_some_and(|at| at.file().contains("commonware"));
    let message = panic.payload_as_str().unwrap_or_default().to_lowercase().replace(' ', "");
    // This one hides its cause. `report_damage` fails if that was the disk.
    let is_opening = message.starts_with("failedtoinitialize") && message.ends_with("archive");
    in_engine && (is_opening || SIGNS.iter().any(|sign| message.contains(sign)))
}

/// Has the next start with this [`Config::directory`](crate::Config::directory) begin afresh.
/// Fails, and reports nothing, if the disk takes no more data.
pub fn report_damage(directory: &Path) -> io::Result<()> {
    // A megabyte that syncs shows that the disk is neither full nor failing.
    let trial = directory.join(format!("{REPORT}.new"));
    let mut file = fs::File::create(&trial)?;
    file.write_all(&vec![0; 1 << 20])?;
    file.sync_all()?;
    fs::rename(trial, directory.join(REPORT))
}

/// Runs before anything else opens a file, so it may block.
pub(crate) async fn set_aside(directory: &Path, marks: &Watermarks) -> Result<(), Error> {
    if directory.join(REPORT).exists() {
        marks.mark(marks.highest().await?).await?;
        move_aside(directory).map_err(Error::Start)?;
        let kept = directory.join(ASIDE);
        tracing::error!(kept = %kept.display(), "set damaged consensus files aside; check the disk");
    }
    Ok(())
}

fn move_aside(directory: &Path) -> io::Result<()> {
    let aside = directory.join(ASIDE);
    if aside.exists() {
        fs::remove_dir_all(&aside)?;
    }
    fs::create_dir(&aside)?;
    for entry in fs::read_dir(directory)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if path.is_dir() && name != ASIDE && name != PARTITION {
            fs::rename(path, aside.join(name))?;
        }
    }
    fs::remove_file(directory.join(REPORT))
}
