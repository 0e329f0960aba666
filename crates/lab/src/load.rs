//! Open-loop load: transfers fall due on a schedule that nothing the nodes do can slow.
//!
//! Each of a few lanes has a thread that signs ahead of time and a task that delivers. A node that
//! is slow, full or dead makes transfers late, and their finality counts from when they were due.

mod mix;
mod submitter;
mod traffic;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::{Result, anyhow};
use kestrel_ledger::{Transfer, Unit};
use tokio::sync::mpsc;

use self::{mix::Mix, submitter::Submitter, traffic::Traffic};
use crate::{
    accounts::LANES,
    lab::{Lab, Pending},
    record::{Batch, Bundle, Entry, Serial},
    scenario::Node,
};

const TICKS_A_SECOND: u64 = 10;

/// Units that travel together, each with the serial of its first transfer.
type Parcel = Vec<(Serial, Signed)>;

/// The records of a plain transfer or a bundle.
#[derive(Clone)]
enum Signed {
    Plain([Transfer; 1]),
    Bundle(Vec<Transfer>),
}

impl Signed {
    fn unit(&self) -> Unit<'_> {
        let records = match self {
            Self::Plain(only) => &only[..],
            Self::Bundle(all) => all,
        };
        Unit::all(records).next().expect("it has a record")
    }
}

/// The running load.
pub struct Generator {
    shared: Arc<Shared>,
    lanes: Vec<JoinHandle<Result<()>>>,
}

#[derive(Default)]
struct Shared {
    stopped: AtomicBool,
    serials: AtomicU64,
}

impl Generator {
    /// Transfers fall due from the first final block on.
    pub fn start(lab: &Arc<Lab>, entries: &[Node]) -> Self {
        let shared = Arc::new(Shared::default());
        let lane = |lane: u64| {
            let (parcels, inbox) = mpsc::unbounded_channel();
            let first = lane as usize * entries.len().div_ceil(LANES as usize);
            let rng = lab.rng("resend", lane as usize);
            tokio::spawn(Submitter::new(lab.clone(), entries.to_vec(), first, rng).run(inbox));
            let (lab, shared) = (lab.clone(), shared.clone());
            thread::spawn(move || run_lane(&lab, &shared, lane, &parcels))
        };
        Self { lanes: (0..LANES).map(lane).collect(), shared }
    }

    /// No more fall due. Those that did are still delivered.
    pub fn stop(self) -> Result<()> {
        self.shared.stopped.store(true, Relaxed);
        self.lanes
            .into_iter()
            .try_for_each(|lane| lane.join().map_err(|_| anyhow!("a lane panicked"))?)
    }
}

/// Draws and signs one lane's transfers, and hands them to its submitter as they fall due.
fn run_lane(
    lab: &Lab,
    shared: &Shared,
    lane: u64,
    parcels: &mpsc::UnboundedSender<Parcel>,
) -> Result<()> {
    let load = &lab.scenario.load;
    let mut mix = Mix::new(&lab.accounts, load, lane, lab.rng("load", lane as usize));
    let mut traffic = Traffic::new(load, lab.rng("traffic", 0));
    let slots_a_second = (LANES * TICKS_A_SECOND) as f64;
    let (mut began, mut owed, mut bundled) = (None, 0.0, 0.0);

    // The lanes take the slots in turn, so that the load is even within a tick.
    for slot in (lane..).step_by(LANES as usize) {
        let due = slot as f64 / slots_a_second;
        let (mut drawn, mut bundles) = (Vec::new(), Vec::new());
        if lab.head.load(Relaxed) > 0 {
            let phase = traffic.at(due - *began.get_or_insert(due));
            let ramp = if due < load.ramp_s.into() { due / f64::from(load.ramp_s) } else { 1.0 };
            owed += phase.rate * ramp * *lab.surge.lock() / slots_a_second;
            bundled +=
                if lab.has_bundles.load(Relaxed) { owed.floor() * load.bundles } else { 0.0 };
            drawn = mix.draw((owed as u64).saturating_sub(bundled as u64), &phase);
            bundles = mix.bundle(bundled as usize, &phase, lab.head.load(Relaxed), &mut drawn);
            (owed, bundled) = (f64::fract(owed), f64::fract(bundled));
            drawn.extend(mix.burst(lab.burst.swap(0, Relaxed), &phase));
        }
        let (mut signed, mut coming, mut at) = (Vec::new(), bundles.iter().peekable(), 0);
        while let Some(&(payment, flaw)) = drawn.get(at) {
            let unit = match coming.next_if(|it| it.0 == at) {
                Some(&Bundle(_, rows, last)) => Signed::Bundle(mix::seal(
                    &lab.accounts,
                    &lab.chain_id,
                    &drawn[at..][..rows],
                    last,
                )?),
                None => Signed::Plain([mix::sign(&lab.accounts, &lab.chain_id, payment, flaw)]),
            };
            let index = at as u64;
            at += unit.unit().payments().len();
            signed.push((index, unit));
        }

        thread::sleep(lab.recorder.clock.instant(due).saturating_duration_since(Instant::now()));
        if shared.stopped.load(Relaxed) {
            break;
        }
        if drawn.is_empty() {
            continue;
        }
        let first = shared.serials.fetch_add(drawn.len() as u64, Relaxed);
        let parcel: Parcel = signed.into_iter().map(|(at, it)| (first + at, it)).collect();
        let records = (first..).zip(parcel.iter().flat_map(|(_, it)| it.unit().payments()));
        let pending = records.zip(&drawn).map(|((serial, transfer), (payment, flaw))| {
            (*transfer, Pending { serial, to: payment.1, valid: flaw.is_none() })
        });
        lab.pending.lock().extend(pending);
        let flaws = drawn.iter().enumerate().filter_map(|(at, (_, flaw))| Some((at, (*flaw)?)));
        let transfers = drawn.iter().map(|(payment, _)| *payment).collect();
        lab.recorder.note_at(
            due,
            Entry::Batch(Batch { first, transfers, flaws: flaws.collect(), bundles }),
        );
        parcels.send(parcel)?;
    }
    Ok(())
}
