//! Works on a block while its leader is still building it.
//!
//! The node reads each slice's accounts as it arrives, and executes the transfers as soon as the leader
//! has chosen the last, while the leader does the same. None of that decides a vote: the review asks for
//! the proposed block to be executed, and finds the work done if the slices were true.

use std::{convert::Infallible, sync::Arc, time::Instant};

use commonware_consensus::types::Round;
use kestrel_ledger::{
    Block, Draft, Genesis, Header, MAX_TRANSFERS, Trailer, Transfer, Unit, ValidatorSet,
    engine::Context,
};
use kestrel_trie::Hash;
use tokio::{sync::mpsc::UnboundedReceiver, task::JoinSet};

use super::Reviews;
use crate::{
    blocks::{slices::Slice, stream::Stream},
    error::{Error, Part},
};

/// So many transfers are read together, and so many such batches at once. That is all of the largest block,
/// since what waits here is left for after the proposal.
const BATCH: usize = 4096;
const READ_AT_ONCE: usize = 32;
/// So many are read of a block on which a filling node may not vote.
const WARM_UP: usize = 6000;

impl Reviews {
    /// Follows each stream until its view ends.
    pub async fn work_ahead(self: &Arc<Self>, mut opened: UnboundedReceiver<Arc<Stream>>) -> Error {
        let mut following = JoinSet::new();
        while let Some(stream) = opened.recv().await {
            while following.try_join_next().is_some() {}
            if stream.is_doubted {
                continue;
            }
            let reviews = self.clone();
            following.spawn(async move {
                tokio::select! {
                    biased;
                    () = reviews.progress.wait_for(|now| now.round > stream.round) => {}
                    Some((draft, parent)) = reviews.draft(&stream) => {
                        reviews.execute_ahead(&stream, draft, parent).await;
                    }
                    never = reviews.read(&stream) => match never {},
                }
            });
        }
        Error::Stopped(Part::Blocks)
    }

    /// A read that has begun is finished unless its view fails, since this node's execution of the block may be
    /// waiting for it.
    async fn read(self: &Arc<Self>, stream: &Stream) -> Infallible {
        let round = stream.round;
        // Slices do not tell their height.
        let rules = stream.roster.rules(&self.genesis, 0);
        let (mut reads, mut number, mut count) = (JoinSet::new(), 0, 0);
        while let Some(Slice::Transfers(records, parent)) = stream.slice(number).await {
            let units = if parent.is_some() { Trailer::split(records).0 } else { records };
            for batch in Unit::batches(units, BATCH) {
                if reads.len() == READ_AT_ONCE {
                    reads.join_next().await;
                }
                // A little of it widens the connections' windows for the next block.
                count += batch.len();
                if count > WARM_UP && self.is_spared(&stream.roster, round) {
                    break;
                }
                let (reviews, batch) = (self.clone(), batch.to_vec());
                let read = move || {
                    let (reviews, batch) = (reviews.clone(), batch.clone());
                    tokio::spawn(async move {
                        tokio::select! {
                            is_done = reviews.host.read_ahead(batch, rules) => is_done,
                            () = reviews.fails(round) => true,
                        }
                    })
                };
                reads.spawn(async move { while let Ok(false) = read().await {} });
            }
            number += 1;
        }
        std::future::pending().await
    }

    /// Returns if this node leaves `round` with no block notarized in it.
    async fn fails(&self, round: Round) {
        self.progress.wait_for(|now| now.round > round && !self.certified.has_any_of(round)).await;
    }

    /// The block as far as it is known without its header, and its parent, once a quorum stands behind that.
    async fn draft(&self, stream: &Stream) -> Option<(Block, Arc<Block>)> {
        let Stream { roster, round, .. } = stream;
        let (mut transfers, mut number) = (Vec::new(), 0);
        let parent = loop {
            let Slice::Transfers(more, parent) = stream.slice(number).await? else { return None };
            transfers.extend(more);
            match parent {
                Some(parent) => break *parent,
                None => number += 1,
            }
        };
        if transfers.len() > MAX_TRANSFERS {
            return None;
        }
        self.certified.any_of(&[parent.1]).await;
        let context = Context { round: *round, leader: roster.leader(*round).clone(), parent };
        let parent = self.blocks.recent(parent.1)?.inner_shared();
        Some((child(parent.header(), (&roster.set, &self.genesis), context, transfers)?, parent))
    }

    async fn execute_ahead(&self, stream: &Stream, draft: Block, parent: Arc<Block>) {
        let (began, ancestors) = (Instant::now(), self.blocks.starting_with(parent));
        let rules = stream.roster.rules(&self.genesis, draft.height());
        if !self.is_spared(&stream.roster, stream.round)
            && rules.check(&draft).is_ok()
            && self.host.execute_ahead(draft.into(), rules, ancestors).await
        {
            self.schedule.lock().executed_in(began.elapsed());
        }
    }
}

/// `None` if no block of this turn can follow that `parent`. The child of an epoch's last block may have
/// other fees, and a later vote would rest on its execution under the old ones.
fn child(
    parent: &Header,
    (set, genesis): (&ValidatorSet, &Genesis),
    context: Context,
    transfers: Vec<Transfer>,
) -> Option<Block> {
    let state_root = Hash([0; 32]);
    let timestamp = Trailer::split(&transfers).1.map_or(0, |it| it.timestamp);
    let draft = Draft { context, timestamp, state_root, transfers, changes: Vec::new() };
    let block = Block::child(parent, set, genesis, draft);
    block.header().check_follows(parent, set, genesis).ok().map(|()| block)
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Action,
        engine::round,
        testing::{Committee, candidate},
    };

    use super::*;

    #[test]
    fn a_child_of_a_handover_is_executed_ahead_only_under_the_new_set() {
        let mut chain = Committee::new(4, 8, Hash::EMPTY);
        let (old, change) = (chain.set().clone(), chain.change(Action::Add(candidate(4))));
        chain.extend(Hash::EMPTY, Vec::new(), vec![change]);
        while *chain.set() == old {
            chain.step();
        }
        let next = chain.propose(Hash::EMPTY, Vec::new(), Vec::new());
        let is_executed = |set, epoch| {
            let context = Context { round: round(epoch, 9), ..next.header().context.clone() };
            child(chain.head().header(), (set, chain.genesis()), context, Vec::new()).is_some()
        };
        assert!(is_executed(chain.set(), 1));
        assert!(!is_executed(&old, 0) && !is_executed(&old, 1));
    }
}
