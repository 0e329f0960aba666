//! The Python checker and the fault scenarios.

use std::{env, process::Command};

use anyhow::Result;

use crate::{
    python::interpreter,
    tools::{cargo, run, target_folder},
};

/// The short form of the fault scenarios, with the seed that every change is tested with.
pub const SHORT_FAULTS: [&str; 4] = ["-m", "faults", "--short", "--seed=ci"];

/// The checker's own tests, and the short form of every fault.
pub fn test() -> Result<()> {
    python(&["-m", "ruff", "format", "--check", "checker"])?;
    python(&["-m", "ruff", "check", "checker"])?;
    python(&["-m", "pytest", "-q", "checker"])?;
    cargo("build --locked --workspace --all-features")?;
    let (lab, out) = (in_target("--lab", "debug/kestrel-lab")?, in_target("--out", "tmp/faults")?);
    python(&[&SHORT_FAULTS[..], &[&lab, &out]].concat())
}

/// Runs fault scenarios on a release build, and judges their records.
pub fn faults(arguments: &[&str]) -> Result<()> {
    cargo("build --locked --release --features adversary,next-protocol")?;
    let lab = in_target("--lab", "release/kestrel-lab")?;
    python(&[&["-m", "faults", &lab], arguments].concat())
}

/// Judges the record of one run.
pub fn check(arguments: &[&str]) -> Result<()> {
    python(&[&["-m", "kestrel_checker"], arguments].concat())
}

fn in_target(option: &str, path: &str) -> Result<String> {
    Ok(format!("{option}={}", target_folder()?.join(path).display()))
}

fn python(arguments: &[&str]) -> Result<()> {
    run(python_command()?.args(arguments))
}

/// An interpreter that has the checker and all that it needs.
pub fn python_command() -> Result<Command> {
    let mut python = Command::new(interpreter("checker-venv", "checker/requirements.txt")?);
    python.env("PYTHONPATH", env::current_dir()?.join("checker"));
    Ok(python)
}
