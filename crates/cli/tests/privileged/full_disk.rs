//! Nodes on a real file system that fills up.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::shell::Shell;

/// A small tmpfs, mounted in a namespace of its own so that it takes no privileges.
pub struct SmallDisk {
    /// Keeps the namespace, until its input closes.
    holder: Child,
    /// The mount as seen from outside.
    pub path: PathBuf,
}

impl SmallDisk {
    /// `None` on a system that does not let users make namespaces.
    fn mount(at: &Path) -> Option<Self> {
        let script = r#"mount -t tmpfs -o size=128m small "$0""#;
        Self::mount_by(at, &["--map-root-user", "--mount"], script)
    }

    /// Any file system that a `script` mounts at `$0`, in new `namespaces`.
    pub fn mount_by(at: &Path, namespaces: &[&str], script: &str) -> Option<Self> {
        fs::create_dir(at).unwrap();
        let script = format!("{script} && echo mounted && exec cat");
        let mut unshare = Command::new("unshare");
        unshare.args(namespaces).args(["sh", "-c", &script]).arg(at);
        let holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
        let path = format!("/proc/{}/root{}", holder.id(), at.display()).into();
        let mut disk = Self { holder, path };
        BufReader::new(disk.holder.stdout.take()?).lines().next().map(|_| disk)
    }

    /// As the data folder of a blank node.
    fn mount_for(shell: &Shell, home: &str) -> Self {
        let disk = Self::mount(&shell.path("small")).unwrap();
        symlink(&disk.path, shell.path(&format!("{home}/data"))).unwrap();
        disk
    }

    /// Takes all the room that is left but `spare` bytes.
    fn fill_but(&self, spare: u64) {
        let mut file = File::options().create(true).append(true).open(self.ballast()).unwrap();
        let counts = rustix::fs::statvfs(&self.path).unwrap();
        let bytes = (counts.f_bavail * counts.f_frsize).saturating_sub(spare);
        // The node may take some of it first.
        let _ = io::copy(&mut io::repeat(1).take(bytes), &mut file);
    }

    fn ballast(&self) -> PathBuf {
        self.path.join("ballast")
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.wait();
    }
}

/// Puts a link to `disk` in the place of a new home's `data`.
fn symlink(disk: &Path, data: PathBuf) -> io::Result<()> {
    fs::remove_dir_all(&data).and_then(|()| std::os::unix::fs::symlink(disk, data))
}

pub fn folders_on_another_disk_are_watched_and_can_be_reset_and_founded() {
    let shell = Shell::new();
    shell.write("a.csv", format!("address,balance\n{},5\n", shell.ok("keygen a.key")));
    let (accounts, port) = ("--accounts-file a.csv", shell.base_port);
    shell.ok(&format!("testnet net --validators 4 {accounts} --base-port {port}"));
    let disk = SmallDisk::mount(&shell.path("small")).unwrap();
    let link = |name: &str, from: &str| {
        [disk.path.join(name), shell.path(from)]
            .iter()
            .for_each(|it| fs::create_dir_all(it).unwrap());
        symlink(&disk.path.join(name), shell.path(from)).unwrap();
    };
    link("data", "founder/data");
    shell.ok(&format!(
        "init --home founder --genesis net/genesis.json --key net/node1/node.key {accounts}"
    ));
    assert!(
        shell.read("founder/config.toml").contains(&format!(":{}\"", port + 4)),
        "its mesh port"
    );

    link("data/state", "net/node0/data/state");
    let node = shell.start_node("net/node0", "");
    disk.fill_but(12 << 20);
    shell.await_status("net/node0", |it| {
        it["disk"]["low"] == true && it["disk"]["total_bytes"] == 128 << 20
    });
    assert!(node.stop(Signal::TERM).success());
    let aside = kestrel_node::home::Home::set_state_aside(&shell.path("net/node0")).unwrap();
    assert_eq!(aside, Some(shell.path("net/node0/data/state/state.old1")));
    assert_eq!(fs::read_dir(disk.path.join("data/state")).unwrap().count(), 1);

    drop(disk);
    shell.fails("run --home founder", "mount its disk");
}

pub fn can_mount() -> bool {
    SmallDisk::mount(&Shell::new().path("small")).is_some()
}

/// Of four validators the last is blank, and a follower comes after it.
fn fills_up_and_comes_back(home: &str, is_on_duty: impl Fn(&Value) -> bool) {
    let shell = Shell::with_testnet("--blank 1 --followers 1");
    let disk = SmallDisk::mount_for(&shell, home);
    let _peers = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let node = shell.start_node(home, "");
    shell.await_status(home, |status| is_on_duty(status) && status["disk"]["low"] == false);

    disk.fill_but(12 << 20);
    shell.await_status(home, |status| status["disk"]["low"] == true);
    assert!(shell.ok(&format!("status --home {home}")).contains("NEARLY FULL"));

    let log = || shell.read(&format!("{home}.log"));
    let says_why = || log().contains("is full: make room") && !log().contains("panicked");
    disk.fill_but(0);
    assert_eq!(node.wait().code(), Some(1), "{}", log());
    assert!(says_why() && log().matches("nearly full").count() == 1, "{}", log());
    // As systemd would, while the disk is still full.
    disk.fill_but(0);
    assert_eq!(shell.start_node(home, "").wait().code(), Some(1), "{}", log());
    assert!(says_why(), "{}", log());

    fs::remove_file(disk.ballast()).unwrap();
    let _node = shell.start_node(home, "");
    let friend = shell.ok("keygen friend.key");
    shell.await_status(home, |status| is_on_duty(status) && status["complete"] == true);
    shell.ok(&format!("send --home {home} --key net/spenders/0.key --to {friend} --amount 5"));
    assert!(shell.ok(&format!("balance {friend} --home {home}")).contains("balance  5\n"));
}

pub fn a_validator_warns_stops_and_votes_again_once_there_is_room() {
    fills_up_and_comes_back("net/node3", |status| status["voting"] == true);
}

pub fn a_follower_warns_stops_and_answers_again_once_there_is_room() {
    fills_up_and_comes_back("net/node4", |status| status["ready"] == true);
}

pub fn an_init_that_a_full_disk_cuts_short_can_be_run_again() {
    let shell = Shell::with_testnet("--trusting-period 1d");
    let disk = SmallDisk::mount(&shell.path("small")).unwrap();
    let genesis = kestrel_node::home::read_json(&shell.path("net/genesis.json")).unwrap();
    let checkpoint = kestrel_ledger::Trust::new(&genesis).checkpoint();
    shell.write("checkpoint.json", serde_json::to_string(&checkpoint).unwrap());
    let home = disk.path.join("home");
    let init = format!(
        "init --home {} --genesis net/genesis.json --checkpoint checkpoint.json",
        home.display()
    );
    disk.fill_but(0);
    let ballast = File::options().write(true).open(disk.ballast()).unwrap();
    // Each try has one more page, and so fails at a later write.
    while let output = shell.output(&init)
        && !output.status.success()
    {
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains("No space left"), "{said}");
        assert_eq!(fs::read_dir(&home).unwrap().count(), 0, "files were left after {said}");
        ballast.set_len(ballast.metadata().unwrap().len() - 4096).unwrap();
    }
    ballast.set_len(0).unwrap();
    assert!(kestrel_node::home::Home::open(&home).unwrap().checkpoint.is_some());
}

pub fn an_incomplete_node_stays_on_duty_on_a_low_disk() {
    let (shell, home) = (Shell::with_testnet("--blank 1"), "net/node3");
    let disk = SmallDisk::mount_for(&shell, home);
    disk.fill_but(12 << 20);
    let _peers = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let _node = shell.start_node(home, "--fill off");
    shell.await_status(home, |it| {
        it["disk"]["low"] == true && it["ready"] == true && it["height"].as_u64() > Some(15)
    });
}

/// Peers that say they are complete may have rot that they have not read yet.
pub fn a_start_on_a_full_disk_deletes_none_of_the_state_with_or_without_complete_peers() {
    let (shell, home) = (Shell::with_testnet("--blank 1"), "net/node3");
    let disk = SmallDisk::mount_for(&shell, home);
    let peers = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let node = shell.start_node(home, "");
    shell.await_status(home, |it| it["complete"] == true && it["height"].as_u64() > Some(1));
    assert!(node.stop(Signal::TERM).success());

    for _running in [Some(peers), None] {
        disk.fill_but(0);
        assert_eq!(shell.start_node(home, "").wait().code(), Some(1));
    }
    fs::remove_file(disk.ballast()).unwrap();
    let report = shell.ok(&format!("db verify --home {home}"));
    assert!(report.contains("accounts  300\nholes     0\n"), "{report}");
}
