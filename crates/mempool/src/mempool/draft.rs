//! The block that a leader is building, slice by slice.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use kestrel_ledger::{Block, Rules, Trailer, Transfer, Unit};
use kestrel_trie::Paths;
use parking_lot::{Mutex, MutexGuard};

use super::Mempool;
use crate::{
    Candidates,
    params::TICK,
    pool::{Picking, Pool, Spent, in_order, left_out},
    select::Selection,
};

/// One turn's use of the pool, which ends when it is dropped or the next begins. Its methods block.
/// One batch may be taken while another is selected.
pub struct Draft {
    mempool: Mempool,
    serial: u64,
    /// The latest that the block may get.
    timestamp: u64,
    pending: Arc<Spent>,
    picking: Mutex<Picking>,
    /// The second is as if no transfer had to wait for another height, from the first that has to.
    selections: Mutex<(Selection, Option<Selection>)>,
}

impl Mempool {
    /// Begins a child of the `pending` blocks, which are those that are not final yet. None is above its parent.
    pub fn draft(&self, pending: &[Arc<Block>]) -> Draft {
        let payments = pending.iter().flat_map(|block| block.payments().map(|(_, it)| it));
        let size = pending.iter().map(|block| block.records().len()).sum();
        let height = pending.iter().map(|block| block.height()).max().unwrap_or(0);
        let pending = Arc::new(Spent::with_capacity(size, payments));
        let (limit, mut pool) = (self.next_rules().limit(), self.0.pool.lock());
        pool.inbox.limit = limit.min(pool.inbox.limit);
        pool.inbox.rewind();
        let serial = self.0.drafts.fetch_add(1, Relaxed) + 1;
        let likely = pool.history.block_size;
        let picking = pool.picking(pending.clone(), height);
        drop(pool);
        let picking = picking.expecting(likely).into();
        let selections = (Selection::expecting(likely), None).into();
        Draft { mempool: self.clone(), serial, timestamp: 0, pending, picking, selections }
    }

    /// Waits for about `most` of the transfers that peers have sent for a coming turn. Each comes once.
    pub async fn unread(&self, most: usize) -> Vec<Transfer> {
        loop {
            let Self(shared) = self.clone();
            let unread =
                kestrel_work::blocking(move || shared.pool.lock().inbox.unread(most)).await;
            if !unread.is_empty() {
                return unread;
            }
            // Looking walks the whole inbox, and hundreds of peers may be calling.
            tokio::join!(self.0.arrived.notified(), tokio::time::sleep(2 * TICK));
        }
    }

    /// The pool, unless a later draft has it.
    fn pool_for(&self, serial: u64) -> Option<MutexGuard<'_, Pool>> {
        Some(self.0.pool.lock()).filter(|_| self.0.drafts.load(Relaxed) == serial)
    }
}

impl Draft {
    /// The same for a block of this `timestamp` at the latest. It leaves out the bundles that have lapsed by then.
    pub fn stamped(mut self, timestamp: u64) -> Self {
        self.timestamp = timestamp;
        self
    }

    /// The trailer for all that was selected, after the `ancestors` that were not final when it began.
    ///
    /// What was selected early went by an older state. A recipient that was new there still is, unless they pay it.
    pub fn trailer(&self, ancestors: &[Arc<Block>], timestamp: u64) -> Trailer {
        let Selection { made, new_accounts, .. } = &mut self.selections.lock().0;
        for block in ancestors.iter().filter(|_| !new_accounts.is_empty()) {
            let paid = block.payments().filter_map(|(_, it)| new_accounts.get(&it.to));
            paid.for_each(|place| made[*place] = false);
        }
        Trailer::new(timestamp, made)
    }

    fn is_in_time(&self, unit: Unit<'_>, rules: Rules) -> bool {
        unit.is_plain() || unit.is_in_time(rules.height(), self.timestamp)
    }

    /// The next candidates, `most` at most. They include what has arrived since the last call, and
    /// those that were refused only for a nonce that has been selected since.
    pub fn take(&self, most: usize) -> Vec<Transfer> {
        let mut picking = self.picking.lock();
        let taken = self.mempool.pool_for(self.serial).map(|mut it| it.take(&mut picking, most));
        drop(picking);
        in_order(taken.unwrap_or_default())
    }

    /// Those of `candidates` that are sure to apply, going by an `earlier` state that only pending blocks
    /// follow, and the others. Accounts that send nothing in those blocks can only have become richer.
    /// The `rules` must not [spare empty accounts](Rules::spares_empty).
    pub fn select_early(
        &self,
        candidates: &Candidates,
        earlier: &Paths,
        rules: Rules,
    ) -> (Vec<Transfer>, Vec<Transfer>) {
        let is_apart = |unit: Unit<'_>| {
            !unit.payments().iter().any(|it| self.pending.touches(it))
                && self.is_in_time(unit, rules)
        };
        let chosen = self.selections.lock().0.select(candidates, is_apart, earlier, rules);
        let others = left_out(candidates, &chosen).flat_map(Unit::records).copied().collect();
        (chosen, others)
    }

    /// Those of `candidates` that apply to `parent` after all that was selected before, and
    /// [hide no cost](Rules::hides_cost).
    pub fn select(&self, candidates: &Candidates, parent: &Paths, rules: Rules) -> Vec<Transfer> {
        let (selection, unhindered) = &mut *self.selections.lock();
        let is_plain = |it: &Transfer| !rules.hides_cost(it, |key| parent.get(key));
        let may_go = |it: Unit<'_>| is_plain(&it.records()[0]) && self.is_in_time(it, rules);
        if !candidates.iter().all(is_plain) {
            unhindered.get_or_insert_with(|| selection.clone());
        }
        let chosen = selection.select(candidates, may_go, parent, rules);
        let valid = unhindered.as_mut().map(|it| it.select(candidates, |_| true, parent, rules));
        let mut picking = self.picking.lock();
        let waiting = picking.excuse(&valid.unwrap_or_default(), &chosen);
        let refused = picking.on_selected(candidates, &chosen);
        if refused.len() + waiting.len() > 0
            && let Some(mut pool) = self.mempool.pool_for(self.serial)
        {
            pool.inbox.put_off(&waiting);
            pool.inbox.refuse(&refused);
        }
        chosen
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Some(mut pool) = self.mempool.pool_for(self.serial) {
            pool.inbox.rewind();
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::{
        Account, Deadline, Fees, Transition, execute,
        testing::{Committee, FREE},
    };
    use kestrel_trie::{Hash, Leaf};

    use super::*;
    use crate::{
        Config, Round,
        testing::{bundle, pay, state},
    };

    #[test]
    fn payments_that_wait_for_another_height_leave_the_blocks_room_to_other_peers() {
        let mempool =
            Mempool::new(Committee::new(4, 100, Hash::EMPTY).genesis(), Config::default());
        let [payer, other] = [1, 2].map(|it| std::net::IpAddr::from([10, 0, it, 0]));
        let (pool, round) = (&mempool.0.pool, Round { epoch: 0, view: 9 });
        pool.lock().inbox.limit = 1000;
        let to_empty = Vec::from_iter((0..1000).map(|nonce| pay(1, 2, 1, nonce)));
        pool.lock().add_relayed(payer, (round, 1000), &to_empty);

        let (draft, parent) = (mempool.draft(&[]), state([(1, 9000, 0), (2, 0, 0)]).into());
        let (taken, rules) = (draft.take(1000), Fees { transfer: 0, account: 5 }.in_block(1, 1));
        assert_eq!(
            (taken.len(), draft.select(&taken.clone().into(), &parent, rules).len()),
            (1000, 0)
        );
        let room = pool.lock().credit(other, 1000).room();
        assert!(room > 500, "{room}");
    }

    #[test]
    fn payments_that_wait_for_another_height_cost_their_peer_turns_only_if_they_are_junk() {
        for (balance, due) in [(9000, 50), (0, 0)] {
            let mempool =
                Mempool::new(Committee::new(4, 100, Hash::EMPTY).genesis(), Config::default());
            let [payer, other] = [1, 2].map(|it| std::net::IpAddr::from([10, 0, it, 0]));
            let turn = (Round { epoch: 0, view: 9 }, 200);
            // The first recipient's account is empty, and the later nonces wait behind that payment.
            let first = (0..100).map(|nonce| pay(1, if nonce == 0 { 2 } else { 4 }, 1, nonce));
            let sent = Vec::from_iter(first.chain((0..100).map(|nonce| pay(3, 4, 1, nonce))));
            mempool.0.pool.lock().add_relayed(payer, turn, &sent);
            let sent = Vec::from_iter((0..200).map(|nonce| pay(4, 3, 1, nonce)));
            mempool.0.pool.lock().add_relayed(other, turn, &sent);

            let parent = state([(1, balance, 0), (2, 0, 0), (3, 9000, 0), (4, 9000, 0)]).into();
            let (draft, rules) =
                (mempool.draft(&[]), Fees { transfer: 0, account: 5 }.in_block(1, 1));
            let taken = draft.take(200);
            assert_eq!(draft.select(&taken.into(), &parent, rules).len(), 100);
            let next = draft.take(100);
            assert_eq!(next.iter().filter(|it| it.from == sent[0].1.to).count(), due);
        }
    }

    /// Drafts a block of protocol 1 from a valid payment of 1 to an empty account, with an account fee of 5.
    fn assert_pays_an_empty_account(balance: u64, height: u64) {
        let fees = Fees { transfer: 0, account: 5 };
        let (parent, paid) =
            (Paths::from(state([(1, balance, 0), (2, 0, 0)])), [pay(1, 2, 1, 0).1]);
        let rules = fees.in_block(1, height);
        assert!(execute(parent.clone(), &paid, rules).is_ok());
        let genesis = Committee::new(4, 100, Hash::EMPTY).genesis().clone().with_fees(fees);
        let draft = Mempool::new(&genesis, Config::default()).draft(&[]);
        assert_eq!(
            draft.select(&paid.to_vec().into(), &parent, rules),
            paid,
            "left out at height {height}"
        );
    }

    #[test]
    fn an_empty_account_is_paid_at_every_seventh_height_of_protocol_1() {
        assert_pays_an_empty_account(6, 7);
    }

    #[test]
    fn paying_an_empty_account_under_protocol_1_needs_no_fee_in_hand() {
        assert_pays_an_empty_account(1, 7);
    }

    /// A known issue: only the height tells later what such a payment cost.
    #[test]
    #[should_panic(expected = "left out at height 8")]
    fn paying_an_empty_account_under_protocol_1_waits_for_no_height() {
        assert_pays_an_empty_account(6, 8);
    }

    #[test]
    fn a_recipient_that_the_parent_pays_is_not_new_although_it_seemed_so() {
        let (chain, fees) = (Committee::new(4, 60, Hash::EMPTY), Fees { transfer: 1, account: 10 });
        let block = |records| Block::seal(chain.genesis().block().header().clone(), records);
        let (parent, rules) = ([block(vec![pay(1, 3, 9, 0).1]).into()], fees.in_block(3, 2));
        let draft = Mempool::new(chain.genesis(), Config::default()).draft(&parent);
        let sent = vec![pay(2, 3, 5, 0).1, pay(2, 4, 5, 1).1, pay(2, 4, 5, 2).1];
        let before = state([(1, 100, 0), (2, 100, 0)]).into();
        let (early, _) = draft.select_early(&sent.clone().into(), &before, rules);
        assert_eq!(early, sent);
        let child = block([early, draft.trailer(&parent, 0).records(2)].concat());
        Transition::compute(state([(1, 80, 1), (2, 100, 0), (3, 9, 0)]), &child, rules).unwrap();
    }

    #[test]
    fn a_bundle_is_chosen_whole_in_its_time_and_only_under_protocol_3() {
        let deadline = Deadline { last_height: 5, last_second: 7 };
        let sent = Vec::from_iter(bundle(1, &[8, 9], 0, deadline).iter().map(|it| it.1));
        let chosen = |balance, protocol, height, timestamp| {
            let value = Account { balance, nonce: 0 }.to_value();
            let parent = state([]).updated(&[Leaf { key: sent[0].from.key(), value }]).unwrap();
            let chain = Committee::new(4, 60, Hash::EMPTY);
            let draft = Mempool::new(chain.genesis(), Config::default()).draft(&[]);
            let rules = Fees { transfer: 1, account: 10 }.in_block(protocol, height);
            draft.stamped(timestamp).select(&sent.clone().into(), &parent.into(), rules).len()
        };
        assert_eq!(chosen(25, 3, 5, 7999), 3);
        let others = [(24, 3, 5, 0), (25, 2, 5, 0), (25, 3, 6, 0), (25, 3, 5, 8000)];
        assert_eq!(others.map(|(a, b, c, d)| chosen(a, b, c, d)), [0; 4]);
    }

    #[test]
    fn only_what_the_parent_cannot_spoil_is_selected_early_and_the_rest_is_not_lost() {
        let chain = Committee::new(4, 60, Hash::EMPTY);
        let parent =
            Block::seal(chain.genesis().block().header().clone(), vec![pay(1, 3, 900, 0).1]);
        let draft = Mempool::new(chain.genesis(), Config::default()).draft(&[parent.into()]);
        let [rival, to_sender, apart, funded, next] =
            [(1, 4, 0), (2, 1, 0), (5, 4, 0), (3, 4, 0), (1, 4, 1)]
                .map(|(from, to, nonce)| pay(from, to, 50, nonce).1);

        let before = state([(1, 1000, 0), (2, 1000, 0), (5, 1000, 0)]).into();
        let (early, rest) =
            draft.select_early(&vec![rival, to_sender, apart, funded, next].into(), &before, FREE);
        assert_eq!(early, [apart]);
        let after = state([(1, 100, 1), (2, 1000, 0), (3, 900, 0), (5, 1000, 0)]).into();
        assert_eq!(
            draft.select(&[rest, early].concat().into(), &after, FREE),
            [to_sender, funded, next]
        );
    }
}
