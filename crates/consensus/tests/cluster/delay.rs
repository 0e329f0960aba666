//! A link whose delay a test can change, and which breaks no connection by that.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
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

/// Connects each caller to `node`, and delays all bytes by so many milliseconds each way.
pub async fn relay(listener: TcpListener, node: SocketAddr, delay_ms: Arc<AtomicU64>) {
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = TcpStream::connect(node).await else { continue };
        let _ = (caller.set_nodelay(true), callee.set_nodelay(true));
        let ((from_caller, to_caller), (from_callee, to_callee)) =
            (caller.into_split(), callee.into_split());
        tokio::spawn(carry(from_caller, to_callee, delay_ms.clone()));
        tokio::spawn(carry(from_callee, to_caller, delay_ms.clone()));
    }
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    delay_ms: Arc<AtomicU64>,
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
        to.write_all(&bytes).await?;
    }
    Ok(())
}
