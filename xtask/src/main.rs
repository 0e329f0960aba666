//! The project's own commands. Each installs what it lacks, and may be run from any folder.

mod api;
mod checker;
mod deb;
mod fuzz;
mod gate;
mod journal;
mod lines;
mod mutants;
mod packages;
mod peers;
mod pins;
mod programs;
mod python;
mod python_client;
mod scenarios;
mod shipped;
mod sim;
mod stages;
mod tools;
mod typescript;

use std::env;

use anyhow::{Result, bail};

use self::tools::cargo;

const USAGE: &str = "usage: cargo xtask COMMAND

  quick             formatting, lints, and the tests and simulations that need no socket
  test              everything that a change must pass, with the time of each stage
  sim SEEDS [--help]
                    run whole networks in simulated time, such as the seeds 0..200
  api               fuzz a real node's API, and try its status page
  python            test the Python client against a real network and PostgreSQL
  typescript        test the TypeScript client against a real network
  packages          check that the trie, the store and the sync can be packaged, and build from that
  deb               build the Debian package, in target/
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
  journal           write the index of each folder of the journal
  lines [COMMIT...] count each crate's lines without tests
  demo              a small network under load, and a blank validator that joins it";

fn main() -> Result<()> {
    env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))?;
    let words: Vec<String> = env::args().skip(1).collect();
    match words.iter().map(String::as_str).collect::<Vec<_>>().as_slice() {
        ["quick"] => gate::quick(),
        ["test"] => gate::whole(),
        ["sim", rest @ ..] => sim::run_seeds(rest),
        ["api"] => api::check(),
        ["python"] => python_client::lint().and_then(|()| python_client::check()),
        ["typescript"] => typescript::check(),
        ["packages"] => packages::check(),
        ["deb"] => deb::build(),
        ["peers"] => peers::check(),
        ["fuzz", rest @ ..] => fuzz::fuzz(rest),
        ["pins"] => pins::check(),
        ["pins", "--update"] => pins::update(),
        ["faults", rest @ ..] => checker::faults(rest),
        ["timed"] => checker::timed(),
        ["check", rest @ ..] => checker::check(rest),
        ["mutants", rest @ ..] => mutants::command(rest),
        ["scenarios", rest @ ..] => scenarios::run_all(rest),
        ["journal"] => journal::write_indexes(),
        ["lines", rest @ ..] => lines::print(rest),
        ["demo"] => demo(),
        _ => bail!(USAGE),
    }
}

/// A small network under load, and a blank validator that joins it.
fn demo() -> Result<()> {
    cargo("build --locked --release")?;
    cargo(
        "run --locked --release --quiet --bin kestrel-lab -- run scenarios/demo.toml --out out/demo",
    )
}
