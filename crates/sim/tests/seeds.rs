//! Runs the `kestrel` that a test of the whole workspace builds beside the simulator.
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::process::Command;

/// The verdict on one small network, which includes the hash of its traffic.
fn verdict(arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel-sim"));
    let output = command.arg("--validators=4").args(arguments).output().expect("it is built");
    let report = String::from_utf8_lossy(&output.stdout);
    let verdict = report.lines().next().and_then(|line| line.split_once(", "));
    verdict.unwrap_or_else(|| panic!("no verdict in {output:?}")).1.to_owned()
}

#[test]
fn a_seed_repeats_all_traffic_with_or_without_the_log_and_another_seed_does_not() {
    let first = verdict(&["3"]);
    assert!(first.contains("traffic") && !first.contains(" 0 blocks"), "{first}");
    assert_eq!(verdict(&["3", "--log"]), first);
    assert_ne!(verdict(&["6"]), first);
}
