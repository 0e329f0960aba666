//! The API over real sockets, in front of a real chain and mempool, with the state in memory.

mod answers;
mod bulk;
mod clients;
mod operators;
mod payments;
mod slow;
mod wallet;

use std::time::Duration;

use futures::FutureExt;
use kestrel_client::{AccountQuery, Client, DiskSpace, ErrorCode, HostWarning, Traffic};
use kestrel_ledger::{
    Account, Address, Change, Transfer, execute,
    testing::{Committee, account_key, node_key},
};
use kestrel_trie::{Leaf, Position};
use tempfile::TempDir;

use super::*;

const EPOCH_BLOCKS: u64 = 4;
const PATIENCE: Duration = Duration::from_secs(60);

/// The final height and its state.
#[derive(Clone)]
struct State(Arc<Mutex<(u64, Fragment)>>);

impl Backend for State {
    fn status(&self) -> Status {
        let (height, state) = &*self.0.lock();
        Status {
            height: Some(*height),
            state_root: Some(state.id().hash),
            ready: true,
            connected_validators: Some(3),
            quorum_margin: Some(0),
            complete_validators: Some(2),
            disk: Some(DiskSpace { free_bytes: 1, total_bytes: 2, low: false, full_in_s: Some(3) }),
            host_warnings: vec![HostWarning { code: "few_files".into(), message: String::new() }],
            // What a node counts under `blocks` can fall.
            bytes_by_purpose: [("blocks".into(), Traffic { received: 1000 - height, sent: 0 })]
                .into(),
            ..Status::default()
        }
    }

    fn missing(&self) -> Vec<kestrel_client::MissingValidator> {
        let (mesh_key, mesh_address) = (node_key(0).mesh_key(), "a:1".into());
        vec![kestrel_client::MissingValidator {
            index: 0,
            mesh_key,
            mesh_address,
            connected: false,
            state_port_closed: false,
        }]
    }

    fn held(&self) -> Vec<f32> {
        vec![1.0; 4]
    }

    fn accounts<'a>(
        &'a self,
        _: &'a [Key],
        wanted: Wanted,
        _: IpAddr,
    ) -> BoxFuture<'a, Result<(u64, Arc<Fragment>), ApiError>> {
        let (height, state) = self.0.lock().clone();
        if matches!(wanted, Wanted::Exactly(later) if later > height) {
            return std::future::pending().boxed();
        }
        std::future::ready(Ok((height, Arc::new(state)))).boxed()
    }
}

/// One node's API, and the other validators' chains, which tell it that it is current.
struct Rig {
    api: Api,
    client: Client,
    committee: Committee,
    state: State,
    chains: Vec<(Chain, Network)>,
    folder: TempDir,
}

impl Rig {
    /// A node that has only just started. Test accounts 0 to 9 hold 100 each.
    fn starting(limits: Limits) -> Self {
        Self::starting_on(limits, &Handle::current(), &Handle::current())
    }

    fn starting_on(limits: Limits, answering: &Handle, searching: &Handle) -> Self {
        let bounds = kestrel_mempool::Config { capacity: 50, per_sender: 20, ..Default::default() };
        Self::starting_with(limits, bounds, answering, searching)
    }

    fn starting_with(
        limits: Limits,
        bounds: kestrel_mempool::Config,
        answering: &Handle,
        searching: &Handle,
    ) -> Self {
        let value = Account { balance: 100, nonce: 0 }.to_value();
        let mut leaves: Vec<_> = (0..10).map(|i| Leaf { key: address(i).key(), value }).collect();
        leaves.sort_by_key(|leaf| leaf.key);
        let state = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();

        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        let networks = [(); 4].map(|()| Self::bind());
        let candidate = |(index, network): (usize, &Network)| {
            let at = || network.address().as_str().parse().unwrap();
            node_key(index).candidate(at(), at())
        };
        let candidates = networks.iter().enumerate().map(candidate).collect();
        let committee = Committee::of(candidates, EPOCH_BLOCKS, state.id().hash);
        let folder = TempDir::new().unwrap();
        let open = |(index, network)| Self::open(&committee, folder.path(), index, network);
        let chains = networks.into_iter().enumerate().map(open).collect();

        let mempool = Mempool::new(committee.genesis(), bounds);
        let api =
            serve(listen, committee.genesis(), mempool, limits, answering, searching).unwrap();
        let client = Client::new(&format!("http://{}", api.address())).unwrap();
        let (client, state) = (client.with_timeout(PATIENCE), State(Arc::new((0, state).into())));
        Self { api, client, committee, state, chains, folder }
    }

    fn bind() -> Network {
        let (listen, seeds) = (SocketAddr::from(([127, 0, 0, 1], 0)), Vec::new());
        Network::bind(kestrel_net::Config { network_id: [0; 32], listen, advertise: None, seeds })
            .unwrap()
    }

    fn open(
        committee: &Committee,
        folder: &std::path::Path,
        index: usize,
        network: Network,
    ) -> (Chain, Network) {
        let config = kestrel_chain::Config {
            dir: folder.join(index.to_string()),
            genesis: committee.genesis().clone(),
            checkpoint: None,
            key: node_key(index),
            keep_blocks: None,
            needed_from: u64::MAX,
            trust_dir: None,
            memory: None,
            is_doubted: false,
            accepts_expired: false,
            background: Default::default(),
        };
        let chain = Chain::open(config, network.clone()).unwrap();
        chain.past_earlier_votes();
        let founder = chain.clone();
        tokio::spawn(async move { founder.holds_genesis().await });
        (chain, network)
    }

    fn running() -> Self {
        Self::starting(Limits::default()).attached()
    }

    fn attached(self) -> Self {
        let (chain, network) = self.chains[0].clone();
        let index = TransferIndex::new(chain.clone(), self.folder.path().join("index"), 100);
        tokio::spawn(index.clone().run(tokio::runtime::Handle::current()));
        self.api.attach(
            self.state.clone(),
            chain,
            index,
            History::new(None, &[]).unwrap(),
            network,
        );
        self
    }

    fn pay(&self, from: usize, amount: u64, nonce: u64) -> Transfer {
        account_key(from).transfer(self.committee.genesis().chain_id(), address(9), amount, nonce)
    }

    /// Makes a block final, with a certificate of its own or through the next that has one.
    async fn finalize(&mut self, transfers: Vec<Transfer>, changes: Vec<Change>, certified: bool) {
        let after =
            execute(self.state.0.lock().1.clone(), &transfers, kestrel_ledger::testing::FREE)
                .unwrap()
                .after()
                .to_fragment();
        let tip = self.committee.extend(after.id().hash, transfers, changes);
        for (chain, _) in &self.chains {
            let certificate = certified.then(|| tip.certificate.clone());
            chain.add(tip.block.clone(), certificate).await.unwrap();
        }
        self.api.0.mempool.on_final(&tip.block);
        *self.state.0.lock() = (tip.height(), after);
        self.api.on_settled();
    }

    fn request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        http.request(method.parse().unwrap(), format!("{}{path}", self.client.url()))
    }
}

fn address(index: usize) -> Address {
    account_key(index).address()
}

/// The code of a refusal, which must have the API's shape and the status that goes with it.
async fn refusal(request: reqwest::RequestBuilder) -> ErrorCode {
    let response = request.send().await.unwrap();
    let (status, retry) = (response.status(), response.headers().contains_key("retry-after"));
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_eq!(response.headers()["cache-control"], "no-store");
    let error: ApiError = response.json().await.unwrap();
    assert_eq!((status.as_u16(), retry), (error.code.status(), error.retryable));
    error.code
}

fn abstention(epoch: u64, view: u64, reason: String) -> kestrel_client::Event {
    kestrel_client::Event::Abstain { epoch, view, reason, stages_ms: Default::default() }
}
