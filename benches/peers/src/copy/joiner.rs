//! Takes either store from an empty folder to a checked copy, and notes when it became what.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::time::ClockId;
use serde_json::json;

use super::feed::{Entry, Feed};
use crate::meter::disk_bytes;
use crate::workload::Workload;
use crate::{Options, round};

/// The joiner's store, from the moment at which it can be used.
pub trait Replica {
    fn height(&self) -> u64;
    /// Takes keys in order.
    async fn read(&self, keys: &[[u8; 32]]) -> Result<Vec<Option<[u8; 6]>>>;
    /// Commits the next block, and returns the root that it computed.
    async fn apply(&mut self, changes: &[Entry]) -> Result<[u8; 32]>;
    /// Ends when all of the state is held, verified and synced to disk.
    fn whole(&self) -> impl Future<Output = Result<()>> + Send + 'static;
    /// Whatever check of itself the store offers.
    fn check(&self) -> Result<()>;
}

/// What had been spent at some moment.
struct Spent {
    time: Duration,
    cpu: Duration,
    received: u64,
    sent: u64,
}

impl Spent {
    fn since(started: Instant, feed: &Feed) -> Result<Self> {
        let (traffic, cpu) = (feed.network.traffic(), ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?);
        let (received, sent) = (traffic.received, traffic.sent);
        Ok(Self { time: started.elapsed(), cpu: cpu.into(), received, sent })
    }
}

pub async fn measure<R: Replica>(
    options: &Options,
    dir: &Path,
    open: impl AsyncFnOnce(&Feed) -> Result<R>,
) -> Result<()> {
    let account = Workload::new(options.accounts, options.keys, options.seed, 1).block()[0].key.0;
    let (started, feed) = (Instant::now(), Feed::connect()?);
    let mut replica = open(&feed).await?;
    let whole = tokio::spawn({
        let (whole, feed) = (replica.whole(), feed.clone());
        async move {
            whole.await?;
            println!("whole");
            let memory = getrusage(UsageWho::RUSAGE_SELF)?.max_rss() as f64 * 1024.0;
            anyhow::Ok((Spent::since(started, &feed)?, memory))
        }
    });

    ensure!(
        replica.read(&[account]).await?[0].is_some(),
        "an account of the first block is not there"
    );
    let first_read = Spent::since(started, &feed)?;
    catch_up(&mut replica, &feed).await?;
    let first_root = Spent::since(started, &feed)?;
    while !whole.is_finished() {
        catch_up(&mut replica, &feed).await?;
    }
    let ((whole, memory), disk) = (whole.await??, disk_bytes(dir));

    let expected = feed.expected(replica.height()).await?;
    feed.network.close();
    for entries in expected.chunks(4096) {
        let keys: Vec<_> = entries.iter().map(|entry| entry.0).collect();
        let values = entries.iter().map(|entry| Some(entry.1));
        ensure!(values.eq(replica.read(&keys).await?), "the copy has a wrong value");
    }
    replica.check()?;

    let (seconds, mb) = (|time: Duration| round(time.as_secs_f64()), |n| round(n as f64 / 1e6));
    let figures = json!({
        "first_read_s": seconds(first_read.time),
        "first_read_mb": mb(first_read.received),
        "first_root_s": seconds(first_root.time),
        "whole_s": seconds(whole.time),
        "received_mb": mb(whole.received),
        "sent_mb": mb(whole.sent),
        "cpu_s": seconds(whole.cpu),
        "memory_gb": round(memory / 1e9),
        "disk_gb": round(disk as f64 / 1e9),
        "keys_checked": expected.len(),
    });
    println!("{figures}");
    Ok(())
}

/// Applies every block that the replica lacks, which is at least one.
async fn catch_up(replica: &mut impl Replica, feed: &Feed) -> Result<()> {
    for (changes, (root, ..)) in feed.blocks(replica.height() + 1).await? {
        ensure!(replica.apply(&changes).await? == root, "the copy came to another root");
    }
    Ok(())
}
