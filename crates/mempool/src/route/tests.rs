use std::{collections::HashSet, net::SocketAddr};

use kestrel_ledger::{
    Action, Address,
    testing::{Committee, candidate, node_key},
};
use kestrel_trie::Hash;

use super::*;
use crate::{
    Config,
    pool::{Identified, Spent},
    select::Accounts,
    testing::pay,
};

/// A router with a pool, and ten turns ahead of it.
struct Bench {
    router: Router,
    pool: Pool,
    turns: Vec<Turn>,
    now: Instant,
    credit: Credit,
    used: HashMap<u64, usize>,
    calls: HashMap<u64, usize>,
    senders: HashMap<u64, HashSet<Address>>,
    sees_proposals: bool,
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
        Self {
            router: Router::default(),
            pool,
            turns,
            now: Instant::now(),
            credit: ALL,
            used: HashMap::new(),
            calls: HashMap::new(),
            senders: HashMap::new(),
            sees_proposals: true,
        }
    }

    /// Runs for a while, and returns (view, transfers) of each call that carried any.
    /// A leader without a status never answers.
    fn run(&mut self, ms: u64, status: impl Fn(u64) -> Option<TurnStatus>) -> Vec<(u64, usize)> {
        let mut sent = Vec::new();
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            let schedules = [self.turns.clone()];
            for Batch { turn, transfers, .. } in
                self.router.poll(self.now, &schedules, self.sees_proposals, &mut self.pool, 0)
            {
                let (view, taken) = (turn.round.view, transfers.len());
                *self.calls.entry(view).or_default() += 1;
                sent.extend((taken > 0).then_some((view, taken)));
                self.senders.entry(view).or_default().extend(transfers.iter().map(|it| it.from));
                if let Some(status) = status(view) {
                    let used = self.used.entry(view).or_default();
                    *used += taken;
                    let credit = Credit { used: *used, ..self.credit };
                    let ack = Ack { status, taken, credit, pause: pause_for(1) };
                    self.router.on_ack(self.now, &turn, self.now, Some(ack));
                }
            }
        }
        sent
    }
}

const ALL: Credit = Credit { share: 1 << 30, used: 0 };
const COMING: fn(u64) -> Option<TurnStatus> = |_| Some(TurnStatus::Coming);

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
fn leaders_that_grow_slow_bring_no_further_ones_a_load() {
    let mut bench = Bench::in_step();
    assert_eq!(bench.run(2500, |_| None), [(3, 5), (4, 5)]);
}

#[test]
fn new_transfers_do_not_wait_for_an_answer_but_stay_within_the_credit() {
    let mut bench = Bench::new(1);
    bench.turns.truncate(1);
    bench.credit.share = 4;
    assert_eq!(bench.run(100, COMING), [(1, 1)]);
    let sent = [1, 2, 3, 4].map(|from| {
        bench.pool.submit(&[pay(from, 0, 1, 0)]).unwrap();
        bench.run(60, |_| None).len()
    });
    assert_eq!(sent, [1, 1, 1, 0]);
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
    let batch =
        bench.router.poll(bench.now, &[bench.turns.clone()], true, &mut bench.pool, 0).remove(0);
    let ack = Ack { status: TurnStatus::Coming, taken: 2, credit: ALL, pause: Duration::ZERO };
    bench.router.on_ack(bench.now, &batch.turn, batch.began, Some(ack));
    assert_eq!(bench.run(1000, COMING), [(1, 3)]);
}

#[test]
fn a_leader_hears_of_a_sudden_backlog_before_it_is_sent_much_of_it() {
    let mut bench = Bench::new(1);
    bench.turns.truncate(1);
    assert_eq!(bench.run(1000, COMING), [(1, 1)]);
    bench.pool.submit(&Vec::from_iter((1..3000).map(|from| pay(from, 0, 1, 0)))).unwrap();
    bench.credit.share = 101;
    assert_eq!(bench.run(1000, COMING), [(1, MIN_BATCH), (1, 100 - MIN_BATCH)]);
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
                bench.router.poll(bench.now, &schedules, true, &mut bench.pool, 0)
            {
                let (status, taken) = (TurnStatus::Coming, transfers.len());
                let ack = Ack { status, taken, credit: ALL, pause: pause_for(1) };
                bench.router.on_ack(
                    bench.now,
                    &turn,
                    bench.now,
                    is_reached(turn.round.view).then_some(ack),
                );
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
    let Bench { mut pool, turns, mut now, .. } = Bench::new(300);
    let peers = Vec::from_iter(turns[..3].iter().filter_map(|turn| turn.leader.clone()));
    let mut detour = Detour::default();
    for peer in peers.iter().cycle().take(7) {
        let calls = Vec::from_iter(std::iter::from_fn(|| detour.next(now, &peers, &mut pool)));
        assert!(calls.iter().all(|(to, _)| to == peer));
        assert_eq!(calls.iter().map(|(_, transfers)| transfers.len()).sum::<usize>(), 300);
        now += crate::params::DETOUR_PASS;
    }
}

impl Bench {
    /// The first turn ends, and its block has the transfers of these senders. It is seen 200 ms later.
    fn propose(&mut self, senders: std::ops::Range<u64>) -> Vec<(u64, usize)> {
        let (round, block) = (self.turns.remove(0).round, senders.map(|it| pay(it, 0, 1, 0).1));
        let sent = self.run(200, COMING);
        self.pool.on_proposed(round.view, round, Spent::by(&Vec::from_iter(block)));
        sent
    }

    /// One whose first turn is that of view 3, on a chain that keeps time.
    fn in_step() -> Self {
        let mut bench = Self::new(0);
        for _ in 0..2 {
            bench.run(800, COMING);
            bench.propose(0..0);
        }
        bench.pool.submit(&Vec::from_iter((0..5).map(|from| pay(from, 0, 1, 0)))).unwrap();
        bench
    }
}

#[test]
fn while_the_chain_keeps_time_one_leader_gets_each_transfer_and_the_next_what_it_left() {
    let mut bench = Bench::in_step();
    assert_eq!(bench.run(800, COMING), [(3, 5)]);
    assert_eq!(bench.propose(0..3), []);
    assert_eq!(bench.run(800, COMING), [(4, 2)]);
}

#[test]
fn the_second_leader_is_fed_if_the_first_is_late_or_full_or_its_block_will_not_be_seen() {
    let mut late = Bench::in_step();
    assert_eq!(late.run(1200, COMING), [(3, 5), (4, 5)]);
    let mut follower = Bench { sees_proposals: false, ..Bench::in_step() };
    assert_eq!(follower.run(800, COMING), [(3, 5), (4, 5)]);
    let mut full = Bench { credit: Credit { share: 100, used: 0 }, ..Bench::in_step() };
    full.pool.submit(&Vec::from_iter((5..1000).map(|from| pay(from, 0, 1, 0)))).unwrap();
    full.run(800, COMING);
    assert_eq!([3, 4, 5].map(|view| full.used[&view]), [100, 100, 0]);
}

#[test]
fn behind_a_backlog_two_leaders_in_a_row_are_sent_no_transfers_of_one_sender() {
    let mut bench = Bench { credit: Credit { share: 100, used: 0 }, ..Bench::in_step() };
    let backlog = (0..2000).map(|at| pay(5 + at % 40, 0, 1, at / 40));
    bench.pool.submit(&Vec::from_iter(backlog)).unwrap();
    for _ in 0..4 {
        bench.run(800, COMING);
        bench.propose(0..0);
    }
    for view in 4..7 {
        assert_eq!((bench.used[&view], bench.used[&(view + 1)]), (100, 100));
        assert!(bench.senders[&view].is_disjoint(&bench.senders[&(view + 1)]));
    }
}

#[test]
fn a_leader_that_has_room_gets_the_other_half_once_it_is_the_first() {
    let mut bench = Bench { credit: Credit { share: 100, used: 0 }, ..Bench::in_step() };
    bench.pool.submit(&Vec::from_iter((5..120).map(|from| pay(from, 0, 1, 0)))).unwrap();
    bench.run(800, COMING);
    assert_eq!(bench.used[&4], 60);
    bench.propose(0..50);
    bench.run(800, COMING);
    assert_eq!(bench.used[&4], 60 + 35);
}

#[test]
fn a_block_that_does_not_become_final_keeps_no_transfer_from_the_next_leader() {
    let mut bench = Bench::in_step();
    bench.run(800, COMING);
    bench.propose(0..5);
    assert_eq!(bench.run(1200, COMING), []);
    assert_eq!(bench.run(200, COMING), [(4, 5)]);
}

#[test]
fn a_leader_is_sent_its_share_of_a_backlog_and_more_only_as_it_uses_that_up() {
    let mut bench = Bench { credit: Credit { share: 5000, used: 0 }, ..Bench::new(6000) };
    bench.turns.truncate(1);
    assert_eq!(bench.run(1000, COMING), [(1, MIN_BATCH), (1, FIRST_BATCH), (1, 840)]);
    bench.used.insert(1, 4800);
    assert_eq!(bench.run(1000, COMING), [(1, 200)]);
}

#[test]
fn a_backlog_goes_in_bounded_batches() {
    let mut bench = Bench::new(60_000);
    bench.turns.truncate(1);
    let sent = bench.run(1000, COMING);
    assert!(sent.iter().all(|(_, count)| *count <= MAX_BATCH));
    assert_eq!(sent.iter().map(|(_, count)| count).sum::<usize>(), 60_000);
}

#[test]
fn new_junk_does_not_hold_up_a_busy_client() {
    let (mut bench, honest) = (Bench::new(0), Vec::from_iter((2..22).map(|it| pay(it, 9, 1, 0))));
    let junk = Vec::from_iter((1..10_000).map(|nonce| pay(1, 9, 1, nonce)));
    bench.pool.add_own(1, &junk, &Accounts::default()).unwrap();
    bench.pool.add_own(2, &honest, &Accounts::default()).unwrap();
    let sent = bench.router.poll(bench.now, &[bench.turns], true, &mut bench.pool, 0).remove(0);
    assert!(
        sent.transfers.len() <= 100 && honest.iter().all(|(_, it)| sent.transfers.contains(it))
    );
}

#[test]
fn the_transfers_of_a_block_that_is_voted_down_go_to_the_next_leader_at_once() {
    let mut bench = Bench::in_step();
    bench.run(800, COMING);
    bench.propose(0..5);
    assert_eq!(bench.run(50, COMING), []);
    bench.pool.history.on_nullify(Round { epoch: 0, view: 3 });
    assert_eq!(bench.run(50, COMING), [(4, 5)]);
}

/// The credit never runs out, as when a leader cannot check signatures as fast as they come.
#[test]
fn behind_a_large_backlog_the_second_leader_is_sent_what_the_first_takes_last() {
    for is_first_own in [false, true] {
        let mut bench = Bench::in_step();
        bench.turns[0].leader.take_if(|_| is_first_own);
        bench.pool.submit(&Vec::from_iter((5..60_000).map(|from| pay(from, 0, 1, 0)))).unwrap();
        bench.run(40, COMING);
        let mut picking = bench.pool.picking(Spent::default(), 2);
        let own =
            HashSet::from_iter(bench.pool.take(&mut picking, 20_000).iter().map(|it| it.from));
        let first = if is_first_own { own } else { bench.senders[&3].clone() };
        let second = &bench.senders[&4];
        assert!(first.len().min(second.len()) > 4000 && first.is_disjoint(second));

        bench.run(700, COMING);
        let own = 20_000 + bench.pool.take(&mut picking, 60_000).len();
        assert_eq!(if is_first_own { own } else { bench.used[&3] }, 60_000);
    }
}

#[test]
fn a_client_that_keeps_up_waits_for_no_half_of_anothers_backlog() {
    let mut bench = Bench::in_step();
    let [many, few] =
        [5..60_000, 60_000..60_020].map(|it| Vec::from_iter(it.map(|from| pay(from, 0, 1, 0))));
    bench.pool.add_own(1, &many, &Accounts::default()).unwrap();
    bench.pool.add_own(2, &few, &Accounts::default()).unwrap();
    bench.run(30, COMING);
    assert!(
        bench.used[&3] < 20_000 && few.iter().all(|(_, it)| bench.senders[&3].contains(&it.from))
    );
}

#[test]
fn a_half_that_is_ahead_is_not_taken_first() {
    let mut bench = Bench::in_step();
    let senders = |it: &Identified| it.1.from.0.iter().map(|it| u64::from(*it)).sum::<u64>() % 2;
    let mut backlog = Vec::from_iter((5..140_000).map(|from| pay(from, 0, 1, 0)));
    backlog.sort_by_key(|it| 1 - senders(it));
    bench.pool.submit(&backlog).unwrap();
    let mut picking = bench.pool.picking(Spent::default(), 2);
    let taken = bench.pool.take(&mut picking, 1000);
    assert!(backlog[..900].iter().all(|(_, oldest)| taken.contains(oldest)));
}

/// The first leader's half has the front of the outbox, so the second is sent nothing for now.
#[test]
fn a_second_leader_that_is_sent_nothing_is_not_called_again_at_once() {
    for half in [0, 1] {
        let mut bench = Bench::in_step();
        bench.credit.share = 5000;
        bench.router.deliveries.clear();
        let of = |it: &Identified| it.1.from.0.iter().map(|it| u64::from(*it)).sum::<u64>() % 2;
        let mut backlog = Vec::from_iter((5..40_000).map(|from| pay(from, 0, 1, 0)));
        backlog.sort_by_key(|it| of(it) ^ half);
        bench.pool.submit(&backlog).unwrap();
        bench.run(900, COMING);
        assert!(bench.calls[&4] <= 10, "{half}: {:?}", bench.calls);
    }
}
