//! Every route, and the OpenAPI description that is generated from the same list.

use std::sync::Arc;

use axum::{Router, body::Bytes, http::header, middleware, routing::get};
use kestrel_client::{
    ErrorCode,
    schema::{Cursor, Number},
};
use tower_http::cors::CorsLayer;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api, accounts, blocks, events, fates, gates, history, metrics, page, payments, query, receipts,
    reply::{JSON, Refusal},
    status, transfers, validators,
};

#[derive(OpenApi)]
#[openapi(
    components(schemas(Number, Cursor)),
    info(
        title = "Kestrel",
        description = "Bytes are hex. Balances, amounts and nonces are decimal strings. Every route \
                       answers an unknown query parameter with 400."
    )
)]
struct Description;

/// What both ports have.
fn about_the_node(api: &Api, is_for_operators: bool) -> OpenApiRouter<Api> {
    let guard = middleware::from_fn_with_state((api.clone(), is_for_operators), gates::guard);
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(gates::copies))
        .routes(routes!(gates::leave))
        .route_layer(guard)
        .routes(routes!(status::status))
        .routes(routes!(status::overview))
        .routes(routes!(status::live))
        .routes(routes!(status::serving))
        .routes(routes!(status::ready))
        .routes(routes!(status::durable))
        .routes(routes!(metrics::metrics))
}

pub(super) fn for_operators(api: Api) -> Router {
    finish(about_the_node(&api, true), api)
}

pub(super) fn router(api: Api) -> Router {
    let routes = about_the_node(&api, false)
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::accounts))
        .routes(routes!(history::payments))
        .routes(routes!(history::height_at))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::submit_bundles))
        .routes(routes!(fates::fate))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::raw_block))
        .routes(routes!(blocks::headers))
        .routes(routes!(receipts::receipt))
        .routes(routes!(receipts::leaf))
        .routes(routes!(receipts::fees))
        .routes(routes!(payments::payments, payments::posted))
        .routes(routes!(events::events))
        .routes(routes!(validators::genesis))
        .routes(routes!(validators::validators))
        .routes(routes!(validators::change))
        .routes(routes!(validators::handovers))
        .routes(routes!(validators::poll));
    // Any page may call: there are no cookies, and whatever changes anything is signed or refuses pages.
    finish(routes, api).layer(CorsLayer::permissive().max_age(std::time::Duration::from_secs(7200)))
}

fn finish(routes: OpenApiRouter<Api>, api: Api) -> Router {
    let (router, description) = routes.split_for_parts();
    let parameters = Arc::new(query::Parameters::of(&description));
    let description = Bytes::from(description.to_json().expect("a description is plain data"));
    router
        .route("/openapi.json", get(([(header::CONTENT_TYPE, JSON)], description)))
        .merge(page::router())
        .route_layer(middleware::from_fn_with_state(parameters, query::refuse_unknown))
        .fallback(async || Refusal::new(ErrorCode::NotFound, "no such route: see /openapi.json"))
        .method_not_allowed_fallback(async || {
            Refusal::new(ErrorCode::MethodNotAllowed, "this route does not take that method")
        })
        .layer(middleware::from_fn_with_state(api.clone(), metrics::measure))
        .with_state(api)
}
