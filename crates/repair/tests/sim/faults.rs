//! Everything that can happen to a machine.

use kestrel_store::{Disk, MemoryDisk};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::world::{Troubles, World};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Stop(Stop),
    Damage(Damage),
    Trouble(Trouble),
    /// Keeps a copy of the machine, for [`Stop::OldDisk`] or as a folder to draw on.
    Backup,
}

/// Ends the process.
#[derive(Clone, Copy, Debug)]
pub enum Stop {
    Kill,
    PowerCut,
    WipeState,
    WipeAll,
    OldDisk,
}

/// To files with some ending, or to blocks.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Rot(&'static str),
    RotUnderTheCache(&'static str),
    RotInEveryFile(&'static str),
    BadSector(&'static str),
    Unopenable(&'static str),
    LostFile(&'static str),
    LostFiles(&'static str),
    DroppedCache,
    RottenBlock,
}

/// Lasts until the machine is calmed.
#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    CutOff,
    ReadErrors,
    Outage,
    FullDisk,
    FailedSync,
    DeathAmidWrites,
    NoUpkeep,
    Decay,
}

impl Fault {
    pub fn draw(rng: &mut impl RngExt) -> Self {
        use {Damage::*, Stop::*, Trouble::*};
        let files = *["", ".run", ".run", ".heap", ".log", ".seal"].choose(rng).unwrap();
        let stops = [Kill, Kill, PowerCut, PowerCut, PowerCut, WipeState, WipeAll, OldDisk];
        let damages = [
            Rot(files),
            Rot(files),
            RotUnderTheCache(files),
            RotInEveryFile(files),
            RotInEveryFile(".log"),
            BadSector(files),
            Unopenable(files),
            LostFile(files),
            LostFiles([".log", ".log", ".heap", ".seal"].choose(rng).unwrap()),
            DroppedCache,
            RottenBlock,
        ];
        let troubles = [
            CutOff,
            CutOff,
            ReadErrors,
            Outage,
            FullDisk,
            FailedSync,
            DeathAmidWrites,
            NoUpkeep,
            Decay,
        ];
        match rng.random_range(0..10) {
            0..3 => Self::Stop(*stops.choose(rng).unwrap()),
            3..6 => Self::Damage(*damages.choose(rng).unwrap()),
            6..9 => Self::Trouble(*troubles.choose(rng).unwrap()),
            _ => Self::Backup,
        }
    }
}

impl World {
    /// Lets a fault destroy something. Until then only nodes have acted since the last one.
    pub fn harm(&self, node: usize, fault: impl FnOnce()) {
        if self.has_just_become_unrecoverable() {
            self.fail("the nodes have lost the state by themselves".into());
        }
        fault();
        self.machine(node).scrubbed = None;
        self.has_just_become_unrecoverable();
    }

    /// Flips a bit in each of so many bytes in a row.
    pub fn rot(&self, disk: &MemoryDisk, name: &str, bytes: usize, is_hidden: bool) {
        let size = |disk: &MemoryDisk| disk.open(name).map_or(0, |it| it.size().unwrap() as usize);
        let size = if is_hidden { size(&disk.synced_copy()).min(size(disk)) } else { size(disk) };
        let first = self.rng.lock().random_range(0..size.max(1));
        for offset in (first..size).take(bytes) {
            if is_hidden { disk.rot_under_cache(name, offset) } else { disk.rot(name, offset) }
        }
    }

    pub fn damage(&self, node: usize, damage: Damage) {
        let disk = self.machine(node).disk.clone();
        let all = |ending| disk.list().unwrap().into_iter().filter(move |it| it.ends_with(ending));
        let one =
            |ending| Vec::from_iter(all(ending)).choose(&mut *self.rng.lock()).cloned().into_iter();
        let bytes = *[1, 1, 8, 600].choose(&mut *self.rng.lock()).unwrap();
        let luck: u64 = self.rng.lock().random();
        // Another name has it out of the node's sight, and is no deletion by the node.
        let lose = |name: String| disk.rename(&name, &format!("lost/{luck}-{name}")).unwrap_or(());
        match damage {
            Damage::Rot(files) => one(files).for_each(|it| self.rot(&disk, &it, bytes, false)),
            Damage::RotUnderTheCache(files) => {
                one(files).for_each(|it| self.rot(&disk, &it, bytes, true))
            }
            Damage::RotInEveryFile(files) => {
                all(files).for_each(|it| self.rot(&disk, &it, bytes, false))
            }
            Damage::BadSector(files) => one(files).for_each(|name| {
                let at = luck % disk.open(&name).map_or(1, |file| file.size().unwrap().max(1));
                disk.set_bad_sectors(&name, at..at + 1);
            }),
            Damage::Unopenable(files) => one(files).for_each(|it| disk.set_unopenable(&it, true)),
            Damage::LostFile(files) => one(files).for_each(lose),
            Damage::LostFiles(files) => all(files).for_each(lose),
            Damage::DroppedCache => disk.drop_cache(),
            Damage::RottenBlock => {
                let archive = &mut self.machine(node).archive;
                archive.rotten.extend(archive.blocks.iter().nth_back(luck as usize % 4));
            }
        }
    }

    pub fn trouble(&self, node: usize, trouble: Trouble) {
        let (machine, luck) = (&mut *self.machine(node), self.rng.lock().random::<u64>());
        let (disk, troubles) = (&machine.disk, &mut machine.troubles);
        match trouble {
            Trouble::CutOff => return troubles.is_cut_off = true,
            Trouble::NoUpkeep => return troubles.has_no_upkeep = true,
            Trouble::Decay => return troubles.decays = true,
            Trouble::ReadErrors => disk.fail_reads([0.02, 0.1, 0.5][luck as usize % 3], luck),
            Trouble::Outage => disk.fail_reads(1.0, luck),
            Trouble::FullDisk => disk.set_capacity(Some(disk.used_bytes() + luck % 8000)),
            Trouble::FailedSync => disk.fail_one_sync_after(luck % 8),
            Trouble::DeathAmidWrites => disk.fail_after(Some(luck % 40)),
        }
        troubles.has_failing_disk = true;
    }

    /// Ends its troubles.
    pub fn calm(&self, node: usize) {
        let mut machine = self.machine(node);
        if machine.troubles.has_failing_disk {
            machine.scrubbed = None;
        }
        machine.troubles = Troubles::default();
        machine.disk.fail_reads(0.0, 0);
        machine.disk.set_capacity(None);
        machine.disk.fail_after(None);
        machine.disk.fail_one_sync_after(u64::MAX);
    }
}
