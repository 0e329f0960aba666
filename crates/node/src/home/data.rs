//! Claims a data folder for one process, one chain and one format.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
};

use kestrel_ledger::ChainId;
use serde::{Deserialize, Serialize};

use super::{DATA_DIR, HomeError, chain_dir, read_json, state_dir, write_json};

/// Raised whenever a build can no longer read what earlier ones wrote under `data/`.
pub(super) const FORMAT: u32 = 2;
/// It differs from [`FORMAT`] only in the state, and in blocks that change the validators.
const PREVIOUS_FORMAT: u32 = 1;
/// Where that format has a record for each epoch that changed the validators.
const PREVIOUS_HANDOVERS: &str = "handovers-v1";
const IDENTITY_FILE: &str = "identity.json";

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    chain_id: ChainId,
}

/// Returns the lock. The kernel releases it when the process ends, so none is ever stale.
pub(super) fn claim(home: &Path, chain_id: &ChainId) -> Result<File, HomeError> {
    match lock(home, chain_id)? {
        (lock, FORMAT) => Ok(lock),
        _ => Err(HomeError::OldState { home: home.into() }),
    }
}

/// If it is cut short, the node gives the same advice again.
pub(super) fn set_state_aside(
    home: &Path,
    chain_id: &ChainId,
) -> Result<Option<PathBuf>, HomeError> {
    let ((_lock, _), state) = (lock(home, chain_id)?, state_dir(home));
    let mut names = (1..).map(|number| state.with_extension(format!("old{number}")));
    let aside = names.find(|name| !name.exists()).filter(|_| state.exists());
    if let Some(aside) = &aside {
        fs::rename(&state, aside).map_err(HomeError::io(&state))?;
    }
    let identity = Identity { format: FORMAT, chain_id: *chain_id };
    write_json(&home.join(DATA_DIR).join(IDENTITY_FILE), &identity).map(|()| aside)
}

/// The lock and the format, if the blocks are this chain's and this build can read them.
fn lock(home: &Path, chain_id: &ChainId) -> Result<(File, u32), HomeError> {
    let data = home.join(DATA_DIR);
    fs::create_dir_all(&data).map_err(HomeError::io(&data))?;
    let path = data.join("lock");
    let lock = File::create(&path).map_err(HomeError::io(&path))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => HomeError::InUse { path: data.clone() },
        TryLockError::Error(error) => HomeError::Io { path, error },
    })?;

    let path = data.join(IDENTITY_FILE);
    // Not synced, which would delay a blank node's start. A power cut may thus leave the file
    // empty or zeroed, and then it is written again.
    let is_written = fs::read(&path).is_ok_and(|bytes| bytes.iter().any(|byte| *byte != 0));
    if !is_written {
        write_json(&path, &Identity { format: FORMAT, chain_id: *chain_id })?;
    }
    let has_handovers =
        || fs::metadata(chain_dir(home).join(PREVIOUS_HANDOVERS)).is_ok_and(|file| file.len() > 0);
    match read_json(&path)? {
        Identity { format: found, .. } if ![FORMAT, PREVIOUS_FORMAT].contains(&found) => {
            Err(HomeError::OtherFormat { path: data, found })
        }
        Identity { chain_id: found, .. } if found != *chain_id => {
            Err(HomeError::OtherChain { path: data, found })
        }
        Identity { format: PREVIOUS_FORMAT, .. } if has_handovers() => {
            Err(HomeError::OldChanges { path: data })
        }
        Identity { format, .. } => Ok((lock, format)),
    }
}
