//! The Python checker and the fault scenarios.

use std::{env, process::Command};

use anyhow::Result;

use crate::{
    python::interpreter,
    shipped,
    tools::{build_commands, cargo, run, target_folder},
};

/// The short form of the fault scenarios, with the seed that every change is tested with.
pub const SHORT_FAULTS: [&str; 4] = ["-m", "faults", "--short", "--seed=ci"];

/// Formatting and lints of all Python, and the types of the checker's source.
pub fn lint() -> Result<()> {
    let checks = [
        "-m ruff format --check",
        "-m ruff check",
        "-m mypy --config-file=checker/pyproject.toml checker/kestrel_checker checker/faults",
        "-m mypy --config-file=checker/pyproject.toml scenarios/machines",
    ];
    checks.iter().try_for_each(|line| python(&Vec::from_iter(line.split(' '))))
}

/// The checker's own tests.
pub fn test() -> Result<()> {
    python(&["-m", "pytest", "-q", "checker"])
}

/// The short form of every fault. [`shipped::build`] must have run.
pub fn short_faults() -> Result<()> {
    build_commands()?;
    let (lab, out) = (in_target("--lab", "debug/kestrel-lab")?, in_target("--out", "tmp/faults")?);
    python(&[&SHORT_FAULTS[..], &[&lab, &out, &on_shipped()?]].concat())
}

/// Runs fault scenarios on a release build, and judges their records. The whole timed batch includes the
/// [`timed`] tests.
pub fn faults(arguments: &[&str]) -> Result<()> {
    shipped::build()?;
    cargo("build --locked --release --features adversary")?;
    let lab = in_target("--lab", "release/kestrel-lab")?;
    let scenarios = python(&[&["-m", "faults", &lab, &on_shipped()?], arguments].concat());
    if is_timed_batch(arguments) { scenarios.and(timed()) } else { scenarios }
}

/// The tests that hold a node to a limit in real time, which a busy machine could fail.
pub fn timed() -> Result<()> {
    cargo("test --locked --workspace --all-features --tests -- --ignored --test-threads=1 ::timed_")
}

/// Whether the arguments name no scenario, and leave the limits on time in force.
fn is_timed_batch(arguments: &[&str]) -> bool {
    let mut words = arguments.iter();
    while let Some(word) = words.next() {
        match word.split('=').next() {
            Some("--short" | "--sum" | "--help") => return false,
            _ if !word.starts_with("--") => return false,
            _ if *word == "--large" || word.contains('=') => {}
            _ => _ = words.next(),
        }
    }
    true
}

/// Judges the record of one run.
pub fn check(arguments: &[&str]) -> Result<()> {
    python(&[&["-m", "kestrel_checker"], arguments].concat())
}

fn on_shipped() -> Result<String> {
    Ok(format!("--shipped={}", shipped::path()?.display()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timed_tests_are_part_of_every_whole_batch_that_is_not_short() {
        let is_timed = |line: &str| is_timed_batch(&Vec::from_iter(line.split_whitespace()));
        assert!(["", "--seed 1f --random 12", "--large --seed=1f"].into_iter().all(is_timed));
        assert!(!["--short", "--seed 1f skew", "--large leader", "-h"].into_iter().any(is_timed));
    }
}
