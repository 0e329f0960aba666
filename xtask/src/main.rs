//! The project's own commands: `cargo xtask test`, its parts, `demo`, `faults` and `check`.

mod api;
mod checker;
mod fuzz;
mod tools;
mod typescript;

use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

fn main() -> Result<()> {
    std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))?;
    let words: Vec<String> = std::env::args().skip(2).collect();
    let rest: Vec<&str> = words.iter().map(String::as_str).collect();
    match std::env::args().nth(1).as_deref() {
        Some("test") => test(),
        Some("api") => api::check(),
        Some("typescript") => typescript::check(),
        Some("fuzz") => fuzz::fuzz(&rest),
        Some("demo") => demo(),
        Some("faults") => checker::faults(&rest),
        Some("check") => checker::check(&rest),
        _ => {
            bail!(
                "usage: cargo xtask test | api | typescript | fuzz | demo | faults [--help] | check DIR"
            )
        }
    }
}

/// Everything that a change must pass.
fn test() -> Result<()> {
    cargo("fmt --all --check")?;
    install("deny")?;
    // Advisories need the network and change by the day, so they are not a test of this commit.
    cargo("deny --locked check licenses bans sources")?;
    cargo("clippy --locked --workspace --all-targets -- -D warnings")?;
    cargo("clippy --locked --workspace --all-targets --all-features -- -D warnings")?;
    cargo("test --locked --workspace --all-features")?;
    api::check()?;
    typescript::check()?;
    fuzz::test()?;
    checker::test()
}

/// A small network under load, and a blank validator that joins it.
fn demo() -> Result<()> {
    cargo("build --locked --release")?;
    cargo(
        "run --locked --release --quiet --bin kestrel-lab -- run scenarios/demo.toml --out out/demo",
    )
}

fn install(subcommand: &str) -> Result<()> {
    if Command::new("cargo").args([subcommand, "--version"]).output()?.status.success() {
        return Ok(());
    }
    cargo(&format!("install --locked cargo-{subcommand}"))
}

fn cargo(arguments: &str) -> Result<()> {
    eprintln!("$ cargo {arguments}");
    let status =
        Command::new("cargo").args(arguments.split(' ')).status().context("cannot run cargo")?;
    ensure!(status.success(), "`cargo {arguments}` failed");
    Ok(())
}
