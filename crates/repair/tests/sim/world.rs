//! All that outlasts a process: the chain, and each machine's disk, blocks and link.

use std::collections::BTreeSet;
use std::hash::DefaultHasher;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kestrel_ledger::Fees;
use kestrel_repair::Repair;
use kestrel_store::{MemoryDisk, Store};
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::ledger::Ledger;

pub const SECOND: Duration = Duration::from_secs(1);
/// A node's report, and its choice of blocks to keep, are at most so old.
const REPORT_AGE: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub nodes: usize,
    /// The last so many nodes lie, and their disks count for nothing.
    pub liars: usize,
    pub accounts: usize,
    /// In genesis.
    pub least_balance: u64,
    pub fees: Fees,
    /// The first height at which no block hides what a transfer cost.
    pub upgrade_at: u64,
    /// No earlier block pays an empty account.
    pub pays_empty_from: u64,
    /// The first height of protocol 2.
    pub switch_at: u64,
    /// The first of protocol 3, which is no lower.
    pub trailers_from: u64,
    pub store: kestrel_store::Config,
    pub roll_bytes: usize,
    /// How many blocks nodes keep that nothing else needs.
    pub history: u64,
}

impl Setup {
    pub fn rules(&self, height: u64) -> kestrel_ledger::Rules {
        let switches = [self.switch_at, self.trailers_from].into_iter().filter(|it| *it <= height);
        self.fees.in_block(1 + switches.count() as u32, height)
    }
}

pub struct World {
    pub setup: Setup,
    pub ledger: Mutex<Ledger>,
    pub rng: Mutex<ChaCha8Rng>,
    machines: Vec<Mutex<Machine>>,
    /// As the oracle found it after the last fault.
    pub is_recoverable: Mutex<bool>,
    /// Of every message.
    pub trace: Mutex<DefaultHasher>,
    pub counts: Mutex<Counts>,
    /// What a task that nobody awaits has found wrong.
    pub failure: Mutex<Option<String>>,
}

/// How much a run has put to the test.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub deleted_pieces: u64,
    pub dropped_last_blocks: u64,
    pub jumps: u64,
    pub read_blocks: u64,
    pub rolled_accounts: u64,
    pub piece_bytes: u64,
}

#[derive(Clone, Default)]
pub struct Archive {
    /// It has a checkpoint from after two switches, and nothing older.
    pub lacks_handovers: bool,
    pub headers: BTreeSet<u64>,
    pub blocks: BTreeSet<u64>,
    /// Among the blocks, and not yet noticed.
    pub rotten: BTreeSet<u64>,
    /// Beside the blocks, and in memory only.
    pub unsynced: BTreeSet<u64>,
    /// What reading a block takes.
    pub read_time: Option<Duration>,
    pub reads: u64,
}

#[derive(Default)]
pub struct Machine {
    pub disk: MemoryDisk,
    pub backup: Option<MemoryDisk>,
    /// The oracle does not read it, so it may be of another chain.
    pub second_backup: Option<MemoryDisk>,
    pub has_fill_off: bool,
    /// It is in no other node's working set.
    pub is_far: bool,
    /// The one way in which it spoils the state that it serves, if it is a liar.
    pub spoil: Option<kestrel_sync::Spoil>,
    /// What it takes to answer a request for pieces.
    pub piece_time: Option<Duration>,
    /// The keys that it first asked a peer for pieces of, other than in a survey.
    pub first_asked_for: Option<kestrel_trie::Position>,
    pub archive: Archive,
    pub process: Weak<Process>,
    pub troubles: Troubles,
    /// When this process first read all of its disk after the last damage.
    pub scrubbed: Option<Instant>,
    pub jumped: Option<Instant>,
}

/// Faults that pass.
#[derive(Clone, Copy, Default)]
pub struct Troubles {
    pub is_cut_off: bool,
    pub has_failing_disk: bool,
    pub has_no_upkeep: bool,
    pub hears_of_no_block: bool,
    /// A process that starts now only serves.
    pub has_no_repair: bool,
    /// New files rot before the store's next turn.
    pub decays: bool,
}

pub struct Process {
    pub store: Store,
    pub syncer: kestrel_sync::Syncer,
    pub repair: Repair,
    pub state_server: kestrel_sync::Server,
    pub piece_server: kestrel_repair::Server,
}

impl World {
    pub fn new(setup: Setup) -> Self {
        let ledger = Mutex::new(Ledger::new(&setup));
        let rng = Mutex::new(ChaCha8Rng::seed_from_u64(!setup.seed));
        let machines = (0..setup.nodes).map(|_| Mutex::default()).collect();
        let (is_recoverable, trace, counts, failure) = Default::default();
        Self { setup, ledger, rng, machines, is_recoverable, trace, counts, failure }
    }

    pub fn machine(&self, node: usize) -> MutexGuard<'_, Machine> {
        self.machines[node].try_lock().expect("there is one thread")
    }

    pub fn disks(&self, node: usize) -> impl Iterator<Item = MemoryDisk> + use<> {
        let machine = self.machine(node);
        [machine.disk.clone()].into_iter().chain(machine.backup.clone())
    }

    pub fn honest(&self) -> std::ops::Range<usize> {
        0..self.setup.nodes - self.setup.liars
    }

    pub fn tip(&self) -> u64 {
        self.ledger.lock().tip()
    }

    pub fn process(&self, node: usize) -> Option<Arc<Process>> {
        self.machine(node).process.upgrade()
    }

    /// The process of `to`, if `from` can reach it.
    pub fn reach(&self, from: usize, to: usize) -> Option<Arc<Process>> {
        let is_cut = [from, to].iter().any(|node| self.machine(*node).troubles.is_cut_off);
        self.process(to).filter(|_| !is_cut)
    }

    pub fn fail(&self, why: String) {
        tracing::error!(why);
        self.failure.lock().get_or_insert(why);
    }
}

impl Archive {
    pub fn add(&mut self, height: u64) {
        self.headers.insert(height);
        self.blocks.insert(height);
    }

    pub fn sync(&mut self) {
        std::mem::take(&mut self.unsynced).into_iter().for_each(|height| self.add(height));
    }

    pub fn seems_to_have(&self, height: u64) -> bool {
        height == 0 || self.blocks.contains(&height) || self.unsynced.contains(&height)
    }

    pub fn has_sound(&self, height: u64) -> bool {
        self.blocks.contains(&height) && !self.rotten.contains(&height)
    }

    pub fn synced_height(&self) -> u64 {
        self.headers.last().copied().unwrap_or(0)
    }

    pub fn drop_if_rotten(&mut self, height: u64) {
        if self.rotten.remove(&height) {
            self.blocks.remove(&height);
        }
    }
}

impl Machine {
    /// Whether it has had the chance to act on all damage to its disk.
    pub fn knows_its_disk(&self) -> bool {
        self.scrubbed.is_some_and(|at| at.elapsed() > REPORT_AGE)
    }

    pub fn has_just_jumped(&self) -> bool {
        self.jumped.is_some_and(|at| at.elapsed() <= REPORT_AGE)
    }
}
