//! A Kestrel node.

pub mod census;
pub mod config;
pub mod home;
pub mod state_link;
