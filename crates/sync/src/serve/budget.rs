//! Who may be served now. Told the time; does no I/O.
//!
//! Bytes and CPU time are spent from one budget, with an account for each class of caller and each
//! purpose. What one account spends also counts against the less urgent ones, up to three quarters
//! of their rate. So the fill gets what witnesses and queries leave, but never nothing, and
//! strangers take nothing from members.
//!
//! Each account is a [`FairShare`], so a greedy caller cannot shut the others out. A request pays a
//! deposit, is charged for each step of its work, and is stopped when its caller is over its share.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::{Duration, Instant};

use kestrel_limit::{ConcurrencyLimiter, FairShare, LeakyBucket, Permit, Quota, Ties};
use kestrel_work::Throttle;

use crate::params::serve::{
    BURST, CEILING, LEAST_SHARE, LEAST_WAIT, LONGEST_WITHHELD, MAX_OPEN, MAX_OPEN_A_CALLER,
    MAX_OPEN_A_FILL, MOST_PASSED_ON, WITHHELD_FOR,
};
use crate::wire::Purpose;

/// Whether a caller has shown who it is. Anyone can be many strangers at once.
#[derive(Clone, Copy, Debug)]
pub(super) enum Class {
    Member,
    Stranger,
}

/// What serving a request takes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cost {
    pub bytes: usize,
    pub cpu: Duration,
}

/// Whom a request is charged to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Payer {
    pub class: Class,
    pub caller: u64,
    pub purpose: Purpose,
}

/// An admitted request, which is open until this is dropped.
pub(super) struct Ticket {
    payer: Payer,
    /// What is left of its estimated cost. That was charged in advance, so that a burst cannot slip
    /// in before the first charge.
    deposit: Duration,
    spent: Cost,
    open: Permit<u64>,
}

struct Account {
    rate: FairShare<u64>,
    /// Holds more urgent accounts to [`MOST_PASSED_ON`].
    passed_on: LeakyBucket,
    open: ConcurrencyLimiter<u64>,
}

pub(super) struct Budget {
    bytes_a_second: f64,
    cores: f64,
    throttle: Throttle,
    /// The throttle's, as of the last request or report.
    share: f64,
    /// When the fill was last refused, or is.
    withheld: Option<Range<Instant>>,
    /// By class, and then by purpose.
    accounts: [[Account; 3]; 2],
}

impl Budget {
    pub fn new(bytes_a_second: u64, cores: f64) -> Self {
        Self {
            bytes_a_second: bytes_a_second.max(1) as f64,
            cores: cores.max(0.01),
            throttle: Throttle::default(),
            share: 1.0,
            withheld: None,
            accounts: [(); 2].map(|()| BURST.map(Account::new)),
        }
    }

    /// A ticket, or when to come back.
    pub fn admit(
        &mut self,
        now: Instant,
        payer: Payer,
        estimate: Cost,
    ) -> Result<Ticket, Duration> {
        self.share = self.throttle.share(now);
        let deposit = self.seconds(estimate, payer.purpose);
        let Account { rate, open, .. } = self.account(payer);
        let most = if payer.purpose == Purpose::Fill { MAX_OPEN_A_FILL } else { MAX_OPEN_A_CALLER };
        let is_admitted =
            open.held_by(payer.caller) < most && rate.admits(now, payer.caller, deposit);
        let open = is_admitted.then(|| open.acquire(payer.caller, 1, ())).flatten();
        let open = open.ok_or_else(|| rate.retry_after(now, payer.caller).max(LEAST_WAIT))?;
        rate.charge(now, payer.caller, deposit, 1);
        Ok(Ticket { payer, deposit, spent: Cost::default(), open })
    }

    /// Whether the next step of a request's work may be done, or else when to come back. This is
    /// what bounds a caller whose requests cost more than their deposits.
    pub fn may_go_on(&mut self, now: Instant, ticket: &Ticket) -> Result<(), Duration> {
        let Payer { caller, purpose, .. } = ticket.payer;
        let (rate, burst) = (&mut self.account(ticket.payer).rate, purpose.pick(BURST));
        // There is slack beyond the burst, since the work of a request that is stopped is wasted.
        let has_room = rate.total(now).saturating_sub(ticket.deposit) <= burst * 3 / 2;
        let may = (has_room || rate.drain_time(now, caller) <= burst) && !ticket.open.is_evicted();
        may.then_some(()).ok_or_else(|| rate.retry_after(now, caller).max(LEAST_WAIT))
    }

    /// The request has taken so much more.
    pub fn charge(&mut self, now: Instant, ticket: &mut Ticket, more: Cost) {
        let (before, Payer { class, purpose, .. }) = (ticket.spent, ticket.payer);
        ticket.spent = Cost { bytes: before.bytes + more.bytes, cpu: before.cpu + more.cpu };
        let seconds = [Purpose::Witness, Purpose::Query, Purpose::Fill].map(|purpose| {
            self.seconds(ticket.spent, purpose).saturating_sub(self.seconds(before, purpose))
        });
        let lesser = self.accounts[class as usize..].iter_mut();
        let lesser = lesser.flat_map(|all| all.iter_mut().zip(seconds).skip(purpose as usize));
        lesser.skip(1).for_each(|(account, seconds)| account.give_way(now, seconds));

        let due = purpose.pick(seconds);
        let covered = due.min(ticket.deposit);
        ticket.deposit -= covered;
        self.account(ticket.payer).rate.charge(now, ticket.payer.caller, due - covered, 1);
    }

    /// The request has been answered, and gets back what is left of its deposit.
    pub fn refund(&mut self, now: Instant, ticket: &mut Ticket) {
        let left = std::mem::take(&mut ticket.deposit);
        self.account(ticket.payer).rate.refund(now, ticket.payer.caller, left);
    }

    /// The CPU time that uses up so many `seconds` of the whole budget.
    pub fn as_cpu(&self, seconds: Duration) -> Duration {
        seconds.mul_f64(self.cores)
    }

    pub fn on_pressure(&mut self, now: Instant, pressure: f64) {
        self.throttle.report(now, pressure);
        self.share = self.throttle.share(now);
    }

    pub fn withhold_fill(&mut self, now: Instant) {
        let (longest, then_served) = LONGEST_WITHHELD;
        let began =
            self.withheld.take().filter(|it| now < it.end + then_served).map_or(now, |it| it.start);
        self.withheld = Some(began..(now + WITHHELD_FOR).min(began + longest));
    }

    /// For how much longer the fill is refused, if it is.
    pub fn withholds_fill(&self, now: Instant) -> Option<Duration> {
        self.withheld.as_ref().filter(|it| now < it.end).map(|it| it.end - now)
    }

    fn account(&mut self, payer: Payer) -> &mut Account {
        &mut self.accounts[payer.class as usize][payer.purpose as usize]
    }

    /// How many seconds of a purpose's budget `cost` is.
    fn seconds(&self, cost: Cost, purpose: Purpose) -> Duration {
        let for_bytes = Duration::from_secs_f64(cost.bytes as f64 / self.bytes_a_second);
        let share = self.share.max(purpose.pick(LEAST_SHARE));
        for_bytes.max(cost.cpu.div_f64(self.cores)).div_f64(share)
    }
}

impl Account {
    fn new(burst: Duration) -> Self {
        Self {
            rate: FairShare::new(Quota { burst, ceiling: CEILING * burst }),
            passed_on: LeakyBucket::default(),
            open: ConcurrencyLimiter::new(MAX_OPEN, Ties::RefuseNewcomer),
        }
    }

    /// A more urgent account has spent so much.
    fn give_way(&mut self, now: Instant, seconds: Duration) {
        let (rate, ahead) = MOST_PASSED_ON;
        let seconds = seconds.min(ahead.saturating_sub(self.passed_on.level(now)).mul_f64(rate));
        self.passed_on.add(now, seconds.div_f64(rate));
        self.rate.preempt(now, seconds);
    }
}
