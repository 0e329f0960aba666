//! One validator's key in two homes: node 3, and a fifth.

use std::{
    collections::BTreeMap,
    env, fs,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpStream},
    sync::Arc,
    thread,
    time::Instant,
};

use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    load::Load,
    shell::{Running, Shell, eventually},
    slow_disk::{Gate, start_gated},
};

const IN_USE: &str = "key is in use by another process";
const UNRECORDED: &str = "too few other validators are voting to record";

fn home(node: u16) -> String {
    format!("net/node{node}")
}

/// Four validators under load and the twin's home, with every vote that was signed with the shared key.
struct Scene {
    _load: Load,
    nodes: BTreeMap<u16, Running>,
    votes: Arc<Mutex<Vec<(u16, Value)>>>,
    shell: Shell,
}

impl Scene {
    fn new() -> Self {
        let shell = Shell::with_testnet("");
        let (key, port) = ("--key net/node3/node.key", shell.base_port + 12);
        shell.ok(&format!(
            "init --home net/node4 --genesis net/genesis.json {key} --base-port {port}"
        ));
        let (nodes, votes) = Default::default();
        let mut scene = Self { _load: Load::start(&shell, 0, 25), nodes, votes, shell };
        (0..4).for_each(|node| scene.start(node, ""));
        scene.await_vote(3);
        scene
    }

    fn start(&mut self, node: u16, flags: &str) {
        self.nodes.insert(node, self.shell.start_node(&home(node), flags));
        let mut link = None;
        eventually(|| {
            link = TcpStream::connect((Ipv4Addr::LOCALHOST, self.shell.base_port + 3 * node)).ok();
            link.is_some()
        });
        let (mut link, votes) = (link.unwrap(), self.votes.clone());
        write!(link, "GET /v1/events HTTP/1.0\r\n\r\n").unwrap();
        thread::spawn(move || {
            let lines = BufReader::new(link).lines().map_while(Result::ok);
            let events =
                lines.filter_map(|it| serde_json::from_str(it.strip_prefix("data:")?).ok());
            let own = events.filter(|event: &Value| node >= 3 && event["type"] == "vote");
            own.for_each(|vote| votes.lock().push((node, vote)));
        });
    }

    fn stop(&mut self, node: u16, signal: Signal) {
        self.nodes.remove(&node).unwrap().stop(signal);
    }

    fn restart(&mut self, node: u16, flags: &str) {
        self.stop(node, Signal::KILL);
        self.start(node, flags);
    }

    fn says(&self, node: u16, field: &str) -> bool {
        self.shell.get(node, "/v1/status").1[field] == true
    }

    fn count(&self, node: u16, step: &str) -> usize {
        self.votes.lock().iter().filter(|(by, vote)| *by == node && vote["step"] == step).count()
    }

    #[track_caller]
    fn await_vote(&self, node: u16) {
        let before = self.count(node, "finalize");
        eventually(|| self.count(node, "finalize") > before);
    }

    /// A view may have one `notarize`, and one `finalize` or a `nullify`.
    #[track_caller]
    fn assert_no_conflict(&self) {
        let (votes, mut first) = (self.votes.lock(), BTreeMap::new());
        for signed @ (_, vote) in votes.iter() {
            let slot = (vote["epoch"].as_u64(), vote["view"].as_u64(), vote["step"] == "notarize");
            let earlier = *first.entry(slot).or_insert(signed);
            assert!(earlier.1["signature"] == vote["signature"], "{earlier:?} and {signed:?}");
        }
    }
}

#[test]
fn a_second_process_with_a_key_signs_nothing_and_both_say_so_until_the_first_ends() {
    let mut scene = Scene::new();
    scene.start(4, "");
    for node in [3, 4] {
        eventually(|| scene.says(node, "key_in_use_elsewhere"));
        eventually(|| scene.shell.read(&format!("{}.log", home(node))).contains(IN_USE));
        eventually(|| {
            scene.shell.text(node, "GET", "/metrics").1.contains("key_in_use_elsewhere 1")
        });
    }
    for peer in [1, 2] {
        scene.restart(peer, "");
        eventually(|| scene.says(peer, "voting"));
        scene.await_vote(3);
    }
    assert!(scene.votes.lock().iter().all(|(node, _)| *node == 3));

    scene.stop(3, Signal::KILL);
    scene.await_vote(4);
    eventually(|| !scene.says(4, "key_in_use_elsewhere"));
    scene.assert_no_conflict();
}

#[test]
fn a_standby_answers_and_is_promoted_only_once_its_primary_has_stopped() {
    let (mut scene, promote) = (Scene::new(), "validator promote --home net/node4");
    fs::create_dir_all(scene.shell.path("net/node4/data")).unwrap();
    scene.shell.write("net/node4/data/promote", "left from an earlier time");
    scene.start(4, "--standby");
    eventually(|| scene.says(4, "complete") && scene.shell.get(4, "/health/ready").0 == 200);
    scene.shell.await_status("net/node4", |it| it["standby"] == true && it["quorum_margin"] == 1);
    assert!(!scene.shell.read("net/node3.log").contains(IN_USE));
    assert!(!scene.shell.read("net/node4.log").contains("promoted"));

    scene.shell.fails(promote, "another process signs with this key");
    scene.await_vote(3);
    assert!(scene.says(4, "standby") && scene.votes.lock().iter().all(|(node, _)| *node == 3));

    scene.stop(3, Signal::TERM);
    scene.shell.ok(promote);
    scene.await_vote(4);
    scene.shell.ok(promote);
    scene.assert_no_conflict();
}

/// While the file `deaf` exists, the process reads nothing from the mesh.
const DEAF_MESH: &str = r#"
    #include <arpa/inet.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <unistd.h>
    static int is_mesh(int name(int, struct sockaddr *, socklen_t *), int socket) {
        struct sockaddr_in6 address = {0};
        socklen_t length = sizeof address;
        name(socket, (struct sockaddr *)&address, &length);
        int port = ntohs(address.sin6_port) - atoi(getenv("BASE_PORT"));
        return port > 0 && port < 12 && port % 3 == 1;
    }
    ssize_t recv(int socket, void *buffer, size_t length, int flags) {
        if (!access("deaf", F_OK) && (is_mesh(getsockname, socket) || is_mesh(getpeername, socket)))
            return errno = ECONNRESET, -1;
        return recvfrom(socket, buffer, length, flags, 0, 0);
    }"#;

/// For all that they know, other homes have taken their keys over and made blocks.
#[test]
fn validators_that_reach_each_other_only_by_their_state_ports_are_not_current() {
    let mut shell = Shell::with_testnet("--copy-state");
    shell.variables.push(("BASE_PORT", shell.base_port.to_string()));
    crate::slow_disk::preload(&mut shell, DEAF_MESH);
    let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&home(node), ""));
    let is_ready = |node| shell.get(node, "/v1/status").1["ready"] == true;
    (0..4).for_each(|node| shell.await_status(&home(node), |it| it["height"].as_u64() > Some(2)));
    shell.write("deaf", "");
    eventually(|| !(0..4).any(is_ready));
    fs::remove_file(shell.path("deaf")).unwrap();
    eventually(|| (0..4).all(is_ready));
}

/// Its notes still reach the others, by the state port.
#[test]
fn a_process_that_has_lost_the_mesh_gives_way_to_its_twin() {
    let mut scene = Scene::new();
    scene.stop(3, Signal::TERM);
    scene.shell.variables.push(("BASE_PORT", scene.shell.base_port.to_string()));
    let _first = crate::slow_disk::start_with(&mut scene.shell, DEAF_MESH, &home(3), "");
    scene.shell.await_status(&home(3), |it| it["voting"] == true);
    scene.start(4, "");
    eventually(|| scene.says(4, "key_in_use_elsewhere"));
    scene.shell.write("deaf", "");
    eventually(|| !scene.says(3, "voting"));
    scene.await_vote(4);
}

#[test]
fn a_halt_does_not_make_a_healthy_primary_give_its_key_away() {
    let mut scene = Scene::new();
    scene.start(4, "--standby");
    eventually(|| scene.says(4, "ready"));
    scene.stop(1, Signal::KILL);
    scene.stop(2, Signal::KILL);
    // Longer than a process that cannot sign keeps its rank.
    thread::sleep(std::time::Duration::from_secs(20));
    let promotion = scene.shell.start("validator promote --home net/node4", "promote.log");
    eventually(|| scene.shell.read("net/node4.log").contains("promoted"));
    scene.start(1, "");
    assert!(!promotion.wait().success());
    scene.await_vote(3);
    assert_eq!(scene.count(4, "notarize"), 0);
}

/// Their primaries may have signed any number of blocks meanwhile.
#[test]
fn standbys_that_have_once_signed_do_not_take_the_chain_back() {
    let shell = Shell::with_testnet("--copy-state");
    let start = |flags| [1, 2, 3].map(|node| shell.start_node(&home(node), flags));
    let nodes = start("");
    (1..4).for_each(|node| shell.await_status(&home(node), |it| it["height"].as_u64() > Some(2)));
    nodes.into_iter().for_each(|node| assert!(node.stop(Signal::TERM).success()));
    let _standbys = start("--standby");
    for node in 1..4 {
        shell.await_status(&home(node), |it| it["standby"] == true);
        shell.write(&format!("{}/data/promote", home(node)), "");
    }
    (1..4).for_each(|node| shell.await_status(&home(node), |it| it["connected_validators"] == 2));
    crate::runbook::await_refusal_of_the_last_three(&shell);
}

/// The restarted validator's poll goes to the dead primary's address.
#[test]
fn only_a_forced_failover_ends_a_halt_in_which_another_validator_has_restarted() {
    let mut scene = Scene::new();
    scene.start(4, "--standby");
    eventually(|| scene.says(4, "ready") && scene.says(4, "complete"));
    [2, 3].into_iter().for_each(|node| scene.stop(node, Signal::KILL));
    scene.restart(1, "");
    scene.shell.write("net/node4/data/promote", "");
    eventually(|| scene.shell.read("net/node4.log").contains(UNRECORDED));
    assert!(!scene.says(4, "voting") && scene.votes.lock().iter().all(|(node, _)| *node == 3));
    scene.shell.ok("validator promote --force --home net/node4");
    scene.await_vote(4);
    scene.assert_no_conflict();
}

#[test]
fn a_promotion_that_waits_in_a_halt_gives_way_to_the_returning_primary() {
    let mut scene = Scene::new();
    scene.start(4, "--standby");
    eventually(|| scene.says(4, "ready"));
    [2, 3].into_iter().for_each(|node| scene.stop(node, Signal::KILL));
    scene.shell.write("net/node4/data/promote", "");
    scene.shell.await_status(&home(4), |it| it["connected_validators"] == 2);
    scene.start(3, "");
    scene.await_vote(3);
    assert!(scene.says(4, "standby") && scene.count(4, "notarize") == 0);
}

#[test]
fn a_process_whose_hung_disk_has_halted_the_chain_gives_way_to_its_twin() {
    let mut scene = Scene::new();
    scene.stop(3, Signal::TERM);
    let _first = start_gated(&mut scene.shell, &home(3), "");
    scene.shell.await_status(&home(3), |it| it["voting"] == true);
    scene.start(4, "");
    eventually(|| scene.says(4, "key_in_use_elsewhere") && scene.says(4, "complete"));
    let _gate = Gate::on_votes(&scene.shell);
    scene.stop(2, Signal::KILL);
    scene.await_vote(4);
}

/// Polls go to the old primary, so one more failure would leave nobody able to answer.
#[test]
fn a_promoted_standby_is_left_out_of_the_margin_while_its_address_leads_to_the_old_primary() {
    let mut scene = Scene::new();
    scene.start(4, "--standby");
    eventually(|| scene.says(4, "ready"));
    scene.restart(3, "--standby");
    scene.shell.ok("validator promote --home net/node4");
    (0..10).for_each(|_| scene.await_vote(4));
    scene.shell.await_status("net/node0", |it| it["quorum_margin"] == 0 && it["other_copies"] == 2);
    assert!(scene.shell.ok("validator list --home net/node0").contains("STATE PORT CLOSED"));
}

/// It cannot know what its primary has voted to finalize.
#[test]
fn a_standby_that_began_before_its_key_was_added_makes_no_node_current() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 5");
    let (key, port) = ("--key net/node4/node.key", shell.base_port + 15);
    shell.ok(&format!("init --home net/node5 --genesis net/genesis.json {key} --base-port {port}"));
    let mut nodes = Vec::from_iter((0..5).map(|node| shell.start_node(&home(node), "")));
    let _standby = shell.start_node("net/node5", "--standby");
    for node in [4, 5] {
        shell.await_status(&home(node), |it| it["ready"] == true && it["complete"] == true);
    }
    shell.write("new.json", shell.ok("validator candidate --home net/node4"));
    shell.ok("validator add new.json --home net/node0 --key net/governance/0.key --key net/governance/1.key");
    shell.await_status("net/node4", |it| it["voting"] == true);
    let height = shell.get(4, "/v1/status").1["height"].as_u64().unwrap();
    shell.ok(&format!("wait --height {} --timeout 2m --home net/node5", height + 3));

    nodes.truncate(3);
    shell.await_status("net/node0", |it| it["block_age_ms"].as_u64() > Some(10_000));
    assert_eq!([0, 5].map(|node| shell.get(node, "/v1/status").1["ready"] == true), [false; 2]);
}

/// `KESTREL_FAILOVERS=50` makes it longer, and `--nocapture` shows how long each took.
#[test]
fn failovers_among_kills_pauses_and_returning_primaries_sign_no_conflicting_vote() {
    let failovers = env::var("KESTREL_FAILOVERS").map_or(5, |it| it.parse().unwrap());
    let (mut scene, mut primary, mut standby) = (Scene::new(), 3, 4);
    for failover in 0..failovers {
        scene.start(standby, "--standby");
        eventually(|| scene.says(standby, "ready") && (0..3).all(|it| scene.says(it, "voting")));
        let (kind, peer) = (failover % 5, 1 + failover % 2);
        match kind {
            0 | 3 => scene.stop(primary, Signal::KILL),
            1 | 4 => scene.nodes[&primary].signal(Signal::STOP),
            _ => scene.stop(primary, Signal::TERM),
        }
        let began = Instant::now();
        let promote = format!("validator promote --home {}", home(standby));
        // In the last two kinds the primary returns during the promotion, and either may win.
        let race = (kind >= 3).then(|| scene.shell.start(&promote, "promote.log"));
        if race.is_none() {
            scene.shell.ok(&promote);
            println!("failover {failover} of kind {kind} took {:.1?}", began.elapsed());
        }
        match kind {
            1 => scene.await_vote(standby),
            2 => fs::remove_dir_all(scene.shell.path(&format!("{}/data", home(primary)))).unwrap(),
            _ => {}
        }
        // A peer that restarts goes to whichever twin calls it first.
        scene.restart(peer, "");
        match scene.nodes.get(&primary) {
            Some(paused) => paused.signal(Signal::CONT),
            None => scene.start(primary, ""),
        }
        if race.is_none_or(|promote| promote.wait().success()) {
            (primary, standby) = (standby, primary);
            // A wiped home has no term, and cannot tell that it is the older.
            let sign = if kind == 2 { "key_in_use_elsewhere" } else { "standby" };
            eventually(|| scene.says(standby, sign) && !scene.says(standby, "voting"));
        }
        scene.await_vote(primary);
        scene.stop(standby, Signal::KILL);
        scene.assert_no_conflict();
    }
    let height = scene.shell.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let transfers =
        |it| Some(scene.shell.get(0, &format!("/v1/blocks/{it}")).1["transfers"].as_array()?.len());
    let transfers: usize = (1..height).filter_map(transfers).sum();
    println!("{} votes, {height} blocks and {transfers} transfers", scene.votes.lock().len());
    assert!(transfers > 0, "there was no load");
}

/// A busy machine can only make the wait longer.
#[test]
fn no_process_begins_to_sign_on_the_word_of_a_peer_whose_forgotten_leases_may_run() {
    let mut scene = Scene::new();
    eventually(|| {
        scene.says(0, "voting") && scene.shell.get(0, "/v1/status").1["height"].as_u64() > Some(1)
    });
    [1, 2].into_iter().for_each(|node| scene.stop(node, Signal::KILL));
    eventually(|| !scene.says(0, "voting"));
    let restarted = Instant::now();
    scene.start(1, "");
    eventually(|| scene.says(0, "voting"));
    assert!(restarted.elapsed().as_secs() >= 5);
}

/// Its first process may have given a lease to a twin of another founder.
#[test]
fn no_founder_begins_to_sign_on_the_word_of_one_that_has_just_restarted() {
    let shell = Shell::with_testnet("--copy-state");
    let [_stays, first] = [0, 1].map(|node| shell.start_node(&home(node), ""));
    shell.await_status(&home(1), |it| it["connected_validators"] == 1);
    first.stop(Signal::KILL);
    let _third = shell.start_node(&home(2), "");
    shell.await_status(&home(2), |it| it["connected_validators"] == 1);
    let restarted = Instant::now();
    let _second = shell.start_node(&home(1), "");
    eventually(|| shell.get(0, "/v1/status").1["voting"] == true);
    assert!(restarted.elapsed().as_secs() >= 5);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn a_home_takes_its_key_back_from_a_successor_that_has_died() {
    let mut scene = Scene::new();
    scene.stop(3, Signal::TERM);
    scene.start(4, "");
    (0..2).for_each(|_| scene.await_vote(4));
    scene.stop(4, Signal::KILL);
    scene.start(3, "");
    eventually(|| scene.says(3, "voting") || scene.says(3, "standby"));
    assert!(scene.says(3, "voting"), "it waits for its operator");
}

#[test]
fn the_disk_of_a_twin_that_has_stood_aside_counts_as_lost() {
    let mut scene = Scene::new();
    let blank = scene.shell.path("net/node3/data/consensus/marks/626c616e6b");
    scene.stop(3, Signal::TERM);
    assert!(!blank.exists());
    scene.start(4, "");
    scene.await_vote(4);
    scene.start(3, "");
    eventually(|| blank.exists() && scene.says(3, "standby"));
    scene.await_vote(4);
    scene.stop(3, Signal::KILL);
    assert!(blank.exists());

    // That was a blank home's term. It holds without that home, and until a promotion.
    scene.stop(4, Signal::KILL);
    scene.start(3, "");
    eventually(|| scene.says(3, "standby"));
    scene.shell.ok("validator promote --home net/node3");
    scene.await_vote(3);
    scene.assert_no_conflict();
}

#[test]
fn a_deposed_home_stays_a_standby_with_a_new_disk_until_it_is_promoted() {
    let mut scene = Scene::new();
    scene.stop(3, Signal::TERM);
    scene.start(4, "");
    (0..2).for_each(|_| scene.await_vote(4));
    let is_noted = |scene: &Scene| {
        let names = fs::read_dir(scene.shell.path("net/node3/trust")).unwrap().flatten();
        { names }.any(|it| it.file_name().to_string_lossy().starts_with("deposed-"))
    };
    scene.start(3, "");
    eventually(|| scene.says(3, "standby") && is_noted(&scene));
    [3, 4].into_iter().for_each(|node| scene.stop(node, Signal::KILL));
    scene.shell.ok("db set-aside old --home net/node3");
    scene.start(3, "");
    eventually(|| scene.says(3, "ready") || scene.says(3, "voting"));
    assert!(scene.says(3, "standby"));
    scene.shell.ok("validator promote --home net/node3");
    eventually(|| !is_noted(&scene));
}

/// Until then they cannot tell that no other home has been promoted. A busy machine can only make the wait longer.
#[test]
fn validators_that_have_all_restarted_make_nobody_current_before_they_have_tenure() {
    let shell = Shell::with_testnet("--copy-state");
    let start = || [0, 1, 2].map(|node| shell.start_node(&home(node), ""));
    let nodes = start();
    (0..3).for_each(|node| shell.await_status(&home(node), |it| it["height"].as_u64() > Some(2)));
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    drop(nodes);
    let (restarted, _nodes) = (Instant::now(), start());
    shell.await_status(&home(0), |it| it["ready"] == true);
    assert!(restarted.elapsed().as_secs() >= 5);
}
