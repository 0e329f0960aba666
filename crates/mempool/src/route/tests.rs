use std::net::SocketAddr;

use kestrel_ledger::{
    Action,
    testing::{Committee, candidate, node_key},
};
use kestrel_trie::Hash;

use super::*;
use crate::{Config, pool::Identified, testing::pay};

/// A router with a pool, and ten turns ahead of it.
struct Bench {
    router: Router,
    pool: Pool,
    turns: Vec<Turn>,
    now: Instant,
    demand: Demand,
}

impl Bench {
    fn new(transfers: u64) -> Self {
        let turn = |view| Turn {
            round: Round { epoch: 0, view },
            leader: Some(SocketAddr::from(([10, 0, 0, view as u8], 1)).into()),
        };
        let mut pool = Pool::new(Config::default());
        pool.submit(&(0..transfers).map(|from| pay(from, 0, 1, 0)).collect::<Vec<_>>()).unwrap();
        let turns = (1..=10).map(turn).collect();
        Self { router: Router::default(), pool, turns, now: Instant::now(), demand: ALL }
    }

    /// Runs for a while, and returns (view, transfers) of each call that carried any.
    /// A leader without a status never answers.
    fn run(&mut self, ms: u64, status: impl Fn(u64) -> Option<TurnStatus>) -> Vec<(u64, usize)> {
        let mut sent = Vec::new();
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            let schedules = [self.turns.clone()];
            for Batch { turn, transfers, .. } in
                self.router.poll(self.now, &schedules, &self.pool, 0)
            {
                let (view, taken) = (turn.round.view, transfers.len());
                sent.extend((taken > 0).then_some((view, taken)));
                if let Some(status) = status(view) {
                    let ack = Ack { status, taken, demand: self.demand, pause: pause_for(1) };
                    self.router.on_ack(self.now, &turn, Some(ack));
                }
            }
        }
        sent
    }
}

const ALL: Demand = Demand { share: usize::MAX, lacking: 0 };
const COMING: fn(u64) -> Option<TurnStatus> = |_| Some(TurnStatus::Coming);

#[test]
fn two_leaders_get_each_transfer_once_and_the_next_gets_what_is_left() {
    let mut bench = Bench::new(5);
    assert_eq!(bench.run(2000, COMING), [(1, 5), (2, 5)]);
    bench.pool.submit(&[pay(0, 0, 1, 1)]).unwrap();
    assert_eq!(bench.run(2000, COMING), [(1, 1), (2, 1)]);
    bench.pool.on_final(1, &[pay(0, 0, 1, 0), pay(1, 0, 1, 0)]);
    bench.turns.remove(0);
    assert_eq!(bench.run(2000, COMING), [(3, 4)]);
}

#[test]
fn the_second_leader_is_called_seldom_and_catches_up_once_it_is_the_first() {
    let mut bench = Bench::new(1);
    let mut sent = bench.run(50, COMING);
    for from in 1..=2 {
        bench.pool.submit(&[pay(from, 0, 1, 0)]).unwrap();
        sent.extend(bench.run(50, COMING));
    }
    assert_eq!(sent, [(1, 1), (2, 1), (1, 1), (1, 1)]);
    bench.turns.remove(0);
    assert_eq!(bench.run(10, COMING), [(2, 2), (3, 3)]);
}

#[test]
fn turns_that_are_over_absent_or_silent_do_not_count() {
    let mut bench = Bench::new(1);
    let sent = bench.run(5000, |view| match view {
        1 => Some(TurnStatus::Over),
        2 | 4 => None,
        3 | 6 => Some(TurnStatus::Absent),
        _ => Some(TurnStatus::Coming),
    });
    let views: Vec<_> = sent.iter().map(|(view, _)| *view).collect();
    assert!(views.ends_with(&[5, 7]), "{views:?}");
}

#[test]
fn a_leader_that_comes_back_gets_everything() {
    let mut bench = Bench::new(3);
    bench.run(1000, |view| Some(if view == 1 { TurnStatus::Absent } else { TurnStatus::Coming }));
    assert_eq!(bench.run(1000, COMING), [(1, 3)]);
}

#[test]
fn what_a_full_leader_did_not_take_comes_again() {
    let mut bench = Bench::new(5);
    bench.turns.truncate(1);
    let batch = bench.router.poll(bench.now, &[bench.turns.clone()], &bench.pool, 0).remove(0);
    let ack = Ack { status: TurnStatus::Coming, taken: 2, demand: ALL, pause: Duration::ZERO };
    bench.router.on_ack(bench.now, &batch.turn, Some(ack));
    assert_eq!(bench.run(1000, COMING), [(1, 3)]);
}

#[test]
fn a_full_leader_is_offered_little_until_it_has_room_again() {
    let mut bench = Bench::new(FIRST_BATCH as u64);
    bench.turns.truncate(1);
    let batch = bench.router.poll(bench.now, &[bench.turns.clone()], &bench.pool, 0).remove(0);
    let ack = Ack { status: TurnStatus::Coming, taken: 0, demand: ALL, pause: Duration::ZERO };
    bench.router.on_ack(bench.now, &batch.turn, Some(ack));
    let sent = bench.run(1000, COMING);
    assert_eq!(sent[..2], [(1, MIN_BATCH), (1, 2 * MIN_BATCH)]);
    assert_eq!(sent.iter().map(|(_, count)| count).sum::<usize>(), FIRST_BATCH);
}

#[test]
fn a_backlog_goes_in_bounded_batches_and_a_bounded_number_a_turn() {
    let mut bench = Bench::new(TRANSFERS_IN_FLIGHT as u64 + 1000);
    bench.turns.truncate(1);
    (0..2).for_each(|_| drop(bench.pool.due_for_recheck(usize::MAX)));
    let sent = bench.run(1000, COMING);
    assert!(sent.iter().all(|(_, count)| *count <= MAX_BATCH));
    assert_eq!(sent.iter().map(|(_, count)| count).sum::<usize>(), TRANSFERS_IN_FLIGHT);
}

#[test]
fn a_leader_is_sent_its_share_of_a_backlog_and_more_only_while_it_is_short_and_has_room() {
    let sent_once_final = |lacking| {
        let mut bench = Bench { demand: Demand { share: 5000, lacking }, ..Bench::new(6000) };
        bench.turns.truncate(1);
        assert_eq!(bench.run(2000, COMING), [(1, MIN_BATCH), (1, FIRST_BATCH), (1, 840)]);
        bench.pool.on_final(1, &Vec::from_iter((0..200).map(|from| pay(from, 0, 1, 0))));
        bench.run(2000, COMING)
    };
    assert_eq!(sent_once_final(0), []);
    assert_eq!(sent_once_final(150), [(1, 150), (1, 50)]);
}

#[test]
fn a_leader_hears_of_a_sudden_backlog_before_it_is_sent_much_of_it() {
    let mut bench = Bench::new(1);
    bench.turns.truncate(1);
    assert_eq!(bench.run(1000, COMING), [(1, 1)]);
    bench.pool.submit(&Vec::from_iter((1..3000).map(|from| pay(from, 0, 1, 0)))).unwrap();
    bench.demand = Demand { share: 101, lacking: 0 };
    assert_eq!(bench.run(1000, COMING), [(1, MIN_BATCH), (1, 100 - MIN_BATCH)]);
}

#[test]
fn a_backlog_for_the_second_leader_waits_until_the_block_has_passed() {
    let mut bench = Bench::new((MIN_BATCH + FIRST_BATCH) as u64);
    assert_eq!(bench.run(200, COMING), [(1, MIN_BATCH), (1, FIRST_BATCH)]);
    assert_eq!(bench.run(400, COMING), [(2, MIN_BATCH), (2, FIRST_BATCH)]);
}

#[test]
fn near_an_epochs_end_the_next_sets_leaders_are_on_the_schedule() {
    let mut committee = Committee::new(4, 8, Hash::EMPTY);
    let add = committee.change(Action::Add(candidate(4)));
    committee.extend(Hash::EMPTY, Vec::new(), vec![add]);
    let firsts = |committee: &Committee, voting_in| {
        let (head, me) = (committee.head().header(), node_key(4).mesh_key());
        let schedules = coming_turns(committee.genesis(), head, committee.set(), &me, voting_in);
        let first = |schedule: &Vec<Turn>| {
            let Round { epoch, view } = schedule.first()?.round;
            Some((epoch, view, schedule.iter().any(|turn| turn.leader.is_none())))
        };
        schedules.iter().filter_map(first).collect::<Vec<_>>()
    };
    assert_eq!(firsts(&committee, None), [(0, 2, false)]);
    assert_eq!(firsts(&committee, Some(Round { epoch: 0, view: 5 })), [(0, 5, false)]);
    (2..=5).for_each(|_| drop(committee.step()));
    assert_eq!(firsts(&committee, None), [(0, 6, false), (1, 1, true)]);
    assert_eq!(firsts(&committee, Some(Round { epoch: 1, view: 2 })), [(1, 2, true)]);
    (6..=7).for_each(|_| drop(committee.step()));
    assert_eq!(firsts(&committee, None), [(1, 1, true)]);
}

#[test]
fn a_node_is_cut_off_only_while_most_leaders_are_out_of_reach() {
    let is_cut_off = |is_reached: fn(u64) -> bool| {
        let mut bench = Bench::new(1);
        for _ in 0..20 {
            let schedules = [bench.turns.clone()];
            for Batch { turn, transfers, .. } in
                bench.router.poll(bench.now, &schedules, &bench.pool, 0)
            {
                let (status, taken) = (TurnStatus::Coming, transfers.len());
                let ack = Ack { status, taken, demand: ALL, pause: pause_for(1) };
                bench.router.on_ack(bench.now, &turn, is_reached(turn.round.view).then_some(ack));
            }
        }
        bench.router.is_cut_off()
    };
    assert!(is_cut_off(|_| false) && is_cut_off(|view| view % 4 == 0));
    assert!(
        !is_cut_off(|_| true) && !is_cut_off(|view| view % 3 != 0) && !is_cut_off(|view| view > 4)
    );
}

#[test]
fn each_peer_in_turn_is_handed_the_whole_outbox_once() {
    let Bench { pool, turns, mut now, .. } = Bench::new(300);
    let peers = Vec::from_iter(turns[..3].iter().filter_map(|turn| turn.leader.clone()));
    let mut detour = Detour::default();
    for peer in peers.iter().cycle().take(7) {
        let calls = Vec::from_iter(std::iter::from_fn(|| detour.next(now, &peers, &pool)));
        assert!(calls.iter().all(|(to, _)| to == peer));
        assert_eq!(calls.iter().map(|(_, transfers)| transfers.len()).sum::<usize>(), 300);
        now += crate::params::DETOUR_PASS;
    }
}

impl Bench {
    fn submit_from(&mut self, host: u8, batch: &[Identified]) {
        self.pool.submit(batch).unwrap();
        self.pool.note_client([10, 0, 0, host].into(), batch);
    }

    /// All that the next leader is sent, if its share is 100.
    fn sent_to_next(&mut self) -> Vec<Transfer> {
        let (mut sent, schedules) = (Vec::new(), [self.turns[..1].to_vec()]);
        for _ in 0..10 {
            self.now += RETRY;
            for batch in self.router.poll(self.now, &schedules, &self.pool, 0) {
                let (taken, demand) = (batch.transfers.len(), Demand { share: 100, lacking: 0 });
                let ack = Ack { status: TurnStatus::Coming, taken, demand, pause: Duration::ZERO };
                self.router.on_ack(self.now, &batch.turn, Some(ack));
                sent.extend(batch.transfers);
            }
        }
        sent
    }
}

/// Transfers of account 1 that lack their first nonce.
fn junk() -> Vec<Identified> {
    (1..10_000).map(|nonce| pay(1, 9, 1, nonce)).collect()
}

#[test]
fn a_sparse_clients_transfer_passes_junk_but_no_rival_and_a_busy_clients_waits() {
    let (mut bench, honest) = (Bench::new(0), pay(2, 9, 1, 0));
    let (earlier, later) = (pay(3, 9, 1, 0), pay(3, 9, 2, 0));
    bench.submit_from(1, &junk());
    bench.pool.on_final(1, &[]);
    bench.submit_from(1, &[earlier]);
    bench.submit_from(2, &[honest, later]);
    let mut expected = Vec::from_iter(junk()[..99].iter().map(|(_, transfer)| *transfer));
    expected.insert(1, honest.1);
    assert_eq!(bench.sent_to_next(), expected);
}

#[test]
fn many_sparse_clients_take_at_most_half_of_a_share() {
    let mut bench = Bench::new(2000);
    (0..=255).for_each(|host| bench.submit_from(host, &[pay(5000 + u64::from(host), 9, 2, 0)]));
    let amounts = bench.sent_to_next().into_iter().map(|transfer| transfer.amount);
    assert!(amounts.eq([1, 2].repeat(50)));
}

/// A known issue: until junk has been parked, the outbox is one queue for all clients that are not sparse.
#[test]
#[should_panic(expected = "junk stands ahead of an honest transfer")]
fn new_junk_does_not_hold_up_a_busy_client() {
    let (mut bench, honest) = (Bench::new(0), Vec::from_iter((2..22).map(|it| pay(it, 9, 1, 0))));
    bench.submit_from(1, &junk());
    bench.submit_from(2, &honest);
    assert!(bench.sent_to_next().contains(&honest[0].1), "junk stands ahead of an honest transfer");
}
