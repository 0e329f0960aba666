//! What the engine needs of a runtime: tasks, a [clock], chance and [files](blobs), on a tokio runtime of its own.
//!
//! The engine panics when a file fails it. Here none can: the call that would fail never returns, and
//! [`run`] ends with the error.

mod blobs;
pub(crate) mod callers;
pub(crate) mod clock;
mod connecting;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    fmt::Display,
    panic::AssertUnwindSafe,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    self as engine, Handle, Metrics, Name, Spawner, Supervisor,
    signal::{Signal, Stopper},
    telemetry::metrics::{Metric, Registered},
};
use futures::FutureExt;
use kestrel_net::Sockets;
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::blobs::journal_partition;
use self::{blobs::Partitions, callers::Callers, connecting::Connecting};
use crate::{
    error::{Error, Part},
    vote_store::VoteStore,
};

pub(crate) const WORKERS: usize = 2;
/// The engine moves large actors by value.
const STACK_BYTES: usize = 8 << 20;

pub(crate) struct Context {
    pub sockets: Sockets,
    shared: Arc<Shared>,
    /// Ends the task that is spawned with this, and those of its children.
    scope: CancellationToken,
    clock: fn() -> SystemTime,
    /// Ends the present view of an engine that is made with this, as if its time were up.
    pub alarm: Option<clock::Alarm>,
}

struct Shared {
    votes: Arc<VoteStore>,
    partitions: Mutex<Partitions>,
    stopper: Mutex<Stopper>,
    connecting: Connecting,
    callers: Arc<Mutex<Callers>>,
    failures: mpsc::UnboundedSender<Error>,
}

/// Returns once `main` has ended or anything has failed, and every task and every write has ended too.
pub(crate) fn run<T>(
    votes: Arc<VoteStore>,
    sockets: Sockets,
    main: impl AsyncFnOnce(Context) -> Result<T, Error>,
) -> Result<T, Error> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKERS).thread_stack_size(STACK_BYTES).enable_all();
    let ((failures, mut failure), (partitions, stopper, connecting, callers)) =
        (mpsc::unbounded_channel(), Default::default());
    let shared = Arc::new(Shared { votes, partitions, stopper, connecting, callers, failures });
    let context = Context {
        sockets,
        shared,
        scope: CancellationToken::new(),
        clock: clock::steady,
        alarm: None,
    };
    builder.build().map_err(Error::Start)?.block_on(async {
        let _tasks = context.guard_tasks();
        tokio::select! {
            biased;
            Some(error) = failure.recv() => Err(error),
            result = Box::pin(main(context)) => result,
        }
    })
}

impl Context {
    pub fn connecting(&self) -> &Connecting {
        &self.shared.connecting
    }

    pub fn callers(&self) -> &Arc<Mutex<Callers>> {
        &self.shared.callers
    }

    pub fn votes(&self) -> &Arc<VoteStore> {
        &self.shared.votes
    }

    /// Dropping the result ends the tasks of this context and its children. Aborting a [`Handle`] does not.
    pub fn guard_tasks(&self) -> DropGuard {
        self.scope.clone().drop_guard()
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, name: &'static str) -> Self {
        let (sockets, shared) = (self.sockets.clone(), self.shared.clone());
        let alarm = self.alarm.clone().filter(|_| name == clock::VOTER);
        Self { sockets, shared, scope: self.scope.child_token(), clock: self.clock, alarm }
    }

    fn with_attribute(self, _: &'static str, _: impl Display) -> Self {
        self
    }
}

/// No part of the engine that is used here asks for a thread of its own.
impl Spawner for Context {
    fn shared(self, _: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (scope, children, failures) =
            (self.scope.clone(), self.guard_tasks(), self.shared.failures.clone());
        let (task, (done, result)) = (AssertUnwindSafe(Box::pin(task(self))), oneshot::channel());
        tokio::spawn(async move {
            let _children = children;
            tokio::select! {
                biased;
                () = scope.cancelled() => {}
                ended = task.catch_unwind() => match ended {
                    Ok(output) => drop(done.send(Ok(output))),
                    Err(_) => drop(failures.send(Error::Stopped(Part::Engine))),
                },
            }
        });
        Handle::from_receiver(result)
    }

    async fn stop(self, value: i32, limit: Option<Duration>) -> Result<(), engine::Error> {
        let stopped = self.shared.stopper.lock().stop(value);
        let stopped = tokio::time::timeout(limit.unwrap_or(Duration::MAX), stopped).await;
        stopped.or(Err(engine::Error::Timeout))?.or(Err(engine::Error::Closed))
    }

    fn stopped(&self) -> Signal {
        self.shared.stopper.lock().stopped()
    }
}

/// The engine's metrics are not exported.
impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand::rng().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand::rng().try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        rand::rng().try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}
