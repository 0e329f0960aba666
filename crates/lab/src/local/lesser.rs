//! An older processor and less memory for unmodified nodes, through a library that they preload.
//!
//! The kernel refuses each `CPUID`, and the library answers it with some instructions left out. So
//! a node takes the paths that it would take there, on this machine's clock and caches.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};

use super::shim::{compile, preload};
use crate::scenario::{Network, Node, Processor};

/// The C library picks its routines before any preloaded library runs.
const WITHOUT_AVX_512: &str = "glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW,-AVX512DQ,-AVX512CD";

pub struct Lesser {
    library: PathBuf,
    meminfo: Option<PathBuf>,
    network: Network,
}

impl Lesser {
    /// `None` if the nodes are to see the machine as it is.
    pub fn build(folder: &Path, network: &Network) -> Result<Option<Self>> {
        let is_older = network.processors.iter().any(|it| *it != Processor::Host);
        if !is_older && network.machine_mb.is_none() {
            return Ok(None);
        }
        ensure!(
            !is_older || can_hide_instructions(),
            "`processors` needs `cpuid_fault` in /proc/cpuinfo: add --set network.processors=none"
        );
        let mut meminfo = None;
        if let Some(mb) = network.machine_mb {
            let text = format!("MemTotal: {} kB\n", u64::from(mb) << 10);
            fs::write(meminfo.insert(folder.join("meminfo")), text)?;
        }
        let library = compile(folder, "lesser", include_str!("lesser.c"))?;
        Ok(Some(Self { library, meminfo, network: network.clone() }))
    }

    pub fn equip(&self, node: Node, command: &mut Command) {
        preload(&self.library, command);
        command.envs(self.meminfo.as_ref().map(|path| ("KESTREL_LAB_MEMINFO", path)));
        let processor = self.network.processor_of(node);
        if processor != Processor::Host {
            command.env("KESTREL_LAB_PROCESSOR", processor.name());
            command.env("GLIBC_TUNABLES", WITHOUT_AVX_512);
        }
    }
}

fn can_hide_instructions() -> bool {
    fs::read_to_string("/proc/cpuinfo").is_ok_and(|info| info.contains(" cpuid_fault"))
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::{env, thread};

    use super::*;

    /// Makes the test print what its process sees, and do nothing else.
    const PROBE: &str = "KESTREL_LAB_PROBE";

    fn sees() -> [bool; 4] {
        [
            is_x86_feature_detected!("avx2"),
            is_x86_feature_detected!("sha"),
            is_x86_feature_detected!("avx512f"),
            is_x86_feature_detected!("avx512ifma"),
        ]
    }

    #[test]
    fn each_node_sees_its_own_processor_and_the_memory_that_is_set() {
        if env::var_os(PROBE).is_some() {
            let seen = thread::spawn(sees).join().unwrap();
            return println!("{seen:?} {}", fs::read_to_string("/proc/meminfo").unwrap());
        }
        let processors = vec![Processor::Host, Processor::Avx2Sha, Processor::Avx2];
        let network = Network { processors, machine_mb: Some(3), ..Network::default() };
        let folder = tempfile::tempdir().unwrap();
        let built = Lesser::build(folder.path(), &network);
        if !can_hide_instructions() {
            return assert!(built.is_err_and(|error| error.to_string().contains("cpuid_fault")));
        }
        let (lesser, host @ [avx2, sha, ..]) = (built.unwrap().unwrap(), sees());
        let expected = [host, [avx2, sha, false, false], [avx2, false, false, false], host];
        for (node, expected) in expected.into_iter().enumerate() {
            let mut probe = Command::new(env::current_exe().unwrap());
            probe.args(["each_node_sees_its_own", "--nocapture"]).env(PROBE, "1");
            lesser.equip(node, &mut probe);
            let said = String::from_utf8(probe.output().unwrap().stdout).unwrap();
            assert!(said.contains(&format!("{expected:?} MemTotal: 3072 kB")), "{said}");
        }
    }
}
