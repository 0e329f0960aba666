//! Who may be served now. Told the time; does no I/O.
//!
//! Bytes and CPU time are spent from one budget, with an account for each class of caller and each
//! purpose. What one account spends also counts against the less urgent ones, up to three quarters
//! of their rate. So the fill gets what witnesses and queries leave, but never nothing, and
//! strangers take nothing from members.
//!
//! Anyone is served while an account is far from spent. After that each caller gets an equal part
//! of its rate, so a greedy one cannot shut the others out. A request pays a deposit, is charged
//! for each step of its work, and is stopped when its caller can pay no more.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kestrel_work::{Debt, Throttle};

use crate::wire::Purpose;

/// How many seconds of the budget may be spent at once: all of a block's witnesses come together,
/// and the fill can always wait. The first half is open to anyone, and the rest is shared out.
const BURST: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(1), Duration::from_millis(600)];
/// The least share of each budget that is left while this node's own votes are late. Witnesses keep
/// most of theirs, since other validators' votes wait for them.
const LEAST_SHARE: [f64; 3] = [0.5, 0.125, 0.0625];
/// The most of an account's rate that more urgent ones can take, and for how long in advance: a
/// block's witnesses come together.
const MOST_PASSED_ON: (f64, Duration) = (0.75, Duration::from_secs(1));
/// Requests being served or parked, for each account.
const MAX_OPEN: usize = 512;
const MAX_OPEN_A_CALLER: usize = 32;
/// The same once half of the places are taken, or sixteen callers could hold them all.
const MAX_OPEN_IN_A_CROWD: usize = 2;
const MAX_CALLERS: usize = 2048;
const SWEEP_EVERY: Duration = Duration::from_millis(100);
const LEAST_WAIT: Duration = Duration::from_millis(20);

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

/// An admitted request, to be handed back to [`Budget::close`].
#[derive(Debug)]
pub(super) struct Ticket {
    payer: Payer,
    /// What is left of its estimated cost. That was charged in advance, so that a burst cannot slip
    /// in before the first bill.
    deposit: Duration,
    spent: Cost,
    /// How many times the deposit counted in its caller's own debt.
    parts: u32,
}

#[derive(Default)]
struct Account {
    debt: Debt,
    /// Holds more urgent accounts to [`MOST_PASSED_ON`].
    passed_on: Debt,
    /// All the time that they have taken, during which no caller here pays anything off.
    lost: Duration,
    open: usize,
    /// Those that have a request open, or owe something.
    callers: BTreeMap<u64, Caller>,
}

#[derive(Clone, Copy, Default)]
struct Caller {
    open: usize,
    /// In seconds of its own part of the rate.
    debt: Debt,
}

pub(super) struct Budget {
    bytes_a_second: f64,
    cores: f64,
    throttle: Throttle,
    /// The throttle's, as of the last request or report.
    share: f64,
    updated: Option<Instant>,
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
            updated: None,
            accounts: Default::default(),
        }
    }

    /// A ticket, or when to come back.
    pub fn admit(
        &mut self,
        now: Instant,
        payer: Payer,
        estimate: Cost,
    ) -> Result<Ticket, Duration> {
        self.age(now);
        let (deposit, burst) = (self.seconds(estimate, payer.purpose), payer.purpose.pick(BURST));
        let account = self.account(payer);
        let (owed, own_now) = (account.debt.owed(now), now - account.lost);
        let known = account.callers.get(&payer.caller).copied();
        let own = known.unwrap_or_default();
        let most =
            if account.open < MAX_OPEN / 2 { MAX_OPEN_A_CALLER } else { MAX_OPEN_IN_A_CROWD };
        let crowded = account.open >= MAX_OPEN
            || own.open >= most
            || (account.callers.len() >= MAX_CALLERS && known.is_none());
        let parts = account.parts() + u32::from(known.is_none());
        let excess = own.debt.owed(own_now).saturating_sub(burst / 2);
        // The larger a request is beside its caller's part, the sooner it is refused. That leaves
        // room for small ones, also when every caller has just had a first step.
        let within_share = excess.is_zero() && owed + deposit * parts <= 2 * burst;
        if crowded || (owed > burst / 2 && !within_share) {
            return Err(retry_after(owed, burst));
        }
        account.open += 1;
        let own = account.callers.entry(payer.caller).or_default();
        own.open += 1;
        // What it had beyond its part, nobody else wanted.
        own.debt.refund(own_now, excess);
        account.add(now, payer.caller, deposit);
        Ok(Ticket { payer, deposit, spent: Cost::default(), parts })
    }

    /// Whether the next step of a request's work may be done, or else when to come back. This is
    /// what bounds a caller whose requests cost more than their deposits.
    pub fn may_go_on(&mut self, now: Instant, ticket: &Ticket) -> Result<(), Duration> {
        let (account, burst) = (self.account(ticket.payer), ticket.payer.purpose.pick(BURST));
        let owed = account.debt.owed(now);
        let own = account.callers[&ticket.payer.caller].debt.owed(now - account.lost);
        let has_room = owed.saturating_sub(ticket.deposit) <= burst * 3 / 4;
        if has_room || own <= burst / 2 { Ok(()) } else { Err(retry_after(owed, burst)) }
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
        self.account(ticket.payer).add(now, ticket.payer.caller, due - covered);
    }

    /// The request has been answered, and gets back what is left of its deposit.
    pub fn refund(&mut self, now: Instant, ticket: &mut Ticket) {
        let (account, left) = (self.account(ticket.payer), std::mem::take(&mut ticket.deposit));
        account.debt.refund(now, left);
        let own = account.callers.entry(ticket.payer.caller).or_default();
        own.debt.refund(now - account.lost, left * ticket.parts);
    }

    /// No more is done for the request.
    pub fn close(&mut self, ticket: &Ticket) {
        let account = self.account(ticket.payer);
        account.open -= 1;
        account.callers.entry(ticket.payer.caller).or_default().open -= 1;
    }

    /// The CPU time that uses up so many `seconds` of the whole budget.
    pub fn as_cpu(&self, seconds: Duration) -> Duration {
        seconds.mul_f64(self.cores)
    }

    pub fn on_pressure(&mut self, now: Instant, pressure: f64) {
        self.throttle.report(now, pressure);
        self.share = self.throttle.share(now);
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

    fn age(&mut self, now: Instant) {
        let since = now.saturating_duration_since(*self.updated.get_or_insert(now));
        if since < SWEEP_EVERY {
            return;
        }
        self.updated = Some(now);
        self.share = self.throttle.share(now);
        for Account { callers, lost, .. } in self.accounts.as_flattened_mut() {
            callers.retain(|_, own| own.open > 0 || !own.debt.owed(now - *lost).is_zero());
        }
    }
}

impl Account {
    /// Into how many parts the rate is divided. One is left over, so that the account's debt falls
    /// however much its callers want.
    fn parts(&self) -> u32 {
        self.callers.len() as u32 + 1
    }

    fn add(&mut self, now: Instant, caller: u64, seconds: Duration) {
        self.debt.add(now, seconds);
        let of_its_part = seconds * self.parts();
        self.callers.entry(caller).or_default().debt.add(now - self.lost, of_its_part);
    }

    /// A more urgent account has spent so much.
    fn give_way(&mut self, now: Instant, seconds: Duration) {
        let (rate, ahead) = MOST_PASSED_ON;
        let seconds = seconds.min(ahead.saturating_sub(self.passed_on.owed(now)).mul_f64(rate));
        self.passed_on.add(now, seconds.div_f64(rate));
        self.debt.add(now, seconds);
        self.lost += seconds;
    }
}

fn retry_after(owed: Duration, burst: Duration) -> Duration {
    owed.saturating_sub(burst / 2).max(LEAST_WAIT)
}
