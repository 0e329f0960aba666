//! A network that is running, and what is asked of it once faults have ended.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kestrel_store::{MemoryDisk, Store};
use rand::RngExt;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tracing::{Instrument, debug, error_span};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::faults::{Fault, Stop};
use crate::process::supervise;
use crate::world::{Archive, SECOND, Setup, World};

const TIME_TO_SETTLE: Duration = Duration::from_secs(600);

struct SimulatedTime(Instant);

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> std::fmt::Result {
        write!(out, "{:7.3}", self.0.elapsed().as_secs_f64())
    }
}

/// Runs on one thread and a clock that moves only when everything waits. `RUST_LOG=debug` shows it.
pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
        let log = log.with_timer(SimulatedTime(Instant::now())).with_ansi(false).with_test_writer();
        let _log = tracing::subscriber::set_default(log.finish());
        test.await
    })
}

pub struct Run {
    pub world: Arc<World>,
    processes: Vec<Option<JoinHandle<()>>>,
    old_disks: Vec<Option<(MemoryDisk, Archive)>>,
}

impl Run {
    /// The first `founders` nodes have the state of genesis, and the others are blank.
    pub fn new(setup: Setup, founders: usize) -> Self {
        let (nodes, world) = (setup.nodes, Arc::new(World::new(setup)));
        let (genesis, state) = (MemoryDisk::new(), world.ledger.lock().state(0));
        let store = Store::open_on(genesis.clone(), world.setup.store).unwrap();
        store.load(state.leaves().iter().copied()).unwrap();
        (0..founders).for_each(|node| world.machine(node).disk = genesis.synced_copy());
        let processes = (0..nodes).map(|_| None).collect();
        let mut run = Self { world, processes, old_disks: vec![None; nodes] };
        (0..nodes).for_each(|node| run.start(node));
        run
    }

    pub fn start(&mut self, node: usize) {
        let process = supervise(self.world.clone(), node).instrument(error_span!("node", node));
        self.processes[node].get_or_insert_with(|| tokio::spawn(process));
    }

    /// Lets time pass, and fails if any node has gone wrong.
    pub async fn wait(&mut self, time: Duration) {
        sleep(time).await;
        for process in self.processes.iter_mut().flatten().filter(|it| it.is_finished()) {
            process.now_or_never().unwrap().unwrap();
        }
        if let Some(why) = self.world.failure.lock().take() {
            panic!("{why}");
        }
    }

    /// Makes a block final, which these nodes have synced.
    pub fn grow(&self, transfers: usize, voters: impl IntoIterator<Item = usize>) {
        let (old_tip, voters) = (self.world.tip(), Vec::from_iter(voters));
        self.world.ledger.lock().grow(transfers);
        for node in voters {
            let archive = &mut self.world.machine(node).archive;
            archive.rotten.remove(&old_tip);
            (old_tip.max(1)..=old_tip + 1).for_each(|height| archive.add(height));
        }
    }

    pub async fn inflict(&mut self, node: usize, fault: Fault) {
        let world = self.world.clone();
        debug!(node, ?fault, tip = world.tip());
        self.check_report(node);
        match fault {
            Fault::Stop(stop) => {
                self.kill(node).await;
                self.leave(node, stop);
            }
            Fault::Damage(damage) => world.harm(node, || world.damage(node, damage)),
            Fault::Trouble(trouble) => world.trouble(node, trouble),
            Fault::Backup => {
                let machine = world.machine(node);
                self.old_disks[node] = Some((machine.disk.synced_copy(), machine.archive.clone()));
            }
        }
    }

    pub async fn kill(&mut self, node: usize) {
        let Some(process) = self.processes[node].take() else { return };
        process.abort();
        assert!(process.await.unwrap_err().is_cancelled(), "node {node} panicked");
    }

    /// Gives a machine the disk that it has after a `stop`.
    fn leave(&self, node: usize, stop: Stop) {
        let (world, old) = (&self.world, self.old_disks[node].as_ref());
        let change = || {
            let machine = &mut *world.machine(node);
            match (stop, old) {
                (Stop::Kill, _) => {}
                (Stop::PowerCut, _) | (Stop::OldDisk, None) => {
                    machine.disk = machine.disk.after_power_loss(world.rng.lock().random());
                }
                (Stop::OldDisk, Some((disk, archive))) => {
                    (machine.disk, machine.archive) = (disk.synced_copy(), archive.clone());
                }
                (Stop::WipeState, _) => {
                    (machine.disk, machine.backup) =
                        (MemoryDisk::new(), old.map(|it| it.0.clone()));
                }
                (Stop::WipeAll, _) => (machine.disk, machine.archive) = Default::default(),
            }
        };
        world.harm(node, change);
    }

    /// A node that says that it is durable must be, as far as it can know.
    fn check_report(&self, node: usize) {
        let Some(process) = self.world.process(node) else { return };
        let machine = self.world.machine(node);
        let is_current = machine.knows_its_disk() && !machine.has_just_jumped();
        let head = process.store.head().map_or(0, |head| head.height());
        // An old disk's state can be ahead of its blocks, and the tip may have come a moment ago.
        let is_dated = machine.archive.seems_to_have(head);
        drop(machine);
        if is_current && is_dated && process.repair.report().durable {
            assert!(
                self.world.is_durable(node, head),
                "node {node} falsely says that it is durable"
            );
        }
    }

    fn is_well(&self, node: usize) -> bool {
        self.world.process(node).is_some_and(|process| {
            process.store.head().is_some_and(|head| head.height() == self.world.tip())
                && process.store.is_complete()
                && process.repair.report().durable
                && process.repair.report().missing.is_empty()
        })
    }

    fn names_what_is_lost(&self, node: usize) -> bool {
        let report = self.world.process(node).map(|process| process.repair.report());
        report.is_some_and(|report| report.missing.iter().any(|it| self.world.lacks(it)))
    }

    /// Ends all faults. Every honest node must then become complete and durable if the oracle allows it,
    /// and else name something that is really lost. Returns whether all became so.
    pub async fn settle(&mut self) -> bool {
        let (world, began) = (self.world.clone(), Instant::now());
        for node in 0..world.setup.nodes {
            world.calm(node);
            world.disks(node).for_each(|disk| world.heal(&disk));
            world.machine(node).scrubbed = None;
            self.start(node);
        }
        world.harm(0, || ());
        debug!(tip = world.tip(), is_recoverable = *world.is_recoverable.lock(), "calm");
        loop {
            self.wait(2 * SECOND).await;
            if world.honest().all(|node| world.machine(node).knows_its_disk()) {
                let unwell = Vec::from_iter(world.honest().filter(|node| !self.is_well(*node)));
                let may_refuse = !*world.is_recoverable.lock();
                if unwell.iter().all(|node| may_refuse && self.names_what_is_lost(*node)) {
                    world.harm(0, || ());
                    if unwell.is_empty() || !*world.is_recoverable.lock() {
                        break;
                    }
                }
            }
            assert!(began.elapsed() < TIME_TO_SETTLE, "it does not settle: {}", self.describe());
        }
        world.honest().filter(|node| self.is_well(*node)).for_each(|node| self.audit(node));
        self.wait(Duration::ZERO).await;
        world.honest().all(|node| self.is_well(node))
    }

    /// Reads every account from the store alone.
    fn audit(&self, node: usize) {
        self.check_report(node);
        let head = self.world.process(node).unwrap().store.head().unwrap();
        let state = self.world.ledger.lock().state(head.height());
        let keys = Vec::from_iter(state.leaves().iter().map(|leaf| leaf.key));
        assert!(
            head.prove(&keys).unwrap() == state,
            "node {node} falsely says that it is complete"
        );
    }

    fn describe(&self) -> String {
        let world = &self.world;
        let mut text = format!("tip {}, recoverable: {}", world.tip(), world.can_recover());
        for (node, process) in world.honest().filter_map(|it| Some((it, world.process(it)?))) {
            let (store, report) = (&process.store, process.repair.report());
            let (head, held) = (store.head().map(|head| head.height()), store.progress());
            let scrubbed = world.machine(node).knows_its_disk();
            text +=
                &format!("\n{node}: {head:?} {held} {scrubbed} {:?} {report:?}", store.sealed());
        }
        text
    }
}
