//! Builds `fuzz/` with coverage on the stable toolchain, runs its targets, and prints a table.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
    thread,
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    stages::at_most,
    tools::{cargo, install_package, run, succeeds, target_folder},
};

const PROGRAM: &str = "debug/kestrel-fuzz";
/// What earlier campaigns found worth keeping, as `TARGET/corpus/INPUT`.
const SAVED: &str = "fuzz/corpus.tar.gz";
/// Inputs that once failed, in the same layout. They are kept though they may reach no new edge.
const FOUND: &str = "fuzz/found/.";
const USAGE: &str =
    "usage: cargo xtask fuzz [--jobs=N] [TARGET...] [-runs=N and libFuzzer's other flags]
       cargo xtask fuzz --save | --replay";

/// Tries the saved corpus and fixed mutations of it. The inputs are the same each time.
pub fn test() -> Result<()> {
    cargo("fmt --check --manifest-path fuzz/Cargo.toml")?;
    let _ = fs::remove_dir_all(target_folder()?.join("fuzz-test"));
    campaign("fuzz-test", &[], &[("REPLAY", "1")])?;
    let clippy = "clippy --quiet --manifest-path fuzz/Cargo.toml -- -D warnings";
    run(Command::new("cargo").args(clippy.split(' ')).env("CARGO_TARGET_DIR", target_folder()?))
}

/// Goes on from the corpus of earlier runs.
pub fn fuzz(arguments: &[&str]) -> Result<()> {
    match arguments {
        ["--replay"] => test(),
        ["--save"] => save(),
        _ => campaign("fuzz", arguments, &[]),
    }
}

/// Replaces the saved corpus with the fewest inputs, saved or found since, that reach the same edges.
fn save() -> Result<()> {
    let (found, kept) = (unpack("fuzz")?, target_folder()?.join("fuzz-save"));
    let _ = fs::remove_dir_all(&kept);
    let mut folders = Vec::new();
    for target in listing(&[])?.lines() {
        let (folder, corpus) = (format!("{target}/corpus"), found.join(target).join("corpus"));
        fs::create_dir_all(&corpus)?;
        let flags = ["-merge=1", "-use_counters=0", &corpus.to_string_lossy()];
        run_target(&kept.join(target), target, &flags, &[])?;
        folders.push(folder);
    }
    run(Command::new("tar")
        .args(["--sort=name", "--mtime=@0", "--owner=0", "--group=0", "-czf", SAVED, "-C"])
        .arg(kept)
        .args(folders))
}

/// Adds the saved inputs to the folder of this name.
fn unpack(name: &str) -> Result<PathBuf> {
    let folder = target_folder()?.join(name);
    fs::create_dir_all(&folder)?;
    run(Command::new("tar").args(["-xmzf", SAVED, "--no-same-owner", "-C"]).arg(&folder))?;
    run(Command::new("cp").args(["-r", FOUND]).arg(&folder))?;
    Ok(folder)
}

fn campaign(name: &str, arguments: &[&str], variables: &[(&str, &str)]) -> Result<()> {
    let mut jobs = thread::available_parallelism()?.get().min(6);
    let (mut flags, mut targets) = (Vec::new(), Vec::new());
    for &argument in arguments {
        match argument.strip_prefix("--jobs=") {
            Some(count) => jobs = count.parse().context(USAGE)?,
            None if argument.starts_with("--") => bail!(USAGE),
            None if argument.starts_with('-') => flags.push(argument),
            None => targets.push(argument),
        }
    }

    let (all, folder) = (listing(&[])?, unpack(name)?);
    if targets.is_empty() {
        targets.extend(all.lines());
    }

    println!("| Target | Runs | Edges | Corpus | Seconds |\n|---|--:|--:|--:|--:|");
    let failed = Mutex::new(Vec::new());
    at_most(jobs, &targets, |&target| {
        match run_target(&folder.join(target), target, &flags, variables) {
            Ok(figures) => println!("| `{target}` | {figures} |"),
            Err(error) => {
                eprintln!("{target}: {error:#}");
                failed.lock().expect("no job panics").push(target);
            }
        }
    });
    let failed = failed.into_inner().expect("no job panics");
    ensure!(failed.is_empty(), "{failed:?} failed; see {}", folder.display());
    Ok(())
}

/// A line for each seed of a binary format.
pub fn pins() -> Result<String> {
    listing(&[("PINS", "1")])
}

/// What the program prints when it is given no target.
fn listing(variables: &[(&str, &str)]) -> Result<String> {
    build()?;
    let scratch = target_folder()?.join("fuzz-scratch");
    let _ = fs::remove_dir_all(&scratch);
    let mut command = Command::new(target_folder()?.join(PROGRAM));
    let listing =
        command.env("SCRATCH", scratch).env_remove("TARGET").envs(variables.to_vec()).output()?;
    ensure!(listing.status.success(), "{}", String::from_utf8_lossy(&listing.stderr));
    Ok(String::from_utf8(listing.stdout)?)
}

fn build() -> Result<()> {
    // libFuzzer is C++.
    if !succeeds("c++", &["--version"]) {
        install_package("g++")?;
    }
    fs::copy("Cargo.lock", "fuzz/Cargo.lock")?;
    run(Command::new("cargo")
        .args(["build", "--manifest-path", "fuzz/Cargo.toml"])
        .env("CARGO_TARGET_DIR", target_folder()?)
        .env("RUSTC_WRAPPER", env::current_dir()?.join("fuzz/instrument")))
}

/// The log and any failing input are left in `folder`.
fn run_target(
    folder: &Path,
    target: &str,
    flags: &[&str],
    variables: &[(&str, &str)],
) -> Result<String> {
    fs::create_dir_all(folder.join("corpus"))?;
    let scratch = env::temp_dir().join(format!("kestrel-fuzz-{}-{target}", std::process::id()));
    let status = Command::new(target_folder()?.join(PROGRAM))
        .args(["corpus", "-runs=10000000", "-timeout=60", "-reload=0"])
        .args(flags)
        .envs([("TARGET", target), ("CORPUS", "corpus")])
        .envs(variables.to_vec())
        .env("SCRATCH", &scratch)
        .current_dir(folder)
        .stderr(File::create(folder.join("log"))?)
        .status()?;
    let _ = fs::remove_dir_all(scratch);

    let log = String::from_utf8_lossy(&fs::read(folder.join("log"))?).into_owned();
    let end = log.find("panicked").map_or(log.lines().last().unwrap_or_default(), |at| &log[at..]);
    ensure!(status.success(), "{end}");
    let after = |word: &str| {
        let rest = log.rsplit_once(word).map_or("-", |(_, rest)| rest);
        rest.split([' ', '/']).next().unwrap_or_default()
    };
    Ok(["Done ", "cov: ", "corp: ", " runs in "].map(after).join(" | "))
}
