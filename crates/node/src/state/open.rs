//! Opens the store on a thread of its own, so that a large state does not keep the node from duty.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

#[cfg(feature = "filler")]
use kestrel_filler::Filler as Folder;
#[cfg(not(feature = "filler"))]
use kestrel_store::Folder;
use kestrel_store::{Config, Store};
use kestrel_work::{Urgency, blocking};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::info;

use crate::pools::Pools;
use crate::{Error, home};

/// A small store opens within this time, and the node then has no need of witnesses.
const PATIENCE: Duration = Duration::from_millis(250);

/// [`Store::begin_open`] for the home at `home`, which the caller has open.
pub fn open_store(home: &Path, config: Config) -> Result<(Store, kestrel_store::Opening), Error> {
    Store::begin_open(Folder::open(&home::state_dir(home))?, config).map_err(|error| match error {
        kestrel_store::Error::Format { found, expected } => {
            Error::StateFormat { home: home.into(), found, expected }
        }
        other => other.into(),
    })
}

/// The work of opening the store, unless it is done.
pub struct Opening(Option<oneshot::Receiver<Result<(), kestrel_store::Error>>>);

impl Opening {
    /// Returns once the store knows its head. Until it has opened, it holds nothing of that.
    pub async fn begin(home: PathBuf, config: Config) -> Result<(Store, Self), Error> {
        let began = Instant::now();
        let (store, rest) = blocking(move || open_store(&home, config)).await?;
        let (done, result) = oneshot::channel();
        let finish = move || {
            Urgency::Soon.adopt();
            let opened = rest.finish();
            if began.elapsed() > PATIENCE {
                info!(after = ?began.elapsed(), "the state has been read");
            }
            drop(done.send(opened));
        };
        thread::Builder::new().name("open".into()).spawn(finish).map_err(Error::Thread)?;
        let mut opening = Self(Some(result));
        timeout(PATIENCE, opening.finished()).await.unwrap_or(Ok(()))?;
        Ok((store, opening))
    }

    /// It may be called again, also after it was cancelled.
    pub async fn finished(&mut self) -> Result<(), Error> {
        let Some(result) = &mut self.0 else { return Ok(()) };
        let opened = result.await.expect("opening the store panicked");
        self.0 = None;
        Ok(opened?)
    }

    /// Waits for the store to open, and then looks after it for good.
    pub async fn then_upkeep(&mut self, store: Store, pools: &Pools) -> Result<Infallible, Error> {
        self.finished().await?;
        super::upkeep::upkeep(store, pools).await
    }
}
