//! Virtual environments under `target/`, so that nothing is installed into the system's Python.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Context, Result};

use crate::tools::{install_package, run, succeeds, target_folder};

/// The interpreter of the environment `name`, which is brought up to date when `requirements` change.
pub fn interpreter(name: &str, requirements: &str) -> Result<PathBuf> {
    let venv = target_folder()?.join(name);
    let (python, installed) = (venv.join("bin/python"), venv.join("installed.txt"));
    if fs::read(&installed).ok() != Some(fs::read(requirements)?) {
        let advice = "this needs Python 3.11 or later, with `venv`";
        if !succeeds("python3", &["-c", "import venv, ensurepip"]) {
            install_package("python3-venv").context(advice)?;
        }
        run(Command::new("python3").args(["-m", "venv"]).arg(&venv)).context(advice)?;
        let install = "-m pip install --quiet --disable-pip-version-check -r";
        run(Command::new(&python).args(install.split(' ')).arg(requirements))?;
        fs::copy(requirements, installed)?;
    }
    Ok(python)
}
