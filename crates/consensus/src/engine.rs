//! Runs commonware's `simplex` engine on the other parts.
//!
//! The `handle` starts a thread, on which `wiring` puts the parts together. `epochs` runs one engine
//! for each epoch, which asks its questions through the `adapter`.

mod adapter;
mod epochs;
mod evidence;
pub(crate) mod handle;
mod wiring;
