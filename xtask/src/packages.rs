//! Checks that the state layer stands alone: its crates can be packaged, and build from the packages.

use std::{fs, process::Command};

use anyhow::{Result, ensure};

use crate::tools::{run, target_folder};

/// The trie, the store and the sync, and the crates of this workspace that those depend on.
const PACKAGES: [&str; 6] = ["trie", "disk", "store", "limit", "work", "sync"];
/// All that the trie may depend on directly. Each of these must bring few crates of its own.
const TRIE_DEPENDENCIES: [&str; 5] = ["bytemuck", "hex", "prefetch-index", "sha2", "thiserror"];

/// It has a build folder of its own, so it can run beside other checks.
pub fn check() -> Result<()> {
    check_trie_dependencies()?;
    let folder = target_folder()?.join("packages");
    let cargo = |arguments: &str| {
        let mut cargo = Command::new("cargo");
        cargo.args(arguments.split(' ')).env("CARGO_TARGET_DIR", &folder);
        cargo
    };
    // Cargo's own verification keeps the first copy that it saw of each version of a package, and so
    // would build today's store on an old trie. The packages are unpacked and built here instead.
    let names = PACKAGES.map(|name| format!("kestrel-{name}"));
    let mut package = cargo("package --quiet --locked --allow-dirty --no-verify");
    run(package.args(names.iter().map(|name| format!("--package={name}"))))?;

    let unpacked = folder.join("unpacked");
    if unpacked.exists() {
        fs::remove_dir_all(&unpacked)?;
    }
    fs::create_dir(&unpacked)?;
    let mut manifest =
        "[workspace]\nresolver = '3'\nmembers = ['kestrel-*']\n[patch.crates-io]\n".to_owned();
    for name in names {
        let package = format!("{name}-{}", env!("CARGO_PKG_VERSION"));
        let archive = folder.join(format!("package/{package}.crate"));
        // With -m the files are new, so cargo does not take them for those that it last built.
        run(Command::new("tar").arg("-xmf").arg(archive).current_dir(&unpacked))?;
        manifest += &format!("{name}.path = '{package}'\n");
    }
    fs::write(unpacked.join("Cargo.toml"), manifest)?;
    fs::copy("Cargo.lock", unpacked.join("Cargo.lock"))?;
    run(cargo("check --quiet --workspace").current_dir(&unpacked))?;
    run(cargo("run --quiet --example key_value").current_dir(&unpacked))
}

fn check_trie_dependencies() -> Result<()> {
    let tree = "tree --locked --package=kestrel-trie --edges=normal --depth=1 --prefix=none";
    let tree = Command::new("cargo").args(tree.split(' ')).output()?;
    ensure!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    for line in String::from_utf8(tree.stdout)?.lines().skip(1) {
        let name = line.split(' ').next().unwrap_or(line);
        ensure!(
            TRIE_DEPENDENCIES.contains(&name),
            "the trie is to stay small, and now needs {name}"
        );
    }
    Ok(())
}
