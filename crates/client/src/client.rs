//! One method for each route. Each makes one request and believes the answer.

use std::time::Duration;

use kestrel_ledger::{Address, Block, Change, Handover, Transfer, TransferId, Wire};
use reqwest::{RequestBuilder, Response, Url, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::{
    AccountAnswer, AccountQuery, ApiError, BlockAnswer, ChangeAccepted, Error, Events, Handovers,
    Overview, Status, Submitted, TransferFate, Validators,
};

/// A few times the largest block in JSON. A hostile node can make a client hold no more.
const MAX_REPLY_BYTES: usize = 32 << 20;

/// A connection to one node's API. Clones share their sockets.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    base: String,
    timeout: Duration,
}

impl Client {
    /// A client for the node at `url`, such as `http://127.0.0.1:9000`. Nothing is dialled yet.
    pub fn new(url: &str) -> Result<Self, Error> {
        if !Url::parse(url).is_ok_and(|url| url.scheme() == "http") {
            return Err(Error::BadUrl(url.to_owned()));
        }
        // Sooner than a node closes an idle connection, so that no request races that.
        let idle = Duration::from_secs(15);
        let http = reqwest::Client::builder().no_proxy().pool_idle_timeout(idle).build()?;
        let base = url.trim_end_matches('/').to_owned();
        Ok(Self { http, base, timeout: Duration::from_secs(10) })
    }

    /// Sets how long one request may take. The default is 10 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The node's address.
    pub fn url(&self) -> &str {
        &self.base
    }

    /// What the node says about itself.
    pub async fn status(&self) -> Result<Status, Error> {
        self.json(self.get("/v1/status")).await
    }

    /// The status, with the map of held state, recent votes and peers.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.json(self.get("/v1/overview")).await
    }

    /// The node's metrics, as text for Prometheus.
    pub async fn metrics(&self) -> Result<String, Error> {
        String::from_utf8(self.bytes(self.get("/metrics")).await?).map_err(Error::malformed)
    }

    /// An account at a final height.
    pub async fn account(
        &self,
        address: &Address,
        query: AccountQuery,
    ) -> Result<AccountAnswer, Error> {
        self.json(self.get(&format!("/v1/accounts/{}", address.to_hex())).query(&query)).await
    }

    /// Sends up to [`crate::MAX_BATCH`] transfers. Sending them again is harmless.
    pub async fn submit(&self, transfers: &[Transfer]) -> Result<Submitted, Error> {
        let body: Vec<u8> = transfers.iter().flat_map(Wire::to_bytes).collect();
        let request = self.post("/v1/transfers").header(CONTENT_TYPE, "application/octet-stream");
        self.json(request.body(body)).await
    }

    /// What became of a transfer. To pay and know the outcome, use [`crate::VerifyingClient::send`].
    pub async fn transfer(&self, id: &TransferId) -> Result<TransferFate, Error> {
        self.json(self.get(&format!("/v1/transfers/{id}"))).await
    }

    /// A final block with its certificate.
    pub async fn block(&self, height: u64) -> Result<BlockAnswer, Error> {
        self.json(self.get(&format!("/v1/blocks/{height}"))).await
    }

    /// A final block alone, which costs both ends far less than [`Self::block`].
    pub async fn raw_block(&self, height: u64) -> Result<Block, Error> {
        let bytes = self.bytes(self.get(&format!("/v1/blocks/{height}/raw"))).await?;
        Block::from_bytes(&bytes).map_err(Error::malformed)
    }

    /// The current validator set and the next.
    pub async fn validators(&self) -> Result<Validators, Error> {
        self.json(self.get("/v1/validators")).await
    }

    /// The first handovers of `from_epoch` or later.
    pub async fn handovers(&self, from_epoch: u64) -> Result<Vec<Handover>, Error> {
        let request = self.get(&format!("/v1/handovers?from_epoch={from_epoch}"));
        self.json(request).await.map(|Handovers { handovers }| handovers)
    }

    /// Sends an approved change of the validator set.
    pub async fn change_validators(&self, change: &Change) -> Result<ChangeAccepted, Error> {
        self.json(self.post("/v1/validators/changes").json(change)).await
    }

    /// Opens the stream of events. It has all that happens after this returns.
    pub async fn events(&self) -> Result<Events, Error> {
        let opening = tokio::time::timeout(self.timeout, self.get("/v1/events").send());
        let response =
            opening.await.map_err(|_| ApiError::not_yet("the stream did not open"))??;
        Ok(Events::new(succeeded(response).await?))
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.base))
    }

    fn post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.base))
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        serde_json::from_slice(&self.bytes(request).await?).map_err(Error::malformed)
    }

    async fn bytes(&self, request: RequestBuilder) -> Result<Vec<u8>, Error> {
        read(succeeded(request.timeout(self.timeout).send().await?).await?).await
    }
}

/// Repeats a call while it fails in a retryable way, and gives the last error after `patience`.
pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
    patience: Duration,
    mut call: impl FnMut() -> F,
) -> Result<T, Error> {
    let deadline = Instant::now() + patience;
    let mut pause = Duration::from_millis(50);
    loop {
        match call().await {
            Err(error) if error.is_retryable() && Instant::now() + pause < deadline => {}
            result => return result,
        }
        sleep(pause).await;
        pause = (pause * 2).min(Duration::from_millis(250));
    }
}

/// The response itself, or the error that its body names.
async fn succeeded(response: Response) -> Result<Response, Error> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let error = serde_json::from_slice(&read(response).await?);
    Err(error.map_or_else(|_| Error::malformed(status), Error::Api))
}

/// The body, up to [`MAX_REPLY_BYTES`].
async fn read(mut response: Response) -> Result<Vec<u8>, Error> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > MAX_REPLY_BYTES {
            return Err(Error::malformed("it is too long"));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
