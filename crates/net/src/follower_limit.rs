//! What a validator gives to a crowd of followers. No I/O: time is an argument.
//!
//! Followers can get nearly everything from each other, so all validators together give a crowd of
//! them one rate, which grows with the blocks and not with the crowd. Every reply counts against it, and only bulk data waits for
//! it. A few followers are no crowd, and have the services' own budgets to themselves.
//!
//! A follower gives what its budget for serving allows. Its askers measure the queue on its link,
//! and leave it alone while that is long.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use kestrel_limit::LeakyBucket;
use tokio::time::Instant;

use crate::{
    Caller, Lane,
    params::{
        CROWD, CROWD_BLOCKS, CROWD_BURST, CROWD_MEMORY, MAX_BULK_BACKLOG, MAX_URGENT_BACKLOG,
        MIN_CROWD_RATE, RETRY_A_FOLLOWER,
    },
};

/// Callers are told apart by a few bits, so the count takes no memory that they could grow.
const BINS: usize = 64;

pub(crate) struct FollowerLimit {
    /// The size of the validator set, if this node is in it.
    validators: Option<usize>,
    /// Smoothed over about ten blocks.
    block_bytes: f64,
    sent: LeakyBucket,
    seen: [Option<Instant>; BINS],
    hasher: RandomState,
}

impl FollowerLimit {
    pub(crate) fn new() -> Self {
        Self {
            validators: None,
            block_bytes: 0.0,
            sent: LeakyBucket::default(),
            seen: [None; BINS],
            hasher: RandomState::new(),
        }
    }

    pub(crate) fn share_with(&mut self, validators: Option<usize>) {
        self.validators = validators;
    }

    pub(crate) fn on_block(&mut self, bytes: usize) {
        self.block_bytes += (bytes as f64 - self.block_bytes) / 10.0;
    }

    pub(crate) fn sent(&mut self, caller: Caller, lane: Lane, bytes: usize, now: Instant) {
        if caller.validator.is_some() {
            return;
        }
        let in_all = MIN_CROWD_RATE.max(CROWD_BLOCKS * self.block_bytes);
        self.seen[self.hasher.hash_one(caller) as usize % BINS] = Some(now);
        if let Some(validators) = self.validators.filter(|_| self.is_crowded(now)) {
            let rate = in_all / validators as f64;
            let most = if lane == Lane::Bulk { MAX_BULK_BACKLOG } else { MAX_URGENT_BACKLOG };
            self.sent.add_up_to(now.into_std(), Duration::from_secs_f64(bytes as f64 / rate), most);
        }
    }

    pub(crate) fn is_crowded(&self, now: Instant) -> bool {
        self.present(now) >= CROWD
    }

    /// How long the caller should stay away with its bulk requests, if at all.
    pub(crate) fn wait(&self, caller: Caller, now: Instant) -> Option<Duration> {
        let backlog = self.sent.level(now.into_std());
        let over = backlog.checked_sub(CROWD_BURST).filter(|_| caller.validator.is_none())?;
        Some(over.max(RETRY_A_FOLLOWER * self.present(now) as u32))
    }

    fn present(&self, now: Instant) -> usize {
        self.seen.iter().flatten().filter(|seen| now < **seen + CROWD_MEMORY).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that so many callers get in 100 s from one of so many validators, or from a follower.
    fn served(validators: Option<usize>, callers: u64, validator: Option<[u8; 32]>) -> usize {
        served_beside(400_000, validators, callers, validator)
    }

    fn served_beside(
        block_bytes: usize,
        validators: Option<usize>,
        callers: u64,
        validator: Option<[u8; 32]>,
    ) -> usize {
        let (mut limit, start, mut bytes) = (FollowerLimit::new(), Instant::now(), 0);
        limit.share_with(validators);
        (0..100).for_each(|_| limit.on_block(block_bytes));
        for tick in 0..10_000 {
            let caller = Caller { ip: [10, 0, 0, 1].into(), instance: tick % callers, validator };
            let now = start + Duration::from_millis(10 * tick);
            let reply = if limit.wait(caller, now).is_none() { 200_000 } else { 0 };
            limit.sent(caller, Lane::Bulk, reply, now);
            bytes += reply;
        }
        bytes / 1_000_000
    }

    #[test]
    fn only_a_crowd_of_followers_is_held_to_the_rate() {
        assert!((25..30).contains(&served(Some(300), 36, None)));
        assert_eq!(served(Some(300), 2, None), 2000);
        assert_eq!(served(Some(300), 36, Some([1; 32])), 2000);
    }

    #[test]
    fn the_rate_grows_with_the_blocks() {
        assert!((120..130).contains(&served_beside(2_160_000, Some(300), 36, None)));
    }

    #[test]
    fn a_burst_of_chunks_is_paid_for_in_full_and_one_of_witnesses_is_not() {
        let caller = |instance| Caller { ip: [10, 0, 0, 1].into(), instance, validator: None };
        for (lane, waits) in [(Lane::Bulk, true), (Lane::Urgent, false)] {
            let (mut limit, now) = (FollowerLimit::new(), Instant::now());
            limit.share_with(Some(300));
            (0..100).for_each(|instance| limit.sent(caller(instance), Lane::Urgent, 0, now));
            (0..16).for_each(|_| limit.sent(caller(0), lane, 180_000, now));
            limit.sent(caller(1), Lane::Urgent, 100, now);
            assert_eq!(limit.wait(caller(0), now + Duration::from_secs(9)).is_some(), waits);
        }
    }

    #[test]
    fn a_follower_is_held_to_no_rate() {
        assert_eq!(served(None, 36, None), 2000);
    }
}
