//! Accepts connections, and keeps any one client from holding more than its share.
//!
//! The number of connections is bounded, and at the bound the address with most of them gives way.
//! One is closed when its request's head does not arrive in time (which also ends an idle one), or
//! when its client stops reading. Bodies are bounded in size and time where they are read. Its CPU
//! time is counted against its [`Sender`].

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use kestrel_limit::{ConcurrencyLimiter, Ties};
use kestrel_work::metered;
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::Handle,
    sync::oneshot,
    task::JoinSet,
    time::sleep,
};

use super::{
    Api, accounts,
    impatient::Impatient,
    reply::Prompt,
    routes,
    sender::{self, Sender},
};

/// The longest head of a request, and the most of a reply that is gathered for one write.
const BUFFER_BYTES: usize = 64 << 10;
const BACKLOG: u32 = 2048;

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(super) async fn run(listener: TcpListener, api: Api, prompt: Handle) {
    let (router, limits) = (TowerToHyperService::new(routes::router(api.clone())), api.0.limits);
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(limits.idle).max_buf_size(BUFFER_BYTES);
    let connections = ConcurrencyLimiter::new(limits.connections, Ties::RefuseNewcomer);
    let cpu = sender::cpu_limit(limits.cores);
    loop {
        let (stream, client) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(Duration::from_millis(250)).await;
                continue;
            }
        };
        if stream.set_nodelay(true).is_err() {
            continue;
        }
        let (sender, (guard, evicted)) =
            (Sender::new(client.ip(), cpu.clone()), oneshot::channel::<()>());
        let Some(permit) = connections.acquire(sender.address, 1, guard) else { continue };
        let stream = Impatient::new(stream, limits.stall);
        let is_prompt = Arc::<AtomicBool>::default();
        let shared = Arc::new((api.clone(), router.clone(), is_prompt.clone(), sender.clone()));
        let service = service_fn(move |mut request: hyper::Request<_>| {
            let shared = shared.clone();
            async move {
                let (api, router, is_prompt, sender) = &*shared;
                sender.ready().await;
                if let Some((address, options)) = accounts::plain_query(&request) {
                    return Ok(accounts::answer_plain(api.clone(), sender, address, options).await);
                }
                request.extensions_mut().insert(sender.clone());
                router.call(request).await.inspect(|response| {
                    is_prompt.store(response.extensions().get::<Prompt>().is_some(), Relaxed);
                })
            }
        });
        let connection = http.serve_connection(TokioIo::new(stream), service);
        let connection = Box::pin(metered(connection, move |time| sender.charge(time)));
        let served = drive(connection, is_prompt, prompt.clone());
        tokio::spawn(async move {
            let _permit = permit;
            tokio::select! {
                () = served => {}
                _ = evicted => {}
            }
        });
    }
}

/// Runs a connection here, and on `prompt` from the moment that a response asks for it.
async fn drive<F>(mut connection: Pin<Box<F>>, is_prompt: Arc<AtomicBool>, prompt: Handle)
where
    F: Future<Output: Send> + Send + 'static,
{
    let moves = poll_fn(|cx| match connection.as_mut().poll(cx) {
        Poll::Ready(_) => Poll::Ready(false),
        Poll::Pending if is_prompt.load(Relaxed) => Poll::Ready(true),
        Poll::Pending => Poll::Pending,
    });
    if moves.await {
        // A set, so that aborting this task ends that one.
        let mut moved = JoinSet::new();
        moved.spawn_on(connection, &prompt);
        moved.join_next().await;
    }
}
