//! The callers that wait for a node's polls. No I/O.
//!
//! A caller is part of every poll that the node begins while it waits, so whichever of those first
//! succeeds answers it. Each validator has a place of its own. Strangers share theirs by origin:
//! when all are taken, the origin that holds most gives one up. Clients of the API share others in
//! the same way, so that no flood there keeps a follower from its relay.

use std::net::IpAddr;

use kestrel_limit::{ConcurrencyLimiter, Permit, Ties};
use kestrel_net::Origin;

/// The most callers at the state port that are not validators, and the most at the API.
pub(super) const MAX_STRANGERS: usize = 256;
pub(super) const MAX_CLIENTS: usize = 256;

/// Marks the callers that were waiting when a poll began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// `T` is what it takes to answer a caller. One that loses its place is dropped.
pub(super) struct Queue<T> {
    /// In the order of arrival.
    waiting: Vec<Waiting<T>>,
    strangers: ConcurrencyLimiter<Origin>,
    clients: ConcurrencyLimiter<Origin>,
    newest: Ticket,
    /// The newest caller that is part of a poll.
    included: Ticket,
}

struct Waiting<T> {
    ticket: Ticket,
    origin: Origin,
    /// A validator needs none.
    permit: Option<Permit<Origin>>,
    caller: T,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let strangers = ConcurrencyLimiter::new(MAX_STRANGERS, Ties::RefuseNewcomer);
        let clients = ConcurrencyLimiter::new(MAX_CLIENTS, Ties::RefuseNewcomer);
        Self { waiting: Vec::new(), strangers, clients, newest: Ticket(0), included: Ticket(0) }
    }
}

impl<T> Queue<T> {
    /// Adds a caller, and returns the one that has to make way, which may be the same.
    pub(super) fn join(&mut self, origin: Origin, caller: T) -> Option<T> {
        let permit = match origin {
            Origin::Validator(_) => None,
            Origin::Stranger(_) => match self.strangers.acquire(origin, 1, ()) {
                None => return Some(caller),
                permit => permit,
            },
        };
        self.seat(origin, permit, caller)
    }

    /// The same for a client of the API.
    pub(super) fn join_client(&mut self, client: IpAddr, caller: T) -> Option<T> {
        let origin = Origin::stranger(client);
        let Some(permit) = self.clients.acquire(origin, 1, ()) else { return Some(caller) };
        self.seat(origin, Some(permit), caller)
    }

    fn seat(&mut self, origin: Origin, permit: Option<Permit<Origin>>, caller: T) -> Option<T> {
        let displaced = self.waiting.iter().position(|it| match &it.permit {
            Some(permit) => permit.is_evicted(),
            None => it.origin == origin,
        });
        self.newest.0 += 1;
        self.waiting.push(Waiting { ticket: self.newest, origin, permit, caller });
        Some(self.waiting.remove(displaced?).caller)
    }

    /// Frees the places of those that have hung up.
    pub(super) fn retain(&mut self, is_waiting: impl Fn(&T) -> bool) {
        self.waiting.retain(|it| is_waiting(&it.caller));
    }

    pub(super) fn has_new_callers(&self) -> bool {
        self.waiting.last().is_some_and(|it| it.ticket > self.included)
    }

    /// Begins a poll for all who wait.
    pub(super) fn begin(&mut self) -> (Ticket, impl Iterator<Item = &T>) {
        self.included = self.newest;
        (self.newest, self.waiting.iter().map(|it| &it.caller))
    }

    /// Removes the callers that are part of the poll with this ticket.
    pub(super) fn finish(&mut self, ticket: Ticket) -> Vec<T> {
        self.waiting.extract_if(.., |it| it.ticket <= ticket).map(|it| it.caller).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stranger(host: u8) -> Origin {
        Origin::Stranger([10, 0, 0, host].into())
    }

    #[test]
    fn one_origin_may_fill_the_places_but_gives_way_to_every_other() {
        let mut queue = Queue::default();
        let flood = |queue: &mut Queue<_>| {
            (0..1000).filter(|_| queue.join(stranger(0), "flood").is_none()).count()
        };
        assert_eq!(flood(&mut queue), MAX_STRANGERS);
        for host in 1..=200 {
            assert_eq!(queue.join(stranger(host), "honest"), Some("flood"));
        }
        assert_eq!(flood(&mut queue), 0);
        assert_eq!(queue.begin().1.filter(|it| **it == "honest").count(), 200);
    }

    #[test]
    fn clients_and_followers_take_none_of_each_others_places() {
        let mut queue = Queue::default();
        for host in 0..300_u32 {
            queue.join_client(host.to_be_bytes().into(), "client");
        }
        assert!((0..=255).all(|host| queue.join(stranger(host), "follower").is_none()));

        let ticket = queue.begin().0;
        assert_eq!(queue.finish(ticket).len(), MAX_CLIENTS + MAX_STRANGERS);
        assert!((0..=255).all(|host| queue.join(stranger(host), "follower").is_none()));
        assert!((0..MAX_CLIENTS).all(|_| queue.join_client([1; 4].into(), "flood").is_none()));
        assert_eq!(queue.join_client([2; 4].into(), "client"), Some("flood"));
    }

    #[test]
    fn a_validator_has_one_place_which_no_stranger_takes() {
        let (mut queue, validator) = (Queue::default(), Origin::Validator([7; 32]));
        assert_eq!([1, 2].map(|call| queue.join(validator, call)), [None, Some(1)]);
        assert!((0..1000).all(|host| queue.join(stranger(host as u8), 0) != Some(2)));
    }

    #[test]
    fn a_poll_answers_only_those_that_came_before_it() {
        let mut queue = Queue::default();
        queue.join(stranger(1), "early");
        let first = queue.begin().0;
        assert!(!queue.has_new_callers());
        queue.join(stranger(1), "late");
        assert!(queue.has_new_callers());
        let second = queue.begin().0;
        assert_eq!([queue.finish(first), queue.finish(second)], [["early"], ["late"]]);
    }
}
