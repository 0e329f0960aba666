//! Which node of a test network is where, and what its config says.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Endpoint, MAX_VALIDATORS, MIN_VALIDATORS, Population};
use kestrel_node::config::{Chain, Config, Index, Listen, Network};
use serde::{Deserialize, Serialize};

use super::Args;

pub const NODES_FILE: &str = "nodes.json";
const PORTS_PER_NODE: usize = 3;
/// A node learns the other peers from these, and from the validator set.
const SEED_PEERS: usize = 8;

/// An entry of `nodes.json`.
#[derive(Serialize, Deserialize)]
pub struct Node {
    pub home: String,
    pub role: String,
    pub api: String,
}

/// Arguments that were found to fit together, with a valid host for each node.
pub struct Layout<'a> {
    args: &'a Args,
    hosts: Vec<String>,
}

impl<'a> Layout<'a> {
    pub fn new(args: &'a Args) -> Result<Self> {
        let Args { validators, shape, .. } = args;
        ensure!(
            (MIN_VALIDATORS..=MAX_VALIDATORS).contains(validators),
            "--validators must be from {MIN_VALIDATORS} to {MAX_VALIDATORS}"
        );
        ensure!(shape.blank < *validators, "--blank must leave a validator that has the state");
        ensure!(!shape.index || shape.followers > 0, "--index needs a follower");
        let nodes = validators.saturating_add(shape.followers);
        let ports = usize::from(u16::MAX - shape.base_port) + 1;
        ensure!(
            shape.base_port > 0 && nodes <= ports / PORTS_PER_NODE,
            "{nodes} nodes take {PORTS_PER_NODE} ports each, from 1 to 65535: change --base-port"
        );
        ensure!(args.only.is_none_or(|only| only < nodes), "--only must be below {nodes}");
        let hosts = match &args.hosts {
            Some(file) => read_hosts(file, nodes)?,
            None => vec![Ipv4Addr::LOCALHOST.to_string(); nodes],
        };
        Ok(Self { args, hosts })
    }

    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    pub fn has_state(&self, index: usize) -> bool {
        index < self.args.validators - self.args.shape.blank
    }

    pub fn node(&self, index: usize) -> Node {
        let role = if index < self.args.validators { "validator" } else { "follower" };
        let api = format!("http://{}", self.endpoint(index, 0));
        Node { home: format!("node{index}"), role: role.into(), api }
    }

    pub fn mesh(&self, index: usize) -> Endpoint {
        self.endpoint(index, 1)
    }

    pub fn state(&self, index: usize) -> Endpoint {
        self.endpoint(index, 2)
    }

    pub fn config(&self, index: usize, population: &Population) -> Config {
        // Peers may reach a name by either family.
        let interface = |offset| match self.args.hosts {
            None => IpAddr::from(Ipv4Addr::LOCALHOST),
            Some(_) if offset > 0 || self.hosts[index].contains(':') => {
                Ipv6Addr::UNSPECIFIED.into()
            }
            Some(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        let [api, mesh, state] =
            [0, 1, 2].map(|offset| (interface(offset), self.endpoint(index, offset).port()).into());

        // Each node has its own draw, so that a herd does not start at one peer.
        let mut others: Vec<usize> = (0..self.args.validators).filter(|&i| i != index).collect();
        others.sort_by_cached_key(|&other| {
            population.derive("peer", (index * MAX_VALIDATORS + other) as u64)
        });
        let peers = others.into_iter().take(SEED_PEERS).map(|other| self.state(other)).collect();

        let (has_index, keeper) = (self.args.shape.index, self.args.validators);
        let upstream =
            Vec::from_iter((has_index && index != keeper).then(|| self.node(keeper).api));

        let key = |index| super::node_secret(population, index).node_key().mesh_key();
        let admitted = self.args.shape.private.then(|| (keeper..self.len()).map(key).collect());

        Config {
            index: Index { accounts: has_index && index == keeper, upstream },
            listen: Listen { api, mesh, state, operators: None },
            network: Network { peers, advertise: Some(self.state(index)), admitted },
            state: self.args.shape.state(),
            chain: Chain {
                history_blocks: self.args.shape.history_blocks,
                trust_disk: true,
                ..Chain::default()
            },
            ..Config::default()
        }
    }

    fn endpoint(&self, index: usize, offset: usize) -> Endpoint {
        let port = self.args.shape.base_port + (PORTS_PER_NODE * index + offset) as u16;
        Endpoint::new(&self.hosts[index], port).expect("hosts and ports were checked")
    }
}

fn read_hosts(path: &Path, nodes: usize) -> Result<Vec<String>> {
    let file = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    let hosts: Vec<String> = lines.take(nodes).map(String::from).collect();
    ensure!(hosts.len() == nodes, "{file} needs a line for each of the {nodes} nodes");
    for host in &hosts {
        let is_host = Endpoint::new(host, u16::MAX).is_ok();
        ensure!(is_host, "{file}: `{host}` is not a host name or an IP address without a port");
    }
    Ok(hosts)
}
