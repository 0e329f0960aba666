//! The trie is addressed by hash: a stranger fetches nodes of every kept version from a real node.

use std::{collections::BTreeSet, ffi::OsString, fs, net::Ipv4Addr};

use kestrel_client::Client;
use kestrel_ledger::Genesis;
use kestrel_net::{Lane, Network, Peer, ServiceId};
use kestrel_node::home::read_json;
use kestrel_sync::wire::{Body, MAX_REPLY_BYTES, NOT_HELD, Purpose, Refusal, Reply, Request};
use kestrel_trie::{Fragment, Hash, Key, MAX_NODES, NodeId, Position, View};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::{runtime::Runtime, time::sleep};

use crate::{
    load::Load,
    shell::{Shell, eventually},
};

const KEPT: u64 = 12;
const STATE: ServiceId = ServiceId::new("state").max_reply(MAX_REPLY_BYTES);

struct Stranger {
    network: Network,
    server: Peer,
    api: Client,
}

impl Stranger {
    /// The top of that node, verified against its hash. The request names no version.
    async fn fetch(&self, id: NodeId) -> Option<Fragment> {
        let request = Request::Nodes { purpose: Purpose::Query, ids: vec![id] }.encode();
        loop {
            let call = self.network.call(&self.server, STATE, Lane::Urgent, request.clone());
            match Reply::decode(call.await.unwrap()).unwrap().body {
                Body::Refused(Refusal::Busy { retry_after }) => sleep(retry_after).await,
                Body::Fragments(bytes) if bytes[..] == [NOT_HELD] => return None,
                Body::Fragments(bytes) => {
                    return Some(Fragment::verify_next(&mut &bytes[..], id, MAX_NODES).unwrap());
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// Asks for each node on the path of `key`, one by one, down to its leaf or an empty place.
    /// Returns whether it ended at a leaf, or else the node that was not given.
    async fn walk(&self, root: Hash, key: Key) -> Result<bool, NodeId> {
        let mut id = NodeId::root(root);
        loop {
            let (top, depth) = (self.fetch(id).await.ok_or(id)?, id.position.depth());
            match top.root().view() {
                View::Leaf(_) => return Ok(true),
                View::Branch(..) => id.hash = top.root().child(key.side(depth)).unwrap().hash(),
                View::Empty | View::Stub => return Err(id),
            }
            id.position = Position::of(&key, depth + 1);
            if id.hash == Hash::EMPTY {
                return Ok(false);
            }
        }
    }

    async fn height(&self) -> u64 {
        self.api.status().await.unwrap().height.unwrap()
    }

    /// Walks to random keys of the version at `height`, and to some that its block changed, whose
    /// nodes later blocks replace. Returns false if the version left the window meanwhile.
    async fn sample(&self, height: u64) -> bool {
        let block = self.api.raw_block(height).await.unwrap();
        let changed: Vec<Key> =
            kestrel_ledger::keys(block.records()).sample(&mut rand::rng(), 3).copied().collect();
        for key in changed.iter().copied().chain([Key(rand::random()), Key(rand::random())]) {
            match self.walk(block.header().state_root, key).await {
                Ok(is_leaf) => assert!(is_leaf || !changed.contains(&key)),
                Err(id) => {
                    // The status may be one block behind the store.
                    let is_gone = self.height().await + 1 > height + KEPT;
                    assert!(is_gone, "{id:?} of height {height} was not given");
                    return false;
                }
            }
        }
        true
    }
}

fn runs(shell: &Shell) -> BTreeSet<OsString> {
    let files = fs::read_dir(shell.path("net/node0/data/state")).unwrap();
    let names = files.map(|file| file.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().ends_with(".run")).collect()
}

#[test]
fn any_node_of_every_kept_version_is_served_by_hash_while_files_are_merged() {
    // So little memory forces a merge every few blocks.
    let (shell, flags) = (Shell::new(), format!("--retain-blocks {KEPT} --memory-mb 1"));
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --accounts 50000 --base-port {port} {flags}"));
    let _server = shell.start_node("net/node0", "");
    let peers = [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let load = Load::start(&shell, 1, 400);
    shell.await_status("net/node0", |status| status["height"].as_u64() > Some(KEPT));

    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let runtime = Runtime::new().unwrap();
    let _entered = runtime.enter();
    let config = kestrel_net::Config {
        network_id: genesis.chain_id().0,
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        advertise: None,
        seeds: Vec::new(),
    };
    let stranger = Stranger {
        network: Network::bind(config).unwrap(),
        server: format!("127.0.0.1:{}", port + 2).parse().unwrap(),
        api: Client::new(&shell.api(0)).unwrap(),
    };

    // While blocks come, the window moves. This goes on through two merges and a whole window.
    let (mut files, mut sampled) = (runs(&shell), BTreeSet::new());
    let first_files = files.len();
    eventually(|| {
        let head = runtime.block_on(stranger.height());
        sampled.extend((head - KEPT..=head).filter(|at| runtime.block_on(stranger.sample(*at))));
        files.extend(runs(&shell));
        files.len() >= first_files + 2 && sampled.len() as u64 > 2 * KEPT
    });

    // On a halted chain it stands still, so no version is excused, not even the oldest.
    drop(load);
    peers.into_iter().for_each(|peer| _ = peer.stop(Signal::KILL));
    shell.await_status("net/node0", |status| {
        status["lag"] == 0 && status["block_age_ms"].as_u64() > Some(4000)
    });
    runtime.block_on(async {
        let head = stranger.height().await;
        for height in head - KEPT..=head {
            assert!(stranger.sample(height).await, "height {height} of {head} is gone");
        }
        let unknown = NodeId { position: Position::of(&Key([7; 32]), 20), hash: Hash([7; 32]) };
        assert_eq!(stranger.fetch(unknown).await, None);
    });
}
