//! Notices a pause that the clock of leases has missed, as when a virtual machine is frozen.
//!
//! A lease then seems to run on, though the chain has moved. Other clocks show the pause: the client's, and
//! often this machine's wall clock. When one of them has gained on the clock of leases, the node polls before it
//! calls anything current. No clock is believed, so a wrong one costs only the wait for a poll, and all
//! requests share one poll at a time.

use std::{
    collections::HashMap,
    future::pending,
    net::Ipv4Addr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, header::ACCEPT};
use kestrel_chain::Chain;
use kestrel_client::ClockReading;
use kestrel_ledger::{Poll, unix_ms};
use kestrel_work::clock;
use parking_lot::Mutex;
use tokio::time::timeout;

/// A clock may gain so many milliseconds unnoticed.
const TOLERANCE_MS: i128 = 2000;
/// A request waits at most so long for its poll. By then no lease from before it has any effect, as the promise
/// `fresh` says, so the node is current only by a later poll of its own.
const OLD_LEASES_END: Duration = Duration::from_millis(5500);
/// So many clocks that are ahead are remembered. Forgetting one costs a poll.
const KEPT_CLOCKS: usize = 4096;

pub(super) struct Pauses {
    began: Instant,
    leads: Mutex<Leads>,
    /// The number of polls that were begun here, and the number of the last that succeeded.
    begun: AtomicU64,
    succeeded: tokio::sync::Mutex<u64>,
    /// The highest height that those have attested.
    attested: AtomicU64,
}

/// By how many milliseconds wall clocks were ahead of the clock of leases when the node last made sure of itself.
#[derive(Debug, Default)]
struct Leads {
    own: i128,
    /// Of the named clocks that are ahead of this machine's.
    clients: HashMap<u64, i128>,
}

/// The same for the clocks at one request.
#[derive(Clone, Copy)]
struct Seen {
    own: i128,
    client: Option<(i128, Option<u64>)>,
}

impl Leads {
    fn suggest_a_pause(&mut self, seen: Seen) -> bool {
        // Or a clock that was set back would hide a later pause.
        self.own = self.own.min(seen.own);
        let is_unexplained = |(lead, clock): (i128, Option<u64>)| {
            let known = || clock.and_then(|it| self.clients.get(&it));
            lead > self.own + TOLERANCE_MS
                && known().is_none_or(|known| (lead - known).abs() > TOLERANCE_MS)
        };
        seen.own > self.own + TOLERANCE_MS || seen.client.is_some_and(is_unexplained)
    }

    /// The node now goes by no poll from before these readings.
    fn explain(&mut self, seen: Seen) {
        self.own = seen.own;
        if let Some((lead, Some(clock))) = seen.client {
            if self.clients.len() == KEPT_CLOCKS {
                self.clients.clear();
            }
            self.clients.insert(clock, lead);
        }
    }
}

impl Pauses {
    pub fn new() -> Self {
        Self {
            began: clock::now(),
            leads: Mutex::new(Leads { own: unix_ms().into(), ..Leads::default() }),
            begun: AtomicU64::new(0),
            succeeded: tokio::sync::Mutex::new(0),
            attested: AtomicU64::new(0),
        }
    }

    /// The lowest height that may be called current in the answer to a request with this reading.
    pub async fn least_height(&self, chain: &Chain, reading: Option<ClockReading>) -> u64 {
        let elapsed = (clock::now() - self.began).as_millis() as i128;
        let lead = |unix_ms: u64| i128::from(unix_ms) - elapsed;
        let seen =
            Seen { own: lead(unix_ms()), client: reading.map(|it| (lead(it.unix_ms), it.clock)) };
        if self.leads.lock().suggest_a_pause(seen) {
            let polled = async {
                if self.poll(chain).await.is_none() {
                    pending::<()>().await;
                }
            };
            let _ = timeout(OLD_LEASES_END, polled).await;
            self.leads.lock().explain(seen);
        }
        self.attested.load(Relaxed)
    }

    /// Waits for the success of a poll that begins after this call.
    async fn poll(&self, chain: &Chain) -> Option<()> {
        let earlier = self.begun.load(Relaxed);
        let mut succeeded = self.succeeded.lock().await;
        if *succeeded <= earlier {
            let number = self.begun.fetch_add(1, Relaxed) + 1;
            // No client has that address, so none can take its place in the poll.
            let poll = chain.poll_for(Ipv4Addr::UNSPECIFIED.into(), Poll::new_nonce()).await?;
            self.attested.fetch_max(poll.height(), Relaxed);
            *succeeded = number;
        }
        Some(())
    }
}

/// The client's time, if it has sent that.
pub(super) fn reading(headers: &HeaderMap) -> Option<ClockReading> {
    ClockReading::parse(headers.get(ACCEPT)?.to_str().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i128 = 3_600_000;

    /// Whether the request waits for a poll, which then succeeds.
    fn polls(leads: &mut Leads, own: i128, client: Option<(i128, Option<u64>)>) -> bool {
        let seen = Seen { own, client };
        let polls = leads.suggest_a_pause(seen);
        polls.then(|| leads.explain(seen));
        polls
    }

    #[test]
    fn a_clock_that_is_ahead_costs_one_poll_and_still_shows_a_pause() {
        let mut leads = Leads::default();
        let requests = [2000, -HOUR, HOUR, HOUR + 2000, HOUR + 2001];
        let polled = requests.map(|lead| polls(&mut leads, 0, Some((lead, Some(1)))));
        assert_eq!(polled, [false, false, true, false, true]);
    }

    #[test]
    fn no_clock_hides_a_pause_from_another() {
        let mut leads = Leads::default();
        for clock in 0..2 * KEPT_CLOCKS as u64 {
            assert!(polls(&mut leads, 0, Some((HOUR, Some(clock)))));
            assert!(polls(&mut leads, 0, Some((HOUR, None))));
            assert!(leads.clients.len() <= KEPT_CLOCKS);
        }
    }

    #[test]
    fn a_step_of_the_nodes_own_wall_clock_costs_one_poll_if_it_is_forward() {
        let mut leads = Leads::default();
        let polled = [HOUR, HOUR, 0, 2001].map(|own| polls(&mut leads, own, None));
        assert_eq!(polled, [true, false, false, true]);
    }
}
