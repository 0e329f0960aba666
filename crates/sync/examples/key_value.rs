//! Joins a plain key-value state, with no ledger and no consensus.
//!
//! One store holds 200,000 entries. A second is told only the root: it reads an entry, computes the
//! next root from a witness, and then fills in the rest.
//!
//!     cargo run --release -p kestrel-sync --example key_value

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_store::Store;
use kestrel_sync::{
    Config, Contact, Lane, Priority, Server, ServerConfig, Syncer, Transport, Unreachable,
};
use kestrel_trie::{Key, Leaf, Update, Value};

/// A network of one peer, 50 ms away.
struct OnePeer(Server);

impl Transport for OnePeer {
    type Peer = ();

    fn peers(&self) -> Vec<Contact<()>> {
        vec![Contact::new(())]
    }

    async fn call(&self, (): &(), _: Lane, request: Bytes, _: usize) -> Result<Bytes, Unreachable> {
        tokio::time::sleep(Duration::from_millis(50)).await;
        Ok(self.0.handle("joiner", request).await)
    }
}

fn entry(name: &str, value: u64) -> Leaf {
    let value = Value::new(&value.to_be_bytes()).expect("eight bytes fit");
    Leaf { key: Key::of(name.as_bytes()), value }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let open = |name| Store::open(folder.path().join(name), kestrel_store::Config::default());
    let (full, blank) = (open("full")?, open("blank")?);
    let mut entries: Vec<_> = (0..200_000).map(|n| entry(&format!("item {n}"), n)).collect();
    entries.sort_by_key(|leaf| leaf.key);
    let first = full.load(entries)?;
    let network = OnePeer(Server::new(full.clone(), ServerConfig::default())?);

    // The root is all that the joiner takes on trust.
    let (started, head) = (Instant::now(), blank.jump(first.height(), first.root())?);
    let syncer = Syncer::spawn(blank.clone(), network, Config::default())?;
    let deadline = started + Duration::from_secs(10);

    let key = Key::of(b"item 7");
    let proof = syncer.load(&head, &[key], Priority::Query, deadline).await?;
    println!("{:>8.0?}  item 7 is {:?}", started.elapsed(), proof.get(&key));

    // Both sides apply one change, and come to the same root.
    let changes = [entry("item 8", 0), entry("new item", 1)];
    let keys = changes.map(|leaf| leaf.key);
    let theirs = full.stage(&first, first.prove(&keys)?.update(&changes)?)?;
    full.finalize(&theirs)?;
    let witness = syncer.load(&head, &keys, Priority::Witness, deadline).await?;
    let ours = blank.stage(&head, Update::new(witness, &changes)?)?;
    blank.finalize(&ours)?;
    assert_eq!(ours.root(), theirs.root());
    println!("{:>8.0?}  the next root is {}", started.elapsed(), ours.root());

    syncer.release_fill();
    syncer.completed().await;
    println!("{:>8.0?}  complete, for {} bytes", started.elapsed(), syncer.stats().fill.received);
    // A store that runs for long also needs `maintain` called, to sync and to prune.
    Ok(blank.flush()?)
}
