//! Runs the runbook's recipes as they are written.

use std::{fs, os::unix::fs::symlink, process::Command};

use rustix::process::Signal;

use crate::shell::{Running, Shell};

const RUNBOOK: &str = concat!(
    include_str!("../../../../docs/runbook.md"),
    include_str!("../../../../docs/disasters.md")
);
/// Makes a build with the feature `adversary` play the release before it.
pub const OLD_BUILD: (&str, &str) = ("KESTREL_AS_EARLIER_RELEASE", "1");

/// A node of the test network, as its operator has installed it.
pub struct Machine {
    home: String,
    pub has_next_build: bool,
    process: Option<Running>,
}

impl Machine {
    pub fn stopped(node: usize) -> Self {
        Self { home: format!("net/node{node}"), has_next_build: true, process: None }
    }

    pub fn start(shell: &mut Shell, node: usize) -> Self {
        let mut machine = Self::stopped(node);
        machine.restart(shell);
        machine
    }

    pub fn restart(&mut self, shell: &mut Shell) {
        self.process.take().into_iter().for_each(|it| assert!(it.stop(Signal::TERM).success()));
        shell.variables.extend((!self.has_next_build).then(|| (OLD_BUILD.0, OLD_BUILD.1.into())));
        self.process = Some(shell.start_node(&self.home, ""));
        shell.variables.retain(|(name, _)| *name != OLD_BUILD.0);
        shell.await_status(&self.home, |_| true);
    }

    pub fn process(&mut self) -> Running {
        self.process.take().unwrap()
    }

    /// Runs each command under `heading` on this machine, with `blanks` filled in, and returns what
    /// they printed. Only `systemctl` and the copying of binaries are imitated.
    pub fn follow(&mut self, shell: &mut Shell, heading: &str, blanks: &[(&str, &str)]) -> String {
        let section = RUNBOOK.split_once(&format!("# {heading}\n")).unwrap().1;
        let section = section.split("\n#").next().unwrap().replace("\\\n", "");
        let _ = fs::create_dir(shell.path("bin"));
        let _ = symlink(env!("CARGO_BIN_EXE_kestrel"), shell.path("bin/kestrel"));
        let mut printed = String::new();
        for line in section.lines().filter_map(|line| line.strip_prefix("    ")) {
            let line =
                blanks.iter().fold(line.to_owned(), |line, (blank, it)| line.replace(blank, it));
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["systemctl", "start" | "restart", "kestrel"] => self.restart(shell),
                ["systemctl", "stop", "kestrel"] => {
                    assert!(self.process().stop(Signal::TERM).success());
                }
                ["install", from, _] => self.has_next_build = from == "target/release/kestrel",
                ["cp", "/usr/local/bin/kestrel", _] => {}
                _ => {
                    let path = format!("{}:/usr/bin:/bin", shell.path("bin").display());
                    let mut sh = Command::new("timeout");
                    sh.args(["120", "sh", "-ec", &line]).current_dir(shell.path("")).env_clear();
                    sh.envs([shell.memory()]);
                    let output =
                        sh.env("PATH", path).env("KESTREL_HOME", &self.home).output().unwrap();
                    printed += &String::from_utf8_lossy(&[output.stdout, output.stderr].concat());
                    assert!(output.status.success(), "{line}: {printed}");
                }
            }
        }
        printed
    }
}

/// A running test network whose first two governors' keys are `alice.key` and `bob.key`.
pub fn network(validators: usize, followers: usize) -> (Shell, Vec<Machine>) {
    network_of(true, validators, followers)
}

/// The same, which the release before this one has founded and runs, unless it `has_next_build`.
pub fn network_of(
    has_next_build: bool,
    validators: usize,
    followers: usize,
) -> (Shell, Vec<Machine>) {
    let mut shell = Shell::new();
    shell.variables.extend((!has_next_build).then(|| (OLD_BUILD.0, OLD_BUILD.1.into())));
    let (size, port) =
        (format!("--validators {validators} --followers {followers}"), shell.base_port);
    shell.ok(&format!("testnet net {size} --accounts 300 --epoch-blocks 6 --base-port {port}"));
    for (index, name) in ["alice.key", "bob.key"].into_iter().enumerate() {
        fs::copy(shell.path(&format!("net/governance/{index}.key")), shell.path(name)).unwrap();
    }
    let machine = |node| Machine { has_next_build, ..Machine::stopped(node) };
    let mut machines = Vec::from_iter((0..validators + followers).map(machine));
    machines.iter_mut().for_each(|it| it.restart(&mut shell));
    await_margin(&shell, 0..validators + followers, (validators as i64 - 1) / 3);
    (shell, machines)
}

#[track_caller]
pub fn await_margin(shell: &Shell, nodes: impl IntoIterator<Item = usize>, margin: i64) {
    for node in nodes {
        shell.await_status(&format!("net/node{node}"), |status| status["quorum_margin"] == margin);
    }
}

#[track_caller]
pub fn await_log(shell: &Shell, node: usize, text: &str) {
    crate::shell::eventually(|| shell.read(&format!("net/node{node}.log")).contains(text));
}

/// A block that its client does not read would otherwise stay in the room that the node has for all.
#[test]
fn the_proxy_buffers_every_reply_but_the_streams() {
    let places = include_str!("../../../../deploy/nginx.conf").split("location ");
    let unbuffered = places.filter(|place| place.contains("proxy_buffering off;"));
    let routes: Vec<_> = unbuffered.filter_map(|place| place.lines().next()).collect();
    assert_eq!(routes, ["~ ^/v1/(events|payments)$ {"]);
}

/// The node would otherwise give all clients together the share of one.
#[test]
fn the_proxy_gives_each_client_an_address_of_its_own() {
    let (shared, _) =
        include_str!("../../../../deploy/nginx.conf").split_once("location ").unwrap();
    assert!(shared.contains("map $remote_addr $kestrel_source {"));
    assert!(shared.contains("proxy_bind $kestrel_source;"));
}

/// A limit of `http` counts a connection only once the head of a request has come in full.
#[test]
fn the_proxy_counts_an_addresss_connections_as_it_accepts_them() {
    let read = |name| {
        let file = std::fs::read_to_string(format!("../../deploy/{name}")).unwrap();
        Vec::from_iter(file.lines().map(|line| line.trim().to_owned()))
    };
    let has = |file: &[String], line: &str| assert!(file.iter().any(|it| it == line), "{line}");
    let behind = read("nginx.conf");
    let listens = Vec::from_iter(behind.iter().filter(|line| line.starts_with("listen ")));
    assert_eq!(listens, ["listen 127.0.0.1:8900 ssl proxy_protocol;"]);
    has(&behind, "set_real_ip_from 127.0.0.1;");
    has(&behind, "real_ip_header proxy_protocol;");
    let front = read("nginx-stream.conf");
    has(&front, "limit_conn_zone $binary_remote_addr zone=kestrel_accepted:10m;");
    has(&front, "limit_conn kestrel_accepted 32;");
    has(&front, "proxy_pass 127.0.0.1:8900;");
    has(&front, "proxy_protocol on;");
}

/// A node says `follower` as soon as it alone has the handover, and may then have the only copy of it.
#[test]
fn an_old_machine_is_kept_until_the_new_set_has_built_on_the_handover() {
    let (mut shell, mut machines) = network(4, 1);
    let height = |shell: &Shell| shell.get(4, "/v1/status").1["height"].as_u64().unwrap();
    shell.await_status("net/node4", |status| status["ready"] == true);
    let first = height(&shell) + 3;
    machines[4].follow(&mut shell, "Wait for the new set", &[("HEIGHT", &first.to_string())]);
    assert!(height(&shell) > first);
}

#[test]
fn validators_that_are_restored_from_backups_do_not_take_the_chain_back() {
    let (mut shell, mut machines) = network(4, 0);
    let height =
        |shell: &Shell, node| shell.get(node, "/v1/status").1["height"].as_u64().unwrap_or(0);
    let stop_all = |machines: &mut [Machine]| {
        machines.iter_mut().for_each(|it| assert!(it.process().stop(Signal::TERM).success()));
    };
    for node in 0..4 {
        shell.await_status(&format!("net/node{node}"), |it| it["height"].as_u64() > Some(1));
    }
    for node in 0..4 {
        shell.ok(&format!("db backup --home net/node{node} backup{node}"));
    }
    let restore = |shell: &mut Shell, machine: &mut Machine, node: usize| {
        let backup = format!("backup{node}");
        machine.follow(shell, "Restore a backup", &[("BACKUP", &backup), ("systemctl stop", ":")]);
    };
    let backed_up = (0..4).map(|node| height(&shell, node)).max().unwrap();
    shell.await_status("net/node0", |it| it["height"].as_u64() > Some(backed_up + 3));

    // One alone catches up, and votes again.
    stop_all(&mut machines[..1]);
    restore(&mut shell, &mut machines[0], 0);
    crate::shell::eventually(|| !shell.path("net/node0/data/consensus/marks/626c616e6b").exists());
    shell.await_status("net/node0", |it| it["voting"] == true);

    stop_all(&mut machines);
    (1..4).for_each(|node| restore(&mut shell, &mut machines[node], node));
    await_refusal_of_the_last_three(&shell);
}

#[test]
fn validators_that_go_back_to_the_data_from_before_a_new_disk_do_not_take_the_chain_back() {
    let (mut shell, mut machines) = network(4, 0);
    for (node, machine) in machines.iter_mut().enumerate().skip(1) {
        let home = format!("net/node{node}");
        shell.await_status(&home, |it| it["height"].as_u64() > Some(1));
        machine.follow(&mut shell, "Replace a disk", &[("rm -r", ":")]);
        let mark = shell.path(&format!("{home}/data/consensus/marks/626c616e6b"));
        shell.await_status(&home, |it| it["voting"] == true && !mark.exists());
    }
    machines.iter_mut().for_each(|it| assert!(it.process().stop(Signal::TERM).success()));
    fs::write(shell.path("net/node3.log"), "").unwrap();
    for machine in &mut machines[1..] {
        machine.follow(&mut shell, "Go back to the old data", &[("systemctl stop", ":")]);
    }
    await_refusal_of_the_last_three(&shell);
}

#[track_caller]
pub fn await_refusal_of_the_last_three(shell: &Shell) {
    crate::shell::eventually(|| {
        let is_voting = |node| shell.get(node, "/v1/status").1["voting"] == true;
        assert!(!(1..4).any(is_voting), "they go on from their backups");
        shell.read("net/node3.log").contains("too many validators have empty disks")
    });
}
