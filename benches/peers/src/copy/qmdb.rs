//! QMDB's sync engine, over Kestrel's sockets.

use std::io;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{Runner as _, Supervisor};
use commonware_storage::merkle::{Location, mmr::Family};
use commonware_storage::qmdb::any;
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::qmdb::sync::{self, Request, Response, Source, Target};
use commonware_storage::translator::FourCap;
use commonware_utils::channel::ring;
use commonware_utils::{NZUsize, non_empty_range};
use kestrel_net::{Lane, ServiceId};
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;

use super::feed::{self, Commitment, Entry, Feed, Original};
use super::joiner::{self, Replica};
use crate::Options;
use crate::qmdb::{LOAD_BATCH, Operation, Value, config, runner};

const OPERATIONS: ServiceId = ServiceId::new("operations");

type Db = crate::qmdb::Db<commonware_runtime::tokio::Context, FourCap, 2>;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Tuning {
    /// Operations in each of QMDB's requests.
    #[arg(long, default_value = "4096")]
    qmdb_fetch: NonZeroU64,
    /// Its requests on their way.
    #[arg(long, default_value = "32")]
    qmdb_requests: NonZeroUsize,
    /// Operations that it hashes at once when it rebuilds its tree.
    #[arg(long, default_value = "16384")]
    qmdb_apply: NonZeroU64,
}

pub fn serve(options: &Options, dir: &Path) -> Result<()> {
    runner(dir).start(async |context| {
        let config = config(&context, &options.qmdb);
        let db = Shared::new(any::init(context.child("db"), config, None).await?);
        let (network, served) = (feed::listen()?, db.clone());
        network.register(OPERATIONS, move |_, _, request: Bytes| {
            let (db, request) = (served.clone(), Request::decode(request));
            async move {
                let answer = db.0.read().await.serve(request.expect("only our joiner calls")).await;
                answer.expect("nothing is pruned").0.encode()
            }
        });
        feed::run(&network, options, db).await
    })
}

pub fn join(options: &Options, dir: &Path) -> Result<()> {
    let tuning = &options.copy.qmdb;
    runner(dir).start(|context| {
        joiner::measure(options, dir, async move |feed| {
            let mut targets = vec![feed.newest(1).await?];
            let (updates, update_rx) = ring::channel(NZUsize!(1));
            let mut syncing = std::pin::pin!(sync::sync::<Db, _>(sync::engine::Config {
                db_config: config(&context, &options.qmdb),
                context: context.child("db"),
                source: Remote(feed.clone()),
                target: target(targets[0].1),
                max_outstanding_requests: tuning.qmdb_requests,
                fetch_batch_size: tuning.qmdb_fetch,
                apply_batch_size: tuning.qmdb_apply,
                update_rx: Some(update_rx),
                finish_rx: None,
                reached_target_tx: None,
            }));
            let follow = async {
                loop {
                    let (height, commitment) =
                        feed.newest(targets[targets.len() - 1].0 + 1).await?;
                    targets.push((height, commitment));
                    updates.send_lossy(target(commitment));
                }
            };
            let db = tokio::select! {
                synced = &mut syncing => synced?,
                failed = follow => return failed,
            };
            let reached = targets.iter().find(|(_, (root, ..))| *root == db.root().0);
            let height = reached.context("it reached a root that was no target")?.0;
            Ok(Synced { db: Shared::new(db), height })
        })
    })
}

fn target((root, start, end): Commitment) -> Target<Family, Digest> {
    Target::new(Digest(root), non_empty_range!(Location::new(start), Location::new(end)))
}

/// The server, as the sync engine sees it.
struct Remote(Feed);

impl Source for Remote {
    type Family = Family;
    type Digest = Digest;
    type Op = Operation;
    type Error = io::Error;

    async fn serve(&self, request: Request<Family>) -> sync::source::Result<Self> {
        let reply = self.0.network.call(&self.0.server, OPERATIONS, Lane::Bulk, request.encode());
        let (reply, most) = (reply.await.map_err(io::Error::other)?, request.max_ops().get());
        Ok((Response::decode_cfg(reply, &(most as usize, ())).map_err(io::Error::other)?, None))
    }
}

/// A write takes the database by value, so there is none while it is under way.
#[derive(Clone)]
struct Shared(Arc<RwLock<Option<Db>>>);

impl Shared {
    fn new(db: Db) -> Self {
        Self(Arc::new(RwLock::new(Some(db))))
    }
}

impl Original for Shared {
    async fn load(&mut self, mut entries: impl Iterator<Item = Entry>) -> Result<()> {
        loop {
            let batch: Vec<_> = entries.by_ref().take(LOAD_BATCH).collect();
            if batch.is_empty() {
                return Ok(());
            }
            self.commit(&batch).await?;
        }
    }

    /// Requests are served while the root is computed, and while the disk syncs.
    async fn commit(&mut self, changes: &[Entry]) -> Result<Commitment> {
        let reading = self.0.read().await;
        let db = reading.as_ref().context("an earlier write failed")?;
        let batch = changes.iter().fold(db.new_batch(), |batch, (key, value)| {
            batch.write(Digest(*key), Some(Value::new(*value)))
        });
        let batch = batch.merkleize(db, None, &mut Proportional).await?;
        drop(reading);

        let mut writing = self.0.write().await;
        let db = writing.take().context("an earlier write failed")?;
        let (db, _syncing) = db.apply_batch(batch).await?.start_sync().await?;
        let db = writing.insert(db);
        Ok((db.root().0, *db.sync_boundary(), *db.bounds().end))
    }
}

struct Synced {
    db: Shared,
    height: u64,
}

impl Replica for Synced {
    fn height(&self) -> u64 {
        self.height
    }

    async fn read(&self, keys: &[[u8; 32]]) -> Result<Vec<Option<[u8; 6]>>> {
        let keys: Vec<_> = keys.iter().copied().map(Digest).collect();
        let db = self.db.0.read().await;
        let db = db.as_ref().context("an earlier write failed")?;
        let values = db.get_many(&keys.iter().collect::<Vec<_>>()).await?;
        let bytes = |value: Value| value.as_ref().try_into().expect("it has six bytes");
        Ok(values.into_iter().map(|value| value.map(bytes)).collect())
    }

    async fn apply(&mut self, changes: &[Entry]) -> Result<[u8; 32]> {
        self.height += 1;
        Ok(self.db.commit(changes).await?.0)
    }

    /// The engine returns no database before it has synced both its log and its tree.
    fn whole(&self) -> impl Future<Output = Result<()>> + Send + 'static {
        std::future::ready(Ok(()))
    }

    /// The engine has computed the root from the log on disk already.
    fn check(&self) -> Result<()> {
        Ok(())
    }
}
