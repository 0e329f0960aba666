//! Mending after a jump, from a peer that has lost a few cells of almost every chunk.

use kestrel_store::{Disk, MemoryDisk, Store};
use tokio::time::{sleep, timeout};

use crate::chain::{self, Chain};
use crate::world::{SECOND, World, config, millis, server_config, simulate};

const CHANGES: usize = 8000;
/// A changed leaf takes 39 bytes, and its path about 300.
const MOST_BYTES: u64 = 55 * CHANGES as u64;

/// What a node fetches to mend its state, for a minute from the peer alone, and then also from a
/// sound one. That peer is made from a disk with the tip's state.
fn bytes_to_mend(peer: impl FnOnce(MemoryDisk) -> Store) -> u64 {
    simulate(async {
        let world = World::new(2, Chain::new(2, 200_000, 8, 0.0));
        let (disk, tip) = (world.chain.first_state(), world.chain.grow(CHANGES));
        let store = chain::open(disk.clone(), 4);
        chain::apply(&store, &tip.changes);
        store.flush().unwrap();
        world.serve(&peer(disk.after_power_loss(1)), millis(10), server_config());

        let node = world.start(world.net.hosts(), world.chain.first_state(), config(7, true));
        node.store.jump(tip.height, tip.root).unwrap();
        node.syncer.release_fill();
        sleep(60 * SECOND).await;
        let held = node.store.progress();
        assert!(0.98 < held && held < 1.0, "{held} from the rotten peer");
        world.honest(millis(50));
        timeout(60 * SECOND, node.syncer.completed()).await.unwrap();
        node.audit();
        node.syncer.stats().fill.received
    })
}

/// It has yet to meet the damage.
fn rotten(disk: MemoryDisk) -> Store {
    let store = chain::open(disk.clone(), 4);
    (0..200).for_each(|seed| disk.flip_bit(seed));
    store
}

#[test]
fn changes_that_lack_a_few_cells_are_not_fetched_again_as_paths() {
    let bytes = bytes_to_mend(rotten);
    assert!(bytes < MOST_BYTES, "{bytes} bytes");
}

#[test]
fn a_peer_that_searches_for_what_its_log_lost_sends_no_whole_chunks() {
    let bytes = bytes_to_mend(|disk| {
        // The mark of a sync beyond the log's end says that frames are lost.
        drop(disk.create("0000000000000063.synced").unwrap());
        let store = rotten(disk);
        assert!(store.is_suspect());
        store
    });
    assert!(bytes < MOST_BYTES, "{bytes} bytes");
}
