//! What may stand between a client and a node: a proxy for HTTPS, or a liar.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use kestrel_client::ApiError;
use kestrel_ledger::{ChainId, Poll, testing::attestation};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

/// It stops when it is dropped.
pub struct Proxy {
    pub url: String,
    _runtime: Runtime,
}

fn listen() -> (Runtime, TcpListener, u16) {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let port = listener.local_addr().unwrap().port();
    (runtime, listener, port)
}

/// The answer to `path` if that asks for a poll: the first five test nodes know of nothing above `height`.
pub fn poll(path: &str, chain: &ChainId, height: u64) -> Option<Vec<u8>> {
    let nonce = path.strip_prefix("/v1/poll?nonce=")?.parse().ok()?;
    let attestations = (0..5).map(|it| attestation(it, chain, nonce, height, false)).collect();
    serde_json::to_vec(&Poll { levels: Vec::new(), attestations }).ok()
}

impl Proxy {
    /// Serves `node` at `https://localhost`. Also returns its certificate's new authority, in PEM.
    pub fn https(node: &str) -> (Self, String) {
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority =
            CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let (own, key) =
            (CertificateParams::new(["localhost".into()]), KeyPair::generate().unwrap());
        let certificate = own.unwrap().signed_by(&key, &authority).unwrap();
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![certificate.into()], key.into()).unwrap();

        let (runtime, listener, port) = listen();
        let (tls, node) = (TlsAcceptor::from(Arc::new(config)), node.replace("http://", ""));
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (client, node) = (tls.accept(client), TcpStream::connect(node.clone()));
                tokio::spawn(async {
                    copy_bidirectional(&mut client.await?, &mut node.await?).await
                });
            }
        });
        (Self { url: format!("https://localhost:{port}"), _runtime: runtime }, authority.pem())
    }

    /// Answers by itself, from a request's path and query. `None` is a refusal, and so is the JSON
    /// of an [`ApiError`].
    pub fn inventing(
        answer: impl Fn(&str) -> Option<Vec<u8>> + Clone + Send + Sync + 'static,
    ) -> Self {
        Self::answering(move |path, _| answer(path))
    }

    /// The same from the request's body too.
    pub fn answering(
        answer: impl Fn(&str, &[u8]) -> Option<Vec<u8>> + Clone + Send + Sync + 'static,
    ) -> Self {
        let (runtime, listener, port) = listen();
        let reply = async move |uri: Uri, body: Bytes| {
            let body = answer(&uri.to_string(), &body).ok_or(StatusCode::NOT_FOUND)?;
            let status = serde_json::from_slice(&body).map_or(200, |it: ApiError| it.code.status());
            Ok::<_, StatusCode>((StatusCode::from_u16(status).unwrap(), body))
        };
        runtime.spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
        Self { url: format!("http://127.0.0.1:{port}"), _runtime: runtime }
    }

    /// Like a balancer of connections before two nodes. A client gets the `first` one's answers until it
    /// has given up a connection, and then those of `node`. Like any node, the first holds a request before it refuses.
    pub fn balancing(
        first: impl Fn(&str) -> Option<&'static str> + Clone + Send + Sync + 'static,
        node: &str,
    ) -> Self {
        let (runtime, listener, port) = listen();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let (node, has_left) = (node.to_owned(), Arc::new(AtomicBool::new(false)));
        let reply = async move |uri: Uri, headers: HeaderMap| {
            let closes = headers.get("connection").is_some_and(|it| it == "close");
            if let (false, Some(answer)) = (has_left.fetch_or(closes, SeqCst), first(uri.path())) {
                let Ok(refusal) = serde_json::from_str::<ApiError>(answer) else {
                    return (StatusCode::OK, answer.into());
                };
                tokio::time::sleep(std::time::Duration::from_millis(900)).await;
                return (StatusCode::from_u16(refusal.code.status()).unwrap(), answer.into());
            }
            let reply = http.get(format!("{node}{uri}")).send().await.unwrap();
            (reply.status(), reply.bytes().await.unwrap())
        };
        runtime.spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
        Self { url: format!("http://127.0.0.1:{port}"), _runtime: runtime }
    }

    /// Passes requests on to `node`, and lets `lie` change the good replies of paths with `route` in
    /// them. A POST to that route never reaches the node, and its reply starts empty.
    pub fn lying(node: &str, route: &'static str, lie: fn(Vec<u8>) -> Vec<u8>) -> Self {
        let (runtime, listener, port) = listen();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let node = node.to_owned();
        let pass_on = async move |method: Method, uri: Uri, body: Bytes| {
            let is_target = uri.path().contains(route);
            if is_target && method == Method::POST {
                return (StatusCode::ACCEPTED, lie(Vec::new()));
            }
            let request = http.request(method, format!("{node}{uri}")).body(body);
            let reply = request.header("content-type", "application/octet-stream").send().await;
            let Ok(reply) = reply else { return (StatusCode::BAD_GATEWAY, "<html>".into()) };
            let (status, body) = (reply.status(), reply.bytes().await.unwrap_or_default().to_vec());
            (status, if is_target && status.is_success() { lie(body) } else { body })
        };
        runtime.spawn(axum::serve(listener, Router::new().fallback(pass_on)).into_future());
        Self { url: format!("http://127.0.0.1:{port}"), _runtime: runtime }
    }
}
