//! The slices that this node sends in one of its turns.
//!
//! They outlast a draft. If its parent loses, the next draft keeps those of its transfers that still
//! apply, so nothing is sent or read twice and the turn stays within one limit.

use std::{sync::Arc, time::Duration};

use commonware_consensus::types::View;
use kestrel_ledger::{Block, MAX_TRANSFERS, Transfer, Unit, engine::Commitment};
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::{Instant, sleep_until},
};

use crate::blocks::{
    pieces::Cut,
    relay::Relay,
    slices::{MAX_SLICES, Slice},
    stream::Stream,
};
use crate::coding::shard_counts;

pub(super) struct Outgoing {
    relay: Arc<Relay>,
    pub stream: Arc<Stream>,
    pub sent: Vec<Transfer>,
    /// The first draft's, and after how many of those it went. It is of no use to another.
    trailer: (Vec<Transfer>, usize),
    slices: u8,
}

impl Outgoing {
    pub fn new(relay: Arc<Relay>, stream: Arc<Stream>) -> Self {
        Self { relay, stream, sent: Vec::new(), trailer: Default::default(), slices: 0 }
    }

    /// For how many more transfers a block of this `limit` has room.
    pub fn room(&self, limit: usize) -> usize {
        if self.slices_left() > 0 { limit.saturating_sub(self.sent.len()) } else { 0 }
    }

    /// Sends what is `chosen` for a child of `parent`, in slices a `spacing` apart, and the rest as soon as
    /// the channel closes, with the `trailer`. Returns when that was.
    pub async fn send_all(
        &mut self,
        mut chosen: UnboundedReceiver<Vec<Transfer>>,
        mut trailer: oneshot::Receiver<Vec<Transfer>>,
        parent: (View, Commitment),
        spacing: Duration,
    ) -> std::time::Instant {
        // The others cannot execute a second draft before they know what it leaves out.
        let parent = Some(parent).filter(|_| self.sent.is_empty());
        let (mut transfers, mut next) = (Vec::new(), Instant::now() + spacing / 2);
        loop {
            tokio::select! {
                biased;
                more = chosen.recv() => match more {
                    Some(more) => transfers.extend(more),
                    None => break,
                },
                () = sleep_until(next), if !transfers.is_empty() && self.slices_left() > 1 => {
                    next = Instant::now() + spacing;
                    self.send(std::mem::take(&mut transfers), Vec::new(), None).await;
                }
            }
        }
        let closed = Instant::now();
        if self.slices_left() > 0 {
            let trailer = parent.and(trailer.try_recv().ok()).unwrap_or_default();
            self.send(transfers, trailer, parent).await;
        }
        closed.into_std()
    }

    /// Sends the header of `block`, which ends the turn's slices.
    pub async fn close(self, block: &Block) {
        let (before, after) = self.sent.split_at(self.trailer.1);
        let closing = Slice::closing(block, [before, &self.trailer.0, after].into_iter().flatten());
        let loads = self.relay.cut(&self.stream, closing).await;
        self.relay.spread(&self.stream, self.slices, loads);
    }

    /// In several slices, if one would keep its relays busy for long.
    async fn send(
        &mut self,
        mut transfers: Vec<Transfer>,
        trailer: Vec<Transfer>,
        parent: Option<(View, Commitment)>,
    ) {
        let most = Cut::most_transfers(shard_counts(&self.stream.roster.set));
        while let Some(end) = first_part(&transfers, most, self.sent.len(), self.slices_left()) {
            let rest = transfers.split_off(end);
            self.send_slice(std::mem::replace(&mut transfers, rest), Vec::new(), None).await;
        }
        self.send_slice(transfers, trailer, parent).await;
    }

    /// If it is dropped, nothing has been sent.
    async fn send_slice(
        &mut self,
        transfers: Vec<Transfer>,
        trailer: Vec<Transfer>,
        parent: Option<(View, Commitment)>,
    ) {
        let slice = Slice::Transfers([&transfers[..], &trailer].concat(), parent);
        let loads = self.relay.cut(&self.stream, slice).await;
        self.relay.spread(&self.stream, self.slices, loads);
        self.sent.extend(transfers);
        if !trailer.is_empty() {
            self.trailer = (trailer, self.sent.len());
        }
        self.slices += 1;
    }

    /// Beside the header's.
    fn slices_left(&self) -> u8 {
        MAX_SLICES - 1 - self.slices
    }
}

/// Where to end a slice of `transfers`, if they are over the `most` for one. The slices that are `left` must hold all that may
/// follow those already `sent`, and one stays for the end of the turn.
fn first_part(transfers: &[Transfer], most: usize, sent: usize, left: u8) -> Option<usize> {
    let spare = usize::from(left).checked_sub(2).filter(|it| *it > 0)?;
    let parts =
        transfers.len().div_ceil(most.max(MAX_TRANSFERS.saturating_sub(sent) / (spare + 1)));
    let first = Unit::batches(transfers, transfers.len().checked_div(parts)?).next()?;
    Some(first.len()).filter(|end| *end < transfers.len())
}

#[cfg(test)]
mod tests {
    use commonware_consensus::marshal::coding::types::coding_config_for_participants;
    use kestrel_ledger::{Address, ChainId, testing::account_key};

    use super::*;

    #[test]
    fn a_full_block_that_is_chosen_at_once_is_shared_among_relays_only_in_a_large_set() {
        let paid = account_key(0).transfer(&ChainId([0; 32]), Address([0; 32]), 1, 0);
        let block = vec![paid; MAX_TRANSFERS];
        let slices = |members, left: u8| {
            let (most, mut sizes) =
                (Cut::most_transfers(coding_config_for_participants(members)), vec![]);
            loop {
                let sent = sizes.iter().sum();
                let end = first_part(&block[sent..], most, sent, left - sizes.len() as u8);
                sizes.push(end.unwrap_or(MAX_TRANSFERS - sent));
                if end.is_none() {
                    return (sizes.len(), sizes.into_iter().max().unwrap());
                }
            }
        };
        assert_eq!([slices(4, 11), slices(22, 11), slices(1000, 2)], [(1, MAX_TRANSFERS); 3]);
        assert_eq!(slices(300, 11), (5, 13_107));
        assert!(matches!(slices(1000, 11), (10, ..7000)), "{:?}", slices(1000, 11));
    }
}
