//! The index by account, against a plain search of the blocks: across restarts, gaps, joins and damage.

use std::{fs, ops::RangeInclusive, path::PathBuf};

use kestrel_chain::{Absent, AccountIndex, Chain, Row, Wanted};
use kestrel_ledger::{Address, ChainId, Receipt, Signature, Trailer, Transfer};
use kestrel_trie::Hash;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{runtime::Handle, task::JoinHandle};

use crate::world::{FOLLOWER, Node, Options, World, eventually};

const PEOPLE: u8 = 40;

/// The account 0 has a third of all rows, so it spans many pages. Every fifth block has a trailer.
fn world(blocks: u64) -> World {
    let (mut world, mut rng) = (World::new(), StdRng::seed_from_u64(blocks));
    for height in 1..=blocks {
        let count = [0, 3, 64, 130][rng.random_range(0..4)];
        let mut anyone = || Address([rng.random_range(0..PEOPLE + 20).saturating_sub(20); 32]);
        let pay = |nonce| Transfer {
            from: anyone(),
            to: anyone(),
            amount: height,
            nonce,
            signature: Signature([0; 64]),
        };
        let mut records = Vec::from_iter((0..count).map(pay));
        if height % 5 == 0 {
            let made = Vec::from_iter((0..count).map(|it| it % 3 == 0));
            records.extend(Trailer::new(0, &made).records(height));
        }
        world.tips.push(world.committee.extend(Hash([1; 32]), records, Vec::new()));
    }
    world
}

fn truth(world: &World, address: Address, heights: RangeInclusive<u64>) -> Vec<Row> {
    let blocks = world.tips.iter().map(|it| &it.block).filter(|it| heights.contains(&it.height()));
    let rows = blocks.flat_map(|block| {
        let (height, timestamp) = (block.height(), block.header().timestamp);
        block.records().iter().zip(0..).map(move |(&transfer, place)| {
            let made_account = (height % 5 == 0).then_some(place % 3 == 0);
            Row { height, place, timestamp, transfer, made_account }
        })
    });
    rows.filter(|it| {
        !it.transfer.is_note() && [it.transfer.from, it.transfer.to].contains(&address)
    })
    .collect()
}

struct Running(AccountIndex, JoinHandle<()>, Chain);

impl Running {
    fn start(node: &Node) -> Self {
        let index = AccountIndex::new(node.chain.clone(), node.dir.path().join("index"));
        Self(index.clone(), tokio::spawn(index.run(Handle::current())), node.chain.clone())
    }

    /// Page by page, oldest first, with the refusal that ended it.
    async fn read(
        &self,
        address: Address,
        heights: RangeInclusive<u64>,
        (is_descending, limit): (bool, usize),
    ) -> (Vec<Row>, Option<Absent>) {
        let (mut positions, mut all) =
            (heights.start() << 16..=heights.end() << 16 | 0xffff, Vec::new());
        let mut ending = None;
        while !positions.is_empty() && ending.is_none() {
            let receipts = Some(ChainId([9; 32]));
            let wanted =
                Wanted { address, positions: positions.clone(), is_descending, limit, receipts };
            let Ok(page) = self.0.find(wanted).await.map_err(|it| ending = Some(it)) else { break };
            assert!(page.rows.len() <= limit);
            let with_trailer = page.rows.iter().filter(|it| it.made_account.is_some());
            assert_eq!(with_trailer.clone().count(), page.receipts.len());
            for (row, receipt) in with_trailer.zip(&page.receipts) {
                let Ok(block) = self.2.block(row.height).await else { continue };
                let whole = Receipt::of(receipt.chain_id, row.height, block.records(), row.place);
                assert_eq!(&Receipt { timestamp: row.timestamp, ..whole.unwrap() }, receipt);
            }
            all.extend(page.rows);
            positions = match is_descending {
                true => *positions.start()..=page.searched.start() - 1,
                false => page.searched.end() + 1..=*positions.end(),
            };
        }
        if is_descending {
            all.reverse();
        }
        (all, ending)
    }

    /// Until it has them all, whatever it gives must be true and without a gap.
    async fn finds_all(&self, world: &World, heights: RangeInclusive<u64>) {
        let people = (0..=PEOPLE).map(|it| Address([it; 32])).chain([Address::MARK]);
        for (address, how) in
            people.zip([(true, 1000), (false, 7), (true, 1), (false, 50)].into_iter().cycle())
        {
            let truth = truth(world, address, heights.clone());
            eventually(async || {
                let (rows, ending) = self.read(address, heights.clone(), how).await;
                assert!(if how.0 { truth.ends_with(&rows) } else { truth.starts_with(&rows) });
                assert!(ending.is_some() || rows == truth);
                ending.is_none()
            })
            .await;
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.1.abort();
    }
}

fn files(node: &Node) -> Vec<PathBuf> {
    let entries = fs::read_dir(node.dir.path().join("index")).into_iter().flatten();
    let mut files = Vec::from_iter(entries.map(|it| it.unwrap().path()));
    files.sort();
    files
}

#[tokio::test]
async fn every_row_is_found_in_either_order_before_and_after_files_are_joined_and_the_node_restarts()
 {
    let mut world = world(64 * 6 + 9);
    let node = world.start_full(FOLLOWER).await;
    let index = Running::start(&node);
    index.finds_all(&world, 1..=393).await;
    // There are seven before a join, which takes four or more.
    eventually(async || files(&node).len() <= 4).await;
    index.finds_all(&world, 1..=393).await;
    index.finds_all(&world, 100..=102).await;
    let written = files(&node);
    drop(index);

    // As after a crash between a join and the deletion of its parts.
    fs::copy(&written[0], written[0].with_file_name("0123456789abcdef.accounts-v1")).unwrap();
    fs::write(written[0].with_file_name("0123456789abcdef.accounts-v1.new"), "half").unwrap();
    let node = world.start(FOLLOWER, Options { dir: Some(node.stop()), ..Options::default() });
    Running::start(&node).finds_all(&world, 1..=393).await;
    assert!(files(&node).len() <= written.len() + 1);
    assert!(files(&node).iter().all(|it| it.extension().unwrap() == "accounts-v1"));
}

#[tokio::test]
async fn a_page_ends_at_a_gap_in_a_joiners_history_until_that_is_filled() {
    let mut world = world(90);
    let node = world.start(FOLLOWER, Options::default());
    node.add(&world.tips[10..20]).await;
    node.add(&world.tips[80..]).await;
    let (index, busy) = (Running::start(&node), Address([0; 32]));
    index.finds_all(&world, 11..=20).await;
    for (heights, how, held) in [(1..=90, (true, 1000), 81..=90), (11..=90, (false, 1000), 11..=20)]
    {
        assert_eq!(
            index.read(busy, heights, how).await,
            (truth(&world, busy, held), Some(Absent::NotYet))
        );
    }
    // Nobody is to wait for a block that is declared lost, until it turns up.
    node.chain.declare_lost(21..=80);
    let newest = (truth(&world, busy, 81..=90), Some(Absent::Dropped));
    assert_eq!(index.read(busy, 1..=90, (true, 1000)).await, newest);
    node.add(&world.tips).await;
    index.finds_all(&world, 1..=90).await;
}

#[tokio::test]
async fn a_damaged_file_hides_no_row_and_is_made_again() {
    let mut world = world(64);
    let node = world.start_full(FOLLOWER).await;
    let damages: [fn(&mut Vec<u8>); 6] = [
        |bytes| bytes[20] ^= 1,
        |bytes| bytes[4096 + 10] ^= 1,
        |bytes| bytes[2 * 4096 + 10] ^= 1,
        |bytes| bytes[5 * 4096..6 * 4096].fill(0),
        |bytes| bytes.copy_within(4 * 4096..5 * 4096, 5 * 4096),
        |bytes| bytes.truncate(5 * 4096),
    ];
    for damage in [|_: &mut _| ()].map(|it| it as fn(&mut Vec<u8>)).into_iter().chain(damages) {
        let old = files(&node).pop().inspect(|file| {
            let mut bytes = fs::read(file).unwrap();
            damage(&mut bytes);
            fs::write(file, bytes).unwrap();
        });
        let index = Running::start(&node);
        index.finds_all(&world, 1..=64).await;
        let is_new = |it: &PathBuf| Some(it) != old.as_ref() && it.extension().unwrap() != "new";
        eventually(async || matches!(&files(&node)[..], [file] if is_new(file))).await;
    }
}

#[tokio::test]
async fn a_record_that_has_rotted_in_the_archive_is_never_a_row() {
    let mut world = world(64);
    let node = world.start_full(FOLLOWER).await;
    let (index, busy) = (Running::start(&node), Address([0; 32]));
    index.finds_all(&world, 1..=64).await;
    let (rotten, file) =
        (truth(&world, busy, 20..=30)[0], node.dir.path().join("0000000000.blocks-v1"));
    let (mut bytes, record) =
        (fs::read(&file).unwrap(), kestrel_ledger::Wire::to_bytes(&rotten.transfer));
    let at = bytes.windows(record.len()).position(|it| it == record).unwrap();
    bytes[at + 64..at + 72].fill(7);
    fs::write(&file, bytes).unwrap();
    let before = truth(&world, busy, 1..=rotten.height - 1);
    assert_eq!(index.read(busy, 1..=64, (false, 1000)).await, (before, Some(Absent::NotYet)));
}

#[tokio::test]
async fn the_files_of_another_chain_are_not_searched() {
    let (mut other, mut world) = (World::of(5), world(64));
    other.grow(64);
    let (foreign, node) = (other.start_full(FOLLOWER).await, world.start_full(FOLLOWER).await);
    let index = Running::start(&foreign);
    eventually(async || files(&foreign).iter().any(|it| it.extension().unwrap() != "new")).await;
    drop(index);
    fs::rename(foreign.dir.path().join("index"), node.dir.path().join("index")).unwrap();
    Running::start(&node).finds_all(&world, 1..=64).await;
}

#[tokio::test]
async fn the_index_ends_where_the_history_does() {
    let mut world = world(200);
    let node = world.start(FOLLOWER, Options { keep_blocks: Some(70), ..Options::default() });
    node.add(&world.tips[..70]).await;
    let (index, busy) = (Running::start(&node), Address([0; 32]));
    eventually(async || files(&node).iter().any(|it| it.extension().unwrap() != "new")).await;
    let old = files(&node).remove(0);
    node.add(&world.tips[70..]).await;
    index.finds_all(&world, 131..=200).await;
    let kept = truth(&world, busy, 131..=200);
    assert_eq!(index.read(busy, 1..=200, (true, 1000)).await, (kept, Some(Absent::Dropped)));
    assert!(!old.exists());
}
