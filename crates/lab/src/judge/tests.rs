//! The judge on made-up records: a flawless join, then the same with one thing planted.

mod backlog;
mod breakdown;
mod cost;

use kestrel_client::{AccountAnswer, ApiError, Event, Stage, Stages, Status, Step as Vote};
use kestrel_ledger::{Account, Digest, Population};
use kestrel_trie::Hash;

use super::{Facts, Report, join::Join, uptime::Cause};
use crate::{record::*, scenario::*};

const JOINER: Node = 3;
const KILL: Action = Action::Kill { how: Ending::Crash };
const JOINS_AT: Time = 50.0;
const ENDS_AT: u64 = 150;
const BALANCE: u64 = 1_000_000_000;

fn hash(height: u64) -> Digest {
    Digest([height as u8; 32])
}

fn root(height: u64) -> Hash {
    Hash([!(height as u8); 32])
}

fn vote(step: Vote, height: u64) -> Event {
    let named = (step != Vote::Nullify).then_some(height);
    let (block, state_root) = (named.map(hash), named.map(root));
    Event::Vote {
        proposal: Vec::new(),
        step,
        epoch: 0,
        view: height,
        signature: vec![],
        height: named,
        block,
        state_root,
        stages_ms: Stages([(Stage::Pieces, 100)].into()),
    }
}

/// Block H is proposed at H s and final at H + 0.5 s, and in it account 0 pays account 1 a unit.
#[derive(Default)]
struct Story {
    limits: Limits,
    watch: Watch,
    network: Network,
    genesis: serde_json::Value,
    lines: Vec<Line>,
}

impl Story {
    /// The joiner answers from 51.5 s, votes from 52.3 s, and fills 10 MB a second until 100 s.
    fn flawless() -> Self {
        let limits = Limits { gates: true, ..Limits::default() };
        let network = Network { blank: 1, ..Network::default() };
        let mut story = Self { limits, network, ..Self::default() };
        story.step(0.0, Action::Start(Launch::default()), &[0, 1, 2]);
        story.step(JOINS_AT, Action::Start(Launch::default()), &[JOINER]);
        (1..=ENDS_AT).for_each(|height| story.block(height));
        for tick in 500..10 * ENDS_AT {
            story.probe(tick as Time / 10.0, tick >= 515);
            story.status(tick as Time / 10.0, tick.min(1000) - 500, tick >= 1000);
        }
        let end = ENDS_AT as Time;
        story.add(end, Entry::Finish);
        let audit = Audit {
            node: JOINER,
            began: end,
            claimed_complete: true,
            cut_off: true,
            answered_all: true,
        };
        story.add(end + 1.0, Entry::Audit(audit));
        story
    }

    fn add(&mut self, t: Time, entry: Entry) {
        self.lines.push(Line { t, entry });
    }

    fn step(&mut self, t: Time, action: Action, nodes: &[Node]) {
        let (step, nodes) = (Step { name: None, who: None, action }, nodes.to_vec());
        let done =
            Done { index: t as usize, step, nodes, others: vec![], ended: t, timing: Timing::Own };
        self.add(t, Entry::Step(Box::new(done)));
    }

    fn block(&mut self, height: u64) {
        let (t, block, state_root) = (height as Time, hash(height), root(height));
        let transfers = vec![Payment(0, 1, 1, height - 1)];
        self.add(
            t - 0.25,
            Entry::Batch(Batch { first: height, transfers, flaws: vec![], bundles: vec![] }),
        );
        let event = Event::Proposal { epoch: 0, view: height, block, height: None };
        self.add(t, Entry::Event { node: 0, event });
        self.add(t + 0.1, Entry::Event { node: 0, event: vote(Vote::Notarize, height) });
        if height >= 52 {
            self.add(t + 0.3, Entry::Event { node: JOINER, event: vote(Vote::Notarize, height) });
        }
        self.add(
            t + 0.5,
            Entry::Event {
                node: 0,
                event: Event::Final { height, skipped: None, block, state_root },
            },
        );
        let block = Block {
            leaf: None,
            height,
            hash: block,
            parent: hash(height - 1),
            state_root,
            rest: Default::default(),
        };
        self.add(t + 0.6, Entry::Block { node: 0, block, transfers: vec![Included::Ours(height)] });
    }

    fn probe(&mut self, asked: Time, answers: bool) {
        let reply = match answers {
            true => answer(asked as u64 - 1),
            false => Reply::Error(ApiError::not_yet("starting")),
        };
        let query = Query {
            node: JOINER,
            asked,
            purpose: Purpose::Cold,
            account: 1,
            min_height: None,
            reply,
        };
        self.add(asked + 0.125, Entry::Query(query));
    }

    fn status(&mut self, t: Time, megabytes: u64, complete: bool) {
        let (height, bytes) = (Some(t as u64 - 1), megabytes * 1_000_000);
        let status = Status {
            height,
            complete,
            bytes_received: bytes,
            fill_bytes: bytes,
            ..Status::default()
        };
        self.add(t, Entry::Status { node: JOINER, status: Box::new(status) });
    }

    /// Changes the lines from `from` s up to `to` s.
    fn edit(mut self, from: Time, to: Time, change: impl Fn(&mut Line)) -> Self {
        self.lines.iter_mut().filter(|line| (from..to).contains(&line.t)).for_each(change);
        self
    }

    fn answers(self, from: Time, to: Time, change: impl Fn(&mut Query)) -> Self {
        self.edit(from, to, |line| {
            if let Entry::Query(query) = &mut line.entry {
                change(query);
            }
        })
    }

    fn late_vote(self, height: u64) -> Self {
        self.edit(height as Time, height as Time + 1.0, |line| {
            line.t += f64::from(matches!(line.entry, Entry::Event { node: JOINER, .. })) * 0.75;
        })
    }

    fn judge(self) -> Report {
        Report::of(&self.facts())
    }

    fn facts(mut self) -> Facts {
        let mut facts = Facts::new(Run {
            format: FORMAT,
            name: "story".into(),
            unix_s: 0.0,
            seed: "seed".into(),
            attached: false,
            scenario: Scenario {
                network: self.network,
                limits: self.limits,
                watch: self.watch,
                ..Scenario::default()
            },
            genesis: self.genesis,
            accounts: Population::new("seed", 1_000_000),
            nodes: vec![NodeInfo::default(); 4],
        });
        self.lines.sort_by(|a, b| a.t.total_cmp(&b.t));
        for line in self.lines {
            // Through JSON, as `kestrel-lab judge` gets it.
            facts.absorb(serde_json::from_str(&serde_json::to_string(&line).unwrap()).unwrap());
        }
        facts
    }

    #[track_caller]
    fn fails_with(self, words: &str) {
        let report = self.judge();
        assert!(report.failures.iter().any(|why| why.contains(words)), "{report}");
        assert!(!report.passed && report.time_to_duty_s.is_none());
    }

    fn join(self) -> Join {
        self.judge().joins.remove(0)
    }
}

fn answer(height: u64) -> Reply<Box<AccountAnswer>> {
    let account = Account { balance: BALANCE + height, nonce: 0 };
    Reply::Ok(Box::new(AccountAnswer::new(height, root(height), Some(account))))
}

#[track_caller]
fn assert_near(figure: Option<f64>, expected: f64) {
    assert!(
        figure.is_some_and(|figure| (figure - expected).abs() < 1e-6),
        "{figure:?} for {expected}"
    );
}

#[test]
fn a_flawless_join_gets_its_figures() {
    let report = Story::flawless().judge();
    assert!(report.passed, "{report}");
    assert_near(report.time_to_duty_s, 2.3);
    let (join, window) = (&report.joins[0], &report.windows[0]);
    assert_near(join.answering_s, 1.625);
    assert_near(join.mb_before_duty, 23.0);
    assert_near(join.complete_s, 50.0);
    assert_near(join.vote_delay_ms.map(|delay| delay.p99), 300.0);
    assert_near(join.full_nodes_vote_delay_ms.map(|delay| delay.p99), 100.0);
    assert_near(join.cold_query_ms.map(|wait| wait.p99), 125.0);
    assert_near(Some(window.blocks_per_s), 1.0);
    assert_near(window.finality_ms.map(|wait| wait.p99), 750.0);
    assert_near(report.slowdown.map(|slowdown| slowdown.finality_p99), 0.0);
}

#[test]
fn a_made_up_root_fails_a_run_whose_last_state_is_hashed() {
    let mut story = Story::flawless();
    story.watch.last_root = true;
    story.fails_with("names the wrong state root");
}

#[test]
fn upload_is_compared_node_by_node_with_the_time_before_the_join() {
    let mut story = Story::flawless();
    for (node, factor) in [(0, 1), (1, 3)] {
        for second in 1..ENDS_AT {
            let joined = second.saturating_sub(JOINS_AT as u64);
            let bytes_sent = 1000 * (second + (factor - 1) * joined);
            let status = Box::new(Status { bytes_sent, ..Status::default() });
            story.add(second as Time, Entry::Status { node, status });
        }
    }
    let upload = story.judge().upload.unwrap();
    assert_near(Some(upload.mean), 2.0);
    assert_near(Some(upload.busiest), 3.0);
    assert_near(Some(upload.worst), 3.0);
}

#[test]
fn a_late_vote_inside_the_streak_starts_it_again_and_after_it_fails_a_gate() {
    assert_near(Story::flawless().late_vote(81).join().duty_s, 32.3);
    let join = Story::flawless().late_vote(82).join();
    assert_near(join.duty_s, 2.3);
    assert_eq!(join.missed_heights, [82]);
    Story::flawless().late_vote(82).fails_with("under 99%");
    assert!(Story::flawless().late_vote(120).judge().passed, "it was complete by then");
}

#[test]
fn late_votes_are_grouped_by_their_longest_stage() {
    let story = Story::flawless().late_vote(90).late_vote(91).late_vote(95);
    let story = story.edit(90.0, 93.0, |line| {
        if let Entry::Event { node: JOINER, event: Event::Vote { stages_ms, .. } } = &mut line.entry
        {
            stages_ms.0.insert(Stage::Witness, 900);
        }
    });
    let report = story.judge();
    let [full, joiners] = &report.windows[0].votes[..] else { panic!("{report}") };
    let late = joiners.late.iter().map(|(cause, votes)| (cause.as_str(), votes.len()));
    assert_eq!(late.collect::<Vec<_>>(), [("announcement", 1), ("witness", 2)]);
    assert!(full.late.is_empty() && report.to_string().contains("2 late for witness"));
}

#[test]
fn a_span_of_answers_forgives_one_in_a_hundred() {
    let refuse = |query: &mut Query| query.reply = Reply::Error(ApiError::not_yet("busy"));
    assert_near(Story::flawless().answers(60.1, 60.4, refuse).join().answering_s, 1.625);
    assert_near(Story::flawless().answers(60.1, 60.5, refuse).join().answering_s, 10.525);
}

#[test]
fn an_answer_is_good_up_to_three_blocks_behind_and_one_second_late() {
    let behind = |blocks: u64| {
        move |query: &mut Query| query.reply = answer((query.asked - 0.5) as u64 - blocks)
    };
    assert_near(Story::flawless().answers(52.0, 60.0, behind(3)).join().answering_s, 1.625);
    assert_near(Story::flawless().answers(52.0, 60.0, behind(4)).join().answering_s, 10.025);
    let slow = Story::flawless().edit(52.0, 60.0, |line| {
        line.t += f64::from(matches!(line.entry, Entry::Query(_))) * 0.9;
    });
    assert_near(slow.join().answering_s, 10.025);
}

#[test]
fn wrong_answers_break_a_promise() {
    let plant = |change: fn(&mut AccountAnswer)| {
        Story::flawless().answers(140.0, 140.1, |query| {
            if let Reply::Ok(answer) = &mut query.reply {
                change(answer);
            }
        })
    };
    plant(|answer| answer.balance += 1).fails_with("answered wrongly");
    plant(|answer| answer.state_root = root(1)).fails_with("answered wrongly");
    plant(|answer| *answer = AccountAnswer::new(answer.height, answer.state_root, None))
        .fails_with("answered wrongly");
    plant(|answer| answer.height = ENDS_AT + 1).fails_with("no node served");
}

#[test]
fn double_votes_and_forks_break_a_promise() {
    let with = |events: Vec<Event>| {
        let mut story = Story::flawless();
        events.into_iter().for_each(|event| story.add(140.0, Entry::Event { node: JOINER, event }));
        story
    };
    assert!(with(vec![vote(Vote::Notarize, 60), vote(Vote::Nullify, 60)]).judge().passed);
    with(vec![vote(Vote::Finalize, 60), vote(Vote::Nullify, 60)]).fails_with("signed twice");
    with(vec![Event::Final { height: 60, skipped: None, block: hash(0), state_root: root(60) }])
        .fails_with("fork");
}

#[test]
fn a_block_with_a_repeated_or_invalid_transfer_breaks_a_promise() {
    let plant = |change: fn(&mut Entry)| {
        Story::flawless().edit(149.0, 151.0, |line| change(&mut line.entry))
    };
    plant(|entry| {
        if let Entry::Block { transfers, .. } = entry {
            transfers.push(Included::Ours(7))
        }
    })
    .fails_with("an earlier block took");
    plant(|entry| {
        if let Entry::Batch(batch) = entry {
            batch.flaws.push((0, Flaw::Signature))
        }
    })
    .fails_with("is invalid");
}

#[test]
fn a_false_claim_to_be_complete_breaks_a_promise() {
    let story = Story::flawless().edit(151.0, 152.0, |line| {
        if let Entry::Audit(audit) = &mut line.entry {
            audit.answered_all = false;
        }
    });
    story.fails_with("cannot answer alone");
}

#[test]
fn a_node_may_end_only_if_its_disk_has_been_full_since_its_start() {
    let ends_after = |actions: &[Action]| {
        let mut story = Story::flawless();
        for (t, action) in (10..).zip(actions) {
            let who = if matches!(action, Action::Heal {}) { &[][..] } else { &[2] };
            story.step(t.into(), action.clone(), who);
        }
        story.add(20.0, Entry::Exit { node: 2, how: "exit status: 1".into() });
        story.judge().failures.concat()
    };
    let full = || Action::Disk(Disk { full: true, ..Disk::default() });
    let start = || Action::Start(Launch::default());
    assert_eq!(ends_after(&[full(), KILL, start()]), "");
    assert!(ends_after(&[]).contains("node 2"));
    assert!(ends_after(&[full(), KILL, Action::Heal {}, start()]).contains("node 2"));
}

#[test]
fn a_limit_without_a_figure_does_not_hold() {
    let mut story = Story::flawless();
    story.limits = Limits {
        duty_s: Some(2.5),
        heap_mb: Some(1.0),
        complete_s: Some(49.0),
        ..Limits::default()
    };
    let limits = story.judge().limits;
    let holds: Vec<_> = limits.iter().map(|check| (&*check.name, check.holds)).collect();
    assert_eq!(holds, [("duty_s", true), ("complete_s", false), ("heap_mb", false)]);
}

#[test]
fn a_limit_for_one_window_is_held_against_that_window_alone() {
    let mut story = Story::flawless();
    let limits = || Limits { blocks_per_s: Some(0.9), ..Limits::default() };
    story.limits.during = [("on duty".into(), limits()), ("misspelt".into(), limits())].into();
    let failures = story.judge().failures;
    assert_eq!(failures, ["blocks_per_s during misspelt has no figure, and must be at least 0.9"]);
}

#[test]
fn only_the_votes_of_untouched_nodes_count_for_a_window() {
    // Of the three founders, only node 0 ever votes.
    let on_time = |story: Story| story.judge().windows[0].untouched_votes_on_time;
    assert_near(on_time(Story::flawless()), 1.0 / 3.0);
    let mut story = Story::flawless();
    story.step(100.0, KILL, &[1]);
    assert_near(on_time(story), 0.5);
}

#[test]
fn a_halt_excuses_a_node_only_if_it_came_before_duty_could_be_shown() {
    let with_halt = |from: Time, on_duty: u64| {
        let mut story = (52..on_duty).fold(Story::flawless(), Story::late_vote);
        story.step(from, Action::Pause {}, &[1, 2]);
        story.step(from + 5.0, Action::Resume {}, &[1, 2]);
        story.join().duty_with_quorum_s
    };
    assert_near(with_halt(60.0, 70), 5.3);
    assert_near(with_halt(100.0, 110), 60.3);
}

#[test]
fn each_fault_ends_a_uptime_and_each_return_opens_one() {
    let mut story = Story::flawless();
    story.step(60.0, Action::Partition { from: None, one_way: false }, &[JOINER]);
    story.step(61.0, KILL, &[JOINER]);
    story.step(62.0, Action::Start(Launch::default()), &[JOINER]);
    story.step(70.0, Action::Heal {}, &[]);
    story.step(
        71.0,
        Action::Start(Launch { misbehave: vec!["junk".into()], ..Launch::default() }),
        &[1],
    );
    let joins = story.judge().joins;
    let uptimes: Vec<_> =
        joins.iter().map(|j| (j.uptime.cause, j.uptime.until, j.cut_short)).collect();
    assert_eq!(uptimes, [(Cause::Start, Some(60.0), true), (Cause::Heal, None, false)]);
    assert_near(joins[1].duty_s, 0.3);
    assert_near(joins[1].mb_before_duty, 3.0);
}

#[test]
fn an_interrupted_fill_is_set_against_the_undisturbed_one() {
    let mut story = Story::flawless();
    story.lines.retain(|line| line.t < 110.0 || !matches!(line.entry, Entry::Status { .. }));
    story.step(110.0, KILL, &[JOINER]);
    story.step(111.0, Action::Wipe {}, &[JOINER]);
    story.step(112.0, Action::Start(Launch::default()), &[JOINER]);
    story.status(119.0, 250, false);
    story.step(120.0, KILL, &[JOINER]);
    story.step(121.0, Action::Start(Launch::default()), &[JOINER]);
    story.status(130.0, 275, true);
    assert_near(story.judge().joins[2].fetched_twice, 0.05);
}

#[test]
fn a_returning_node_is_held_to_the_fills_rate_unless_it_was_complete_and_is_so_again() {
    let slowest = |killed: Time, wiped: bool, completes: bool| {
        let mut story = Story::flawless();
        story.limits.fill_mb_per_s = Some(1.0);
        story.lines.retain(|line| line.t < killed || !matches!(line.entry, Entry::Status { .. }));
        story.step(killed, KILL, &[JOINER]);
        if wiped {
            story.step(111.0, Action::Wipe {}, &[JOINER]);
        }
        story.step(112.0, Action::Start(Launch::default()), &[JOINER]);
        story.status(114.0, 1, completes);
        story.judge().limits.remove(0).holds
    };
    assert!(slowest(110.0, false, true));
    assert!(!slowest(110.0, false, false), "it never finished");
    assert!(!slowest(110.0, true, true), "it was blank");
    assert!(!slowest(99.0, false, true), "it had not been complete");
}
