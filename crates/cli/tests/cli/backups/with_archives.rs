//! Backups and restores of a node that has archives.

use std::{fs, os::unix::fs::FileExt};

use kestrel_chain::{BlockFolder, saved_handovers};
use kestrel_ledger::Genesis;
use kestrel_node::home::read_json;

use super::{
    await_height, await_history, fails,
    faults::{BLOCKS, RESTORE, halted_chain},
    height, height_of, start_validators,
};
use crate::shell::Shell;

const BACK_UP: &str = "db backup --home net/node4 kept";

/// Gives the follower two archives, which are empty, and these further `settings`.
fn name_archives(shell: &Shell, settings: &str) {
    ["a", "b"].iter().for_each(|it| fs::create_dir(shell.path(it)).unwrap());
    let archives =
        format!("[chain]\narchive = {:?}\n{settings}", ["a", "b"].map(|it| shell.path(it)));
    let config = shell.read("net/node4/config.toml").replacen("[chain]\n", &archives, 1);
    shell.write("net/node4/config.toml", config);
}

/// Where the record of `height` is in a file of blocks.
fn slot(file: &[u8], height: u64) -> std::ops::Range<usize> {
    let slot = u128::from_be_bytes(*file[16 * height as usize..].first_chunk().unwrap());
    (slot >> 72) as usize..(slot >> 72) as usize + (slot >> 32) as u32 as usize
}

/// Writes node 0's blocks to the second archive, which a node would take most of a minute for. Returns the last height.
fn fill_an_archive(shell: &Shell) -> u64 {
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let top = BlockFolder::open(&shell.path("net/node0/data/chain")).unwrap().height();
    let (file, folder) =
        (fs::read(shell.path(BLOCKS)).unwrap(), format!("b/{}/000000000000", genesis.chain_id()));
    fs::create_dir_all(shell.path(&folder)).unwrap();
    for first in (0..=top).step_by(16) {
        let records =
            (first..first + 16).map(|it| if it > top { &[] } else { &file[slot(&file, it)] });
        let table = records.clone().flat_map(|it| (it.len() as u32).to_be_bytes());
        let bits = match top - first {
            15.. => String::new(),
            last => format!(".{:04x}", (2 << last) - 1),
        };
        let object = Vec::from_iter(table.chain(records.flatten().copied()));
        shell.write(&format!("{folder}/{first:012}{bits}.pack-v1"), object);
    }
    top
}

fn rot(shell: &Shell, folder: &str, height: u64) {
    let path = shell.path(folder).join("0000000000.blocks-v1");
    let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(path));
    let last = slot(&bytes, height).end - 1;
    file.unwrap().write_all_at(&[!bytes[last]], last as u64).unwrap();
}

fn wipe_the_follower(shell: &Shell) {
    fs::remove_dir_all(shell.path("net/node4/data")).unwrap();
}

/// A stopped chain whose backup `kept` needs no block, since it is of a restored follower, and its height.
fn sealed_at_the_top() -> (Shell, u64) {
    let (shell, _, top) = halted_chain();
    shell.ok("db backup --home net/node0 kept");
    shell.ok(RESTORE);
    fs::remove_dir_all(shell.path("kept")).unwrap();
    shell.ok(BACK_UP);
    (shell, top)
}

#[test]
fn a_backup_mends_from_the_archives_what_its_node_has_left_to_them_and_fails_if_it_cannot() {
    let (shell, _) = sealed_at_the_top();
    name_archives(&shell, "");
    ["kept/blocks", "net/node4/data/chain"].iter().for_each(|it| rot(&shell, it, 2));
    fails(&shell, BACK_UP, "its block 2 is damaged");
    fill_an_archive(&shell);
    assert!(shell.ok(BACK_UP).contains("every block"));
    wipe_the_follower(&shell);
    fs::remove_dir_all(shell.path("b")).unwrap();
    assert!(shell.ok(RESTORE).contains("every block"));
}

#[test]
fn a_restore_takes_damaged_blocks_from_the_archives() {
    let (shell, kept, _) = halted_chain();
    name_archives(&shell, "");
    [1, kept].iter().for_each(|it| rot(&shell, "kept/blocks", *it));
    fails(&shell, RESTORE, "damaged");
    fill_an_archive(&shell);
    assert!(shell.ok(RESTORE).contains(&format!("height {kept}, and every block")));
}

#[test]
fn a_restore_takes_no_more_old_blocks_than_history_mb_allows() {
    let (shell, top) = sealed_at_the_top();
    let blocks = shell.path("kept/blocks/0000000000.blocks-v1");
    name_archives(&shell, "history_mb = 1\nindexed_blocks = 2\n");
    wipe_the_follower(&shell);
    assert!(shell.ok(RESTORE).contains("every block"));
    wipe_the_follower(&shell);
    fs::File::options().write(true).open(blocks).unwrap().set_len(2 << 20).unwrap();
    assert!(shell.ok(RESTORE).contains(&format!("all but {} of the blocks", top - 2)));
}

#[test]
fn a_backup_is_unconfirmed_without_a_poll_and_then_takes_the_newer_blocks_of_the_archives() {
    let shell = Shell::with_testnet("--followers 1 --epoch-blocks 4");
    let is_unconfirmed = |line| {
        let output = shell.output(line);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap().contains("unconfirmed")
    };
    let nodes = start_validators(&shell);
    await_height(&shell, 0, 2);
    await_history(&shell, 0);
    // On a busy machine a poll can come too late.
    crate::shell::eventually(|| !is_unconfirmed("db backup --home net/node0 kept"));
    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator block-limit 5000 --home net/node0 {keys} --force"));
    await_height(&shell, 0, height(&shell) + 6);
    await_history(&shell, 0);
    drop(nodes);

    // This node has lost the newest blocks with the end of its state, and nothing on its disk shows that.
    let early = height_of(&shell, "kept");
    shell.ok(RESTORE);
    assert!(is_unconfirmed(BACK_UP) && height_of(&shell, "kept") == early);

    name_archives(&shell, "");
    let top = fill_an_archive(&shell);
    assert!(is_unconfirmed(BACK_UP));
    wipe_the_follower(&shell);
    assert!(shell.ok(RESTORE).contains(&format!("height {top}, and every block")));
    assert_eq!(saved_handovers(&shell.path("kept/blocks")).len(), 1);
}
