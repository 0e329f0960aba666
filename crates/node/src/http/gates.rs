//! Whether this node can be spared, for `kestrel wait`.

use std::time::Duration;

use axum::{Json, extract::State};
use kestrel_chain::{Chain, Leaver};
use kestrel_client::{ApiError, CheckedCopies, Leave, schema};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Api,
    reply::{Query, Refusal, Reply},
};
use crate::health;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Waited {
    /// For how long the asker has been waiting. Only disks that were read back in that time count.
    #[serde(default)]
    #[param(value_type = Option<schema::Number>)]
    waited_ms: u64,
}

/// What other disks are known to keep of this node's data, for `kestrel wait --for safe-to-wipe`.
///
/// While it is called every few seconds, the node has its peers read their disks back and show scarce blocks.
#[utoipa::path(get, path = "/v1/copies", params(Waited), responses(
    (status = 200, description = "What is known so far", body = CheckedCopies),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 503, description = "The node is starting", body = ApiError),
))]
pub(super) async fn copies(
    State(api): State<Api>,
    Query(Waited { waited_ms }): Query<Waited>,
) -> Reply<Json<CheckedCopies>> {
    check_copies(&api.node()?.chain, waited_ms, &[]).map(Json).map_err(Refusal::not_yet)
}

fn check_copies(chain: &Chain, waited_ms: u64, ahead: &[Leaver]) -> Result<CheckedCopies, String> {
    let left = chain.after_wipe(Duration::from_millis(waited_ms), ahead);
    let left = left.ok_or("the node has not counted its blocks yet")?;
    Ok(CheckedCopies {
        state_copies: left.state_copies as u64,
        scarce_blocks: left.scarce_blocks,
        scarce_headers: left.scarce_headers,
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Purpose {
    /// Asks for `safe-to-wipe`, which the asker has been waiting for so long, and not for `safe-to-stop`.
    #[param(value_type = Option<schema::Number>)]
    wipe_waited_ms: Option<u64>,
}

/// Asks for leave to stop or wipe this node, and stops nothing.
///
/// While it is called every few seconds, the node waits in line with others that are to go. Their gates count
/// without it until 30 s after the last grant.
#[utoipa::path(post, path = "/v1/leave", params(Purpose), responses(
    (status = 200, description = "It can be spared so far", body = Leave),
    (status = 400, description = "A bad query string", body = ApiError),
    (status = 503, description = "Why it cannot", body = ApiError),
))]
pub(super) async fn leave(
    State(api): State<Api>,
    Query(Purpose { wipe_waited_ms }): Query<Purpose>,
) -> Reply<Json<Leave>> {
    let (chain, status) = (&api.node()?.chain, api.status());
    chain.approach_gate();
    let judge = |ahead: &[Leaver]| {
        if let Some(waited_ms) = wipe_waited_ms {
            health::seems_safe_to_wipe(&status)?;
            health::safe_to_wipe(&status, &check_copies(chain, waited_ms, ahead)?)?;
        } else if !health::may_stop_in_a_halt(&status, chain.state_copies_in_a_halt()) {
            health::safe_to_stop(&status)?;
        }
        health::may_stop_beside(&status, ahead)
    };
    let in_turn = |ahead: &[Leaver]| {
        judge(ahead).map_err(|why| format!("another node is about to go, and then {why}"))
    };
    let (wipes, notice) = (wipe_waited_ms.is_some(), health::notice(&status));
    let granted = judge(&[]).and_then(|()| {
        if chain.expects_a_change() {
            return Err("a change of the validators is on its way, and counts on it".into());
        }
        chain.take_turn(wipes, notice, in_turn)
    });
    Ok(Json(Leave { granted: granted.map_err(Refusal::not_yet)? }))
}
