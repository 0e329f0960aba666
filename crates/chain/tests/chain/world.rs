//! A chain with real certificates, and nodes that hold it on real disks behind real sockets.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use kestrel_chain::{Chain, Config, Folders};
use kestrel_ledger::{
    Action, Block, Checkpoint, Genesis, Header, Tip, Transfer, ValidatorSet,
    testing::{self, Committee},
};
use kestrel_net::{Network, Peer};
use kestrel_trie::Hash;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub const EPOCH: u64 = 10;
/// Test keys from here on never join a set.
pub const FOLLOWER: usize = 100;

pub struct Node {
    pub chain: Chain,
    pub network: Network,
    pub dir: Arc<TempDir>,
}

impl Node {
    pub fn height(&self) -> u64 {
        self.chain.tip().borrow().as_ref().map_or(0, Tip::height)
    }

    pub async fn reaches(&self, height: u64) {
        eventually(async || self.height() >= height).await;
    }

    pub async fn add(&self, tips: &[Tip]) {
        for tip in tips {
            self.chain.add(tip.block.clone(), Some(tip.certificate.clone())).await.unwrap();
        }
    }

    /// Stops the node and leaves its disk.
    pub fn stop(self) -> Arc<TempDir> {
        self.dir.clone()
    }

    /// The same, and deletes its mark of a safety violation, so that the next start must find that anew.
    pub fn stop_unmarked(self) -> Arc<TempDir> {
        for file in std::fs::read_dir(self.dir.path()).unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().starts_with("safety-violation-") {
                std::fs::remove_file(file.path()).unwrap();
            }
        }
        self.stop()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.chain.close();
        self.network.close();
    }
}

#[derive(Default)]
pub struct Options {
    pub seeds: Vec<Peer>,
    pub dir: Option<Arc<TempDir>>,
    /// In place of those in `dir`.
    pub folders: Option<Folders>,
    pub checkpoint: Option<Checkpoint>,
    pub keep_blocks: Option<u64>,
    /// Whether consensus has yet to find that no earlier process voted above the tip.
    pub may_have_voted: bool,
    pub needed_from: Option<u64>,
}

pub fn via(nodes: &[&Node]) -> Options {
    let seeds = nodes.iter().map(|node| node.network.address().clone()).collect();
    Options { seeds, ..Options::default() }
}

pub struct World {
    pub committee: Committee,
    /// Every final block, from height 1.
    pub tips: Vec<Tip>,
    /// Keeps the genesis validators' ports until their nodes start.
    ports: Vec<Option<std::net::TcpListener>>,
}

/// A connection at that port. While it is open, the kernel gives the port to no other test, even with no listener.
fn hold(port: &std::net::TcpListener) -> [std::net::TcpStream; 2] {
    let (address, patience) = (port.local_addr().unwrap(), Duration::from_secs(1));
    loop {
        // Those of others may have been reset, and then hold nothing. They can also fill the queue.
        port.set_nonblocking(true).unwrap();
        while port.accept().is_ok() {}
        port.set_nonblocking(false).unwrap();
        if let Ok(own) = std::net::TcpStream::connect_timeout(&address, patience) {
            let is_own = |it: &std::net::TcpStream| it.peer_addr().ok() == own.local_addr().ok();
            return [port.incoming().flatten().find(is_own).unwrap(), own];
        }
    }
}

/// A closed placeholder can outlive its closing, as in a child process that has yet to call `exec`.
fn bind_once_free(config: kestrel_net::Config) -> Network {
    for _ in 0..3000 {
        match Network::bind(config.clone()) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(10))
            }
            bound => return bound.unwrap(),
        }
    }
    panic!("{} stays in use", config.listen)
}

impl World {
    pub fn new() -> Self {
        Self::of(4)
    }

    pub fn of(validators: usize) -> Self {
        let bind = |_| std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let ports: Vec<_> = (0..validators).map(bind).collect();
        let validators = ports.iter().enumerate().map(|(index, port)| {
            let address = || port.local_addr().unwrap().to_string().parse().unwrap();
            testing::node_key(index).candidate(address(), address())
        });
        let committee = Committee::of(validators.collect(), EPOCH, Hash([1; 32]));
        Self { committee, tips: Vec::new(), ports: ports.into_iter().map(Some).collect() }
    }

    pub fn genesis(&self) -> &Genesis {
        self.committee.genesis()
    }

    pub fn height(&self) -> u64 {
        self.tips.len() as u64
    }

    /// Starts the node with test key `index`. The founders listen where genesis says.
    pub fn start(&mut self, index: usize, options: Options) -> Node {
        let reserved = self.ports.get_mut(index).and_then(Option::take);
        let _held = reserved.as_ref().map(hold);
        let listen = reserved.map_or(([127, 0, 0, 1], 0).into(), |port| port.local_addr().unwrap());
        let network_id = self.genesis().chain_id().0;
        let config =
            kestrel_net::Config { network_id, listen, advertise: None, seeds: options.seeds };
        let network = bind_once_free(config);
        let dir = options.dir.unwrap_or_else(|| Arc::new(TempDir::new().unwrap()));
        let config = Config {
            dir: dir.path().into(),
            genesis: self.genesis().clone(),
            checkpoint: options.checkpoint,
            key: testing::node_key(index),
            keep_blocks: options.keep_blocks,
            needed_from: options.needed_from.unwrap_or(u64::MAX),
            trust_dir: None,
            memory: None,
            is_doubted: false,
            accepts_expired: false,
            background: Default::default(),
        };
        let folders = options.folders.unwrap_or_else(|| Folders::at(dir.path()).unwrap());
        let chain = Chain::open_on(config, network.clone(), folders).unwrap();
        if !options.may_have_voted {
            chain.past_earlier_votes();
        }
        Node { chain, network, dir }
    }

    /// Keeps the port of a founder that has stopped, so that it can start there again.
    pub async fn reserve(&mut self, index: usize, address: &Peer) {
        eventually(async || {
            self.ports[index] = std::net::TcpListener::bind(address.as_str()).ok();
            self.ports[index].is_some()
        })
        .await;
    }

    /// Starts a node that began with the state of genesis, and has no block yet.
    pub async fn start_founder(&mut self, index: usize) -> Node {
        let node = self.start(index, Options::default());
        node.chain.holds_genesis().await;
        node
    }

    /// Starts a node that has every block so far.
    pub async fn start_full(&mut self, index: usize) -> Node {
        let node = self.start_founder(index).await;
        node.add(&self.tips).await;
        node
    }

    /// Makes blocks whose timestamps are long past.
    pub fn grow(&mut self, blocks: u64) -> &[Tip] {
        let from = self.tips.len();
        self.tips.extend((0..blocks).map(|_| self.committee.step()));
        &self.tips[from..]
    }

    /// Makes blocks to the end of an epoch that changes the set.
    pub fn change(&mut self, action: Action) {
        let change = self.committee.change(action);
        self.tips.push(self.committee.extend(Hash([1; 32]), Vec::new(), vec![change]));
        self.grow(EPOCH - 1 - self.height() % EPOCH);
        assert!(self.tips.last().unwrap().handover().is_some());
    }

    /// Makes blocks to the end of an epoch in which the founders that `leave` go, and so many
    /// `newcomers` join. Those have the next test keys, and listen where the set says.
    pub fn hand_over(&mut self, leave: &[usize], newcomers: usize) {
        let mut actions = Vec::new();
        for _ in 0..newcomers {
            let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let address = || port.local_addr().unwrap().to_string().parse().unwrap();
            let key = testing::node_key(self.ports.len());
            actions.push(Action::Add(key.candidate(address(), address())));
            self.ports.push(Some(port));
        }
        actions.extend(leave.iter().map(|it| Action::Remove(testing::node_key(*it).mesh_key())));
        let changes = self.committee.changes(actions);
        self.tips.push(self.committee.extend(Hash([1; 32]), Vec::new(), changes));
        self.grow(EPOCH - 1 - self.height() % EPOCH);
    }

    /// Makes a block that is stamped now, on top of `parent` or of the last old block.
    pub fn live(&mut self, transfers: Vec<Transfer>) -> Tip {
        let parent = self.tips.last().map_or(self.genesis().block(), |tip| &tip.block).clone();
        let template = self.committee.step();
        let timestamp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let header =
            Header { parent: parent.digest(), timestamp, ..template.block.header().clone() };
        let tip = self.certify(Block::seal(header, transfers), &template.set);
        self.tips.push(tip.clone());
        tip
    }

    pub fn certify(&mut self, block: Block, set: &ValidatorSet) -> Tip {
        let certificate = self.committee.certify(block.header(), set, 0..set.quorum());
        Tip { block: Arc::new(block), certificate, set: set.clone(), next_set: set.clone() }
    }
}

pub async fn eventually(holds: impl AsyncFnMut() -> bool) {
    assert!(happens(holds).await, "it never happened");
}

pub async fn happens(mut holds: impl AsyncFnMut() -> bool) -> bool {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(90), wait).await.is_ok()
}
