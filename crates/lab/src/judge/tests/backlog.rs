//! A hundred payments of one sender fall due at once, and blocks with a limit of 10 take 4 each.

use kestrel_client::{ErrorCode, Submitted};

use super::*;

fn draining(offered: Serials, reply: Reply<Submitted>) -> Story {
    let limits = Limits { blocks_filled: Some(0.95), ..Limits::default() };
    let genesis = serde_json::json!({ "block_limit": 10 });
    let mut story = Story { limits, genesis, ..Story::default() };
    story.step(0.0, Action::Start(Launch::default()), &[0, 1, 2, 3]);
    let transfers = (0..100).map(|nonce| Payment(0, 1, 1, nonce)).collect();
    story.add(0.1, Entry::Batch(Batch { first: 0, transfers, flaws: vec![], bundles: vec![] }));
    story.add(0.2, Entry::Submission { node: 1, sent: 0.1, serials: offered, reply });
    for height in 1..=25 {
        let (hash, parent, state_root) = (hash(height), hash(height - 1), root(height));
        let block =
            Block { height, hash, parent, state_root, leaf: None, rest: Default::default() };
        let transfers = (4 * (height - 1)..4 * height).map(Included::Ours).collect();
        story.add(height as Time, Entry::Block { node: 0, block, transfers });
    }
    story.add(26.0, Entry::Finish);
    story
}

fn accepted() -> Reply<Submitted> {
    Reply::Ok(Submitted { accepted: 100, rejected: vec![] })
}

fn refused(code: ErrorCode) -> Reply<Submitted> {
    Reply::Error(ApiError::new(code, "no room"))
}

const ALL: Serials = Serials::Fresh { first: 0, count: 100 };

#[test]
fn small_blocks_beside_a_backlog_miss_the_limit() {
    for reply in [accepted(), refused(ErrorCode::MempoolFull)] {
        draining(ALL, reply).fails_with("blocks_filled is 0.400");
    }
}

#[test]
fn full_blocks_beside_a_backlog_keep_it() {
    let genesis = serde_json::json!({ "block_limit": 4 });
    let report = Story { genesis, ..draining(ALL, accepted()) }.judge();
    assert!(report.passed, "{report}");
    assert_near(report.windows[0].blocks_filled, 1.0);
}

#[test]
fn what_no_running_node_was_offered_is_no_backlog_and_nor_is_what_follows_it() {
    let mut forgotten = draining(ALL, accepted());
    forgotten.step(0.5, KILL, &[1]);
    let behind_a_gap = draining(Serials::Again((70..100).collect()), accepted());
    for story in [forgotten, behind_a_gap, draining(ALL, refused(ErrorCode::SenderFull))] {
        story.fails_with("blocks_filled has no figure");
    }
}

#[test]
fn a_joiner_is_held_to_naming_its_link_and_to_the_end_of_the_backlog() {
    let limits = Limits { slow_link_s: Some(1.0), ..Limits::default() };
    let silent = || Story { limits: limits.clone(), ..Story::flawless() };
    // A missed limit fails the run, but unlike a gate it leaves the time to duty.
    let misses = |story: Story, words: &str| {
        let report = story.judge();
        assert!(
            !report.passed && report.failures.iter().any(|why| why.contains(words)),
            "{report}"
        );
    };
    misses(silent(), "slow_link_s has no figure");
    let warning = kestrel_client::HostWarning { code: "slow_link".into(), message: String::new() };
    let late = silent().edit(JOINS_AT + 1.95, JOINS_AT + 3.0, |line| {
        if let Entry::Status { status, .. } = &mut line.entry {
            status.host_warnings.push(warning.clone());
        }
    });
    misses(late, "slow_link_s is 2.000");

    let limits = Limits { duty_after_drain_s: Some(10.0), ..Limits::default() };
    misses(Story { limits, ..Story::flawless() }, "duty_after_drain_s has no figure");
}
