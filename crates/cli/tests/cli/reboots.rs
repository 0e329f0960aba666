//! The mark in memory: what it shows of old disks, and what a chain does without it.

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    load::Load,
    restored::{in_homes, run_for_a_while, start_says_restored, start_three_that_wait},
    shell::{Running, Shell, eventually},
};

/// A test network with the settings of a real one.
fn with_the_real_default() -> Shell {
    let shell = Shell::with_testnet("--copy-state");
    in_homes(
        &shell,
        0..4,
        "grep -q '^trust_disk = true' config.toml && sed -i /^trust_disk/d config.toml",
    );
    shell
}

fn home(node: u16) -> String {
    format!("net/node{node}")
}

fn start(shell: &Shell, node: u16) -> Running {
    let running = shell.start_node(&home(node), "");
    shell.await_status(&home(node), |_| true);
    running
}

fn height(shell: &Shell, node: u16) -> u64 {
    shell.get(node, "/v1/status").1["height"].as_u64().unwrap_or(0)
}

fn await_blocks(shell: &Shell, node: u16, count: u64) {
    let goal = height(shell, node) + count;
    eventually(|| height(shell, node) >= goal);
}

/// Returns the command that the status and the log of this node name. None of the `running` may vote meanwhile.
pub fn await_advice(shell: &Shell, node: u16, running: &[u16]) -> String {
    let command_in =
        |text: &str| Some(text.split_once("`kestrel validator ")?.1.split_once('`')?.0.to_owned());
    let mut command = None;
    eventually(|| {
        let votes = |it: &u16| shell.get(*it, "/v1/status").1["voting"] == true;
        assert!(!running.iter().any(votes), "they go on unasked");
        let status = shell.ok(&format!("status --home {}", home(node)));
        command = status.lines().filter(|it| it.starts_with("WARNING")).find_map(command_in);
        command.is_some()
    });
    let command = command.unwrap();
    eventually(|| shell.read(&format!("{}.log", home(node))).contains(&command));
    format!("validator {command}")
}

#[test]
fn after_a_power_cut_of_all_machines_the_chain_waits_for_its_operators_and_loses_nothing() {
    let shell = with_the_real_default();
    let nodes = [0, 1, 2, 3].map(|node| start(&shell, node));
    let _load = Load::start(&shell, 0, 25);
    await_blocks(&shell, 0, 4);
    let blocks = |node, top| {
        Vec::from_iter((1..=top).map(|it| shell.get(node, &format!("/v1/blocks/{it}")).1))
    };
    let top = height(&shell, 0);
    let before = blocks(0, top);
    assert!(before.iter().any(|it| it["transfers"][0].is_object()));
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    drop(nodes);
    shell.wipe_memory();

    // An image could have this request.
    in_homes(&shell, 0..4, "touch data/vouch");
    let [zero, one, two] = [0, 1, 2].map(|node| start(&shell, node));
    let command = await_advice(&shell, 0, &[0, 1, 2]);
    assert!(command.starts_with("validator vouch --home /"), "{command}");
    assert!(shell.ok("validator begin --home net/node1").contains("left as it is"));
    shell.ok(&command);
    // One is not enough, and its word outlives its process.
    drop((zero, one));
    let (zero, one) = (start(&shell, 0), start(&shell, 1));
    shell.ok(&await_advice(&shell, 1, &[0, 1, 2]));
    await_blocks(&shell, 2, 3);
    let facts = |blocks: Vec<Value>| {
        Vec::from_iter(blocks.into_iter().map(|it| [it["hash"].clone(), it["transfers"].clone()]))
    };
    eventually(|| facts(blocks(2, top)) == facts(before.clone()));

    // The third has voted, so a crash of all three costs nothing, and nor does the fourth's reboot.
    [&zero, &one, &two].iter().for_each(|node| node.signal(Signal::KILL));
    drop((zero, one, two));
    let _nodes = [1, 2, 3].map(|node| start(&shell, node));
    shell.await_status(&home(3), |it| it["voting"] == true);
    await_blocks(&shell, 3, 2);
    assert!(
        (0..4)
            .all(|node| !shell.read(&format!("{}.log", home(node))).contains("copied or restored"))
    );
}

/// A move keeps all that an image does.
#[test]
fn an_image_of_a_whole_home_counts_as_lost_although_its_operator_vouches_for_it() {
    let shell = with_the_real_default();
    run_for_a_while(&shell);
    in_homes(&shell, [3], "mkdir image && mv data trust image");
    run_for_a_while(&shell);
    in_homes(&shell, [3], "rm -r data trust && mv image/* .");
    shell.ok("validator vouch --home net/node3");
    assert_eq!([(); 2].map(|()| start_says_restored(&shell, 3)), [true, false]);
    assert!(shell.path("net/node3/data/consensus/marks/626c616e6b").exists());
}

/// The vote after a reboot takes a new term. A disk that lacks it is what an earlier image would be.
#[test]
fn an_image_from_before_an_earlier_reboot_votes_again_and_is_no_standby() {
    let shell = with_the_real_default();
    let _others = [0, 1, 2].map(|node| start(&shell, node));
    let put_back = "rm data/consensus/marks/term-* && cp image/term-own-* data/consensus/marks";
    for script in ["true", "cp -r data/consensus/marks image", put_back] {
        in_homes(&shell, [3], script);
        let _node = start(&shell, 3);
        shell.await_status(&home(3), |it| {
            assert!(it["standby"] != true, "it is a standby");
            it["voting"] == true
        });
        await_blocks(&shell, 3, 3);
        shell.wipe_memory();
    }
}

#[test]
fn whole_homes_from_before_the_first_start_do_not_begin_the_chain_again() {
    let shell = Shell::with_testnet("--copy-state");
    in_homes(&shell, 1..4, "cp -a data new");
    run_for_a_while(&shell);
    in_homes(&shell, 1..4, "rm -r data trust && mv new data");
    start_three_that_wait(&shell);
}

#[test]
fn new_homes_without_their_marks_begin_only_on_their_operators_word() {
    let shell = with_the_real_default();
    shell.wipe_memory();
    shell.ok("validator begin --home net/node0");
    let _nodes = [0, 1, 2].map(|node| start(&shell, node));
    let command = await_advice(&shell, 1, &[0, 1, 2]);
    assert!(command.starts_with("validator begin --home /"), "{command}");
    shell.ok(&command);
    await_blocks(&shell, 2, 2);
}

#[test]
fn without_a_tmpfs_a_running_node_takes_the_operators_word_and_warns() {
    let mut shell = with_the_real_default();
    shell.variables.push((kestrel_node::home::RUNTIME_DIR, "/nowhere".into()));
    shell.fails(
        "validator begin --home net/node0",
        "start the node, and then run this command again",
    );
    let _nodes = [0, 1, 2].map(|node| start(&shell, node));
    (0..2).for_each(|node| drop(shell.ok(&format!("validator begin --home {}", home(node)))));
    await_blocks(&shell, 0, 1);
    shell.await_status("net/node2", |it| it["host_warnings"][0]["code"] == "no_memory_mark");
}

/// Nothing on their machines knows of the first history.
#[test]
fn founders_that_load_the_accounts_again_begin_no_second_history_unasked() {
    let shell = Shell::new();
    let rich = shell.ok("keygen rich.key");
    shell.write("accounts.csv", format!("address,balance\n{rich},7\ntotal,7\n"));
    let port = shell.base_port;
    shell
        .ok(&format!("testnet net --validators 4 --accounts-file accounts.csv --base-port {port}"));
    run_for_a_while(&shell);
    std::fs::rename(shell.path("net"), shell.path("lost")).unwrap();
    shell.wipe_memory();
    let _nodes = [0, 1, 2].map(|node| {
        let flags = format!("--key lost/node{node}/node.key --base-port {}", port + 3 * node);
        let founding = "--genesis lost/genesis.json --accounts-file accounts.csv";
        shell.ok(&format!("init --home {} {founding} {flags}", home(node)));
        start(&shell, node)
    });
    for node in 0..2 {
        let command = await_advice(&shell, node, &[0, 1, 2]);
        assert!(command.starts_with("validator begin --home /"), "{command}");
        shell.ok(&command);
    }
    await_blocks(&shell, 2, 1);
}
