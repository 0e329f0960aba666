//! `kestrel devnet`: a test network on this machine, one process a node, until Ctrl-C.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use kestrel_client::Client;
use kestrel_node::home::{self, Secret};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    params::STOP_TIMEOUT,
    signals,
    testnet::{self, NODES_FILE, Node},
};

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the network here, or resume the one that is here [default: a temporary folder]
    dir: Option<PathBuf>,
    /// How many validators, at least 4
    #[arg(long, value_name = "N", default_value_t = 4)]
    validators: usize,
    /// How many accounts to make up
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    accounts: u64,
    #[command(flatten)]
    shape: testnet::Shape,
}

struct Process {
    node: Node,
    log: PathBuf,
    child: Child,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let stop = signals::stop_request()?;
        let temporary = tempfile::Builder::new().prefix("kestrel-devnet-").tempdir()?;
        let dir = self.dir.unwrap_or_else(|| temporary.path().into());
        if dir.join(NODES_FILE).exists() {
            eprintln!("Resuming the network in {} as it was made.", dir.display());
        } else {
            let network = testnet::Args {
                dir: dir.clone(),
                validators: self.validators,
                accounts: Some(self.accounts),
                accounts_file: None,
                hosts: None,
                only: None,
                shape: self.shape,
            };
            network.write()?;
        }

        let nodes: Vec<Node> = home::read_json(&dir.join(NODES_FILE))?;
        let processes = nodes.into_iter().map(|node| Process::start(&dir, node));
        let mut processes = processes.collect::<Result<Vec<_>>>()?;
        let result = tokio::select! {
            // Ctrl-C reaches the nodes too, and their exit is then no failure.
            biased;
            () = stop => Ok(()),
            result = supervise(&dir, &mut processes) => result,
        };
        stop_all(processes).await;
        result
    }
}

impl Process {
    fn start(dir: &Path, node: Node) -> Result<Self> {
        let log = dir.join(format!("{}.log", node.home));
        let file = File::options().create(true).append(true).open(&log)?;
        let child = Command::new(env::current_exe()?)
            .args(["run", "--home"])
            .arg(dir.join(&node.home))
            .stdin(Stdio::null())
            .stdout(file.try_clone()?)
            .stderr(file)
            .kill_on_drop(true)
            .spawn()
            .context("cannot start a node")?;
        Ok(Self { node, log, child })
    }

    /// `None` while it runs.
    fn why_stopped(&mut self) -> Result<Option<String>> {
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last = log.lines().last().and_then(|line| line.strip_prefix("error: "));
        let why = last.map_or_else(|| status.to_string(), String::from);
        Ok(Some(format!("{} has stopped: {why}", self.node.home)))
    }

    async fn has_a_block(&self) -> Result<bool> {
        let status = Client::new(&self.node.api)?.status().await;
        Ok(status.is_ok_and(|status| status.ready && status.height > Some(0)))
    }
}

/// A node that ends during the start fails it. Later, one may be stopped to see what happens.
async fn supervise(dir: &Path, processes: &mut Vec<Process>) -> Result<()> {
    let mut ready = 0;
    while ready < processes.len() {
        sleep(POLL).await;
        for process in processes.iter_mut() {
            if let Some(why) = process.why_stopped()? {
                bail!(why);
            }
        }
        while ready < processes.len() && processes[ready].has_a_block().await? {
            ready += 1;
        }
    }
    welcome(dir, processes)?;

    while !processes.is_empty() {
        sleep(POLL).await;
        for index in (0..processes.len()).rev() {
            if let Some(why) = processes[index].why_stopped()? {
                eprintln!("{why}");
                processes.remove(index);
            }
        }
    }
    bail!("every node has stopped")
}

fn welcome(dir: &Path, processes: &[Process]) -> Result<()> {
    for Process { node, log, child } in processes {
        let (Node { home, role, api }, pid) = (node, child.id().unwrap_or_default());
        say!("{home:<7} {role:<9}  {api}  pid {pid}  {}", log.display());
    }
    say!("\nThe chain is making blocks. Ctrl-C stops it. In another terminal, try:\n");
    say!("  export KESTREL_HOME={}", std::path::absolute(dir.join("node0"))?.display());
    say!("  kestrel status --watch");
    if let Ok(friend) = Secret::read(&dir.join("spenders/1.key")) {
        let friend = friend.account_key().address();
        say!("  kestrel send --key $KESTREL_HOME/../spenders/0.key --amount 5 --to {friend}");
        say!("  kestrel balance {friend}");
    }
    Ok(())
}

async fn stop_all(processes: Vec<Process>) {
    for pid in processes.iter().filter_map(|process| Pid::from_raw(process.child.id()? as i32)) {
        // It may have ended just now.
        let _ = kill_process(pid, Signal::TERM);
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for mut process in processes {
        if timeout_at(deadline, process.child.wait()).await.is_err() {
            eprintln!("{} did not stop in time, and is killed", process.node.home);
            let _ = process.child.kill().await;
        }
    }
}
