//! Refuses query parameters that a route does not take, since a misspelt `min_height` would
//! otherwise get an answer that is older than was asked for.
//!
//! What each route takes is read from the OpenAPI description, so a new route needs no code here.

use std::{collections::HashSet, sync::Arc};

use axum::{
    extract::{MatchedPath, Request, State},
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::reply::{Query, Refusal, Reply};

/// Every pair of a route and a query parameter that it takes.
pub(super) struct Parameters(HashSet<(String, String)>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Self {
        let mut known = HashSet::new();
        for (route, item) in &description.paths.paths {
            let operations = item.get.iter().chain(&item.post);
            for parameter in operations.flat_map(|it| it.parameters.iter().flatten()) {
                if let RefOr::T(parameter) = parameter
                    && parameter.parameter_in == ParameterIn::Query
                {
                    known.insert((route.clone(), parameter.name.clone()));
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
    let mut pairs = given.into_iter().map(|(name, _)| (route.as_str().to_owned(), name));
    match pairs.find(|pair| !known.0.contains(pair)) {
        Some((route, name)) => {
            Err(Refusal::malformed(format!("{route} takes no query parameter `{name}`")))
        }
        None => Ok(next.run(request).await),
    }
}
