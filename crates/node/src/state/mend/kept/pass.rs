//! One pass backwards through the blocks, for as many holes as fit in memory. All of it blocks.
//!
//! It first reads the blocks between the kept state and the head, down to the *turn*, which is the lower of their
//! heights. It goes on below that only for the stale accounts of the kept state.

use std::collections::BTreeMap;

use kestrel_ledger::{Account, Transfer};
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Key, Lookup, Position};

use super::count::{Count, TURN};
use super::{Hashes, Notes, Part, Source, short};
use crate::state::mend::ages::Ages;
use crate::state::mend::attempt::guess;
use crate::state::mend::effects::{Effects, Stored};
use crate::state::mend::overlay::Overlay;
use crate::state::params::{MEND_HASHED_LEAVES, MEND_LEAVES};

/// Whom the senders of the targets have paid, each with the first of those senders by key.
type Payees = BTreeMap<Key, Key>;

/// What a pass takes over from the one before, if it is to try the first parts again.
pub struct Repeat {
    parts: usize,
    payees: Option<Payees>,
    count: Option<Count>,
}

struct Target {
    part: Part,
    /// The effects have changed since the last try.
    is_due: bool,
    /// Some of it lies below a hole of the kept state.
    is_stale: bool,
    /// How many more leaves it may hash to guess fees.
    allowance: usize,
    ages: Ages,
    /// Only a part of a hole has any.
    hashes: Hashes,
}

pub struct Pass {
    store: Store,
    source: Source,
    notes: Notes,
    /// It tells which payees are new. A pass that takes long goes on without it.
    head: Option<Version>,
    /// What each account of the kept state lacks.
    overlay: Overlay<Effects>,
    /// Below the turn, the effects of all blocks from the head down to here.
    older: Option<Effects>,
    /// With a fee for accounts it follows every account, until memory is short. Then it follows the payees.
    follows_all: bool,
    payees: Payees,
    /// A pass before this one has listed those.
    is_repeated: bool,
    /// It has judged a payee whose later transfers it may have missed.
    has_doubts: bool,
    /// Only if it has a single part, whose payees do not fit in memory.
    count: Option<Count>,
    /// It has run out of memory, and the first part that is left is to be tried with this.
    retry: Option<Count>,
    /// In order, and so are the parts that are left for another pass.
    targets: Vec<Target>,
    left: Vec<Part>,
    /// That of the block which it needs next.
    height: u64,
    turn: u64,
    /// How many holes it has filled.
    pub filled: usize,
}

impl Pass {
    pub fn begin(
        store: Store,
        source: Source,
        mut parts: Vec<Part>,
        repeat: Option<Repeat>,
        notes: Notes,
    ) -> Result<Self, Error> {
        let (kept, head, has_fees) = (&source.kept, store.head(), source.fees.account > 0);
        let overlay = Overlay::new(kept.clone(), Effects::new(source.fees), source.entries);
        let follows_all = has_fees && repeat.is_none();
        let Repeat { parts: taken, payees, count } =
            repeat.unwrap_or(Repeat { parts: parts.len(), payees: None, count: None });
        let left = parts.split_off(taken);
        let (share, mut targets) = (MEND_HASHED_LEAVES / parts.len().max(1), Vec::new());
        for part in parts {
            // A small hole may have only new accounts, so the rest of its cell counts too.
            let around = cell_or_more(kept, part.position);
            let stale = overlay.stale(around, MEND_LEAVES)?;
            if part.is_whole() && stale.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            let allowance = if part.is_whole() && stale.is_some() { share } else { 0 };
            let is_stale = source.height().is_none() || has_holes(kept, around)?;
            let ages = Ages::new(if is_stale { allowance } else { 0 });
            targets.push(Target { part, is_due: true, is_stale, allowance, ages, hashes: vec![] });
        }
        let top = head.as_ref().map_or(0, Version::height);
        let heights = (source.height().unwrap_or(top), top);
        let mut pass = Self {
            store,
            source,
            notes,
            head: head.filter(|_| has_fees),
            overlay,
            older: None,
            follows_all,
            is_repeated: payees.is_some(),
            payees: payees.unwrap_or_default(),
            has_doubts: false,
            count: count.filter(|_| !targets.is_empty()),
            retry: None,
            targets,
            left,
            height: heights.0.max(heights.1),
            turn: heights.0.min(heights.1),
            filled: 0,
        };
        pass.try_due().map(|()| pass)
    }

    /// The height of the block that it is to be given next, if any.
    pub fn wanted(&self) -> Option<u64> {
        let lowest = self.source.lowest(self.turn);
        let is_needed = !self.targets.is_empty() && !self.store.is_complete();
        (is_needed && self.height > lowest).then_some(self.height)
    }

    /// Whether it has yet to try anything, for want of blocks that every pass needs.
    pub fn lacks_a_block(&self) -> bool {
        self.store.is_complete() || (!self.targets.is_empty() && self.height > self.turn)
    }

    /// A version that is held keeps memory and files that the store would give up.
    pub fn release_head(&mut self) {
        self.head = None;
    }

    /// Returns the parts for the next pass, which may have to repeat this one.
    pub fn finish(mut self) -> (Vec<Part>, Option<Repeat>, Notes) {
        self.notes.has_stale_left |= self.targets.iter().any(|it| it.is_stale);
        let (payees, count) = match self.has_doubts && !self.is_repeated {
            true => (Some(self.payees), self.count.map(Count::again)),
            false => (None, self.count.and_then(Count::next)),
        };
        if !self.targets.is_empty() && (payees.is_some() || count.is_some()) {
            let parts = self.targets.iter().map(|it| it.part).chain(self.left).collect();
            return (parts, Some(Repeat { parts: self.targets.len(), payees, count }), self.notes);
        }
        for Target { part: Part { position, hole }, hashes, .. } in self.targets {
            if !hashes.is_empty() {
                let parts =
                    self.notes.parts.entry(hole.position).or_insert((hole, BTreeMap::new()));
                parts.1.insert(position, hashes);
            }
        }
        let repeat = self.retry.map(|count| Repeat { parts: 1, payees: None, count: Some(count) });
        (self.left, repeat, self.notes)
    }

    /// Takes in the block that is wanted, and stores the holes that then have their hashes.
    pub fn step(&mut self, transfers: &[Transfer]) -> Result<(), Error> {
        if self.source.is_anchor_undone && self.source.anchor == Some(self.height) {
            let changed = self.overlay.effects.below(Position::ROOT).map(|(key, _)| *key);
            let mut stale = self.source.stale_keys(changed.collect())?;
            stale.sort_unstable();
            self.overlay.effects.leave_out(&stale);
        }
        self.prepend(transfers)?;
        self.height -= 1;
        while self.entries() > self.source.entries && !self.targets.is_empty() {
            self.make_room();
        }
        self.try_due()
    }

    fn entries(&self) -> usize {
        // A payee takes about a quarter of the room of an effect.
        let older = self.older.as_ref().map_or(0, Effects::len);
        let count = self.count.as_ref().map_or(0, Count::entries);
        self.overlay.effects.len().max(older) + self.payees.len() / 4 + count
    }

    /// Whether this pass finds out who has made that account.
    fn counts(&self, payee: &Key) -> bool {
        let is_in_range = |count: &Count| count.range().is_some_and(|it| it.covers(payee));
        self.source.fees.account > 0 && self.count.as_ref().is_none_or(is_in_range)
    }

    fn prepend(&mut self, transfers: &[Transfer]) -> Result<(), Error> {
        for transfer in transfers.iter().filter(|_| self.source.fees.account > 0) {
            let (from, to) = (transfer.from.key(), transfer.to.key());
            if target_of(&self.targets, &from).is_some() && self.counts(&to) {
                let payer = self.payees.entry(to).or_insert(from);
                *payer = from.min(*payer);
            }
        }
        let (recipients, mut changed) = (self.recipients(transfers)?, Vec::new());
        let is_followed = |key: &Key| self.follows_all || follows(&self.targets, &self.payees, key);
        let effects = self.older.as_mut().unwrap_or(&mut self.overlay.effects);
        for transfer in transfers.iter().rev() {
            let recipient = recipients.get(&transfer.to.key()).copied();
            effects.prepend(transfer, recipient, is_followed, &mut changed);
        }
        if let Some(older) = &self.older {
            let mut refunded = Vec::new();
            for key in transfers.iter().flat_map(|it| [it.from.key(), it.to.key()]) {
                self.overlay.effects.count_as_old(key, &mut refunded);
            }
            for key in recipients.keys().filter(|key| older.is_new(key)) {
                if target_of(&self.targets, key).is_some() {
                    self.notes.add_new(key, true, self.source.entries);
                }
            }
            changed.extend(&refunded);
            changed.retain(|key| target_of(&self.targets, key).is_some());
            changed = self.source.stale_keys(changed)?;
            changed.iter().for_each(|key| self.overlay.effects.copy(key, older));
            changed.extend(refunded);
            self.settle_count(self.height - 1, &mut changed);
        }
        for key in changed {
            if let Some(at) = target_of(&self.targets, &key) {
                self.targets[at].is_due = true;
                self.overlay.touch(&key, self.targets[at].part.position);
            }
        }
        Ok(())
    }

    /// Notes how many accounts the `changed` ones have made at this `height`, or else charges the senders for
    /// those that the passes before have noted, and adds them to the list.
    fn settle_count(&mut self, height: u64, changed: &mut Vec<Key>) {
        let Some(count) = &mut self.count else { return };
        if count.range().is_some() {
            for key in changed.iter().filter(|key| target_of(&self.targets, key).is_some()) {
                count.note(height, *key, self.overlay.effects.made(key));
            }
            return;
        }
        for (sender, more) in count.steps_at(height) {
            for effects in self.older.iter_mut().chain([&mut self.overlay.effects]) {
                effects.add_made(sender, more);
            }
            changed.push(sender);
        }
    }

    /// What tells of each recipient whether it is new, unless that is of no use.
    fn recipients(&mut self, transfers: &[Transfer]) -> Result<BTreeMap<Key, Stored>, Error> {
        let transfers = transfers.iter().filter(|_| self.source.fees.account > 0);
        let mut keys = Vec::from_iter(transfers.map(|transfer| transfer.to.key()));
        keys.retain(|key| self.follows_all || follows(&self.targets, &self.payees, key));
        keys.retain(|key| self.counts(key));
        let head = self.head.clone().or_else(|| self.store.head());
        let Some(head) = head.filter(|_| !keys.is_empty()) else { return Ok(BTreeMap::new()) };
        let in_range =
            Vec::from_iter(keys.iter().copied().filter(|it| self.source.range.covers(it)));
        let proofs = (head.prove(&keys)?, self.source.kept.prove(&in_range)?);
        let stored = |key| self.recipient(&key, &proofs.0, &proofs.1).map(|it| (key, it));
        let stored: BTreeMap<_, _> = keys.into_iter().map(stored).collect::<Result<_, _>>()?;
        self.has_doubts |= stored.values().any(|it| matches!(it, Stored::HeldButForFees(_)));
        Ok(stored)
    }

    fn recipient(&self, key: &Key, head: &Fragment, kept: &Fragment) -> Result<Stored, Error> {
        let held = |account: Option<Account>| match self.follows_all {
            true => account.map_or(Stored::Stale, Stored::Held),
            false => account.map_or(Stored::Stale, Stored::HeldButForFees),
        };
        let account = |value| Account::from_value(&value).ok();
        let (is_in_range, is_below) = (self.source.range.covers(key), self.older.is_some());
        let (head, kept) = (
            head.get(key),
            if is_in_range && self.source.height().is_some() {
                kept.get(key)
            } else {
                Lookup::Missing
            },
        );
        let noted = || match self.notes.new.get(&short(key)) {
            Some(&is_older) if is_below || !is_older => Stored::Nothing,
            _ => Stored::Stale,
        };
        let deepest = Position::of(key, Position::MAX_DEPTH);
        let has_no_leaf = || self.overlay.stale(deepest, 0).map(|none| none.is_some());
        if self.height > self.turn && self.source.height() > Some(self.turn) {
            // These blocks come after the head.
            return Ok(match (head, kept) {
                (Lookup::Absent, _) => Stored::Nothing,
                (Lookup::Present(_), _) if self.head.is_some() => Stored::Stale,
                (_, Lookup::Present(value)) => held(account(value)),
                (Lookup::Missing, _) if is_in_range && has_no_leaf()? => Stored::Nothing,
                _ if is_in_range && self.has_reached_anchor() => {
                    let leaf = self.overlay.stale(deepest, 1)?.and_then(|mut it| it.pop());
                    held(leaf.and_then(|leaf| account(leaf.value)))
                }
                _ => noted(),
            });
        }
        Ok(match (head, kept) {
            // A kept state that has lost a run takes its accounts for absent, so the head comes first if it is exact.
            (Lookup::Present(now), _) if self.follows_all && self.head.is_some() => {
                held(account(now))
            }
            (Lookup::Present(now), Lookup::Absent) if self.head.is_some() => held(account(now)),
            (_, Lookup::Absent) => Stored::Nothing,
            (_, Lookup::Present(old)) if is_below => {
                held(account(old).and_then(|old| self.overlay.effects.on(key, old)))
            }
            (_, Lookup::Present(_)) => Stored::Stale,
            _ if is_in_range && !has_no_leaf()? => Stored::Stale,
            (Lookup::Present(now), _) => held(account(now)),
            _ if is_in_range => Stored::Nothing,
            _ => noted(),
        })
    }

    /// Whether the stale accounts have had the block that is wanted, so that it is to be taken back from them too.
    fn has_reached_anchor(&self) -> bool {
        self.source.is_anchor_undone && self.source.anchor >= Some(self.height)
    }

    fn try_due(&mut self) -> Result<(), Error> {
        if self.height > self.turn {
            return Ok(());
        }
        if self.height == self.turn {
            self.take_turn()?;
        }
        let (mut found, mut unfilled) = (Vec::new(), Vec::new());
        let only_counts = self.count.as_ref().and_then(Count::range).is_some();
        for mut target in std::mem::take(&mut self.targets) {
            let Target { part: Part { position, hole }, allowance, ages, is_due, .. } = &mut target;
            if !std::mem::take(is_due) || only_counts {
                unfilled.push(target);
                continue;
            }
            let hash = self.overlay.hash(*position)?;
            if *position != hole.position {
                target.hashes.push((self.height, hash));
                unfilled.push(target);
            } else if hash == hole.hash {
                self.overlay.reveal(*position, &mut found, &|it| self.store.import(it))?;
                self.filled += 1;
            } else if let Some(subtree) = guess(*hole, allowance, ages, &self.overlay)? {
                found.push(subtree);
                self.filled += 1;
            } else {
                unfilled.push(target);
            }
        }
        self.targets = unfilled;
        if self.height == self.turn && !self.targets.iter().any(|it| it.is_stale) {
            // No older block is wanted.
            (self.source.ages, self.source.anchor) = (0, None);
        }
        if found.is_empty() { Ok(()) } else { self.store.import(&found) }
    }

    fn take_turn(&mut self) -> Result<(), Error> {
        let (effects, is_newer) =
            (&mut self.overlay.effects, self.source.height() > Some(self.turn));
        for (key, _) in self.targets.iter().flat_map(|it| effects.below(it.part.position)) {
            if effects.is_new(key) {
                self.notes.add_new(key, false, self.source.entries);
            }
        }
        if is_newer {
            let changed = self.targets.iter().flat_map(|it| effects.below(it.part.position));
            let keys = Vec::from_iter(changed.map(|(key, _)| *key));
            let is_undone = self.source.is_anchor_undone && self.source.anchor > Some(self.turn);
            effects.undo(&if is_undone { Vec::new() } else { self.source.stale_keys(keys)? });
        }
        if self.targets.iter().any(|it| it.is_stale) {
            self.older = Some(if is_newer { Effects::new(effects.fees) } else { effects.clone() });
        }
        if self.count.is_some() {
            let own =
                self.targets.iter().flat_map(|it| self.overlay.effects.below(it.part.position));
            let mut keys = Vec::from_iter(own.map(|(key, _)| *key));
            self.settle_count(TURN, &mut keys);
        }
        Ok(())
    }

    /// Leaves the later targets to another pass. A single one is divided.
    fn make_room(&mut self) {
        if !std::mem::take(&mut self.follows_all) {
            let later = self.targets.split_off(self.targets.len() / 2);
            let mut left = Vec::from_iter(later.into_iter().map(|it| it.part));
            if let ([], &[part]) = (&self.targets[..], &left[..]) {
                left = self.divide(part);
            }
            self.left.splice(0..0, left);
        }
        self.payees.retain(|_, payer| target_of(&self.targets, payer).is_some());
        self.overlay.retain_hashes(|key| target_of(&self.targets, key).is_some());
        for effects in self.older.iter_mut().chain([&mut self.overlay.effects]) {
            effects.retain(|key| follows(&self.targets, &self.payees, key));
        }
    }

    /// What is to be tried for a `part` that does not fit even alone: the same with fewer payees at a time, or its
    /// halves if its own accounts take most of the room. It is given up only if there is no room for two accounts.
    fn divide(&mut self, part @ Part { position, hole }: Part) -> Vec<Part> {
        let count = self.count.take();
        let effects = self.older.iter().chain([&self.overlay.effects]);
        let own = effects.map(|it| it.below(position).count()).max().unwrap_or(0);
        let room = own + count.as_ref().map_or(0, Count::entries);
        if self.payees.len() > 1 && (own <= 1 || 2 * room <= self.source.entries) {
            self.retry = Some(count.map_or_else(|| Count::new(part.is_whole()), Count::narrower));
            return vec![part];
        }
        let halves = (own > 1).then(|| position.children()).into_iter().flat_map(<[_; 2]>::from);
        halves.map(|position| Part { position, hole }).collect()
    }
}

impl Part {
    fn is_whole(&self) -> bool {
        self.position == self.hole.position
    }
}

fn follows(targets: &[Target], payees: &Payees, key: &Key) -> bool {
    target_of(targets, key).is_some() || payees.contains_key(key)
}

fn target_of(targets: &[Target], key: &Key) -> Option<usize> {
    let after = targets.partition_point(|it| it.part.position.first_key() <= *key);
    after.checked_sub(1).filter(|at| targets[*at].part.position.covers(key))
}

/// The cell of the `kept` state in which this `position` lies, or the position if it is larger.
fn cell_or_more(kept: &Version, position: Position) -> Position {
    let cell = kept.region(position).map(|it| it.cell_of(&position.first_key()));
    cell.filter(|cell| cell.contains(&position)).unwrap_or(position)
}

/// Whether the `kept` state has a hole above this `position` or within it.
fn has_holes(kept: &Version, position: Position) -> Result<bool, Error> {
    let parts = kept.region(position).map(|it| it.parts(0)).unwrap_or_default();
    Ok(!matches!(parts[..], [(_, Some(_))]) || !kept.holes(&[position.first_key()])?.is_empty())
}
