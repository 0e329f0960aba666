//! The calls to a bucket of S3.

use std::{
    error::Error,
    io,
    net::SocketAddr,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig, RetryError,
    aws::{AmazonS3, AmazonS3Builder},
    client::{HttpClient, HttpConnector},
};
use reqwest::{Url, redirect::Policy};
use tokio::time::timeout;

use super::PATIENCE;
use crate::offsite::pack;

pub(super) struct Bucket {
    server: Url,
    pub(super) name: String,
    store: AmazonS3,
    /// The same server and key, for a bucket of any name.
    builder: AmazonS3Builder,
    /// Whether the last part of an object could be had only from its start.
    refuses_ranges: AtomicBool,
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

impl Bucket {
    /// Without a key the library would ask the machine's metadata service, and without an endpoint Amazon. So both are
    /// always given, and nothing is taken from the environment.
    pub(super) fn new(url: &str, credentials: &Credentials) -> io::Result<Self> {
        let wrong = || io::Error::other("write a bucket as https://HOST/BUCKET, with nothing more");
        let parsed = Url::parse(url).map_err(|_| wrong())?;
        let (server, bucket) =
            (parsed.origin().ascii_serialization(), parsed.path().trim_matches('/'));
        let is_plain = |it: char| it.is_ascii_alphanumeric() || ".-_".contains(it);
        if !["http", "https"].contains(&parsed.scheme())
            || parsed.as_str().trim_end_matches('/') != format!("{server}/{bucket}")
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
        let builder = AmazonS3Builder::new()
            .with_endpoint(&server)
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_region(region)
            .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
            .with_http_connector(OnlyThisClient(client.build().map_err(io::Error::other)?));
        let store = builder.clone().with_bucket_name(bucket).build().map_err(failure)?;
        let name = bucket.to_owned();
        Ok(Self { server: parsed, name, store, builder, refuses_ranges: false.into() })
    }

    pub(super) fn url(&self) -> String {
        format!("{}/{}", self.server.origin().ascii_serialization(), self.name)
    }

    /// Blocks on the resolver.
    pub(super) fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.server.socket_addrs(|| None)
    }

    pub(super) fn refuses_ranges(&self) -> bool {
        self.refuses_ranges.load(Relaxed)
    }

    /// Asks its own server, with its own key, for an object of the `other` bucket.
    pub(super) async fn head_in(&self, other: &Self, name: &str) -> io::Result<()> {
        let store = self.builder.clone().with_bucket_name(&other.name).build().map_err(failure)?;
        store.head(&name.into()).await.map(drop).map_err(failure)
    }

    pub(super) async fn get(
        &self,
        name: &str,
        part: Option<Range<usize>>,
    ) -> io::Result<Option<(Bytes, usize)>> {
        let Some(part) = part else { return self.read(name, None, pack::MAX_SIZE).await };
        match self.read(name, Some(part.start as u64..part.end as u64), part.len()).await {
            // A server may ignore ranges, which the library takes for a fault. And it refuses each of an empty object.
            Err(error) if error.kind() != io::ErrorKind::TimedOut => {
                let found = self.read(name, None, part.end).await?;
                self.refuses_ranges.store(true, Relaxed);
                Ok(found.map(|(start, size)| (start.slice(part.start.min(start.len())..), size)))
            }
            found => found.inspect(|_| self.refuses_ranges.store(false, Relaxed)),
        }
    }

    /// At `most` so many bytes of the answer.
    async fn read(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        most: usize,
    ) -> io::Result<Option<(Bytes, usize)>> {
        let (name, options) = (name.into(), GetOptions::new().with_range(range));
        let found = match timeout(PATIENCE, self.store.get_opts(&name, options)).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(failure)?,
        };
        let (size, mut body, mut bytes) = (found.meta.size, found.into_stream(), Vec::new());
        while bytes.len() < most
            && let Some(more) = timeout(PATIENCE, body.try_next()).await?.map_err(failure)?
        {
            bytes.extend_from_slice(&more);
        }
        bytes.truncate(most);
        Ok(Some((bytes.into(), size as usize)))
    }

    pub(super) async fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.store.put(&name.into(), object.into()).await.map(drop).map_err(failure)
    }

    pub(super) async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let all = self.store.list_with_delimiter(Some(&folder.into())).await.map_err(failure)?;
        Ok(all.objects.iter().filter_map(|it| Some(it.location.filename()?.into())).collect())
    }
}

/// In one line of bounded length. Of a server's answer it has only the status and the code, since the rest may quote
/// the key.
fn failure(error: object_store::Error) -> io::Error {
    let mut causes = std::iter::successors(Some::<&dyn Error>(&error), |it| (*it).source());
    let answer = causes.find_map(|it| it.downcast_ref::<RetryError>());
    let line = match answer.and_then(|it| Some((it.status()?, it.body()?))) {
        Some((status, body)) => {
            let code = body.split_once("<Code>").and_then(|it| it.1.split_once("</Code>"));
            let code = code.map(|it| it.0).filter(|it| it.chars().all(char::is_alphabetic));
            format!("its server answers {status} {}", code.unwrap_or_default())
        }
        None => error.to_string().replace(char::is_control, " "),
    };
    io::Error::other(String::from_iter(line.trim_end().chars().take(600)))
}
