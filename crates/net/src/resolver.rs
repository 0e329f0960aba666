//! Looks host names up apart from the dials that need them, and remembers each one's last addresses.
//!
//! The system's resolver blocks and cannot be cancelled, and with one dead name server it takes longer
//! than any dial. So a lookup outlives its dial, and the next dial has its answer.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use crate::params::{FRESH_ANSWER, MAX_ADDRESSES, MAX_LEARNED, MAX_LOOKUPS};

#[derive(Debug)]
pub(crate) struct Resolver {
    /// Each with the time of its last use.
    names: Mutex<HashMap<String, (Instant, watch::Sender<Name>)>>,
    threads: Arc<Semaphore>,
    warns: bool,
}

#[derive(Debug, Default)]
struct Name {
    addresses: Vec<IpAddr>,
    /// When the lookup began that is under way.
    asked: Option<Instant>,
    is_failing: bool,
}

impl Resolver {
    /// For the names of validators and seeds, each of which may hold a thread.
    pub(crate) fn for_known() -> Self {
        Self { threads: Semaphore::new(MAX_LEARNED).into(), warns: true, ..Self::for_strangers() }
    }

    /// Whoever owns a domain decides how long its names take, so these share a few threads.
    pub(crate) fn for_strangers() -> Self {
        Self { names: Mutex::default(), threads: Semaphore::new(MAX_LOOKUPS).into(), warns: false }
    }

    /// The addresses of `host`: its last ones if a new answer is slow or fails, and none if it never had any.
    pub(crate) async fn resolve(&self, host: &str) -> Vec<IpAddr> {
        #[cfg(test)]
        if host == "moving.test" {
            return self.resolve_by(host, |_| Ok(vec![*tests::MOVING.lock()])).await;
        }
        self.resolve_by(host, |host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect()))
            .await
    }

    async fn resolve_by(
        &self,
        host: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> Vec<IpAddr> {
        let (name, thread) = (self.entry(host), self.threads.clone().acquire_owned().await);
        let (mut answers, mut asked) = (name.subscribe(), Instant::now());
        let is_first = name.send_if_modified(|name| {
            asked = name.asked.unwrap_or(asked);
            name.asked.replace(asked).is_none()
        });
        let (host, warns) = (host.to_owned(), self.warns);
        is_first.then(move || {
            spawn_blocking(move || {
                let (answer, _thread) = (look_up(&host), thread);
                if let (Err(error), false) = (&answer, !warns || name.borrow().is_failing) {
                    tracing::warn!(host, %error, "cannot look up a peer's name");
                }
                name.send_modify(|name| {
                    (name.asked, name.is_failing) = (None, answer.is_err());
                    if let Ok(addresses) = answer {
                        name.addresses = addresses.into_iter().take(MAX_ADDRESSES).collect();
                    }
                });
            })
        });
        let _ = timeout_at(asked + FRESH_ANSWER, answers.wait_for(|it| it.asked.is_none())).await;
        let name = answers.wait_for(|it| it.asked.is_none() || !it.addresses.is_empty()).await;
        name.map(|name| name.addresses.clone()).unwrap_or_default()
    }

    fn entry(&self, host: &str) -> watch::Sender<Name> {
        let mut names = self.names.lock();
        let name = names.remove(host).map(|(_, name)| name).unwrap_or_default();
        if names.len() >= MAX_LEARNED {
            let oldest = names.values().map(|(used, _)| *used).min();
            names.retain(|_, (used, _)| Some(*used) != oldest);
        }
        names.insert(host.into(), (Instant::now(), name.clone()));
        name
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;
    use crate::{Config, Lane, Network, ServiceId};

    /// The record of `moving.test`.
    pub(super) static MOVING: Mutex<IpAddr> = Mutex::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST));

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn a_busy_connection_follows_its_name_though_the_old_machine_still_answers() {
        const WHO: ServiceId = ServiceId::new("who");
        let start = |host: u8, port: u16| {
            let listen = ([127, 0, 0, host], port).into();
            let config = Config { network_id: [1; 32], listen, advertise: None, seeds: Vec::new() };
            let network = Network::bind(config).unwrap();
            network
                .register(WHO, move |_, _, _| std::future::ready(bytes::Bytes::from(vec![host])));
            network
        };
        let (caller, old) = (start(3, 0), start(1, 0));
        let port = old.address().socket_addr().unwrap().port();
        let (_new, name) = (start(2, port), format!("moving.test:{port}").parse().unwrap());
        let who = async || caller.call(&name, WHO, Lane::Urgent, "".into()).await.map(|it| it[0]);
        assert_eq!(who().await, Ok(1));
        *MOVING.lock() = [127, 0, 0, 2].into();
        let follows = async {
            while who().await != Ok(2) {
                tokio::time::sleep(FRESH_ANSWER).await;
            }
        };
        timeout_at(Instant::now() + 4 * crate::params::LOOK_UP_AGAIN, follows).await.unwrap();
    }

    /// A lookup that hangs until it is given its answer, and fails if that is dropped.
    fn lookup() -> (oneshot::Sender<IpAddr>, impl FnOnce(&str) -> io::Result<Vec<IpAddr>>) {
        let (answer, hang) = oneshot::channel();
        (answer, |_: &str| Ok(vec![hang.blocking_recv().map_err(io::Error::other)?]))
    }

    #[tokio::test]
    async fn abandoned_lookups_hold_a_bounded_number_of_threads() {
        let resolver = Resolver::for_strangers();
        let abandon = |host: u32| {
            let (answer, hang) = lookup();
            assert!(resolver.resolve_by(&host.to_string(), hang).now_or_never().is_none());
            answer
        };
        let answers: Vec<_> = (0..100).map(abandon).collect();
        assert_eq!(answers.iter().filter(|answer| !answer.is_closed()).count(), MAX_LOOKUPS);
        drop(answers);
        let address = IpAddr::from([192, 0, 2, 1]);
        assert_eq!(resolver.resolve_by("new", move |_| Ok(vec![address])).await, [address]);
    }

    #[tokio::test]
    async fn an_answer_that_came_after_its_dial_serves_until_the_name_server_has_another() {
        let resolver = Resolver::for_known();
        let [old, new] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let ended = async || {
            drop(resolver.entry("peer").subscribe().wait_for(|it| it.asked.is_none()).await);
        };
        let (answer, slow) = lookup();
        assert!(resolver.resolve_by("peer", slow).now_or_never().is_none());
        answer.send(old).unwrap();
        for next in [None, Some(new)] {
            ended().await;
            let (answer, slow) = lookup();
            assert_eq!(resolver.resolve_by("peer", slow).await, [old]);
            next.map(|next| answer.send(next));
        }
        ended().await;
        assert_eq!(
            resolver.resolve_by("peer", |_| Err(io::ErrorKind::TimedOut.into())).await,
            [new]
        );
    }
}
