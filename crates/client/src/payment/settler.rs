//! The state machine that gets one sender's payments settled. No I/O.
//!
//! It knows payments only by their nonces, and a bundle by its first. Each of its steps is one call to a [`World`], with plain data
//! both ways, so a run can be written down. `clients/transcripts/` holds such runs, and the Rust, TypeScript
//! and Python clients must all make exactly those calls.

mod cancelling;
mod search;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, mem, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    ApiError, Error, MAX_BATCH,
    params::{OFFER_BLOCKS, OFFERS_IN_A_ROW, PAYMENTS_IN_FLIGHT, TRUSTED_BLOCKS},
};

/// The nonces of some open payments, with both ends.
pub(super) type Nonces = RangeInclusive<u64>;

/// The nodes, the clock and the payments' bytes. Answers about accounts and blocks are verified.
pub(super) trait World {
    /// Milliseconds since any fixed moment.
    fn now(&self) -> u64;
    /// The sender's account at `min_height` or later. It waits for that height.
    async fn account(&mut self, min_height: u64) -> Result<Sighting, Error>;
    /// The last chance to refuse or to save the open payments. `next` is the sender's next nonce.
    async fn admit(&mut self, next: u64) -> Result<(), Error>;
    /// Gives a node as many of these as its link carries, and returns the last nonce of those. With
    /// `can_spare`, it returns none if a node has no room.
    async fn submit(&mut self, nonces: Nonces, can_spare: bool) -> Result<Option<u64>, Error>;
    /// Gives them so many times to the node at this place in the list, without waiting for an answer.
    fn offer(&mut self, node: usize, nonces: Nonces, times: usize);
    /// Whether the node that took the last submission says that this payment is pending or final.
    async fn holds(&mut self, nonce: u64) -> bool;
    /// The heights at which the best node, or else each node, says that this payment's id is final.
    async fn locate(&mut self, nonce: u64, asks_all: bool) -> Vec<u64>;
    /// The nonces that the sender has used in a block. If it `is_hasty`, each node is asked only once.
    async fn read(&mut self, height: u64, is_hasty: bool) -> Result<Option<Nonces>, Error>;
    /// Settles a payment by the last block that was read, which has used its nonce.
    fn settle(&mut self, nonce: u64) -> Result<Fate, Error>;
    /// Settles a payment whose nonce is used as lost, if the caller's own records prove that. Returns a height
    /// that no nonce beyond those records was used below. Transcripts have no such records.
    fn recall_loss(&mut self, _nonce: u64) -> Option<u64> {
        None
    }
    /// These payments stay open: their nonces are used, but for this reason no block shows by what.
    fn give_up(&mut self, nonces: Nonces, why: Error);
    /// Ends a payment whose last height has come, if a poll shows that its nonce is still unused. False if it is used.
    async fn lapse(&mut self, nonce: u64) -> Result<bool, Error>;
    /// Puts a successor in the place of the payment that has lost the nonce `lost`. Returns its last nonce, if it
    /// takes several.
    fn sign_anew(&mut self, lost: u64, successor: Open) -> Result<Option<u64>, Error>;
    /// Fails unless the sender can pay for cancels of all these nonces.
    async fn admit_cancel(&mut self, nonces: Nonces) -> Result<(), Error>;
    /// Gives every node the cancels of all these nonces, cut into bundles from the first on. It returns once one
    /// node has them all, and each other has them too or is slow.
    async fn cancel(&mut self, nonces: Nonces) -> Result<(), Error>;
}

/// What has used a payment's nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Fate {
    /// The payment itself.
    Paid,
    /// Another payment.
    Lost,
    /// A cancel. That ends all signing anew, for the other payments too.
    Cancelled,
}

/// What is sent for the open payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Goal {
    #[default]
    Pay,
    /// Cancels in their place. Lost ones still get successors, as in any copy, and those are cancelled.
    Cancel,
}

/// A payment that is not settled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Open {
    pub nonce: u64,
    /// Only a block above this height can have used the nonce.
    pub unused_at: u64,
    /// No block above this height can hold it. A payment that has one is never signed anew.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_height: Option<u64>,
}

/// The sender's account in a final block.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(super) struct Sighting {
    pub height: u64,
    /// Its next nonce.
    pub nonce: u64,
    /// The first epoch of the newest validator set that is known, which has signed this.
    pub signers: u64,
}

/// What the machine starts from.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Start {
    /// In the order of their nonces.
    pub open: VecDeque<Open>,
    #[serde(default)]
    pub goal: Goal,
    /// How many URLs there are.
    pub nodes: usize,
    /// It fails once no payment has been settled for so long.
    pub patience_ms: u64,
    /// The newest block that has settled a payment which is not open.
    #[serde(default)]
    pub settled_at: u64,
    /// Above a block that cannot be had, only so many of the newest are read.
    pub depth: Option<u64>,
    /// Without this, a payment that has lost its nonce stays unpaid.
    pub succession: Option<Succession>,
}

/// Successors take the nonces after the highest so far, in the order of the losses, even if those are
/// used: a copy of the payments may have paid the same bytes with them.
///
/// They are signed in *waves*, each only once all payments before it are settled. So a cancel that ends one wave
/// is seen by every copy before that signs the next.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Succession {
    /// The nonces that are lost, in order.
    pub lost: VecDeque<u64>,
    pub highest: u64,
}

/// The wait for the first open payment.
#[derive(Default)]
struct Wait {
    deadline: u64,
    blocks: usize,
    /// How often the payments were sent again.
    tries: usize,
    /// How often a node's word that it holds them has run out.
    doubts: u32,
}

pub(super) struct Settler<'a, W> {
    world: &'a mut W,
    task: Start,
    sender: Sighting,
    /// An earlier sighting by the same signers, at which the first open nonce was unused.
    unused_at: u64,
    /// The last block that was read, and the sender's nonces in it.
    block: (u64, Option<Nonces>),
    is_admitted: bool,
    /// The highest nonce that a node has been given and should still hold, and the highest ever given.
    given: Option<u64>,
    most_given: Option<u64>,
    /// The highest nonce of a cancel that a node has been given.
    cancelled: Option<u64>,
    /// It halves while a node has no room for it, and doubles as payments are settled.
    window: usize,
    /// The node that had the last offer.
    turn: usize,
    wait: Wait,
}

impl<'a, W: World> Settler<'a, W> {
    /// Returns once the nonce of each payment is used, and none is left to be signed anew.
    pub async fn run(world: &'a mut W, task: Start) -> Result<(), Error> {
        let least = task.open.front().map_or(0, |it| it.unused_at).max(task.settled_at);
        let sender = world.account(least).await?;
        let mut settler = Self {
            world,
            task,
            sender,
            unused_at: 0,
            block: (0, None),
            is_admitted: false,
            given: None,
            most_given: None,
            cancelled: None,
            window: PAYMENTS_IN_FLIGHT,
            turn: 0,
            wait: Wait::default(),
        };
        settler.wait_anew();
        loop {
            match settler.task.open.front().copied() {
                Some(first) if first.nonce < settler.sender.nonce => settler.settle_used().await?,
                Some(first) if settler.may_lapse(first) => settler.lapse(first).await?,
                Some(_) if !settler.is_admitted => settler.admit().await?,
                Some(_) if settler.task.goal == Goal::Cancel => settler.cancel().await?,
                Some(first) => settler.send(first).await?,
                None if settler.sign_anew()? => {}
                None => return Ok(()),
            }
        }
    }

    fn wait_anew(&mut self) {
        let deadline = self.world.now().saturating_add(self.task.patience_ms);
        self.wait = Wait { deadline, ..Wait::default() };
    }

    async fn look(&mut self, min_height: u64) -> Result<(), Error> {
        let sender = self.world.account(min_height).await?;
        let before = mem::replace(&mut self.sender, sender);
        // Retired keys may have made up the earlier height.
        self.unused_at = if before.signers == sender.signers { before.height } else { 0 };
        Ok(())
    }

    async fn admit(&mut self) -> Result<(), Error> {
        let next = self.sender.nonce;
        let admitted = match self.task.goal {
            Goal::Pay => self.world.admit(next).await,
            Goal::Cancel => self.admit_cancel().await,
        };
        let Err(refusal) = admitted else {
            self.is_admitted = true;
            self.wait_anew();
            return Ok(());
        };
        // Payments that were made meanwhile have left the balance, and must not be counted again.
        let has_moved = self.look(0).await.is_ok() && self.sender.nonce != next;
        if has_moved { Ok(()) } else { Err(refusal) }
    }

    /// A cancel has no deadline. If it were left with a node, it would end the key's next payment.
    fn may_lapse(&self, first: Open) -> bool {
        first.last_height.is_some_and(|it| it <= self.sender.height)
            && Some(first.nonce) > self.cancelled
    }

    async fn lapse(&mut self, first: Open) -> Result<(), Error> {
        if self.world.lapse(first.nonce).await? {
            self.task.open.pop_front();
            return Ok(());
        }
        self.look(0).await
    }

    /// Sends what no node should hold yet, and waits for one block.
    async fn send(&mut self, first: Open) -> Result<(), Error> {
        self.hand_over().await?;
        self.look(self.sender.height.saturating_add(1)).await?;
        if self.sender.nonce > first.nonce {
            self.window = PAYMENTS_IN_FLIGHT.min(2 * self.window);
            return Ok(());
        }
        self.send_again(first.nonce).await
    }

    /// The first `count` open payments, after the first `skipped`.
    fn nonces(&self, skipped: usize, count: usize) -> Nonces {
        let open = &self.task.open;
        open[skipped].nonce..=open[open.len().min(skipped + count) - 1].nonce
    }

    async fn hand_over(&mut self) -> Result<(), Error> {
        let mut has_offered = self.task.nodes == 1;
        loop {
            let given = self.task.open.partition_point(|it| Some(it.nonce) <= self.given);
            let count = self.window.min(self.task.open.len()).saturating_sub(given).min(MAX_BATCH);
            if count == 0 {
                return Ok(());
            }
            let batch = self.nonces(given, count);
            if let taken @ Some(_) = self.world.submit(batch.clone(), count > 1).await? {
                self.given = taken;
                // On a slow link, handing them over can take all the time that they had to become final.
                if taken < Some(*batch.end()) && taken > self.most_given {
                    self.most_given = taken;
                    self.wait.deadline = self.world.now().saturating_add(self.task.patience_ms);
                }
                continue;
            }
            // That may be one node's lie, so all get a whole batch even so.
            if !mem::replace(&mut has_offered, true) {
                let batch = self.nonces(0, MAX_BATCH);
                (0..self.task.nodes).for_each(|node| self.world.offer(node, batch.clone(), 1));
            }
            self.window = self.window.min(self.task.open.len()).div_ceil(2);
        }
    }

    /// After a block without the first payment. Nothing is sent while a node says that it holds that one.
    /// But a node can lie, so the next gets it after 4, 8, 16 blocks and so on, and each before the wait ends.
    async fn send_again(&mut self, first: u64) -> Result<(), Error> {
        let (nodes, is_late) = (self.task.nodes, self.world.now() > self.wait.deadline);
        if is_late && (nodes == 1 || self.wait.tries >= nodes - 1 + OFFER_BLOCKS) {
            return Err(ApiError::not_yet("the payment is not final yet").into());
        }
        let (is_held, wait) = (self.world.holds(first).await, &mut self.wait);
        wait.blocks += 1;
        let trusted = if nodes == 1 || is_late { TRUSTED_BLOCKS } else { OFFER_BLOCKS };
        let is_doubted = wait.blocks >= trusted << wait.doubts;
        if is_held && !is_late && !is_doubted {
            return Ok(());
        }
        wait.doubts += u32::from(is_doubted);
        wait.tries += 1;
        if is_held && !is_doubted && wait.tries > nodes {
            return Ok(());
        }
        self.turn = (self.turn + 1) % nodes;
        self.world.offer(self.turn, self.nonces(0, MAX_BATCH.min(self.window)), 1);
        if !is_held {
            self.given = None;
            if self.wait.tries.is_multiple_of(OFFER_BLOCKS) {
                // A balancer that takes turns may have given each of those to a node that is cut off.
                self.world.offer(self.turn, first..=first, OFFERS_IN_A_ROW);
            }
        }
        Ok(())
    }

    /// Settles the first open payment, whose nonce is used, or gives it up.
    async fn settle_used(&mut self) -> Result<(), Error> {
        let first = self.task.open[0];
        if let Some(height) = self.world.recall_loss(first.nonce) {
            self.close_first(Fate::Lost, height);
            self.unused_at = height.saturating_sub(1);
        } else if !(self.has_read(first.nonce) && self.block.0 > first.unused_at)
            && let Err((count, why)) = self.search(first).await
        {
            self.world.give_up(self.nonces(0, count), why);
            self.task.open.drain(..count);
            // Which nonce a successor takes now depends on outcomes that are not known.
            self.task.succession = None;
        } else {
            let fate = self.world.settle(first.nonce)?;
            self.close_first(fate, self.block.0);
            self.unused_at = self.block.0;
        }
        self.wait_anew();
        Ok(())
    }

    fn close_first(&mut self, fate: Fate, height: u64) {
        let Start { open, succession, settled_at, .. } = &mut self.task;
        let nonce = open.pop_front().map(|it| it.nonce);
        match fate {
            Fate::Paid => {}
            Fate::Lost => succession.iter_mut().for_each(|it| it.lost.extend(nonce)),
            Fate::Cancelled => *succession = None,
        }
        *settled_at = height.max(*settled_at);
    }

    /// Once no payment is open, signs successors for the lost ones. False if there is none.
    fn sign_anew(&mut self) -> Result<bool, Error> {
        let Start { succession: Some(succession), open, settled_at, .. } = &mut self.task else {
            return Ok(false);
        };
        while let Some(lost) = succession.lost.pop_front() {
            succession.highest += 1;
            let nonce = succession.highest;
            let unused_at = match nonce < self.sender.nonce {
                true => settled_at.saturating_sub(1),
                false => self.sender.height,
            };
            let successor = Open { nonce, unused_at, last_height: None };
            succession.highest = self.world.sign_anew(lost, successor)?.unwrap_or(nonce);
            open.push_back(successor);
        }
        (self.is_admitted, self.unused_at) = (false, 0);
        Ok(!open.is_empty())
    }
}
