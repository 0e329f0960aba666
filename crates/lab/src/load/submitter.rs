//! Gets one lane's transfers into final blocks, as a careful client would: in order, to one node,
//! and to the next node when that one fails, or accepts them and nothing comes of it. It can
//! also play a client that is impatient, and soon sends a copy through another node.

use std::{
    collections::{BTreeMap, VecDeque, btree_map},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kestrel_client::{MAX_BATCH, Rejected, TransferFate};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Parcel, Signed};
use crate::{
    accounts::LANES,
    lab::Lab,
    record::{Entry, Reply, Serial, Serials},
    scenario::Node,
};

const USUAL_REQUEST: usize = 1024;
/// The last unit of a request may be a bundle that goes beyond this.
const LARGEST_REQUEST: usize = MAX_BATCH - 96;
/// Counted in blocks, not seconds, so that a halted chain is not flooded with copies.
const PATIENCE_BLOCKS: u64 = 5;
/// For so many a client believes a node that says it holds a transfer.
const TRUST_BLOCKS: u64 = 32;
const PAUSE: Duration = Duration::from_millis(50);
/// An impatient client sends its copy within this time, which may be after the block is final.
const MOST_BEFORE_A_COPY: Duration = Duration::from_secs(3);

pub struct Submitter {
    lab: Arc<Lab>,
    /// The nodes that may take transfers.
    entries: Vec<Node>,
    /// Picks one of them, and moves on at each failure.
    turn: usize,
    waiting: BTreeMap<Serial, Signed>,
    accepted: VecDeque<Accepted>,
    /// No transfer from this serial on has been sent.
    fresh: Serial,
    rng: ChaCha8Rng,
}

struct Accepted {
    parcel: Parcel,
    node: Node,
    /// The newest final height when the node took it, and when it last said that it holds it.
    sent: u64,
    heard: u64,
}

impl Submitter {
    pub fn new(lab: Arc<Lab>, entries: Vec<Node>, turn: usize, rng: ChaCha8Rng) -> Self {
        Self {
            lab,
            entries,
            turn,
            waiting: BTreeMap::new(),
            accepted: VecDeque::new(),
            fresh: 0,
            rng,
        }
    }

    /// Runs until the runtime ends.
    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Parcel>) {
        loop {
            while let Ok(parcel) = inbox.try_recv() {
                self.waiting.extend(parcel);
            }
            self.reclaim_overdue().await;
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
    async fn reclaim_overdue(&mut self) {
        let (fetched, before) = (self.lab.fetched.load(Relaxed), self.waiting.len());
        // A node's answer about the oldest stands for all that is overdue there.
        let mut holds = BTreeMap::new();
        while let Some(mut overdue) =
            self.accepted.pop_front_if(|it| it.heard + PATIENCE_BLOCKS <= fetched)
        {
            self.keep_unpaid(&mut overdue.parcel);
            let Some((_, oldest)) = overdue.parcel.first() else { continue };
            let asks = self.lab.scenario.load.asks && fetched < overdue.sent + TRUST_BLOCKS;
            if asks && let btree_map::Entry::Vacant(answer) = holds.entry(overdue.node) {
                let fate = self.lab.nodes[overdue.node].client.transfer(&oldest.unit().id()).await;
                answer.insert(matches!(fate, Ok(TransferFate::Pending)));
            }
            if asks && holds[&overdue.node] {
                self.accepted.push_back(Accepted { heard: fetched, ..overdue });
            } else {
                self.waiting.extend(overdue.parcel);
            }
        }
        self.turn += usize::from(self.waiting.len() > before);
    }

    fn keep_unpaid(&self, parcel: &mut Parcel) {
        let pending = self.lab.pending.lock();
        parcel
            .retain(|(_, it)| pending.get(&it.unit().records()[0]).is_some_and(|sent| sent.valid));
    }

    /// A transfer can become final while it waits to be sent again. Nodes may refuse a batch of those, and
    /// all that waits behind it would then stay in the lab.
    fn is_unpaid(&self, signed: &Signed) -> bool {
        self.lab.pending.lock().contains_key(&signed.unit().payments()[0])
    }

    async fn send(&mut self) {
        let (mut parcel, mut size) = (Parcel::new(), 0);
        let most = most_a_request(self.lab.scenario.load.rate.high() * *self.lab.surge.lock());
        while size < most
            && let Some(next) = self.waiting.pop_first()
        {
            if next.0 >= self.fresh || self.is_unpaid(&next.1) {
                size += next.1.unit().records().len();
                parcel.push(next);
            }
        }
        if parcel.is_empty() {
            return;
        }
        let is_fresh = parcel[0].0 >= self.fresh;
        self.fresh = self.fresh.max(parcel[parcel.len() - 1].0 + 1);

        let node = self.entry(0);
        if submit(&self.lab, node, &parcel, is_fresh).await {
            if self.rng.random::<f64>() < self.lab.scenario.load.resend {
                self.send_a_copy(parcel.clone());
            }
            self.turn += usize::from(self.rng.random::<f64>() < self.lab.scenario.load.rotate);
            let sent = self.lab.head.load(Relaxed);
            self.accepted.push_back(Accepted { parcel, node, sent, heard: sent });
        } else {
            self.waiting.extend(parcel);
            self.turn += 1;
            sleep(PAUSE).await;
        }
    }

    fn send_a_copy(&mut self, parcel: Parcel) {
        let further = self.rng.random_range(1..self.entries.len().max(2));
        let (lab, node) = (self.lab.clone(), self.entry(further));
        let pause = MOST_BEFORE_A_COPY.mul_f64(self.rng.random());
        tokio::spawn(async move {
            sleep(pause).await;
            submit(&lab, node, &parcel, false).await;
        });
    }

    /// The node whose turn it is, or one so many places further on.
    fn entry(&self, further: usize) -> Node {
        self.entries[(self.turn + further) % self.entries.len()]
    }
}

/// A lane waits for each reply, so a request has room for half a second of its load. With less, far nodes
/// run dry while a backlog waits in the lab.
fn most_a_request(rate: f64) -> usize {
    (rate as usize / LANES as usize / 2).clamp(USUAL_REQUEST, LARGEST_REQUEST)
}

/// Sends the plain transfers and then the bundles, and says whether all were accepted. None of a fresh parcel
/// was sent before.
async fn submit(lab: &Lab, node: Node, parcel: &Parcel, is_fresh: bool) -> bool {
    let (plain, bundles): (Vec<_>, Vec<_>) = parcel.iter().partition(|it| it.1.unit().is_plain());
    for units in [plain, bundles] {
        if !units.is_empty() && !request(lab, node, &units, is_fresh).await {
            return false;
        }
    }
    true
}

/// Records one request for units of one kind. Its reply counts transfers there, also if it is about bundles.
async fn request(lab: &Lab, node: Node, units: &[&(Serial, Signed)], is_fresh: bool) -> bool {
    let records = Vec::from_iter(units.iter().flat_map(|it| it.1.unit().records()).copied());
    let (mut serials, mut places) = (Vec::new(), Vec::new());
    for (first, it) in units {
        let rows = it.unit().payments().len();
        places.push(serials.len()..serials.len() + rows);
        serials.extend((*first..).take(rows));
    }
    let (client, sent) = (&lab.nodes[node].client, lab.now());
    let mut reply = match records[0].is_plain() {
        true => client.submit(&records).await,
        false => client.submit_bundles(&records).await,
    };
    if let Ok(reply) = &mut reply {
        let rows = |it: &Rejected| {
            let (rows, code) = (places.get(it.index).cloned().unwrap_or_default(), it.code);
            rows.map(move |index| Rejected { index, code })
        };
        let more = serials.len() - units.len();
        let rejected = Vec::from_iter(reply.rejected.iter().flat_map(rows));
        reply.accepted =
            (reply.accepted + more + reply.rejected.len()).saturating_sub(rejected.len());
        reply.rejected = rejected;
    }
    let (first, count, accepted) = (serials[0], serials.len(), reply.is_ok());
    let is_fresh = is_fresh && serials[count - 1] - first + 1 == count as u64;
    let serials = if is_fresh { Serials::Fresh { first, count } } else { Serials::Again(serials) };
    lab.recorder.note(Entry::Submission { node, sent, serials, reply: Reply::from(reply) });
    accepted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lanes_carry_twice_the_peak_if_a_reply_takes_a_quarter_of_a_second() {
        assert!(most_a_request(50_000.0) * LANES as usize * 4 >= 100_000);
        assert_eq!(most_a_request(15_000.0), USUAL_REQUEST);
        assert!(most_a_request(1e9) < MAX_BATCH);
    }
}
