//! The slices that this node sends in one of its turns.
//!
//! They outlast a draft. If its parent loses, the next draft keeps those of its transfers that still
//! apply, so nothing is sent or read twice and the turn stays within one limit.

use std::{sync::Arc, time::Duration};

use commonware_consensus::types::View;
use kestrel_ledger::{Block, Transfer, engine::Commitment};
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::{Instant, sleep_until},
};

use crate::blocks::{
    relay::Relay,
    slices::{MAX_SLICES, Slice},
    stream::Stream,
};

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

    /// If it is dropped, nothing has been sent.
    async fn send(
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
