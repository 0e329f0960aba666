//! One node's process. Like the real one, it only wires the parts together and does as the repair says.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_ledger::Transition;
use kestrel_repair::{Blocks, Lag, Repair, Step};
use kestrel_store::{Disk, Error, Store};
use kestrel_sync::{Misbehave, Priority, ServerConfig, Spoil, Syncer, Threads};
use kestrel_trie::Position;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use crate::archive::NodeBlocks;
use crate::net::{Link, Service};
use crate::switched::Switched;
use crate::world::{Process, SECOND, World};

struct Node {
    world: Arc<World>,
    index: usize,
    store: Store,
    syncer: Syncer,
    repair: Repair,
}

/// Starts the node again whenever an error of its disk has ended it.
pub async fn supervise(world: Arc<World>, index: usize) {
    loop {
        let Err(error) = run(&world, index).await;
        debug!(%error, "ended");
        if !world.machine(index).troubles.has_failing_disk && !matches!(error, Error::Poisoned) {
            world.fail(format!("node {index} ended on a disk that works: {error}"));
        }
        sleep(SECOND).await;
    }
}

async fn run(world: &Arc<World>, index: usize) -> Result<Infallible, Error> {
    let (life, setup, seed) = (Arc::new(()), &world.setup, world.rng.lock().random());
    let (inner, backups, fill) = {
        let mut machine = world.machine(index);
        machine.scrubbed = None;
        machine.archive.unsynced.clear();
        let backups = [machine.backup.clone(), machine.second_backup.clone()];
        (machine.disk.clone(), backups, !machine.has_fill_off)
    };
    let watcher = Arc::downgrade(world);
    inner.on_remove(move |name| {
        watcher.upgrade().iter().for_each(|it| it.check_removal(index, name))
    });
    let (store, opening) =
        Store::begin_open(Switched { inner, life: Arc::downgrade(&life) }, setup.store)?;
    store.set_synced_blocks(0);

    let link = |service| Link {
        world: world.clone(),
        from: index,
        service,
        life: Arc::downgrade(&life),
        is_far: false,
    };
    let threads = Threads::Inline;
    let config = kestrel_sync::Config { seed, threads, fill, ..Default::default() };
    let syncer = Syncer::spawn(store.clone(), link(Service::State), config)?;
    syncer.release_fill();
    let backups =
        Vec::from_iter(backups.into_iter().flatten().map(|it| Arc::new(it) as Arc<dyn Disk>));
    let config = kestrel_repair::Config {
        fees: setup.fees,
        fill,
        retain: setup.store.retain as u64,
        memory_bytes: setup.roll_bytes,
        threads,
        backups: Arc::new(move || {
            backups.iter().flat_map(|it| kestrel_store::pieces_in(it.clone())).flatten().collect()
        }),
        ..Default::default()
    };
    let blocks = || NodeBlocks { world: world.clone(), node: index };
    let piece_server = kestrel_repair::Server::new(store.clone(), blocks(), &config);
    let repair =
        Repair::new(store.clone(), syncer.clone(), blocks(), link(Service::Pieces), config)
            .searching(Link { is_far: true, ..link(Service::Pieces) });
    let state_server = kestrel_sync::Server::new(store.clone(), server_config(world, index, seed))?;
    let process = Arc::new(Process {
        store: store.clone(),
        syncer: syncer.clone(),
        repair: repair.clone(),
        state_server,
        piece_server,
    });
    world.machine(index).process = Arc::downgrade(&process);

    let node = Node { world: world.clone(), index, store, syncer, repair };
    let open_and_keep_up = async {
        node.pause(1500).await;
        opening.finish()?;
        debug!(head = ?node.store.head(), held = node.store.progress(), "opened");
        node.keep_up().await
    };
    let repairs = !world.machine(index).troubles.has_no_repair;
    tokio::select! {
        biased;
        failed = open_and_keep_up => failed,
        failed = node.follow() => failed,
        never = node.repair.run(), if repairs => Ok(never),
        never = node.take_tips() => Ok(never),
        never = node.answer_queries() => Ok(never),
    }
}

fn server_config(world: &World, index: usize, seed: u64) -> ServerConfig {
    let modes = [&Spoil::ALL[..], &[Spoil::Tease, Spoil::Busy]].concat();
    let count = if world.honest().contains(&index) { 0 } else { 2 };
    let modes = modes.sample(&mut *world.rng.lock(), count).copied().collect();
    let modes = world.machine(index).spoil.map_or(modes, |it| vec![it]);
    let misbehave = Misbehave { modes, share: 1.0, seed };
    ServerConfig { bytes_a_second: 50_000_000, cores: 1.0, threads: Threads::Inline, misbehave }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.world.counts.lock().rolled_accounts += self.repair.report().rolled_accounts;
    }
}

impl Node {
    async fn pause(&self, most_millis: u32) {
        let time = SECOND * self.world.rng.lock().random_range(1..most_millis) / 1000;
        sleep(time).await;
    }

    /// A block is shown before it is on the disk.
    async fn take_tips(&self) -> Infallible {
        loop {
            self.pause(500).await;
            let (tip, mut machine) = (self.world.tip(), self.world.machine(self.index));
            machine.archive.sync();
            let is_deaf = machine.troubles.is_cut_off || machine.troubles.hears_of_no_block;
            if !is_deaf && !machine.archive.seems_to_have(tip) {
                machine.archive.unsynced.insert(tip);
            }
        }
    }

    async fn follow(&self) -> Result<Infallible, Error> {
        let height = || self.store.head().map(|head| head.height());
        let (at_start, mut failures) = (height(), 0);
        loop {
            sleep(SECOND / 10).await;
            let tip = {
                let archive = &self.world.machine(self.index).archive;
                archive.synced_height().max(archive.unsynced.last().copied().unwrap_or(0))
            };
            let Some(head) = height() else {
                self.jump(tip)?;
                continue;
            };
            if head >= tip {
                continue;
            }
            let tip = self.world.ledger.lock().block(tip);
            let lag = Lag { head, tip: &tip, failures, is_starting: height() == at_start };
            match self.repair.step(lag).await {
                Step::Jump => self.jump(tip.height())?,
                Step::Replay(heights) => self.replay(heights).await?,
            }
            if height() != Some(head) {
                failures = 0;
            } else if !self.store.is_opening() && self.repair.is_served(&tip).await {
                failures += 1;
            }
        }
    }

    fn jump(&self, height: u64) -> Result<(), Error> {
        let Self { world, index, store, .. } = self;
        let mut machine = world.machine(*index);
        let can_seal = machine.knows_its_disk() && !machine.troubles.has_failing_disk;
        machine.archive.sync();
        machine.jumped = Some(Instant::now());
        drop(machine);
        let from = store.head().map_or(0, |head| head.height());
        if can_seal && store.is_complete() && !world.is_durable(*index, from) {
            world.fail(format!("node {index} jumped from a whole state that it had not sealed"));
        }
        debug!(from, to = height, held = store.progress(), sealed = ?store.sealed(), "jumps");
        world.counts.lock().jumps += 1;
        let root = world.ledger.lock().root(height);
        store.jump(height, root).map(drop)
    }

    async fn replay(&self, heights: RangeInclusive<u64>) -> Result<(), Error> {
        let blocks = NodeBlocks { world: self.world.clone(), node: self.index };
        let _ = timeout(SECOND, blocks.fetch(heights.clone())).await;
        for height in heights {
            let Some(block) = blocks.block(height).await else { break };
            let (head, keys, deadline) = (
                self.store.head().unwrap(),
                block.keys(kestrel_ledger::testing::FREE.chain_id()),
                Instant::now() + 2 * SECOND,
            );
            let Ok(witness) = self.syncer.load(&head, &keys, Priority::Witness, deadline).await
            else {
                break;
            };
            let setup = &self.world.setup;
            let (_, update) =
                Transition::compute(witness, &block, setup.rules(block.height())).unwrap();
            let next = self.syncer.stage(&head, update)?;
            assert_eq!(next.root(), block.header().state_root, "a node computed a wrong root");
            self.store.finalize(&next)?;
        }
        Ok(())
    }

    async fn answer_queries(&self) -> Infallible {
        loop {
            self.pause(8000).await;
            let Some(head) = self.store.head() else { continue };
            let (keys, deadline) =
                ([self.world.ledger.lock().any_address().key()], Instant::now() + SECOND);
            if let Ok(proof) = self.syncer.load(&head, &keys, Priority::Query, deadline).await {
                let right = self.world.ledger.lock().get(&keys[0], head.height());
                assert_eq!(proof.get(&keys[0]), right, "a wrong answer");
            }
        }
    }

    async fn keep_up(&self) -> Result<Infallible, Error> {
        loop {
            self.pause(400).await;
            let troubles = self.world.machine(self.index).troubles;
            if troubles.has_no_upkeep {
                continue;
            }
            while self.maintain()? {
                self.pause(60).await;
            }
            // A further lap would find nothing new, unless files come back.
            let is_due = self.world.machine(self.index).scrubbed.is_none();
            if is_due && self.world.rng.lock().random_ratio(1, 15) {
                self.scrub()?;
            }
        }
    }

    fn maintain(&self) -> Result<bool, Error> {
        let disk = self.world.machine(self.index).disk.clone();
        let before = self.world.machine(self.index).troubles.decays.then(|| disk.list().unwrap());
        let has_more = self.store.maintain()?;
        let is_new = |name: &String| before.as_ref().is_some_and(|it| !it.contains(name));
        for name in before.iter().flat_map(|_| disk.list().unwrap()).filter(is_new) {
            self.world.harm(self.index, || self.world.rot(&disk, &name, 1, true));
        }
        Ok(has_more)
    }

    fn scrub(&self) -> Result<(), Error> {
        match self.store.scrub(Position::ROOT.first_key(), 1 << 30) {
            Err(Error::DiskAway) => return Ok(()),
            lap => lap?,
        };
        let mut machine = self.world.machine(self.index);
        machine.scrubbed = self.store.head().map(|_| Instant::now());
        machine
            .archive
            .rotten
            .clone()
            .into_iter()
            .for_each(|it| machine.archive.drop_if_rotten(it));
        Ok(())
    }
}
