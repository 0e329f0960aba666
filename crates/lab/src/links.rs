//! A wide-area network on one machine.
//!
//! Each node lives in a network namespace whose only way out is a TUN device, and the lab carries
//! IP packets between the devices as [`shape`] dictates. The lab has a namespace and a device too,
//! and its own traffic is never delayed, capped or lost. Nothing is named or mounted, so the
//! kernel removes it all when the processes end, and no packet can reach a real network.

mod device;
mod lateness;
mod shape;

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    net::Ipv4Addr,
    os::fd::AsRawFd,
    path::PathBuf,
    sync::Arc,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, anyhow};
use netconfig_rs::{Interface, sys::InterfaceExt};
use nix::{
    sched::{CloneFlags, unshare},
    unistd::{getegid, geteuid},
};
use parking_lot::{Condvar, Mutex, RwLock, RwLockWriteGuard};

use self::device::{Batcher, Device};
use self::lateness::Histogram;
pub use self::lateness::Lateness;
pub use self::shape::Paths;
use self::shape::{Trail, Wire};
use crate::scenario::{Links, Network, Node};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);

/// A node's address. The lab takes the one after the last node's.
pub fn address(node: Node) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32)
}

/// Carries the packets, with two threads for each port that last as long as the process.
pub struct Switch {
    /// The nodes', then the lab's.
    ports: Vec<Port>,
    paths: RwLock<Paths>,
    blocks_udp: bool,
}

struct Port {
    device: Device,
    namespace: File,
    inbox: Mutex<Inbox>,
    arrived: Condvar,
    lateness: Mutex<Histogram>,
}

/// Packets on their way to one port's link, by the time they are due and then in order of sending.
#[derive(Default)]
struct Inbox {
    packets: BTreeMap<(Instant, u64), Vec<u8>>,
    count: u64,
}

impl Switch {
    /// Moves this process off the machine's network, so it must not have other threads yet.
    pub fn start(links: &Links, network: &Network) -> Result<Arc<Self>> {
        leave_network().context("links need network namespaces, which this user may not make")?;
        let mut ports = Vec::new();
        for node in 0..network.nodes() {
            let mtu = links.mtu;
            let port = thread::spawn(move || {
                unshare(CloneFlags::CLONE_NEWNET)?;
                Port::open(node, mtu)
            });
            ports.push(port.join().map_err(|_| anyhow!("a namespace's thread panicked"))??);
        }
        ports.push(Port::open(network.nodes(), links.mtu)?);

        let paths = RwLock::new(Paths::new(links, network));
        let switch = Arc::new(Self { ports, paths, blocks_udp: links.blocks_udp });
        for port in 0..switch.ports.len() {
            let (this, wire) = (switch.clone(), Wire::new(links, network, port));
            thread::spawn(move || this.collect(port, wire));
            let (this, wire) = (switch.clone(), Wire::new(links, network, port));
            thread::spawn(move || this.ports[port].deliver(wire));
        }
        Ok(switch)
    }

    /// A path by which a child process can enter the node's namespace.
    pub fn namespace(&self, node: Node) -> PathBuf {
        let descriptor = self.ports[node].namespace.as_raw_fd();
        format!("/proc/{}/fd/{descriptor}", std::process::id()).into()
    }

    pub fn paths(&self) -> RwLockWriteGuard<'_, Paths> {
        self.paths.write()
    }

    /// By how much this process has itself delayed packets so far, if it has carried any.
    pub fn lateness(&self) -> Option<Lateness> {
        Lateness::of(self.ports.iter().map(|port| port.lateness.lock().clone()))
    }

    /// Sends what one node writes on its way.
    fn collect(&self, from: usize, mut wire: Wire) {
        let lab = self.ports.len() - 1;
        let (mut batcher, mut trails) = (Batcher::default(), vec![Trail::default(); lab]);
        self.ports[from].device.collect(|packets| {
            // The packets of one segment all go to one port.
            let to = packets.first().and_then(|packet| destination(packet));
            let Some(to) = to.filter(|to| *to <= lab) else { return };
            if from == lab || to == lab {
                return self.ports[to].device.deliver(packets, &mut batcher);
            }
            for packet in packets.iter().filter(|packet| !(self.blocks_udp && is_udp(packet))) {
                if let Some(sent) = wire.pass(Instant::now(), packet.len())
                    && let Some(due) =
                        self.paths.read().cross((from, to), sent, &mut trails[to], &mut rand::rng())
                {
                    self.ports[to].post(due, packet.to_vec());
                }
            }
        });
    }
}

impl Port {
    /// Sets up the calling thread's namespace.
    fn open(index: usize, mtu: u16) -> Result<Self> {
        let device = Device::open(address(index), mtu)?;
        Interface::try_from_name("lo")
            .and_then(|loopback| loopback.set_up(true))
            .map_err(|error| anyhow!("cannot bring loopback up: {error}"))?;
        let namespace = File::open("/proc/thread-self/ns/net")?;
        Ok(Self {
            device,
            namespace,
            inbox: Mutex::default(),
            arrived: Condvar::new(),
            lateness: Mutex::default(),
        })
    }

    fn post(&self, due: Instant, packet: Vec<u8>) {
        let mut inbox = self.inbox.lock();
        inbox.count += 1;
        let key = (due, inbox.count);
        if inbox.packets.first_key_value().is_none_or(|(first, _)| key < *first) {
            self.arrived.notify_one();
        }
        inbox.packets.insert(key, packet);
    }

    /// Waits until a packet reaches the link, or else `until`. Returns all that have, with when.
    fn arrivals(&self, until: Option<Instant>) -> Vec<(Instant, Vec<u8>)> {
        let mut inbox = self.inbox.lock();
        loop {
            let first = inbox.packets.first_key_value().map(|((due, _), _)| *due);
            match first.into_iter().chain(until).min() {
                Some(due) if due <= Instant::now() => break,
                Some(due) => drop(self.arrived.wait_until(&mut inbox, due)),
                None => self.arrived.wait(&mut inbox),
            }
        }
        let arrived = inbox.packets.extract_if(..(Instant::now(), u64::MAX), |_, _| true);
        arrived.map(|((due, _), packet)| (due, packet)).collect()
    }

    /// Hands the node its packets as they pass its link.
    fn deliver(&self, mut wire: Wire) {
        let (mut queue, mut batcher) = (VecDeque::<(Instant, Vec<u8>)>::new(), Batcher::default());
        loop {
            // The wire is booked on arrival, not on sending, or a far sender's packet would hold up
            // a near one's.
            for (due, packet) in self.arrivals(queue.front().map(|(passed, _)| *passed)) {
                queue.extend(wire.pass(due, packet.len()).map(|passed| (passed, packet)));
            }
            let now = Instant::now();
            let passed = std::iter::from_fn(|| queue.pop_front_if(|(passed, _)| *passed <= now));
            let (due, packets): (Vec<_>, Vec<_>) = passed.unzip();
            self.device.deliver(&packets, &mut batcher);
            let done = Instant::now();
            self.lateness.lock().extend(due.into_iter().map(|due| done - due));
            thread::sleep(self.device.coalescing());
        }
    }
}

/// The port that an IPv4 packet is addressed to.
fn destination(packet: &[u8]) -> Option<usize> {
    let address = packet.get(16..20).filter(|_| packet[0] >> 4 == 4)?;
    let index =
        u32::from_be_bytes(address.try_into().ok()?).checked_sub(FIRST_ADDRESS.to_bits())?;
    Some(index as usize)
}

fn is_udp(packet: &[u8]) -> bool {
    packet.get(9) == Some(&17)
}

/// Enters a new network namespace. Anyone but root needs a new user namespace for that.
fn leave_network() -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    if user.is_root() {
        return Ok(unshare(CloneFlags::CLONE_NEWNET)?);
    }
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
    Ok(())
}
