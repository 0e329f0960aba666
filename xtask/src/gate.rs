//! What a change must pass, and the part of that which is quick.

use anyhow::{Context, Result};

use crate::{
    api, checker, deb, fuzz, mutants, packages, peers, pins,
    programs::{self, Program},
    python_client, shipped, sim,
    stages::{Stages, at_most, side_by_side},
    tools::{cargo, succeeds},
    typescript,
};

const CLIPPY: &str = "clippy --locked --workspace --all-targets --all-features -- -D warnings";

/// Formatting, lints, and the tests that need no socket, among which are the simulations' fixed seeds.
pub fn quick() -> Result<()> {
    let stages = Stages::begin();
    let mut programs = build(&stages);
    programs.retain(|program| !program.opens_sockets);
    side_by_side(&[&|| lint(&stages), &|| run(&stages, 8, &programs)]);
    stages.run("simulator", sim::fixed_batch);
    stages.finish()
}

/// Everything. What computes comes before what runs real networks, which a busy machine could fail.
pub fn whole() -> Result<()> {
    let stages = Stages::begin();
    let (networks, computing): (Vec<_>, Vec<_>) =
        build(&stages).into_iter().partition(|program| program.opens_sockets);
    if computing.is_empty() {
        return stages.finish();
    }
    side_by_side(&[
        &|| run(&stages, 2, &computing),
        &|| {
            lint(&stages);
            stages.run("clippy without features", || cargo(&CLIPPY.replace(" --all-features", "")));
            stages.run("examples in comments", || {
                cargo("test -q --locked --workspace --all-features --doc")
            });
            stages.run("fuzzers' inputs", fuzz::test);
            stages.run("pinned bytes", pins::check);
        },
        &|| {
            stages.run("licences", licences);
            stages.run("packages", packages::check);
        },
        &|| _ = stages.run("benches/peers", peers::check),
        &|| _ = stages.run("release build", release),
        &|| _ = stages.run("larger model check", || larger_model_check(&computing)),
    ]);
    stages.run("simulator", sim::fixed_batch);
    stages.run("programs for the tests of keys", || {
        let needed =
            [("softhsm2", "softhsm2-util"), ("opensc", "pkcs11-tool"), ("openssl", "openssl")];
        let mut missing = needed.into_iter().filter(|it| !crate::tools::succeeds("which", &[it.1]));
        missing.try_for_each(|(package, _)| crate::tools::install_package(package))
    });
    side_by_side(&[
        &|| run(&stages, 2, &networks),
        &|| {
            stages.run("the checker's tests", checker::test);
            stages.run("API", api::check);
            stages.run("TypeScript", typescript::check);
        },
        &|| _ = stages.run("Python", python_client::check),
    ]);
    stages.run("short fault runs", checker::short_faults);
    stages.finish()
}

/// None if the build fails.
fn build(stages: &Stages) -> Vec<Program> {
    let mut programs = Vec::new();
    stages.run("build", || programs::build().map(|built| programs = built));
    programs
}

fn run(stages: &Stages, at_once: usize, programs: &[Program]) {
    at_most(at_once, programs, |program| _ = stages.run(&program.name, || program.run(&[])));
}

fn larger_model_check(programs: &[Program]) -> Result<()> {
    let model = programs.iter().find(|program| program.name == "safety/model");
    model.context("there is no model check")?.run(&["--ignored"])
}

fn lint(stages: &Stages) {
    stages.run("rustfmt", || cargo("fmt --all --check"));
    stages.run("planted bugs apply", mutants::apply_only);
    stages.run("ruff and mypy", || checker::lint().and(python_client::lint()));
    stages.run("clippy", || cargo(CLIPPY));
}

/// With its package, where the tools for that are.
fn release() -> Result<()> {
    if succeeds("dpkg-shlibdeps", &["--version"]) { deb::build() } else { shipped::build() }
}

fn licences() -> Result<()> {
    if !succeeds("cargo", &["deny", "--version"]) {
        cargo("install --quiet --debug --locked cargo-deny")?;
    }
    cargo("deny --locked check licenses bans sources")?;
    if succeeds("timeout", &["60", "cargo", "deny", "fetch", "db"]) {
        return cargo("deny --locked check advisories");
    }
    eprintln!("RustSec's database is out of reach, so no dependency was checked for advisories");
    Ok(())
}
