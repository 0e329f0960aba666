//! Keeps `benches/peers` from rotting. It is a workspace of its own, so nothing else compiles it.

use std::process::Command;

use anyhow::{Context, Result};

use crate::tools::{cargo, run, target_folder};

/// Takes only idle cores and a build folder of its own, so it can run beside other checks.
pub fn check() -> Result<()> {
    cargo("fmt --check --manifest-path benches/peers/Cargo.toml")?;
    run(Command::new("nice")
        .args("-n 19 cargo clippy --quiet --locked -- -D warnings".split(' '))
        .current_dir("benches/peers")
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .env("CARGO_TARGET_DIR", target_folder()?.join("peers")))
    .context("if only its lock file is out of date, run `cargo check` in benches/peers")
}
