//! The machines of a test network, as an operator replaces them.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Running, Shell, eventually};

pub struct Fleet {
    running: BTreeMap<u16, Running>,
    /// Those of `kestrel run`, for the nodes that have any.
    pub flags: BTreeMap<u16, &'static str>,
    pub shell: Shell,
}

pub fn home(node: u16) -> String {
    format!("net/node{node}")
}

impl Fleet {
    /// Writes the homes, and starts nothing.
    pub fn new(validators: u16, followers: u16, flags: &str) -> Self {
        let shell = Shell::for_nodes(validators + followers);
        let size = format!("--validators {validators} --followers {followers}");
        shell.ok(&format!("testnet net {size} --base-port {} {flags}", shell.base_port));
        Self { running: BTreeMap::new(), flags: BTreeMap::new(), shell }
    }

    /// Gives a setting a value, or takes it out.
    pub fn set(&self, node: u16, name: &str, value: Option<&str>) {
        let path = format!("{}/config.toml", home(node));
        let (config, start) = (self.shell.read(&path), format!("{name} = "));
        let old = config.lines().find(|it| it.trim_start_matches('#').starts_with(&start)).unwrap();
        let new = value.map_or(format!("#{old}"), |value| start + value);
        self.shell.write(&path, config.replace(&format!("\n{old}\n"), &format!("\n{new}\n")));
    }

    /// Tells each of these nodes to trust the others with its old blocks.
    pub fn name_keepers(&self, keepers: &[u16]) {
        for node in keepers {
            let others = keepers.iter().filter(|it| *it != node);
            let others =
                others.map(|it| format!("127.0.0.1:{}", self.shell.base_port + 3 * it + 2));
            self.set(*node, "keepers", Some(&format!("{:?}", Vec::from_iter(others))));
        }
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = u16> + Clone) {
        for node in nodes.clone() {
            let flags = self.flags.get(&node).unwrap_or(&"");
            self.running.insert(node, self.shell.start_node(&home(node), flags));
        }
        nodes.into_iter().for_each(|node| self.shell.await_status(&home(node), |_| true));
    }

    pub fn stop(&mut self, node: u16) {
        assert!(self.running.remove(&node).unwrap().stop(Signal::TERM).success());
    }

    pub fn kill(&mut self, node: u16) {
        self.running.remove(&node).unwrap().stop(Signal::KILL);
    }

    /// Kills the node and starts it again, as a supervisor would after a crash.
    pub fn crash(&mut self, node: u16) {
        self.kill(node);
        self.start([node]);
    }

    /// Starts the node anew on an empty disk.
    pub fn wipe(&mut self, node: u16) {
        self.stop(node);
        fs::remove_dir_all(self.shell.path(&format!("{}/data", home(node)))).unwrap();
        self.start([node]);
    }

    pub fn status(&self, node: u16) -> Value {
        self.shell.get(node, "/v1/status").1
    }

    pub fn height(&self, node: u16) -> u64 {
        self.status(node)["height"].as_u64().unwrap_or(0)
    }

    #[track_caller]
    pub fn await_ready(&self, node: u16) {
        let mut said = String::new();
        eventually(|| {
            let (code, reason) = self.shell.text(node, "GET", "/health/ready");
            if std::mem::replace(&mut said, reason) != said {
                eprintln!("node {node}: {}", said.trim());
            }
            code == 200
        });
    }

    #[track_caller]
    pub fn wait(&self, node: u16, goal: &str) {
        self.shell.ok(&format!("wait {goal} --timeout 3m --home {}", home(node)));
    }

    pub fn serves(&self, node: u16, height: u64) -> bool {
        self.shell.get(node, &format!("/v1/blocks/{height}")).0 == 200
    }

    /// The governors' command that makes a follower a validator.
    pub fn addition_of(&self, node: u16) -> String {
        let shell = &self.shell;
        shell.write("new.json", shell.ok(&format!("validator candidate --home {}", home(node))));
        let keys = "--key net/governance/0.key --key net/governance/1.key";
        format!("validator add new.json --home {} {keys}", home(node))
    }

    /// A further address of the node's state port, with this `delay` each way.
    pub fn alias(&self, node: u16, delay: Duration) -> SocketAddr {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (address, port) = (listener.local_addr().unwrap(), self.shell.base_port + 3 * node + 2);
        let join = move |near: TcpStream| {
            let far = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
            pass_on(near.try_clone()?, far.try_clone()?, delay)?;
            pass_on(far, near, delay)
        };
        thread::spawn(move || listener.incoming().flatten().for_each(|near| drop(join(near))));
        address
    }
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, delay: Duration) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, queue) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        let _ = queue.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        to.shutdown(Shutdown::Both)
    });
    Ok(())
}
