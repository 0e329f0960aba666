//! The pinned bytes of every message and file. `tests/pins/README.md` says what to do when they change.

use std::{fs, process::Command};

use anyhow::{Result, ensure};

use crate::{fuzz, tools::run};

const MESSAGES: &str = "tests/pins/messages.txt";

/// Holds what this build encodes against the pins. `cargo test` checks the vectors and the home.
pub fn check() -> Result<()> {
    let (pinned, made) = (fs::read_to_string(MESSAGES)?, fuzz::pins()?);
    let only_in = |one: &str, other: &str| -> Vec<String> {
        let lines = one.lines().filter(|line| !other.lines().any(|it| it == *line));
        lines.filter_map(|line| Some(line.split_once(' ')?.0.to_owned())).collect()
    };
    let mut changed = [only_in(&pinned, &made), only_in(&made, &pinned)].concat();
    changed.sort();
    changed.dedup();
    ensure!(
        changed.is_empty(),
        "these encodings have changed: {}. If that is meant, read tests/pins/README.md and run \
         `cargo xtask pins --update`",
        changed.join(", ")
    );
    Ok(())
}

pub fn update() -> Result<()> {
    fs::write(MESSAGES, fuzz::pins()?)?;
    let tests = "test --locked --workspace --all-features --test ledger --test cli -- vectors::the_vectors pins::";
    run(Command::new("cargo").args(tests.split(' ')).env("UPDATE_PINS", "1"))
}
