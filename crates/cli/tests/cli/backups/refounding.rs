//! A new chain on a backup's state, by the recipes of docs/disasters.md.

use std::{collections::BTreeSet, fs, process::Command};

use kestrel_chain::BlockFolder;
use kestrel_ledger::{Address, Population};
use kestrel_node::home::{read_config, read_json};
use kestrel_trie::Key;
use rustix::process::Signal;

use super::{
    await_height, await_history, balance, block, fails,
    faults::{BACK_UP, files_of_kind, halted_chain, hide},
    files, height, height_of, home, pay_a_friend,
};
use crate::{
    runbook::Machine,
    shell::{Shell, eventually},
    slow_disk::preload,
};

const REFOUND: &str = "db refound --genesis new-genesis.json --home";

fn said(shell: &Shell, line: &str) -> String {
    String::from_utf8(shell.output(line).stderr).unwrap()
}

/// A validator and a follower miss it, and come back with later blocks and a later set.
#[test]
fn nodes_that_miss_a_refounding_harm_nobody_and_move_over_later() {
    let mut shell = Shell::with_testnet("--followers 1 --epoch-blocks 4 --trusting-period 14d");
    let mut machines = Vec::from_iter((0..5).map(|node| Machine::start(&mut shell, node)));
    shell.await_status("net/node0", |it| it["ready"] == true);
    let saved = pay_a_friend(&shell, "saved");
    await_history(&shell, 0);
    shell.ok(BACK_UP);
    let top = height_of(&shell, "kept").unwrap();
    let last_block = block(&shell, 0, top);
    let taken_back = pay_a_friend(&shell, "taken-back");
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --home net/node0 {keys} --force"));
    let checkpoint = "net/node4/trust/checkpoint.json";
    eventually(|| shell.path(checkpoint).exists() && shell.json(checkpoint)["set"]["serial"] == 1);
    machines.iter_mut().for_each(|it| _ = it.process().stop(Signal::KILL));
    fs::remove_dir_all(shell.path("net/node0/data")).unwrap();
    shell.write(&format!("net/node1/trust/safety-violation-9-{}", "0".repeat(64)), "");

    let backup = format!("kept --checkpoint {checkpoint}");
    machines[0].follow(&mut shell, "Make the new genesis", &[("BACKUP", &backup)]);
    assert_eq!(shell.json("new-genesis.json")["block_limit"], 5000);
    let blanks = [("BACKUP", "kept"), ("systemctl stop", ":")];
    machines[3..].iter_mut().for_each(|it| it.restart(&mut shell));
    machines[..3].iter_mut().for_each(|it| _ = it.follow(&mut shell, "Move a founder", &blanks));
    (0..3).for_each(|node| await_height(&shell, node, 2));
    let fresh = pay_a_friend(&shell, "fresh");
    for node in [3, 4] {
        let (status, _) = shell.get(node, &format!("/v1/accounts/{taken_back}"));
        assert_eq!(status, 503, "it answers from the chain that has ended");
        machines[usize::from(node)].follow(&mut shell, "Move any other node", &[]);
    }
    shell.await_status("net/node3", |it| it["voting"] == true);
    for node in 0..5 {
        await_height(&shell, node, height(&shell));
        shell.await_status(&home(node), |it| it["ready"] == true);
        let balances = [&saved, &taken_back, &fresh].map(|it| balance(&shell, node, it));
        assert_eq!(balances, ["777", "0", "777"]);
    }

    let port = (shell.base_port + 15).to_string();
    machines[0].follow(&mut shell, "Read the old blocks", &[("BACKUP", "kept"), ("PORT", &port)]);
    let _old = shell.start_node("old-chain", "--accept-expired");
    shell.await_status("old-chain", |_| true);
    assert_eq!(block(&shell, 5, top), last_block);
    assert_eq!(block(&shell, 5, 1)["height"], 1);

    // A validator that has voted and lost its disk does not begin the chain again, and none goes back.
    machines[0].process().stop(Signal::KILL);
    fs::remove_dir_all(shell.path("net/node0/data")).unwrap();
    assert!(shell.ok(&format!("{REFOUND} net/node0 kept")).contains("was left as it is"));
    fs::remove_dir_all(shell.path("net/node0/data")).unwrap();
    fs::copy(shell.path("net/genesis.json"), shell.path("net/node0/genesis.json")).unwrap();
    assert_eq!(shell.start_node("net/node0", "").wait().code(), Some(1));
    let log = shell.read("net/node0.log");
    assert!(log.lines().last().unwrap().contains("for good"), "{log}");
    fails(&shell, &format!("{REFOUND} net/node0 kept"), "must not begin it again");
    shell.ok(&format!("{REFOUND} net/node0"));
    assert!(!shell.path("net/node0/data/chain/newcomer").exists());
    machines[1].process().stop(Signal::KILL);
    shell.write("new-genesis.json", shell.ok("genesis --continue kept"));
    fails(&shell, &format!("{REFOUND} net/node1 kept"), "check that it is the newest");
}

const KILL_AT_A_STEP: &str = r#"
    #include <signal.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static void step(const char *path) {
        static int steps;
        if (!strstr(path, "unfinished-refound") && ++steps == atoi(getenv("STEP"))) raise(SIGKILL);
    }
    int rename(const char *from, const char *to) {
        return step(to), syscall(SYS_renameat2, -100, from, -100, to, 0);
    }
    int unlink(const char *path) { return step(path), syscall(SYS_unlinkat, -100, path, 0); }
    int mkdir(const char *path, int mode) { return step(path), syscall(SYS_mkdirat, -100, path, mode); }"#;

#[test]
fn a_refounding_that_is_killed_at_any_step_ends_when_it_is_run_again() {
    let (mut shell, _, top) = halted_chain();
    let mut config = read_config(&shell.path("net/node0")).unwrap();
    config.chain.backups = vec![shell.path("kept")];
    shell.write("net/node0/config.toml", config.to_toml());
    shell.write("new-genesis.json", shell.ok("genesis --continue kept"));
    let [old, new] = ["net/genesis.json", "new-genesis.json"].map(|it| shell.json(it));
    let contents = |shell: &Shell, home: &str| {
        let all = files(shell.path(home)).into_iter().filter(|it| !it.0.ends_with("identity.json"));
        BTreeSet::from_iter(all.map(|it| it.1))
    };
    let before = contents(&shell, "net/node0");
    preload(&mut shell, KILL_AT_A_STEP);
    let preloaded = std::mem::take(&mut shell.variables);
    for step in 1.. {
        let home = format!("copy{step}");
        let copy = Command::new("cp")
            .arg("-a")
            .args([shell.path("net/node0"), shell.path(&home)])
            .status();
        assert!(copy.unwrap().success());
        let refound = format!("{REFOUND} {home} kept");
        let first =
            shell.command(&refound).envs(preloaded.clone()).env("STEP", step.to_string()).output();
        let was_killed = first.unwrap().status.code().is_none();
        let is_as_before = shell.json(&format!("{home}/genesis.json")) == old
            && BlockFolder::open(&shell.path(&format!("{home}/data/chain"))).unwrap().height()
                == top
            && !shell.path(&format!("{home}/data/unfinished.refound")).exists();
        if was_killed && !is_as_before {
            fails(&shell, &format!("run --home {home}"), "run `kestrel db refound` again");
        }
        shell.ok(&refound);
        assert!(contents(&shell, &home).is_superset(&before), "step {step} loses a file");
        let report = shell.ok(&format!("db verify --home {home}"));
        for name in ["chain_id", "state_root"] {
            assert!(report.contains(new[name].as_str().unwrap()), "step {step}: {report}");
        }
        assert!(
            report.contains("height    0\n") && report.contains("accounts  300\nholes     0\n")
        );
        assert!(read_config(&shell.path(&home)).unwrap().chain.backups.is_empty());
        fs::remove_dir_all(shell.path(&home)).unwrap();
        if !was_killed {
            return assert!(step > 20, "it has only {step} steps");
        }
    }
}

#[test]
fn damage_costs_only_what_is_printed_and_declared_and_bad_input_changes_nothing() {
    let (shell, kept, _) = halted_chain();
    let (genesis, refound) = ("genesis --continue kept", format!("{REFOUND} net/node0 kept"));
    let home = files(shell.path("net/node0"));
    shell.write("new-genesis.json", shell.read("net/genesis.json"));
    fails(&shell, &refound, "continues no chain");
    fails(&shell, "genesis --continue net", "no backup");
    fails(&shell, &format!("{genesis} --height 100000"), "it ends at height");
    shell.write("new-genesis.json", shell.ok(genesis));
    shell.ok("testnet other --validators 4 --accounts 300 --seed other");
    fails(&shell, &format!("{REFOUND} other/node0 kept"), "does not continue this home's chain");
    let put_back = hide(&shell, "kept/blocks/0000000000.blocks-v1", kept..=kept);
    fails(&shell, genesis, "make the genesis with --height");
    put_back();

    for run in files_of_kind(&shell, "kept", "run") {
        let mut bytes = fs::read(&run).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(run, bytes).unwrap();
    }
    fails(&shell, &refound, "make the genesis again with --declare-lost");
    fails(&shell, genesis, "by --declare-lost");
    let lost =
        said(&shell, genesis).lines().find(|it| it.starts_with("lost: ")).unwrap().to_owned();
    shell.write("new-genesis.json", shell.ok(&format!("{genesis} --declare-lost")));
    fails(&shell, &refound, "agree with --declare-lost");
    assert!(files(shell.path("net/node0")) == home);

    assert!(said(&shell, &format!("{refound} --declare-lost")).contains(&lost));
    let ends = Vec::from_iter(lost.split([' ', ',']).filter(|it| it.len() == 64));
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let keys = (0..300).map(|it| hex::encode(people.address(it).key().0));
    let left =
        keys.filter(|key| !(ends[0]..*ends.get(1).unwrap_or(&"g")).contains(&&**key)).count();
    assert!((200..300).contains(&left));
    let report = shell.ok("db verify --home net/node0");
    assert!(report.contains(&format!("accounts  {left}\nholes     0\n")), "{report}");
}

#[test]
fn new_keys_and_governors_found_the_next_chain_and_that_can_be_continued_too() {
    let (shell, ..) = halted_chain();
    let (port, governor) = (shell.base_port, shell.ok("keygen governor.key"));
    shell.ok(&format!("testnet keys --validators 4 --accounts 1 --seed keys --base-port {port}"));
    for node in 0..4 {
        shell.write(
            &format!("{node}.json"),
            shell.ok(&format!("validator candidate --home keys/node{node}")),
        );
    }
    let all = format!("0.json 1.json 2.json 3.json --governor {governor} --threshold 1");
    shell.write("new-genesis.json", shell.ok(&format!("genesis --continue kept {all}")));
    let _nodes = [0, 1, 2].map(|node| {
        let (key, port) = (format!("keys/node{node}/node.key"), port + 3 * node);
        shell.ok(&format!(
            "init --home new{node} --genesis new-genesis.json --key {key} --base-port {port}"
        ));
        shell.ok(&format!("{REFOUND} new{node} kept"));
        shell.ok(&format!("validator begin --home new{node}"));
        shell.start_node(&format!("new{node}"), "")
    });
    shell.await_status("new0", |it| it["durable"] == true && it["height"].as_u64() > Some(0));
    shell.ok("db backup --home new0 next");
    let second = shell.json("new-genesis.json");
    shell.write("new-genesis.json", shell.ok("genesis --continue next"));
    let third = shell.json("new-genesis.json");
    assert_eq!(third["continues"]["ancestors"][0], second["continues"]["ancestors"][0]);
    assert_eq!(third["continues"]["ancestors"][1]["chain_id"], second["chain_id"]);
    assert_eq!(
        (&third["validators"], &third["governance"]),
        (&second["validators"], &second["governance"])
    );
    // This home has missed the second chain altogether.
    shell.ok(&format!("{REFOUND} net/node0 next"));
}

/// The sender's newest copy is from before it made an account, of which only a later copy is left.
#[test]
fn in_protocol_1_a_fee_in_doubt_is_found_by_trying_before_it_is_spared() {
    let shell = Shell::with_testnet("--followers 1 --account-fee 100 --seed doubt");
    let mut genesis = shell.json("net/genesis.json");
    (genesis["protocol"], genesis["block_limit"]) = <_>::default();
    (0..5)
        .for_each(|node| shell.write(&format!("{}/genesis.json", home(node)), genesis.to_string()));
    let nodes = super::start_validators(&shell);
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let sender = people.address(0).key();
    let mut strangers = (0..).map(|it| Address([it; 32])).skip(2);
    let to = strangers.find(|it| it.key().0[0] ^ sender.0[0] >= 0x80 && !it.is_anyones()).unwrap();
    shell.ok(&format!("send --home net/node0 --key net/spenders/0.key --to {to} --amount 7"));
    await_history(&shell, 0);
    drop(nodes);
    shell.ok("db backup --home net/node0 first");
    shell.ok("db restore --home net/node4 first");
    shell.ok("db backup --home net/node4 kept");
    let flip_the_cell_of = |key: Key, folder: &str| {
        for (file, mut bytes) in files(shell.path(folder).join("pieces")) {
            if let Some(at) = bytes.windows(16).position(|it| it == &key.0[16..]) {
                bytes[at] ^= 1;
                fs::write(file, bytes).unwrap();
            }
        }
    };
    flip_the_cell_of(sender, "kept");
    // Only the half with the sender stays of the older copy.
    let others = (0..300).map(|it| people.address(it).key());
    others.filter(|it| it.0[0] ^ sender.0[0] >= 0x80).for_each(|it| flip_the_cell_of(it, "first"));
    let older = fs::read_dir(shell.path("first/pieces")).unwrap().next().unwrap().unwrap();
    fs::rename(older.path(), shell.path("kept/pieces/9")).unwrap();

    let root = BlockFolder::open(&shell.path("kept/blocks")).unwrap();
    let root = root.header(root.height()).unwrap().state_root.to_string();
    assert!(said(&shell, "genesis --continue kept --declare-lost").contains("spared: "));
    shell.write("new-genesis.json", shell.ok("genesis --continue kept"));
    assert_eq!(shell.json("new-genesis.json")["protocol"], 1);
    shell.ok(&format!("{REFOUND} net/node0 kept"));
    assert!(shell.ok("db verify --home net/node0").contains(&root));
}

#[test]
fn a_genesis_of_a_lower_height_keeps_the_later_changes_that_the_backup_knows() {
    let shell = Shell::with_testnet("--epoch-blocks 4 --copy-state");
    let nodes = super::start_validators(&shell);
    await_height(&shell, 0, 1);
    await_history(&shell, 0);
    shell.ok(BACK_UP);
    let (before, keys) = (height(&shell), "--key net/governance/0.key --key net/governance/1.key");
    shell.ok(&format!("validator block-limit 5000 --home net/node0 {keys} --force"));
    await_height(&shell, 0, height(&shell) + 5);
    drop(nodes);
    shell.ok(BACK_UP);
    let genesis = shell.ok(&format!("genesis --continue kept --height {before}"));
    shell.write("new-genesis.json", genesis);
    assert_eq!(shell.json("new-genesis.json")["block_limit"], 5000);
}

#[test]
fn blocks_are_not_taken_back_unasked_nor_mixed_into_the_new_chain() {
    let (shell, kept, _) = halted_chain();
    shell.write("new-genesis.json", shell.ok("genesis --continue kept"));
    let old = &shell.json("net/genesis.json")["chain_id"].as_str().unwrap()[..16].to_owned();
    shell.ok(&format!("{REFOUND} net/node0"));
    let put_back = format!("db put-back {old} --home net/node0");
    fails(&shell, &put_back, "another chain");
    fs::remove_dir_all(shell.path(&format!("net/node0/data/state/aside-{old}"))).unwrap();
    shell.ok(&put_back);
    let mut node = shell.start_node(&home(0), "");
    eventually(|| !node.is_running() || shell.read("net/node0.log").contains("started"));
    assert!(shell.read("net/node0.log").contains("has the blocks of another chain"));

    // A founder that has run without its state is not told that all is well.
    fails(&shell, &format!("{REFOUND} net/node0 kept"), "first `kestrel db set-aside old`");
    shell.ok("db set-aside old --home net/node0");
    assert!(shell.ok(&format!("{REFOUND} net/node0 kept")).contains("continues"));

    // The backup of a node that lacked some accounts has no such height either.
    for file in [&*format!("height-{kept}"), "blocks/0000000000.blocks-v1"] {
        fs::remove_file(shell.path("kept").join(file)).unwrap();
    }
    fails(&shell, "genesis --continue kept", "make the genesis with --height 0");
}
