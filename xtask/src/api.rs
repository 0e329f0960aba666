//! Checks of a real node from outside: its OpenAPI description under a fuzzer, its status page in
//! a browser, and the alert rules.

use std::process::Command;

use anyhow::Result;

use crate::{
    cargo,
    tools::{install_package, run, succeeds, target_folder},
};

pub fn check() -> Result<()> {
    let target = target_folder()?;
    let venv = target.join("api-venv");
    let python = |arguments: &str| {
        let mut command = Command::new(venv.join("bin/python"));
        command.args(arguments.split(' ')).env("KESTREL", target.join("debug/kestrel"));
        run(&mut command)
    };
    if !venv.join("bin/pip").exists() {
        if !succeeds("python3", &["-c", "import venv, ensurepip"]) {
            install_package("python3-venv")?;
        }
        run(Command::new("python3").args(["-m", "venv"]).arg(&venv))?;
    }
    python("-m pip install --quiet --disable-pip-version-check -r tests/api/requirements.txt")?;
    if !succeeds("chromium", &["--version"]) && install_package("chromium").is_err() {
        python("-m playwright install chromium")?;
    }
    cargo("build --locked --workspace --all-features")?;
    python("-m pytest --quiet --tb=short -p no:cacheprovider tests/api")?;

    // Its Debian package would also start a server, so it is used only where it is found.
    if succeeds("promtool", &["--version"]) {
        run(Command::new("promtool").args(["test", "rules", "deploy/alerts.test.yml"]))
    } else {
        eprintln!("promtool is not installed, so the alert rules' own tests were not run");
        Ok(())
    }
}
