//! Finding, installing and running other programs.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

pub fn target_folder() -> Result<PathBuf> {
    Ok(env::current_dir()?.join(env::var("CARGO_TARGET_DIR").unwrap_or("target".into())))
}

pub fn install_package(name: &str) -> Result<()> {
    let advice = || format!("install {name}, and try again");
    ensure!(Path::new("/etc/debian_version").exists(), advice());
    run(Command::new("apt-get").args(["update", "-qq"])).with_context(advice)?;
    let install = ["install", "-qq", "--yes", "--no-install-recommends", name];
    run(Command::new("apt-get").args(install).env("DEBIAN_FRONTEND", "noninteractive"))
        .with_context(advice)
}

pub fn succeeds(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
}

pub fn run(command: &mut Command) -> Result<()> {
    eprintln!("$ {command:?}");
    ensure!(command.status().context("cannot start it")?.success(), "{command:?} failed");
    Ok(())
}
