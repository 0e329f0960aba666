//! Finding, installing and running other programs.

use std::{
    env,
    ffi::OsStr,
    iter,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
};

use anyhow::{Context, Result, ensure};

/// Where cargo builds, as an absolute path.
pub fn target_folder() -> Result<PathBuf> {
    Ok(env::current_dir()?.join(env::var("CARGO_TARGET_DIR").unwrap_or("target".into())))
}

/// Installs a Debian package. Elsewhere, or without the right to, it says what to install.
pub fn install_package(name: &str) -> Result<()> {
    // Stages run side by side, and apt refuses to.
    static APT: Mutex<()> = Mutex::new(());
    let _turn = APT.lock();
    let advice = || format!("install {name}, and try again");
    ensure!(Path::new("/etc/debian_version").exists(), advice());
    run(Command::new("apt-get").args(["update", "-qq"])).with_context(advice)?;
    let install = ["install", "-qq", "--yes", "--no-install-recommends", name];
    run(Command::new("apt-get").args(install).env("DEBIAN_FRONTEND", "noninteractive"))
        .with_context(advice)
}

/// Whether the program is there and exits with 0. Its output is dropped.
pub fn succeeds(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
}

/// Builds `kestrel` and `kestrel-lab` with every feature. With `--examples` the dependencies have the
/// features that they have for the tests, and so are not built a second time.
pub fn build_commands() -> Result<()> {
    cargo("build --locked --workspace --all-features --bins --examples")
}

/// Runs cargo with arguments that hold no spaces.
pub fn cargo(arguments: &str) -> Result<()> {
    run(Command::new("cargo").args(arguments.split(' ')))
}

/// Shows the command, runs it, and fails if it does.
pub fn run(command: &mut Command) -> Result<()> {
    let words = iter::once(command.get_program()).chain(command.get_args());
    let shown = words.map(OsStr::to_string_lossy).collect::<Vec<_>>().join(" ");
    eprintln!("$ {shown}");
    let status = command.status().with_context(|| format!("cannot start `{shown}`"))?;
    ensure!(status.success(), "`{shown}` failed");
    Ok(())
}
