//! Times a roll of the whole state, and then of one range, on real files in the temporary folder.
//!
//!     cargo run --release -p kestrel-repair --example time_a_roll ACCOUNTS BLOCKS ACCOUNT_FEE
//!
//! The blocks are in memory, 2.2 MB each. Nine picks in ten are among a twentieth of the accounts.

use std::error::Error;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use kestrel_ledger::testing::Committee;
use kestrel_ledger::{Account, Address, Block, Fees, Header, Rules, Signature, Transfer};
use kestrel_repair::{Blocks, Config, Repair};
use kestrel_store::Store;
use kestrel_sync::{Contact, Lane, Syncer, Transport, Unreachable};
use kestrel_trie::{Fragment, Fringe, Hash, Key, Leaf, Position};
use rand::RngExt;

const TRANSFERS: usize = 15_000;
/// So many accounts are in one range at the real size.
const RANGE: usize = 366_000;

#[derive(Clone)]
struct Chain {
    fees: Fees,
    first_root: Hash,
    blocks: Vec<Arc<Block>>,
}

#[async_trait]
impl Blocks for Chain {
    fn synced_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    fn rules(&self, height: u64) -> Option<Rules> {
        Some(self.fees.in_block(2, height))
    }

    async fn root(&self, height: u64) -> Option<Hash> {
        (height == 0).then_some(self.first_root)
    }

    async fn block(&self, height: u64) -> Option<Arc<Block>> {
        self.blocks.get(height as usize - 1).cloned()
    }

    async fn highest_lacking(&self, _: RangeInclusive<u64>) -> Option<u64> {
        None
    }

    async fn fetch(&self, _: RangeInclusive<u64>) {}

    fn keep_above(&self, _: Option<u64>) {}
}

struct NoPeers;

impl Transport for NoPeers {
    type Peer = ();

    fn peers(&self) -> Vec<Contact<()>> {
        Vec::new()
    }

    async fn call(&self, _: &(), _: Lane, _: Bytes, _: usize) -> Result<Bytes, Unreachable> {
        Err(Unreachable)
    }
}

fn address(index: usize) -> Address {
    Address(Key::of(&index.to_be_bytes()).0)
}

fn leaves(accounts: &[Option<Account>]) -> Vec<Leaf> {
    let leaf =
        |(index, it): (usize, &Account)| Leaf { key: address(index).key(), value: it.to_value() };
    let mut leaves = Vec::from_iter(accounts.iter().flatten().enumerate().map(leaf));
    leaves.sort_unstable_by_key(|leaf| leaf.key);
    leaves
}

/// One in fifty makes an account.
fn pay(accounts: &mut Vec<Option<Account>>, founders: usize, fees: Fees) -> Transfer {
    let rng = &mut rand::rng();
    let [from, mut to] = [rng.random_bool(0.9), rng.random_bool(0.9)]
        .map(|is_busy| rng.random_range(0..if is_busy { founders / 20 } else { founders }));
    if rng.random_ratio(1, 50) {
        to = accounts.len();
        accounts.push(None);
    }
    let (nonce, signature) = (accounts[from].unwrap_or_default().nonce, Signature([0; 64]));
    let transfer = Transfer { from: address(from), to: address(to), amount: 7, nonce, signature };
    fees.in_block(2, 0).apply(&transfer, accounts, [from, to]).expect("the founders are rich");
    transfer
}

/// From the moment that the roll begins until the store is complete, and so has the right root.
async fn time_roll(store: &Store, repair: Repair) -> Duration {
    let until = async |is_so: &dyn Fn() -> bool| {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Instant::now()
    };
    let watch = async {
        let began = until(&|| repair.report().is_rolling).await;
        until(&|| store.is_complete()).await - began
    };
    tokio::select! {
        took = watch => took,
        never = repair.run() => match never {},
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [founders @ (20..), blocks, fee] = numbers[..] else {
        return Err("give the number of accounts, that of blocks, and the account fee".into());
    };
    let fees = Fees { transfer: 1, account: fee as u64 };
    let mut accounts = vec![Some(Account { balance: 1 << 30, nonce: 0 }); founders];
    let (first, any) = (leaves(&accounts), Committee::new(4, 100, Hash([1; 32])));
    let block = |height| {
        let transfers = (0..TRANSFERS).map(|_| pay(&mut accounts, founders, fees)).collect();
        Arc::new(Block::seal(Header { height, ..any.head().header().clone() }, transfers))
    };
    let blocks = Vec::from_iter((1..=blocks as u64).map(block));

    let (last, depth) = (leaves(&accounts), founders.div_ceil(RANGE).next_power_of_two().ilog2());
    let range_of = |leaf: &Leaf| Position::of(&leaf.key, depth as usize);
    let ranges = last.chunk_by(|a, b| range_of(a) == range_of(b));
    let ranges = ranges.filter_map(|it| Fragment::from_leaves(range_of(&it[0]), it).ok());
    let stubs = Vec::from_iter(ranges.clone().map(|range| range.id()));
    let top = Fragment::from_fringe(Position::ROOT, Fringe { leaves: &[], stubs: &stubs });
    let top = top.expect("the ranges are in order");

    for (hole, held) in [("the whole state", 0), ("one range", stubs.len() - 1)] {
        let folder = tempfile::tempdir()?;
        let store = Store::open(folder.path(), Default::default())?;
        let chain = Chain {
            fees,
            first_root: store.load(first.iter().copied())?.root(),
            blocks: blocks.clone(),
        };
        store.jump(chain.synced_height(), top.hash())?;
        ranges.clone().take(held).try_for_each(|range| store.import(&[&top, &range]))?;
        let syncer = Syncer::spawn(store.clone(), NoPeers, Default::default())?;
        let config = Config { fees, ..Config::default() };
        let took =
            time_roll(&store, Repair::new(store.clone(), syncer, chain, NoPeers, config)).await;
        println!("{hole}: {took:.1?}");
    }
    Ok(())
}
