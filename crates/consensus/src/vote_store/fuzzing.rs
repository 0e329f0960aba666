//! The decoders of the vote log, for `fuzz/`.

use std::{io, path::Path};

use bytes::Bytes;
use commonware_codec::Encode;
use kestrel_disk::Disk;
use kestrel_ledger::engine::round;

use super::{
    Views,
    log::{self, Log},
};

/// A record of the vote log. Gives the encoding of what it took.
pub fn vote_record(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(super::decode(Bytes::copy_from_slice(bytes))?.encode().to_vec())
}

/// One with no view, one with a view, and one with two.
pub fn vote_records() -> Vec<Vec<u8>> {
    let views = [round(3, 200), round(4, 1)].map(|round| (round, Bytes::from(vec![7; 30])));
    let record = |count| (round(4, 1), Views::from_iter(views.iter().take(count).cloned()));
    [0, 1, 2].map(|count| record(count).encode().to_vec()).into()
}

/// Makes a log of one record or more.
pub fn write_vote_log(disk: &dyn Disk, records: &[Vec<u8>]) -> io::Result<()> {
    records[1..]
        .iter()
        .try_fold(Log::replace(disk, &records[0])?, |log, it| log.append(disk, it))?;
    Ok(())
}

/// Its records, with `None` wherever some may be missing.
pub fn read_vote_log(disk: &dyn Disk) -> io::Result<Vec<Option<Bytes>>> {
    Ok(log::read(disk)?.unwrap_or_default())
}

/// The pages of each view in a folder of data format 2, unless some votes may be missing.
pub fn read_view_files(folder: &Path) -> io::Result<Option<Vec<Bytes>>> {
    let found = super::view_files::read(folder)?;
    Ok(found.lost_up_to.is_none().then(|| found.views.into_values().collect()))
}
