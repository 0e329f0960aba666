//! Objects in a folder or in a bucket of S3. Nothing is ever deleted there.
//!
//! Each place has threads of its own that give way to all others, and only so many calls under way. So one that
//! hangs costs nobody a thread.

mod bucket;
mod folder;

use std::{fmt, io, num::NonZero, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use kestrel_work::{Pool, Urgency, blocking};
use tokio::{sync::Semaphore, time::timeout};

use self::bucket::Bucket;
pub use self::bucket::Credentials;
use super::site::Site;

/// For an answer, or for the next part of one.
const PATIENCE: Duration = Duration::from_secs(5);
/// For a whole object that is read.
const LONG_PATIENCE: Duration = Duration::from_secs(180);
/// The least bytes a second of a write.
const LEAST_RATE: u64 = 256 << 10;
const CALLS: usize = 16;

/// An archive's folder or bucket.
pub struct Place {
    name: String,
    store: Store,
    pool: Pool,
    calls: Arc<Semaphore>,
}

#[derive(Clone)]
enum Store {
    Folder(PathBuf),
    Bucket(Arc<Bucket>),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl Place {
    /// It does not touch the folder, and never makes it: its disk may be away.
    pub fn folder(path: PathBuf) -> io::Result<Self> {
        Self::new(path.display().to_string(), Store::Folder(path))
    }

    /// The `url` is `https://HOST/BUCKET`, or the same with `http`. It calls nobody yet.
    pub fn bucket(url: &str, credentials: &Credentials) -> io::Result<Self> {
        let bucket = Bucket::new(url, credentials)?;
        Self::new(bucket.url(), Store::Bucket(Arc::new(bucket)))
    }

    fn new(name: String, store: Store) -> io::Result<Self> {
        let pool = Pool::start("archive", Urgency::Background, NonZero::<usize>::MIN)?;
        Ok(Self { name, store, pool, calls: Arc::new(Semaphore::new(CALLS)) })
    }

    /// A call to a folder cannot be ended, so it keeps its turn after its caller has given up.
    async fn call<T: Send + 'static>(
        &self,
        patience: Duration,
        call: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let can_end = matches!(self.store, Store::Bucket(..));
        let turn = timeout(PATIENCE, self.calls.clone().acquire_owned()).await?;
        let task = self.pool.handle().spawn(async move {
            let _turn = turn;
            if can_end { timeout(patience, call).await? } else { call.await }
        });
        timeout(patience, task).await??
    }

    pub(crate) async fn site(&self) -> io::Result<Site> {
        let store = self.store.clone();
        let find = move || match store {
            Store::Folder(root) => Site::of_folder(&root),
            Store::Bucket(bucket) => Ok(Site::of_server(&bucket.addresses()?)),
        };
        self.call(PATIENCE, async { blocking(find).await }).await
    }

    pub(crate) async fn has(&self, name: &str) -> io::Result<bool> {
        Ok(timeout(PATIENCE, self.get(name, None)).await??.is_some())
    }

    /// Whether this place's server has the `other` one's bucket beside its own, as the object `name` there shows.
    pub(crate) async fn serves_bucket_of(&self, other: &Self, name: &str) -> bool {
        let (Store::Bucket(own), Store::Bucket(other)) = (&self.store, &other.store) else {
            return false;
        };
        if own.name == other.name {
            return false;
        }
        let (own, other, name) = (own.clone(), other.clone(), name.to_owned());
        self.call(PATIENCE, async move { own.head_in(&other, &name).await }).await.is_ok()
    }

    /// How many bytes come over the link for this `part` of an object.
    pub(crate) fn cost(&self, part: &Range<usize>) -> usize {
        match &self.store {
            Store::Bucket(bucket) if bucket.refuses_ranges() => part.end,
            _ => part.len(),
        }
    }

    /// As much as there is of a `part` or of the whole, and the size of the whole. `None` if there is no such object.
    pub(crate) async fn get(
        &self,
        name: &str,
        part: Option<Range<usize>>,
    ) -> io::Result<Option<(Bytes, usize)>> {
        let (store, name) = (self.store.clone(), name.to_owned());
        let read = async move {
            match store {
                Store::Folder(root) => blocking(move || folder::read(&root, &name, part)).await,
                Store::Bucket(bucket) => bucket.get(&name, part).await,
            }
        };
        self.call(LONG_PATIENCE, read).await
    }

    /// Whatever happens, readers get the whole old object or the whole new one.
    pub(crate) async fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        let (store, name) = (self.store.clone(), name.to_owned());
        let patience = 2 * PATIENCE + Duration::from_secs(object.len() as u64 / LEAST_RATE);
        let write = async move {
            match store {
                Store::Folder(root) => blocking(move || folder::write(&root, &name, &object)).await,
                Store::Bucket(bucket) => bucket.put(&name, object).await,
            }
        };
        self.call(patience, write).await
    }

    /// The names in one `folder` of objects.
    pub(crate) async fn list(&self, folder: String) -> io::Result<Vec<String>> {
        let store = self.store.clone();
        let list = async move {
            match store {
                Store::Folder(root) => blocking(move || folder::list(&root, &folder)).await,
                Store::Bucket(bucket) => bucket.list(&folder).await,
            }
        };
        self.call(4 * PATIENCE, list).await
    }
}
