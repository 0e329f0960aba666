//! The workspace's test programs. `cargo test` would run them one after another, and most of them wait
//! for blocks far longer than they compute.

use std::{
    env,
    fs::{self, File},
    path::PathBuf,
    process::{Command, Stdio},
    thread,
};

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::tools::target_folder;

/// The integration tests of these crates open sockets, and wait in real time.
const WITH_SOCKETS: [&str; 6] = ["chain", "cli", "consensus", "lab", "mempool", "net"];
/// Many tests run several nodes of over 100 threads each, and Linux may have only 32,768 ids for those.
const MOST_AT_ONCE: usize = 16;

/// A crate's unit tests, or one of its integration tests.
pub struct Program {
    /// Such as `store/model`, or `store/unit`.
    pub name: String,
    pub opens_sockets: bool,
    executable: PathBuf,
    folder: PathBuf,
}

/// Builds them all, and with them `kestrel` and `kestrel-lab` with every feature.
pub fn build() -> Result<Vec<Program>> {
    let arguments = "test --locked --workspace --all-features --no-run --message-format=json-render-diagnostics";
    let built =
        Command::new("cargo").args(arguments.split(' ')).stderr(Stdio::inherit()).output()?;
    ensure!(built.status.success(), "`cargo {arguments}` failed");
    let messages = serde_json::Deserializer::from_slice(&built.stdout).into_iter();
    let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
    let mut programs: Vec<_> = messages.iter().filter_map(Program::announced_by).collect();
    ensure!(!programs.is_empty(), "cargo named no test program");
    programs.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(programs)
}

impl Program {
    fn announced_by(message: &Value) -> Option<Self> {
        let executable =
            message["executable"].as_str().filter(|_| message["profile"]["test"] == true)?;
        let folder = PathBuf::from(message["manifest_path"].as_str()?).parent()?.to_owned();
        let (package, target) = (folder.file_name()?.to_str()?, &message["target"]);
        let is_integration = target["kind"][0] == "test";
        let part = if is_integration { target["name"].as_str()? } else { "unit" };
        Some(Self {
            name: format!("{package}/{part}"),
            opens_sockets: is_integration && WITH_SOCKETS.contains(&package),
            executable: executable.into(),
            folder,
        })
    }

    /// Prints its output in one piece, but for the lines of the tests that passed.
    pub fn run(&self, arguments: &[&str]) -> Result<()> {
        let logs = target_folder()?.join("test-logs");
        fs::create_dir_all(&logs)?;
        let path = logs.join(self.executable.file_name().unwrap_or_default());
        let path = path.with_extension(arguments.concat());
        let log = File::create(&path)?;
        let most = thread::available_parallelism()?.get().min(MOST_AT_ONCE).to_string();
        let status = Command::new(&self.executable)
            .args(arguments)
            .current_dir(&self.folder)
            .env("CARGO_MANIFEST_DIR", &self.folder)
            // Plain `cargo test` draws new cases of each property. Here a verdict must not be one of chance.
            .env("PROPTEST_RNG_SEED", "1")
            .env("RUST_TEST_THREADS", env::var("RUST_TEST_THREADS").unwrap_or(most))
            .stdout(log.try_clone()?)
            .stderr(log)
            .status()?;
        let output = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
        let notable = output.lines().filter(|line| !line.is_empty() && !line.ends_with("... ok"));
        eprintln!("{}:\n    {}", self.name, notable.collect::<Vec<_>>().join("\n    "));
        ensure!(status.success(), "see {}", path.display());
        Ok(())
    }
}
