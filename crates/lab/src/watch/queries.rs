//! Probes, floods of cold queries, questions about transfers, and audits.

use std::{
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use kestrel_client::{AccountQuery, AccountsQuery, Client};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, Interval, interval_at, sleep};

use crate::{
    accounts::{Accounts, address_of},
    judge::MAX_BLOCKS_BEHIND,
    lab::Lab,
    record::{Audit, Entry, Number, Purpose, Query, Reply},
    scenario::Node,
};

const PROBES: [Purpose; 5] =
    [Purpose::Cold, Purpose::Cold, Purpose::Cold, Purpose::Absent, Purpose::Changed];
/// How far back a query for many accounts may go: a little beyond what the fault scenarios retain.
const BULK_BLOCKS_BACK: u64 = 24;
const AUDIT_TIMEOUT: Duration = Duration::from_secs(10);
const AUDIT_TRIES: usize = 3;
const AUDIT_AT_ONCE: usize = 8;

/// Chooses the accounts for one node's queries.
struct Picker<'a> {
    lab: &'a Lab,
    rng: ChaCha8Rng,
    /// Walks the unseen accounts, so that none is asked for twice before all were.
    cursor: u64,
}

impl<'a> Picker<'a> {
    fn new(lab: &'a Lab, mut rng: ChaCha8Rng) -> Self {
        Self { cursor: rng.random::<u32>().into(), lab, rng }
    }

    fn pick(&mut self, purpose: Purpose) -> Number {
        let accounts = &self.lab.accounts;
        match purpose {
            Purpose::Cold | Purpose::Flood => {
                let unseen = accounts.unseen();
                self.cursor += 1;
                unseen.start + self.cursor % (unseen.end - unseen.start)
            }
            Purpose::Absent => self.rng.random_range(Accounts::ABSENT),
            Purpose::Changed => self.lab.changed.lock().choose(&mut self.rng).copied().unwrap_or(0),
            Purpose::Audit => match self.rng.random_range(0..10) {
                0 => self.pick(Purpose::Absent),
                1 => self.pick(Purpose::Changed),
                2 => self.rng.random_range(accounts.hot()),
                _ => self.rng.random_range(0..accounts.population.accounts),
            },
        }
    }
}

/// Asks on a fixed schedule, however the node answers.
pub async fn probe(lab: Arc<Lab>, node: Node) {
    let (watch, watched) = (&lab.scenario.watch, &lab.nodes[node]);
    let mut picker = Picker::new(&lab, lab.rng("probe", node));
    let mut purposes = PROBES.into_iter().cycle();
    let mut changes = watched.measured.subscribe();
    loop {
        let measured = *changes.borrow_and_update();
        let mut probes = schedule(if measured { watch.probes } else { watch.background_probes });
        let mut flood = schedule(if measured { watch.cold_queries } else { 0.0 });
        loop {
            let purpose = tokio::select! {
                () = tick(&mut probes) => purposes.next().unwrap_or(Purpose::Cold),
                () = tick(&mut flood) => Purpose::Flood,
                _ = changes.changed() => break,
            };
            if measured || watched.up.load(Relaxed) {
                let (lab, account) = (lab.clone(), picker.pick(purpose));
                let proved = picker.rng.random::<f64>() < watch.proofs;
                let min_height =
                    proved.then(|| lab.head.load(Relaxed).saturating_sub(MAX_BLOCKS_BEHIND));
                tokio::spawn(async move {
                    ask(&lab, &lab.nodes[node].client, node, purpose, account, min_height).await
                });
            }
        }
    }
}

/// Asks for many accounts of all kinds at once, half of the time at an earlier height.
pub async fn ask_in_bulk(lab: Arc<Lab>, node: Node) {
    let (watch, mut picker) = (&lab.scenario.watch, Picker::new(&lab, lab.rng("bulk", node)));
    let mut questions = schedule(watch.bulk_queries);
    loop {
        tick(&mut questions).await;
        if !lab.nodes[node].up.load(Relaxed) {
            continue;
        }
        let accounts =
            Vec::from_iter((0..watch.bulk_accounts).map(|_| picker.pick(Purpose::Audit)));
        let back =
            picker.rng.random_bool(0.5).then(|| picker.rng.random_range(0..BULK_BLOCKS_BACK));
        let height = back.map(|back| lab.head.load(Relaxed).saturating_sub(back));
        let addresses =
            accounts.iter().map(|it| address_of(&lab.accounts.population, *it)).collect();
        let lab = lab.clone();
        tokio::spawn(async move {
            let (query, asked) = (AccountsQuery { addresses, height, proof: true }, lab.now());
            let answer = lab.nodes[node].client.accounts(&query).await;
            answer.iter().for_each(|answer| lab.reached(node, answer.height));
            let reply = Reply::from(answer.map(Box::new));
            lab.recorder.note(Entry::BulkQuery { node, asked, accounts, height, reply });
        });
    }
}

/// Asks what became of transfers from all over the chain.
pub async fn ask_fates(lab: Arc<Lab>, node: Node) {
    let (watched, mut rng) = (&lab.nodes[node], lab.rng("fates", node));
    let mut questions = schedule(lab.scenario.watch.fates);
    loop {
        tick(&mut questions).await;
        let sample = lab.final_samples.lock().choose(&mut rng).copied();
        if let Some((serial, id)) = sample.filter(|_| watched.up.load(Relaxed)) {
            let lab = lab.clone();
            tokio::spawn(async move {
                let asked = lab.now();
                let reply = Reply::from(lab.nodes[node].client.transfer(&id).await);
                lab.recorder.note(Entry::Fate { node, asked, serial, reply });
            });
        }
    }
}

fn schedule(per_second: f64) -> Option<Interval> {
    let period = Duration::try_from_secs_f64(1.0 / per_second).ok()?;
    // Out of step, so that the lab's queries to a herd do not queue behind each other.
    Some(interval_at(Instant::now() + period.mul_f64(rand::random()), period))
}

async fn tick(schedule: &mut Option<Interval>) {
    match schedule {
        Some(interval) => drop(interval.tick().await),
        None => pending().await,
    }
}

/// Records one query, and says whether it was answered.
async fn ask(
    lab: &Lab,
    client: &Client,
    node: Node,
    purpose: Purpose,
    account: Number,
    min_height: Option<u64>,
) -> bool {
    let address = address_of(&lab.accounts.population, account);
    let options =
        AccountQuery { stale: purpose == Purpose::Audit, min_height, proof: min_height.is_some() };
    let asked = lab.now();
    let answer = client.account(&address, options).await;
    let answered = answer.as_ref().map(|answer| lab.reached(node, answer.height)).is_ok();
    let reply = Reply::from(answer.map(Box::new));
    lab.recorder.note(Entry::Query(Query { node, asked, purpose, account, min_height, reply }));
    answered
}

/// Asks a node for random accounts. `isolated` says that the caller has cut it off.
pub async fn audit(lab: &Lab, node: Node, isolated: bool) {
    let client = &lab.nodes[node].client.clone().with_timeout(AUDIT_TIMEOUT);
    let mut picker = Picker::new(lab, lab.rng(&format!("audit/{}", lab.head.load(Relaxed)), node));
    let (began, before) = (lab.now(), client.status().await.ok());
    let insist = |account| async move {
        for _ in 0..AUDIT_TRIES {
            if ask(lab, client, node, Purpose::Audit, account, None).await {
                return true;
            }
            sleep(Duration::from_millis(500)).await;
        }
        false
    };
    let accounts = (0..lab.scenario.watch.audit).map(|_| picker.pick(Purpose::Audit));
    let answers = stream::iter(accounts).map(insist).buffer_unordered(AUDIT_AT_ONCE);
    let answered_all = answers.all(std::future::ready).await;

    let after = client.status().await.ok();
    let silent =
        before.as_ref().zip(after).is_some_and(|(a, b)| a.bytes_received == b.bytes_received);
    let claimed_complete = before.is_some_and(|status| status.complete);
    let cut_off = isolated || silent;
    lab.recorder.note(Entry::Audit(Audit { node, began, claimed_complete, cut_off, answered_all }));
}
