//! The callers that wait for a node's polls. No I/O.
//!
//! A caller is part of every poll that the node begins while it waits, so whichever of those first
//! succeeds answers it. Each validator has a place of its own. Strangers share theirs by origin:
//! when all are taken, the origin that holds most gives one up. Clients of the API share others in
//! the same way, so that no flood there keeps a follower from its relay.
//!
//! When each place has an origin of its own, further origins stand in line for the places that a poll frees.

use std::{collections::VecDeque, net::IpAddr};

use kestrel_limit::{ConcurrencyLimiter, Permit, Ties};
use kestrel_net::Origin;

/// The most callers at the state port that are not validators, and the most at the API.
pub(super) const MAX_STRANGERS: usize = 256;
pub(super) const MAX_CLIENTS: usize = 256;
/// In each line. Two polls a second take no more in the time of a lease.
const MAX_IN_LINE: usize = 6 * MAX_STRANGERS;

/// Marks the callers that were waiting when a poll began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// `T` is what it takes to answer a caller. One that loses its place is dropped.
pub(super) struct Queue<T> {
    /// In the order of arrival.
    waiting: Vec<Waiting<T>>,
    strangers: ConcurrencyLimiter<Origin>,
    clients: ConcurrencyLimiter<Origin>,
    /// Of strangers, and of clients.
    lines: [VecDeque<(Origin, T)>; 2],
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
        Self {
            waiting: Vec::new(),
            strangers,
            clients,
            lines: Default::default(),
            newest: Ticket(0),
            included: Ticket(0),
        }
    }
}

impl<T> Queue<T> {
    /// Adds a caller, and returns the one that has to make way, which may be the same.
    pub(super) fn join(&mut self, origin: Origin, caller: T) -> Option<T> {
        self.advance_lines();
        let permit = match origin {
            Origin::Validator(_) => None,
            Origin::Stranger(_) => match self.strangers.acquire(origin, 1, ()) {
                None => return line_up(&mut self.lines[0], &self.strangers, origin, caller),
                permit => permit,
            },
        };
        self.seat(origin, permit, caller)
    }

    /// The same for a client of the API.
    pub(super) fn join_client(&mut self, client: IpAddr, caller: T) -> Option<T> {
        self.advance_lines();
        let origin = Origin::stranger(client);
        let Some(permit) = self.clients.acquire(origin, 1, ()) else {
            return line_up(&mut self.lines[1], &self.clients, origin, caller);
        };
        self.seat(origin, Some(permit), caller)
    }

    fn advance_lines(&mut self) {
        for (line, places) in [self.strangers.clone(), self.clients.clone()].iter().enumerate() {
            while let Some(permit) =
                self.lines[line].front().and_then(|it| places.acquire(it.0, 1, ()))
                && let Some((origin, caller)) = self.lines[line].pop_front()
            {
                self.seat(origin, Some(permit), caller);
            }
        }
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
        self.lines.iter_mut().for_each(|line| line.retain(|(_, caller)| is_waiting(caller)));
    }

    pub(super) fn has_new_callers(&self) -> bool {
        self.waiting.last().is_some_and(|it| it.ticket > self.included)
    }

    /// Begins a poll for all who wait.
    pub(super) fn begin(&mut self) -> (Ticket, impl Iterator<Item = &T>) {
        self.advance_lines();
        self.included = self.newest;
        (self.newest, self.waiting.iter().map(|it| &it.caller))
    }

    /// Removes the callers that are part of the poll with this ticket.
    pub(super) fn finish(&mut self, ticket: Ticket) -> Vec<T> {
        let done =
            self.waiting.extract_if(.., |it| it.ticket <= ticket).map(|it| it.caller).collect();
        self.advance_lines();
        done
    }
}

/// Returns the caller if its origin has a place or is in the line already, or if that is full.
fn line_up<T>(
    line: &mut VecDeque<(Origin, T)>,
    places: &ConcurrencyLimiter<Origin>,
    origin: Origin,
    caller: T,
) -> Option<T> {
    if line.len() >= MAX_IN_LINE
        || places.held_by(origin) > 0
        || line.iter().any(|it| it.0 == origin)
    {
        return Some(caller);
    }
    line.push_back((origin, caller));
    None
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
        let ticket = queue.begin().0;
        assert_eq!(queue.finish(ticket), ["client"; 300 - MAX_CLIENTS]);
        assert!((0..=255).all(|host| queue.join(stranger(host), "follower").is_none()));
        assert!((0..MAX_CLIENTS).all(|_| queue.join_client([1; 4].into(), "flood").is_none()));
        assert_eq!(queue.join_client([2; 4].into(), "client"), Some("flood"));
    }

    #[test]
    fn a_thousand_addresses_that_always_come_first_only_delay_another() {
        let mut queue = Queue::default();
        let call = |queue: &mut Queue<_>, host: u32, name| {
            queue.join(Origin::Stranger(host.to_be_bytes().into()), name);
            queue.join_client(host.to_be_bytes().into(), name);
        };
        let answered = (0..4).flat_map(|_| {
            (0..3000).for_each(|it| call(&mut queue, it % 1000, "flood"));
            call(&mut queue, 1000, "honest");
            let ticket = queue.begin().0;
            let answered = queue.finish(ticket);
            assert_eq!(answered.len(), MAX_STRANGERS + MAX_CLIENTS);
            answered
        });
        assert_eq!(answered.filter(|it| *it == "honest").count(), 2);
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
