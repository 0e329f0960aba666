//! The time to a full copy of a state that keeps moving, for Kestrel and for QMDB.
//!
//! One server commits a block a second. A joiner with an empty folder copies its state, first over
//! loopback and then over an emulated link. Both stores get the same blocks, cores and sockets.

mod feed;
mod joiner;
mod kestrel;
mod qmdb;

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::child::Scratch;
use crate::links::{self, Switch};
use crate::scenario::{Links, Network};
use crate::{Role, Store, round};

/// The server has a network namespace to itself, so any port is free.
const PORT: u16 = 9002;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// How many turns each has.
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// The cores of the server.
    #[arg(long, value_delimiter = ',', default_value = "1,2")]
    pub server_cores: Vec<usize>,
    /// The emulated link's rate.
    #[arg(long, default_value_t = 200.0)]
    mbit_s: f64,
    /// The emulated link's round trip.
    #[arg(long, default_value_t = 50.0)]
    round_trip_ms: f64,
    #[command(flatten)]
    qmdb: qmdb::Tuning,
}

/// Prints a line once the state is loaded and aged, and serves it until killed.
pub fn serve(store: Store, options: &crate::Options, dir: &Path) -> Result<()> {
    match store {
        Store::Kestrel => kestrel::serve(options, dir),
        Store::Qmdb => qmdb::serve(options, dir),
        Store::Nomt => bail!("nomt has no way to copy a state"),
    }
}

/// Prints a line once the copy is whole, and its figures once it has been checked.
pub fn join(store: Store, options: &crate::Options, dir: &Path) -> Result<()> {
    match store {
        Store::Kestrel => kestrel::join(options, dir),
        Store::Qmdb => qmdb::join(options, dir),
        Store::Nomt => bail!("nomt has no way to copy a state"),
    }
}

pub fn run(options: &crate::Options) -> Result<()> {
    let Options { rounds, mbit_s, round_trip_ms, .. } = options.copy;
    let links = Links {
        round_trip_ms: vec![vec![0.0, round_trip_ms], vec![round_trip_ms, 0.0]],
        joiner_mbit_s: Some(mbit_s),
        ..Links::default()
    };
    let switch = Switch::start(&links, &Network { validators: 2, blank: 1, ..Network::default() })?;
    let (beside_server, behind_link) = (switch.namespace(0), switch.namespace(1));
    let emulated = format!("{mbit_s} Mbit/s, {round_trip_ms} ms");

    for seed in options.seed..options.seed + rounds {
        let options = &crate::Options { seed, ..options.clone() };
        for &store in options.stores.iter().filter(|store| **store != Store::Nomt) {
            let mut server = Process::start(Role::Serve(store), options, beside_server.clone())?;
            server.line().context("the server failed")?;
            for (link, network) in [("loopback", &beside_server), (&emulated, &behind_link)] {
                let before = server.cpu()?;
                let mut joiner = Process::start(Role::Join(store), options, network.clone())?;
                joiner.line().context("the copy failed")?;
                let server_cpu = server.cpu()? - before;
                let figures = joiner.line().context("the copy did not pass its check")?;
                let figures: Map<String, Value> = serde_json::from_str(&figures)?;
                let mut line =
                    json!({ "part": "copy", "store": store, "link": link, "seed": seed });
                line.as_object_mut().expect("it is one").extend(figures);
                line["server_cpu_s"] = round(server_cpu.as_secs_f64()).into();
                println!("{line}");
            }
        }
    }
    Ok(())
}

fn server_address() -> SocketAddr {
    (links::address(0), PORT).into()
}

/// A child that is killed, and whose folder is removed, when this is dropped.
struct Process {
    child: Child,
    output: BufReader<std::process::ChildStdout>,
    _folder: Scratch,
}

impl Process {
    fn start(role: Role, options: &crate::Options, network: PathBuf) -> Result<Self> {
        let _folder = Scratch::new(&options.dir)?;
        let mut command = role.command(options, &_folder.path, Some(network))?;
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(Self { child, output, _folder })
    }

    fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line)? > 0, "the process ended");
        Ok(line)
    }

    fn cpu(&self) -> Result<Duration> {
        Ok(clock_getcpuclockid(Pid::from_raw(self.child.id().try_into()?))?.now()?.into())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
