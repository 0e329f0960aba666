//! One libFuzzer program for every decoder that faces a peer, a client or the disk.
//!
//! `TARGET` names what to fuzz, and its seeds are written to the folder `CORPUS`. With neither, the
//! names are listed, or with `PINS` the seeds, for `cargo xtask pins`.
//! `SCRATCH` is a folder for the targets that need real files. With `REPLAY`, a fixed list of inputs
//! is tried, and libFuzzer is not started. Run it through `cargo xtask fuzz`; `docs/fuzzing.md` says
//! what is checked.

#![no_main]

mod command;
mod disk;
mod fixture;
mod lanes;
mod ledger;
#[allow(dead_code)]
#[path = "../../crates/cli/src/params.rs"]
mod params;
mod peers;
mod replay;
mod state;
mod target;
mod text;

use std::{env, fs, path::PathBuf, process, sync::OnceLock};

use kestrel_net::Build;
use sha2::{Digest, Sha256};
use target::Target;

static TARGET: OnceLock<Target> = OnceLock::new();

libfuzzer_sys::fuzz_target!(init: choose(), |bytes: &[u8]| {
    TARGET.get().expect("chosen at the start").run(bytes);
});

/// Longer seeds are pinned by their hash.
const PINNED_IN_FULL: usize = 160;

fn print_pins() {
    let groups = [state::targets, peers::targets, ledger::targets, disk::targets];
    let targets = groups.into_iter().flat_map(|group| group());
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    // The seeds of these say how to damage a file.
    for target in targets.filter(|target| !target.name.ends_with("_damage")) {
        for (index, seed) in target.seeds.iter().enumerate() {
            let pin = match str::from_utf8(seed) {
                Ok(text) if target.name.starts_with("net_") => {
                    format!("{:?}", text.replace(&Build::this().version, "VERSION"))
                }
                _ if seed.len() <= PINNED_IN_FULL => hex(seed),
                _ => format!("{} bytes, SHA-256 {}", seed.len(), hex(&Sha256::digest(seed))),
            };
            println!("{}/{index} {pin}", target.name);
        }
    }
}

fn choose() {
    if env::var_os("PINS").is_some() {
        print_pins();
        process::exit(0);
    }
    let groups = [
        state::targets,
        peers::targets,
        ledger::targets,
        lanes::targets,
        text::targets,
        disk::targets,
        command::targets,
    ];
    let mut targets = groups.into_iter().flat_map(|group| group());
    let Ok(name) = env::var("TARGET") else {
        targets.for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    let target = targets.find(|target| target.name == name).expect("no such target");
    for (index, seed) in target.seeds.iter().enumerate() {
        // This also sets up whatever is made on first use, which is no part of a run's memory.
        assert!(target.accepts(seed), "seed {index} is refused");
        if let Some(corpus) = env::var_os("CORPUS").map(PathBuf::from) {
            fs::write(corpus.join(format!("seed-{index}")), seed).unwrap();
        }
    }
    if env::var_os("REPLAY").is_some() {
        replay::run(&target, env::var("CORPUS").expect("CORPUS is set").as_ref());
        process::exit(0);
    }
    TARGET.get_or_init(|| target);
}
