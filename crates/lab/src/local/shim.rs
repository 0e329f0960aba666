//! Bad disks and wrong clocks for unmodified nodes, through a library that they preload.
//!
//! Each node maps a small file with its present faults, laid out as `struct faults` in `shim.c`.
//! A fault therefore takes effect at once, and outlasts a restart.

use std::{
    fs::{self, File},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};

use super::{operator, power::Synced};
use crate::scenario::{Disk, Node};

const SKEW_AT: u64 = 0;
const DISK_AT: u64 = 8;
const PREFIX_AT: u64 = 32;
const UNREADABLE_AT: u64 = PREFIX_AT + 4096;
const SIZE: u64 = UNREADABLE_AT + 4096;
const FOREVER: i64 = -1;

/// Makes a library of `code` in `folder`, with the C compiler that Rust links with.
pub fn compile(folder: &Path, name: &str, code: &str) -> Result<PathBuf> {
    let [source, library] = ["c", "so"].map(|ending| folder.join(name).with_extension(ending));
    fs::write(&source, code)?;
    let mut cc = Command::new("cc");
    cc.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).args(["-ldl", "-lm"]);
    operator::output(&mut cc)
        .context("faults and models of disks, clocks and processors need a C compiler")?;
    Ok(library)
}

/// Puts `library` on top of those that `command` has, such as the one that slows a model's time.
pub fn preload(library: &Path, command: &mut Command) {
    const VARIABLE: &str = "LD_PRELOAD";
    let given = command.get_envs().find(|(name, _)| *name == VARIABLE).and_then(|(_, it)| it);
    let below = given.map(Into::into).or_else(|| std::env::var_os(VARIABLE)).unwrap_or_default();
    command.env(VARIABLE, [library.as_os_str(), &below].join(":".as_ref()));
}

pub struct Shim {
    library: PathBuf,
    faults: Vec<(PathBuf, File)>,
    /// Whether the nodes log their writes and syncs, as a power cut needs.
    logs_syncs: bool,
}

impl Shim {
    /// Each node has a folder in `beside_data`. A power cut needs hard links from there to its files.
    pub fn build(folder: &Path, beside_data: &[&Path], logs_syncs: bool) -> Result<Self> {
        let library = compile(folder, "shim", include_str!("shim.c"))?;
        let create = |(node, folder): (usize, &&Path)| -> Result<_> {
            let path = folder.join(format!("faults{node}"));
            let file = File::create(&path)?;
            file.set_len(SIZE)?;
            Ok((path, file))
        };
        let faults = beside_data.iter().enumerate().map(create).collect::<Result<_>>()?;
        Ok(Self { library, faults, logs_syncs })
    }

    pub fn preload(&self, node: Node, command: &mut Command) {
        preload(&self.library, command);
        command.env("KESTREL_LAB_FAULTS", &self.faults[node].0);
        command.envs(self.synced(node).map(|synced| ("KESTREL_LAB_SYNCED", synced.0)));
    }

    /// Where the node keeps what its syncs have made durable, if a power cut may need that.
    pub fn synced(&self, node: Node) -> Option<Synced> {
        self.logs_syncs.then(|| Synced(self.faults[node].0.with_extension("synced")))
    }

    pub fn skew(&self, node: Node, seconds: f64) -> Result<()> {
        self.set(node, SKEW_AT, &((seconds * 1e9) as i64).to_ne_bytes())
    }

    /// `data` is the node's data folder.
    pub fn spoil(&self, node: Node, data: &Path, disk: &Disk) -> Result<()> {
        // The kernel reports paths without links, and the folder itself may not exist yet.
        let home = data.parent().context("the data has no home")?.canonicalize()?;
        let data = home.join(data.file_name().unwrap_or_default());
        let prefix = |under| [data.join(under).as_os_str().as_bytes(), &[0]].concat();
        self.set(node, PREFIX_AT, &prefix(&disk.under))?;
        self.set(node, UNREADABLE_AT, &disk.unreadable.as_ref().map_or(vec![0], prefix))?;
        let sync_ms = if disk.stuck { FOREVER } else { disk.sync_ms.into() };
        self.set(
            node,
            DISK_AT,
            &[sync_ms, disk.full.into(), disk.operations_per_s.into()]
                .map(i64::to_ne_bytes)
                .concat(),
        )
    }

    pub fn heal(&self) -> Result<()> {
        (0..self.faults.len()).try_for_each(|node| {
            self.set(node, UNREADABLE_AT, &[0])?;
            self.set(node, 0, &[0; PREFIX_AT as usize])
        })
    }

    fn set(&self, node: Node, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(self.faults[node].1.write_all_at(bytes, offset)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_does_not_wait_for_the_rest_of_the_hosts_file_system() {
        let folder = tempfile::tempdir().expect("a folder");
        let shim = Shim::build(folder.path(), &[folder.path()], false).expect("a compiler");
        let real = "int syncfs(int file) { __builtin_trap(); }";
        let mut sync = Command::new("sync");
        preload(&compile(folder.path(), "real", real).expect("a compiler"), &mut sync);
        sync.arg("--file-system").arg(folder.path());
        assert!(!sync.status().expect("coreutils").success(), "it makes no such call");
        shim.preload(0, &mut sync);
        assert!(sync.status().expect("coreutils").success());
    }
}
