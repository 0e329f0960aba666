//! The commands and probes of `deploy/kubernetes.yml`, as processes. No cluster is involved.

use std::{fs, os::unix::fs::PermissionsExt};

use rustix::process::Signal;

use crate::{
    load::Load,
    shell::{Running, Shell, eventually},
};

const MANIFEST: &str = include_str!("../../../../deploy/kubernetes.yml");
const PODS: u16 = 7;

fn home(pod: u16) -> String {
    format!("net/node{pod}")
}

/// The arguments of the init container and of the node, with this machine's paths and host.
fn commands(shell: &Shell, pod: u16) -> [String; 2] {
    let lists = MANIFEST.split("args:\n").skip(1).map(|rest| {
        let arguments = rest.lines().map_while(|line| line.trim().strip_prefix("- "));
        (Vec::from_iter(arguments).join(" ") + " --home " + &home(pod))
            .replace("$(POD_NAME).kestrel", "127.0.0.1")
            .replace("/etc/kestrel/keys/$(POD_NAME)", &format!("kestrel-{pod}"))
            .replace("0.0.0.0:9090", &format!("127.0.0.1:{}", shell.base_port + 3 * (PODS + pod)))
            .replace("/etc/kestrel/chain", "net")
    });
    Vec::from_iter(lists).try_into().unwrap()
}

fn start_pod(shell: &Shell, pod: u16) -> Running {
    let [init, run] = commands(shell, pod);
    shell.ok(&format!("{init} --base-port {}", shell.base_port + 3 * pod));
    let process = shell.start(&run, &format!("{}.log", home(pod)));
    shell.await_status(&home(pod), |_| true);
    process
}

fn passes(shell: &Shell, pod: u16, probe: &str) -> bool {
    let path = MANIFEST.split_once(probe).unwrap().1.split_once("path: ").unwrap().1;
    let (path, port) = path.split_once(", port: ").unwrap();
    assert!(port.starts_with("operators}"));
    shell.get(PODS + pod, path).0 == 200
}

#[test]
fn seven_validators_are_replaced_under_load_gated_only_by_the_probes_and_nothing_is_lost() {
    // Each pod's operators' port is the API's of a node that does not exist.
    let shell = Shell::for_nodes(2 * PODS);
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators {PODS} --accounts 500000 --base-port {port}"));
    for pod in 0..PODS {
        let secret = shell.path(&format!("kestrel-{pod}"));
        fs::copy(shell.path(&format!("{}/node.key", home(pod))), &secret).unwrap();
        // Only root can make a file as Kubernetes mounts it.
        let mode = if rustix::process::geteuid().is_root() { 0o440 } else { 0o400 };
        fs::set_permissions(secret, fs::Permissions::from_mode(mode)).unwrap();
    }
    let mut pods = Vec::from_iter((0..PODS).map(|pod| start_pod(&shell, pod)));
    (0..PODS).for_each(|pod| eventually(|| passes(&shell, pod, "readinessProbe")));

    let _load = Load::start(&shell, 0, 25);
    for pod in (0..PODS).rev() {
        assert!(pods.pop().unwrap().stop(Signal::TERM).success());
        // Every other pod loses its home too.
        let lost = home(pod) + if pod % 2 == 0 { "/data" } else { "" };
        fs::remove_dir_all(shell.path(&lost)).unwrap();
        pods.insert(0, start_pod(&shell, pod));
        eventually(|| {
            assert!(passes(&shell, pod, "livenessProbe"));
            passes(&shell, pod, "readinessProbe")
        });
    }

    let top = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    for pod in 0..PODS {
        shell.ok(&format!("wait --for durable --height {top} --timeout 2m --home {}", home(pod)));
        for height in 1..=top {
            assert_eq!(shell.get(pod, &format!("/v1/blocks/{height}")).0, 200, "{pod}, {height}");
        }
    }
}

#[test]
fn a_repeated_init_finishes_a_half_made_home_and_refuses_another_key_or_chain() {
    let (shell, other) = (Shell::with_testnet(""), Shell::with_testnet("--seed other"));
    let init = |genesis: &str, key: u16| {
        format!("init --if-missing --home new --genesis {genesis} --key {}/node.key", home(key))
    };
    shell.ok(&init("net/genesis.json", 0));
    fs::remove_file(shell.path("new/config.toml")).unwrap();
    shell.fails(&init("net/genesis.json", 1), "another node key");
    shell.ok(&init("net/genesis.json", 0));
    assert!(shell.path("new/config.toml").exists());
    shell.fails(&init(other.path("net/genesis.json").to_str().unwrap(), 0), "another chain");
}

#[test]
fn a_repeated_init_never_deletes_the_key_that_it_finds() {
    let shell = Shell::with_testnet("");
    for (home, source) in [("piped", "/dev/stdin"), ("linked", "other/node.key")] {
        let key = format!("{home}/node.key");
        fs::create_dir(shell.path(home)).unwrap();
        shell.ok(&format!("keygen {key}"));
        let secret = shell.read(&key);
        // As a second mount of the volume, this has another canonical path.
        fs::create_dir_all(shell.path("other")).unwrap();
        let _ = fs::remove_file(shell.path("other/node.key"));
        fs::hard_link(shell.path(&key), shell.path("other/node.key")).unwrap();
        let init = |more: &str| {
            let (from, mut to) = std::io::pipe().unwrap();
            std::io::Write::write_all(&mut to, secret.as_bytes()).unwrap();
            drop(to);
            let flags = format!("--home {home} --genesis net/genesis.json --key {source} {more}");
            let mut init = shell.command(&format!("init --if-missing {flags}"));
            init.stdin(from).output().unwrap().status.success()
        };
        assert!(!init("--accounts-file missing"));
        assert_eq!(shell.read(&key), secret);
        assert!(init(""));
        assert_eq!(shell.read(&key), secret);
        assert!(shell.path(home).join("config.toml").exists());
    }
}

#[test]
fn kubernetes_neither_stops_pods_by_itself_nor_hides_unready_ones_from_clients() {
    let object = |mark| MANIFEST.split("---").find(|it| it.contains(mark)).unwrap();
    assert!(object("kind: StatefulSet").contains("updateStrategy: {type: OnDelete}"));
    assert!(object("name: kestrel-api").contains("publishNotReadyAddresses: true"));
    assert!(!object("name: kestrel-ready").contains("publishNotReadyAddresses"));
}
