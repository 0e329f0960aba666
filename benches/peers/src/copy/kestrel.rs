//! Kestrel's store and sync, with one peer and nothing to vote on.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kestrel_net::ServiceId;
use kestrel_store::{Store, Version};
use kestrel_sync::{Contact, Lane, Priority, Server, ServerConfig, Syncer, Transport, Unreachable};
use kestrel_trie::{Fragment, Hash, Key, Lookup};
use kestrel_work::Urgency;
use tokio::runtime::Runtime;
use tokio::task::{block_in_place, spawn_blocking};

use super::feed::{self, Commitment, Entry, Feed, Original, leaf};
use super::joiner::{self, Replica};
use crate::Options;

const STATE: ServiceId = ServiceId::new("state");
const PATIENCE: Duration = Duration::from_secs(30);

pub fn serve(options: &Options, dir: &Path) -> Result<()> {
    Runtime::new()?.block_on(async {
        let (network, store) = (feed::listen()?, open(options, dir)?);
        // A node keeps three fifths of its machine for voting. QMDB's server keeps nothing back.
        let cores = options.copy.server_cores.len() as f64;
        let budget = ServerConfig { cores, bytes_a_second: 10_000_000_000, ..Default::default() };
        let server = Server::new(store.clone(), budget)?;
        network.register(STATE, move |caller: kestrel_net::Caller, _, request| {
            let server = server.clone();
            async move { server.handle(caller.instance, request).await }
        });
        feed::run(&network, options, store).await
    })
}

pub fn join(options: &Options, dir: &Path) -> Result<()> {
    Runtime::new()?.block_on(joiner::measure(options, dir, async |feed| {
        let (store, (height, (root, ..))) = (open(options, dir)?, feed.newest(1).await?);
        let head = store.jump(height, Hash(root))?;
        let syncer = Syncer::spawn(store.clone(), feed.clone(), kestrel_sync::Config::default())?;
        syncer.release_fill();
        Ok(Partial { store, syncer, head })
    }))
}

fn open(options: &Options, dir: &Path) -> Result<Store> {
    let config = kestrel_store::Config { retain: options.retain as usize, ..Default::default() };
    let store = Store::open(dir, config)?;
    let kept = store.clone();
    thread::spawn(move || {
        Urgency::Background.adopt();
        loop {
            if !kept.maintain().expect("the store's upkeep failed") {
                thread::sleep(Duration::from_millis(100));
            }
        }
    });
    Ok(store)
}

impl Transport for Feed {
    type Peer = ();

    fn peers(&self) -> Vec<Contact<()>> {
        let round_trip = self.network.peers().first().and_then(|server| server.rtt);
        vec![Contact { round_trip, ..Contact::new(()) }]
    }

    async fn call(
        &self,
        (): &(),
        lane: Lane,
        request: Bytes,
        most: usize,
    ) -> Result<Bytes, Unreachable> {
        let lane = match lane {
            Lane::Urgent => kestrel_net::Lane::Urgent,
            Lane::Short => kestrel_net::Lane::Short,
            Lane::Bulk => kestrel_net::Lane::Bulk,
        };
        let reply = self.network.call(&self.server, STATE.max_reply(most), lane, request);
        reply.await.map_err(|_| Unreachable)
    }
}

fn keys(changes: &[Entry]) -> Vec<Key> {
    changes.iter().map(|entry| Key(entry.0)).collect()
}

fn commit(
    store: &Store,
    parent: &Version,
    witness: Fragment,
    changes: &[Entry],
) -> Result<Version> {
    let leaves: Vec<_> = changes.iter().map(leaf).collect();
    let head = store.stage(parent, witness.update(&leaves)?)?;
    store.finalize(&head)?;
    Ok(head)
}

impl Original for Store {
    async fn load(&mut self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        Ok(Store::load(self, entries.map(|entry| leaf(&entry))).map(drop)?)
    }

    async fn commit(&mut self, changes: &[Entry]) -> Result<Commitment> {
        let parent = self.head().context("the store has no head")?;
        Ok((commit(self, &parent, parent.prove(&keys(changes))?, changes)?.root().0, 0, 0))
    }
}

struct Partial {
    store: Store,
    syncer: Syncer,
    head: Version,
}

impl Partial {
    async fn load(&self, keys: &[Key], priority: Priority) -> Result<Fragment> {
        let proof = self.syncer.load(&self.head, keys, priority, Instant::now() + PATIENCE).await?;
        Ok(Arc::unwrap_or_clone(proof))
    }
}

impl Replica for Partial {
    fn height(&self) -> u64 {
        self.head.height()
    }

    async fn read(&self, keys: &[[u8; 32]]) -> Result<Vec<Option<[u8; 6]>>> {
        let keys: Vec<_> = keys.iter().copied().map(Key).collect();
        let proof = self.load(&keys, Priority::Query).await?;
        let value = |key| match proof.get(key) {
            Lookup::Present(value) => Ok(Some(value.as_bytes().try_into()?)),
            Lookup::Absent => Ok(None),
            Lookup::Missing => bail!("a proof does not cover its key"),
        };
        keys.iter().map(value).collect()
    }

    async fn apply(&mut self, changes: &[Entry]) -> Result<[u8; 32]> {
        let witness = self.load(&keys(changes), Priority::Witness).await?;
        self.head = block_in_place(|| commit(&self.store, &self.head, witness, changes))?;
        Ok(self.head.root().0)
    }

    fn whole(&self) -> impl Future<Output = Result<()>> + Send + 'static {
        let (syncer, store) = (self.syncer.clone(), self.store.clone());
        async move {
            syncer.completed().await;
            Ok(spawn_blocking(move || store.flush()).await??)
        }
    }

    /// Hashes every cell again, from the disk.
    fn check(&self) -> Result<()> {
        let report = self.store.check()?;
        ensure!(report.is_sound() && report.holes == 0, "the copy is not whole: {report:?}");
        Ok(())
    }
}
