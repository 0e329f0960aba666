//! Checks of a real node from outside: its OpenAPI description under a fuzzer, its status page in
//! a browser, and the alert rules.

use std::process::Command;

use anyhow::Result;

use crate::{
    python::interpreter,
    tools::{build_commands, install_package, run, succeeds, target_folder},
};

pub fn check() -> Result<()> {
    let kestrel = target_folder()?.join("debug/kestrel");
    let interpreter = interpreter("api-venv", "tests/api/requirements.txt")?;
    let python = |arguments: &str| {
        let mut command = Command::new(&interpreter);
        command.args(arguments.split(' ')).env("KESTREL", &kestrel);
        run(&mut command)
    };
    if !succeeds("chromium", &["--version"]) && install_package("chromium").is_err() {
        python("-m playwright install chromium")?;
    }
    build_commands()?;
    python("-m pytest --quiet --tb=short -p no:cacheprovider tests/api")?;

    // Its Debian package would also start a server, so it is used only where it is found.
    if succeeds("promtool", &["--version"]) {
        run(Command::new("promtool").args(["test", "rules", "deploy/alerts.test.yml"]))
    } else {
        eprintln!("promtool is not installed, so the alert rules' own tests were not run");
        Ok(())
    }
}
