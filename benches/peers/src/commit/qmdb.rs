//! QMDB, through the staged batches that spare it reading a key twice.

use std::collections::VecDeque;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{Runner as _, iouring};
use commonware_storage::merkle::{Location, mmr::Family};
use commonware_storage::qmdb::any::{self, batch::Slot};
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::translator::{FourCap, Translator, TwoCap};
use kestrel_trie::Leaf;
use serde_json::json;

use super::measure::{Job, awaited};
use super::{Commit, Contender, Witness};
use crate::qmdb::{Db, LOAD_BATCH, Runtime, Value, config, runner};
use crate::workload::Workload;
use crate::{Options, cores};

/// Its documents say that an index of 65,536 partitions outgrows its compact form at 33 million keys.
const MOST_FOR_SMALL_INDEX: u32 = 30_000_000;
/// As in its own benchmark of large databases.
const PRUNE_EVERY: usize = 100;
const RING_SIZE: u32 = 1024;

pub fn run(job: &Job<'_>, path: &Path) -> Result<()> {
    if job.options.commit.qmdb_tokio {
        return runner(path).start(|context| run_in(job, context));
    }
    let ring = iouring::RingConfig { size: RING_SIZE, ..Default::default() };
    let config = iouring::Config::new().with_storage_directory(path).with_ring_config(ring);
    iouring::Runner::new(config.with_worker_threads(cores().get()))
        .start(|context| run_in(job, context))
}

async fn run_in<E: Runtime>(job: &Job<'_>, context: E) -> Result<()> {
    match job.options.accounts {
        ..=MOST_FOR_SMALL_INDEX => job.run::<Qmdb<E, FourCap, 2>>(&context).await,
        // It indexes 40 bits of a key, to save memory. A collision costs one more read.
        _ => job.run::<Qmdb<E, TwoCap, 3>>(&context).await,
    }
}

struct Qmdb<E: Runtime, T: Translator, const P: usize> {
    /// A write takes the database by value, so there is none after one that failed.
    db: Option<Db<E, T, P>>,
    /// Where the log of each kept version starts, oldest first.
    starts: VecDeque<Location<Family>>,
    retain: usize,
}

impl<E: Runtime, T: Translator, const P: usize> Qmdb<E, T, P> {
    fn take(&mut self) -> Result<Db<E, T, P>> {
        self.db.take().context("an earlier write failed")
    }
}

impl<E: Runtime, T: Translator + Default, const P: usize> Contender for Qmdb<E, T, P> {
    type Place = E;

    async fn load(context: &E, options: &Options, workload: &Workload) -> Result<Self> {
        let (mut store, mut leaves) =
            (Self::open(context, options).await?, workload.genesis().peekable());
        let mut db = store.take()?;
        while leaves.peek().is_some() {
            let batch = leaves.by_ref().take(LOAD_BATCH).fold(db.new_batch(), |batch, leaf| {
                batch.write(Digest(leaf.key.0), Some(value(&leaf)))
            });
            let batch = batch.merkleize(&db, None, &mut Proportional).await?;
            db = db.apply_batch(batch).await?.sync().await?;
        }
        Ok(Self { db: Some(db), ..store })
    }

    async fn open(context: &E, options: &Options) -> Result<Self> {
        let db = any::init(context.child("db"), config(context, &options.qmdb), None).await?;
        Ok(Self { db: Some(db), starts: VecDeque::new(), retain: options.retain as usize })
    }

    fn root(&self) -> Result<[u8; 32]> {
        Ok(self.db.as_ref().context("an earlier write failed")?.root().0)
    }

    async fn commit(&mut self, changes: &[Leaf]) -> Result<Commit> {
        let db = self.take()?;
        let (batch, to_root) = awaited(async {
            let keys: Vec<_> = changes.iter().map(|leaf| Digest(leaf.key.0)).collect();
            let (old, staged) = db.new_batch().stage(&Vec::from_iter(&keys), &db).await?;
            ensure!(old.iter().any(Option::is_some), "it found none of the accounts");
            let slots = changes.iter().map(|leaf| Slot::Put(value(leaf))).collect();
            Ok(staged.merkleize(slots, Vec::new(), None, &db, &mut Proportional).await?)
        })
        .await?;
        let (db, save) = awaited(async {
            // This syncs the log alone, from which the tree can be made again.
            let db = db.apply_batch(batch).await?.commit().await?;
            self.starts.push_back(db.sync_boundary());
            if self.starts.len() <= self.retain + PRUNE_EVERY {
                return Ok(db);
            }
            self.starts.drain(..PRUNE_EVERY);
            Ok(db.prune(self.starts[0]).await?)
        })
        .await?;
        self.db = Some(db);
        Ok(Commit { to_root, save })
    }

    /// This variant cannot prove that a value is current, so a block has no witness.
    fn witness(&self, _changes: &[Leaf]) -> Result<Option<Witness>> {
        Ok(None)
    }

    fn notes(&self) -> serde_json::Value {
        json!({ "live_operations": self.db.as_ref().map(|db| *db.bounds().end - *db.sync_boundary()) })
    }

    async fn close(mut self) -> Result<()> {
        Ok(self.take()?.sync().await.map(drop)?)
    }
}

fn value(leaf: &Leaf) -> Value {
    Value::new(leaf.value.as_bytes().try_into().expect("the workload's values have six bytes"))
}
