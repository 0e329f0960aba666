//! Which of the transfers with one sender and one nonce is the first.
//!
//! It is the one that came first. A later one *passes* it if a recheck finds that the later has the funds, and
//! that no earlier one has. That ends as soon as an earlier one may have them. The payments to the sender
//! are added up for that, or anyone could hold a correction back with dust.
//!
//! A *cancel* also passes rivals that lack an earlier nonce, and that is for good. One bundle takes only 16 nonces, so the
//! cancel before it would otherwise wake them.

use std::cmp::Reverse;

use kestrel_ledger::{Address, Transfer, TransferId};

use super::{Entry, Identified, Outbox, steps};

/// For a sender: the most that it can have, and the least that a passed transfer would cost.
pub(super) struct Passed {
    balance: u64,
    needed: u64,
}

impl Entry {
    /// Its order among rivals that all have the funds.
    fn seniority(&self) -> (Reverse<bool>, u64) {
        (Reverse(self.is_ahead), self.first_arrival)
    }
}

impl Outbox {
    /// Where an entry stands in its sender's list.
    pub(super) fn place_of(&self, id: &TransferId) -> usize {
        let among_rivals = |it: &Entry| (Reverse(it.passed_at), it.seniority());
        let entry = &self.entries[id];
        let Transfer { from, nonce, .. } = &entry.transfer;
        let is_before = |(held, other): &(u64, TransferId)| {
            held < nonce
                || held == nonce
                    && entry.is_behind_a_rival
                    && among_rivals(&self.entries[other]) < among_rivals(entry)
        };
        let list = &self.senders[from].by_nonce;
        let place = list.partition_point(is_before);
        debug_assert_eq!(list[place].1, *id);
        place
    }

    /// Puts an entry before its rivals, which lack funds since they cost at least `needed`.
    pub(super) fn pass_rivals(&mut self, id: &TransferId, balance: u64, needed: u64) {
        let from = self.entries[id].transfer.from;
        let passed = self.passed.entry(from).or_insert(Passed { balance, needed });
        passed.needed = passed.needed.min(needed);
        self.put_first(id);
    }

    /// Puts an entry before its rivals if it is a cancel, and the nonce before theirs is still unused.
    pub(super) fn put_cancel_ahead(&mut self, id: &TransferId) {
        let entry = &self.entries[id];
        let sender = &self.senders[&entry.transfer.from];
        let is_early = sender.next.unwrap_or(sender.by_nonce[0].0) < entry.transfer.nonce;
        let is_cancel = entry.records().all(|it| it.is_note() || it.cancels());
        if is_cancel && is_early && entry.is_behind_a_rival && !entry.is_ahead {
            self.put_first(id);
            self.entry(id).is_ahead = true;
        }
    }

    fn put_first(&mut self, id: &TransferId) {
        let Transfer { from, nonce, .. } = self.entries[id].transfer;
        let place = self.place_of(id);
        let sender = self.senders.entry(from).or_default();
        let at = sender.start_of(nonce);
        let first = sender.by_nonce[at].1;
        steps::take(place - at);
        (at..place).rev().for_each(|before| sender.by_nonce.swap(before, before + 1));
        self.last_arrival += 2;
        self.entry(id).passed_at = self.last_arrival;
        self.entry(&first).is_behind_a_rival = true;
        self.entry(id).is_behind_a_rival = false;
    }

    /// Notes what a sender has now, given the most that it could have before.
    pub(super) fn on_funds(&mut self, address: &Address, balance: impl FnOnce(u64) -> u64) {
        let Some(passed) = self.passed.get_mut(address) else { return };
        passed.balance = balance(passed.balance);
        if passed.balance >= passed.needed {
            self.restore_rivals(address);
        }
    }

    /// Notes the payments in a final block.
    pub(super) fn review_rivals(&mut self, transfers: &[Identified], has_skipped: bool) {
        if has_skipped {
            Vec::from_iter(self.passed.keys().copied())
                .iter()
                .for_each(|it| self.restore_rivals(it));
        }
        for (_, Transfer { to, amount, .. }) in transfers {
            if self.passed.is_empty() {
                break;
            }
            self.on_funds(to, |balance| balance.saturating_add(*amount));
        }
    }

    /// Puts a sender's rivals back in their order of arrival. A recheck may find that too hopeful.
    pub(super) fn restore_rivals(&mut self, address: &Address) {
        let passed = self.passed.remove(address);
        let Some(sender) = passed.and(self.senders.get_mut(address)) else { return };
        let list = sender.by_nonce.make_contiguous();
        list.sort_by_cached_key(|(nonce, id)| (*nonce, self.entries[id].seniority()));
        for (at, (nonce, id)) in list.iter().enumerate() {
            let is_behind = at > 0 && list[at - 1].0 == *nonce;
            self.entries
                .entry(*id)
                .and_modify(|it| (it.is_behind_a_rival, it.passed_at) = (is_behind, 0));
        }
    }
}
