//! Validators that are up, and yet cannot be counted on.

use std::{
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use kestrel_ledger::{Change, ChangeError, Genesis, Wire};
use kestrel_net::{Config, Network, ServiceId};

use crate::{
    fleet::Fleet,
    proxy::Proxy,
    runbook::await_margin,
    shell::{Shell, eventually},
    slow_disk::start_with,
};

/// Refuses the connections to one `PORT`.
const CANNOT_DIAL: &str = r#"
    #include <arpa/inet.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int connect(int socket, const struct sockaddr *to, socklen_t length) {
        if (ntohs(((struct sockaddr_in *)to)->sin_port) == atoi(getenv("PORT")))
            return errno = ECONNREFUSED, -1;
        return syscall(SYS_connect, socket, to, length);
    }"#;

fn home(node: u16) -> String {
    format!("net/node{node}")
}

fn five_validators() -> Shell {
    let shell = Shell::new();
    let flags = format!("--copy-state --epoch-blocks 5 --base-port {}", shell.base_port);
    shell.ok(&format!("testnet net --validators 5 --accounts 300 {flags}"));
    shell
}

/// No proposal shows it, since no leader can mark the block that would end the set.
#[test]
fn validators_that_can_sign_only_timeouts_are_left_out_of_the_margin() {
    let shell = five_validators();
    let _nodes = [0, 1, 2, 3, 4].map(|node| shell.start_node(&home(node), ""));
    await_margin(&shell, 0..5, 1);
    for node in 0..5 {
        std::fs::create_dir(shell.path(&home(node)).join("data/chain/undecided")).unwrap();
    }
    let _removal = shell.start(&removal(&shell), "removal.log");
    shell.await_status(&home(0), |it| it["block_age_ms"].as_u64() > Some(10_000));
    await_margin(&shell, [0], -4);
}

/// The command that removes node 3.
fn removal(shell: &Shell) -> String {
    let node: serde_json::Value =
        serde_json::from_str(&shell.ok("validator candidate --home net/node3")).unwrap();
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    format!("validator remove {} --home net/node0 {keys}", node["mesh_key"].as_str().unwrap())
}

#[test]
fn a_removal_is_refused_if_it_would_leave_a_quorum_with_a_broken_link() {
    let mut shell = five_validators();
    let [_asked, _leaving, fifth] = [0, 3, 4].map(|node| shell.start_node(&home(node), ""));
    let _apart = [(1, 2), (2, 1)].map(|(node, other)| {
        shell.variables.push(("PORT", (shell.base_port + 3 * other + 1).to_string()));
        start_with(&mut shell, CANNOT_DIAL, &home(node), "")
    });
    await_margin(&shell, [0, 3, 4], 1);
    shell.await_status(&home(1), |it| it["other_copies"] == 3);
    drop(fifth);
    // Every try is refused. One that ends while a turn is failing finds no node in touch, and says that instead.
    eventually(|| {
        let output = shell.output(&removal(&shell));
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8_lossy(&output.stderr).contains("lacks a link to another")
    });
}

/// Three validators of four will be up, so a fifth must sign. Only two are started here.
fn fleet_that_needs_a_newcomer() -> Fleet {
    let mut fleet = Fleet::new(4, 1, "--accounts 300 --copy-state --epoch-blocks 5");
    fleet.start([0, 1]);
    fleet
}

fn assert_addition_is_refused(fleet: &Fleet, node: u16, why: &str) {
    assert_is_refused(fleet, &fleet.addition_of(node).replace(&home(node), &home(0)), why);
}

/// Every try must be refused. One may find the nodes not ready, and give that as its reason.
fn assert_is_refused(fleet: &Fleet, line: &str, why: &str) {
    fleet.wait(0, "--height 2");
    eventually(|| {
        let output = fleet.shell.output(line);
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8_lossy(&output.stderr).contains(why)
    });
}

#[test]
fn an_addition_is_refused_if_it_needs_a_newcomer_that_a_validator_cannot_reach() {
    let mut fleet = fleet_that_needs_a_newcomer();
    fleet.start([4]);
    fleet.shell.variables.push(("PORT", (fleet.shell.base_port + 3 * 4 + 1).to_string()));
    let _apart = start_with(&mut fleet.shell, CANNOT_DIAL, &home(2), "");
    assert_addition_is_refused(&fleet, 4, "a validator cannot reach its ports");
}

/// The first addition passes, since the four old validators are a quorum of five.
#[test]
fn a_second_addition_counts_on_no_first_newcomer_that_a_validator_cannot_reach() {
    let mut fleet = Fleet::new(4, 2, "--accounts 300 --copy-state --epoch-blocks 1000");
    fleet.start([0, 1, 3, 4]);
    fleet.shell.variables.push(("PORT", (fleet.shell.base_port + 3 * 4 + 1).to_string()));
    let _apart = start_with(&mut fleet.shell, CANNOT_DIAL, &home(2), "");
    await_margin(&fleet.shell, 0..4, 1);
    fleet.shell.ok(&fleet.addition_of(4));
    eventually(|| fleet.status(2)["members_change_at_height"] == 1000);
    // Node 5 is down, so a quorum of six needs node 4.
    assert_addition_is_refused(&fleet, 5, "a validator cannot reach its ports");
}

#[test]
fn a_second_addition_counts_on_no_newcomer_that_the_first_cannot_reach() {
    let mut fleet = Fleet::new(4, 2, "--accounts 300 --copy-state --epoch-blocks 1000");
    fleet.start([0, 1, 2, 5]);
    fleet.shell.variables.push(("PORT", (fleet.shell.base_port + 3 * 5 + 1).to_string()));
    let _apart = start_with(&mut fleet.shell, CANNOT_DIAL, &home(4), "");
    fleet.wait(4, "--height 2");
    fleet.shell.ok(&format!("{} --force", fleet.addition_of(4)));
    for node in [0, 1, 2, 4, 5] {
        eventually(|| fleet.status(node)["members_change_at_height"] == 1000);
    }
    // Node 3 is down, so a quorum of six needs both newcomers.
    assert_addition_is_refused(&fleet, 5, "a validator cannot reach its ports");
}

#[test]
fn a_move_is_refused_if_it_needs_a_validator_at_an_address_that_another_cannot_reach() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300 --copy-state");
    fleet.start([0, 1]);
    let (state, mesh) = (fleet.shell.base_port + 3 + 2, fleet.shell.base_port + 3 * 3 + 1);
    // Node 3 is down. The command finds this listener at its port, and node 2 does not.
    let _listener = std::net::TcpListener::bind(("127.0.0.1", mesh)).unwrap();
    fleet.shell.variables.push(("PORT", mesh.to_string()));
    let _apart = start_with(&mut fleet.shell, CANNOT_DIAL, &home(2), "");
    let key = fleet.status(1)["mesh_key"].as_str().unwrap().to_owned();
    let to = format!("--mesh-address localhost:{mesh} --state-address 127.0.0.1:{state}");
    let keys = "--key net/governance/0.key --key net/governance/1.key --home net/node0";
    let line = format!("validator move {key} {to} {keys}");
    assert_is_refused(&fleet, &line, "a validator cannot reach its ports");
}

#[test]
fn a_file_that_only_an_earlier_release_has_signed_counts_on_no_unreachable_newcomer() {
    let mut fleet = fleet_that_needs_a_newcomer();
    fleet.start([4]);
    fleet.shell.variables.push(("PORT", (fleet.shell.base_port + 3 * 4 + 1).to_string()));
    let _apart = start_with(&mut fleet.shell, CANNOT_DIAL, &home(2), "");
    assert_addition_is_refused(&fleet, 4, "a validator cannot reach its ports");
    fleet.shell.ok(&format!("{} --out change.json", fleet.addition_of(4)));
    let mut file = fleet.shell.json("change.json");
    file.as_object_mut().unwrap().remove("notice").unwrap();
    fleet.shell.write("change.json", file.to_string());
    for _ in 0..3 {
        let submitted = fleet.shell.output("validator submit change.json --home net/node0");
        assert!(!submitted.status.success(), "it has counted on the newcomer");
    }
    assert_is_refused(&fleet, "validator submit change.json --home net/node0", "has no notice");
}

/// The node that is asked shows the first addition as pending, and no validator ever gets it.
#[test]
fn a_second_addition_counts_on_no_newcomer_whose_own_is_not_final() {
    static FIRST: OnceLock<serde_json::Value> = OnceLock::new();
    let mut fleet = Fleet::new(4, 2, "--accounts 300 --copy-state");
    fleet.start(0..5);
    await_margin(&fleet.shell, 0..4, 1);
    fleet.shell.ok(&format!("{} --out first.json", fleet.addition_of(4)));
    let mut first = fleet.shell.json("first.json");
    first.as_object_mut().unwrap().retain(|name, _| name != "notice" && name != "endorsement");
    FIRST.set(first).unwrap();
    let holder = Proxy::lying(&fleet.shell.api(0), "/v1/validators", |reply| {
        let Ok(mut known) = serde_json::from_slice::<serde_json::Value>(&reply) else {
            return r#"{"serial":1}"#.into();
        };
        known["pending"] = serde_json::json!([FIRST.get()]);
        known["next_serial"] = 1.into();
        known.to_string().into()
    });
    // Node 5 is down, so a quorum of six needs node 4.
    let line = format!("{} --no-wait --api {}", fleet.addition_of(5), holder.url);
    assert_is_refused(&fleet, &line, "until all changes are final");
}

#[test]
fn a_node_takes_the_signed_file_of_a_change_as_it_is() {
    let mut fleet = Fleet::new(4, 0, "--accounts 300 --copy-state");
    fleet.start(0..4);
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    fleet.wait(0, "--height 2");
    fleet.shell.ok(&format!("validator block-limit 5000 {keys} --home net/node0 --out it.json"));
    let url = format!("{}/v1/validators/changes", fleet.shell.api(0));
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually(|| {
        let request = http.post(&url).header("content-type", "application/json");
        let reply =
            runtime.block_on(async { request.body(fleet.shell.read("it.json")).send().await });
        let status = reply.unwrap().status().as_u16();
        assert!([202, 503].contains(&status), "{status}");
        status == 202
    });
}

/// The stand-in passes for the newcomer's state port, and records what the command sends there.
#[test]
fn a_change_that_is_refused_has_shown_its_approvals_to_nobody() {
    let mut fleet = fleet_that_needs_a_newcomer();
    fleet.start([2]);
    let heard = Arc::new(Mutex::new(Vec::new()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let genesis: Genesis = serde_json::from_value(fleet.shell.json("net/genesis.json")).unwrap();
    let _stand_in = runtime.block_on(async {
        let listen = ([127, 0, 0, 1], fleet.shell.base_port + 3 * 4 + 2).into();
        let network_id = genesis.chain_id().0;
        let config = Config { network_id, listen, advertise: None, seeds: Vec::new() };
        let (network, heard) = (Network::bind(config).unwrap(), heard.clone());
        network.register(
            ServiceId::new("census").max_request(2048),
            move |_, _, it: axum::body::Bytes| {
                heard.lock().unwrap().push(Change::from_bytes(&it).unwrap());
                std::future::ready(axum::body::Bytes::new())
            },
        );
        network
    });
    assert_addition_is_refused(&fleet, 4, "Nothing was sent");
    let (chain, governors) = (genesis.chain_id(), genesis.governance());
    let shown = heard.lock().unwrap().pop().unwrap();
    assert!(matches!(shown.check_approved(chain, governors), Err(ChangeError::BadApproval(_))));
    assert!(shown.is_announced(chain, governors));
}

#[test]
fn an_addition_is_refused_if_it_needs_a_newcomer_whose_clock_is_far_off() {
    const TWO_HOURS_AHEAD: &str = r#"
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += 7200;
            return result;
        }"#;
    let mut fleet = fleet_that_needs_a_newcomer();
    fleet.start([2]);
    let _ahead = start_with(&mut fleet.shell, TWO_HOURS_AHEAD, &home(4), "");
    assert_addition_is_refused(&fleet, 4, "its clock is an hour or more");
}

#[test]
fn a_removal_is_refused_if_the_rest_would_need_a_validator_that_has_leave_to_stop() {
    let mut fleet = Fleet::new(7, 0, "--accounts 300 --copy-state --epoch-blocks 5");
    fleet.start(0..6);
    fleet.wait(1, "--for safe-to-stop");
    let late_in_its_turn = Instant::now() + Duration::from_secs(23);
    let removal = fleet.shell.start(&removal(&fleet.shell), "removal.log");
    thread::sleep(late_in_its_turn.saturating_duration_since(Instant::now()));
    fleet.stop(1);
    assert_eq!(removal.wait().code(), Some(1));
    let said = fleet.shell.read("removal.log");
    assert!(said.contains("have leave to stop") && said.contains("this would halt the chain"));
}

#[test]
fn a_removal_outlasts_waits_at_a_gate_that_nobody_acts_on() {
    let mut fleet = Fleet::new(7, 0, "--accounts 300 --copy-state --epoch-blocks 5");
    fleet.start(0..6);
    fleet.wait(1, "--for safe-to-stop");
    let mut removal = fleet.shell.start(&removal(&fleet.shell), "removal.log");
    eventually(|| {
        fleet.shell.request(1, "POST", "/v1/leave");
        !removal.is_running()
    });
    assert!(removal.wait().success(), "{}", fleet.shell.read("removal.log"));
}

/// The only node that the command knows swallows the change, so that is on its way for as long as the test needs.
#[test]
fn no_gate_passes_on_a_validator_that_a_change_on_its_way_counts_on() {
    static IS_SENT: AtomicBool = AtomicBool::new(false);
    let mut fleet = Fleet::new(7, 0, "--accounts 300 --copy-state --epoch-blocks 5");
    fleet.start(0..6);
    await_margin(&fleet.shell, 0..6, 1);
    let swallower = Proxy::lying(&fleet.shell.api(0), "/v1/validators", |reply| {
        if reply.is_empty() {
            IS_SENT.store(true, Relaxed);
            return r#"{"serial":0}"#.into();
        }
        reply
    });
    let line = format!("{} --api {}", removal(&fleet.shell), swallower.url);
    let _removal = fleet.shell.start(&line, "removal.log");
    eventually(|| IS_SENT.load(Relaxed));
    let wait = format!("wait --for safe-to-stop --timeout 20s --home {}", home(1));
    assert!(!fleet.shell.start(&wait, "wait.log").wait().success());
    assert!(fleet.shell.read("wait.log").contains("a change of the validators is on its way"));
}

#[test]
fn an_addition_is_refused_if_it_leaves_under_f_plus_1_complete_validators() {
    let mut fleet = Fleet::new(4, 1, "--accounts 20000 --copy-state");
    for node in 1..5 {
        let _ = std::fs::remove_dir_all(fleet.shell.path(&home(node)).join("data/state"));
        fleet.set(node, "fill", Some("false"));
    }
    fleet.start(0..5);
    await_margin(&fleet.shell, [0], 1);
    assert_eq!(fleet.status(0)["complete_validators"], 1);
    let is_added = fleet.shell.output(&fleet.addition_of(4)).status.success();
    assert!(!is_added, "it has left one complete validator of five");
}

#[test]
#[cfg(feature = "adversary")]
fn a_stop_that_the_gate_allows_beside_a_liar_does_not_halt_the_chain() {
    stop_if_allowed_beside("stall_finality");
}

#[test]
#[cfg(feature = "adversary")]
fn a_stop_that_the_gate_allows_beside_a_liar_that_shuns_a_third_does_not_halt_the_chain() {
    stop_if_allowed_beside("starve");
}

#[cfg(feature = "adversary")]
fn stop_if_allowed_beside(lie: &str) {
    let shell = Shell::with_testnet("--copy-state");
    let _liar = shell.start_node(&home(3), &format!("--misbehave {lie}"));
    let [_one, _two, leaving] = [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    let mut wait = shell.start("wait --for safe-to-stop --timeout 2m --home net/node2", "wait.log");
    eventually(|| {
        let said = shell.read("wait.log");
        // Links may be lacking at the start too. A gate that overlooks this liar passes by block 15.
        let stays_shut =
            said.lines().last().is_some_and(|it| it.contains("cannot reach each other"))
                && shell.get(0, "/v1/status").1["height"].as_u64() > Some(20);
        !wait.is_running() || said.contains("withheld its votes") || stays_shut
    });
    if !wait.is_running() && wait.wait().success() {
        drop(leaving);
    }
    let goal = shell.get(0, "/v1/status").1["height"].as_u64().map(|it| it + 10);
    shell.await_status(&home(0), |it| {
        assert!(it["block_age_ms"].as_u64() < Some(15_000), "the gate has halted the chain");
        it["height"].as_u64() > goal
    });
}

/// Five validators of seven sign, and the six that would stay need five too.
#[test]
#[cfg(feature = "adversary")]
fn a_removal_is_refused_if_the_rest_would_need_a_validator_that_only_says_that_it_signs() {
    let mut fleet = Fleet::new(7, 0, "--accounts 300 --copy-state");
    fleet.flags.insert(5, "--misbehave stall_finality");
    fleet.start(0..6);
    await_margin(&fleet.shell, 0..5, 1);
    let liar = format!("127.0.0.1:{}. Nothing was sent", fleet.shell.base_port + 3 * 5 + 2);
    assert_is_refused(&fleet, &removal(&fleet.shell), &liar);
}
