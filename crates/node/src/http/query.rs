//! Refuses query parameters that a route does not take, since a misspelt `min_height` would
//! otherwise get an answer that is older than was asked for.
//!
//! What each route takes is read from the OpenAPI description, so a new route needs no code here.

use std::{collections::HashSet, sync::Arc};

use axum::{
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::reply::{Query, Refusal, Reply};

/// Every method and route, with each query parameter that they take.
pub(super) struct Parameters(HashSet<(Method, String, String)>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Self {
        let mut known = HashSet::new();
        for (route, item) in &description.paths.paths {
            for (method, operation) in [(Method::GET, &item.get), (Method::POST, &item.post)] {
                for parameter in operation.iter().flat_map(|it| it.parameters.iter().flatten()) {
                    if let RefOr::T(parameter) = parameter
                        && parameter.parameter_in == ParameterIn::Query
                    {
                        known.insert((method.clone(), route.clone(), parameter.name.clone()));
                    }
                }
            }
        }
        Self(known)
    }
}

pub(super) async fn refuse_unknown(
    State(known): State<Arc<Parameters>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let method = if request.method() == Method::POST { Method::POST } else { Method::GET };
    let mut uses = given.into_iter().map(|(name, _)| (method.clone(), route.as_str().into(), name));
    match uses.find(|it| !known.0.contains(it)) {
        Some((method, route, name)) => {
            Err(Refusal::malformed(format!("{method} {route} takes no query parameter `{name}`")))
        }
        None => Ok(next.run(request).await),
    }
}
