//! Computing the state after a block.
//!
//! A vote, a child block and the final chain may all want the same block executed. It runs once,
//! in a task of its own, so that a caller who gives up does not waste a witness on its way. An execution is known
//! by its parent, its transfers and its validator set, so it can begin before the header that names its root exists.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use kestrel_client::Stage;
use kestrel_consensus::{Ancestors, Invalid, Missing};
use kestrel_ledger::{
    Block, ChainId, Digest, ExecuteError, Header, Rules, Transition, block_key, fees_key,
};
use kestrel_store::Version;
use kestrel_sync::{Haste, Phase, Unavailable};
use kestrel_trie::Key;
use kestrel_work::{blocking, finished};
use tokio::time::{Instant, sleep, timeout};

use super::State;
use super::params::{
    AWAIT_FINALITY, AWAIT_LEAVES, BARE_LAG, LEAVES_AHEAD, MAX_EXECUTIONS, PATIENCE,
};
use crate::stages::round_of;

/// Why there is no state after a block.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// This node cannot tell yet. It says nothing of the block.
    #[error(transparent)]
    Missing(#[from] Missing),
    /// The store failed. That says nothing of the block either.
    #[error(transparent)]
    Store(Arc<kestrel_store::Error>),
    /// Every honest node finds the same.
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl From<kestrel_store::Error> for Failure {
    fn from(error: kestrel_store::Error) -> Self {
        Self::Store(Arc::new(error))
    }
}

impl From<Unavailable> for Failure {
    fn from(error: Unavailable) -> Self {
        match error {
            Unavailable::Store(error) => Self::Store(error),
            _ => Missing::Paths.into(),
        }
    }
}

impl From<ExecuteError> for Failure {
    fn from(error: ExecuteError) -> Self {
        match error {
            ExecuteError::Missing(_) => Missing::Paths.into(),
            error => Invalid::Transfers(error).into(),
        }
    }
}

/// The state after a block that this node executed.
#[derive(Clone)]
pub struct Staged {
    pub version: Version,
    /// What a vote for the block rests on.
    pub transition: Transition,
}

type Outcome = Shared<BoxFuture<'static, Result<Staged, Failure>>>;

/// Executions that are under way or done.
#[derive(Default)]
pub(super) struct Executions {
    /// Oldest first.
    all: VecDeque<Execution>,
}

struct Execution {
    input: [Digest; 3],
    height: u64,
    outcome: Outcome,
}

/// The same outcome, unless `block` names another root.
fn checked(outcome: Outcome, block: &Block) -> BoxFuture<'static, Result<Staged, Failure>> {
    let named = block.header().state_root;
    let check = move |staged: Staged| {
        if staged.transition.root() == named { Ok(staged) } else { Err(Invalid::Root.into()) }
    };
    outcome.map(move |outcome| outcome.and_then(check)).boxed()
}

/// All that an execution depends on: the parent, the transfers, and the set, from which the rules follow.
fn input_of(block: &Block) -> [Digest; 3] {
    let Header { parent, body, set, .. } = block.header();
    [*parent, *body, *set]
}

impl Executions {
    /// The state after `block`, if it is being executed or has been.
    pub fn get(&mut self, block: &Block) -> Option<BoxFuture<'static, Result<Staged, Failure>>> {
        Some(checked(self.find(block)?, block))
    }

    /// An execution that lacked data does not count, so that the next caller tries again.
    fn find(&mut self, block: &Block) -> Option<Outcome> {
        let lacked_data = |it: &Execution| {
            matches!(it.outcome.peek(), Some(Err(Failure::Missing(_) | Failure::Store(_))))
        };
        self.all.retain(|it| !lacked_data(it));
        let input = input_of(block);
        self.all.iter().find(|it| it.input == input).map(|it| it.outcome.clone())
    }

    fn begin(&mut self, block: &Block, outcome: Outcome) -> Outcome {
        if self.all.len() == MAX_EXECUTIONS {
            self.all.pop_front();
        }
        let input = input_of(block);
        self.all.push_back(Execution { input, height: block.height(), outcome: outcome.clone() });
        outcome
    }

    pub fn forget_below(&mut self, height: u64) {
        self.all.retain(|it| it.height >= height);
    }
}

impl State {
    /// The state after `block`, computed from `parent`, the state after its parent. It has the root
    /// that the block names. Signatures are not checked here.
    pub async fn execute(
        self: &Arc<Self>,
        block: &Arc<Block>,
        parent: Version,
        rules: Rules,
    ) -> Result<Staged, Failure> {
        checked(self.compute(block, parent, rules), block).await
    }

    /// The same for a block that a quorum has voted for, under the rules that the chain's handovers give it.
    pub(super) async fn execute_certified(
        self: &Arc<Self>,
        block: &Arc<Block>,
        parent: Version,
    ) -> Result<Staged, Failure> {
        let rules = self.chain.rules_of(block.header()).ok_or(Missing::Handovers)?;
        self.execute(block, parent, rules).await
    }

    /// Executes a `draft`, whatever root it names. The `rules` must be those of the set that it names.
    pub fn compute(self: &Arc<Self>, draft: &Arc<Block>, parent: Version, rules: Rules) -> Outcome {
        let mut executions = self.executions.lock();
        executions.find(draft).unwrap_or_else(|| {
            let run = self.clone().run(draft.clone(), parent, rules).boxed().shared();
            let outcome = executions.begin(draft, run);
            tokio::spawn(outcome.clone());
            outcome
        })
    }

    pub(super) fn chain_id(&self) -> ChainId {
        *self.chain.genesis().chain_id()
    }

    async fn keys_of(&self, block: &Arc<Block>) -> Vec<Key> {
        let (block, chain) = (block.clone(), self.chain_id());
        blocking(move || block.keys(&chain)).await
    }

    /// Brings the paths of `keys` into memory, for a block that has yet to be proposed.
    ///
    /// They are read under the head. Whatever later blocks change of them, those blocks reveal. That
    /// does not hold across a jump, so it returns `false` if one ends it.
    pub async fn read_ahead(&self, keys: Vec<Key>) -> bool {
        self.read_paths(Haste::Patient, keys).await
    }

    /// The same for keys that somebody waits for. From `hurry` on, it waits for no node that shares this one's reads.
    pub async fn read_soon(&self, keys: Vec<Key>, hurry: Instant) -> bool {
        self.read_paths(Haste::From(hurry), keys).await
    }

    /// Whether the paths of the two leaves that a block at `height` writes are at hand. As a rule they were read
    /// some blocks ago.
    pub async fn has_leaves(&self, height: u64) -> bool {
        let Some(head) = self.head().filter(|_| !self.store.is_complete()) else { return true };
        let mut keys = vec![block_key(&self.chain_id(), height), fees_key()];
        keys.sort_unstable();
        let paths = self.syncer.witness(&head, keys, Instant::now() + AWAIT_LEAVES, |_| {});
        matches!(timeout(AWAIT_LEAVES, paths).await, Ok(Ok(_)))
    }

    async fn read_paths(&self, haste: Haste, mut keys: Vec<Key>) -> bool {
        // From further behind they would be forgotten before their block came up.
        let is_near = |head: &Version| head.height() + BARE_LAG >= self.tip_height();
        let Some(head) = self.head().filter(is_near) else { return true };
        // Slices do not tell their height, and no vote may wait for the block's own leaves.
        let next = self.tip_height() + 1;
        if self.chain.rules(next).is_some_and(|it| it.has_bundles()) {
            let blocks = (next..next + LEAVES_AHEAD).map(|it| block_key(&self.chain_id(), it));
            for key in blocks.chain([fees_key()]) {
                keys.binary_search(&key).err().into_iter().for_each(|at| keys.insert(at, key));
            }
        }
        let read = self.syncer.read_with(haste, &head, keys, Instant::now() + PATIENCE);
        self.until_a_jump(read).await.is_some()
    }

    /// The state on which to execute `block`, whose `parent` a quorum has voted for. Its paths are read while its `parent` is still being executed,
    /// so a node that is late waits for no round trip between two blocks.
    pub async fn before(
        self: &Arc<Self>,
        block: &Arc<Block>,
        parent: Arc<Block>,
        ancestors: Ancestors,
    ) -> Result<Version, Failure> {
        if !self.store.is_complete() && !self.backlog.is_full() {
            return self.certified(block, parent, ancestors).await;
        }
        let read = async {
            let mut is_done = false;
            while !is_done {
                self.reach(block.height().saturating_sub(BARE_LAG + 1)).await;
                let (state, keys) = (self.clone(), self.keys_of(block).await);
                // The execution will wait for this read, so it must not end with the parent's.
                is_done = finished(tokio::spawn(async move { state.read_ahead(keys).await })).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            state = self.after(parent, ancestors) => state,
            never = read => never,
        }
    }

    /// [`Self::before`] for an incomplete node, which waits for none of its own work on the `parent`. If that
    /// is not done, it goes by the root that the quorum has signed, as it does after a jump.
    async fn certified(
        self: &Arc<Self>,
        block: &Arc<Block>,
        parent: Arc<Block>,
        ancestors: Ancestors,
    ) -> Result<Version, Failure> {
        let near = self.reach(self.tip_height().saturating_sub(BARE_LAG));
        timeout(PATIENCE, near).await.map_err(|_| Missing::ParentState)?;
        let Header { height, state_root, .. } = *parent.header();
        let stored = self.backlog.version_at(height).filter(|it| it.root() == state_root);
        let executed = self.executions.lock().get(&parent).and_then(FutureExt::now_or_never);
        match (stored, executed) {
            (Some(version), _) | (_, Some(Ok(Staged { version, .. }))) => return Ok(version),
            (_, Some(Err(invalid @ Failure::Invalid(_)))) => return Err(invalid),
            _ => {}
        }
        let (state, passed) = (self.clone(), parent.clone());
        blocking(move || {
            state.syncer.pass_over(height, state_root, || passed.keys(&state.chain_id()))
        })
        .await;
        let state = self.clone();
        tokio::spawn(async move {
            sleep(AWAIT_FINALITY).await;
            if height > state.tip_height() {
                let _ = state.after(parent, ancestors).await;
            }
        });
        // The store can be read only under a root of its own.
        if !self.holds_little() {
            self.read_ahead(self.keys_of(block).await).await;
        }
        Ok(self.store.bare(height, state_root))
    }

    /// Whether `block` has not been executed, and will not be.
    pub fn is_too_late_for(&self, block: &Block) -> bool {
        self.executions.lock().find(block).is_none()
            && self.overtakes(block.height()).now_or_never().is_some()
    }

    /// Returns once the head has passed `height` without an execution, or is about to.
    async fn overtakes(&self, height: u64) {
        let is_passed = |head: Version| height <= head.height().min(self.tip_height());
        let is_over = |it: &Option<u64>| *it >= Some(height) || self.head().is_some_and(is_passed);
        // The sender is in `self`, so this cannot fail.
        let _ = self.skips.under_way.subscribe().wait_for(is_over).await;
    }

    pub(super) async fn until_a_jump<T>(&self, load: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.jumped.notified() => None,
            loaded = load => Some(loaded),
        }
    }

    /// The state after a block that this node or a quorum has found valid, executing whichever of
    /// it and its `ancestors` are not final yet.
    pub async fn after(
        self: &Arc<Self>,
        mut block: Arc<Block>,
        mut ancestors: Ancestors,
    ) -> Result<Version, Failure> {
        if self.backlog.is_full() {
            return Err(Missing::SlowDisk.into());
        }
        // Bounded by the length of an epoch, whose last block is final before the next begins.
        let mut unexecuted = Vec::new();
        let mut state = loop {
            let height = block.height();
            let known = self.executions.lock().get(&block);
            let is_final = height <= self.tip_height().max(self.head().map_or(0, |h| h.height()));
            match known {
                Some(outcome) if !is_final => break outcome.await?.version,
                // The head may get there first, by a jump.
                Some(outcome) => tokio::select! {
                    biased;
                    Ok(state) = outcome => break state.version,
                    state = self.final_state(block.header()) => break state?,
                },
                None if is_final => break self.final_state(block.header()).await?,
                None => {
                    let parent = ancestors.next().await.ok_or(Missing::Ancestor)?;
                    unexecuted.push(std::mem::replace(&mut block, parent));
                }
            }
        };
        for block in unexecuted.iter().rev() {
            state = self.execute_certified(block, state).await?.version;
        }
        Ok(state)
    }

    async fn final_state(&self, header: &Header) -> Result<Version, Failure> {
        let reached = timeout(PATIENCE, self.reach(header.height)).await;
        reached.map_err(|_| Missing::ParentState)?;
        let kept = self.backlog.version_at(header.height);
        let kept = kept.filter(|version| version.root() == header.state_root);
        Ok(kept.ok_or(Missing::Overtaken)?)
    }

    async fn run(
        self: Arc<Self>,
        block: Arc<Block>,
        parent: Version,
        rules: Rules,
    ) -> Result<Staged, Failure> {
        if self.overtakes(block.height()).now_or_never().is_some() {
            return Err(Missing::Overtaken.into());
        }
        let (began, _pause) = (Instant::now(), self.syncer.pause_fill());
        let round = round_of(block.header());
        let enter = |stage| self.stopwatches.execute(round, stage);
        enter(Stage::Gathering);
        let keys = self.keys_of(&block).await;
        let (deadline, phase) = (began + PATIENCE, |phase| enter(stage_of(phase)));
        let load = self.until_a_jump(self.syncer.witness(&parent, keys, deadline, phase));
        let before = tokio::select! {
            biased;
            before = load => before.ok_or(Missing::Overtaken)??,
            () = self.overtakes(block.height()) => return Err(Missing::Overtaken.into()),
        };
        enter(Stage::Hashing);
        blocking(move || {
            let (transition, update) = Transition::compute(before, &block, rules)?;
            // A parent that was bare may have been executed by now, and then leads to the store.
            let parent =
                self.store.version(parent.root()).filter(|it| *it == parent).unwrap_or(parent);
            Ok(Staged { version: self.syncer.stage(&parent, update)?, transition })
        })
        .await
    }
}

fn stage_of(phase: Phase) -> Stage {
    match phase {
        Phase::Reading => Stage::Reads,
        Phase::Fetching => Stage::Witness,
        Phase::Sharing => Stage::Hints,
        Phase::Gathering => Stage::Gathering,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;

    use super::*;

    #[test]
    fn an_execution_under_the_old_set_does_not_count_for_the_new_one() {
        let mut executions = Executions::default();
        let block = Committee::new(4, 8, kestrel_trie::Hash::EMPTY).step().block;
        drop(executions.begin(&block, std::future::pending().boxed().shared()));
        assert!(executions.get(&block).is_some());
        let header = Header { set: Digest([1; 32]), ..block.header().clone() };
        assert!(executions.get(&Block::seal(header, Vec::new())).is_none());
    }
}
