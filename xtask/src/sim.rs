//! The simulator of whole networks. See `docs/simulator.md`.

use std::process::Command;

use anyhow::Result;

use crate::tools::{build_commands, run, target_folder};

/// The seeds that every change is tested with.
pub fn fixed_batch() -> Result<()> {
    run_seeds(&["0..64", "--validators=4"])
}

pub fn run_seeds(arguments: &[&str]) -> Result<()> {
    build_commands()?;
    run(Command::new(target_folder()?.join("debug/kestrel-sim")).args(arguments))
}
