//! A Kestrel node.

pub mod config;
pub mod home;
