//! What a restore leaves if it goes wrong, and what the other commands make of that.

use std::{fs, os::unix::fs::symlink};

use kestrel_store::{Config, Store};
use kestrel_trie::{Key, Leaf, Value};

use super::{
    await_height, await_history, fails,
    faults::{BACK_UP, BLOCKS, HEADERS, RESTORE, files_of_kind, halted_chain},
    height, start_validators,
};
use crate::{shell::Shell, slow_disk::preload};

/// Has later commands run `action` in C whenever they seal a piece.
fn on_sealing(shell: &mut Shell, action: &str) {
    on_naming(shell, ".seal", action);
}

/// The same, whenever they give a file a `name` like this.
fn on_naming(shell: &mut Shell, name: &str, action: &str) {
    let code = format!(
        r#"
        #include <fcntl.h>
        #include <signal.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/stat.h>
        int rename(const char *from, const char *to) {{
            if (strstr(to, "{name}")) {{ {action}; }}
            return renameat(AT_FDCWD, from, AT_FDCWD, to);
        }}"#
    );
    preload(shell, &code);
}

#[test]
fn a_restore_never_seals_a_state_that_lacks_accounts() {
    let (mut shell, ..) = halted_chain();
    for cells in ["run", "heap"].into_iter().flat_map(|it| files_of_kind(&shell, "kept", it)) {
        fs::write(cells, "").unwrap();
    }
    on_sealing(&mut shell, "raise(SIGKILL)");
    fails(&shell, RESTORE, "no sound copy of");
}

#[test]
fn neither_half_a_restore_nor_a_false_state_nor_a_lost_file_of_blocks_passes_for_sound() {
    let (shell, kept, _) = halted_chain();
    let commands = ["db verify --home net/node4", "db snapshot --home net/node4 copy"];
    shell.ok(RESTORE);
    let mark = shell.path("net/node4/data/restoring");
    fs::write(&mark, "").unwrap();
    commands.iter().for_each(|it| fails(&shell, it, "was cut short"));
    fs::remove_file(mark).unwrap();

    shell.ok("db reset --force --home net/node4");
    let store = Store::open(shell.path("net/node4/data/state"), Config::default()).unwrap();
    store
        .load_at(kept, [Leaf { key: Key([1; 32]), value: Value::new(&[1; 16]).unwrap() }])
        .unwrap();
    drop(store);
    commands.iter().for_each(|it| fails(&shell, it, "does not have the root"));

    // A new home with a snapshot has lost nothing.
    fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
    fs::create_dir(shell.path("net/node4/data")).unwrap();
    shell.ok("db snapshot --home net/node0 net/node4/data/state");
    assert!(shell.ok(commands[0]).contains("but not whole"));

    for file in [BLOCKS, HEADERS] {
        fs::remove_file(shell.path(file)).unwrap();
        fails(&shell, "db verify --home net/node0", "has no file with block");
    }
}

#[test]
fn a_restore_during_which_a_disk_goes_away_keeps_the_node_from_starting() {
    let (mut shell, ..) = halted_chain();
    let away = r#"static int done; if (!done++) rename("disk", "away")"#;
    // A link then leads nowhere, and a mount point is an empty folder.
    for action in [away.into(), format!(r#"{away}, mkdir("disk", 0777)"#)] {
        fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
        ["net/node4/data", "disk"].iter().for_each(|it| fs::create_dir(shell.path(it)).unwrap());
        symlink(shell.path("disk"), shell.path("net/node4/data/chain")).unwrap();
        on_sealing(&mut shell, &action);
        fails(&shell, RESTORE, "cannot restore");
        shell.variables.clear();
        fs::rename(shell.path("away"), shell.path("disk")).unwrap();
        assert_eq!(shell.start_node("net/node4", "").wait().code(), Some(1));
        assert!(shell.read("net/node4.log").contains("was cut short"));
        assert!(shell.ok(RESTORE).contains("every block"));
        fs::remove_dir_all(shell.path("disk")).unwrap();
    }
}

#[test]
fn a_restore_has_the_handovers_although_both_of_their_files_are_damaged() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 4");
    let _nodes = start_validators(&shell);
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --home net/node0 {keys} --force"));
    await_height(&shell, 0, height(&shell) + 6);
    await_history(&shell, 0);
    shell.ok(BACK_UP);
    let handovers = |folder| kestrel_chain::saved_handovers(&shell.path(folder));
    let saved = handovers("kept/blocks");
    for name in ["handovers-v1", "handovers-copy-v1"] {
        shell.write(&format!("kept/blocks/{name}"), "rotten");
    }
    shell.ok(RESTORE);
    assert!(saved.len() == 1 && handovers("net/node4/data/chain") == saved);

    shell.ok("db verify --home net/node4");
    for name in ["handovers-v1", "handovers-copy-v1"] {
        fs::remove_file(shell.path("net/node4/data/chain").join(name)).unwrap();
    }
    fails(&shell, "db verify --home net/node4", "handovers that lead to block");
}

#[test]
fn after_a_killed_restore_no_command_deletes_a_disk_that_it_never_wrote_to() {
    let (mut shell, ..) = halted_chain();
    on_sealing(&mut shell, "raise(SIGKILL)");
    assert_eq!(shell.output(RESTORE).status.code(), None);
    shell.variables.clear();
    let (chain, db) =
        (shell.path("net/node4/data/chain"), |it| format!("db {it} --home net/node4"));
    fs::rename(&chain, shell.path("half")).unwrap();
    fs::rename(shell.path("net/node0/data/chain"), &chain).unwrap();
    fails(&shell, RESTORE, "was left as it is");
    shell.ok(&db("set-aside old"));
    assert!(chain.join("aside-old/0000000000.blocks-v1").exists());

    // The half state keeps its own mark.
    shell.ok(&db("put-back old"));
    fails(&shell, &db("verify"), "was cut short");
}

#[test]
fn a_restore_that_is_killed_as_it_removes_its_marks_ends_when_it_is_run_again() {
    let (mut shell, ..) = halted_chain();
    on_naming(&mut shell, "/restored", "raise(SIGKILL)");
    assert_eq!(shell.output(RESTORE).status.code(), None);
    shell.variables.clear();
    fails(&shell, "db verify --home net/node4", "was cut short");
    shell.ok(RESTORE);
    assert!(shell.ok("db verify --home net/node4").contains("sound"));
}
