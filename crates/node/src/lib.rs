//! A Kestrel node.

pub mod census;
pub mod config;
pub mod home;
pub mod http;
pub mod state_link;
