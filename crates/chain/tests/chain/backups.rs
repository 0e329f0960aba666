//! A node that reads folders of backups, which may be false, damaged, away or hung.

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command, sync::Arc};

use kestrel_chain::Absent;
use kestrel_ledger::{Checkpoint, Trust, Wire};
use tempfile::TempDir;

use crate::{
    history::holds_all,
    repair::{missing, rot},
    world::{FOLLOWER, Node, Options, World, eventually, happens},
};

const FIRST_BLOCKS: &str = "0000000000.blocks-v1";

async fn backed_up() -> (World, Arc<TempDir>) {
    let mut world = World::new();
    world.grow(40);
    let backup = world.start_full(FOLLOWER).await.stop();
    (world, backup)
}

/// It has every header, keeps only the newest block, and serves the first from the `backup`.
async fn reader(world: &mut World, backup: &Path) -> Node {
    let dir = world.start_full(FOLLOWER).await.stop();
    fs::remove_file(dir.path().join(FIRST_BLOCKS)).unwrap();
    let options = Options { dir: Some(dir), keep_blocks: Some(1), ..Options::default() };
    let node = world.start(FOLLOWER, options);
    node.add(&world.tips[39..]).await;
    node.chain.header(1).await.unwrap();
    node.chain.read_backup(backup.into());
    eventually(async || node.chain.block_in_history(1).await.is_ok()).await;
    node
}

#[tokio::test]
async fn a_backup_gives_the_headers_and_handovers_that_no_node_has() {
    let mut world = crate::sources::three_sets();
    let backup = world.start_full(FOLLOWER).await.stop();
    let (chain_id, set) = (*world.genesis().chain_id(), world.committee.set().clone());
    let checkpoint = Some(Checkpoint { chain_id, set, in_office_ms: 0 });
    let node = world.start(FOLLOWER, Options { checkpoint, ..Options::default() });
    node.add(&world.tips[49..]).await;
    node.chain.read_backup(backup.path().into());
    eventually(async || node.chain.header(1).await.is_ok()).await;
    node.chain.allow_backfill(true);
    eventually(async || missing(&node) == Some(0)).await;
    assert!(holds_all(&node, &world).await);
    assert_eq!(node.chain.handovers(0, 9).len(), 2);
}

#[tokio::test]
async fn a_false_certificate_in_a_backup_is_not_served_but_its_block_is() {
    let (mut world, backup) = backed_up().await;
    let path = backup.path().join(FIRST_BLOCKS);
    let mut file = fs::read(&path).unwrap();
    let slot = u128::from_be_bytes(file[5 * 16..][..16].try_into().unwrap());
    let record = &mut file[(slot >> 72) as usize..][..(slot >> 32) as u32 as usize];
    let other = world.tips[5].certificate.to_bytes();
    record[4..][..other.len()].copy_from_slice(&other);
    let checksum = crc32fast::hash(&[&5u64.to_be_bytes(), &*record].concat());
    file[5 * 16 + 12..][..4].copy_from_slice(&checksum.to_be_bytes());
    fs::write(path, file).unwrap();

    let proof = reader(&mut world, backup.path()).await.chain.proof(5).await.unwrap();
    assert_eq!(Trust::new(world.genesis()).verify_final(&proof), Ok(world.tips[4].block.header()));
}

#[tokio::test]
async fn a_block_is_gone_only_if_every_backup_was_read_and_lacks_it() {
    let (mut world, backup) = backed_up().await;
    let file = fs::File::options().write(true).open(backup.path().join(FIRST_BLOCKS)).unwrap();
    rot(backup.path(), 5);
    file.write_all_at(&[0xff; 16], 6 * 16).unwrap();
    file.write_all_at(&[0; 16], 7 * 16).unwrap();
    let node = reader(&mut world, backup.path()).await;
    for height in [5, 5, 6] {
        assert_eq!(node.chain.block_in_history(height).await, Err(Absent::NotYet));
    }
    assert_eq!(node.chain.block_in_history(7).await, Err(Absent::Dropped));
}

/// Opening a named pipe waits for its other end, as a call to a file server that is away does.
#[tokio::test]
async fn a_backup_that_hangs_holds_up_no_reader_and_counts_again_afterwards() {
    let (mut world, backup) = backed_up().await;
    let node = reader(&mut world, backup.path()).await;
    let (path, aside) = (backup.path().join(FIRST_BLOCKS), backup.path().join("aside"));
    fs::rename(&path, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let refuses = happens(async || node.chain.block_in_history(2).await == Err(Absent::NotYet));
    let refuses = refuses.await;

    let _other_end = fs::File::options().read(true).write(true).open(&path).unwrap();
    fs::rename(&aside, &path).unwrap();
    assert!(refuses);
    eventually(async || node.chain.block_in_history(2).await.is_ok()).await;
}
