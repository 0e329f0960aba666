//! QMDB, through the staged batches that spare it reading a key twice.

use std::collections::VecDeque;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use commonware_cryptography::sha256::Digest;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Runner as _, Supervisor};
use commonware_storage::merkle::{Location, mmr::Family};
use commonware_storage::qmdb::any::{self, batch::Slot};
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::translator::{FourCap, Translator, TwoCap};
use kestrel_trie::Leaf;
use serde_json::json;
use tokio::runtime::Handle;

use super::measure::Job;
use super::{Commit, Contender, Witness};
use crate::Options;
use crate::meter::timed;
use crate::qmdb::{Db, LOAD_BATCH, Value, config, runner};
use crate::workload::Workload;

/// Its documents say that an index of 65,536 partitions outgrows its compact form at 33 million keys.
const MOST_FOR_SMALL_INDEX: u32 = 30_000_000;
/// As in its own benchmark of large databases.
const PRUNE_EVERY: usize = 100;

pub fn run(job: &Job<'_>, path: &Path) -> Result<()> {
    runner(path).start(async |context| {
        tokio::task::block_in_place(|| match job.options.accounts {
            ..=MOST_FOR_SMALL_INDEX => job.run::<Qmdb<FourCap, 2>>(&context),
            // It indexes 40 bits of a key, to save memory. A collision costs one more read.
            _ => job.run::<Qmdb<TwoCap, 3>>(&context),
        })
    })
}

struct Qmdb<T: Translator, const P: usize> {
    /// A write takes the database by value, so there is none after one that failed.
    db: Option<Db<T, P>>,
    /// Where the log of each kept version starts, oldest first.
    starts: VecDeque<Location<Family>>,
    retain: usize,
}

impl<T: Translator, const P: usize> Qmdb<T, P> {
    fn take(&mut self) -> Result<Db<T, P>> {
        self.db.take().context("an earlier write failed")
    }
}

impl<T: Translator + Default, const P: usize> Contender for Qmdb<T, P> {
    type Place = Context;

    fn load(context: &Context, options: &Options, workload: &Workload) -> Result<Self> {
        let (mut store, mut leaves) =
            (Self::open(context, options)?, workload.genesis().peekable());
        let mut db = store.take()?;
        while leaves.peek().is_some() {
            let batch = leaves.by_ref().take(LOAD_BATCH).fold(db.new_batch(), |batch, leaf| {
                batch.write(Digest(leaf.key.0), Some(value(&leaf)))
            });
            let batch = wait(batch.merkleize(&db, None, &mut Proportional))?;
            db = wait(wait(db.apply_batch(batch))?.sync())?;
        }
        Ok(Self { db: Some(db), ..store })
    }

    fn open(context: &Context, options: &Options) -> Result<Self> {
        let db = wait(any::init(context.child("db"), config(context, &options.qmdb), None))?;
        Ok(Self { db: Some(db), starts: VecDeque::new(), retain: options.retain as usize })
    }

    fn root(&self) -> Result<[u8; 32]> {
        Ok(self.db.as_ref().context("an earlier write failed")?.root().0)
    }

    fn commit(&mut self, changes: &[Leaf]) -> Result<Commit> {
        let db = self.take()?;
        let (batch, to_root) = timed(|| {
            let keys: Vec<_> = changes.iter().map(|leaf| Digest(leaf.key.0)).collect();
            let (old, staged) = wait(db.new_batch().stage(&Vec::from_iter(&keys), &db))?;
            ensure!(old.iter().any(Option::is_some), "it found none of the accounts");
            let slots = changes.iter().map(|leaf| Slot::Put(value(leaf))).collect();
            Ok(wait(staged.merkleize(slots, Vec::new(), None, &db, &mut Proportional))?)
        })?;
        let (db, save) = timed(|| {
            // This syncs the log alone, from which the tree can be made again.
            let db = wait(wait(db.apply_batch(batch))?.commit())?;
            self.starts.push_back(db.sync_boundary());
            if self.starts.len() <= self.retain + PRUNE_EVERY {
                return Ok(db);
            }
            self.starts.drain(..PRUNE_EVERY);
            Ok(wait(db.prune(self.starts[0]))?)
        })?;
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

    fn close(mut self) -> Result<()> {
        Ok(wait(self.take()?.sync()).map(drop)?)
    }
}

fn wait<F: Future>(future: F) -> F::Output {
    Handle::current().block_on(future)
}

fn value(leaf: &Leaf) -> Value {
    Value::new(leaf.value.as_bytes().try_into().expect("the workload's values have six bytes"))
}
