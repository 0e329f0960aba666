//! Builds the node with cargo features that no default build has.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

/// The checkout that the lab itself was built from.
const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A binary that speaks the next protocol. That is `kestrel` itself, if it has all features.
pub fn next(kestrel: &Path) -> Result<PathBuf> {
    let version = Command::new(kestrel).arg("--version").output()?.stdout;
    match String::from_utf8_lossy(&version).contains("+next") {
        true => Ok(kestrel.into()),
        false => with_features(&["next-protocol".into()]),
    }
}

/// Returns the binary's path. It has a build folder of its own, so that it never takes the place
/// of the default build.
pub fn with_features(features: &[String]) -> Result<PathBuf> {
    let features = features.join(",");
    let folder = PathBuf::from(CHECKOUT).join("target/lab");
    eprintln!("building the node with the features {features}");
    let advice = || {
        format!("cannot build in {CHECKOUT}: pass that build as --kestrel-full or --kestrel-next")
    };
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
