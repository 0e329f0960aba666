//! One method for each route. Each believes the answer.

use std::{
    error::Error as _,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_ledger::{
    Address, Block, ChainId, Change, Digest, Handover, Poll, ProvenBlock, Transfer, TransferId,
    Wire,
};
use parking_lot::Mutex;
use reqwest::{
    Certificate, RequestBuilder, Response, Url,
    header::{ACCEPT, CACHE_CONTROL, CONNECTION, CONTENT_TYPE},
    redirect::Policy,
};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    AccountAnswer, AccountQuery, AccountsAnswer, AccountsQuery, ApiError, BlockAnswer,
    BlockPayments, ChangeAccepted, ClockReading, Error, ErrorCode, Events, Handovers, Overview,
    Status, Submitted, TransferFate, Validators,
    json::parse,
    params::{
        GONE_TRIES, HELD_REFUSAL, LONGEST_TIMEOUT, MAX_BACKOFF, MAX_DOWNLOAD, MAX_REPLY_BYTES,
        MIN_BACKOFF, REFUSALS_A_CONNECTION,
    },
    portion::Portions,
    spares::Spares,
};

/// A connection to one node's API. Clones share their sockets.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    /// The connections for [`Self::account`].
    queries: reqwest::Client,
    /// It may have a user and a password, which are sent as a header and must never be shown.
    base: String,
    /// The same without them.
    shown: String,
    pub(crate) timeout: Duration,
    /// The refusals since a connection was last given up.
    refusals: Arc<AtomicUsize>,
    /// Whether the last reply was a refusal that the node had held back.
    was_held: Arc<AtomicBool>,
    /// What was last refused for now.
    refused: Arc<Mutex<Option<Url>>>,
    pub(crate) portions: Arc<Portions>,
    spares: Arc<Spares>,
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Client").field(&self.shown).finish()
    }
}

impl Client {
    /// A client for the node at `url`, such as `http://127.0.0.1:9000`. Nothing is dialled yet.
    /// An `https` node must have a certificate from an authority that the system trusts.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::build(url, None)
    }

    /// The same, but trusting only the certificate authorities in `pem`.
    pub fn with_authorities(url: &str, pem: &[u8]) -> Result<Self, Error> {
        let certificates = Certificate::from_pem_bundle(pem).ok().filter(|it| !it.is_empty());
        let none = || Error::Authorities("no certificate in PEM format was given".into());
        Self::build(url, Some(certificates.ok_or_else(none)?))
    }

    fn build(url: &str, authorities: Option<Vec<Certificate>>) -> Result<Self, Error> {
        let parsed = Url::parse(url).ok().filter(|it| it.query().or(it.fragment()).is_none());
        // That is the end of a login with a slash, whose parts were taken for a host and a path.
        let parsed = parsed.filter(|it| !it.path().contains('@'));
        let authorities = match parsed.as_ref().map(Url::scheme) {
            Some("https") => authorities,
            // Plain HTTP must work on a system that has none, and loading them takes milliseconds.
            Some("http") => Some(Vec::new()),
            _ => return Err(Error::BadUrl(without_login(url))),
        };
        let spares = Arc::<Spares>::default();
        let mut builder = Self::builder().http1_only().dns_resolver(spares.clone());
        if let Some(authorities) = authorities {
            builder = builder.tls_certs_only(authorities);
        }
        let http = builder.build().map_err(|error| {
            Error::Authorities(error.source().map_or(error.to_string(), ToString::to_string))
        })?;
        let base = url.trim_end_matches('/').to_owned();
        let has_login = parsed.is_some_and(|it| it.authority().contains('@'));
        let shown = if has_login { without_login(&base) } else { base.clone() };
        Ok(Self {
            queries: http.clone(),
            http,
            base,
            shown,
            timeout: Duration::from_secs(10),
            refusals: Arc::default(),
            was_held: Arc::default(),
            refused: Arc::default(),
            portions: Arc::default(),
            spares,
        })
    }

    fn builder() -> reqwest::ClientBuilder {
        // Sooner than a node closes an idle connection, so that no request races that.
        let idle = Duration::from_secs(15);
        // A node must not be able to send its client to another host, or off HTTPS.
        reqwest::Client::builder().no_proxy().redirect(Policy::none()).pool_idle_timeout(idle)
    }

    /// Sends all queries for accounts over one HTTP/2 connection, which costs a busy node far less.
    /// The URL must be a node's own `http` address, and not a proxy's.
    pub fn with_http2_queries(self) -> Result<Self, Error> {
        let queries = Self::builder().tls_certs_only([]).http2_prior_knowledge().build().ok();
        let queries = queries.filter(|_| self.base.starts_with("http://"));
        Ok(Self { queries: queries.ok_or_else(|| Error::BadUrl(self.shown.clone()))?, ..self })
    }

    /// Sets how long one request may take. The default is 10 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(LONGEST_TIMEOUT), ..self }
    }

    /// The node's address, without a user or a password.
    pub fn url(&self) -> &str {
        &self.shown
    }

    /// What the node says about itself.
    pub async fn status(&self) -> Result<Status, Error> {
        self.json(self.get("/v1/status")).await
    }

    /// The status, with the map of held state, recent votes and peers.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.json(self.get("/v1/overview")).await
    }

    /// What other disks keep of the node's data, of those read back in the time that the caller has `waited`.
    pub async fn copies(&self, waited: Duration) -> Result<crate::CheckedCopies, Error> {
        self.json(self.get(&format!("/v1/copies?waited_ms={}", waited.as_millis()))).await
    }

    /// Asks for leave to stop the node, or to wipe it if the caller says for how long it has `waited` for that.
    pub async fn leave(&self, waited: Option<Duration>) -> Result<crate::Leave, Error> {
        let query = waited.map(|it| format!("?wipe_waited_ms={}", it.as_millis()));
        self.json(self.post(&format!("/v1/leave{}", query.unwrap_or_default()))).await
    }

    /// Succeeds if the node answers queries, and a rolling replacement may go on to the next machine.
    pub async fn ready(&self) -> Result<(), Error> {
        self.bytes(self.get("/health/ready")).await.map(drop)
    }

    /// Succeeds if the node is durable, and has read its disk back in the time that the caller has `waited`.
    pub async fn durable(&self, waited: Duration) -> Result<(), Error> {
        let path = format!("/health/durable?waited_ms={}", waited.as_millis());
        self.bytes(self.get(&path)).await.map(drop)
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
        let url = format!("{}/v1/accounts/{}", self.base, address.to_hex());
        self.json(self.queries.get(url).query(&query)).await
    }

    /// Up to [`crate::MAX_ADDRESSES`] accounts at one final height.
    pub async fn accounts(&self, query: &AccountsQuery) -> Result<AccountsAnswer, Error> {
        let (portion, count) = (&self.portions.addresses, query.addresses.len());
        let ask = || self.json(self.post("/v1/accounts").json(query));
        self.past_pruned(|| portion.measure(count, self.timeout, ask())).await
    }

    /// A page of what the node says was paid to and from an account. See also [`crate::VerifyingClient::statement`].
    pub async fn account_payments(
        &self,
        address: &Address,
        query: crate::PaymentsQuery,
    ) -> Result<crate::AccountPayments, Error> {
        let path = format!("/v1/accounts/{}/payments", address.to_hex());
        self.json(self.get(&path).query(&query)).await
    }

    /// The receipt for the payment at a `place` of a final block. See also [`crate::VerifyingClient::receipt`].
    pub async fn receipt(&self, height: u64, place: u16) -> Result<crate::ReceiptAnswer, Error> {
        let path = format!("/v1/blocks/{height}/receipts/{place}");
        self.past_pruned(|| self.json(self.get(&path))).await
    }

    /// The way to the leaf of a block of this chain, or of one that it continues.
    pub async fn leaf(&self, chain: &ChainId, height: u64) -> Result<crate::AccountProof, Error> {
        self.json(self.get(&format!("/v1/blocks/{height}/leaf?chain={chain}"))).await
    }

    /// The sum of the fees that were burned under protocol 3.
    pub async fn fees(&self, query: crate::FeesQuery) -> Result<crate::FeesAnswer, Error> {
        self.past_pruned(|| self.json(self.get("/v1/fees").query(&query))).await
    }

    /// The first block of a time, in Unix milliseconds, or later. With `stale`, the node need not be current.
    pub async fn height_at(&self, time: u64, stale: bool) -> Result<crate::HeightAnswer, Error> {
        self.json(self.get(&format!("/v1/heights?at={time}&stale={stale}"))).await
    }

    /// The first of `addresses`: as many as [`Self::accounts`] should be asked for over this node's link.
    pub fn portion_of<'a>(&self, addresses: &'a [Address]) -> &'a [Address] {
        self.portions.addresses.of(addresses)
    }

    /// Sends up to [`crate::MAX_BATCH`] transfers. Sending them again is harmless.
    pub async fn submit(&self, transfers: &[Transfer]) -> Result<Submitted, Error> {
        self.post_records("/v1/transfers", transfers).await
    }

    /// The same for whole bundles, with up to so many records. The answer counts bundles.
    pub async fn submit_bundles(&self, records: &[Transfer]) -> Result<Submitted, Error> {
        self.post_records("/v1/bundles", records).await
    }

    async fn post_records(&self, path: &str, records: &[Transfer]) -> Result<Submitted, Error> {
        let body: Vec<u8> = records.iter().flat_map(Wire::to_bytes).collect();
        let request = self.post(path).header(CONTENT_TYPE, "application/octet-stream");
        self.portions
            .transfers
            .measure(records.len(), self.timeout, self.json(request.body(body)))
            .await
    }

    /// What became of a transfer. To pay and know the outcome, use [`crate::VerifyingClient::send`].
    pub async fn transfer(&self, id: &TransferId) -> Result<TransferFate, Error> {
        self.json(self.get(&format!("/v1/transfers/{id}"))).await
    }

    /// The same from a node that has searched the blocks up to `height`, unless it has found the transfer.
    /// Nodes of `728ee5cb` refuse this as [`ErrorCode::Malformed`].
    pub async fn transfer_as_of(
        &self,
        id: &TransferId,
        height: u64,
    ) -> Result<TransferFate, Error> {
        self.json(self.get(&format!("/v1/transfers/{id}?min_height={height}"))).await
    }

    /// [`Self::transfer`] with its place or what it lacks, after a `wait` of up to 30 s for it to be final or dropped.
    /// Nodes of `728ee5cb` refuse this as [`ErrorCode::Malformed`].
    pub async fn transfer_report(
        &self,
        id: &TransferId,
        wait: Duration,
    ) -> Result<crate::TransferReport, Error> {
        let request = self.get(&format!("/v1/transfers/{id}?wait_ms={}", wait.as_millis()));
        parse(&read(self.send(request.timeout(self.timeout.saturating_add(wait))).await?).await?)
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

    /// The same only if it is on the node's own disk, or in its backups.
    pub async fn held_block(&self, height: u64) -> Result<Block, Error> {
        let request = self.get(&format!("/v1/blocks/{height}/raw"));
        let bytes = self.bytes(request.header(CACHE_CONTROL, "only-if-cached")).await?;
        Block::from_bytes(&bytes).map_err(Error::malformed)
    }

    /// [`Self::raw_block`] with the proof that it is final.
    pub async fn proven_block(&self, height: u64) -> Result<ProvenBlock, Error> {
        let path = format!("/v1/blocks/{height}/raw?proof=true");
        let bytes = self.past_pruned(|| self.bytes(self.get(&path))).await?;
        ProvenBlock::from_bytes(&bytes).map_err(Error::malformed)
    }

    /// The same for as long as bytes keep coming. The timeout is only that of a pause.
    pub(crate) async fn download(&self, height: u64) -> Result<ProvenBlock, Error> {
        let path = format!("/v1/blocks/{height}/raw?proof=true");
        let begin = self.past_pruned(|| self.send(self.get(&path).timeout(MAX_DOWNLOAD)));
        let mut response = timeout(self.timeout, begin).await.map_err(Error::too_slow)??;
        let mut body = Vec::new();
        while let Some(chunk) =
            timeout(self.timeout, response.chunk()).await.map_err(Error::too_slow)??
        {
            append(&mut body, &chunk)?;
        }
        ProvenBlock::from_bytes(&body).map_err(Error::malformed)
    }

    /// The final headers of one [page](crate::Headers::page), from `top` downwards.
    pub async fn headers(
        &self,
        top: u64,
        bottom: u64,
    ) -> Result<Vec<kestrel_ledger::Header>, Error> {
        let path = format!("/v1/headers/{}?down_to={bottom}", top);
        let (portion, count) = (&self.portions.headers, crate::Headers::page(top, bottom).count());
        let ask = || portion.measure(count, self.timeout, self.json(self.get(&path)));
        let crate::Headers { headers } = self.past_pruned(ask).await?;
        Ok(headers)
    }

    /// Repeats a request for history that is refused as gone, in case another node is behind the URL.
    async fn past_pruned<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        self.past(ErrorCode::Gone, request).await
    }

    /// Repeats a request that is refused with `code`, in case another node is behind the URL.
    pub async fn past<T, F: Future<Output = Result<T, Error>>>(
        &self,
        code: ErrorCode,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (mut repeats, mut only_closes) = (self.repeats(), false);
        loop {
            let result = request().await;
            if !result.as_ref().is_err_and(|it| it.code() == Some(code)) {
                return result;
            }
            // The request that gives up the connection still reaches the same node, so it is no try.
            only_closes = !only_closes && self.refusals.load(Relaxed) >= REFUSALS_A_CONNECTION;
            if !only_closes && repeats.next().is_none() {
                return result;
            }
        }
    }

    /// One item for each time that a request, first made now, may be repeated to reach another node.
    pub fn repeats(&self) -> impl Iterator<Item = usize> + use<> {
        let deadline = Instant::now() + self.timeout / 2;
        (1..GONE_TRIES).take_while(move |_| Instant::now() <= deadline)
    }

    /// Opens the stream of what the node says was paid to or from up to [`crate::MAX_WATCHED`]
    /// addresses. For a stream that no node can falsify, use [`crate::VerifyingClient::watch`].
    pub async fn payments(
        &self,
        addresses: &[Address],
        from_height: u64,
    ) -> Result<Events<BlockPayments>, Error> {
        let addresses = addresses.iter().map(Address::to_hex).collect::<Vec<_>>().join(",");
        let path = format!("/v1/payments?addresses={addresses}&from_height={from_height}");
        self.open(self.get(&path)).await
    }

    /// The same for up to [`crate::MAX_POSTED`] addresses or for all, and with an end if need be.
    pub async fn payments_of(
        &self,
        query: &crate::StreamQuery,
    ) -> Result<Events<BlockPayments>, Error> {
        self.open(self.post("/v1/payments").json(query)).await
    }

    /// The current validator set and the next.
    pub async fn validators(&self) -> Result<Validators, Error> {
        self.json(self.get("/v1/validators")).await
    }

    /// The node's word on its genesis. Check it against a chain id that you trust.
    pub async fn genesis(&self) -> Result<kestrel_ledger::Genesis, Error> {
        self.json(self.get("/v1/genesis")).await
    }

    /// The first handovers of `from_epoch` or later.
    pub async fn handovers(&self, from_epoch: u64) -> Result<Vec<Handover>, Error> {
        let request = self.get(&format!("/v1/handovers?from_epoch={from_epoch}"));
        // A node that is behind has no refusal for this, only an empty list.
        let request = request.header(CONNECTION, "close");
        self.json(request).await.map(|Handovers { handovers }| handovers)
    }

    /// The validators' attestations of where the chain ends, on a nonce that was just drawn.
    pub async fn poll(&self, nonce: Digest) -> Result<Poll, Error> {
        self.json(self.get(&format!("/v1/poll?nonce={nonce}"))).await
    }

    /// Sends an approved change of the validator set.
    pub async fn change_validators(&self, change: &Change) -> Result<ChangeAccepted, Error> {
        self.json(self.post("/v1/validators/changes").json(change)).await
    }

    /// Opens the stream of events. It has all that happens after this returns.
    pub async fn events(&self) -> Result<Events, Error> {
        Ok(self.open(self.get("/v1/events")).await?.tolerant())
    }

    async fn open<T>(&self, request: RequestBuilder) -> Result<Events<T>, Error> {
        let opening = timeout(self.timeout, self.spares.send(&self.http, request.build()?));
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
        parse(&self.bytes(request).await?)
    }

    async fn bytes(&self, request: RequestBuilder) -> Result<Vec<u8>, Error> {
        read(self.send(request.timeout(self.timeout)).await?).await
    }

    /// Gives up a connection that brings refusals, since a load balancer may have a better node for the next.
    async fn send(&self, mut request: RequestBuilder) -> Result<Response, Error> {
        let reset = |count| (count >= REFUSALS_A_CONNECTION).then_some(0);
        let closes = self.refusals.fetch_update(Relaxed, Relaxed, reset).is_ok();
        if closes {
            request = request.header(CONNECTION, "close");
        }
        let (http, request) = request.header(ACCEPT, ClockReading::now().to_string()).build_split();
        let request = request?;
        let url = request.url().clone();
        let (began, response) = (Instant::now(), self.spares.send(&http, request).await?);
        let status = response.status().as_u16();
        let is_held = status >= 502 && !closes && began.elapsed() >= HELD_REFUSAL;
        let was_held = self.was_held.swap(is_held, Relaxed);
        if status >= 502 {
            *self.refused.lock() = Some(url);
        } else if status < 300 && self.refused.lock().take_if(|it| *it == url).is_some() {
            // It was only asked too early.
            self.refusals.store(0, Relaxed);
        }
        let weight = match status {
            // To count this one would close the next connection, which may be the good one.
            _ if closes || response.headers().get(CONNECTION).is_some_and(|it| it == "close") => 0,
            404 | 410 => REFUSALS_A_CONNECTION,
            502.. if is_held && was_held => REFUSALS_A_CONNECTION,
            502.. => 1,
            _ => return succeeded(response).await,
        };
        self.refusals.fetch_add(weight, Relaxed);
        succeeded(response).await
    }
}

/// Repeats a call while it fails in a retryable way, and gives the last error after `retry_timeout`.
pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
    retry_timeout: Duration,
    mut call: impl FnMut() -> F,
) -> Result<T, Error> {
    let deadline = Instant::now() + retry_timeout.min(LONGEST_TIMEOUT);
    let mut pause = MIN_BACKOFF;
    loop {
        match call().await {
            Err(error) if error.is_retryable() && Instant::now() + pause < deadline => {}
            result => return result,
        }
        sleep(pause).await;
        pause = (pause * 2).min(MAX_BACKOFF);
    }
}

/// `url` without what comes between its scheme and an `@`. It need not be well formed.
fn without_login(url: &str) -> String {
    let Some((before, rest)) = url.rsplit_once('@') else { return url.to_owned() };
    let scheme = ["http://", "https://"].into_iter().find(|it| before.starts_with(it));
    format!("{}{rest}", scheme.unwrap_or_default())
}

/// The response itself, or the error that its body names.
async fn succeeded(response: Response) -> Result<Response, Error> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let error = parse(&read(response).await?);
    // A proxy's errors are not in the API's shape.
    let of_proxy = |_| ApiError {
        retryable: matches!(status.as_u16(), 408 | 429 | 502..),
        ..ApiError::new(ErrorCode::Internal, format!("the reply is {status}"))
    };
    Err(error.unwrap_or_else(of_proxy).into())
}

/// The body, up to [`MAX_REPLY_BYTES`].
async fn read(mut response: Response) -> Result<Vec<u8>, Error> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        append(&mut body, &chunk)?;
    }
    Ok(body)
}

fn append(body: &mut Vec<u8>, chunk: &[u8]) -> Result<(), Error> {
    if body.len() + chunk.len() > MAX_REPLY_BYTES {
        return Err(Error::malformed("it is too long"));
    }
    body.extend_from_slice(chunk);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
        thread,
    };

    use super::*;
    use crate::params::MAX_JSON_VALUES;

    #[test]
    fn a_reply_with_more_values_than_a_full_block_is_refused_unread() {
        let with = |lists| format!(r#"{{"x":[{}0],"status":"pending"}}"#, "[],".repeat(lists));
        assert_eq!(parse::<TransferFate>(with(9).as_bytes()).unwrap(), TransferFate::Pending);
        assert!(parse::<TransferFate>(with(MAX_JSON_VALUES / 2).as_bytes()).is_err());
    }

    /// Like a balancer of connections whose second node alone is good.
    fn refusing_on_the_first_connection(refusal: u16) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for (at, link) in listener.incoming().flatten().enumerate() {
                let status = if at == 1 { 200 } else { refusal };
                let reply = format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n");
                thread::spawn(move || {
                    let lines = BufReader::new(&link).lines().map_while(Result::ok);
                    lines
                        .filter(String::is_empty)
                        .try_for_each(|_| (&link).write_all(reply.as_bytes()))
                });
            }
        });
        Client::new(&url).unwrap()
    }

    #[tokio::test]
    async fn a_connection_that_brings_only_refusals_is_given_up() {
        for (refusal, tries) in [(503, REFUSALS_A_CONNECTION + 1), (410, 2)] {
            let client = refusing_on_the_first_connection(refusal);
            for _ in 0..tries {
                let _ = client.ready().await;
            }
            client.ready().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_repeated_request_finds_another_connection_and_keeps_the_one_that_answers() {
        for refusal in [404, 410] {
            let client =
                refusing_on_the_first_connection(refusal).with_timeout(Duration::from_secs(600));
            // That is the code of a refusal without a body.
            client.past(ErrorCode::Internal, || client.ready()).await.unwrap();
            client.ready().await.unwrap();
        }
    }
}
