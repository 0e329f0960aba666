//! Who may be served now. Told the time; does no I/O.
//!
//! Bytes and CPU time are spent from one budget. What a purpose spends also counts against every
//! less urgent one, so the fill gets what queries leave, and queries what witnesses leave. Anyone is
//! served while the budget is far from spent. Near its end only callers that have had no more than
//! their share are, so a greedy one cannot shut the others out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::debt::Debt;
use crate::wire::Purpose;

/// How many seconds of the budget may be spent at once: all of a block's witnesses come together,
/// and the fill can always wait.
const BURST: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(1), Duration::from_millis(600)];
/// The least share of each budget that is left while this node's own votes are late. Witnesses keep
/// most of theirs, since other validators' votes wait for them.
const LEAST_SHARE: [f64; 3] = [0.5, 0.125, 0.0625];
/// A long rush of witnesses must not leave queries and the fill in debt for long after.
const MOST_PASSED_ON: Duration = Duration::from_secs(2);
const REGAINED_A_SECOND: f64 = 0.1;
/// Requests being served or parked, for each purpose.
const MAX_OPEN: usize = 512;
const MAX_OPEN_A_CALLER: usize = 32;
/// The same once half of the places are taken, or sixteen callers could hold them all.
const MAX_OPEN_IN_A_CROWD: usize = 2;
const MAX_CALLERS: usize = 2048;
/// How long it takes for what a caller has had to fade to a third.
const MEMORY_SECONDS: f64 = 1.0;

/// What serving a request takes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cost {
    pub bytes: usize,
    pub cpu: Duration,
}

/// An admitted request, to be handed back to [`Budget::settle`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    caller: u64,
    purpose: Purpose,
    /// Its estimated cost, charged in advance so that a burst cannot slip in before the first bill.
    deposit: Duration,
}

#[derive(Default)]
struct Account {
    debt: Debt,
    open: usize,
    callers: BTreeMap<u64, Caller>,
}

#[derive(Default)]
struct Caller {
    open: usize,
    /// Seconds of the budget, fading.
    had: f64,
}

pub(super) struct Budget {
    bytes_a_second: f64,
    cores: f64,
    /// Halved by a late vote, and regained with time.
    share: f64,
    updated: Option<Instant>,
    accounts: [Account; 3],
}

impl Budget {
    pub fn new(bytes_a_second: u64, cores: f64) -> Self {
        Self {
            bytes_a_second: bytes_a_second.max(1) as f64,
            cores: cores.max(0.01),
            share: 1.0,
            updated: None,
            accounts: Default::default(),
        }
    }

    /// A ticket, or when to come back.
    pub fn admit(
        &mut self,
        now: Instant,
        caller: u64,
        purpose: Purpose,
        estimate: Cost,
    ) -> Result<Ticket, Duration> {
        self.age(now);
        let (account, burst) = (&self.accounts[purpose as usize], BURST[purpose as usize]);
        let owed = account.debt.owed(now);
        let (open, had) = account.callers.get(&caller).map_or((0, 0.0), |own| (own.open, own.had));
        let within_share = || {
            let all: f64 = account.callers.values().map(|caller| caller.had).sum();
            had * (account.callers.len() as f64) < all
        };
        let most =
            if account.open < MAX_OPEN / 2 { MAX_OPEN_A_CALLER } else { MAX_OPEN_IN_A_CROWD };
        let crowded = account.open >= MAX_OPEN
            || open >= most
            || (account.callers.len() >= MAX_CALLERS && had == 0.0);
        if crowded || owed > burst || (owed > burst / 2 && !within_share()) {
            return Err(owed.saturating_sub(burst / 2).max(Duration::from_millis(20)));
        }
        let ticket = Ticket { caller, purpose, deposit: self.seconds(estimate, purpose as usize) };
        let account = &mut self.accounts[purpose as usize];
        account.debt.add(now, ticket.deposit);
        let own = account.callers.entry(caller).or_default();
        own.had += ticket.deposit.as_secs_f64();
        own.open += 1;
        account.open += 1;
        Ok(ticket)
    }

    /// The request is over, and this is what it really took.
    pub fn settle(&mut self, now: Instant, ticket: Ticket, cost: Cost) {
        for lesser in ticket.purpose as usize + 1..self.accounts.len() {
            let (spent, debt) = (self.seconds(cost, lesser), &mut self.accounts[lesser].debt);
            debt.add(now, spent.min(MOST_PASSED_ON.saturating_sub(debt.owed(now))));
        }
        let spent = self.seconds(cost, ticket.purpose as usize);
        let account = &mut self.accounts[ticket.purpose as usize];
        account.debt.add(now, spent);
        account.debt.refund(now, ticket.deposit);
        let own = account.callers.entry(ticket.caller).or_default();
        own.had = (own.had + spent.as_secs_f64() - ticket.deposit.as_secs_f64()).max(0.0);
        own.open -= 1;
        account.open -= 1;
    }

    pub fn back_off(&mut self, now: Instant) {
        self.age(now);
        self.share = (self.share / 2.0).max(LEAST_SHARE[Purpose::Fill as usize]);
    }

    /// How many seconds of an account's budget `cost` is.
    fn seconds(&self, cost: Cost, account: usize) -> Duration {
        let for_bytes = Duration::from_secs_f64(cost.bytes as f64 / self.bytes_a_second);
        for_bytes.max(cost.cpu.div_f64(self.cores)).div_f64(self.share.max(LEAST_SHARE[account]))
    }

    fn age(&mut self, now: Instant) {
        let seconds = (now - *self.updated.get_or_insert(now)).as_secs_f64();
        if seconds < MEMORY_SECONDS / 10.0 {
            return;
        }
        self.updated = Some(now);
        self.share = (self.share + REGAINED_A_SECOND * seconds).min(1.0);
        let kept = (-seconds / MEMORY_SECONDS).exp();
        for account in &mut self.accounts {
            account.callers.retain(|_, caller| {
                caller.had *= kept;
                caller.open > 0 || caller.had > 1e-4
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 10_000_000;
    const REPLY: Cost = Cost { bytes: 50_000, cpu: Duration::ZERO };

    /// The bytes that each (caller, purpose) gets in 10 s, asking once in so many milliseconds.
    fn serve(budget: &mut Budget, cost: Cost, askers: &[(Purpose, u64)]) -> Vec<u64> {
        let (start, mut got) = (Instant::now(), vec![0; askers.len()]);
        for tick in 0..10_000 {
            let now = start + Duration::from_millis(tick);
            for (caller, &(purpose, every)) in askers.iter().enumerate() {
                if tick % every == 0
                    && let Ok(ticket) = budget.admit(now, caller as u64, purpose, REPLY)
                {
                    budget.settle(now, ticket, cost);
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
    fn cpu_time_is_charged_when_it_is_the_dearer() {
        let slow = Cost { cpu: Duration::from_millis(10), ..REPLY };
        let got = serve(&mut Budget::new(RATE, 0.25), slow, &[(Purpose::Fill, 1)]);
        assert!((250..270).contains(&(got[0] / REPLY.bytes as u64)), "{got:?}");
    }

    #[test]
    fn late_votes_shrink_the_budget_for_a_while() {
        let mut budget = Budget::new(RATE, 1.0);
        (0..4).for_each(|_| budget.back_off(Instant::now()));
        let got = serve(&mut budget, REPLY, &[(Purpose::Fill, 1)]);
        assert!((40_000_000..65_000_000).contains(&got[0]), "{got:?}");
    }

    #[test]
    fn a_third_of_300_validators_cannot_hold_every_place() {
        let (mut budget, now) = (Budget::new(RATE, 1.0), Instant::now());
        let mut admit =
            |caller| budget.admit(now, caller, Purpose::Witness, Cost::default()).is_ok();
        (0..99).for_each(|caller| while admit(caller) {});
        assert!(admit(99));
    }

    #[test]
    fn open_requests_and_made_up_callers_are_bounded() {
        let (mut budget, now) = (Budget::new(RATE, 1.0), Instant::now());
        let mut admit = |caller| budget.admit(now, caller, Purpose::Query, Cost::default()).is_ok();
        assert_eq!((0..1000).filter(|_| admit(0)).count(), MAX_OPEN_A_CALLER);
        assert_eq!((1..9999).filter(|&caller| admit(caller)).count(), MAX_OPEN - MAX_OPEN_A_CALLER);
    }
}
