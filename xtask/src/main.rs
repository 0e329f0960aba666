//! The project's own commands. Each installs what it lacks, and may be run from any folder.

mod api;
mod checker;
mod fuzz;
mod lines;
mod mutants;
mod packages;
mod peers;
mod pins;
mod python;
mod scenarios;
mod tools;
mod typescript;

use std::{env, process::Command, thread};

use anyhow::{Result, bail};

use self::tools::{cargo, run, succeeds};

const USAGE: &str = "usage: cargo xtask COMMAND

  test              everything that a change must pass
  api               fuzz a real node's API, and try its status page
  typescript        test the TypeScript client against a real network
  packages          check that the trie, the store and the sync can be packaged, and build from that
  peers             check that benches/peers still compiles
  fuzz [--help]     fuzz the decoders
  pins [--update]   check or rewrite the pinned bytes of messages and files
  faults [--help]   run fault scenarios, and judge them with the checker
  timed             run the tests with limits in real time, as `faults` does after all scenarios
  check DIR         judge one run's record with the checker
  mutants [--help]  plant bugs one at a time, and see that a test catches each
  scenarios [--help]
                    run every scenario that fits this machine. --build-only makes the programs
                    for that in target/scenarios
  lines [COMMIT...] count each crate's lines without tests
  demo              a small network under load, and a blank validator that joins it";

fn main() -> Result<()> {
    env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))?;
    let words: Vec<String> = env::args().skip(1).collect();
    match words.iter().map(String::as_str).collect::<Vec<_>>().as_slice() {
        ["test"] => test(),
        ["api"] => api::check(),
        ["typescript"] => typescript::check(),
        ["packages"] => packages::check(),
        ["peers"] => peers::check(),
        ["fuzz", rest @ ..] => fuzz::fuzz(rest),
        ["pins"] => pins::check(),
        ["pins", "--update"] => pins::update(),
        ["faults", rest @ ..] => checker::faults(rest),
        ["timed"] => checker::timed(),
        ["check", rest @ ..] => checker::check(rest),
        ["mutants", rest @ ..] => mutants::command(rest),
        ["scenarios", rest @ ..] => scenarios::run_all(rest),
        ["lines", rest @ ..] => lines::print(rest),
        ["demo"] => demo(),
        _ => bail!(USAGE),
    }
}

/// Everything that a change must pass.
fn test() -> Result<()> {
    cargo("fmt --all --check")?;
    mutants::apply_only()?;
    if !succeeds("cargo", &["deny", "--version"]) {
        cargo("install --locked cargo-deny")?;
    }
    // Advisories need the network and change by the day, so they are not a test of this commit.
    cargo("deny --locked check licenses bans sources")?;
    cargo("clippy --locked --workspace --all-targets -- -D warnings")?;
    cargo("clippy --locked --workspace --all-targets --all-features -- -D warnings")?;
    // Plain `cargo test` draws new cases of each property. Here a verdict must not be one of chance.
    let tests = ["test", "--locked", "--workspace", "--all-features"];
    // Many tests run several nodes of over 100 threads each, and Linux may have only 32,768 ids for those.
    let most = thread::available_parallelism()?.get().min(16).to_string();
    let at_once = env::var("RUST_TEST_THREADS").unwrap_or(most);
    let variables = [("PROPTEST_RNG_SEED", "1"), ("RUST_TEST_THREADS", &at_once)];
    run(Command::new("cargo").args(tests).envs(variables))?;
    // The two in the foreground mostly wait for blocks, which leaves the cores to the compiler.
    thread::scope(|scope| {
        let builds = scope.spawn(|| peers::check().and_then(|()| packages::check()));
        api::check()?;
        typescript::check()?;
        builds.join().expect("it does not panic")
    })?;
    fuzz::test()?;
    checker::test()?;
    pins::check()
}

/// A small network under load, and a blank validator that joins it.
fn demo() -> Result<()> {
    cargo("build --locked --release")?;
    cargo(
        "run --locked --release --quiet --bin kestrel-lab -- run scenarios/demo.toml --out out/demo",
    )
}
