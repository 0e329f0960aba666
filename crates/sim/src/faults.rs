//! Carries out the steps of a storm.

use std::{cell::Cell, fmt::Debug, time::Duration};

use futures::future::join_all;

use crate::{
    disk::{
        Damage::{self, FlippedBit, Unreadable, Zeros},
        Disk,
    },
    network::Link,
    payers::Payers,
    plan::{Fault, Step},
    record::{Loss, Seen},
    scheduler::{any_below, any_micros, any_of, happens, now, reseed, sleep, timeout},
    world::{Node, World},
};

/// As in `deploy/kestrel.service`.
const STOP_WITHIN: Duration = Duration::from_secs(30);
/// Where under `data` a disk may be damaged.
const FOLDERS: [&str; 4] = ["", "/state", "/chain", "/consensus"];

/// Returns once every fault of the storm has ended.
pub async fn storm(world: &World, payers: &Payers<'_>, steps: &[Step]) {
    join_all(steps.iter().map(|step| take_step(world, payers, step))).await;
}

async fn take_step(world: &World, payers: &Payers<'_>, step: &Step) {
    let Step { fault, after, lasts, .. } = *step;
    let nodes = Vec::from_iter(step.nodes.iter().map(|index| &world.nodes[*index]));
    let image_age = any_micros(0..1 + after.as_micros() as u64);
    sleep(after - image_age).await;
    let take_image =
        |node: &&Node| (fault == Fault::OldDisk).then(|| node.machine.disk.borrow().clone());
    let images = Vec::from_iter(nodes.iter().map(take_image));
    sleep(image_age).await;
    // A node is idle most of the time, and the moments that matter are among its syncs.
    if happens(0.5) {
        let machine = &nodes[0].machine;
        let count = machine.syncs.get() + 1 + any_below(10);
        timeout(Duration::from_secs(1), machine.sync_began.until(|| machine.syncs.get() >= count))
            .await;
        sleep(any_micros(0..4000)).await;
    }
    world.operator.log(format_args!("{fault:?} begins on {:?}", step.nodes));
    // So a seed keeps its faults when the program changes.
    reseed(step.seed);
    match fault {
        Fault::Burst => payers.pay(any_below(2000), nodes[0]).await,
        Fault::Partition => partition(world, step).await,
        Fault::AddValidator | Fault::RemoveValidator => change_set(world, fault, nodes[0]).await,
        _ => {
            let strike = |(&node, image)| Strike { world, node, lasts }.with(fault, image);
            join_all(nodes.iter().zip(images).map(strike)).await;
        }
    }
    world.operator.log(format_args!("{fault:?} ends on {:?}", step.nodes));
}

async fn partition(world: &World, step: &Step) {
    let (mut sides, bridges) = ([Vec::new(), Vec::new()], any_of([0.0, 0.0, 0.4]));
    for node in &world.nodes {
        let is_named = step.nodes.contains(&node.index);
        if is_named || !happens(bridges) {
            sides[usize::from(is_named)].push(node.machine.host.address);
        }
    }
    world.operator.log(format_args!("the sides are {sides:?}"));
    let _partition = world.network.partition(sides);
    sleep(step.lasts).await;
}

/// The command may refuse a change that is not safe amid the other faults, as it would for an operator.
async fn change_set(world: &World, fault: Fault, node: &Node) {
    let change = if fault == Fault::AddValidator {
        let candidate =
            world.start(&world.operator, &format!("validator candidate --home {}", node.home()));
        candidate.ended().await;
        let mut disk = world.operator.disk.borrow_mut();
        disk.put("/candidate.json", candidate.output().as_bytes()).expect("a run adds only one");
        "add /candidate.json".to_owned()
    } else {
        let key = &world.genesis["validators"][node.index]["mesh_key"];
        format!("remove {}", key.as_str().unwrap_or_default())
    };
    govern(world, &change).await;
}

/// Tries amid the faults to bring a chain of protocol 2 to the next, until a block has a trailer.
pub async fn switch_protocol(world: &World) {
    while world.genesis["protocol"] == 2 && !world.record.borrow().has_trailers() {
        sleep(any_micros(3_000_000..15_000_000)).await;
        let epoch = (world.record.borrow().height() + 8) / world.plan.epoch_blocks + 1;
        govern(world, &format!("switch --protocol 3 --epoch {epoch}")).await;
        sleep(Duration::from_secs(8 + world.plan.epoch_blocks)).await;
    }
}

async fn govern(world: &World, change: &str) {
    let keys = "--key /net/governance/0.key --key /net/governance/1.key";
    let chain = format!("--genesis /net/genesis.json --api http://{}", world.any_node().api());
    let command = world.start(&world.operator, &format!("validator {change} {keys} {chain}"));
    timeout(Duration::from_secs(15), command.ended()).await;
    command.kill();
}

/// One fault of one node.
#[derive(Clone, Copy)]
struct Strike<'a> {
    world: &'a World,
    node: &'a Node,
    lasts: Duration,
}

impl Strike<'_> {
    async fn with(self, fault: Fault, old_disk: Option<Disk>) {
        let (Self { node, lasts, .. }, millis) = (self, Duration::from_millis);
        let (troubles, link) = (&node.machine.troubles, &node.machine.host.link);
        match fault {
            Fault::Stop => self.stop().await,
            Fault::Kill | Fault::PowerCut => {
                let _hold = if fault == Fault::Kill { node.kill() } else { node.cut_power() };
                sleep(lasts).await;
            }
            Fault::Pause => {
                let process = node.process().inspect(|it| it.set_paused(true));
                sleep(lasts).await;
                process.inspect(|it| it.set_paused(false));
            }
            Fault::Wipe | Fault::OldDisk => self.replace_disk(old_disk).await,
            Fault::Rot => self.damage(any_of([FlippedBit, Zeros]), any_of(FOLDERS)),
            Fault::BadSectors => self.damage(Unreadable, any_of(FOLDERS)),
            Fault::DamagedState => self.damage(any_of([FlippedBit, Zeros, Unreadable]), "/state"),
            Fault::LostState => {
                let _hold = node.kill();
                node.machine.disk.borrow_mut().erase(&format!("{}/data/state", node.home()));
                sleep(lasts).await;
            }
            Fault::BusyCores => {
                self.set(&troubles.thread_delay, millis(any_of([10, 100, 1000]))).await
            }
            Fault::ReadErrors => {
                self.set(&troubles.failing_reads_percent, any_of([5, 30, 100])).await
            }
            Fault::FailedSyncs => {
                self.set(&troubles.failing_syncs_percent, any_of([2, 10, 100])).await
            }
            Fault::SlowSyncs => {
                self.set(&troubles.sync_delay, millis(any_of([40, 120, 500, 3000]))).await
            }
            Fault::FullDisk => self.set(&troubles.is_disk_full, true).await,
            Fault::ThinLink => {
                self.set(link, Link { kbit_s: any_of([300, 2_000, 10_000]), ..link.get() }).await
            }
            Fault::LossyLink => {
                self.set(link, Link { loss_percent: any_of([1, 5, 20]), ..link.get() }).await
            }
            Fault::ClockStep => {
                let step = any_of([-1, 1]) * any_of([500, 5_000, 60_000, 1_790_000]);
                self.set(&troubles.clock_offset_ms, step).await;
            }
            Fault::StateLies => {
                drop(node.kill());
                self.set(
                    &node.flags,
                    "--misbehave corrupt,omit,missing,junk --misbehave-share 0.7",
                )
                .await;
                drop(node.kill());
            }
            Fault::Partition | Fault::AddValidator | Fault::RemoveValidator | Fault::Burst => {
                unreachable!("{fault:?} is no fault of one node")
            }
        }
    }

    async fn set<T: Copy + Debug + Default>(self, setting: &Cell<T>, value: T) {
        self.node.machine.log(format_args!("the fault's strength is {value:?}"));
        setting.set(value);
        sleep(self.lasts).await;
        setting.take();
    }

    async fn stop(self) {
        let _hold = self.node.hold();
        if let Some(process) = self.node.process() {
            process.terminate();
            timeout(STOP_WITHIN, process.ended()).await;
            process.kill();
        }
        sleep(self.lasts).await;
    }

    async fn replace_disk(self, old: Option<Disk>) {
        let (_hold, disk) = (self.node.kill(), &self.node.machine.disk);
        sleep(self.lasts).await;
        match old {
            Some(mut old) => {
                old.cut_power();
                disk.replace(old);
            }
            None => disk.borrow_mut().erase(&format!("{}/data", self.node.home())),
        }
        self.note(Loss::Disk);
    }

    fn damage(self, damage: Damage, folder: &str) {
        let machine = &self.node.machine;
        let folder = format!("{}/data{folder}", self.node.home());
        for _ in 0..any_of([1, 1, 3, 10]) {
            if let Some((file, offset)) = machine.disk.borrow_mut().damage(&folder, damage) {
                machine.log(format_args!("{damage:?} at byte {offset} of {file}"));
            }
        }
        self.note(Loss::Pages);
    }

    fn note(self, what: Loss) {
        self.world.record.borrow_mut().losses.push(Seen {
            node: self.node.index,
            time: now(),
            what,
        });
    }
}
