//! A UDP socket that sends [parity](super::parity) on paths that lose packets, and rebuilds what it lost.
//!
//! Otherwise nearly every long message on such a path takes one more round trip, and often two.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use kestrel_limit::LeakyBucket;
use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};

use super::{
    parity::{Group, Received, is_parity},
    senders::Senders,
};

/// With less, few messages lose a packet, and hardly any loses it twice.
const LEAST_LOSS: f64 = 0.003;
/// How long a group waits for more datagrams.
const GATHER: Duration = Duration::from_millis(4);
/// A datagram of up to this length has little but acknowledgements, which the next repeats.
const SHORT: usize = 64;
/// For so long after the last sign of loss, parity is sent, and datagrams are kept for it.
const LASTS: Duration = Duration::from_secs(10);
/// Rebuilding gets one part in so many of the thread, whatever a faulty validator sends.
const PARTS: u32 = 3;
const BURST: Duration = Duration::from_millis(300);

/// What all of a node's sockets share.
#[derive(Debug, Default)]
pub(crate) struct Paths {
    pub senders: Senders,
    lossy: Mutex<HashMap<SocketAddr, (f64, Instant)>>,
    rebuilding: Mutex<LeakyBucket>,
}

impl Paths {
    /// Someone is about to wait for data on a path that loses this share of its packets.
    pub fn note(&self, to: SocketAddr, loss: f64) {
        let mut lossy = self.lossy.lock();
        if loss >= LEAST_LOSS && lossy.insert(to, (loss, Instant::now())).is_none() {
            lossy.retain(|_, (_, at)| at.elapsed() < LASTS);
        }
    }

    fn loss(&self, to: SocketAddr) -> Option<f64> {
        self.lossy.lock().get(&to).filter(|(_, at)| at.elapsed() < LASTS).map(|(loss, _)| *loss)
    }
}

/// To an address, and from one of this machine's.
type Route = (SocketAddr, Option<IpAddr>);

#[derive(Debug)]
pub(super) struct Mending {
    sending: Arc<Sending>,
    receiving: Mutex<Receiving>,
}

#[derive(Debug)]
struct Sending {
    socket: Arc<dyn AsyncUdpSocket>,
    paths: Arc<Paths>,
    groups: Mutex<HashMap<Route, Group>>,
}

#[derive(Debug, Default)]
struct Receiving {
    keeps_until: Option<Instant>,
    received: Received,
    rebuilt: VecDeque<(Vec<u8>, RecvMeta)>,
}

impl Mending {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, paths: Arc<Paths>) -> Arc<Self> {
        let sending = Arc::new(Sending { socket, paths, groups: Mutex::default() });
        Arc::new(Self { sending, receiving: Mutex::default() })
    }
}

impl Sending {
    fn add(self: &Arc<Self>, route: Route, datagram: &[u8], loss: f64) {
        let mut groups = self.groups.lock();
        let group = groups.entry(route).or_insert_with(|| {
            let this = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(GATHER).await;
                let group = this.groups.lock().remove(&route);
                this.close(group.unwrap_or_default(), route, loss);
            });
            Group::default()
        });
        if group.add(datagram) {
            self.close(std::mem::take(group), route, loss);
        }
    }

    fn close(&self, group: Group, (destination, src_ip): Route, loss: f64) {
        let parity = group.parity(loss).unwrap_or_default();
        for batch in parity.chunks(self.socket.max_transmit_segments()) {
            let (contents, segment_size) = (&batch.concat(), batch.get(1).map(Vec::len));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            // QUIC still repeats what is lost.
            let _ = self.socket.try_send(&transmit);
        }
    }
}

impl Receiving {
    fn take(&mut self, datagram: &[u8], meta: RecvMeta, now: Instant, paths: &Paths) {
        if is_parity(datagram) {
            self.keeps_until = Some(now + LASTS);
        }
        if self.keeps_until > Some(now) {
            self.received.add(datagram);
        }
        if is_parity(datagram) && paths.rebuilding.lock().level(now) < BURST {
            let (began, lost) = (Instant::now(), self.received.rebuild().unwrap_or_default());
            self.rebuilt.extend(lost.into_iter().map(|it| (it, meta)));
            paths.rebuilding.lock().add(now, PARTS * began.elapsed());
        }
    }
}

impl AsyncUdpSocket for Mending {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.sending.socket.try_send(transmit)?;
        let &Transmit { destination, src_ip, contents, segment_size, .. } = transmit;
        let Some(loss) = self.sending.paths.loss(destination) else { return Ok(()) };
        for datagram in contents.chunks(segment_size.unwrap_or(usize::MAX)) {
            if datagram.len() > SHORT && datagram[0] & 0x80 == 0 {
                self.sending.add((destination, src_ip), datagram, loss);
            }
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut receiving = self.receiving.lock();
        if let Some((datagram, meta)) = receiving.rebuilt.pop_front() {
            let len = datagram.len().min(buffers[0].len());
            buffers[0][..len].copy_from_slice(&datagram[..len]);
            metas[0] = RecvMeta { len, stride: len, ..meta };
            return Poll::Ready(Ok(1));
        }
        let count = ready!(self.sending.socket.poll_recv(cx, buffers, metas))?;
        let now = Instant::now();
        for (buffer, meta) in buffers.iter().zip(&mut metas[..count]) {
            let datagrams = meta.len.div_ceil(meta.stride.max(1));
            if !self.sending.paths.senders.admit(meta.addr.ip(), datagrams, now) {
                meta.len = 0;
            }
            for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
                receiving.take(datagram, *meta, now, &self.sending.paths);
            }
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.sending.socket.clone().create_io_poller()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sending.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.sending.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.sending.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.sending.socket.may_fragment()
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::{future::poll_fn, net::UdpSocket};

    use quinn::{Runtime, TokioRuntime};

    use super::*;

    /// Sends 64 short datagrams at once. Returns how many reach QUIC.
    async fn passed(from: &dyn AsyncUdpSocket, to: &Mending) -> usize {
        let (destination, contents) = (to.local_addr().unwrap(), &[0x40; 64 * 30]);
        let transmit =
            Transmit { destination, ecn: None, contents, segment_size: Some(30), src_ip: None };
        while from.try_send(&transmit).is_err() {
            tokio::task::yield_now().await;
        }
        let (mut buffer, mut meta) = ([0; 2048], [RecvMeta::default()]);
        poll_fn(|cx| to.poll_recv(cx, &mut [IoSliceMut::new(&mut buffer)], &mut meta))
            .await
            .unwrap();
        meta[0].len / 30
    }

    #[tokio::test]
    async fn an_address_gets_only_the_datagrams_that_it_earns_and_takes_none_from_another() {
        let [own, faulty, honest, unknown] = [1, 2, 3, 4].map(|host| {
            let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap();
            TokioRuntime.wrap_udp_socket(socket).unwrap()
        });
        let (paths, began) = (Arc::<Paths>::default(), Instant::now());
        let socket = Mending::new(own, paths.clone());
        let rations = [2, 3].map(|host| paths.senders.ration([127, 0, 0, host].into(), began));
        let mut flood = 0;
        for _ in 0..4000 {
            flood += passed(&*faulty, &socket).await + passed(&*unknown, &socket).await;
            assert_eq!(passed(&*honest, &socket).await, 64);
            rations[1].earn(64 * 1000, Instant::now());
        }
        let each = 5000.0 * (began.elapsed().as_secs_f64() + 11.0);
        assert!(flood as f64 <= 2.0 * each, "{flood} in {:?}", began.elapsed());
    }
}
