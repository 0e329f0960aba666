//! Keeps the transfers that a clean stop could not see final in the home, for a start soon after.

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use kestrel_chain::durable;
use kestrel_ledger::unix_ms;
use kestrel_mempool::Mempool;
use kestrel_work::blocking;
use tracing::{info, warn};

/// The time of the stop in Unix milliseconds (8 bytes), and then [`Mempool::unsettled`].
const FILE: &str = "unsettled-transfers";
/// As long as a running node keeps a transfer that lacks funds. Later its payer may have given up on it.
const KEPT_FOR: Duration = Duration::from_mins(10);
/// Only damage makes it longer.
const MOST_BYTES: u64 = 1 << 30;

/// Gives the mempool what the last stop has saved. Returns what is left of that if the mempool closes meanwhile.
pub async fn take_up(home: PathBuf, mempool: &Mempool) -> Vec<u8> {
    let path = home.join(FILE);
    let file = path.clone();
    let left = match blocking(move || read(&file)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Vec::new(),
        Err(error) => {
            warn!(%error, "the transfers that the last stop saved must be sent again");
            Vec::new()
        }
        Ok(rows) => {
            info!("taking up the transfers that the last stop saved");
            mempool.take_up(rows).await
        }
    };
    let _ = blocking(move || fs::remove_file(path)).await;
    left
}

fn read(file: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut time, mut rows) = (fs::File::open(file)?, [0; 8], Vec::new());
    file.read_exact(&mut time)?;
    if Duration::from_millis(unix_ms().abs_diff(u64::from_be_bytes(time))) > KEPT_FOR {
        return Err(io::Error::other("it was over ten minutes ago"));
    }
    file.take(MOST_BYTES).read_to_end(&mut rows)?;
    Ok(rows)
}

/// Saves all that a closed mempool holds, and what was `left` to be taken up. It blocks.
pub fn save(home: &Path, mempool: &Mempool, left: &[u8]) {
    let rows = mempool.unsettled();
    let contents = [&unix_ms().to_be_bytes(), left, &rows].concat();
    if left.len() + rows.len() > 0
        && let Err(error) = durable::replace(home, FILE, &contents)
    {
        warn!(%error, "cannot save the transfers that are not final: they must be sent again");
    }
}
