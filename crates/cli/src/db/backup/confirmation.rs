//! Whether a backup has every block that was final when it began. No disk can show that, but a poll can.

use std::{
    fmt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::{runtime::Builder, time::timeout};

use crate::remote::Remote;

/// A halted chain gives no poll, and must not hold up its backup.
const PATIENCE: Duration = Duration::from_secs(3);
/// The validators may know of a block that the node writes a moment later.
const WRITTEN_WITHIN: Duration = Duration::from_secs(3);

/// A poll of the validators, through the node that is backed up.
pub enum Confirmation {
    /// Nothing above this height was final.
    Polled { height: u64, at: Instant },
    /// The node is stopped or out of touch, or the chain is halted.
    Unpolled,
}

impl Confirmation {
    /// Blocks for a few seconds at most.
    pub fn take(home: &Path) -> Self {
        poll(home).map_or(Self::Unpolled, |height| Self::Polled { height, at: Instant::now() })
    }

    pub fn confirms(&self, top: u64) -> bool {
        matches!(self, Self::Polled { height, .. } if *height <= top)
    }

    /// Whether a folder that ends at `top` may well reach the poll if it waits a moment.
    pub fn is_near(&self, top: u64) -> bool {
        matches!(self, Self::Polled { height, at } if *height > top && at.elapsed() < WRITTEN_WITHIN)
    }
}

/// Why it does not confirm a folder.
impl fmt::Display for Confirmation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Polled { height, .. } => write!(f, "a validator knows of block {height}"),
            Self::Unpolled => f.write_str("the node gave no poll of the validators"),
        }
    }
}

fn poll(home: &Path) -> Result<u64> {
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut client =
            Remote::of_home(home).verifying_client()?.with_retry_timeout(Duration::ZERO);
        timeout(PATIENCE, client.poll()).await??.context("no poll")
    })
}
