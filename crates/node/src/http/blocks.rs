//! Final blocks, in JSON and as they are, and their headers.
//!
//! A full block is 7 MB of JSON, so few are written at once, on blocking threads, and their bytes
//! count against a budget until the socket has taken them.

use std::sync::Arc;

use axum::{
    extract::State,
    http::{
        HeaderMap,
        header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
};
use kestrel_chain::Absent;
use kestrel_client::{ApiError, BlockAnswer, ErrorCode, Headers, schema::Number};
use kestrel_ledger::{Block, FinalProof, ProvenBlock, Transfer, Wire};
use kestrel_work::blocking;
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use super::{
    Api,
    downloads::Downloads,
    reply::{BINARY, JSON, Path, Query, Refusal, Reply},
    sender::Sender,
};

/// Blocks that are read and written out at once.
const WRITERS: usize = 2;
/// And those that must be fetched first.
const FETCHERS: usize = 4;
/// A transfer in JSON with the longest numbers.
const JSON_TRANSFER_BYTES: usize = 354;
const HEADER_BYTES: usize = 4096;

pub(super) struct Budget {
    writers: Arc<Semaphore>,
    /// For blocks that are not on the disk, which may be slow.
    pub fetchers: Arc<Semaphore>,
    pub downloads: Downloads,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let [writers, fetchers] = [WRITERS, FETCHERS].map(Semaphore::new).map(Arc::new);
        Self { writers, fetchers, downloads: Downloads::new(bytes) }
    }

    /// A large reply, which counts against the budget until the socket has taken it.
    pub fn reply(&self, sender: &Sender, bytes: Vec<u8>) -> Reply<Response> {
        let length = [(CONTENT_LENGTH, bytes.len())];
        let busy = || Refusal::new(ErrorCode::Busy, "too many large replies are being sent");
        let body = self.downloads.begin(sender.address, bytes).ok_or_else(busy)?;
        Ok((length, body).into_response())
    }
}

/// A final block with its certificate.
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = Number, Path)), responses(
    (status = 200, description = "The block", body = BlockAnswer),
    (status = 400, description = "Not a height", body = ApiError),
    (status = 404, description = "Height 0 is the genesis file", body = ApiError),
    (status = 410, description = "The operator had it dropped", body = ApiError),
    (status = 503, description = "The node does not have it yet", body = ApiError),
))]
pub(super) async fn block(
    State(api): State<Api>,
    sender: Sender,
    Path(height): Path<u64>,
    headers: HeaderMap,
) -> Reply<Response> {
    let body = write(&api, &sender, &headers, height, JSON_TRANSFER_BYTES, |block, proof, size| {
        let mut json = Vec::with_capacity(size);
        serde_json::to_writer(&mut json, &BlockAnswer::new(block, proof)).expect("plain data");
        json
    });
    Ok(([(CONTENT_TYPE, JSON)], body.await?).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RawQuery {
    /// Puts the proof that the block is final in front of it.
    #[serde(default)]
    proof: bool,
}

/// A final block in its canonical encoding: the header, then the transfers.
#[utoipa::path(get, path = "/v1/blocks/{height}/raw", params(("height" = Number, Path), RawQuery), responses(
    (status = 200, description = "The block", content_type = "application/octet-stream"),
    (status = 400, description = "Not a height", body = ApiError),
    (status = 404, description = "Height 0 is the genesis file", body = ApiError),
    (status = 410, description = "The operator had it dropped", body = ApiError),
    (status = 503, description = "The node does not have it yet", body = ApiError),
))]
pub(super) async fn raw_block(
    State(api): State<Api>,
    sender: Sender,
    Path(height): Path<u64>,
    Query(query): Query<RawQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    let body = write(
        &api,
        &sender,
        &headers,
        height,
        Transfer::SIZE,
        match query.proof {
            true => |block, proof, _| ProvenBlock { proof, block: block.clone() }.to_bytes(),
            false => |block, _, _| block.to_bytes(),
        },
    );
    Ok(([(CONTENT_TYPE, BINARY)], body.await?).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DownTo {
    /// The lowest height that is wanted. A page ends at a multiple of 1,024 in any case.
    #[serde(default)]
    #[param(value_type = Option<Number>)]
    down_to: u64,
}

/// Final headers from a height downwards, which link the blocks of retired sets to the newest set.
#[utoipa::path(get, path = "/v1/headers/{height}", params(("height" = Number, Path), DownTo), responses(
    (status = 200, description = "A page of them", body = Headers),
    (status = 400, description = "Not a height", body = ApiError),
    (status = 503, description = "The node does not have them yet", body = ApiError),
))]
pub(super) async fn headers(
    State(api): State<Api>,
    sender: Sender,
    Path(height): Path<u64>,
    Query(DownTo { down_to }): Query<DownTo>,
) -> Reply<Response> {
    let chain = &api.node()?.chain;
    let end = chain.tip().borrow().as_ref().map_or(0, |tip| tip.block.height());
    let read = chain.own_headers(Headers::page(height, down_to));
    let encode = |headers| serde_json::to_vec(&Headers { headers }).expect("plain data");
    match send(&api, &sender, &api.0.blocks.writers, read, encode).await {
        Ok(body) => Ok(([(CONTENT_TYPE, JSON)], body).into_response()),
        Err(Refusal(error)) => {
            // Behind a balancer, that tells a node that lags from a current one that lacks old headers.
            let searched = (end < height).then(|| vec![(0..=end).into()]);
            Err(ApiError { searched, ..error }.into())
        }
    }
}

async fn write(
    api: &Api,
    sender: &Sender,
    headers: &HeaderMap,
    height: u64,
    transfer_bytes: usize,
    encode: fn(&Block, FinalProof, usize) -> Vec<u8>,
) -> Reply<Response> {
    if height == 0 {
        return Err(Refusal::new(ErrorCode::NotFound, "height 0 is the genesis file"));
    }
    let chain = &api.node()?.chain;
    let read = async {
        if headers.get(CACHE_CONTROL).is_some_and(|it| it == "only-if-cached") {
            return chain.held_block(height).await;
        }
        Ok((chain.block_in_history(height).await?, chain.proof(height).await?))
    };
    let encode = move |(block, proof): (Arc<Block>, _)| {
        encode(&block, proof, HEADER_BYTES + block.records().len() * transfer_bytes)
    };
    let Budget { writers, fetchers, .. } = &api.0.blocks;
    let writers = if chain.is_elsewhere(height) { fetchers } else { writers };
    send(api, sender, writers, read, encode).await
}

/// Reads, encodes and sends something large, in its turn and within the budget.
async fn send<T: Send + 'static>(
    api: &Api,
    sender: &Sender,
    writers: &Arc<Semaphore>,
    read: impl Future<Output = Result<T, Absent>>,
    encode: impl FnOnce(T) -> Vec<u8> + Send + 'static,
) -> Reply<Response> {
    let budget = &api.0.blocks;
    let _turn = sender.acquire(1.0 / WRITERS as f64).await;
    let writer = writers.clone().acquire_owned().await;
    let contents = read.await?;
    let write = move || {
        let _writer = writer;
        encode(contents)
    };
    budget.reply(sender, blocking(write).await)
}

impl From<Absent> for Refusal {
    fn from(absent: Absent) -> Self {
        match absent {
            Absent::NotYet => Self::not_yet(absent),
            Absent::Dropped => Self::new(ErrorCode::Gone, absent),
        }
    }
}
