//! One transfer is final each second, and the joiner uses the same in each.

use super::*;

fn using(filler_ms: Option<u64>, network: Network) -> Report {
    let mut story = Story { network, ..Story::flawless() };
    story.limits = Limits { cpu_us_per_transfer: Some(5000.0), ..Limits::default() };
    story.step(100.0, Action::Measure {}, &[]);
    for second in 50..=ENDS_AT {
        let usage = Usage {
            cpu_ms: 7 * second,
            filler_ms: filler_ms.map(|ms| ms * second),
            read_bytes: 4096 * second,
            merged_bytes: 1200 * second,
            ..Usage::default()
        };
        story.add(second as Time, Entry::Usage { node: JOINER, usage });
    }
    let name = |line: &mut Line| {
        if let Entry::Step(done) = &mut line.entry {
            done.step.name = Some("steady".into());
        }
    };
    story.edit(100.0, 101.0, name).judge()
}

fn computed() -> Network {
    let processors = vec![Processor::Host, Processor::Avx2Sha];
    Network { testnet_args: vec!["--filler=1000".into()], processors, ..Network::default() }
}

#[test]
fn a_nodes_time_for_a_transfer_leaves_out_its_fillers() {
    let report = using(Some(3), computed());
    let line = "node 3 (avx2_sha), a transfer: 4000.0 µs of CPU without the filler's 3000.0, \
                4096 bytes read from the disk, 1200 merged";
    assert!(report.passed && report.to_string().contains(line), "{report}");
}

#[test]
fn a_node_without_filler_is_charged_all_of_its_time() {
    let report = using(None, Network { blank: 1, ..computed() });
    assert_eq!(report.failures, ["cpu_us_per_transfer is 7000.000, and must be at most 5000"]);
}

#[test]
fn a_filler_that_reports_no_time_leaves_no_figure() {
    let report = using(None, computed());
    assert_eq!(report.failures, ["cpu_us_per_transfer has no figure, and must be at most 5000"]);
}
