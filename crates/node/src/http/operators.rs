//! Serves operators whatever the clients do: on a port of their own, and in a reserve of places on the API's.
//!
//! Neither counts against the clients' connections or CPU time, even from the same address.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use kestrel_limit::{ConcurrencyLimiter, RateLimiter, Ties};
use kestrel_work::metered;
use tokio::{net::TcpStream, runtime::Handle, sync::oneshot, time::timeout};

use super::{
    Api,
    connections::{BUFFER_BYTES, accept, admit, listen},
    routes,
    sender::{Sender, cpu_limit},
    write_timeout::WriteTimeout,
};

const CONNECTIONS: usize = 64;
const CORES: f64 = 0.1;
/// A caller at a full API has so long to show that it is a probe, by one of these beginnings.
const FIRST_BYTES_WAIT: Duration = Duration::from_secs(1);
const PROBES: [&[u8]; 3] = [b"GET /health/", b"HEAD /health/", b"GET /metrics"];

pub(super) struct Operators {
    api: Api,
    router: Router,
    places: ConcurrencyLimiter<IpAddr, oneshot::Sender<()>>,
    cpu: RateLimiter<IpAddr>,
}

impl Api {
    /// Opens the operators' port, which then alone gives leave to stop. Returns where it listens.
    pub fn serve_operators(&self, address: SocketAddr, on: &Handle) -> io::Result<SocketAddr> {
        let _entered = on.enter();
        let (listener, operators) = (listen(address)?, Operators::new(self));
        let address = listener.local_addr()?;
        let _ = self.0.operators.set(address);
        tokio::spawn(async move {
            loop {
                let (stream, caller) = accept(&listener).await;
                operators.serve(stream, caller, false);
            }
        });
        Ok(address)
    }
}

impl Operators {
    pub fn new(api: &Api) -> Self {
        let places = CONNECTIONS.min(api.0.limits.connections.div_ceil(16)).max(2);
        Self {
            api: api.clone(),
            router: routes::for_operators(api.clone()),
            places: ConcurrencyLimiter::new(places, Ties::EvictOldest),
            cpu: cpu_limit(CORES),
        }
    }

    /// A connection that `is_surplus` at the API gets one answer, and only to a probe.
    pub fn serve(&self, stream: TcpStream, caller: IpAddr, is_surplus: bool) {
        let (sender, limits) = (Sender::new(caller, self.cpu.clone()), self.api.0.limits);
        let (address, router) = (sender.address, self.router.clone());
        let work = async move {
            if is_surplus {
                let mut first = [0; 16];
                timeout(FIRST_BYTES_WAIT, stream.peek(&mut first)).await.ok()?.ok()?;
                PROBES.iter().find(|it| first.starts_with(it))?;
            }
            stream.set_nodelay(true).ok()?;
            let stream = TokioIo::new(WriteTimeout::new(stream, limits.stall, sender.clone()));
            let service = TowerToHyperService::new(router.layer(Extension(sender.clone())));
            let mut http1 = http1::Builder::new();
            http1.timer(TokioTimer::new()).header_read_timeout(limits.idle);
            http1.max_buf_size(BUFFER_BYTES).keep_alive(!is_surplus);
            metered(http1.serve_connection(stream, service), move |time| sender.charge(time))
                .await
                .ok()
        };
        admit(&self.places, address).map(|it| tokio::spawn(it.run(work)));
    }
}
