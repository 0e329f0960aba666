//! The Debian package: the command, its units and the kernel's settings.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use crate::{
    shipped,
    tools::{run, target_folder},
};

/// Each file of the repository that goes in, and its place.
const FILES: [(&str, &str); 11] = [
    ("deploy/kestrel.service", "lib/systemd/system/kestrel.service"),
    ("deploy/kestrel-backup.service", "lib/systemd/system/kestrel-backup.service"),
    ("deploy/kestrel-backup.timer", "lib/systemd/system/kestrel-backup.timer"),
    ("deploy/90-kestrel.conf", "usr/lib/sysctl.d/90-kestrel.conf"),
    ("deploy/alerts.yml", "usr/share/kestrel/alerts.yml"),
    ("deploy/grafana-dashboard.json", "usr/share/kestrel/grafana-dashboard.json"),
    ("deploy/pkcs11-signer", "usr/bin/kestrel-pkcs11-signer"),
    ("deploy/debian/postinst", "DEBIAN/postinst"),
    ("deploy/debian/prerm", "DEBIAN/prerm"),
    ("deploy/debian/postrm", "DEBIAN/postrm"),
    ("LICENSE-MIT", "usr/share/doc/kestrel/copyright"),
];

/// Builds the release, and from it `target/kestrel_VERSION_ARCHITECTURE.deb`. One commit gives the same bytes
/// from the same program.
pub fn build() -> Result<()> {
    shipped::build()?;
    let (program, work) = (shipped::path()?, target_folder()?.join("deb"));
    let root = work.join("root");
    if work.exists() {
        fs::remove_dir_all(&work)?;
    }
    let put = |path: &Path, contents: &[u8]| {
        fs::create_dir_all(path.parent().unwrap_or(path)).and_then(|()| fs::write(path, contents))
    };
    for (file, place) in FILES {
        let text =
            fs::read_to_string(file)?.replace("ExecStart=/usr/local/bin/", "ExecStart=/usr/bin/");
        put(&root.join(place), text.as_bytes())?;
    }
    let completions = output(Command::new(&program).args(["completions", "bash"]))?;
    put(&root.join("usr/share/bash-completion/completions/kestrel"), completions.as_bytes())?;
    put(&root.join("usr/lib/modules-load.d/kestrel.conf"), b"tcp_bbr\n")?;
    put(&root.join("usr/lib/sysusers.d/kestrel.conf"), b"u kestrel - Kestrel /var/lib/kestrel\n")?;
    put(&root.join("usr/bin/kestrel"), &fs::read(&program)?)?;

    // The tool wants to be in a source package.
    put(&work.join("debian/control"), b"")?;
    let libraries =
        output(Command::new("dpkg-shlibdeps").arg("-O").arg(&program).current_dir(&work))?;
    let time =
        output(Command::new("git").args(["log", "-1", "--format=%ct"])).unwrap_or("0".into());
    let version = version(&output(Command::new(&program).arg("--version"))?, &time)?;
    let architecture = output(Command::new("dpkg").arg("--print-architecture"))?;
    let control = fs::read_to_string("deploy/debian/control")?
        .replace("@VERSION@", &version)
        .replace("@ARCHITECTURE@", &architecture)
        .replace("@LIBRARIES@", libraries.trim_start_matches("shlibs:Depends="));
    put(&root.join("DEBIAN/control"), control.as_bytes())?;

    for entry in WalkDir::new(&root) {
        let path = entry?.into_path();
        let is_program = ["bin/kestrel", "kestrel-pkcs11-signer", "postinst", "prerm", "postrm"]
            .iter()
            .any(|it| path.ends_with(it));
        let mode = if is_program || path.is_dir() { 0o755 } else { 0o644 };
        fs::set_permissions(&path, Permissions::from_mode(mode))?;
    }
    let package = target_folder()?.join(format!("kestrel_{version}_{architecture}.deb"));
    let mut build = Command::new("dpkg-deb");
    run(build
        .args(["--root-owner-group", "--build"])
        .args([&root, &package])
        .env("SOURCE_DATE_EPOCH", time))
}

/// Before a release, the commit's `time` orders the packages.
fn version(shown: &str, time: &str) -> Result<String> {
    let commit = shown.split_once("commit ").and_then(|it| it.1.strip_suffix(')'));
    let commit = commit.filter(|it| !it.contains(',')).context("it is no build for production")?;
    Ok(format!("{}+{time}.{commit}", env!("CARGO_PKG_VERSION").replace('-', "~")).replace('-', "."))
}

fn output(command: &mut Command) -> Result<String> {
    let name = command.get_program().display().to_string();
    let output =
        command.output().with_context(|| format!("cannot start {name}: install dpkg-dev"))?;
    ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().into())
}
