//! A client that believes only the validators.
//!
//! It learns each validator set from the one before, so the nodes that it asks can make it wait or
//! fail, but not believe a falsehood. When one lies or fails it asks the next. The heights of its
//! answers never go back, unless a handover shows that their signers had already retired.

mod announced;
mod leaves;
mod many;
mod polled;
mod retired;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kestrel_ledger::{
    Address, Block, Certified, Checkpoint, Digest, Genesis, Header, Poll, ProofError, ProvenBlock,
    Trust, unix_ms,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    announced::Signed,
    polled::{Drawn, Liveness},
};
use crate::{
    AccountQuery, AccountsAnswer, ApiError, Client, Error, Nodes, Status, Verified, VerifyError,
    ancestors::Ancestors,
    downloads::Downloads,
    nodes::{Call, insist},
    params::{BEHIND_BLOCKS, MAX_DOWNLOAD, STALE_ANSWER_SECONDS},
    verify::{accounts_by_own_set, verify_proven},
};

/// A height that the newest set signs.
const NEWEST: u64 = u64::MAX;

/// Asks one node or several, and checks all that they say.
#[derive(Clone, Debug)]
pub struct VerifyingClient {
    pub(crate) nodes: Nodes,
    /// A copy of `shared`, as of this client's last call.
    trust: Trust,
    /// The sets learnt so far, also by a clone, such as that of a watch.
    shared: Arc<Mutex<Trust>>,
    pub(crate) retry_timeout: Duration,
    /// The first height of the newest set under which anything was verified, and the highest height
    /// verified under it, also by a clone, such as that of a watch.
    height: Arc<Mutex<(u64, u64)>>,
    /// The latest timestamp that was verified, also by a clone.
    timestamp: Arc<Mutex<u64>>,
    ancestors: Arc<Mutex<Ancestors>>,
    /// The highest header with changes that was verified, also by a clone.
    announced: Arc<Mutex<Option<Certified>>>,
    /// The height and the digest of [the caller's own handover](Self::with_own_handover).
    own_handover: Option<(u64, Digest)>,
    liveness: Arc<Mutex<Liveness>>,
    accepts_stale: bool,
}

impl VerifyingClient {
    /// Starts from the validators of genesis.
    pub fn new(nodes: impl Into<Nodes>, genesis: &Genesis) -> Self {
        Self::trusting(nodes.into(), Trust::new(genesis))
    }

    /// Starts from a later set, so that keys retired before it count for nothing.
    pub fn pinned(
        nodes: impl Into<Nodes>,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
    ) -> Result<Self, ProofError> {
        Ok(Self::trusting(nodes.into(), Trust::pinned(genesis, checkpoint)?))
    }

    /// Starts from all the sets that `trust` knows.
    pub fn trusting(nodes: Nodes, trust: Trust) -> Self {
        let (shared, height) = (Arc::new(Mutex::new(trust.clone())), Arc::default());
        Self {
            nodes,
            trust,
            shared,
            retry_timeout: Duration::from_secs(15),
            height,
            timestamp: Arc::default(),
            ancestors: Arc::default(),
            announced: Arc::default(),
            own_handover: None,
            liveness: Arc::default(),
            accepts_stale: false,
        }
    }

    /// Sets for how long retryable refusals are retried. The default is 15 s.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    // It lets a client go on from a validator set that is older than the trusting period. The gain
    // was not measured. It is off because keys that have retired since could forge a history. Turn
    // it on for one start or call, after checking the set with someone you trust, if no recent
    // checkpoint can be had. See journal/chain/trusting-period.md.
    /// Believes its genesis or checkpoint for another trusting period, however old that is.
    /// The checkpoints that it gives keep their true dates.
    /// Earlier clones do not accept it, and so share no more sets with it.
    pub fn accept_expired(mut self) -> Self {
        self.share_trust();
        self.trust.accept_expired(unix_ms());
        self.shared = Arc::new(Mutex::new(self.trust.clone()));
        self
    }

    /// The latest timestamp of the blocks that it has verified, or 0. That is a leader's word, but
    /// owes nothing to this machine's clock.
    pub fn latest_timestamp(&self) -> u64 {
        *self.timestamp.lock()
    }

    /// The nodes, for questions whose answers cannot be verified.
    pub fn nodes(&self) -> &Nodes {
        &self.nodes
    }

    /// The sets known at this client's last call. Keep its checkpoint to start from there next time.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// An account, or its proven absence, at a final height that the node calls current. To rely on
    /// that, use [`Self::recent_account`].
    pub async fn account(&mut self, address: &Address) -> Result<Verified, Error> {
        self.account_with(address, AccountQuery::default()).await
    }

    /// The same with a least height, or from a node that is out of touch.
    pub async fn account_with(
        &mut self,
        address: &Address,
        query: AccountQuery,
    ) -> Result<Verified, Error> {
        let (mut call, mut newest) = (self.nodes.call(self.retry_timeout), None);
        let (began, mut seemed_old) = (Instant::now(), Vec::new());
        loop {
            let node = self.next_node(&mut call, NEWEST).await?;
            let mut result = self.account_from(&node, address, query).await;
            // An old truth verifies too. It may also be that the chain has halted or this clock is
            // wrong, so the answer stands if no other node has a newer one.
            if let Ok(verified) = result
                && let age @ STALE_ANSWER_SECONDS.. = verified.seconds_from_now()
            {
                newest = Some((self.set_begins(), verified));
                seemed_old.push((node, verified));
                call.end_after_this_round();
                result = Err(Error::Old { seconds: age });
            }
            if let Some(result) = call.conclude(result) {
                self.share_trust();
                // Its height does not tell whether its signers have retired, since they chose it.
                let kept = newest.filter(|(set, _)| *set == self.set_begins());
                let best = result.or_else(|error| kept.map(|(_, it)| it).ok_or(error))?;
                // Heights show that a node is behind, whatever the clocks say.
                let least = best.height.saturating_sub(BEHIND_BLOCKS + began.elapsed().as_secs());
                for (node, old) in seemed_old.iter().filter(|(_, it)| it.height < least) {
                    self.nodes.blame(node, &Error::Old { seconds: old.seconds_from_now() });
                }
                return Ok(best);
            }
        }
    }

    /// An account at a height that a quorum, asked after this call began, attests to be the newest.
    /// No node, no leader's timestamp and no wrong clock can make an old answer pass. It takes a poll,
    /// which is half a second or more, and fails while no quorum is in touch.
    pub async fn recent_account(
        &mut self,
        address: &Address,
        min_height: u64,
    ) -> Result<Verified, Error> {
        let (mut call, drawn) = (self.nodes.call(self.retry_timeout), Drawn::now());
        // A node that is behind would never reach the height of a poll that was taken anew each time.
        let mut polls = BTreeMap::new();
        loop {
            let node = self.next_node(&mut call, NEWEST).await?;
            let poll = polls.entry(node.url().to_owned()).or_default();
            let result = self.recent_from(&node, address, min_height, drawn, poll).await;
            if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    /// The same without the poll, if this client [accepts stale answers](Self::accept_stale).
    pub(crate) async fn newest_account(
        &mut self,
        address: &Address,
        min_height: u64,
    ) -> Result<Verified, Error> {
        let query = AccountQuery { min_height: Some(min_height), stale: true, proof: true };
        match self.accepts_stale {
            true => self.account_with(address, query).await,
            false => self.recent_account(address, min_height).await,
        }
    }

    /// `kept` is the node's poll on that nonce, for as long as it has no answer to go with it.
    async fn recent_from(
        &mut self,
        node: &Client,
        address: &Address,
        min_height: u64,
        drawn: Drawn,
        kept: &mut Option<Poll>,
    ) -> Result<Verified, Error> {
        let poll = match kept {
            Some(poll) => poll,
            None => kept.insert(node.poll(drawn.nonce).await?),
        };
        let min_height = Some(min_height.max(poll.height()));
        let query = AccountQuery { min_height, ..AccountQuery::default() };
        let mut verified = self.account_from(node, address, query).await?;
        // Its signers need not vote on the next block, so their word that there is none shows nothing.
        while verified.is_handover {
            let query = AccountQuery { min_height: Some(verified.height + 1), ..query };
            verified = self.account_from(node, address, query).await?;
        }
        let verdict = self.check_poll(poll, drawn, verified.height);
        *kept = None;
        verdict.map(|()| verified)
    }

    /// A block that a quorum, asked after this call began, attests to be the newest. It is never the
    /// last of its set, so the newest set of [`Self::trust`] has signed it and is in office.
    pub async fn recent_block(&mut self) -> Result<Block, Error> {
        let (mut call, drawn) = (self.nodes.call(self.retry_timeout), Drawn::now());
        let mut polls = BTreeMap::new();
        loop {
            let node = self.next_node(&mut call, NEWEST).await?;
            let poll = polls.entry(node.url().to_owned()).or_default();
            let result = self.recent_block_from(&node, drawn, poll).await;
            if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    async fn recent_block_from(
        &mut self,
        node: &Client,
        drawn: Drawn,
        kept: &mut Option<Poll>,
    ) -> Result<Block, Error> {
        let poll = match kept {
            Some(poll) => poll,
            None => kept.insert(node.poll(drawn.nonce).await?),
        };
        let (epochs, mut height) = (self.trust.genesis().epochs(), poll.height());
        let block = loop {
            height = height.max(self.least_height());
            let block = match height {
                0 => Block::clone(self.trust.genesis().block()),
                _ => self.block_from(node, height).await?,
            };
            if epochs.is_last(height) && !block.header().changes.is_empty() {
                height += 1;
            } else if height >= self.least_height() {
                break block;
            }
        };
        let verdict = self.check_poll(poll, drawn, height);
        *kept = None;
        verdict.map(|()| block)
    }

    /// The node to ask now, unless the set of the block at `height` has expired meanwhile.
    async fn next_node(&mut self, call: &mut Call, height: u64) -> Result<Client, Error> {
        self.share_trust();
        self.trust.check_age_at(height, unix_ms())?;
        Ok(call.next_node().await)
    }

    /// A retired set could still sign a false block for one of its own heights, so only the newest
    /// set's heights will do. A height that an earlier set has signed is either lower or false.
    fn least_height(&self) -> u64 {
        let (_, height) = (*self.height.lock()).max((self.set_begins(), 0));
        height.max(self.set_begins())
    }

    fn set_begins(&self) -> u64 {
        self.trust.genesis().epochs().first(self.trust.latest().first_epoch())
    }

    async fn account_from(
        &mut self,
        node: &Client,
        address: &Address,
        query: AccountQuery,
    ) -> Result<Verified, Error> {
        let last = |client: &Self| client.last_known_block().filter(|_| query.stale);
        let least = last(self).map_or(self.least_height(), |(height, _)| height);
        let least = least.max(query.min_height.unwrap_or(0));
        let query = AccountQuery { min_height: Some(least), proof: true, ..query };
        let answer = AccountsAnswer::from(node.account(address, query).await?);
        let signed = answer.proof.as_ref().and_then(Signed::of_state);
        let check = |trust: &Trust| accounts_by_own_set(trust, &[*address], &answer);
        let verified = match query.stale {
            true => self.verify_in_a_halt(node, signed, check).await?[0],
            false => self.verify(node, signed, check).await?[0],
        };
        if verified.height < least {
            return Err(VerifyError::TooOld { height: verified.height, least }.into());
        }
        // A clone may have learnt meanwhile that its signers have retired.
        if verified.height < self.set_begins()
            && last(self) != Some((verified.height, verified.block))
        {
            return Err(ApiError::not_yet("the validator set has changed since").into());
        }
        self.note(verified.height, verified.timestamp)?;
        let certified = answer.proof.filter(|proof| proof.certificate.is_some());
        certified.iter().for_each(|proof| self.start_ancestors_at(&proof.headers[0]));
        Ok(verified)
    }

    fn start_ancestors_at(&self, verified: &Header) {
        self.ancestors.lock().start_at(self.set_begins(), verified);
    }

    /// Takes note of a block that was verified just now. Fails if a clone has learnt a set since.
    fn note(&mut self, height: u64, timestamp: u64) -> Result<(), Error> {
        let set = self.set_begins();
        {
            let mut highest = self.height.lock();
            *highest = (set, height).max(*highest);
            let mut latest = self.timestamp.lock();
            *latest = timestamp.max(*latest);
        }
        self.trust.renew(height, timestamp);
        self.share_trust();
        if set != self.set_begins() {
            return Err(ApiError::not_yet("the validator set has changed since").into());
        }
        Ok(())
    }

    /// A final block. Height 0 is that of genesis. If its set has retired, the headers from it up
    /// to the newest set are fetched too. It fails with [`Error::Expired`] if that was longer ago than the
    /// trusting period, and with [`Error::Unpolled`] on a chain that has halted or ended.
    pub async fn block(&mut self, height: u64) -> Result<Block, Error> {
        if height > 0 {
            self.check_verifiable(height)?;
        }
        self.polled_block(height, height).await
    }

    /// The same for a block of any age. If its own set is older than the checkpoint or has expired, the
    /// headers alone prove it.
    pub async fn linked_block(&mut self, height: u64) -> Result<Block, Error> {
        self.polled_block(height, NEWEST).await
    }

    async fn polled_block(&mut self, height: u64, trusted: u64) -> Result<Block, Error> {
        loop {
            let block = self.download(height, trusted).await?;
            if self.stands_after_poll().await? {
                return Ok(block);
            }
        }
    }

    /// The same for a caller that keeps [the poll rule](Self::ensure_polled) itself.
    pub(crate) async fn unpolled_block(&mut self, height: u64) -> Result<Block, Error> {
        self.download(height, NEWEST).await
    }

    /// Fails once the set of the height `trusted` has expired.
    async fn download(&mut self, height: u64, trusted: u64) -> Result<Block, Error> {
        if height == 0 {
            return Ok(Block::clone(self.trust.genesis().block()));
        }
        let (mut call, began) = (self.nodes.call(self.retry_timeout), Instant::now());
        let mut downloads = Downloads::of(height);
        loop {
            let node = self.next_node(&mut call, trusted).await?;
            let (source, proven) = downloads.next(&node).await;
            let result = async { self.accept_linked(&source, height, proven?).await }.await;
            if downloads.is_under_way() && began.elapsed() < MAX_DOWNLOAD {
                call.extend(self.retry_timeout.max(node.timeout));
            }
            if source.url() != node.url() {
                // That node has had its penalty for being slow, and this one has yet to answer.
                if result.is_ok() {
                    return result;
                }
            } else if let Some(result) = call.conclude(result) {
                return result;
            }
        }
    }

    fn check_verifiable(&self, height: u64) -> Result<(), Error> {
        let set = self.trust.set_for(self.trust.genesis().epochs().of(height));
        set.map(drop).ok_or(Error::BeforeCheckpoint(height))
    }

    /// On the word of the block's own set, retired or not.
    async fn block_from(&mut self, node: &Client, height: u64) -> Result<Block, Error> {
        let proven = insist(|| node.proven_block(height)).await?;
        self.accept(node, height, proven).await
    }

    async fn accept(
        &mut self,
        node: &Client,
        height: u64,
        proven: ProvenBlock,
    ) -> Result<Block, Error> {
        let signed = Signed::of_block(&proven.proof);
        self.verify(node, signed, |trust| verify_proven(trust, height, &proven)).await?;
        self.note(height, proven.block.header().timestamp)?;
        self.start_ancestors_at(proven.block.header());
        self.liveness.lock().note_block(&proven.block);
        Ok(proven.block)
    }

    /// Runs a check of what `node` said, after learning the newer validator sets from it if need be.
    /// If it is a set's last block, that set has retired from then on.
    async fn verify<T>(
        &mut self,
        node: &Client,
        signed: Option<Signed<'_>>,
        check: impl Fn(&Trust) -> Result<T, VerifyError>,
    ) -> Result<T, Error> {
        let verified = self.verify_in_a_halt(node, signed, check).await?;
        if !self.accepts_stale {
            self.take_announced_handover();
        }
        Ok(verified)
    }

    /// The same for a chain that may have halted on a set's last block, to which no later one would then link.
    /// That block stands until anything else is shown for its height, or for a later one.
    async fn verify_in_a_halt<T>(
        &mut self,
        node: &Client,
        signed: Option<Signed<'_>>,
        check: impl Fn(&Trust) -> Result<T, VerifyError>,
    ) -> Result<T, Error> {
        let check = |client: &mut Self| {
            signed.map_or(Ok(()), |it| client.hold_to_announcement(it))?;
            let verified = check(&client.trust)?;
            signed.iter().for_each(|it| client.note_changes(*it));
            Ok::<_, VerifyError>(verified)
        };
        self.share_trust();
        let (mut verdict, mut repeats) = (check(self).map_err(Error::Verify), node.repeats());
        // Behind a load balancer, the handovers may come from a node that has yet to see them.
        while let Err(Error::Verify(VerifyError::Finality(ProofError::UnknownSet))) = verdict {
            verdict = self.sets_from(node).await.and_then(|()| Ok(check(self)?));
            if repeats.next().is_none() {
                break;
            }
        }
        self.unless_on_other_chain(node, verdict).await
    }

    /// With the wrong genesis or the wrong URL, every honest answer would look like a lie.
    async fn unless_on_other_chain<T>(
        &self,
        node: &Client,
        verdict: Result<T, Error>,
    ) -> Result<T, Error> {
        if matches!(verdict, Err(Error::Verify(_)))
            && let Ok(Status { chain_id: Some(theirs), .. }) = node.status().await
            && theirs != *self.trust.genesis().chain_id()
        {
            return Err(Error::OtherChain(theirs));
        }
        verdict
    }

    /// Learns every change of the validator set that any of the nodes knows of. One must answer.
    pub async fn follow_sets(&mut self) -> Result<(), Error> {
        let (nodes, mut call) = (self.nodes.clone(), self.nodes.call(self.retry_timeout));
        let first = loop {
            let node = self.next_node(&mut call, NEWEST).await?;
            if let Some(result) = call.conclude(self.sets_from(&node).await) {
                break result.map(|()| node)?;
            }
        };
        // A node that is cut off, or lies, says that there are no more.
        let mut others =
            VecDeque::from_iter(nodes.all().iter().filter(|it| it.url() != first.url()));
        while let Some(node) = others.pop_front() {
            if let Err(Error::Unfinished) = self.sets_from(node).await {
                others.push_back(node);
            }
        }
        Ok(())
    }

    async fn sets_from(&mut self, node: &Client) -> Result<(), Error> {
        let turn = self.nodes.turn(node);
        self.take_announced_handover();
        loop {
            let asked = self.trust.latest().first_epoch();
            let handovers = insist(|| node.handovers(asked)).await?;
            if handovers.is_empty() {
                return Ok(());
            }
            let advanced = {
                let mut shared = self.shared.lock();
                // A clone may have taken some of them meanwhile.
                let taken = asked..shared.latest().first_epoch();
                let mut new = handovers.iter().filter(|it| !taken.contains(&it.epoch()));
                new.try_for_each(|handover| shared.advance(handover))
            };
            self.share_trust();
            advanced.map_err(VerifyError::from)?;
            turn()?;
        }
    }

    /// Takes the sets that clones have learnt, and the latest time at which any saw the newest in office.
    pub(crate) fn share_trust(&mut self) {
        let mut shared = self.shared.lock();
        if shared.latest().first_epoch() == self.trust.latest().first_epoch() {
            shared.vouch(self.trust.checkpoint().in_office_ms);
            self.trust.vouch(shared.checkpoint().in_office_ms);
        } else {
            self.trust = shared.clone();
        }
    }
}

#[cfg(test)]
mod tests;
