//! Builds the lab and the three builds of the node that the scenarios need, and runs them all.

use std::{fs, process::Command};

use anyhow::Result;

use crate::{
    checker::python_command,
    tools::{cargo, run, target_folder},
};

/// The default build comes last, so that it is the one left in `target/release`.
const BUILDS: [(&str, &str); 2] = [("kestrel-test", "adversary,baselines,filler"), ("kestrel", "")];

/// `arguments` are those of `kestrel-lab suite`.
pub fn run_all(arguments: &[&str]) -> Result<()> {
    let (release, builds) = (target_folder()?.join("release"), target_folder()?.join("scenarios"));
    fs::create_dir_all(&builds)?;
    let runs_nodes = !arguments.iter().any(|it| ["--list", "--help", "-h"].contains(it));
    for (name, features) in if runs_nodes { &BUILDS[..] } else { &BUILDS[1..] } {
        cargo(&format!("build --locked --release --features={features}"))?;
        fs::copy(release.join("kestrel"), builds.join(name))?;
    }
    fs::copy(release.join("kestrel-lab"), builds.join("kestrel-lab"))?;
    if arguments == ["--build-only"] {
        return Ok(());
    }

    let python = python_command()?;
    let mut suite = Command::new(builds.join("kestrel-lab"));
    suite.envs(python.get_envs().filter_map(|(name, value)| Some((name, value?))));
    run(suite.args(["suite", "--checker"]).arg(python.get_program()).args(arguments))
}
