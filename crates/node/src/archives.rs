//! The folders and buckets that the setting `archive` names.

use std::{fs, io};

use kestrel_chain::{Archives, Chain, Credentials, Place};
use zeroize::Zeroizing;

use crate::{
    Error,
    config::Archive,
    home::{Home, ensure_private},
};

/// Half a day of blocks at 15,000 transfers a second.
const MOST_BY_DEFAULT: u64 = 100_000_000_000;

/// Has `chain` write to them, and bound its history. It waits for none of them.
pub(crate) fn open(home: &Home, chain: &Chain) -> Result<(), Error> {
    let (config, dir) = (&home.config.chain, home.chain_dir());
    if config.history_mb.is_some() && (config.archive.is_empty() || config.history_blocks.is_some())
    {
        return Err(Error::Archive("`history_mb` needs one, and no `history_blocks`".into()));
    }
    let place = |(index, archive)| {
        place(home, archive).map_err(|it| Error::Archive(format!("entry {}: {it}", index + 1)))
    };
    let disk = rustix::fs::statvfs(&dir).map_or(0, |it| it.f_blocks.saturating_mul(it.f_frsize));
    let by_disk = if disk == 0 { MOST_BY_DEFAULT } else { MOST_BY_DEFAULT.min(disk / 4) };
    chain.use_archives(Archives {
        places: config.archive.iter().enumerate().map(place).collect::<Result<_, _>>()?,
        bound: config.history_mb.map_or(by_disk, |it| it.get().saturating_mul(1 << 20)),
        newest: config.indexed_blocks.get(),
        own_disk: Some(dir),
    });
    if config.archive.len() == 1 && config.keepers.is_empty() && config.history_blocks.is_none() {
        tracing::warn!("no block is deleted until `archive` and `keepers` name two places");
    }
    Ok(())
}

fn place(home: &Home, archive: &Archive) -> io::Result<Place> {
    let bucket = match archive {
        Archive::Folder(path) if path.to_string_lossy().contains("://") => {
            return Err(io::Error::other(
                "write a bucket as { url = \"…\", credentials = \"FILE\" }",
            ));
        }
        Archive::Folder(path) => return Place::folder(home.path().join(path)),
        Archive::Bucket(bucket) => bucket,
    };
    let path = home.path().join(&bucket.credentials);
    ensure_private(&path).map_err(io::Error::other)?;
    let wrong = || io::Error::other(format!("{} must hold KEY_ID:SECRET", path.display()));
    let text = Zeroizing::new(fs::read_to_string(&path).map_err(|_| wrong())?);
    let (id, secret) = text.trim().split_once(':').ok_or_else(wrong)?;
    let region = bucket.region.as_deref().unwrap_or("us-east-1");
    Place::bucket(&bucket.url, &Credentials { id, secret, region })
}
