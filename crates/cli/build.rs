//! Tells the command which source and features it is built from. No other crate knows, so a commit rebuilds only this one.

use std::{env, fs, path::Path, process::Command};

/// All that goes into the command, from the workspace's root.
const SOURCE: [&str; 3] = ["Cargo.lock", "Cargo.toml", "crates"];

fn main() {
    env::set_current_dir("../..").expect("the crate is in its workspace");
    SOURCE.iter().for_each(|path| watch(path));
    let hash =
        || SOURCE.iter().fold(0xcbf2_9ce4_8422_2325, |it, path| hash(it, path.as_ref())) >> 32;
    let changes = || git(&[&["status", "--porcelain", "--"], &SOURCE[..]].concat());
    let commit = match git(&["rev-parse", "--short=8", "HEAD"]) {
        Some(commit) if changes().is_some_and(|it| it.is_empty()) => commit,
        Some(commit) => format!("{commit}-changed-{:08x}", hash()),
        None => format!("unknown-{:08x}", hash()),
    };
    let branch = git(&["symbolic-ref", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        git(&["rev-parse", "--git-path", name]).inspect(|path| watch(path));
    }
    println!("cargo::rustc-env=KESTREL_COMMIT={commit}");
    let features = env::var("CARGO_CFG_FEATURE").unwrap_or_default();
    println!("cargo::rustc-env=KESTREL_FEATURES={features}");
}

/// Cargo would build anew every time for a file that does not exist.
fn watch(path: &str) {
    if let Ok(path) = fs::canonicalize(path) {
        println!("cargo::rerun-if-changed={}", path.display());
    }
}

/// `None` in a plain copy, also if that lies inside another repository.
fn git(arguments: &[&str]) -> Option<String> {
    fs::metadata(".git").ok()?;
    let output = Command::new("git").arg("--no-optional-locks").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

/// FNV-1a of the names and the contents. It only has to tell honest builds apart.
fn hash(so_far: u64, path: &Path) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    let (name, contents) =
        (path.as_os_str().as_encoded_bytes(), fs::read(path).unwrap_or_default());
    let mut entries =
        Vec::from_iter(path.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
    entries.sort();
    entries.iter().fold(name.iter().chain(&contents).fold(so_far, step), |it, path| hash(it, path))
}
