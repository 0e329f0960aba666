//! What operators see of a node, and what it keeps for them.

use std::fs;

use kestrel_client::Client;
use kestrel_ledger::{Address, Genesis, Population};
use kestrel_node::home::read_json;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};

fn set(shell: &Shell, node: u16, name: &str, value: &str) {
    let file = format!("net/node{node}/config.toml");
    let is_it = |line: &str| line.trim_start_matches('#').starts_with(&format!("{name} = "));
    let line = |line| if is_it(line) { format!("{name} = {value}\n") } else { format!("{line}\n") };
    shell.write(&file, String::from_iter(shell.read(&file).lines().map(line)));
}

/// The value of the first series that begins so.
fn metric(shell: &Shell, node: u16, name: &str) -> Option<f64> {
    let scrape = shell.text(node, "GET", "/metrics").1;
    scrape.lines().find(|it| it.starts_with(name))?.rsplit_once(' ')?.1.parse().ok()
}

#[test]
fn a_node_shows_its_build_its_payments_and_its_backup_and_gives_leave_only_to_operators() {
    let shell = Shell::with_testnet("");
    let operators = 4;
    set(&shell, 0, "operators", &format!("\"127.0.0.1:{}\"", shell.base_port + 3 * operators));
    set(&shell, 0, "backups", r#"["backup"]"#);
    let start = |node: u16| shell.start_node(&format!("net/node{node}"), "");
    let _half = [0, 1].map(start);
    shell.await_status("net/node0", |status| status["peers"] == 1);

    let (commit, features) = (env!("KESTREL_COMMIT"), env!("KESTREL_FEATURES"));
    assert!(commit.len() >= 8 && features.contains("adversary") == cfg!(feature = "adversary"));
    assert!(
        shell
            .text(operators, "GET", "/metrics")
            .1
            .contains(&format!(r#"commit="{commit}",features="{features}""#))
    );
    for command in ["--version", "status --home net/node0"] {
        assert!(shell.ok(command).contains(&format!(", commit {commit}")), "{command}");
    }

    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let pay =
        |nonce| people.key(2).unwrap().transfer(genesis.chain_id(), Address([7; 32]), 1, nonce);
    let client = Client::new(&shell.api(0)).unwrap();
    Runtime::new().unwrap().block_on(client.submit(&[0, 1, 2].map(pay))).unwrap();
    let metric = |name: &str| metric(&shell, operators, &format!("kestrel_{name}"));
    eventually(|| metric("mempool_oldest_seconds") > Some(2.0));
    assert_eq!(shell.get(operators, "/health/serving").0, 503);

    let _rest = [2, 3].map(start);
    eventually(|| metric("final_transfers_total") == Some(3.0));
    eventually(|| metric("mempool_oldest_seconds") == Some(0.0));
    eventually(|| shell.get(operators, "/health/serving").0 == 200);
    assert!(
        shell.ok("validator list --ask --home net/node0").contains(&format!(", commit {commit}"))
    );

    assert!(metric("backup_age_seconds") > Some(1e9));
    assert_eq!(shell.request(0, "POST", "/v1/leave").0, 404);
    shell.ok("wait --for safe-to-stop --timeout 2m --home net/node0");
    shell.ok("db backup --home net/node0 net/node0/backup");
    eventually(|| metric("backup_age_seconds") < Some(600.0));
    // So it is after a refounding, while the folder has the old chain.
    shell.ok("testnet other --validators 4 --accounts 1");
    shell.write("net/node0/backup/genesis.json", shell.read("other/genesis.json"));
    eventually(|| metric("backup_age_seconds") > Some(1e9));
}

#[test]
fn status_and_wait_ask_whichever_of_a_homes_two_ports_answers() {
    let shell = Shell::with_testnet("");
    let [api, unused] = [0, 12].map(|it| format!("\"127.0.0.1:{}\"", shell.base_port + it));
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.await_status("net/node0", |status| status["ready"] == true);
    // The restart that opens the port begins with this wait.
    set(&shell, 0, "operators", &unused);
    shell.ok("wait --for safe-to-stop --timeout 2m --home net/node0");
    set(&shell, 0, "operators", &api);
    set(&shell, 0, "api", &unused);
    shell.ok("status --home net/node0");
}

#[test]
fn a_follower_finds_the_chain_after_a_wipe_though_it_knows_no_live_address_from_its_config_or_genesis()
 {
    let shell = Shell::with_testnet("--followers 2");
    let start = |node: u16| shell.start_node(&format!("net/node{node}"), "");
    let (validators, _relay, follower) = ([0, 1, 2, 3].map(start), start(4), start(5));
    let relay = format!("127.0.0.1:{} ", shell.base_port + 3 * 4 + 2);
    let known = || fs::read_to_string(shell.path("net/node5/known-peers")).unwrap_or_default();
    eventually(|| known().contains(&relay));
    assert!(follower.stop(Signal::TERM).success());
    drop(validators);

    // On another port, so that the relay cannot find it either.
    set(&shell, 5, "state", &format!("\"127.0.0.1:{}\"", shell.base_port + 20));
    fs::remove_dir_all(shell.path("net/node5/data")).unwrap();
    let _follower = start(5);
    shell.await_status("net/node5", |status| status["peers"] == 1);
}

#[test]
#[cfg(feature = "adversary")]
fn a_validator_that_votes_twice_leaves_proof_that_outlasts_a_restart() {
    let shell = Shell::with_testnet("");
    let start = |node: u16| shell.start_node(&format!("net/node{node}"), "");
    let (honest, _liar) =
        ([0, 1, 2].map(start), shell.start_node("net/node3", "--misbehave double_votes"));
    (0..4).for_each(|it| shell.await_status(&format!("net/node{it}"), |s| s["ready"] == true));
    let liar = shell.get(3, "/v1/status").1["mesh_key"].clone();
    let proofs =
        |node| metric(&shell, node, &format!("kestrel_conflicting_votes{{validator={liar}}}"));
    let mut witness = None;
    eventually(|| {
        witness = (0..3).find(|node| proofs(*node).is_some());
        witness.is_some()
    });
    drop(honest);
    let (witness, _again) = (witness.unwrap(), witness.map(start));
    for file in shell.path(&format!("net/node{witness}/evidence")).read_dir().unwrap() {
        let proof: serde_json::Value = read_json(&file.unwrap().path()).unwrap();
        assert_eq!(proof["validator"]["mesh_key"], liar);
        assert_ne!(proof["votes"][0]["proposal"], proof["votes"][1]["proposal"]);
    }
    shell.await_status(&format!("net/node{witness}"), |_| true);
    eventually(|| proofs(witness).is_some());
}
