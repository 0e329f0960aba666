//! Whether this node can be spared, for `kestrel wait`.

use std::time::Duration;

use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use kestrel_chain::Chain;
use kestrel_client::{ApiError, CheckedCopies, ErrorCode, Leave, schema};
use kestrel_consensus::{Handle, Rehearsed};
use kestrel_gates::{Leaver, Report, Verdict};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Api,
    reply::{Query, Refusal, Reply},
};

/// By then the other validators have heard of a turn, so no more rehearse together than may go together.
const REHEARSAL_BEGINS: Duration = Duration::from_secs(3);

/// These routes change what nodes do, and nobody signs them. So they are for no web page, and with an operators'
/// port for no client.
pub(super) async fn guard(
    State((api, is_for_operators)): State<(Api, bool)>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let headers = request.headers();
    if headers.contains_key("origin")
        || headers.get("sec-fetch-site").is_some_and(|it| it != "none")
    {
        return Err(Refusal::malformed("a web page may not call this route"));
    }
    if !is_for_operators && api.0.operators.get().is_some() {
        let advice = "this route is on the operators' port: pass that as --api, or pass --home";
        return Err(Refusal::new(ErrorCode::NotFound, advice));
    }
    Ok(next.run(request).await)
}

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
    (status = 400, description = "A bad query string, or a web page's request", body = ApiError),
    (status = 404, description = "It is on the operators' port", body = ApiError),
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
    Ok(left.ok_or("the node has not counted its blocks yet")?)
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
/// without it until 30 s after the last grant. A validator also withholds a few `finalize` votes, each for at
/// most 2 s, to see five blocks become final without it.
#[utoipa::path(post, path = "/v1/leave", params(Purpose), responses(
    (status = 200, description = "It can be spared so far", body = Leave),
    (status = 400, description = "A bad query string, or a web page's request", body = ApiError),
    (status = 404, description = "It is on the operators' port", body = ApiError),
    (status = 503, description = "Why it cannot", body = ApiError),
))]
pub(super) async fn leave(
    State(api): State<Api>,
    Query(Purpose { wipe_waited_ms }): Query<Purpose>,
) -> Reply<Json<Leave>> {
    let (node, mut status) = (api.node()?, api.status());
    let stalled = node.chain.stalled_state_copies() as u64;
    status.other_copies = status.other_copies.map(|it| it.saturating_sub(stalled));
    let (chain, consensus, report) = (&node.chain, node.backend.consensus(), status.report());
    chain.approach_gate();
    let rehearsal = consensus.map_or(Ok(()), |it| watch_the_others(it, chain, &report));
    let judge = |ahead: &[Leaver]| {
        if let Some(waited_ms) = wipe_waited_ms {
            report.seems_safe_to_wipe()?;
            report.safe_to_wipe(&check_copies(chain, waited_ms, ahead)?)?;
        } else if !report.may_stop_in_a_halt(chain.state_copies_in_a_halt()) {
            report.safe_to_stop()?;
        }
        report.may_stop_beside(ahead)
    };
    let in_turn = |ahead: &[Leaver]| {
        judge(ahead).map_err(|why| format!("another node is about to go, and then {why}"))
    };
    let has_rehearsed = |ahead: &[Leaver], lasted| {
        !report.has_a_seat()
            || consensus.is_some_and(|it| {
                it.rehearse(lasted >= REHEARSAL_BEGINS);
                rehearsed(it, chain, &report, ahead) == Rehearsed::Passed
            })
    };
    let (wipes, notice) = (wipe_waited_ms.is_some(), report.notice());
    let granted = judge(&[]).and(rehearsal).and_then(|()| {
        if chain.expects_a_change() {
            return Err("a change of the validators is on its way, and counts on it".into());
        }
        chain.take_turn(wipes, notice, in_turn, has_rehearsed)
    });
    Ok(Json(Leave { granted: granted.map_err(Refusal::not_yet)? }))
}

/// Gathers evidence for the margin while that holds. A validator whose rehearsal has failed leaves the line, so
/// that the one at fault can be stopped.
fn watch_the_others(consensus: &Handle, chain: &Chain, report: &Report) -> Verdict {
    if !report.has_a_seat() || report.quorum_margin < Some(1) {
        consensus.forget_rehearsal();
        return Ok(());
    }
    consensus.rehearse(false);
    match rehearsed(consensus, chain, report, &[]) {
        Rehearsed::Passed | Rehearsed::Pending => Ok(()),
        Rehearsed::Failed => Err("no block became final while it withheld its votes, so another \
            validator that says that it signs does not, or is 2 s late. It tries again in a minute"
            .into()),
    }
}

/// The votes of those `ahead` are no evidence, nor those of a validator that has gone missing since it cast them.
fn rehearsed(consensus: &Handle, chain: &Chain, report: &Report, ahead: &[Leaver]) -> Rehearsed {
    let (set, missing) = (chain.validators(), report.missing_validators.iter());
    let gone = ahead.iter().filter_map(|it| it.index).chain(missing.map(|it| *it as usize));
    consensus.rehearsed(&set, &Vec::from_iter(gone.filter_map(|it| Some(set.get(it)?.mesh_key))))
}
