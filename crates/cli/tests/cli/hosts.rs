//! What a node says about its machine, and the commands of the containers.

use std::{fs, path::Path, process::Command};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    load::Load,
    shell::{Shell, eventually},
    slow_disk::{Gate, preload, start_gated, start_with},
};

fn warns(status: &Value, code: &str) -> bool {
    status["host_warnings"].as_array().unwrap().iter().any(|warning| warning["code"] == code)
}

#[test]
fn a_node_names_what_is_wrong_with_its_host_for_as_long_as_that_lasts() {
    let mut shell = Shell::with_testnet("");
    let _others = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.write("bad-host", "");
    let _node = start_with(&mut shell, include_str!("bad_host.c"), "net/node3", "");
    let (fixed, passing) = (["no_bbr", "small_buffers", "few_files"], ["wrong_clock", "slow_sync"]);
    shell.await_status("net/node3", |it| fixed.iter().chain(&passing).all(|code| warns(it, code)));

    let (shown, log) = (shell.ok("status --home net/node3"), shell.read("net/node3.log"));
    for advice in ["tcp_bbr", "rmem_max", "only 1024 files", "s ahead of", "to sync a block"] {
        assert!(shown.contains(advice) && log.matches(advice).count() == 1, "{advice}: {shown}");
    }
    assert!(!warns(&shell.get(0, "/v1/status").1, "wrong_clock"), "another's clock is not its own");
    fs::remove_file(shell.path("bad-host")).unwrap();
    shell.await_status("net/node3", |it| !warns(it, "wrong_clock") && warns(it, "few_files"));
}

#[test]
fn every_socket_between_nodes_asks_for_bbr_whatever_the_default_is() {
    let mut shell = Shell::with_testnet("");
    let _others = [1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let _node = start_with(&mut shell, include_str!("default_not_bbr.c"), "net/node0", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    let log = shell.read("net/node0.log");
    let plain =
        Vec::from_iter(log.lines().filter_map(|line| line.strip_prefix("no BBR for port ")));
    assert_eq!(plain, [shell.base_port.to_string()], "only the API may do without");
}

#[test]
fn on_ordinary_packets_both_ports_move_to_quic_and_a_needed_validator_comes_back_from_a_kill() {
    let mut shell = Shell::with_testnet("");
    preload(&mut shell, include_str!("ordinary_packets.c"));
    shell.variables.push(("RUST_LOG", "kestrel_net=debug".into()));
    let [_, _, third] =
        &mut [0, 1, 2].map(|node| Some(shell.start_node(&format!("net/node{node}"), "")));
    let log = || [0, 1, 2].map(|node| shell.read(&format!("net/node{node}.log"))).concat();
    for port in [1_u16, 2] {
        let moves = |node: u16| {
            format!("moves to QUIC to=127.0.0.1:{} ", shell.base_port + 3 * node + port)
        };
        eventually(|| (0..3).any(|node| log().contains(&moves(node))));
    }
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(1));
    third.take().unwrap().stop(Signal::KILL);
    let height = shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let _third = shell.start_node("net/node2", "");
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(height + 2));
}

/// The handler of `aws-lc` aborts only if a thread is dialling just then. This one always does.
#[test]
fn no_exit_handler_runs_beside_the_threads_of_a_node_or_a_command() {
    let mut shell = Shell::with_testnet("");
    let handler = "void abort(void); __attribute__((destructor)) void end(void) { abort(); }";
    preload(&mut shell, handler);
    let node = shell.start_node("net/node0", "");
    shell.await_status("net/node0", |_| true);
    shell.ok("status --home net/node0");
    assert_eq!(shell.output("run --home net/node0").status.code(), Some(1));
    assert_eq!(node.stop(Signal::TERM).code(), Some(0));
}

#[test]
fn a_node_warns_when_its_peers_are_faster_than_its_disk() {
    warns_behind(Gate::on_reads, "slow_reads");
}

#[test]
fn a_node_warns_when_the_state_of_blocks_waits_for_its_disk() {
    warns_behind(Gate::on_writes, "slow_writes");
}

fn warns_behind(gate: fn(&Shell) -> Gate, code: &str) {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --accounts 50000 --base-port {port}"));
    let _others = [0, 1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let _node = start_gated(&mut shell, "net/node3", "");
    shell.await_status("net/node3", |it| it["complete"] == true && it["ready"] == true);
    let (_gate, _load) = (gate(&shell), Load::start(&shell, 0, 50));
    shell.await_status("net/node3", |status| warns(status, code));
}

/// No container is involved. Paths, host names and ports are replaced by ones of this machine.
#[test]
fn the_commands_of_the_compose_file_give_a_chain_and_a_joiner() {
    let compose = include_str!("../../../../deploy/compose.yml");
    let image = include_str!("../../../../deploy/Dockerfile");
    let arguments = |line: &str| serde_json::from_str::<Vec<String>>(line).unwrap();
    let commands = image.lines().filter_map(|line| line.trim().strip_prefix("CMD "));
    let [health, run] = &commands.map(arguments).collect::<Vec<_>>()[..] else { panic!() };

    let mut shell = Shell::new();
    let mut setup = compose.split("- |\n").nth(1).unwrap().split("\n\n").next().unwrap().to_owned();
    for service in ["validator0", "validator1", "validator2", "validator3", "joiner"] {
        assert!(setup.contains(service) && compose.contains(&format!("\n  {service}:\n")));
        setup = setup.replace(service, "127.0.0.1");
    }
    let setup =
        setup.replace("/var/lib/kestrel", ".").replace("9000", &shell.base_port.to_string());
    let programs = Path::new(env!("CARGO_BIN_EXE_kestrel")).parent().unwrap();
    for _restart in 0..2 {
        let mut sh = Command::new("/bin/sh");
        sh.args(["-ec", &setup]).env("PATH", programs).current_dir(shell.path("."));
        assert!(sh.status().unwrap().success());
    }

    let mut nodes = Vec::new();
    for (index, rest) in compose.split("KESTREL_HOME=/var/lib/kestrel/").skip(1).enumerate() {
        if index == 4 {
            eventually(|| shell.output(&health[1..].join(" ")).status.success());
        }
        let home = rest.split(']').next().unwrap();
        shell.variables = vec![("KESTREL_HOME", home.into())];
        nodes.push(shell.start(&run.join(" "), &format!("{home}.log")));
    }
    shell.await_status("node4", |status| status["voting"] == true && status["complete"] == true);
    shell.ok(&health[1..].join(" "));
}
