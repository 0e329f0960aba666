//! One node beside a chain, under seeded random sends, resends, blocks, jumps and rechecks.
//!
//! Two promises are checked. A transfer passes an earlier rival only if, while the node held both, there
//! was a time when the sender could pay for it and not for that rival. And once all is quiet, the node
//! holds nothing that applies and forwards nothing that does not.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const FEES: Fees = Fees { transfer: 1, account: 10 };
const SENDERS: [u64; 2] = [1, 2];
/// It pays the senders and makes accounts, through other nodes.
const BANK: u64 = 3;

type State = BTreeMap<Address, Account>;

struct Model {
    pool: Pool,
    random: ChaCha8Rng,
    /// The state at each height.
    states: Vec<State>,
    /// What the node holds of its clients' transfers, in the order of arrival.
    held: Vec<Identified>,
    /// Pairs of rivals, of which the second has earned the right to pass the first.
    may_pass: BTreeSet<(TransferId, TransferId)>,
}

fn cost(state: &State, transfer: &Transfer) -> Option<u64> {
    let cost = FEES.cost(transfer.amount, !state.contains_key(&transfer.to))?;
    (cost <= state[&transfer.from].balance).then_some(cost)
}

fn applies(state: &State, transfer: &Transfer) -> bool {
    state[&transfer.from].nonce == transfer.nonce && cost(state, transfer).is_some()
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let account = |index, balance| (address(index), Account { balance, nonce: 0 });
        let senders = SENDERS.map(|index| account(index, random.random_range(0..40)));
        let state = senders.into_iter().chain([account(BANK, 1 << 40)]).collect();
        let config = Config { capacity: 200, per_sender: 30, parked_blocks: 600, remembered: 4000 };
        let (held, may_pass) = Default::default();
        Self { pool: Pool::new(config), random, states: vec![state], held, may_pass }
    }

    fn state(&self) -> &State {
        self.states.last().unwrap()
    }

    fn invent(&mut self, from: u64, ahead: u64) -> Identified {
        let to = *[BANK, 1, 10, 11, 12, 13, 14].choose(&mut self.random).unwrap();
        let nonce = self.state()[&address(from)].nonce + ahead;
        pay(from, to, self.random.random_range(1..60), nonce)
    }

    /// As a client does. The node reads the sender's account only for some transfers.
    fn send(&mut self, sent: Identified) {
        let (from, height) = (sent.1.from, self.pool.history.height);
        let known = self.random.random_bool(0.5).then(|| (from, self.state()[&from]));
        let known = known.into_iter().collect();
        let read = self.pool.learn(Accounts { height, known, fees: FEES, ..Accounts::default() });
        if self.pool.add_own(0, &[sent], &read).is_ok() && !self.held.contains(&sent) {
            self.held.push(sent);
        }
        self.observe();
    }

    fn observe(&mut self) {
        self.held.retain(|(id, _)| self.pool.outbox.holds(id));
        let state = self.states.last().unwrap();
        let (funded, unfunded): (Vec<&Identified>, Vec<_>) =
            self.held.iter().partition(|(_, it)| cost(state, it).is_some());
        for (earlier, _) in unfunded {
            self.may_pass.extend(funded.iter().map(|(later, _)| (*earlier, *later)));
        }
    }

    /// Makes a block of those that apply. The node is not told of it yet.
    fn execute(&mut self, candidates: Vec<Transfer>) -> Vec<Identified> {
        let (mut state, mut block) = (self.state().clone(), Vec::new());
        for transfer in candidates {
            if applies(&state, &transfer) {
                let cost = cost(&state, &transfer).unwrap();
                let sender = state.get_mut(&transfer.from).unwrap();
                *sender = Account { balance: sender.balance - cost, nonce: sender.nonce + 1 };
                state.entry(transfer.to).or_default().balance += transfer.amount;
                block.push((transfer.id(), transfer));
            }
        }
        self.states.push(state);
        block
    }

    fn finalize(&mut self, block: &[Identified]) {
        self.pool.on_final(self.states.len() as u64 - 1, Round::default(), block);
        self.observe();
    }

    /// A block of what the node forwards, or one that it builds itself.
    fn serve(&mut self) {
        let candidates = match self.random.random_bool(0.5) {
            true => self.pool.forwarded(usize::MAX),
            false => self.pool.first(self.random.random_range(1..30)),
        };
        let block = self.execute(candidates);
        for (id, transfer) in &block {
            let Some(at) = self.held.iter().position(|(held, _)| held == id) else { continue };
            for (earlier, rival) in &self.held[..at] {
                let is_rival = (rival.from, rival.nonce) == (transfer.from, transfer.nonce);
                assert!(
                    !is_rival || self.may_pass.contains(&(*earlier, *id)),
                    "{transfer:?} has passed {rival:?}"
                );
            }
        }
        self.finalize(&block);
    }

    /// As the driver does, by a state that is so many blocks old.
    fn recheck(&mut self, age: u64) {
        let height = self.pool.history.height.saturating_sub(age);
        let state = &self.states[usize::try_from(height).unwrap()];
        let (mut senders, read) = self.pool.outbox.due_for_recheck(usize::MAX, FEES);
        senders.sort();
        for sender in senders {
            let exists = |to: &Address| read.contains(to).then(|| state.contains_key(to));
            self.pool.recheck(&sender, state[&sender], height, FEES, exists);
        }
        self.observe();
    }

    fn step(&mut self) {
        let from = *SENDERS.choose(&mut self.random).unwrap();
        let ahead = *[0, 0, 0, 1, 1, 2, 40].choose(&mut self.random).unwrap();
        match self.random.random_range(0..20) {
            0..4 => {
                for _ in 0..*[1, 1, 2, 12].choose(&mut self.random).unwrap() {
                    let new = self.invent(from, ahead);
                    self.send(new);
                }
            }
            4..7 => {
                if let Some(old) = self.held.choose(&mut self.random).copied() {
                    self.send(old);
                }
            }
            7..10 => self.serve(),
            10..13 => {
                self.pool.forwarded(usize::MAX);
                for _ in 0..STUCK_BLOCKS {
                    let empty = self.execute(Vec::new());
                    self.finalize(&empty);
                }
                let age = self.random.random_range(0..=TOUCHED_BLOCKS as u64);
                self.recheck(age);
            }
            13 => self.recheck(0),
            // A peer relays a rival, which nobody sends again.
            14 => {
                let nonce = self.state()[&address(from)].nonce + ahead;
                self.pool.relay(peer(1), &[pay(from, 99, 1, nonce)]);
            }
            // Through other nodes, in a block that this one may skip.
            what => {
                let (mut elsewhere, next) = (Vec::new(), self.state()[&address(from)].nonce);
                let to = if what < 18 { from } else { self.random.random_range(10..15) };
                let amount = if ahead == 40 { 100 } else { self.random.random_range(1..30) };
                elsewhere.push(pay(BANK, to, amount, self.state()[&address(BANK)].nonce).1);
                if what == 17 {
                    elsewhere.extend((0..ahead).map(|it| pay(from, BANK, 1, next + it).1));
                }
                let mut block = self.execute(elsewhere);
                if self.random.random_bool(0.2) {
                    block = self.execute(Vec::new());
                }
                self.finalize(&block);
            }
        }
    }

    fn settle(&mut self) {
        for _ in 0..400 {
            self.serve();
            self.recheck(0);
            if self.pool.counts().outbox + self.pool.counts().relayed == 0 {
                break;
            }
        }
        let valid = self.held.iter().find(|(_, it)| applies(self.state(), it));
        assert!(valid.is_none(), "{valid:?} applies, and is left behind");
        assert_eq!(self.pool.counts().outbox, 0, "junk is still forwarded");
    }
}

#[test]
fn rivals_keep_their_order_and_nothing_that_applies_stays_parked() {
    let fails = |seed: &u64| {
        let run = || {
            let mut model = Model::new(*seed);
            for _ in 0..3 {
                (0..20).for_each(|_| model.step());
                model.settle();
            }
        };
        std::panic::catch_unwind(run).is_err()
    };
    assert_eq!(Vec::from_iter((0..1000).filter(fails)), [0; 0], "these seeds fail");
}
