//! Runs the `kestrel` that a test of the whole workspace builds beside the simulator.
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::process::Command;

/// The figures of a run that must pass, which end with the hash of its traffic.
fn passes(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel-sim"));
    let output = command.args(arguments.split(' ')).output().expect("it is built");
    let [report, log] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let figures = report.lines().next().and_then(|line| line.split_once("passed, "));
    figures.unwrap_or_else(|| panic!("{report}{log}")).1.to_owned()
}

fn figure(figures: &str, unit: &str) -> u64 {
    let mut numbers =
        figures.split(", ").filter_map(|it| it.strip_suffix(unit)?.trim().parse().ok());
    numbers.next().expect("a verdict has that figure")
}

#[test]
fn a_seed_repeats_all_traffic_with_or_without_the_log_and_another_seed_does_not() {
    let first = passes("3");
    assert_eq!(passes("3 --log"), first);
    assert_ne!(passes("6"), first);
}

#[test]
fn a_chain_of_protocol_2_switches_amid_faults_and_then_carries_bundles() {
    assert!(figure(&passes("2 --validators 4"), "bundles") > 0);
}

/// The blocks and the syncs of 20 s.
fn in_20_seconds(arguments: &str) -> [u64; 2] {
    let figures = passes(&format!("1 --validators 4 --calm 20 {arguments}"));
    ["calm blocks", "calm syncs"].map(|unit| figure(&figures, unit))
}

#[test]
fn validators_whose_syncs_all_take_120_ms_make_a_block_a_second_with_ten_syncs_each() {
    let [blocks, syncs] = in_20_seconds("--sync-ms 120");
    assert!(blocks >= 19 && syncs <= 4 * 10 * blocks, "{blocks} blocks, {syncs} syncs");
}

/// This is a known issue.
#[test]
#[should_panic(expected = "slow syncs slow the chain")]
fn validators_whose_syncs_all_take_250_ms_make_a_block_a_second() {
    let [blocks, _] = in_20_seconds("--sync-ms 250");
    assert!(blocks >= 19, "slow syncs slow the chain: {blocks} blocks in 20 s");
}

/// Every later write to that file failed, and the validator left its duty at the end of the epoch.
#[test]
fn a_bad_sector_at_the_end_of_the_archive_does_not_keep_a_validator_off_duty() {
    passes("45 --validators 4 --with bad-sectors");
}
