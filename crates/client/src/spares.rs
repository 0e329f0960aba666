//! Getting past a connection that hangs, as one does that a balancer has given to a dead machine.
//!
//! Every request may be repeated. So one that has no reply for longer than a node holds any is sent again beside
//! itself, as a *spare*. A client has one spare at a time, since the cause may be an overload.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use reqwest::{
    Client, Request, Response,
    dns::{Addrs, Name, Resolve, Resolving},
};
use tokio::{
    net::lookup_host,
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::params::{SPARE_AFTER, UPLOAD_BYTE};

#[derive(Default)]
pub(crate) struct Spares {
    turn: Mutex<()>,
    sent: AtomicUsize,
}

impl Spares {
    /// The first reply, unless that is a spare's and only says that the node is busy.
    pub(crate) async fn send(&self, http: &Client, request: Request) -> reqwest::Result<Response> {
        let bytes = request.body().and_then(|it| it.as_bytes()).map_or(0, <[u8]>::len);
        let wait = request.url().query_pairs().find(|(name, _)| name == "wait_ms");
        let wait = Duration::from_millis(wait.and_then(|(_, ms)| ms.parse().ok()).unwrap_or(0));
        let patience = SPARE_AFTER + UPLOAD_BYTE * bytes as u32 + wait;
        let Some(copy) = request.try_clone() else { return http.execute(request).await };
        let spares = async {
            let mut due = Box::pin(sleep(patience));
            loop {
                due.await;
                let _turn = self.turn.lock().await;
                due = Box::pin(sleep(patience));
                self.sent.fetch_add(1, Relaxed);
                let spare = http.execute(copy.try_clone().expect("it is a clone"));
                if let Ok(Ok(response)) = timeout(patience, spare).await
                    && !matches!(response.status().as_u16(), 408 | 429 | 500..)
                {
                    return response;
                }
            }
        };
        tokio::select! {
            biased;
            result = http.execute(request) => result,
            response = spares => Ok(response),
        }
    }
}

/// A name's addresses are dialled one after another, so each spare begins with the next.
impl Resolve for Spares {
    fn resolve(&self, name: Name) -> Resolving {
        let sent = self.sent.load(Relaxed);
        Box::pin(async move {
            let mut addresses = Vec::from_iter(lookup_host((name.as_str(), 0)).await?);
            let first = sent % addresses.len().max(1);
            addresses.rotate_left(first);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    /// Each connection gets the next status after so many seconds. The client gives up after a minute.
    async fn balancer(replies: &'static [(u16, u64)]) -> (crate::Client, Arc<AtomicUsize>) {
        let (listener, count) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
        let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
        let counted = Arc::<AtomicUsize>::clone(&count);
        tokio::spawn(async move {
            for (status, seconds) in replies.iter().chain([&(200, 999)].into_iter().cycle()) {
                let (mut link, _) = listener.accept().await.unwrap();
                counted.fetch_add(1, Relaxed);
                tokio::spawn(async move {
                    let _ = link.read(&mut [0; 999]).await;
                    sleep(Duration::from_secs(*seconds)).await;
                    let head = format!("HTTP/1.1 {status} X\r\nConnection: close\r\n\r\n");
                    link.write_all(head.as_bytes()).await
                });
            }
        });
        (crate::Client::new(&url).unwrap().with_timeout(Duration::from_secs(60)), count)
    }

    #[tokio::test]
    async fn a_request_gets_past_two_connections_that_hang() {
        balancer(&[(200, 999), (200, 999), (200, 0)]).await.0.ready().await.unwrap();
    }

    #[tokio::test]
    async fn a_slow_reply_is_not_lost_to_a_spare_that_is_refused() {
        let (client, connections) = balancer(&[(200, 4), (503, 0)]).await;
        client.ready().await.unwrap();
        assert!(connections.load(Relaxed) > 1);
    }

    #[tokio::test]
    async fn a_request_that_asks_the_node_to_wait_gets_no_spare_meanwhile() {
        let (client, connections) = balancer(&[(200, 3)]).await;
        let (id, wait) = (kestrel_ledger::TransferId([0; 32]), Duration::from_secs(30));
        client.transfer_report(&id, wait).await.expect_err("the reply is empty");
        assert_eq!(connections.load(Relaxed), 1);
    }
}
