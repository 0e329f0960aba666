//! Gets one lane's transfers into final blocks, as a careful client would: in order, to one node,
//! and to the next node when that one fails, or accepts them and nothing comes of it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kestrel_ledger::Transfer;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Parcel;
use crate::{
    lab::Lab,
    record::{Entry, Reply, Serial, Serials},
    scenario::Node,
};

const MOST_A_REQUEST: usize = 1024;
/// Counted in blocks, not seconds, so that a halted chain is not flooded with copies.
const PATIENCE_BLOCKS: u64 = 5;
const PAUSE: Duration = Duration::from_millis(50);

pub struct Courier {
    lab: Arc<Lab>,
    /// The nodes that may take transfers.
    entries: Vec<Node>,
    /// Picks one of them, and moves on at each failure.
    turn: usize,
    waiting: BTreeMap<Serial, Transfer>,
    /// What a node has accepted, with the newest final height at the time.
    accepted: VecDeque<(u64, Parcel)>,
    /// No transfer from this serial on has been sent.
    fresh: Serial,
}

impl Courier {
    pub fn new(lab: Arc<Lab>, entries: Vec<Node>, turn: usize) -> Self {
        Self { lab, entries, turn, waiting: BTreeMap::new(), accepted: VecDeque::new(), fresh: 0 }
    }

    /// Runs until the runtime ends.
    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Parcel>) {
        loop {
            while let Ok(parcel) = inbox.try_recv() {
                self.waiting.extend(parcel);
            }
            self.reclaim_overdue();
            if !self.waiting.is_empty() {
                self.send().await;
                continue;
            }
            match timeout(PAUSE, inbox.recv()).await {
                Ok(Some(parcel)) => self.waiting.extend(parcel),
                Ok(None) => sleep(PAUSE).await,
                Err(_) => {}
            }
        }
    }

    /// Queues again, for the next node, what was accepted long ago and is still not final.
    fn reclaim_overdue(&mut self) {
        let (fetched, before) = (self.lab.fetched.load(Relaxed), self.waiting.len());
        while let Some((_, mut parcel)) =
            self.accepted.pop_front_if(|(head, _)| *head + PATIENCE_BLOCKS <= fetched)
        {
            let pending = self.lab.pending.lock();
            parcel.retain(|(_, transfer)| pending.get(transfer).is_some_and(|sent| sent.valid));
            self.waiting.extend(parcel);
        }
        self.turn += usize::from(self.waiting.len() > before);
    }

    async fn send(&mut self) {
        let parcel: Parcel =
            std::iter::from_fn(|| self.waiting.pop_first()).take(MOST_A_REQUEST).collect();
        let (serials, transfers): (Vec<Serial>, Vec<Transfer>) = parcel.iter().copied().unzip();
        let (first, last, count) = (serials[0], serials[serials.len() - 1], serials.len());
        let serials = if first >= self.fresh && last - first + 1 == count as u64 {
            Serials::Fresh { first, count }
        } else {
            Serials::Again(serials)
        };
        self.fresh = self.fresh.max(last + 1);

        let node = self.entries[self.turn % self.entries.len()];
        let sent = self.lab.now();
        let reply = Reply::from(self.lab.nodes[node].client.submit(&transfers).await);
        let taken = matches!(reply, Reply::Ok(_));
        self.lab.recorder.note(Entry::Submission { node, sent, serials, reply });
        if taken {
            self.accepted.push_back((self.lab.head.load(Relaxed), parcel));
        } else {
            self.waiting.extend(parcel);
            self.turn += 1;
            sleep(PAUSE).await;
        }
    }
}
