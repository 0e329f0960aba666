//! Objects in a folder or in a bucket of S3. Nothing is ever deleted there.
//!
//! Each place has threads of its own that give way to all others, and only so many calls under way. So one that
//! hangs costs nobody a thread.

use std::{
    fmt, fs,
    io::{self, ErrorKind},
    num::NonZero,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::TryStreamExt;
use kestrel_disk::{Disk, Folder};
use kestrel_work::{Pool, Urgency, blocking};
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    client::{HttpClient, HttpConnector},
};
use reqwest::{Url, redirect::Policy};
use tokio::{sync::Semaphore, time::timeout};

use super::pack;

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
    Bucket(AmazonS3, Site),
}

/// What fails as one.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Site {
    Device(u64),
    Server(String),
}

/// For a bucket.
pub struct Credentials<'a> {
    /// The id of the access key.
    pub id: &'a str,
    /// Its secret.
    pub secret: &'a str,
    /// What requests are signed for. It is no part of any address.
    pub region: &'a str,
}

/// Gives the library a client that follows no redirect and uses no proxy, so it calls only the named server.
#[derive(Debug)]
struct OnlyThisClient(reqwest::Client);

impl HttpConnector for OnlyThisClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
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
    ///
    /// Without a key the library would ask the machine's metadata service, and without an endpoint Amazon. So both are
    /// always given, and nothing is taken from the environment.
    pub fn bucket(url: &str, credentials: &Credentials) -> io::Result<Self> {
        let wrong = || io::Error::other("write a bucket as https://HOST/BUCKET, with nothing more");
        let parsed = Url::parse(url).map_err(|_| wrong())?;
        let (server, bucket) =
            (parsed.origin().ascii_serialization(), parsed.path().trim_matches('/'));
        let is_plain = |it: char| it.is_ascii_alphanumeric() || ".-_".contains(it);
        let name = format!("{server}/{bucket}");
        if !["http", "https"].contains(&parsed.scheme())
            || parsed.as_str().trim_end_matches('/') != name
            || !bucket.chars().all(is_plain)
        {
            return Err(wrong());
        }
        let Credentials { id, secret, region } = *credentials;
        if [id, secret, region]
            .iter()
            .any(|it| it.is_empty() || !it.bytes().all(|it| it.is_ascii_graphic()))
        {
            return Err(io::Error::other("its key, secret or region is empty or has a space"));
        }
        let client = reqwest::Client::builder().no_proxy().redirect(Policy::none()).http1_only();
        let client = if parsed.scheme() == "http" { client.tls_certs_only([]) } else { client };
        let store = AmazonS3Builder::new()
            .with_endpoint(&server)
            .with_bucket_name(bucket)
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_region(region)
            .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
            .with_http_connector(OnlyThisClient(client.build().map_err(io::Error::other)?));
        let site = format!("{:?}:{:?}", parsed.host_str(), parsed.port_or_known_default());
        Self::new(name, Store::Bucket(store.build().map_err(failure)?, Site::Server(site)))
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
        match self.store.clone() {
            Store::Bucket(_, site) => Ok(site),
            Store::Folder(root) => {
                let read = move || Ok(Site::Device(fs::metadata(root)?.dev()));
                self.call(PATIENCE, async { blocking(read).await }).await
            }
        }
    }

    pub(crate) async fn has(&self, name: &str) -> io::Result<bool> {
        Ok(timeout(PATIENCE, self.get(name, None)).await??.is_some())
    }

    /// As much as there is of a `part` or of the whole, and the size of the whole. `None` if there is no such object.
    pub(crate) async fn get(
        &self,
        name: &str,
        part: Option<Range<usize>>,
    ) -> io::Result<Option<(Bytes, usize)>> {
        let (store, name) = (self.store.clone(), name.to_owned());
        let read = async move {
            let wanted = part.clone().unwrap_or(0..pack::MAX_SIZE);
            let bucket = match store {
                Store::Folder(root) => return blocking(move || read(&root, &name, wanted)).await,
                Store::Bucket(bucket, _) => bucket,
            };
            let options =
                GetOptions::new().with_range(part.map(|it| it.start as u64..it.end as u64));
            let (name, is_part) = (name.into(), options.range.is_some());
            let found = match timeout(PATIENCE, bucket.get_opts(&name, options)).await? {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                // A server refuses every part of an empty object.
                Err(_)
                    if is_part
                        && timeout(PATIENCE, bucket.head(&name))
                            .await?
                            .is_ok_and(|it| it.size == 0) =>
                {
                    return Ok(Some(Default::default()));
                }
                found => found.map_err(failure)?,
            };
            let (size, mut body, mut bytes) = (found.meta.size, found.into_stream(), Vec::new());
            while bytes.len() < wanted.len()
                && let Some(more) = timeout(PATIENCE, body.try_next()).await?.map_err(failure)?
            {
                bytes.extend_from_slice(&more);
            }
            Ok(Some((bytes.into(), size as usize)))
        };
        self.call(LONG_PATIENCE, read).await
    }

    /// Whatever happens, readers get the whole old object or the whole new one.
    pub(crate) async fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        let (store, name) = (self.store.clone(), name.to_owned());
        let patience = 2 * PATIENCE + Duration::from_secs(object.len() as u64 / LEAST_RATE);
        let write = async move {
            match store {
                Store::Folder(root) => blocking(move || write(&root, &name, &object)).await,
                Store::Bucket(it, _) => {
                    it.put(&name.into(), object.into()).await.map(drop).map_err(failure)
                }
            }
        };
        self.call(patience, write).await
    }

    /// The names in one `folder` of objects.
    pub(crate) async fn list(&self, folder: String) -> io::Result<Vec<String>> {
        let store = self.store.clone();
        let list = async move {
            match store {
                Store::Folder(root) => {
                    let list = move || {
                        or_absent(&root, Folder::unlocked(&root.join(folder)))?
                            .map(|it| it.list())
                            .transpose()
                    };
                    Ok(blocking(list).await?.unwrap_or_default())
                }
                Store::Bucket(it, _) => {
                    let all =
                        it.list_with_delimiter(Some(&folder.into())).await.map_err(failure)?;
                    Ok(all
                        .objects
                        .iter()
                        .filter_map(|it| Some(it.location.filename()?.into()))
                        .collect())
                }
            }
        };
        self.call(4 * PATIENCE, list).await
    }
}

/// In one line of bounded length, since the library quotes the server's whole answer.
fn failure(error: object_store::Error) -> io::Error {
    let line = error.to_string().replace(char::is_control, " ");
    io::Error::other(String::from_iter(line.chars().take(600)))
}

/// Nothing is absent from a folder that is itself away.
fn or_absent<T>(root: &Path, opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == ErrorKind::NotFound => fs::metadata(root).map(|_| None),
        opened => opened.map(Some),
    }
}

/// Syncs the names that lead to an object, which another node may have just written.
fn sync_names(root: &Path, name: &str) -> io::Result<()> {
    Path::new(name).ancestors().skip(1).try_for_each(|it| Folder::unlocked(&root.join(it))?.sync())
}

/// A whole object counts as a copy, so it is read past the page cache, and made durable.
fn read(root: &Path, name: &str, part: Range<usize>) -> io::Result<Option<(Bytes, usize)>> {
    let (folder, file) = name.rsplit_once('/').ok_or(ErrorKind::InvalidInput)?;
    let (is_whole, path) = (part.len() == pack::MAX_SIZE, root.join(folder));
    let open = |it: Folder| if is_whole { it.open_on_device(file) } else { it.open(file) };
    let Some(file) = or_absent(root, Folder::unlocked(&path).and_then(open))? else {
        return Ok(None);
    };
    let size = file.size()? as usize;
    let mut bytes = vec![0; part.end.min(size).saturating_sub(part.start)];
    if !bytes.is_empty() {
        file.read(part.start as u64, &mut bytes)?.then_some(()).ok_or(ErrorKind::UnexpectedEof)?;
        // A link would make one file pass for two copies.
        if is_whole && fs::metadata(root.join(name))?.dev() != fs::metadata(root)?.dev() {
            return Err(io::Error::other("it is on another file system than its folder"));
        }
        if is_whole {
            file.sync().and_then(|()| sync_names(root, name))?;
        }
    }
    Ok(Some((bytes.into(), size)))
}

fn write(root: &Path, name: &str, object: &[u8]) -> io::Result<()> {
    let (folder, file) = name.rsplit_once('/').ok_or(ErrorKind::InvalidInput)?;
    let mut path = root.to_owned();
    for part in folder.split('/') {
        path.push(part);
        fs::create_dir(&path).or_else(|error| path.is_dir().then_some(()).ok_or(error))?;
    }
    let (folder, draft) =
        (Folder::unlocked(&path)?, format!("{file}.{:016x}.draft", rand::random::<u64>()));
    let written = folder.create(&draft).and_then(|it| it.write(0, object).and_then(|()| it.sync()));
    written
        .and_then(|()| folder.rename(&draft, file))
        .inspect_err(|_| drop(folder.remove(&draft)))?;
    sync_names(root, name)
}
