//! commonware's QMDB, in the variant that has least to write, to copy and to rebuild: `any`,
//! unordered, with values of a fixed size. `journal/state/peers.md` says how it was tuned.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;

use commonware_cryptography::{Sha256, sha256::Digest};
use commonware_parallel::Rayon;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::Runner;
use commonware_runtime::{BLOB_PAGE_SIZE, Spawner, Strategizer};
use commonware_storage::index::partitioned::ordered::Index;
use commonware_storage::journal::contiguous::fixed;
use commonware_storage::merkle::{self, Location, mmr::Family};
use commonware_storage::qmdb::any::{self, unordered};
use commonware_storage::translator::Translator;
use commonware_utils::sequence::FixedBytes;
use commonware_utils::{NZU64, NZUsize};
use serde::{Deserialize, Serialize};

use crate::cores;

// These two are as in its own benchmark of large databases.
const ITEMS_PER_BLOB: NonZeroU64 = NZU64!(1_000_000);
const BUFFER_BYTES: NonZeroUsize = NZUsize!(2 << 20);

pub const LOAD_BATCH: usize = 100_000;

pub type Value = FixedBytes<6>;
pub type Operation = unordered::fixed::Operation<Family, Digest, Value>;
type Update = unordered::fixed::Update<Digest, Value>;
/// The first `P` bytes of a key choose a partition of the index, which holds what `T` keeps of the rest.
pub type Db<E, T, const P: usize> = any::db::Db<
    Family,
    E,
    fixed::Journal<E, Operation>,
    Index<T, Location<Family>, P>,
    Sha256,
    Update,
    64,
    Rayon,
>;

/// Either of commonware's runtimes: the one on tokio, or the one on io_uring.
pub trait Runtime: commonware_storage::Context + Spawner + Strategizer {}

impl<E: commonware_storage::Context + Spawner + Strategizer> Runtime for E {}

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Caches {
    /// QMDB's page cache, which it uses in place of the operating system's. It rebuilds its index far
    /// faster if this holds the whole log.
    #[arg(long, default_value_t = 1024)]
    qmdb_cache_mb: usize,
    /// Entries of the cache with which it rebuilds its index, or 0.
    #[arg(long, default_value_t = 0)]
    qmdb_init_cache: usize,
}

pub fn runner(dir: &Path) -> Runner {
    let config = commonware_runtime::tokio::Config::default();
    Runner::new(config.with_storage_directory(dir).with_worker_threads(cores().get()))
}

pub fn config<T: Translator + Default>(
    context: &impl Runtime,
    tuning: &Caches,
) -> any::FixedConfig<T, Rayon, NonZeroUsize> {
    let pages = NZUsize!((tuning.qmdb_cache_mb << 20) / BLOB_PAGE_SIZE as usize);
    let page_cache = CacheRef::new(page_size(BLOB_PAGE_SIZE), pages);
    any::FixedConfig {
        merkle_config: merkle::full::Config {
            journal_partition: "tree".into(),
            metadata_partition: "metadata".into(),
            items_per_blob: ITEMS_PER_BLOB,
            write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
            strategy: context.strategy(cores()),
            page_cache: page_cache.clone(),
        },
        journal_config: fixed::Config {
            partition: "log".into(),
            items_per_blob: ITEMS_PER_BLOB,
            page_cache,
            write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        },
        translator: T::default(),
        init_cache: NonZeroUsize::new(tuning.qmdb_init_cache),
        init_buffer: BUFFER_BYTES,
        init_concurrency: cores(),
    }
}
