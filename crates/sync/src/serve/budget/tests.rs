//! Budgets under steady demand, in simulated time.

use super::*;

const RATE: u64 = 10_000_000;
const REPLY: Cost = Cost { bytes: 50_000, cpu: Duration::ZERO };

fn member(caller: u64, purpose: Purpose) -> Payer {
    Payer { class: Class::Member, caller, purpose }
}

/// The bytes that each (caller, purpose) gets in 10 s, asking once in so many milliseconds.
fn serve(budget: &mut Budget, cost: Cost, askers: &[(Purpose, u64)]) -> Vec<u64> {
    let (start, mut got) = (Instant::now(), vec![0; askers.len()]);
    for tick in 0..10_000 {
        let now = start + Duration::from_millis(tick);
        for (caller, &(purpose, every)) in askers.iter().enumerate() {
            if tick % every == 0
                && let Ok(mut ticket) = budget.admit(now, member(caller as u64, purpose), REPLY)
            {
                budget.charge(now, &mut ticket, cost);
                budget.refund(now, &mut ticket);
                got[caller] += cost.bytes as u64;
            }
        }
    }
    got
}

#[test]
fn a_greedy_caller_gets_only_what_modest_ones_leave() {
    let askers = [(Purpose::Fill, 1), (Purpose::Fill, 25), (Purpose::Fill, 50)];
    let got = serve(&mut Budget::new(RATE, 1.0), REPLY, &askers);
    assert_eq!(got[1..], [20_000_000, 10_000_000]);
    assert!((70_000_000..77_000_000).contains(&got[0]), "{got:?}");
}

#[test]
fn the_fill_gets_only_what_witnesses_and_queries_leave() {
    let askers = [(Purpose::Fill, 1), (Purpose::Witness, 10), (Purpose::Query, 20)];
    let got = serve(&mut Budget::new(RATE, 1.0), REPLY, &askers);
    assert_eq!(got[1..], [50_000_000, 25_000_000]);
    assert!(got[0] < 30_000_000, "{got:?}");
}

#[test]
fn a_modest_fill_goes_on_beside_a_flood_of_witnesses_and_one_of_chunks() {
    let askers = [(Purpose::Witness, 1), (Purpose::Fill, 1), (Purpose::Fill, 200)];
    let got = serve(&mut Budget::new(RATE, 1.0), REPLY, &askers);
    assert!(got[2] >= 2_000_000 && got[1] + got[2] < 30_000_000, "{got:?}");
}

#[test]
fn requests_that_cost_more_than_their_deposits_are_stopped_and_others_are_not() {
    let (mut budget, now) = (Budget::new(RATE, 1.0), Instant::now());
    let mut admit = |caller| budget.admit(now, member(caller, Purpose::Query), REPLY).unwrap();
    let (mut greedy, modest) = ([0; MAX_OPEN_A_CALLER].map(&mut admit), admit(1));
    for ticket in &mut greedy {
        while budget.may_go_on(now, ticket).is_ok() {
            assert!(ticket.spent.bytes as u64 <= 10 * RATE, "nothing stops it");
            budget.charge(now, ticket, REPLY);
        }
    }
    assert!(budget.may_go_on(now, &modest).is_ok());
    assert!(budget.admit(now, member(2, Purpose::Query), REPLY).is_ok());
}

#[test]
fn a_small_request_gets_in_after_many_callers_have_each_overrun_a_first_one() {
    let (mut budget, now) = (Budget::new(RATE, 1.0), Instant::now());
    // A search by hash, in its deposit and in its worst step.
    let [small, deposit, step] = [400, 25_000, 100_000].map(|bytes| Cost { bytes, ..REPLY });
    let admit = |caller| budget.admit(now, member(caller, Purpose::Query), deposit).unwrap();
    for mut ticket in (0..128).map(admit).collect::<Vec<_>>() {
        while budget.may_go_on(now, &ticket).is_ok() {
            budget.charge(now, &mut ticket, step);
        }
    }
    let ticket = budget.admit(now, member(128, Purpose::Query), small).unwrap();
    assert!(budget.may_go_on(now, &ticket).is_ok());
}

#[test]
fn cpu_time_is_charged_when_it_is_the_dearer() {
    let slow = Cost { cpu: Duration::from_millis(10), ..REPLY };
    let got = serve(&mut Budget::new(RATE, 0.25), slow, &[(Purpose::Fill, 1)]);
    assert!((250..270).contains(&(got[0] / REPLY.bytes as u64)), "{got:?}");
}

#[test]
fn late_votes_shrink_the_budget_for_a_while() {
    let mut budget = Budget::new(RATE, 1.0);
    (0..4).rev().for_each(|ago| budget.on_pressure(Instant::now() - Duration::from_secs(ago), 1.0));
    let got = serve(&mut budget, REPLY, &[(Purpose::Fill, 1)]);
    assert!((60_000_000..80_000_000).contains(&got[0]), "{got:?}");
}

#[test]
fn a_late_node_withholds_the_fill_but_not_for_ever() {
    let withheld_seconds = |late_votes| {
        let (mut budget, began) = (Budget::new(RATE, 1.0), Instant::now());
        let is_withheld = |second: &u64| {
            let now = began + Duration::from_secs(*second);
            (*second < late_votes).then(|| budget.withhold_fill(now));
            budget.withholds_fill(now).is_some()
        };
        (0..68).filter(is_withheld).count()
    };
    assert_eq!([0, 1, 10, 68].map(withheld_seconds), [0, 2, 11, 60]);
}

/// Opens requests for each of these callers until it is refused.
fn hold(budget: &mut Budget, callers: std::ops::Range<u64>) -> Vec<Ticket> {
    let (now, mut tickets) = (Instant::now(), Vec::new());
    for payer in callers.map(|caller| member(caller, Purpose::Witness)) {
        tickets.extend(std::iter::from_fn(|| budget.admit(now, payer, Cost::default()).ok()));
    }
    tickets
}

#[test]
fn a_third_of_300_validators_cannot_hold_every_place() {
    let mut budget = Budget::new(RATE, 1.0);
    let _held = hold(&mut budget, 0..99);
    assert!(hold(&mut budget, 99..100).len() >= MAX_OPEN / 100 - 1);
}

#[test]
fn no_more_than_so_many_requests_are_worked_on_for_one_caller_and_for_all() {
    let (mut budget, now) = (Budget::new(RATE, 1.0), Instant::now());
    let mut tickets = hold(&mut budget, 0..1);
    assert_eq!(tickets.len(), MAX_OPEN_A_CALLER);
    tickets.extend(hold(&mut budget, 1..9999));
    assert_eq!(tickets.iter().filter(|it| budget.may_go_on(now, it).is_ok()).count(), MAX_OPEN);
}
