//! The real pool, router and schedule on every node of a modelled chain, in simulated time.
//!
//! Three sites are 50, 100 and 150 ms apart. A leader takes a slice every 100 ms from the arrival of its
//! parent, and proposes each second. The others hear of that 75 ms later, and have the block after 250.
//! Its view ends after 350 ms, and it is final after 550. Each transfer goes to a node drawn anew, so one
//! sender's nonces arrive at different nodes. `--nocapture` shows the figures.

mod surge;

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

use kestrel_ledger::{
    Block, Fees, MAX_TRANSFERS, MeshKey, Transfer, TransferId, execute,
    testing::{Committee, FREE, candidate},
};
use kestrel_net::Peer;
use kestrel_trie::Fragment;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::surge::{Payers, Surge, worst_fill};
use crate::{
    Config, Round,
    pool::{Identified, Picking, Pool, Spent, in_order},
    route::{Ack, Batch, Router, Turn, TurnStatus, coming_turns, pause_for},
    select::{Selection, account},
    testing::{address, pay, state},
};

const CLIENTS: usize = 8;
const PATIENCE_BLOCKS: u64 = 5;
const TICK_MS: u64 = 20;

#[derive(Clone, Copy, Debug)]
struct Case {
    validators: usize,
    /// The last validators are down, and swallow calls.
    down: usize,
    /// Followers take the clients' transfers if there are any, and otherwise the live validators.
    followers: usize,
    /// Every so many blocks, a leader takes transfers and then leaves them all out.
    censor_every: u64,
    /// So many more addresses tell every leader of the longest backlog, and send nothing.
    liars: u8,
    /// How long a leader takes over a call that has transfers.
    busy_ms: u64,
    /// The most transfers in a block.
    block_limit: usize,
    /// No block is made for so many seconds at the start.
    halt: u64,
    /// The busiest sender keeps to so many nodes.
    busiest_entries: usize,
    /// So many blocks at the start hold a tenth of the limit.
    small_blocks: u64,
    /// Whether blocks end by time, at 30 to 100% of the limit.
    is_uneven: bool,
    /// Whether clients keep to one node, and move to the next with what is not final after five blocks.
    resends: bool,
    senders: u64,
    /// The share of transfers whose sender is drawn uniformly.
    cold: f64,
    rate: u64,
    /// For so many seconds from the fifth on, the load is four times as high.
    burst: u64,
    /// A load that takes the place of `rate`. The run goes on until it is paid.
    surge: Option<Surge>,
    seconds: u64,
}

/// When each transfer was sent that is not final yet.
type Unpaid = foldhash::HashMap<TransferId, u64>;

struct Node {
    key: MeshKey,
    pool: Pool,
    router: Router,
    head: Block,
    schedules: Vec<Vec<Turn>>,
}

/// A client that sends ten times a second, as the lab's do.
#[derive(Default)]
struct Client {
    /// How often it has moved on to the next node.
    moves: usize,
    unsent: Vec<Identified>,
    /// What it has sent, with the final height at the time.
    accepted: VecDeque<(u64, Vec<Identified>)>,
}

impl Client {
    /// What is new, and what is overdue and still `pending`.
    fn next_batch(
        &mut self,
        height: u64,
        pending: impl Fn(&Identified) -> bool,
    ) -> Vec<Identified> {
        let mut batch = Vec::new();
        while let Some((_, old)) =
            self.accepted.pop_front_if(|(at, _)| *at + PATIENCE_BLOCKS <= height)
        {
            batch.extend(old.into_iter().filter(&pending));
        }
        self.moves += usize::from(!batch.is_empty());
        batch.append(&mut self.unsent);
        self.accepted.push_back((height, batch.clone()));
        batch
    }
}

enum Happening {
    /// The leader takes a slice, and proposes if its block is due.
    Slice(Box<(Picking, Selection, Vec<Transfer>)>),
    Heard(Round),
    Seen(u64, Round, Vec<Transfer>),
    Enter(Round),
    Final(Box<Block>, Vec<Identified>, Fragment),
    Call {
        from: usize,
        to: usize,
        batch: Batch,
    },
    Reply {
        to: usize,
        turn: Turn,
        began: Instant,
        ack: Option<Ack>,
    },
}

#[derive(Debug)]
#[expect(dead_code, reason = "some figures are only printed")]
struct Figures {
    p50_ms: u64,
    p99_ms: u64,
    worst_ms: u64,
    /// The most that a transfer waited beyond the median of those that were sent in the same second.
    overtaken_ms: u64,
    /// The median wait of the busiest sender, who sends a tenth of all.
    busiest_p50_ms: u64,
    copies: f64,
    /// See [`worst_fill`].
    worst_fill: usize,
    /// The transfers that were sent for one turn, at the 75th percentile.
    sent_for_a_turn: usize,
    calls_a_second: u64,
    busiest_leader_calls_a_second: u64,
}

fn one_way_ms(from: usize, to: usize) -> u64 {
    [25, 50, 75][(from + to) % 3]
}

fn run(case: Case) -> Figures {
    let Case { validators, down, followers, censor_every, block_limit, halt, .. } = case;
    let Case { busiest_entries, small_blocks, resends, senders, cold, rate, seconds, .. } = case;
    let mut accounts: Fragment = state((0..senders).map(|index| (index, 1 << 40, 0)));
    let mut chain = Committee::new(validators, 20, accounts.id().hash);
    let (genesis, set) = (chain.genesis().clone(), chain.set().clone());
    let members: Vec<_> = (0..validators + followers).map(|i| candidate(i).validator).collect();
    let index_of: HashMap<Peer, usize> =
        members.iter().map(|it| it.state_address.to_string().parse().unwrap()).zip(0..).collect();
    let capacity = case.surge.map_or(Config::default().capacity, |it| it.pool_blocks * block_limit);
    let node = |key| Node {
        key,
        pool: Pool::new(Config { capacity, remembered: 4 * rate as usize, ..Config::default() }),
        router: Router::default(),
        head: Block::clone(genesis.block()),
        schedules: Vec::new(),
    };
    let mut nodes: Vec<_> = members.iter().map(|member| node(member.mesh_key)).collect();
    let (live, mut round) = (validators - down, Round { epoch: 0, view: 1 });
    let entries = if followers > 0 { validators..validators + followers } else { 0..live };

    let mut agenda = BTreeMap::<u64, Vec<Happening>>::new();
    agenda.insert(0, vec![Happening::Enter(round)]);
    let (mut random, start) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
    let (mut nonces, mut sent, mut waits) =
        (vec![0; senders as usize], Unpaid::default(), Vec::new());
    let (mut dialled, mut calls, mut copies) = (HashSet::new(), HashMap::<_, u64>::new(), 0);

    let mut clients: [Client; CLIENTS] = Default::default();
    let mut parent = Vec::new();
    let mut offered = HashMap::<Round, usize>::new();
    let mut waits_by_second = HashMap::<u64, Vec<u64>>::new();
    let (busiest, mut busiest_waits) = (address(0), Vec::new());

    let (mut payers, mut blocks, mut final_state) = (Payers::default(), vec![], accounts.clone());

    for ms in 0..1000 * (seconds + 8 + 2 * halt) * if case.surge.is_some() { 3 } else { 1 } {
        if case.surge.is_some() && ms > 1000 * seconds && sent.is_empty() {
            break;
        }
        let now = start + Duration::from_millis(ms);
        let due = agenda.remove(&ms).unwrap_or_default();
        let mut after = |delay: u64, what| agenda.entry(ms + delay.max(1)).or_default().push(what);
        let mut replan = false;
        for happening in due {
            let leader = |round: Round| set.leader(round.epoch, round.view).mesh_key;
            let leader = |round| nodes.iter().position(|it| it.key == leader(round)).unwrap();
            let next_view = |round: Round| Round { view: round.view + 1, ..round };
            match happening {
                Happening::Enter(entered) => {
                    (round, replan) = (entered, true);
                    let picking = nodes[leader(round)]
                        .pool
                        .picking(Spent::by(&parent), chain.head().height());
                    let draft = (picking, Selection::default(), vec![]);
                    match leader(round) < live {
                        true => after(0, Happening::Slice(draft.into())),
                        false => after(100, Happening::Enter(next_view(round))),
                    }
                }
                Happening::Heard(proposed) => (round, replan) = (next_view(proposed), true),
                Happening::Seen(height, round, transfers) => {
                    for node in &mut nodes[..live] {
                        node.pool.on_proposed(height, round, Spent::by(&transfers));
                    }
                }
                Happening::Slice(mut draft) => {
                    let height = chain.head().height() + 1;
                    let limit = if height.is_multiple_of(censor_every) { 0 } else { block_limit };
                    let limit = if height <= small_blocks { limit / 10 } else { limit };
                    let tenths = if case.is_uneven { 3 + height as usize * 3 % 8 } else { 10 };
                    let limit = limit * tenths / 10;
                    let (leader, (picking, selection, chosen)) = (leader(round), &mut *draft);
                    let pool = &mut nodes[leader].pool;
                    let slice = in_order(pool.take(picking, (limit - chosen.len()).min(limit / 3)));
                    let selected = selection.select(
                        &slice.clone().into(),
                        |_| true,
                        &(&accounts).into(),
                        FREE,
                    );
                    pool.inbox.refuse(&picking.on_selected(&slice, &selected));
                    chosen.extend(selected);
                    let left = (1000 * (halt + height)).saturating_sub(ms);
                    if left > 0 {
                        after(left.min(100), Happening::Slice(draft));
                        continue;
                    }
                    pool.inbox.rewind();
                    let chosen = draft.2;
                    parent.clone_from(&chosen);
                    after(250, Happening::Seen(height, round, chosen.clone()));
                    accounts = execute(accounts, &chosen, FREE).unwrap().after().to_fragment();
                    let chosen = chosen.iter().map(|it| (it.id(), *it)).collect();
                    let mut header = chain.step().block.header().clone();
                    header.context.round = kestrel_ledger::engine::round(round.epoch, round.view);
                    let block = Block::seal(header, Vec::new()).into();
                    after(550, Happening::Final(block, chosen, accounts.clone()));
                    let ends = genesis.epochs().is_last(height);
                    after(75, Happening::Heard(round));
                    let first = Round { epoch: round.epoch + 1, view: 1 };
                    let (delay, next) = if ends { (560, first) } else { (350, next_view(round)) };
                    after(delay, Happening::Enter(next));
                }
                Happening::Final(block, transfers, state) => {
                    for (id, transfer) in &transfers {
                        let wait = ms - sent.remove(id).unwrap_or(ms);
                        waits.push(wait);
                        waits_by_second.entry((ms - wait) / 1000).or_default().push(wait);
                        busiest_waits.extend((transfer.from == busiest).then_some(wait));
                    }
                    for node in &mut nodes {
                        node.pool.on_final(block.height(), Round::of(block.header()), &transfers);
                        node.head = Block::clone(&block);
                        for sender in node.pool.outbox.due_for_recheck(usize::MAX, Fees::ZERO).0 {
                            let account = account(&state, &sender).unwrap();
                            node.pool
                                .recheck(&sender, account, block.height(), Fees::ZERO, |_| None);
                        }
                    }
                    blocks.push((transfers.len(), sent.len()));
                    (replan, final_state) = (true, state);
                }
                Happening::Call {
                    from,
                    to,
                    batch: Batch { turn, began, transfers, backlog, .. },
                } => {
                    *calls.entry((to, ms / 1000)).or_default() += 1;
                    let (pool, origin) = (&mut nodes[to].pool, (from as u32).to_be_bytes().into());
                    let batch: Vec<_> = transfers.iter().map(|it| (it.id(), *it)).collect();
                    pool.inbox.limit = block_limit;
                    if from < validators {
                        pool.inbox.announce(Some(origin), backlog, pool.history.clock);
                    }
                    for liar in (0..case.liars).map(|liar| [10, 0, 0, liar].into()) {
                        pool.inbox.announce(Some(liar), u32::MAX as usize, pool.history.clock);
                    }
                    *offered.entry(turn.round).or_default() += batch.len();
                    let (status, taken) = match round > turn.round {
                        true => (TurnStatus::Over, 0),
                        false => (
                            TurnStatus::Coming,
                            pool.add_relayed(origin, (turn.round, backlog), &batch),
                        ),
                    };
                    let (credit, pause) =
                        (pool.credit(origin, backlog), pause_for(pool.inbox.origins()));
                    let ack = Some(Ack { status, taken, credit, pause });
                    let delay =
                        one_way_ms(from, to) + if batch.is_empty() { 0 } else { case.busy_ms };
                    after(delay, Happening::Reply { to: from, turn, began, ack });
                }
                Happening::Reply { to, turn, began, ack } => {
                    nodes[to].router.on_ack(now, &turn, began, ack);
                }
            }
        }
        payers.sign(ms, &case, &mut random, &mut sent);
        payers.send(ms, &case, &mut random, &sent, (&mut nodes[entries.clone()], &final_state));
        let arrivals = if ms < 1000 * seconds && case.surge.is_none() {
            rate * (ms + 1) / 1000 - rate * ms / 1000
        } else {
            0
        };
        for _ in 0..arrivals * if (5000..5000 + 1000 * case.burst).contains(&ms) { 4 } else { 1 } {
            // Uniform in the logarithm, which is Zipf's law: the first sender sends a tenth of all.
            let sender = (senders as f64).powf(random.random()) as u64 - 1;
            let is_cold = cold > 0.0 && random.random_bool(cold);
            let sender = if is_cold { random.random_range(0..senders) } else { sender };
            let transfer = pay(sender, random.random_range(0..senders), 1, nonces[sender as usize]);
            nonces[sender as usize] += 1;
            let drawn = random.random_range(0..entries.len());
            let entry = entries.start + if sender == 0 { drawn % busiest_entries } else { drawn };
            match resends {
                true => clients[sender as usize % CLIENTS].unsent.push(transfer),
                false => nodes[entry].pool.submit(&[transfer]).unwrap(),
            }
            sent.insert(transfer.0, ms);
        }
        for (index, client) in clients.iter_mut().enumerate().filter(|_| ms.is_multiple_of(100)) {
            let batch = client.next_batch(nodes[0].head.height(), |(id, _)| sent.contains_key(id));
            let (first, moves) = (index * entries.len() / CLIENTS, client.moves);
            nodes[entries.start + (first + moves) % entries.len()].pool.submit(&batch).unwrap();
        }
        for from in entries.clone() {
            let node = &mut nodes[from];
            if replan {
                let voting_in = (from < validators).then_some(round);
                node.schedules =
                    coming_turns(&genesis, node.head.header(), &set, &node.key, voting_in);
            }
            if !(ms + from as u64).is_multiple_of(TICK_MS) || node.pool.counts().outbox == 0 {
                continue;
            }
            for batch in
                node.router.poll(now, &node.schedules, from < validators, &mut node.pool, 0)
            {
                let turn = batch.turn.clone();
                let to = index_of[turn.leader.as_ref().unwrap()];
                let trips = if dialled.insert((from, to)) { 3 } else { 1 };
                copies += batch.transfers.len();
                match to < live {
                    true => {
                        after(trips * one_way_ms(from, to), Happening::Call { from, to, batch })
                    }
                    false => {
                        after(3000, Happening::Reply { to: from, turn, began: now, ack: None })
                    }
                }
            }
        }
    }

    let worst_fill = worst_fill(&blocks, block_limit);
    assert!(sent.is_empty(), "{} never became final in {case:?}, at {worst_fill}%", sent.len());
    assert!(nodes.iter().all(|node| node.pool.counts().outbox == 0));
    let mut offered = Vec::from_iter(offered.into_values());
    offered.sort_unstable();
    waits.sort_unstable();
    busiest_waits.sort_unstable();
    let overtaken = |mut waits: Vec<u64>| {
        waits.sort_unstable();
        waits[waits.len() - 1] - waits[waits.len() / 2]
    };
    let figures = Figures {
        p50_ms: waits[waits.len() / 2],
        p99_ms: waits[waits.len() * 99 / 100],
        worst_ms: waits[waits.len() - 1],
        overtaken_ms: waits_by_second.into_values().map(overtaken).max().unwrap_or(0),
        busiest_p50_ms: busiest_waits[busiest_waits.len() / 2],
        worst_fill,
        copies: (100 * copies / waits.len()) as f64 / 100.0,
        sent_for_a_turn: offered[offered.len() * 3 / 4],
        calls_a_second: calls.values().sum::<u64>() / seconds,
        busiest_leader_calls_a_second: calls.into_values().max().unwrap_or(0),
    };
    println!("{case:?}\n  {figures:?}");
    figures
}

fn plain(validators: usize, rate: u64, seconds: u64) -> Case {
    let (censor_every, block_limit) = (u64::MAX, MAX_TRANSFERS);
    Case {
        validators,
        down: 0,
        followers: 0,
        censor_every,
        liars: 0,
        busy_ms: 0,
        block_limit,
        halt: 0,
        busiest_entries: usize::MAX,
        small_blocks: 0,
        is_uneven: false,
        resends: false,
        senders: 2000,
        cold: 0.0,
        rate,
        burst: 0,
        surge: None,
        seconds,
    }
}

fn check_cases(validators: usize, rate: u64, seconds: u64) {
    let plain = plain(validators, rate, seconds);
    let down = (validators - 1) / 3;
    for case in [plain, Case { down, ..plain }, Case { down, followers: 4, ..plain }] {
        let figures = run(case);
        assert!(figures.p99_ms <= 2500 && figures.copies < 3.0, "{case:?}: {figures:?}");
    }
    assert!(run(Case { censor_every: 3, ..plain }).worst_ms <= 3500);
}

#[test]
fn every_transfer_is_soon_final_among_seven() {
    check_cases(7, 600, 45);
}

#[test]
fn every_transfer_is_soon_final_among_a_hundred() {
    check_cases(100, 300, 25);
}

#[test]
fn behind_a_backlog_a_busy_sender_on_one_node_waits_about_as_long_as_the_rest() {
    let figures =
        run(Case { block_limit: 400, halt: 10, busiest_entries: 1, ..plain(50, 300, 40) });
    assert!(figures.busiest_p50_ms < figures.p50_ms * 3 / 2, "{figures:?}");
    assert!(figures.worst_ms < 20_000, "{figures:?}");
}

#[test]
fn behind_a_backlog_no_transfer_loses_its_place_for_a_nonce_that_waits_at_another_node() {
    let case = Case { block_limit: 1500, halt: 25, ..plain(50, 1000, 60) };
    // The first transfer of all waits for 26.5 s.
    assert!(run(case).worst_ms < 30_000);
}

/// A known issue: see "Fairness" in `journal/consensus/feeding-the-next-leader.md`.
#[test]
#[should_panic(expected = "a payment is overtaken")]
fn behind_a_backlog_no_payment_waits_6_s_longer_than_those_sent_with_it() {
    let case =
        Case { block_limit: 600, is_uneven: true, halt: 40, resends: true, ..plain(7, 300, 70) };
    let figures = run(Case { cold: 0.3, senders: 20_000, ..case });
    assert!(figures.overtaken_ms <= 6000, "a payment is overtaken: {figures:?}");
}

fn worst_ms_beside(liars: u8) -> u64 {
    let case = Case { block_limit: 1000, busiest_entries: 1, senders: 30, ..plain(50, 700, 15) };
    run(Case { liars, ..case }).worst_ms
}

#[test]
fn backlogs_that_are_claimed_and_never_sent_do_not_hold_back_a_busy_node() {
    for (liars, worst_ms) in [(1, 2500), (16, 3000)] {
        assert!(worst_ms_beside(liars) < worst_ms);
    }
}

/// A known issue: a true backlog must first earn its credit.
#[test]
#[should_panic(expected = "liars lengthen the wait")]
fn backlogs_that_are_claimed_and_never_sent_make_no_payment_miss_a_block() {
    assert!(worst_ms_beside(16) < worst_ms_beside(0) + 500, "liars lengthen the wait");
}

#[test]
#[ignore = "takes minutes"]
fn every_transfer_is_soon_final_at_full_size() {
    check_cases(7, 3000, 120);
    check_cases(300, 3000, 120);
}

#[test]
fn behind_a_backlog_hundreds_of_nodes_do_not_each_send_a_leader_all_that_they_have() {
    let figures = run(Case { block_limit: 4000, halt: 15, ..plain(300, 6000, 16) });
    // The backlog reaches 96,000, and a leader has room for two blocks of 4,000.
    assert!(figures.sent_for_a_turn < 12_000, "{figures:?}");
}

/// A backlog builds up for 25 blocks, while clients send it to more and more nodes.
fn resent_backlog(validators: usize, rate: u64, block_limit: usize) -> Figures {
    let (senders, plain) = (60 * rate, plain(validators, rate, 40));
    run(Case { block_limit, small_blocks: 25, resends: true, senders, cold: 0.8, ..plain })
}

#[test]
fn a_backlog_that_clients_resend_does_not_flood_a_leader() {
    let figures = resent_backlog(100, 800, 2000);
    // Senders that go by `lacking` alone, and send a new backlog unannounced, make 19 copies.
    assert!(figures.copies < 15.0, "{figures:?}");
}

#[test]
#[ignore = "takes minutes"]
fn a_backlog_that_clients_resend_at_full_size() {
    assert!(resent_backlog(300, 5000, 12_000).copies < 16.0);
}

/// A third of 300 validators are absent, and for three seconds the load is four times as high.
fn burst(rate: u64, resends: bool) -> Figures {
    let (block_limit, senders, plain) = (rate as usize * 8 / 5, 20 * rate, plain(300, rate, 28));
    run(Case { down: 99, burst: 3, block_limit, resends, senders, cold: 0.8, ..plain })
}

#[test]
fn a_burst_is_forwarded_three_times_at_most() {
    assert!(burst(500, true).copies <= 3.0);
}

#[test]
#[ignore = "takes a minute"]
fn a_burst_at_full_size() {
    assert!(burst(3000, true).copies <= 3.0 && burst(3000, false).copies <= 3.0);
}

#[test]
fn a_deep_backlog_is_forwarded_about_twice_although_blocks_end_by_time() {
    let (case, cold) = (plain(31, 1000, 20), 0.8);
    let case = Case { block_limit: 2100, is_uneven: true, halt: 10, senders: 20_000, cold, ..case };
    // A leader is sent more than the limit, and uses two thirds of that on average.
    assert!(run(case).copies < 2.1);
}

#[test]
fn busy_leaders_are_not_sent_more_copies() {
    assert!(run(Case { busy_ms: 350, ..plain(7, 300, 15) }).copies < 1.5);
}
