//! A plain table of the sound cells and blocks on the devices, and what must follow from it.
//!
//! It asks no running node, and shares no code with the repair.

use std::ops::Range;
use std::sync::Arc;

use kestrel_repair::Missing;
use kestrel_store::{Disk, MemoryDisk, Piece, pieces_in};
use kestrel_trie::{Node, Position, View};
use rangemap::RangeSet;

use crate::world::World;

/// Keys, by their first 64 bits.
type Keys = RangeSet<u128>;

fn keys_below(position: Position) -> Range<u128> {
    let first = u128::from(u64::from_be_bytes(position.first_key().0.as_chunks().0[0]));
    first..first + (1 << (64 - position.depth()))
}

impl World {
    /// What a power cut would leave of the files that are listed, once passing faults have ended.
    fn device(&self, disk: &MemoryDisk) -> MemoryDisk {
        let (device, listed) = (disk.synced_copy(), disk.list().unwrap());
        for name in device.list().unwrap().iter().filter(|name| !listed.contains(name)) {
            device.remove(name).unwrap();
        }
        self.heal(&device);
        device
    }

    /// In half of the worlds, files that could not be opened or read come back.
    pub fn heal(&self, disk: &MemoryDisk) {
        for name in disk.list().unwrap().iter().filter(|_| self.setup.seed.is_multiple_of(2)) {
            disk.set_unopenable(name, false);
            disk.set_bad_sectors(name, 0..0);
        }
    }

    fn sound_keys(&self, piece: &Piece) -> Keys {
        fn add(node: Node<'_>, position: Position, keys: &mut Keys) {
            if node.is_whole() {
                keys.insert(keys_below(position));
            } else if let View::Branch(left, right) = node.view() {
                add(left, position.children().0, keys);
                add(right, position.children().1, keys);
            }
        }
        let mut keys = Keys::new();
        match piece.read(Position::ROOT) {
            Some(all) if all.hash() == self.ledger.lock().root(piece.height()) => {
                add(all.root(), Position::ROOT, &mut keys);
            }
            Some(_) => self.fail(format!("{piece:?} has not the root of its height")),
            None => {}
        }
        // Its path may show that other keys were absent.
        &keys & &Keys::from_iter([keys_below(piece.position())])
    }

    /// Takes off `keys` those that have a copy on `device`, of a height that `counts`.
    fn strike_off(&self, keys: &mut Keys, device: MemoryDisk, counts: impl Fn(u64) -> bool) {
        for piece in pieces_in(Arc::new(device)).unwrap() {
            if counts(piece.height()) && keys.overlaps(&keys_below(piece.position())) {
                self.sound_keys(&piece).into_iter().for_each(|found| keys.remove(found));
            }
        }
    }

    fn have_keys(&self, below: Position, counts: impl Fn(u64) -> bool) -> bool {
        let mut keys = Keys::from_iter([keys_below(below)]);
        self.honest().flat_map(|node| self.disks(node)).any(|disk| {
            self.strike_off(&mut keys, self.device(&disk), &counts);
            keys.is_empty()
        })
    }

    /// Consensus keeps the newest block.
    fn have_block(&self, height: u64) -> bool {
        height == self.tip()
            || self.honest().any(|node| self.machine(node).archive.has_sound(height))
    }

    fn have_header(&self, height: u64) -> bool {
        [0, self.tip()].contains(&height)
            || self.honest().any(|node| self.machine(node).archive.headers.contains(&height))
    }

    /// The fault model: each key has a copy on an honest disk, and so have its header and all later blocks.
    pub fn can_recover(&self) -> bool {
        let lost = (1..=self.tip()).rfind(|height| !self.have_block(*height)).unwrap_or(0);
        self.have_keys(Position::ROOT, |it| it >= lost && self.have_header(it))
    }

    /// Whether the state at `height` or a later one follows from this machine alone.
    pub fn is_durable(&self, node: usize, height: u64) -> bool {
        let lost = (1..=height).rfind(|it| !self.machine(node).archive.seems_to_have(*it));
        let (mut keys, disk) =
            (Keys::from_iter([keys_below(Position::ROOT)]), self.machine(node).disk.clone());
        self.strike_off(&mut keys, self.device(&disk), |it| Some(it) >= lost);
        keys.is_empty()
    }

    /// Whether no honest disk has it.
    pub fn lacks(&self, missing: &Missing) -> bool {
        match missing {
            Missing::Keys(below) => !self.have_keys(*below, |_| true),
            Missing::Blocks(heights) => heights.clone().any(|it| !self.have_block(it)),
            Missing::Handovers => self.honest().all(|it| self.machine(it).archive.lacks_handovers),
        }
    }

    /// A file may go only if the same device keeps as new a copy of each key. So whatever the other disks
    /// have, a recoverable world stays so.
    pub fn check_removal(&self, node: usize, name: &str) {
        let disk = self.machine(node).disk.clone();
        if ![".seal", ".run", ".heap"].iter().any(|ending| name.ends_with(ending)) {
            return;
        }
        let device = self.device(&disk);
        let mut hit = pieces_in(Arc::new(device.clone())).unwrap();
        hit.retain(|piece| piece.files().iter().any(|file| file == name));
        let copies = Vec::from_iter(hit.iter().map(|piece| (piece, self.sound_keys(piece))));
        device.remove(name).unwrap();
        let synced = self.machine(node).archive.synced_height();
        for (piece, mut keys) in copies {
            self.counts.lock().deleted_pieces += 1;
            self.strike_off(&mut keys, device.clone(), |it| {
                (piece.height()..=synced).contains(&it)
            });
            if !keys.is_empty() {
                self.fail(format!("node {node} deleted {name} of {piece:?}, and lost {keys:x?}"));
            }
        }
    }

    /// Deletes these blocks. Rot that the node has had no chance to find might as well have come a moment
    /// later, so it counts as a fault and not as the node's action.
    pub fn drop_blocks(&self, node: usize, heights: &[u64]) {
        let mut machine = self.machine(node);
        machine.archive.blocks.retain(|height| !heights.contains(height));
        machine.archive.rotten.retain(|height| !heights.contains(height));
        let knows_its_disk = machine.knows_its_disk();
        drop(machine);
        if heights.iter().all(|height| self.have_block(*height)) {
            return;
        }
        self.counts.lock().dropped_last_blocks += 1;
        if self.has_just_become_unrecoverable() && knows_its_disk {
            self.fail(format!("node {node} lost the state by deleting the blocks {heights:?}"));
        }
    }

    /// Whether the world was recoverable at the last call, and is no longer.
    pub fn has_just_become_unrecoverable(&self) -> bool {
        let now = self.can_recover();
        std::mem::replace(&mut *self.is_recoverable.lock(), now) && !now
    }
}
