//! Hosts, and the links between them.

mod socket;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    hash::{Hash, Hasher},
    net::Ipv4Addr,
    rc::{Rc, Weak},
    time::Duration,
};

use twox_hash::XxHash3_64;

pub use self::socket::Socket;
use crate::scheduler::{any_micros, happens, now, sleep, sleep_until};

pub const SEGMENT_BYTES: usize = 1448;
/// Linux's longest wait before it sends a segment again.
const LONGEST_BACKOFF: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Network {
    hosts: RefCell<BTreeMap<Ipv4Addr, Weak<Host>>>,
    partitions: RefCell<Vec<Weak<Partition>>>,
    traffic: RefCell<XxHash3_64>,
}

/// Two sides that cannot reach each other while this lives. A host on neither reaches both.
pub struct Partition([Vec<Ipv4Addr>; 2]);

impl Network {
    /// Adds a host at this distance from the middle. One with none is an observer, which is next to
    /// every host and meets no fault of a link.
    pub fn add_host(self: &Rc<Self>, address: Ipv4Addr, distance: Option<Duration>) -> Rc<Host> {
        let (link, busy_until, power_cuts, is_off, listeners, ports_used) = Default::default();
        let network = self.clone();
        let host = Rc::new(Host {
            address,
            link,
            network,
            distance,
            busy_until,
            power_cuts,
            is_off,
            listeners,
            ports_used,
        });
        self.hosts.borrow_mut().insert(address, Rc::downgrade(&host));
        host
    }

    pub fn partition(&self, sides: [Vec<Ipv4Addr>; 2]) -> Rc<Partition> {
        let partition = Rc::new(Partition(sides));
        self.partitions.borrow_mut().push(Rc::downgrade(&partition));
        partition
    }

    /// A hash of every byte sent so far, with its time and its two ends.
    pub fn traffic_hash(&self) -> u64 {
        self.traffic.borrow().finish()
    }

    fn note_traffic(&self, sent: impl Hash) {
        (now(), sent).hash(&mut *self.traffic.borrow_mut());
    }

    fn is_cut(&self, a: Ipv4Addr, b: Ipv4Addr) -> bool {
        self.partitions.borrow().iter().filter_map(Weak::upgrade).any(|partition| {
            let separates = |a, b| partition.0[0].contains(a) && partition.0[1].contains(b);
            separates(&a, &b) || separates(&b, &a)
        })
    }
}

/// A host's connection to the network, the same in each direction.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub kbit_s: u64,
    pub loss_percent: u8,
}

impl Default for Link {
    fn default() -> Self {
        Self { kbit_s: 1_000_000, loss_percent: 0 }
    }
}

pub struct Host {
    pub address: Ipv4Addr,
    pub link: Cell<Link>,
    network: Rc<Network>,
    distance: Option<Duration>,
    /// Sending, and receiving.
    busy_until: [Cell<Duration>; 2],
    power_cuts: Cell<u32>,
    is_off: Cell<bool>,
    listeners: RefCell<BTreeMap<u16, Weak<socket::End>>>,
    ports_used: Cell<u16>,
}

impl Host {
    /// Its connections fall silent, and are not closed.
    pub fn switch_off(&self) {
        self.power_cuts.update(|count| count + 1);
        self.is_off.set(true);
    }

    pub fn switch_on(&self) {
        self.is_off.set(false);
    }
}

/// One direction of one connection.
struct Route {
    ends: [Rc<Host>; 2],
    /// `None` to or from an observer, and within a host.
    length: Option<Duration>,
    /// The sender's, when the connection was made.
    power_cuts: u32,
}

impl Route {
    fn new(from: &Rc<Host>, to: &Rc<Host>) -> Self {
        let length = from.distance.zip(to.distance).map(|(a, b)| a + b);
        let length = length.filter(|_| from.address != to.address);
        Self { ends: [from.clone(), to.clone()], length, power_cuts: from.power_cuts.get() }
    }

    fn latency(&self) -> Duration {
        self.length.map_or(Duration::from_micros(100), |length| length + any_micros(0..2000))
    }

    fn sender_lost_power(&self) -> bool {
        self.ends[0].power_cuts.get() != self.power_cuts
    }

    /// Waits for the turn of so many bytes on the links at both ends.
    async fn transmit(&self, bytes: usize) {
        let mut done = now();
        for (direction, host) in self.ends.iter().enumerate().filter(|_| self.length.is_some()) {
            let time = Duration::from_micros(bytes as u64 * 8000 / host.link.get().kbit_s);
            host.busy_until[direction].update(|busy| busy.max(now()) + time);
            done = done.max(host.busy_until[direction].get());
        }
        sleep_until(done).await;
    }

    fn loses_a_segment(&self) -> bool {
        let [from, to] = &self.ends;
        let percent = from.link.get().loss_percent.max(to.link.get().loss_percent);
        to.is_off.get()
            || from.network.is_cut(from.address, to.address)
            || (percent > 0 && self.length.is_some() && happens(f64::from(percent) / 100.0))
    }

    /// Waits for as long as TCP takes to make up for the losses among so many bytes. A loss in the
    /// middle costs a round trip, and one at the end a timeout that doubles each time.
    async fn retransmit(&self, bytes: usize, mut backoff: Duration) {
        if (0..bytes / SEGMENT_BYTES).any(|_| self.loses_a_segment()) {
            sleep(2 * self.latency()).await;
        }
        while self.loses_a_segment() {
            sleep(backoff).await;
            backoff = LONGEST_BACKOFF.min(2 * backoff);
        }
    }
}
