//! The client behind a request, and its share of the API's CPU time.
//!
//! All the time that a connection takes, on any thread, is counted against its address's part of
//! one ration. A request waits while its address is in debt. One that takes long also waits for
//! that address's other long ones, so that a burst cannot get in before its first bill.
//!
//! One address may send the payments of many people. While it brings transfers that are new, signed
//! and funded it gets a larger part, which junk cannot earn.

use std::{convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use axum::{extract::FromRequestParts, http::request::Parts};
use futures::future::OptionFuture;
use kestrel_net::{Origin, Ration, UnderWay, address_block};

/// What an account query costs on the threads that read the store for many at once.
pub(super) const A_QUERY: Duration = Duration::from_micros(15);
/// How long a new transfer earns its address the larger part.
const FAVOUR_A_TRANSFER: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) struct Sender {
    /// Its [`address_block`].
    pub address: IpAddr,
    /// In microseconds.
    ration: Arc<Ration>,
}

/// A ration of so many cores.
pub(super) fn ration(cores: f64) -> Arc<Ration> {
    Arc::new(Ration::new("the API", (cores * 1e6) as u32))
}

impl Sender {
    pub fn new(address: IpAddr, ration: Arc<Ration>) -> Self {
        Self { address: address_block(address), ration }
    }

    pub fn origin(&self) -> Origin {
        Origin::Stranger(self.address)
    }

    pub fn pay(&self, time: Duration) {
        self.ration.spend(self.origin(), time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// Notes that the mempool has taken on so many new transfers from it.
    pub fn brought(&self, transfers: usize) {
        self.ration.favour(self.origin(), FAVOUR_A_TRANSFER * transfers as u32);
    }

    /// Waits until any request may begin.
    pub async fn turn(&self) {
        OptionFuture::from(self.ration.turn(self.origin())).await;
    }

    /// Waits until long work may begin, which is this share of what one address may have under way.
    pub async fn begin(&self, share: f64) -> UnderWay {
        self.ration.begin(self.origin(), share).await
    }
}

impl<S: Sync> FromRequestParts<S> for Sender {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.get::<Self>().expect("the server names each sender").clone())
    }
}
