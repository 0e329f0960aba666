//! Calls the [`Application`] on the node's runtime, so that its work never delays a vote.
//!
//! Dropping a call's future cancels the call. A call that the node's runtime has dropped, because
//! it is shutting down, never returns.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use kestrel_ledger::{Block, Certificate, ValidatorSet};
use kestrel_trie::Key;
use tokio::{runtime, task::JoinSet};

use crate::{
    application::{Application, Built, ComingTurn, Slot},
    blocks::store::Ancestors,
    event::{Event, Turn},
    verdict::Verdict,
};

type Call<T> = BoxFuture<'static, T>;

/// [`Application`] without its type, which would otherwise be a parameter of everything here.
pub(crate) trait Host: Send + Sync {
    fn caught_up(&self) -> Call<()>;
    fn propose(&self, parent: Arc<Block>, ancestors: Ancestors, slot: Slot) -> Call<Option<Built>>;
    fn expect_turn(
        &self,
        grandparent: Arc<Block>,
        ancestors: Ancestors,
        turn: ComingTurn,
    ) -> Call<()>;
    fn read_ahead(&self, turn: Turn, keys: Vec<Key>) -> Call<()>;
    fn keys_to_fetch(&self, block: Arc<Block>) -> Call<usize>;
    fn execute(&self, block: Arc<Block>, set: ValidatorSet, ancestors: Ancestors) -> Call<Verdict>;
    fn finalized(&self, block: Arc<Block>, certificate: Option<Certificate>) -> Call<()>;
    fn observe(&self, event: Event);
}

pub(crate) fn on_current_runtime(application: impl Application) -> Arc<dyn Host> {
    Arc::new(Hosted { application: Arc::new(application), runtime: runtime::Handle::current() })
}

struct Hosted<A> {
    application: Arc<A>,
    runtime: runtime::Handle,
}

impl<A> Hosted<A> {
    fn call<F>(&self, call: impl FnOnce(Arc<A>) -> F) -> Call<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut task = JoinSet::new();
        task.spawn_on(call(self.application.clone()), &self.runtime);
        async move {
            match task.join_next().await {
                Some(Ok(output)) => output,
                Some(Err(error)) if error.is_panic() => {
                    std::panic::resume_unwind(error.into_panic())
                }
                _ => std::future::pending().await,
            }
        }
        .boxed()
    }
}

impl<A: Application> Host for Hosted<A> {
    fn caught_up(&self) -> Call<()> {
        self.call(|node| async move { node.caught_up().await })
    }

    fn propose(&self, parent: Arc<Block>, ancestors: Ancestors, slot: Slot) -> Call<Option<Built>> {
        self.call(|node| async move { node.propose(parent, ancestors, slot).await })
    }

    fn expect_turn(
        &self,
        grandparent: Arc<Block>,
        ancestors: Ancestors,
        turn: ComingTurn,
    ) -> Call<()> {
        self.call(|node| async move { node.expect_turn(grandparent, ancestors, turn).await })
    }

    fn read_ahead(&self, turn: Turn, keys: Vec<Key>) -> Call<()> {
        self.call(|node| async move { node.read_ahead(turn, keys).await })
    }

    fn keys_to_fetch(&self, block: Arc<Block>) -> Call<usize> {
        self.call(|node| async move { node.keys_to_fetch(block).await })
    }

    fn execute(&self, block: Arc<Block>, set: ValidatorSet, ancestors: Ancestors) -> Call<Verdict> {
        self.call(|node| async move { node.execute(block, set, ancestors).await })
    }

    fn finalized(&self, block: Arc<Block>, certificate: Option<Certificate>) -> Call<()> {
        self.call(|node| async move { node.finalized(block, certificate).await })
    }

    fn observe(&self, event: Event) {
        self.application.observe(event);
    }
}
