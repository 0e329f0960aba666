//! Bounds the threads that strangers' host names can hold.
//!
//! The system's resolver blocks and cannot be cancelled, and it runs on the pool that also reads
//! the disk and checks signatures. Whoever owns a domain decides how long its names take.
//! Validators' and seeds' names are looked up outside this bound, so that nobody can crowd them
//! out.

use std::{io, sync::Arc};

use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::params::MAX_LOOKUPS;

pub(crate) struct Resolver(Arc<Semaphore>);

impl Resolver {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_LOOKUPS)))
    }

    /// Waits for a turn, which lasts until `lookup` returns even if the caller gives up.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        lookup: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.0.clone().acquire_owned().await;
        let looking = spawn_blocking(move || {
            let _turn = turn;
            lookup()
        });
        Ok(looking.await?)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn abandoned_lookups_hold_a_bounded_number_of_threads() {
        let resolver = Resolver::new();
        let abandon = |_| {
            let (answer, hang) = oneshot::channel::<()>();
            assert!(resolver.run(move || hang.blocking_recv()).now_or_never().is_none());
            answer
        };
        let answers: Vec<_> = (0..100).map(abandon).collect();
        assert_eq!(answers.iter().filter(|answer| !answer.is_closed()).count(), MAX_LOOKUPS);
        drop(answers);
        assert_eq!(resolver.run(|| 7).await.unwrap(), 7);
    }
}
