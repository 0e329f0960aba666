//! The Python checker and the fault scenarios, in a virtual environment under `target/`.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};

use crate::cargo;

const REQUIREMENTS: &str = "checker/requirements.txt";

/// The checker's own tests, and the short form of every fault.
pub fn test() -> Result<()> {
    python(&["-m", "ruff", "format", "--check", "checker"])?;
    python(&["-m", "ruff", "check", "checker"])?;
    python(&["-m", "pytest", "-q", "checker"])?;
    cargo("build --locked --workspace --all-features")?;
    let lab = "--lab=target/debug/kestrel-lab";
    python(&["-m", "faults", "--short", "--seed=ci", lab, "--out=target/tmp/faults"])
}

/// Runs fault scenarios on a release build, and judges their records.
pub fn faults(arguments: &[&str]) -> Result<()> {
    cargo("build --locked --release --features adversary")?;
    python(&[&["-m", "faults"], arguments].concat())
}

/// Judges the record of one run.
pub fn check(arguments: &[&str]) -> Result<()> {
    python(&[&["-m", "kestrel_checker"], arguments].concat())
}

fn python(arguments: &[&str]) -> Result<()> {
    let modules = std::env::current_dir()?.join("checker");
    run(Command::new(interpreter()?).args(arguments).env("PYTHONPATH", modules))
}

fn interpreter() -> Result<PathBuf> {
    let venv = std::env::current_dir()?.join("target/checker-venv");
    let (python, installed) = (venv.join("bin/python"), venv.join("installed.txt"));
    if fs::read(&installed).ok() != Some(fs::read(REQUIREMENTS)?) {
        run(Command::new("python3").args(["-m", "venv"]).arg(&venv))
            .context("the checker needs Python 3.11 or later, with `venv`")?;
        run(Command::new(&python).args(["-m", "pip", "install", "-q", "-r", REQUIREMENTS]))?;
        fs::copy(REQUIREMENTS, installed)?;
    }
    Ok(python)
}

fn run(command: &mut Command) -> Result<()> {
    let words: Vec<_> = command.get_args().map(|word| word.to_string_lossy()).collect();
    let shown = format!("python {}", words.join(" "));
    eprintln!("$ {shown}");
    ensure!(command.status().context("cannot run Python")?.success(), "`{shown}` failed");
    Ok(())
}
