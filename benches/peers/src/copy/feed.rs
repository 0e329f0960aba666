//! What stands in for a chain: the server commits a block a second and hands out its blocks, whose
//! roots the joiner trusts. It also keeps, apart from any store, the values that a copy must have.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use kestrel_net::{Lane, Network, Peer, ServiceId};
use kestrel_trie::{Key, Leaf, Value};
use tokio::sync::watch;

use super::server_address;
use crate::Options;
use crate::workload::Workload;

const NEWEST: ServiceId = ServiceId::new("newest");
const BLOCKS: ServiceId = ServiceId::new("blocks");
const EXPECTED: ServiceId = ServiceId::new("expected");

/// The check reads one in so many of the first keys, and those that the last blocks changed.
const SAMPLE_ONE_IN: usize = 100;
const SAMPLE_BLOCKS: usize = 100;

/// The workload's values all have one length.
pub type Entry = ([u8; 32], [u8; 6]);

/// A root, and for QMDB the range of its log that is under it.
pub type Commitment = ([u8; 32], u64, u64);

/// The changes, in key order, and the state after them.
pub type Block = (Vec<Entry>, Commitment);

pub fn entry(leaf: Leaf) -> Entry {
    (leaf.key.0, leaf.value.as_bytes().try_into().expect("the workload's values have six bytes"))
}

pub fn leaf((key, value): &Entry) -> Leaf {
    Leaf { key: Key(*key), value: Value::new(value).expect("six bytes fit") }
}

/// The server's store.
pub trait Original {
    /// Takes entries in key order.
    async fn load(&mut self, entries: impl Iterator<Item = Entry>) -> Result<()>;
    async fn commit(&mut self, changes: &[Entry]) -> Result<Commitment>;
}

pub fn listen() -> Result<Network> {
    bind(server_address(), Vec::new())
}

fn bind(listen: SocketAddr, seeds: Vec<Peer>) -> Result<Network> {
    Ok(Network::bind(kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds })?)
}

/// Loads and ages the store, says so, and then commits a block a second for ever.
pub async fn run(network: &Network, options: &Options, mut store: impl Original) -> Result<()> {
    let mut workload = Workload::new(options.accounts, options.keys, options.seed, 1);
    let mut sample = BTreeMap::new();
    let genesis = workload.genesis().map(entry).enumerate().map(|(index, (key, value))| {
        if index % SAMPLE_ONE_IN == 0 {
            sample.insert(key, value);
        }
        (key, value)
    });
    store.load(genesis).await?;

    let chain = watch::Sender::new(Vec::new());
    offer(network, &chain, sample);
    let mut grow = async || {
        let changes: Vec<_> = workload.block().into_iter().map(entry).collect();
        let commitment = store.commit(&changes).await?;
        chain.send_modify(|blocks| blocks.push((changes, commitment)));
        anyhow::Ok(())
    };
    for _ in 0..options.aging.max(1) {
        grow().await?;
    }
    // No joiner should share the disk with what is left of the loading.
    rustix::fs::sync();
    println!("ready");
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    loop {
        seconds.tick().await;
        grow().await?;
    }
}

/// Every request is a height. The block at height `h` has the index `h - 1`.
type Answer = dyn Fn(&[Block], usize) -> Bytes + Send + Sync;

/// Each service waits until the height that it is asked for has come.
fn offer(
    network: &Network,
    chain: &watch::Sender<Vec<Block>>,
    sample: BTreeMap<[u8; 32], [u8; 6]>,
) {
    let register = |service, answer: Arc<Answer>| {
        let chain = chain.subscribe();
        network.register(service, move |_, _, request: Bytes| {
            let (mut chain, answer) = (chain.clone(), answer.clone());
            let height = u64::decode(request).expect("only our joiner calls") as usize;
            async move {
                let blocks = chain.wait_for(|blocks| blocks.len() >= height).await;
                answer(&blocks.expect("the chain never ends"), height)
            }
        });
    };
    register(NEWEST, Arc::new(|all, _| (all.len() as u64, all[all.len() - 1].1).encode()));
    register(BLOCKS, Arc::new(|all, from| all[from - 1..].to_vec().encode()));
    let expected = move |all: &[Block], height: usize| {
        let mut expected = sample.clone();
        for (index, (changes, _)) in all[..height].iter().enumerate() {
            for (key, value) in changes {
                if index + SAMPLE_BLOCKS >= height || expected.contains_key(key) {
                    expected.insert(*key, *value);
                }
            }
        }
        Vec::from_iter(expected).encode()
    };
    register(EXPECTED, Arc::new(expected));
}

/// The joiner's end.
#[derive(Clone)]
pub struct Feed {
    pub network: Network,
    pub server: Peer,
}

impl Feed {
    pub fn connect() -> Result<Self> {
        let server = Peer::from(server_address());
        Ok(Self { network: bind(([0; 4], 0).into(), vec![server.clone()])?, server })
    }

    /// The newest height and its state, once that is at least `height`.
    pub async fn newest(&self, height: u64) -> Result<(u64, Commitment)> {
        let reply = self.ask(NEWEST, height).await?;
        Ok(Decode::decode_cfg(reply, &Default::default())?)
    }

    /// The blocks from `height` to the newest, once there is one.
    pub async fn blocks(&self, height: u64) -> Result<Vec<Block>> {
        let block = (((..).into(), Default::default()), Default::default());
        Ok(Decode::decode_cfg(self.ask(BLOCKS, height).await?, &((..).into(), block))?)
    }

    /// Entries of the state at `height`, in key order.
    pub async fn expected(&self, height: u64) -> Result<Vec<Entry>> {
        let reply = self.ask(EXPECTED, height).await?;
        Ok(Decode::decode_cfg(reply, &((..).into(), Default::default()))?)
    }

    async fn ask(&self, service: ServiceId, height: u64) -> Result<Bytes> {
        Ok(self.network.call(&self.server, service, Lane::Urgent, height.encode()).await?)
    }
}
