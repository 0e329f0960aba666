//! The folders and buckets that the setting `archive` names.

use std::{fs, io, path::Path};

use kestrel_chain::{Archives, Chain, Credentials, Place};
use zeroize::Zeroizing;

use crate::{
    Error,
    config::{Archive, Config},
    home::{Home, ensure_private},
};

/// Half a day of blocks at 15,000 transfers a second.
const MOST_BY_DEFAULT: u64 = 100_000_000_000;

/// Has `chain` write to them, and bound its history. It waits for none of them.
pub(crate) fn open(home: &Home, chain: &Chain) -> Result<(), Error> {
    let config = &home.config.chain;
    if config.history_mb.is_some() && (config.archive.is_empty() || config.history_blocks.is_some())
    {
        return Err(Error::Archive("`history_mb` needs one, and no `history_blocks`".into()));
    }
    chain.use_archives(Archives {
        places: places(home.path(), &home.config)?,
        bound: bound(home),
        newest: config.indexed_blocks.get(),
        own_disk: Some(home.chain_dir()),
    });
    if config.archive.len() == 1 && config.keepers.is_empty() && config.history_blocks.is_none() {
        tracing::warn!("no block is deleted until `archive` and `keepers` name two places");
    }
    Ok(())
}

/// The archives of the node in `home`.
pub fn places(home: &Path, config: &Config) -> Result<Vec<Place>, Error> {
    let place = |(index, archive)| {
        place(home, archive).map_err(|it| Error::Archive(format!("entry {}: {it}", index + 1)))
    };
    config.chain.archive.iter().enumerate().map(place).collect()
}

/// The bytes of blocks that a node keeps, if its settings have it leave the others to its archives.
pub fn bound_in_force(home: &Home) -> Option<u64> {
    let config = &home.config.chain;
    let has_two_places =
        !config.archive.is_empty() && config.archive.len() + config.keepers.len() >= 2;
    (has_two_places && config.history_blocks.is_none()).then(|| bound(home))
}

fn bound(home: &Home) -> u64 {
    let disk = rustix::fs::statvfs(home.chain_dir());
    let disk = disk.map_or(0, |it| it.f_blocks.saturating_mul(it.f_frsize));
    let by_disk = if disk == 0 { MOST_BY_DEFAULT } else { MOST_BY_DEFAULT.min(disk / 4) };
    home.config.chain.history_mb.map_or(by_disk, |it| it.get().saturating_mul(1 << 20))
}

fn place(home: &Path, archive: &Archive) -> io::Result<Place> {
    let bucket = match archive {
        Archive::Folder(path) if path.to_string_lossy().contains("://") => {
            return Err(io::Error::other(
                "write a bucket as { url = \"…\", credentials = \"FILE\" }",
            ));
        }
        Archive::Folder(path) => return Place::folder(home.join(path)),
        Archive::Bucket(bucket) => bucket,
    };
    let path = home.join(&bucket.credentials);
    // The setting is not quoted before it has proved to be a file's name, since it may be the secret itself.
    let text = fs::read_to_string(&path).map(Zeroizing::new).map_err(|error| {
        io::Error::other(format!("`credentials` must name a file with KEY_ID:SECRET: {error}"))
    })?;
    ensure_private(&path).map_err(io::Error::other)?;
    let wrong = || io::Error::other(format!("{} must hold KEY_ID:SECRET", path.display()));
    let (id, secret) = text.trim().split_once(':').ok_or_else(wrong)?;
    let region = bucket.region.as_deref().unwrap_or("us-east-1");
    Place::bucket(&bucket.url, &Credentials { id, secret, region })
}
