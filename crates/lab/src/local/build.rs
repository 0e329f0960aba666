//! Builds the node with cargo features that no default build has.

use std::{path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};

/// The checkout that the lab itself was built from.
const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Returns the binary's path. It has a build folder of its own, so that it never takes the place
/// of the default build.
pub fn with_features(features: &[String]) -> Result<PathBuf> {
    let features = features.join(",");
    let folder = PathBuf::from(CHECKOUT).join("target/lab");
    eprintln!("building the node with the features {features}");
    let advice = || format!("cannot build in {CHECKOUT}: pass that build as --kestrel-full");
    let built = Command::new("cargo")
        .args(["build", "--locked", "--release", "--package=kestrel-cli", "--features", &features])
        .arg("--target-dir")
        .arg(&folder)
        .current_dir(CHECKOUT)
        .status()
        .with_context(advice)?;
    ensure!(built.success(), advice());
    Ok(folder.join("release/kestrel"))
}
