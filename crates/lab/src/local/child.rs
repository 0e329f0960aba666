//! Child processes and files that cannot outlive the lab, even if it gets SIGKILL.

use std::{
    ffi::OsString,
    fs::File,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sched::{CloneFlags, CpuSet, sched_setaffinity, setns},
    sys::{prctl::set_pdeathsig, signal::Signal},
    unistd::{Pid, getppid},
};

/// The lab's hidden `confine` command: it ties itself to the lab's life, takes its cores and its
/// network, and then becomes the program.
#[derive(clap::Args)]
pub struct Confine {
    #[arg(long)]
    parent: i32,
    #[arg(long)]
    core: Vec<usize>,
    #[arg(long)]
    network: Option<PathBuf>,
    program: PathBuf,
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

impl Confine {
    /// A command for `program`, ready for its arguments. It must be spawned from the main thread,
    /// because the kernel kills the child when the *thread* that spawned it ends.
    pub fn command(program: &Path, cores: &[usize], network: Option<PathBuf>) -> Command {
        let mut command = Command::new("/proc/self/exe");
        command.args(["confine", "--parent", &std::process::id().to_string()]);
        command.args(cores.iter().map(|core| format!("--core={core}")));
        if let Some(network) = network {
            command.arg("--network").arg(network);
        }
        // Its own group keeps Ctrl-C from the child, so that the lab can end the run in order.
        command.arg(program).arg("--").stdin(Stdio::null()).process_group(0);
        command
    }

    pub fn run(self) -> Result<()> {
        set_pdeathsig(Signal::SIGKILL)?;
        ensure!(getppid().as_raw() == self.parent, "the lab has already ended");
        if !self.core.is_empty() {
            let mut cores = CpuSet::new();
            self.core.iter().try_for_each(|core| cores.set(*core))?;
            sched_setaffinity(Pid::from_raw(0), &cores)?;
        }
        if let Some(network) = self.network {
            setns(File::open(network)?, CloneFlags::CLONE_NEWNET)?;
        }
        Err(Command::new(&self.program).args(self.arguments).exec())
            .with_context(|| format!("cannot run {}", self.program.display()))
    }
}

/// A new folder, and a process that removes it once the lab's end of their pipe closes.
pub struct Scratch {
    pub path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn new(parent: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("kestrel-lab-").tempdir_in(parent);
        let folder = folder.with_context(|| format!("cannot write in {}", parent.display()))?;
        // A dying node can make one last file while the first attempt is under way.
        let script = r#"read _; rm -rf -- "$0" || { sleep 2; rm -rf -- "$0"; }"#;
        let janitor = Command::new("sh")
            .args(["-c", script])
            .arg(folder.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { path: folder.keep(), janitor })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
    }
}
