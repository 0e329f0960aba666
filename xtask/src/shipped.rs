//! The program that users run: a release build with the default features.

use std::{path::PathBuf, process::Command};

use anyhow::{Result, ensure};

use crate::tools::{cargo, target_folder};

/// Where [`build`] leaves it. Builds with other features take the place in `target/release`.
pub fn path() -> Result<PathBuf> {
    Ok(target_folder()?.join("kestrel-shipped"))
}

/// Builds it as `cargo install` does, and sees that it cannot be told to lie.
pub fn build() -> Result<()> {
    cargo("build --quiet --locked --release --package=kestrel-cli")?;
    std::fs::copy(target_folder()?.join("release/kestrel"), path()?)?;
    let help =
        Command::new(target_folder()?.join("release/kestrel")).args(["run", "--help"]).output()?;
    let can_lie = String::from_utf8_lossy(&help.stdout).contains("misbehave");
    ensure!(help.status.success() && !can_lie, "a default build must not offer --misbehave");
    Ok(())
}
