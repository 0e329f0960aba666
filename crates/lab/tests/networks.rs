//! Real `kestrel` processes under load, through the scenarios in `scenarios/tests`.
//!
//! A scenario passes only if its waits end, every valid transfer becomes final, and every answer,
//! vote, block and state root agrees with the lab's own replay. None of them limits a time.
#![expect(clippy::unwrap_used, reason = "all of this is a test")]

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use flate2::read::GzDecoder;
use parking_lot::{Mutex, MutexGuard};
use serde_json::Value;

/// Cargo builds only this package's binary for its tests. The node's lands beside it.
static NODE_BUILT: LazyLock<()> = LazyLock::new(|| {
    let release = (!cfg!(debug_assertions)).then_some("--release");
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--workspace", "--all-features", "--bin", "kestrel"]).args(release);
    // Naming a test selects the features that `cargo test` did, so that no library is built again.
    cargo.args(["--test", "networks"]);
    assert!(cargo.status().unwrap().success());
});

/// A network needs about two cores, so a small machine runs one at a time.
fn wait_for_cores() -> Option<MutexGuard<'static, ()>> {
    static ONE_NETWORK: Mutex<()> = Mutex::new(());
    (thread::available_parallelism().unwrap().get() < 16).then(|| ONE_NETWORK.lock())
}

fn lab(scenario: &str, out: &Path) -> Command {
    LazyLock::force(&NODE_BUILT);
    let scenarios = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/tests");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_kestrel-lab"));
    lab.arg("run").arg(scenarios.join(scenario).with_extension("toml")).arg("--out").arg(out);
    lab
}

/// A run that passed. Its files stay behind for a look if an assertion fails.
struct Passed {
    out: PathBuf,
    report: Value,
}

fn run(scenario: &str) -> Passed {
    run_with(scenario, &[])
}

fn run_with(scenario: &str, arguments: &[&str]) -> Passed {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join(scenario);
    let _turn = wait_for_cores();
    let logs = ("RUST_LOG", "info,kestrel_sync::blocks=debug");
    let output = lab(scenario, &out).args(arguments).envs([logs]).output().unwrap();
    let told = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert!(output.status.success(), "{told}\nThe record and the logs are in {}", out.display());

    let report: Value =
        serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap();
    for checked in ["blocks", "transfers", "answers", "votes"] {
        assert_ne!(report["checked"][checked], 0, "{told}");
    }
    Passed { out, report }
}

impl Passed {
    fn joins(&self) -> &[Value] {
        self.report["joins"].as_array().unwrap()
    }

    fn log(&self, node: usize) -> String {
        fs::read_to_string(self.out.join(format!("node{node}.log"))).unwrap()
    }

    fn record(&self) -> impl Iterator<Item = Value> {
        let file = GzDecoder::new(File::open(self.out.join("record.jsonl.gz")).unwrap());
        BufReader::new(file).lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap())
    }

    #[track_caller]
    fn assert_audited(&self, joins: usize) {
        assert_eq!(self.joins().len(), joins);
        assert!(
            self.joins().iter().all(|join| join["audit"] == "passed"),
            "{:#}",
            self.report["joins"]
        );
    }
}

#[test]
fn the_chain_outlives_its_leader() {
    run("leader-killed").assert_audited(1);
}

#[test]
fn the_chain_goes_on_after_all_nodes_are_killed_at_once() {
    assert_eq!(run("all-killed").joins().len(), 4);
}

#[test]
fn a_wrong_root_gets_no_honest_vote() {
    const LIAR: u64 = 3;
    let run = run("wrong-root");
    let (mut voters, mut finals) = (HashMap::<_, HashSet<_>>::new(), HashSet::new());
    for line in run.record() {
        let (event, node) = (&line["event"], line["node"].as_u64());
        if event["step"] == "notarize" {
            voters.entry(event["block"].clone()).or_default().extend(node);
        } else if event["type"] == "final" {
            finals.insert(event["block"].clone());
        }
    }
    // The lab has checked the roots of the final blocks, so the wrong ones are among the rest.
    let alone = |(block, voters): &(&Value, &HashSet<u64>)| {
        !finals.contains(block) && **voters == [LIAR].into()
    };
    assert!(voters.iter().filter(alone).count() >= 2, "{voters:?}");
}

/// A known issue.
#[test]
#[should_panic(expected = "payments wait")]
fn lost_packets_delay_no_payments_without_udp_and_bbr() {
    let median = run("lossy-tcp").report["windows"][0]["finality_ms"]["p50"].as_f64().unwrap();
    assert!(median < 3000.0, "payments wait {median} ms");
}

#[test]
fn every_root_and_answer_follows_the_fees() {
    let run = run("fees");
    run.assert_audited(2);
    let streamed = |line: Value| line["reply"]["ok"]["transfers"][0]["id"].is_string();
    assert!(run.record().any(streamed), "the record holds the streams of payments");
}

#[test]
fn the_last_root_of_a_computed_state_is_that_of_the_replay() {
    let run = run("computed");
    run.assert_audited(1);
    let usage = run.record().filter(|line| line["kind"] == "usage");
    let metered = usage.filter(|line| line["usage"]["filler_ms"].as_u64() > Some(0));
    let nodes: HashSet<_> = metered.filter_map(|line| line["node"].as_u64()).collect();
    assert_eq!(
        nodes,
        [0, 1, 2].into(),
        "those that began with the state report their filler's time"
    );
}

#[test]
fn nodes_that_are_shown_a_small_machine_read_their_state_from_the_disk() {
    // The usual folder for temporary files may be in memory.
    let run = run_with("small-machines", &["--scratch", env!("CARGO_TARGET_TMPDIR")]);
    let nodes = run.report["windows"][0]["nodes"].as_array().unwrap();
    let reads = |node: &Value| node["read_bytes_per_transfer"].as_f64() > Some(200.0);
    assert!(nodes.len() == 4 && nodes.iter().all(reads), "{nodes:#?}");
}

#[test]
fn blank_nodes_join_and_become_complete() {
    let run = run_with("join", &["--sample"]);
    run.assert_audited(2);

    let first = fs::read(run.out.join("report.json")).unwrap();
    let mut judge = Command::new(env!("CARGO_BIN_EXE_kestrel-lab"));
    assert!(judge.arg("judge").arg(&run.out).output().unwrap().status.success());
    assert!(first == fs::read(run.out.join("report.json")).unwrap(), "the record holds it all");

    let mut table = Command::new(env!("CARGO_BIN_EXE_kestrel-lab"));
    let table = String::from_utf8(table.arg("table").arg(&run.out).output().unwrap().stdout);
    let table = table.unwrap();
    assert!(table.contains(": joiners |") && table.contains("| starting | "), "{table}");
}

#[test]
fn a_joiner_carries_the_quorum_with_the_fill_off() {
    assert!(run("join-no-fill").joins().iter().all(|join| join["complete_s"].is_null()));
}

#[test]
fn a_joiner_carries_the_quorum_beside_a_leader_that_splits_its_slices_or_wastes_its_turns() {
    assert_eq!(run("split-slices").joins().len(), 1);
}

#[test]
fn a_joiner_needs_no_true_slices_and_its_own_blocks_have_transfers() {
    const JOINER: u64 = 4;
    let run = run("slices");
    let (mut proposed, mut with_transfers) = (HashSet::new(), HashSet::new());
    for line in run.record() {
        // Only a node's own proposals come with a height.
        let event = &line["event"];
        if line["node"] == JOINER && event["type"] == "proposal" && event["height"].is_u64() {
            proposed.insert(event["block"].clone());
        } else if line["kind"] == "block" && line["transfers"][0].is_u64() {
            with_transfers.insert(line["block"]["hash"].clone());
        }
    }
    assert!(!proposed.is_disjoint(&with_transfers), "{proposed:?}");
}

#[test]
fn a_wrong_bit_no_trailer_a_lifted_transfer_and_a_passed_height_are_each_refused() {
    let run = run("bad-bodies");
    let reasons = ["wrong bit", "trailer is missing", "just its seals", "last height has passed"];
    for (node, reason) in (0..3).flat_map(|node| reasons.map(|it| (node, it))) {
        assert!(run.log(node).contains(reason), "node {node} did not say: {reason}");
    }
    // The leader after the liar begins on a parent that loses, and needs a second trailer.
    assert!(!run.log(3).contains("refused an invalid proposal"), "an honest block was invalid");
}

/// No slice names the two leaves of its block. A joiner looks for them alone when it leads, and must have them by then.
#[test]
fn a_joiner_votes_on_bundles_of_16_signers_with_paths_that_it_has_read_ahead() {
    let run = run("join-bundles");
    let log = run.log(3);
    assert!(log.contains("Witness keys=2 lacking=0 "), "{log}");
}

#[test]
fn wiped_nodes_restart_a_halted_chain() {
    run("halted").assert_audited(3);
}

#[test]
fn the_chain_and_its_history_outlive_every_first_validator() {
    run("growth").assert_audited(5);
}

#[test]
fn the_chain_and_its_history_outlive_an_upgrade_of_every_node_and_a_switch_of_protocol() {
    let run = run("upgrade");
    let statuses = run.record().filter(|line| line["kind"] == "status");
    let protocols: HashSet<_> = statuses.map(|line| line["status"]["protocol"].as_u64()).collect();
    assert_eq!(protocols, [Some(2), Some(3)].into());
}

#[test]
fn a_killed_lab_leaves_no_process_and_no_data() {
    let (out, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let nodes = || {
        let ours = |words: &Vec<String>| {
            words.iter().any(|word| Path::new(word).starts_with(scratch.path()))
        };
        let processes = procfs::process::all_processes().unwrap().flatten();
        let commands = processes.filter_map(|process| process.cmdline().ok());
        commands.filter(|words| ours(words) && words.contains(&"--home".to_owned())).count()
    };
    // A process has no command line while it calls `exec`, so what has held is not asked again.
    let eventually = |holds: &dyn Fn() -> bool| {
        let deadline = Instant::now() + Duration::from_secs(120);
        while Instant::now() < deadline {
            if holds() {
                return true;
            }
            thread::sleep(Duration::from_millis(50));
        }
        false
    };
    let mut command = lab("base", out.path());
    command.args(["--set", "timeline=[{ do = 'start', who = 0 }, { do = 'wait', seconds = 120 }]"]);
    let mut lab =
        command.arg("--scratch").arg(scratch.path()).stderr(Stdio::null()).spawn().unwrap();
    let started = eventually(&|| nodes() > 0);
    lab.kill().unwrap();
    lab.wait().unwrap();
    assert!(started, "the node never ran");
    assert!(eventually(&|| nodes() == 0), "the node outlived the lab");
    assert!(eventually(&|| scratch.path().read_dir().unwrap().count() == 0), "its data is left");
}

#[cfg(feature = "hollow")]
#[test]
fn a_model_gives_each_view_a_timeline_and_labels_every_line() {
    LazyLock::force(&NODE_BUILT);
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/model/tiny.toml");
    let (out, _turn) = (Path::new(env!("CARGO_TARGET_TMPDIR")).join("model"), wait_for_cores());
    let mut lab = Command::new(env!("CARGO_BIN_EXE_kestrel-lab"));
    let output = lab.args(["model", scenario, "--out"]).arg(&out).output().unwrap();
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}{summary}", String::from_utf8_lossy(&output.stderr));
    assert!(summary.lines().all(|line| line.starts_with("modelled: ")), "{summary}");

    let report: Value =
        serde_json::from_slice(&fs::read(out.join("modelled-report.json")).unwrap()).unwrap();
    let is_whole = |view: &Value| {
        let stages = view["stages_ms"].as_object().unwrap();
        stages.len() > 2 && view["figures"]["final"].is_number()
    };
    assert!(report["modelled"]["views"].as_array().unwrap().iter().any(is_whole), "{summary}");
    let window = &report["windows"][0];
    assert!(window["copies"].as_f64().unwrap() > 0.0, "{summary}");
    assert!(window["work"]["charged_cores"].as_f64().unwrap() > 0.0, "{summary}");
    assert!(report["joins"].as_array().unwrap().iter().all(|it| it["first_vote_s"].is_number()));
}
