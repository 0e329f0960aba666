//! The clients' queues, and their sums. Anybody can open a queue with one more address, so no request may walk them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
};

use kestrel_ledger::TransferId;

use super::{Client, Rank, Shares, steps};
use crate::params::MERIT_BLOCKS;

#[derive(Default)]
pub(super) struct Queue {
    pub due: BTreeMap<Rank, TransferId>,
    /// The strays among those, by when they became due. A reader may have passed their ranks by then.
    pub risen: BTreeMap<u64, (Rank, TransferId)>,
    /// By their own arrival.
    pub early: BTreeMap<Rank, TransferId>,
    /// The records of those that are due, and of the early ones.
    pub due_size: usize,
    pub early_size: usize,
    /// Grows with each of its transfers that becomes final, and fades.
    pub merit: usize,
    /// The same for those of a peer that are parked.
    pub junk: usize,
    /// By the pool's clock, until when it counts as moving because of that.
    pub moves_until: u64,
    /// How far those that are due have been searched for senders whose next nonce is unknown.
    pub searched_to: Rank,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.due_size + self.early_size
    }
}

/// What some queues add up to.
#[derive(Clone, Copy, Default)]
struct Sums {
    due: usize,
    merit: usize,
    /// The queues that are not empty, and the merit of those.
    waiting: usize,
    waiting_merit: usize,
}

impl Sums {
    fn of(queue: &Queue) -> Self {
        let waiting = usize::from(queue.len() > 0);
        let Queue { due_size: due, merit, .. } = *queue;
        Self { due, merit, waiting, waiting_merit: waiting * merit }
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.due = self.due - old.due + new.due;
        self.merit = self.merit - old.merit + new.merit;
        self.waiting = self.waiting - old.waiting + new.waiting;
        self.waiting_merit = self.waiting_merit - old.waiting_merit + new.waiting_merit;
    }
}

#[derive(Default)]
pub(super) struct Queues {
    all: BTreeMap<Client, Queue>,
    sums: Sums,
    /// The clients with early transfers, by the records of those.
    by_early: BTreeSet<(usize, Client)>,
}

impl Queues {
    pub fn get(&self, client: &Client) -> Option<&Queue> {
        self.all.get(client)
    }

    /// Changes a client's queue, which it makes if there is none.
    pub fn change<T>(&mut self, client: Client, change: impl FnOnce(&mut Queue) -> T) -> T {
        let queue = self.all.entry(client).or_default();
        let (old, early) = (Sums::of(queue), queue.early_size);
        let result = change(queue);
        self.sums.replace(old, Sums::of(queue));
        if early != queue.early_size {
            self.by_early.remove(&(early, client));
            self.by_early.extend((queue.early_size > 0).then_some((queue.early_size, client)));
        }
        result
    }

    /// Lets every merit fade for a final block, and forgets the queues of which nothing is left.
    pub fn fade(&mut self) {
        self.all.retain(|_, queue| {
            let old = Sums::of(queue);
            queue.merit -= queue.merit.div_ceil(MERIT_BLOCKS);
            queue.junk -= queue.junk.div_ceil(MERIT_BLOCKS);
            self.sums.replace(old, Sums::of(queue));
            queue.merit > 0 || queue.len() > 0
        });
    }

    pub fn due(&self) -> usize {
        self.sums.due
    }

    pub fn merit(&self) -> usize {
        self.sums.merit
    }

    /// Among the queues that are not empty.
    pub fn shares(&self) -> Shares {
        Shares::among(self.sums.waiting, self.sums.waiting_merit)
    }

    pub fn with_most_early(&self) -> Option<&Queue> {
        self.by_early.last().map(|(_, client)| &self.all[client])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Client, &Queue)> {
        self.all.iter().inspect(|_| steps::take(1))
    }

    pub fn of_peers(&self) -> impl Iterator<Item = (&Client, &Queue)> {
        self.all.range(Client::Peer(Ipv4Addr::UNSPECIFIED.into())..).inspect(|_| steps::take(1))
    }
}
