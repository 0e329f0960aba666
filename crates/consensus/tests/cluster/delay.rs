//! A link that a test can delay or cut one way, and which breaks no connection by that.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc::unbounded_channel,
    time::{Instant, sleep_until},
};

/// A cut of some connections, after which callers still get bytes and never learn that they are not heard.
#[derive(Default)]
pub struct OneWayCut {
    /// Whether the connections that are made now will be hit.
    pub selects: AtomicBool,
    pub has_begun: AtomicBool,
}

/// Connects each caller to `node`, and delays all bytes by so many milliseconds each way.
pub async fn relay(
    listener: TcpListener,
    node: SocketAddr,
    delay_ms: Arc<AtomicU64>,
    cut: Arc<OneWayCut>,
) {
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = TcpStream::connect(node).await else { continue };
        let _ = (caller.set_nodelay(true), callee.set_nodelay(true));
        let ((from_caller, to_caller), (from_callee, to_callee)) =
            (caller.into_split(), callee.into_split());
        let cut = if cut.selects.load(SeqCst) { cut.clone() } else { Arc::default() };
        tokio::spawn(carry(from_caller, to_callee, delay_ms.clone(), cut.clone(), true));
        tokio::spawn(carry(from_callee, to_caller, delay_ms.clone(), cut, false));
    }
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    delay_ms: Arc<AtomicU64>,
    cut: Arc<OneWayCut>,
    is_from_caller: bool,
) -> io::Result<()> {
    let (queue, mut queued) = unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let due = Instant::now() + Duration::from_millis(delay_ms.load(SeqCst));
            let _ = queue.send((due, buffer[..length].to_vec()));
        }
    });
    while let Some((due, bytes)) = queued.recv().await {
        sleep_until(due).await;
        if !(is_from_caller && cut.has_begun.load(SeqCst)) {
            to.write_all(&bytes).await?;
        }
    }
    if cut.has_begun.load(SeqCst) {
        std::future::pending::<()>().await;
    }
    Ok(())
}
