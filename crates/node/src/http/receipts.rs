//! Receipts, and the two kinds of leaf that protocol 3 keeps beside the accounts.

use axum::{Json, extract::State, http::HeaderMap};
use kestrel_client::{
    AccountProof, ApiError, ErrorCode, FeesAnswer, FeesQuery, LeafQuery, ReceiptAnswer,
    schema::Number,
};
use kestrel_ledger::{Receipt, block_key, fees_key};
use kestrel_trie::Key;
use kestrel_work::blocking;

use super::{
    Api, Wanted,
    accounts::find,
    pauses::reading,
    reply::{Path, Query, Refusal, Reply},
    sender::Sender,
};

impl Api {
    /// The way to some keys in the newest state, once that has reached the height `least`. A block's leaf never
    /// changes, so the node need not be current.
    pub(super) async fn prove(
        &self,
        sender: &Sender,
        keys: Vec<Key>,
        least: u64,
    ) -> Reply<AccountProof> {
        // To wait for a height must take no room.
        find(self, sender, &[], Wanted::Held(least), false).await?;
        let _room = self.0.addresses.acquire_many(keys.len() as u32).await;
        let found = find(self, sender, &keys, Wanted::Held(least), true).await?;
        blocking(move || found.proof(&keys)).await
    }
}

/// The receipt for one payment of a final block, with its proof.
#[utoipa::path(get, path = "/v1/blocks/{height}/receipts/{place}",
    params(("height" = Number, Path), ("place" = u16, Path, maximum = 65535)),
    responses(
        (status = 200, description = "The receipt", body = ReceiptAnswer),
        (status = 400, description = "Not a height, or not a place", body = ApiError),
        (status = 404, description = "No payment is there, or the block is from before protocol 3", body = ApiError),
        (status = 410, description = "The operator had the block dropped", body = ApiError),
        (status = 503, description = "The node does not have it yet", body = ApiError),
    ),
)]
pub(super) async fn receipt(
    State(api): State<Api>,
    sender: Sender,
    Path((height, place)): Path<(u64, u16)>,
) -> Reply<Json<ReceiptAnswer>> {
    let none = || {
        Refusal::new(
            ErrorCode::NotFound,
            "no payment is there, or the block is from before protocol 3",
        )
    };
    let chain_id = *api.0.genesis.chain_id();
    let make = move |block: &kestrel_ledger::Block| {
        block.records().get(usize::from(place)).filter(|it| !it.is_note())?;
        Receipt::of(chain_id, height, block.records(), place)
    };
    let height = Some(height).filter(|it| *it > 0).ok_or_else(none)?;
    let receipt = api.with_block(&sender, height, make).await?.ok_or_else(none)?;
    let proof = api.prove(&sender, vec![receipt.key()], height).await?;
    Ok(Json(ReceiptAnswer { receipt, proof }))
}

/// The way to a block's leaf in the newest state, with which an old receipt is checked against today's validators.
#[utoipa::path(get, path = "/v1/blocks/{height}/leaf", params(("height" = Number, Path), LeafQuery), responses(
    (status = 200, description = "The leaf, or its absence", body = AccountProof),
    (status = 400, description = "Not a height, or not a chain's id", body = ApiError),
    (status = 503, description = "No right answer can be given now", body = ApiError),
))]
pub(super) async fn leaf(
    State(api): State<Api>,
    sender: Sender,
    Path(height): Path<u64>,
    Query(LeafQuery { chain }): Query<LeafQuery>,
) -> Reply<Json<AccountProof>> {
    let own = *api.0.genesis.chain_id();
    let (chain, least) = chain.filter(|it| *it != own).map_or((own, height), |it| (it, 0));
    api.prove(&sender, vec![block_key(&chain, height)], least.max(1)).await.map(Json)
}

/// The sum of all fees that were burned under protocol 3.
#[utoipa::path(get, path = "/v1/fees", params(FeesQuery), responses(
    (status = 200, description = "Right for the height that it names", body = FeesAnswer),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 410, description = "The state at that height is not kept", body = ApiError),
    (status = 503, description = "No right answer can be given now", body = ApiError),
))]
pub(super) async fn fees(
    State(api): State<Api>,
    sender: Sender,
    Query(FeesQuery { height, proof }): Query<FeesQuery>,
    headers: HeaderMap,
) -> Reply<Json<FeesAnswer>> {
    let wanted = match height {
        Some(height) => Wanted::Exactly(height),
        None => Wanted::Current(api.least_current_height(reading(&headers)).await?),
    };
    let keys = [fees_key()];
    let found = find(&api, &sender, &keys, wanted, proof).await?.answer(&keys)?;
    Ok(Json(FeesAnswer {
        height: found.height,
        total: found.accounts[0].balance,
        proof: found.proof,
    }))
}
