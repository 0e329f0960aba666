//! The Python client's tests: of the package as pip installs it, against a real network and a real PostgreSQL.

use std::{path::Path, process::Command};

use anyhow::Result;

use crate::{
    python::interpreter,
    tools::{build_commands, install_package, run, succeeds, target_folder},
};

/// The types of its source and its example. Ruff takes it along with all other Python.
pub fn lint() -> Result<()> {
    python("-m mypy src examples")
}

pub fn check() -> Result<()> {
    let has_server = Path::new("/usr/lib/postgresql").read_dir().is_ok_and(|mut versions| {
        versions.any(|it| it.is_ok_and(|it| it.path().join("bin/initdb").exists()))
    });
    if !has_server && !succeeds("initdb", &["--version"]) {
        install_package("postgresql")?;
    }
    build_commands()?;
    python("-m pip install --quiet --disable-pip-version-check --force-reinstall --no-deps .")?;
    python("-m pip check")?;
    python("-m pytest -q")
}

fn python(arguments: &str) -> Result<()> {
    let mut python = Command::new(interpreter("client-venv", "clients/python/requirements.txt")?);
    python.args(arguments.split(' ')).current_dir("clients/python");
    run(python.env("KESTREL", target_folder()?.join("debug/kestrel")))
}
