//! The status page. Its files are in the binary, and its policy lets it load nothing else.

use axum::{
    Router,
    http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    routing::get,
};

use super::Api;

const POLICY: &str = "default-src 'self'; img-src data:";

pub(super) fn router() -> Router<Api> {
    let file = |media_type, text| {
        get(([(CONTENT_TYPE, media_type), (CONTENT_SECURITY_POLICY, POLICY)], text))
    };
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("page/index.html")))
        .route("/page.css", file("text/css", include_str!("page/page.css")))
        .route("/page.js", file("text/javascript", include_str!("page/page.js")))
}
