//! The metrics that tell whether payments get through and are safe: final transfers, the oldest that waits, the
//! backups' age, the archives, and proofs against validators. What may wait for a disk is looked at between scrapes.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use kestrel_chain::{ArchiveState, HistoryReport};
use kestrel_disk::{Disk, Impatient};
use kestrel_ledger::{Block, ChainId, Genesis, unix_ms};
use kestrel_mempool::Waiting;
use kestrel_work::blocking;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::sleep;

use super::Api;
use crate::{
    evidence,
    home::{BACKED_UP_HEIGHT, GENESIS_FILE},
};

const LOOK_AT_THE_POOL: Duration = Duration::from_secs(1);
const LOOK_AT_FOLDERS: Duration = Duration::from_secs(5);

type Seconds = Gauge<f64, AtomicU64>;
type Label = [(&'static str, String); 1];

#[derive(Default)]
pub(super) struct Business {
    final_transfers: Counter,
    oldest_waiting: Seconds,
    backups: Family<Label, Seconds>,
    archives_up: Family<Label, Gauge>,
    archives_missing: Family<Label, Gauge>,
    history_bytes: Gauge,
    history_bound: Gauge,
    conflicts: Mutex<Family<Label, Gauge>>,
}

fn label(name: &'static str, value: &str) -> Label {
    [(name, value.replace(['"', '\\', '\n'], "_"))]
}

impl Business {
    fn show(&self, history: HistoryReport) {
        self.history_bytes.set(history.bytes as i64);
        self.history_bound.set(history.bound.map_or(0, |it| it.min(i64::MAX as u64) as i64));
        for ArchiveState { name, problem, missing_blocks } in history.archives {
            let (label, is_up) =
                (label("archive", &name), problem.is_none() && missing_blocks.is_some());
            self.archives_up.get_or_create(&label).set(is_up.into());
            missing_blocks.map(|it| self.archives_missing.get_or_create(&label).set(it as i64));
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Payments in the final blocks that its state has stepped through";
        registry.register("final_transfers", help, self.final_transfers.clone());
        let help = "The wait so far of its clients' oldest transfer that could apply";
        registry.register("mempool_oldest_seconds", help, self.oldest_waiting.clone());
        let help = "The age of the newest block that each folder under `backups` restores, or of 1970 if none";
        registry.register("backup_age_seconds", help, self.backups.clone());
        let help = "1 if each archive works, and is independent of the others";
        registry.register("archive_up", help, self.archives_up.clone());
        let help = "Final blocks from the oldest that each archive lacks up to the newest";
        registry.register("archive_missing_blocks", help, self.archives_missing.clone());
        let help = "The size of the blocks on its disk, or 0 without a bound in bytes";
        registry.register("history_bytes", help, self.history_bytes.clone());
        registry.register("history_bound_bytes", "That bound, or 0", self.history_bound.clone());
        let help = "Proofs in evidence/ that a validator has signed conflicting votes";
        registry.register("conflicting_votes", help, self.conflicts.lock().clone());
    }
}

impl Api {
    /// Counts the payments of a final block.
    pub fn count_final(&self, block: &Block) {
        self.0.business.final_transfers.inc_by(block.payments().count() as u64);
    }

    /// Keeps these metrics up to date for the node in `home`, which has these folders of `backups`.
    pub async fn watch_business(self, home: PathBuf, backups: Vec<PathBuf>) {
        let business = &self.0.business;
        let pool = async {
            let mut waiting = Waiting::default();
            loop {
                let (mempool, age);
                mempool = self.0.mempool.clone();
                (age, waiting) = blocking(move || (waiting.look(&mempool), waiting)).await;
                business.oldest_waiting.set(age.as_secs_f64());
                self.0.node.get().inspect(|it| business.show(it.chain.history_report()));
                sleep(LOOK_AT_THE_POOL).await;
            }
        };
        let backups =
            Vec::from_iter(backups.iter().map(|it| (it, Arc::new(Impatient::new(it.clone())))));
        let folders = async {
            loop {
                for (path, folder) in &backups {
                    let stamp_ms = self.backed_up_to(folder.clone()).await.unwrap_or(0);
                    let label = label("folder", &path.display().to_string());
                    business
                        .backups
                        .get_or_create(&label)
                        .set(unix_ms().saturating_sub(stamp_ms) as f64 / 1000.0);
                }
                let (home, conflicts) = (home.clone(), Family::<Label, Gauge>::default());
                for (key, count) in blocking(move || evidence::count(&home)).await {
                    conflicts.get_or_create(&[("validator", key.to_string())]).set(count as i64);
                }
                *business.conflicts.lock() = conflicts;
                sleep(LOOK_AT_FOLDERS).await;
            }
        };
        tokio::join!(pool, folders);
    }

    /// The timestamp of the newest block of this chain that a backup restores. Another node's backup may be ahead of this node.
    async fn backed_up_to(&self, folder: Arc<Impatient>) -> Option<u64> {
        let (names, of) = blocking(move || Some((folder.list().ok()?, chain_of(&folder)?))).await?;
        let heights =
            names.iter().filter_map(|it| it.strip_prefix(BACKED_UP_HEIGHT)?.parse::<u64>().ok());
        let (height, chain) = (heights.max()?, &self.0.node.get()?.chain);
        (of == *chain.genesis().chain_id()).then_some(())?;
        let tip = chain.tip().borrow().as_ref()?.height();
        Some(chain.header(height.min(tip)).await.ok()?.timestamp)
    }
}

/// Whose backup the folder has. Blocks on the disk.
fn chain_of(folder: &Impatient) -> Option<ChainId> {
    const MOST_BYTES: u64 = 16 << 20;
    let file = folder.open(GENESIS_FILE).ok()?;
    let mut text = vec![0; file.size().ok()?.min(MOST_BYTES) as usize];
    file.read(0, &mut text).ok()?;
    Some(*serde_json::from_slice::<Genesis>(&text).ok()?.chain_id())
}
