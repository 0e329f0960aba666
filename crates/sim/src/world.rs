//! The machines of one run, and the service that keeps a node running on each.

use std::{
    cell::{Cell, RefCell},
    net::{Ipv4Addr, SocketAddrV4},
    path::PathBuf,
    rc::Rc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use crate::{
    disk::Disk,
    machine::Machine,
    network::{Host, Network},
    plan::Plan,
    population::{Population, SPENDERS},
    process::{Exit, Process},
    record::Record,
    scheduler::{Changes, any_below, any_micros, sleep},
};

/// As in `deploy/kestrel.service`.
const RESTART_AFTER: Duration = Duration::from_secs(2);
/// The first node's. Each node takes three ports.
const API_PORT: u16 = 9000;

pub struct World {
    pub plan: Plan,
    /// Where the program is.
    pub folder: PathBuf,
    pub population: Population,
    pub genesis: serde_json::Value,
    pub network: Rc<Network>,
    pub nodes: Vec<Node>,
    /// Has the governors' keys.
    pub operator: Rc<Machine>,
    /// Where the clients are.
    pub observer: Rc<Host>,
    pub record: RefCell<Record>,
}

pub struct Node {
    pub index: usize,
    pub machine: Rc<Machine>,
    /// What its next start adds to `kestrel run`.
    pub flags: Cell<&'static str>,
    process: RefCell<Option<Rc<Process>>>,
    /// How many faults keep it from starting.
    holds: Cell<usize>,
    changes: Changes,
}

/// A node does not start while one of these lives.
pub struct Hold<'a>(&'a Node);

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.0.holds.update(|holds| holds - 1);
        self.0.changes.announce();
    }
}

impl Node {
    pub fn home(&self) -> String {
        home(self.index)
    }

    pub fn api(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.machine.host.address, API_PORT + 3 * self.index as u16)
    }

    pub fn process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone()
    }

    pub async fn running(&self) -> Rc<Process> {
        self.changes.until(|| self.process().is_some()).await;
        self.process().expect("it is running")
    }

    pub fn hold(&self) -> Hold<'_> {
        self.holds.update(|holds| holds + 1);
        Hold(self)
    }

    pub fn kill(&self) -> Hold<'_> {
        self.process().inspect(|process| process.kill());
        self.hold()
    }

    pub fn cut_power(&self) -> Hold<'_> {
        self.machine.host.switch_off();
        self.machine.disk.borrow_mut().cut_power();
        self.kill()
    }
}

impl World {
    /// Runs `kestrel testnet`, and gives each node a disk with its home.
    pub async fn found(plan: Plan, folder: PathBuf, prints_log: bool) -> Result<Self> {
        let (network, radius) = (Rc::<Network>::default(), 250 * u64::from(plan.round_trip_ms));
        let machine = |address, disk, name: String| {
            let host = network.add_host(address, Some(any_micros(radius / 4..radius)));
            Machine::new(host, disk, prints_log.then_some(name))
        };
        let address = |index: usize| Ipv4Addr::new(10, 1, index as u8, 1);
        let operator = machine(Ipv4Addr::new(10, 2, 0, 1), Disk::default(), "operator".into());
        let hosts = String::from_iter((0..plan.nodes()).map(|it| format!("{}\n", address(it))));
        operator.disk.borrow_mut().put("/hosts", hosts.as_bytes())?;
        let testnet = Process::start(&operator, &folder, &testnet_arguments(&plan))
            .with_context(|| format!("cannot run {}/kestrel under seccomp", folder.display()))?;
        ensure!(testnet.ended().await == Exit::Code(0), "testnet failed: {}", testnet.output());

        let node = |index| {
            let mut disk = operator.disk.borrow().clone();
            (0..plan.nodes()).filter(|other| *other != index).for_each(|it| disk.erase(&home(it)));
            let (flags, process, holds, changes) = Default::default();
            let machine = machine(address(index), disk, format!("node{index}"));
            Node { index, machine, flags, process, holds, changes }
        };
        let genesis = serde_json::from_slice(&operator.disk.borrow().get("/net/genesis.json")?)?;
        Ok(Self {
            nodes: (0..plan.nodes()).map(node).collect(),
            observer: network.add_host(Ipv4Addr::new(10, 3, 0, 1), None),
            population: Population::new(plan.seed),
            record: RefCell::default(),
            plan,
            folder,
            genesis,
            network,
            operator,
        })
    }

    /// Keeps a node running, and notes each end that nothing excuses.
    pub async fn supervise(&self, node: &Node) {
        loop {
            node.changes.until(|| node.holds.get() == 0).await;
            node.machine.host.switch_on();
            let process = self
                .start(&node.machine, &format!("run --home {} {}", node.home(), node.flags.get()));
            node.process.replace(Some(process.clone()));
            node.changes.announce();
            let exit = process.ended().await;
            node.process.take();
            node.machine.log(format_args!("ended: {exit:?}"));
            match exit {
                Exit::Killed => continue,
                Exit::Code(0) | Exit::Signal(libc::SIGTERM) if node.holds.get() > 0 => continue,
                Exit::Code(1) if process.has_met_disk_error() => {}
                _ => {
                    let output = process.output();
                    let mut last_lines = Vec::from_iter(output.lines().rev().take(3));
                    last_lines.reverse();
                    let evidence = format!(
                        "node {} ended with {exit:?}: {}",
                        node.index,
                        last_lines.join(" | ")
                    );
                    self.record.borrow_mut().breach("no-crash", evidence);
                }
            }
            sleep(RESTART_AFTER).await;
        }
    }

    pub fn start(&self, machine: &Rc<Machine>, arguments: &str) -> Rc<Process> {
        machine.log(format_args!("kestrel {arguments}"));
        Process::start(machine, &self.folder, arguments).expect("the program has started before")
    }

    pub fn any_node(&self) -> &Node {
        &self.nodes[any_below(self.nodes.len())]
    }
}

fn home(index: usize) -> String {
    format!("/net/node{index}")
}

fn testnet_arguments(plan: &Plan) -> String {
    let Plan { seed, validators, followers, blank, accounts, epoch_blocks, retain_blocks, .. } =
        plan;
    let [transfer_fee, account_fee] = plan.fees;
    // Only a build with the feature `adversary` heeds that.
    let release = if seed % 4 == 2 { "KESTREL_AS_EARLIER_RELEASE=1" } else { "" };
    format!(
        "{release} testnet /net --hosts /hosts --seed {seed} --validators {validators} --followers {followers} \
         --blank {blank} --accounts {accounts} --spenders {SPENDERS} --epoch-blocks {epoch_blocks} \
         --retain-blocks {retain_blocks} --transfer-fee {transfer_fee} --account-fee {account_fee} \
         --memory-mb 64"
    )
}
