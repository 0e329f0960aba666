//! A network in simulated time: round trips, a first-in first-out bottleneck into and out of each node, lost
//! messages, and cuts.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_sync::wire::{Demand, Reply, Request};
use kestrel_sync::{Contact, Downlink, Flow, Lane, Lender, Server, Transport, Unreachable};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

/// How long a real transport takes to notice that a connection is dead.
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Host {
    pub server: Option<Server>,
    pub lender: Option<Lender>,
    /// Its part of the round trip to anyone.
    pub delay: Duration,
    /// Into it. Zero is unlimited.
    pub bytes_a_second: u32,
    /// Out of it. Zero is unlimited.
    pub upload: u32,
    pub upload_free: Option<Instant>,
    pub cut_off: bool,
    /// The share of messages to or from it that vanish.
    pub loss: f64,
    pub link_free: Option<Instant>,
    pub served: u64,
    /// What serving has really taken, although it takes no simulated time.
    pub cpu: Duration,
    /// Whom it knows, if not everybody.
    pub peers: Option<Vec<Contact<usize>>>,
    /// Between two hosts of one site there is no delay.
    pub site: Option<usize>,
    /// What its replies say that it serves, which stands for a herd that is not simulated.
    pub demand: Option<Demand>,
    pub false_queue: Option<FalseQueue>,
    /// With this, the replies to it share its link packet by packet, and it sees them arrive.
    pub downlink: Option<Downlink>,
    /// A reply has one packet of this size in the link's queue at a time.
    pub packet: usize,
    pub flows: BTreeMap<(usize, Lane), Flow>,
    /// It sees only whole replies all the same.
    pub hides_flows: bool,
    /// How long it waits before each packet of a reply to such a host.
    pub drip: Duration,
}

/// How a host that serves promptly lies to probes about the queue on its asker's link.
#[derive(Clone, Copy, Debug)]
pub enum FalseQueue {
    /// It keeps nine replies in ten back for 150 ms.
    Long,
    /// It says that it spent all of their time itself.
    Hidden,
}

struct State {
    hosts: BTreeMap<usize, Host>,
    rng: ChaCha8Rng,
    started: Instant,
    trace: DefaultHasher,
}

#[derive(Clone)]
pub struct Net(Arc<Mutex<State>>);

impl Net {
    pub fn new(seed: u64) -> Self {
        let (rng, started) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
        let state = State { hosts: BTreeMap::new(), rng, started, trace: DefaultHasher::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn host<T>(&self, host: usize, edit: impl FnOnce(&mut Host) -> T) -> T {
        edit(self.0.lock().hosts.entry(host).or_default())
    }

    pub fn hosts(&self) -> usize {
        self.0.lock().hosts.len()
    }

    pub fn link(&self, from: usize) -> Link {
        Link { net: self.clone(), from }
    }

    /// A hash of every message so far, and of when it was sent.
    pub fn trace(&self) -> u64 {
        self.0.lock().trace.finish()
    }

    /// Takes a message as far as the link into `to`.
    async fn send(&self, from: usize, to: usize, message: &Bytes) -> Result<(), Unreachable> {
        let upload = |host: &mut Host| pass(&mut host.upload_free, host.upload, message);
        if self.host(from, |host| host.upload > 0) {
            sleep_until(self.host(from, upload)).await;
        }
        let arrival = {
            let State { hosts, rng, started, trace } = &mut *self.0.lock();
            (started.elapsed(), from, to, message).hash(trace);
            let ends = [&hosts[&from], &hosts[&to]];
            let lost = ends.iter().any(|end| end.cut_off || rng.random::<f64>() < end.loss);
            let is_near = ends[0].site.is_some() && ends[0].site == ends[1].site;
            (!lost).then(|| (ends[0].delay + ends[1].delay) / 2 * u32::from(!is_near))
        };
        sleep(arrival.unwrap_or(SILENCE)).await;
        arrival.map(drop).ok_or(Unreachable)
    }

    async fn enter(&self, to: usize, bytes: &[u8]) {
        sleep_until(self.host(to, |host| pass(&mut host.link_free, host.bytes_a_second, bytes)))
            .await;
    }
}

/// When a message has passed a link that is `free` from then on.
fn pass(free: &mut Option<Instant>, bytes_a_second: u32, message: &[u8]) -> Instant {
    let takes = Duration::from_secs(message.len() as u64).checked_div(bytes_a_second);
    let start = free.map_or(Instant::now(), |free| free.max(Instant::now()));
    *free.insert(start + takes.unwrap_or_default())
}

pub struct Link {
    net: Net,
    from: usize,
}

impl Transport for Link {
    type Peer = usize;

    fn peers(&self) -> Vec<Contact<usize>> {
        let everybody = (0..self.net.hosts()).filter(|&peer| peer != self.from).map(Contact::new);
        self.net.host(self.from, |host| host.peers.clone()).unwrap_or_else(|| everybody.collect())
    }

    fn flow(&self, &to: &usize, lane: Lane) -> Flow {
        self.net.host(self.from, |host| {
            if host.hides_flows {
                return Flow::default();
            }
            let new = || host.downlink.clone().unwrap_or_default().flow();
            host.flows.entry((to, lane)).or_insert_with(new).clone()
        })
    }

    async fn call(
        &self,
        &to: &usize,
        lane: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> Result<Bytes, Unreachable> {
        self.net.send(self.from, to, &request).await?;
        self.net.enter(to, &request).await;
        let server = self.net.host(to, |host| host.server.clone()).ok_or(Unreachable)?;
        let (net, is_probe) = (self.net.clone(), Request::decode(&request) == Ok(Request::Status));
        let charge = move |cpu| net.host(to, |host| host.cpu += cpu);
        let mut reply = kestrel_work::metered(server.handle(self.from, request), charge).await;
        if let Some(demand) = self.net.host(to, |host| host.demand) {
            reply = Reply { demand, ..Reply::decode(reply).unwrap() }.encode();
        }
        match self.net.host(to, |host| host.false_queue).filter(|_| is_probe) {
            Some(FalseQueue::Long) if self.net.0.lock().rng.random_ratio(9, 10) => {
                sleep(Duration::from_millis(150)).await;
            }
            Some(FalseQueue::Hidden) => {
                reply = Reply { took: SILENCE, ..Reply::decode(reply).unwrap() }.encode();
            }
            _ => {}
        }
        assert!(reply.len() <= max_reply, "a reply is longer than its asker allows");
        self.net.host(to, |host| host.served += reply.len() as u64);
        self.net.send(to, self.from, &reply).await?;
        if self.net.host(self.from, |host| host.downlink.is_none()) {
            self.net.enter(self.from, &reply).await;
            return Ok(reply);
        }
        let (flow, drip) = (self.flow(&to, lane), self.net.host(to, |host| host.drip));
        let _arriving = flow.arriving();
        for (index, packet) in
            reply.chunks(self.net.host(self.from, |host| host.packet)).enumerate()
        {
            if index > 0 && !drip.is_zero() {
                sleep(drip).await;
            }
            // Timers round up to a millisecond, which must not leave the link idle.
            let passed = |host: &mut Host| pass(&mut host.link_free, host.bytes_a_second, packet);
            let passed = self.net.host(self.from, passed) - Duration::from_millis(1);
            if passed > Instant::now() {
                sleep_until(passed).await;
            }
            flow.received(Instant::now().into_std(), packet.len());
        }
        Ok(reply)
    }
}

/// The same link, to each host's lender.
pub struct ToLenders(pub Link);

impl Transport for ToLenders {
    type Peer = usize;

    fn peers(&self) -> Vec<Contact<usize>> {
        let delay = |host| self.0.net.host(host, |host| host.delay);
        let timed = |it: Contact<usize>| Contact {
            round_trip: Some(delay(self.0.from) + delay(it.peer)),
            ..it
        };
        self.0.peers().into_iter().map(timed).collect()
    }

    async fn call(
        &self,
        &to: &usize,
        _: Lane,
        request: Bytes,
        max_reply: usize,
    ) -> Result<Bytes, Unreachable> {
        let Link { net, from } = &self.0;
        net.send(*from, to, &request).await?;
        let lender = net.host(to, |host| host.lender.clone()).ok_or(Unreachable)?;
        let reply = lender.handle(from, request).await;
        assert!(reply.len() <= max_reply, "a reply is longer than its asker allows");
        net.send(to, *from, &reply).await?;
        net.enter(*from, &reply).await;
        Ok(reply)
    }
}
