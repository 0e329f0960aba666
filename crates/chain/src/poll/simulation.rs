//! Polls among 300 validators and 700 followers, while f validators collude and see who is asked.
//!
//! A seed replays a run. The colluders give no attestation, so every honest validator is needed for every
//! quorum. `journal/chain/polls-without-seats.md` has the figures of 1,000 seeds:
//!
//!     cargo test --release -p kestrel-chain --lib -- --ignored --nocapture thousand_seeds

mod world;

use std::{cmp::Reverse, time::Duration};

use tokio::time::Instant;

use self::world::{Conduct, FAULTS, Id, NODES, Node, VALIDATORS, World};

const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(100);
/// From the start to the fault, from the fault to the measured time, and the length of that.
const BEFORE: u32 = 8;
const SETTLING: u32 = 5;
const MEASURED: u32 = 20;
/// A node gives a query 900 ms, and keeps some for the lookup.
const QUERY_PATIENCE: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    None,
    /// The f validators that were asked most, every aggregator among them, begin to behave so.
    Corrupt(Conduct),
    /// Every aggregator hangs so long after its first poll, until f have.
    Hunt(Duration),
    /// 50 followers reach one honest validator each, where a stranger takes every place.
    OnePeer,
    /// Every round trip takes so many times as long.
    Slow(u32),
    /// One more than f hang, so that no poll can succeed.
    Halt,
}

/// The attacks under which honest nodes must go on answering.
const SURVIVED: [Attack; 8] = [
    Attack::None,
    Attack::Corrupt(Conduct::Hung),
    Attack::Corrupt(Conduct::Late),
    Attack::Corrupt(Conduct::Luring),
    Attack::Corrupt(Conduct::Flapping),
    Attack::Corrupt(Conduct::Padding),
    Attack::Hunt(SECOND),
    Attack::OnePeer,
];
const OVERLOADS: [Attack; 3] = [Attack::Slow(4), Attack::Slow(10), Attack::Halt];

/// Of the honest nodes in the measured time. Under [`Attack::OnePeer`], of the victims.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    /// The share of queries that are refused, and the share that have to wait for a lease.
    refused: f64,
    delayed: f64,
    /// From the start of a wiped validator to its first lease.
    first_lease_s: f64,
    calls_a_second: f64,
    dials_a_second: f64,
    /// What the busiest node sent in replies.
    busiest_kb_a_second: f64,
}

fn run(attack: Attack, seed: u64) -> Outcome {
    let mut world = World::new(seed);
    world.run_for(BEFORE * SECOND);
    begin(attack, &mut world);
    advance(attack, &mut world, SETTLING * SECOND);

    let (from, load) = (world.now, world.load);
    world.nodes.iter_mut().for_each(|node| node.sent_bytes = 0);
    advance(attack, &mut world, MEASURED / 2 * SECOND);
    // It is down for a moment, and meanwhile no quorum may be up.
    let joiner =
        (0..VALIDATORS).find(|id| is_honest(&world.nodes[*id]) && !world.flooded.contains(id));
    let joiner = joiner.expect("two thirds are honest");
    world.nodes[joiner].conduct = Conduct::Hung;
    advance(attack, &mut world, 2 * TICK);
    world.restart(joiner);
    let joined = world.now;
    advance(attack, &mut world, MEASURED / 2 * SECOND - 2 * TICK);

    let a_second = |count: u64| count as f64 / f64::from(MEASURED);
    let (until, calls, dials) = (world.now, world.load.calls, world.load.dials);
    let busiest = world.nodes.iter().map(|node| node.sent_bytes).max().unwrap_or(0);
    advance(attack, &mut world, SECOND);
    let is_judged = |(id, node): &(Id, &Node)| {
        *id != joiner && is_honest(node) && node.is_cut_off == (attack == Attack::OnePeer)
    };
    let judged = world.nodes.iter().enumerate().filter(is_judged);
    let share = |patience| {
        let lapses = judged.clone().map(|(_, node)| lapse(node, from, until, patience));
        lapses.sum::<Duration>().div_duration_f64((until - from) * judged.clone().count() as u32)
    };
    let first_lease = world.nodes[joiner].leases.first();
    Outcome {
        refused: share(QUERY_PATIENCE),
        delayed: share(Duration::ZERO),
        first_lease_s: first_lease.map_or(f64::INFINITY, |it| (it.0 - joined).as_secs_f64()),
        calls_a_second: a_second(calls - load.calls),
        dials_a_second: a_second(dials - load.dials),
        busiest_kb_a_second: a_second(busiest) / 1e3,
    }
}

fn begin(attack: Attack, world: &mut World) {
    let mut leaned_on: Vec<Id> = (0..VALIDATORS).collect();
    leaned_on.sort_by_key(|id| Reverse((world.nodes[*id].is_aggregator(), world.nodes[*id].asked)));
    let mut corrupt = |count, conduct| {
        leaned_on.iter().take(count).for_each(|id| world.nodes[*id].conduct = conduct);
    };
    match attack {
        Attack::None | Attack::Hunt(_) => {}
        Attack::Corrupt(conduct) => corrupt(FAULTS, conduct),
        Attack::Halt => corrupt(FAULTS + 1, Conduct::Hung),
        Attack::Slow(times) => world.slowness = times,
        Attack::OnePeer => {
            for victim in &mut world.nodes[NODES - 50..] {
                victim.peers.truncate(1);
                victim.is_cut_off = true;
                world.flooded.push(victim.peers[0]);
            }
        }
    }
}

fn advance(attack: Attack, world: &mut World, span: Duration) {
    for _ in 0..span.as_millis() / TICK.as_millis() {
        if let Attack::Hunt(delay) = attack {
            let spent = world.nodes.iter().filter(|node| !is_honest(node)).count();
            let is_seen = |node: &&mut Node| {
                node.is_aggregator() && node.aggregating.is_some_and(|it| world.now >= it.0 + delay)
            };
            let seen = world.nodes.iter_mut().filter(is_seen).take(FAULTS.saturating_sub(spent));
            seen.for_each(|node| node.conduct = Conduct::Hung);
        }
        world.run_for(TICK);
    }
}

fn is_honest(node: &Node) -> bool {
    node.conduct == Conduct::Honest
}

/// For how much of the time a query would find no lease, even after waiting so long.
fn lapse(node: &Node, from: Instant, until: Instant, patience: Duration) -> Duration {
    let (mut covered, mut lapse) = (from, Duration::ZERO);
    for (granted, expires) in &node.leases {
        lapse += (*granted - patience).min(until).saturating_duration_since(covered);
        covered = covered.max(*expires);
    }
    lapse + until.saturating_duration_since(covered)
}

/// Duty takes the first lease and then about two views.
fn meets_the_limits(outcome: &Outcome) -> bool {
    outcome.refused <= 0.001 && outcome.first_lease_s <= 3.0
}

#[test]
fn honest_nodes_answer_and_a_wiped_validator_joins_under_every_attack() {
    // These once missed a limit: by a start just as the last aggregator was hung, or by an empty draw.
    let worst = [571, 753, 717].map(|seed| (Attack::Hunt(SECOND), seed));
    for (attack, seed) in SURVIVED.into_iter().flat_map(|it| [(it, 0), (it, 1)]).chain(worst) {
        let outcome = run(attack, seed);
        assert!(meets_the_limits(&outcome), "{attack:?}, seed {seed}: {outcome:?}");
    }
}

#[test]
fn a_network_that_is_late_is_not_flooded() {
    // Were every node to ask the members itself, these would be 240,000 calls a second.
    for attack in OVERLOADS {
        let outcome = run(attack, 0);
        assert!(outcome.calls_a_second < 24_000.0, "{attack:?}: {outcome:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn thousand_seeds() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..1000".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let [first, end] = [first, end].map(|it| it.parse::<u64>().expect("a number"));
    let seeds = end - first;
    let report = |attack: Attack, seeds: u64| {
        let outcomes: Vec<_> = (first..first + seeds).map(|seed| run(attack, seed)).collect();
        let spread = |figure: fn(&Outcome) -> f64| {
            let mut figures: Vec<_> = outcomes.iter().map(figure).collect();
            figures.sort_by(f64::total_cmp);
            [figures[figures.len() / 2], figures[figures.len() - 1]]
        };
        println!(
            "{attack:?}: of {seeds} seeds, {:?} miss a limit. Median and worst: refused {:.3?}%, \
             delayed {:.3?}%, first lease {:.2?} s, {:.0?} calls, {:.0?} dials and {:.0?} KB a second",
            Vec::from_iter(
                (first..).zip(&outcomes).filter(|it| !meets_the_limits(it.1)).map(|it| it.0)
            ),
            spread(|it| 100.0 * it.refused),
            spread(|it| 100.0 * it.delayed),
            spread(|it| it.first_lease_s),
            spread(|it| it.calls_a_second),
            spread(|it| it.dials_a_second),
            spread(|it| it.busiest_kb_a_second),
        );
    };
    std::thread::scope(|scope| {
        for attack in SURVIVED {
            scope.spawn(move || report(attack, seeds));
        }
        for attack in OVERLOADS.into_iter().chain([Attack::Hunt(2 * TICK)]) {
            scope.spawn(move || report(attack, seeds.div_ceil(10)));
        }
    });
}
