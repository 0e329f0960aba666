//! A validator whose disk is slow to sync.

use std::{thread, time::Duration};

use crate::{
    shell::{Shell, eventually},
    slow_disk::start_with,
};

/// The library lets no sync of the journal's folder end without that of a new file, which shows whether the
/// node would wait for one after the other. Old views are deleted by the time that the test ends.
#[test]
fn a_view_waits_for_no_sync_of_its_folder_but_beside_that_of_its_new_file() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let mut node = start_with(&mut shell, include_str!("paired_syncs.c"), "net/node0", "");
    let _others = [1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node1", |_| true);
    eventually(|| {
        assert!(node.is_running(), "a sync of the folder stood alone");
        shell.get(1, "/v1/status").1["height"].as_u64() > Some(8)
    });
}

/// With one validator down, the chain keeps its pace only if the slow one votes in time. The delays of its
/// syncs alone add up to more than the time allowed, so no machine is fast enough to pass by chance.
#[test]
#[should_panic(expected = "slow syncs keep the validator off duty")]
fn a_validator_whose_syncs_take_250_ms_votes_for_a_block_a_second() {
    let mut shell = Shell::with_testnet("--epoch-blocks 1000");
    let _slow = start_with(&mut shell, include_str!("slow_syncs.c"), "net/node0", "");
    let _others = [1, 2].map(|at| shell.start_node(&format!("net/node{at}"), ""));
    shell.await_status("net/node1", |status| status["height"].as_u64() > Some(1));
    let height = |shell: &Shell| shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    shell.write("slow-syncs", "");
    let before = height(&shell);
    thread::sleep(Duration::from_secs(20));
    let blocks = height(&shell) - before;
    assert!(blocks >= 19, "slow syncs keep the validator off duty: {blocks} blocks in 20 s");
}
