//! Claims a data folder for one process, one chain and one format.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
};

use kestrel_ledger::ChainId;
use serde::{Deserialize, Serialize};

use super::{HomeError, read_json, write_json};

/// Raised whenever a build can no longer read what earlier ones wrote under `data/`.
pub(super) const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    chain_id: ChainId,
}

/// Returns the lock. The kernel releases it when the process ends, so none is ever stale.
pub(super) fn claim(data: &Path, chain_id: &ChainId) -> Result<File, HomeError> {
    fs::create_dir_all(data).map_err(HomeError::io(data))?;
    let path = data.join("lock");
    let lock = File::create(&path).map_err(HomeError::io(&path))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => HomeError::InUse { path: data.into() },
        TryLockError::Error(error) => HomeError::Io { path, error },
    })?;

    let path = data.join("identity.json");
    // Not synced, which would delay a blank node's start. A power cut may thus leave the file
    // empty or zeroed, and then it is written again.
    let is_written = fs::read(&path).is_ok_and(|bytes| bytes.iter().any(|byte| *byte != 0));
    if !is_written {
        write_json(&path, &Identity { format: FORMAT, chain_id: *chain_id })?;
    }
    match read_json(&path)? {
        Identity { format: found, .. } if found != FORMAT => {
            Err(HomeError::OtherFormat { path: data.into(), found })
        }
        Identity { chain_id: found, .. } if found != *chain_id => {
            Err(HomeError::OtherChain { path: data.into(), found })
        }
        _ => Ok(lock),
    }
}
