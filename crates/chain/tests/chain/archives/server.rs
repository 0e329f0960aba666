//! The part of S3 that a node uses, in memory, with faults that a real server cannot be told to have.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    extract::{DefaultBodyLimit, State},
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use kestrel_chain::{Credentials, Place};
use parking_lot::Mutex;
use reqwest::Url;
use tokio::net::TcpListener;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Ranges {
    #[default]
    Honoured,
    Ignored,
    /// It gives zeros.
    Wrong,
}

#[derive(Default)]
pub struct Content {
    /// By `BUCKET/NAME`. `None` cannot be read.
    pub objects: BTreeMap<String, Option<Bytes>>,
    pub ranges: Ranges,
    pub is_full: bool,
    /// Each key opens only the bucket of its own name.
    pub has_a_key_for_each_bucket: bool,
}

#[derive(Clone, Default)]
pub struct Server(pub Arc<Mutex<Content>>);

impl Server {
    /// Opens one more port.
    pub async fn listen(&self) -> u16 {
        self.serve(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    pub fn serve(&self, listener: TcpListener) -> u16 {
        let port = listener.local_addr().unwrap().port();
        let router = Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router.with_state(self.clone())).into_future());
        port
    }

    /// The bucket `blocks`.
    pub async fn place(&self) -> Place {
        bucket("127.0.0.1", self.listen().await, "blocks", "blocks")
    }

    pub fn get(&self, name: &str) -> Option<Bytes> {
        self.0.lock().objects.get(&format!("blocks/{name}")).cloned().flatten()
    }

    pub fn set(&self, name: &str, object: Option<Bytes>) {
        self.0.lock().objects.insert(format!("blocks/{name}"), object);
    }
}

pub fn bucket(host: &str, port: u16, name: &str, id: &str) -> Place {
    let key = Credentials { id, secret: "not-a-secret", region: "here" };
    Place::bucket(&format!("http://{host}:{port}/{name}"), &key).unwrap()
}

async fn answer(
    State(server): State<Server>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let (mut content, name) = (server.0.lock(), &uri.path()[1..]);
    let header = |name| Some(headers.get(name)?.to_str().unwrap());
    let id = header("authorization").unwrap().split(['=', '/']).nth(1).unwrap();
    if content.has_a_key_for_each_bucket && name.split('/').next() != Some(id) {
        let text = format!("<Error><Code>InvalidAccessKeyId</Code><Key>{id}</Key></Error>");
        return (StatusCode::FORBIDDEN, text).into_response();
    }
    if method == Method::PUT {
        if content.is_full {
            return StatusCode::INSUFFICIENT_STORAGE.into_response();
        }
        content.objects.insert(name.into(), Some(body));
        return [("etag", "1")].into_response();
    }
    let url = Url::parse(&format!("http://server{uri}")).unwrap();
    if let Some((_, prefix)) = url.query_pairs().find(|it| it.0 == "prefix") {
        let keys = content.objects.keys().filter_map(|it| it.strip_prefix(name)?.strip_prefix('/'));
        let about = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
        let row = |key| format!("<Contents><Key>{key}</Key>{about}</Contents>");
        let rows = String::from_iter(keys.filter(|it| it.starts_with(&*prefix)).map(row));
        return format!("<ListBucketResult>{rows}</ListBucketResult>").into_response();
    }
    let object = match content.objects.get(name) {
        None => return StatusCode::NOT_FOUND.into_response(),
        Some(None) => return StatusCode::NOT_IMPLEMENTED.into_response(),
        Some(Some(object)) => object.clone(),
    };
    let Some(range) = header("range").filter(|_| content.ranges != Ranges::Ignored) else {
        return object.into_response();
    };
    let (first, last) = range.trim_start_matches("bytes=").split_once('-').unwrap();
    let [first, last] = [first, last].map(|it| it.parse::<usize>().unwrap());
    let end = object.len().min(last + 1);
    if first >= end {
        return StatusCode::RANGE_NOT_SATISFIABLE.into_response();
    }
    let part = match content.ranges {
        Ranges::Wrong => vec![0; end - first].into(),
        _ => object.slice(first..end),
    };
    let range = [("content-range", format!("bytes {first}-{}/{}", end - 1, object.len()))];
    (StatusCode::PARTIAL_CONTENT, range, part).into_response()
}
