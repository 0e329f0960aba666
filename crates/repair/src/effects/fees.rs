//! Works out which transfers paid the fee for a new account, where no trailer says so. No I/O.
//!
//! Only the first transfer to a key can have made its account. A copy of that key from before the transfer
//! says whether it did. From a later copy, the transfers in between are taken off: the account was new
//! if nothing is left.
//!
//! Those transfers may have paid the fee themselves. Each answer depends only on later ones, so asking
//! again until none changes ends at the truth. The hole's hash has the last word.
//!
//! Older chains may have empty accounts in their genesis, and of those nothing is left either. Protocol 1
//! charged no fee for them, so there the block's height tells the two apart. That is not so for the blocks of
//! earlier builds, in which an answer from a later copy stays in doubt. Nothing says where those end. But a
//! block is one of them if an older copy shows that it broke the rule, and from there on each height is tried.
//!
//! A salvage has no hash to try answers against. It takes a fee as paid only if that is certain.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_ledger::{Account, Block, Rules};
use kestrel_trie::{Key, Position};

use super::sum::{Effect, Place, sort};
use crate::params::UPGRADE_GUESSES;

/// The transfers that are taken to have made accounts. At first there are none.
#[derive(Default)]
pub(crate) struct NewAccounts {
    pub fee: u64,
    /// The highest block of protocol 1 that has been read.
    pub spares_empty_until: u64,
    /// The blocks up to this height are taken to be an earlier build's, and how often that has been raised.
    upgrade: (u64, usize),
    /// Earlier rolls have tried the heights below this for it.
    pub first_guess: u64,
    /// The same for the next roll, if this one has run out of guesses, and else 0.
    pub next_guess: u64,
    /// Since it was raised, the lowest height that made a recipient count as empty and not as new.
    lowest_spared: Option<u64>,
    blocks: BTreeMap<u64, Bitmap>,
    /// The transfers whose answers are in doubt.
    pub doubted: BTreeMap<u64, Bitmap>,
    /// Those of which a later copy is not believed, since an earlier one has the recipient.
    refuted: BTreeSet<Place>,
    /// In order. The doubts that no piece has settled, once the roll has looked for one.
    pub open: Vec<Doubt>,
    /// Set whenever an answer changes.
    pub has_changed: bool,
    /// In a salvage, the open doubts that the balances of this sweep rest on.
    pub spared: Option<Vec<Place>>,
    links: BTreeMap<Key, Link>,
    /// So many of those are kept.
    pub most_links: usize,
}

/// A recipient that is new or not by how many account fees it has paid itself.
#[derive(Clone, Copy)]
struct Link {
    /// The first transfer to it.
    place: Place,
    /// That of its copy, up to which the rest is counted.
    height: u64,
    sent: u64,
    /// What it held before that transfer, if it has paid no account fee.
    least_left: i128,
    fees: u64,
    /// One of the fees that it may have paid is in doubt.
    has_doubt: bool,
}

/// A transfer that is taken to have paid the fee or not, perhaps wrongly.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Doubt {
    pub sender: Key,
    pub has_paid: bool,
    pub place: Place,
    pub recipient: Key,
}

impl AsRef<Key> for Doubt {
    fn as_ref(&self) -> &Key {
        &self.sender
    }
}

/// A bit for each transfer of a block.
#[derive(Clone, Default)]
pub(crate) struct Bitmap(Vec<u8>);

impl Bitmap {
    pub fn get(&self, index: u32) -> bool {
        self.0.get(index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn has_any(&self) -> bool {
        self.0.iter().any(|byte| *byte != 0)
    }

    /// Returns whether that changed it.
    fn set(&mut self, index: u32, bit: bool) -> bool {
        let (at, changes) = (index as usize / 8, self.get(index) != bit);
        if changes {
            self.0.resize(self.0.len().max(at + 1), 0);
            self.0[at] ^= 1 << (index % 8);
        }
        changes
    }
}

impl NewAccounts {
    pub fn with_fee(fee: u64) -> Self {
        Self { fee, ..Self::default() }
    }

    pub fn in_block(&self, height: u64) -> Bitmap {
        self.blocks.get(&height).cloned().unwrap_or_default()
    }

    /// Learns from what a key held at `height`. Its `effects` are in order, and leave out no block between
    /// the first of them and that height.
    pub fn learn(&mut self, effects: &[Effect], height: u64, held: Option<Account>) {
        let place = effects[0].first;
        self.links.remove(&effects[0].key);
        if !place.is_recipient || self.refuted.contains(&place) {
            return;
        }
        let undone = &effects[..effects.partition_point(|effect| effect.first.height <= height)];
        let spares_empty = place.height <= self.spares_empty_until;
        let held = held.filter(|it| spares_empty || !it.is_empty());
        let is_for_empty = Rules::is_for_empty_accounts(place.height);
        if spares_empty && held.map_or(is_for_empty, |it| it.is_empty() && !is_for_empty) {
            self.note_earlier_build(place.height);
        }
        let Some(held) = held else { return self.answer(place, true, false) };
        if held.is_empty() {
            return self.refute(place);
        }
        let sent: u64 = undone.iter().map(|effect| effect.nonce).sum();
        let left = i128::from(held.balance) - undone.iter().map(|it| it.balance).sum::<i128>();
        if undone.is_empty() || held.nonce != sent {
            return self.answer(place, false, false);
        }
        let fees = undone.iter().map(|effect| effect.fees).sum();
        let least_left = left - i128::from(self.fee) * i128::from(fees);
        let doubts = Position::of(&effects[0].key, Position::MAX_DEPTH).select(&self.open);
        let has_doubt = doubts.iter().any(|doubt| doubt.place.height <= height);
        let link = Link { place, height, sent, least_left, fees, has_doubt };
        if sent > 0 && least_left <= 0 && self.links.len() < self.most_links {
            self.links.insert(effects[0].key, link);
        }
        self.judge(link);
    }

    fn judge(&mut self, Link { place, sent, least_left, fees, has_doubt, .. }: Link) {
        let (fee, spares_empty) = (i128::from(self.fee), place.height <= self.spares_empty_until);
        let left = least_left + fee * i128::from(fees);
        // Fees that it is not yet known to have paid may be lacking, or a line of accounts that each made
        // the next would take a round for each.
        let is_new = left <= 0;
        if self.spared.is_some() {
            let is_doubted = is_new && (spares_empty || has_doubt);
            return self.answer(place, is_new && !is_doubted, is_doubted);
        }
        let goes_by_height = spares_empty && place.height > self.upgrade.0;
        if is_new && goes_by_height && Rules::is_for_empty_accounts(place.height) {
            self.lowest_spared = self.lowest_spared.into_iter().chain([place.height]).min();
            return self.answer(place, false, false);
        }
        let may_be_overcharged = left % fee == 0 && left / fee <= sent.into();
        self.answer(place, is_new, spares_empty && (is_new || may_be_overcharged));
    }

    /// Nothing shows whether the keys of these `effects` had accounts, since no copy of them is left.
    pub fn doubt_recipients(&mut self, mut effects: Vec<Effect>) {
        sort(&mut effects);
        let firsts = effects.chunk_by(|a, b| a.key == b.key).map(|effects| effects[0].first);
        firsts.filter(|it| it.is_recipient).for_each(|place| self.answer(place, false, true));
    }

    /// Notes the doubts that matter to a copy of the keys below `position` from that `height`.
    pub fn note_spared(&mut self, position: Position, height: u64) {
        let places = position.select(&self.open).iter().map(|doubt| doubt.place);
        if let Some(spared) = &mut self.spared {
            spared.extend(places.filter(|place| place.height > height));
        }
    }

    /// Returns the heights of the blocks that [`Self::follow_lines`] is then to be given, newest first.
    pub fn begin_lines(&mut self) -> RangeInclusive<u64> {
        self.links.retain(|_, link| !self.refuted.contains(&link.place));
        self.links.values_mut().for_each(|link| link.fees = 0);
        let lowest = self.links.values().map(|link| link.place.height).min();
        lowest.unwrap_or(1)..=self.links.values().map(|link| link.height).max().unwrap_or(0)
    }

    /// Counts the fees of each link, and judges it anew on coming to the first transfer to it.
    pub fn follow_lines(&mut self, block: &Block) {
        let height = block.height();
        for (index, transfer) in block.payments().rev() {
            let place = Place { height, index, is_recipient: true };
            if let Some(link) = self.links.get(&transfer.to.key()).filter(|it| it.place == place) {
                self.judge(*link);
            }
            if self.blocks.get(&height).is_some_and(|made| made.get(place.index))
                && let Some(link) = self.links.get_mut(&transfer.from.key())
            {
                link.fees += u64::from(height <= link.height);
            }
        }
    }

    fn note_earlier_build(&mut self, height: u64) {
        self.upgrade.0 = self.upgrade.0.max(height);
        self.has_changed |= self.lowest_spared.take_if(|lowest| *lowest <= height).is_some();
    }

    /// Drops the answers, for when older blocks come into view. Those may hold a key's real first transfer,
    /// and `learn` would never again look at the one that it had taken for the first.
    pub fn forget(&mut self) {
        self.blocks.clear();
        self.doubted.clear();
        self.links.clear();
        self.open.clear();
        self.has_changed = true;
    }

    /// Takes the upgrade to have come later, and in the end after all blocks. False if no answer rests on that.
    pub fn move_upgrade(&mut self) -> bool {
        let (Some(lowest), moves) = (self.lowest_spared.take(), self.upgrade.1) else {
            return false;
        };
        self.upgrade = (lowest.max(self.first_guess), moves + 1);
        if moves == UPGRADE_GUESSES {
            self.next_guess = std::mem::replace(&mut self.upgrade.0, u64::MAX);
        }
        true
    }

    /// Takes note that the recipient of this transfer had an account before it.
    pub fn refute(&mut self, place: Place) {
        self.refuted.insert(place);
        self.answer(place, false, false);
    }

    fn answer(&mut self, Place { height, index, .. }: Place, is_new: bool, is_doubted: bool) {
        self.has_changed |= self.blocks.entry(height).or_default().set(index, is_new);
        self.doubted.entry(height).or_default().set(index, is_doubted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_count_as_an_earlier_builds_one_by_one_and_then_all_together() {
        let mut known = NewAccounts { spares_empty_until: 99, ..NewAccounts::with_fee(5) };
        for lowest_spared in [7, 14, 21, 28, 35, u64::MAX] {
            for height in 1..60 {
                let first = Place { height, index: 0, is_recipient: true };
                let effect = Effect { key: Key([1; 32]), first, nonce: 0, balance: 3, fees: 0 };
                known.learn(&[effect], 99, Some(Account { balance: 3, nonce: 0 }));
                let is_spared = height >= lowest_spared && Rules::is_for_empty_accounts(height);
                assert_eq!(known.in_block(height).get(0), !is_spared);
            }
            assert_eq!(known.move_upgrade(), lowest_spared < u64::MAX);
        }
    }
}
