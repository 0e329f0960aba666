//! The recipes that set data aside, where its folders are on other disks.

use std::{collections::BTreeSet, ffi::OsStr, fs, os::unix::fs::symlink};

use rustix::process::Signal;

use crate::{runbook::network, shell::Shell};

const LINKS: [(&str, &str); 3] = [
    ("net/node0/data/state", "fast"),
    ("net/node0/data/chain", "large"),
    ("net/node0/data", "main"),
];

#[test]
fn the_recipes_leave_a_node_on_its_disks() {
    let (mut shell, mut machines) = network(4, 0);
    machines[0].process().stop(Signal::TERM);
    for (folder, disk) in LINKS {
        fs::rename(shell.path(folder), shell.path(disk)).unwrap();
        symlink(shell.path(disk), shell.path(folder)).unwrap();
    }
    machines[0].restart(&mut shell);
    shell.await_status("net/node1", |it| it["durable"] == true);
    shell.ok("db backup --home net/node1 kept");
    for (recipe, aside) in [
        ("Replace a disk", None),
        ("Restore a backup", Some("old")),
        ("Go back to the old data", Some("new")),
    ] {
        machines[0].follow(&mut shell, recipe, &[("BACKUP", "kept")]);
        shell.await_status("net/node0", |it| it["durable"] == true && it["voting"] == true);
        assert!(LINKS.iter().all(|(folder, _)| shell.path(folder).is_symlink()), "{recipe}");
        for (disk, name) in [("fast", "old"), ("large", "old"), ("fast", "new"), ("large", "new")] {
            assert_eq!(shell.path(&format!("{disk}/aside-{name}")).exists(), aside == Some(name));
        }
    }
}

#[test]
fn data_that_is_set_aside_is_never_mixed_with_other_data_nor_used_in_part() {
    let shell = Shell::with_testnet("");
    let db = |command| format!("db {command} --home net/node0");
    shell.fails(&db("put-back old"), "not found");
    // As after a kill.
    fs::create_dir(shell.path("net/node0/data/state/aside-old")).unwrap();
    shell.write("net/node0/data/unfinished.set-aside.old", "");
    for command in
        ["run --home net/node0", &db("verify"), &db("put-back old"), &db("set-aside new")]
    {
        shell.fails(command, "run `kestrel db set-aside old` again");
    }
    fs::create_dir(shell.path("net/node0/data/chain/backup")).unwrap();
    shell.ok(&db("set-aside old"));
    assert!(
        shell.path("net/node0/data/chain/backup").exists(),
        "it took a folder of the operator's"
    );
    assert!(shell.ok(&db("verify")).contains("empty"));

    shell.write("net/node0/data/chain/0000000000.blocks-v1", "newer");
    shell.fails(&db("set-aside old"), "already exists");
    shell.fails(&db("put-back old"), "was left as it is");
    shell.ok(&db("reset --force"));
    shell.write("net/node0/data/restoring", "");
    shell.ok(&db("set-aside new"));
    shell.ok(&db("put-back old"));
    assert!(shell.ok(&db("verify")).contains("accounts  300\nholes     0\n"));
}

#[test]
fn a_file_that_no_node_has_made_is_neither_moved_nor_deleted() {
    const HOME: &str = "net/node0";
    let flags = "--copy-state --epoch-blocks 4 --trusting-period 14d";
    let (shell, db) = (Shell::with_testnet(flags), |it| format!("db {it} --home {HOME}"));
    let folders = ["state", "chain", "consensus", "index"].map(|it| format!("{HOME}/data/{it}"));
    let mine = ["backup.tar", "votes-2027.tar", "recent-notes", "the.gap", "empty"];
    for folder in &folders {
        fs::create_dir_all(shell.path(&format!("{folder}/mine"))).unwrap();
        for name in mine {
            shell.write(&format!("{folder}/{name}"), name.replace("empty", ""));
        }
    }
    let others = |folder: &str| {
        let entries = fs::read_dir(shell.path(folder)).unwrap();
        let mut names = BTreeSet::from_iter(entries.map(|it| it.unwrap().file_name()));
        for name in mine.iter().chain(&["mine"]) {
            assert!(names.remove(OsStr::new(name)), "the operator's {folder}/{name} was taken");
        }
        Vec::from_iter(names)
    };
    let nodes = [0, 1, 2, 3].map(|it| shell.start_node(&format!("net/node{it}"), ""));
    shell.await_status(HOME, |it| it["height"].as_u64() > Some(0));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --home {HOME} {keys} --force"));
    crate::shell::eventually(|| shell.path(HOME).join("data/chain/handovers-v1").exists());
    shell.await_status(HOME, |it| it["durable"] == true);
    shell.ok(&db("backup kept"));
    drop(nodes);

    shell.ok(&db("set-aside old"));
    for folder in &folders {
        assert!(others(folder).iter().all(|it| it == "aside-old"), "{:?}", others(folder));
    }
    for command in ["restore kept", "set-aside new", "put-back old"] {
        shell.ok(&db(command));
    }
    fs::remove_dir_all(shell.path(HOME).join("data/state/aside-new")).unwrap();
    shell.ok(&db("reset --force"));
    assert_eq!(folders.map(|it| others(&it))[0], ["state.old1"]);
}
