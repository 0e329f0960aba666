//! One pass backwards through the blocks, for as many holes as fit in memory. All of it blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_ledger::{Account, Fees, Transfer};
use kestrel_store::{Error, Store, Version};
use kestrel_trie::{Fragment, Key, Lookup, NodeId, Position};

use super::ages::Ages;
use super::effects::{Effect, Effects, Stored};
use super::overlay::{Changes, Overlay};
use crate::state::params::{MEND_GUESSES, MEND_HASHED_LEAVES, MEND_LEAVES};

/// What one pass takes on.
#[derive(Clone, Copy)]
pub struct Scope {
    pub holes: usize,
    /// How many changed accounts it remembers, and as many hashes.
    pub entries: usize,
    /// Whether it tries holes of over [`MEND_LEAVES`] accounts.
    pub takes_large: bool,
    /// How many changes of accounts it may try for holes of several ages. With none it leaves those.
    pub search: usize,
    /// How long it may go on reading for holes whose blocks were too many for that search.
    pub narrow: Duration,
}

struct Hole {
    id: NodeId,
    /// The effects have changed since the last try.
    is_due: bool,
    has_stale: bool,
    /// How many more leaves it may hash to guess fees. Each hole has its own, so that none starves another.
    allowance: usize,
    ages: Ages,
}

/// It is given the blocks from the head down.
pub struct Attempt {
    store: Store,
    head: Version,
    overlay: Overlay<Effects>,
    most_effects: usize,
    /// It follows every account, in order to tell which transfers paid for a new one.
    follows_all: bool,
    /// Those that are left, in order.
    holes: Vec<Hole>,
    /// That of the block which it needs next.
    pub height: u64,
    /// How many holes it has filled.
    pub filled: usize,
    /// Where the holes begin that are left for another pass.
    pub next: Option<Position>,
    has_given_up: bool,
}

impl Attempt {
    /// For the holes `from` there on. `None` if the store has no head, or is opening.
    pub fn begin(
        store: Store,
        fees: Fees,
        from: Position,
        scope: Scope,
    ) -> Result<Option<Self>, Error> {
        let Some(missing) = store.missing(from, Position::MAX_DEPTH, scope.holes)? else {
            return Ok(None);
        };
        let (head, listed) = (missing.head, missing.subtrees);
        let height = head.height();
        let last = listed.last().filter(|_| listed.len() >= scope.holes);
        let next = last.and_then(|last| last.position.next());
        let (overlay, mut holes) =
            (Overlay::new(head.clone(), Effects::new(fees), scope.entries), Vec::new());
        for &id in &listed {
            let stale = overlay.stale(id.position, MEND_LEAVES)?;
            let allowance = if stale.is_some() { MEND_HASHED_LEAVES / listed.len() } else { 0 };
            if stale.is_some() || scope.takes_large {
                let has_stale = stale.is_none_or(|stale| !stale.is_empty());
                holes.push(Hole {
                    id,
                    is_due: false,
                    has_stale,
                    allowance,
                    ages: Ages::new(allowance),
                });
            }
        }
        Ok(Some(Self {
            store,
            head,
            overlay,
            most_effects: scope.entries,
            follows_all: fees.account > 0,
            has_given_up: holes.len() < listed.len(),
            holes,
            height,
            filled: 0,
            next,
        }))
    }

    pub fn is_over(&self) -> bool {
        self.holes.is_empty() || self.height == 0
    }

    /// Whether it has tried each of its holes down to the height `lowest`, and there is no stale
    /// account below those that are left.
    pub fn is_thorough(&self, lowest: u64) -> bool {
        !self.has_given_up
            && (self.holes.is_empty() || self.height <= lowest)
            && self.holes.iter().all(|hole| !hole.has_stale && hole.allowance > 0)
    }

    /// Takes in one more block, and stores the holes whose stale accounts are from just before it.
    pub fn step(&mut self, transfers: &[Transfer]) -> Result<(), Error> {
        self.prepend(transfers)?;
        while self.overlay.effects.len() > self.most_effects {
            self.make_room();
        }
        let (mut found, mut at) = (Vec::new(), 0);
        while let Some(&Hole { id, is_due, .. }) = self.holes.get(at) {
            if !is_due {
                at += 1;
                continue;
            }
            if self.overlay.hash(id.position)? == id.hash {
                self.overlay.reveal(id.position, &mut found, &|it| self.store.import(it))?;
            } else if let Some(subtree) = self.guess(at)? {
                found.push(subtree);
            } else {
                self.holes[at].is_due = false;
                continue;
            }
            self.holes.remove(at);
            self.filled += 1;
        }
        self.height -= 1;
        if found.is_empty() { Ok(()) } else { self.store.import(&found) }
    }

    fn prepend(&mut self, transfers: &[Transfer]) -> Result<(), Error> {
        let (recipients, mut changed) = (self.recipients(transfers)?, Vec::new());
        let is_followed = |key: &Key| self.follows_all || hole_of(&self.holes, key).is_some();
        for transfer in transfers.iter().rev() {
            let recipient = recipients.get(&transfer.to.key()).copied();
            self.overlay.effects.prepend(transfer, recipient, is_followed, &mut changed);
        }
        for key in changed {
            if let Some(at) = hole_of(&self.holes, &key) {
                self.holes[at].is_due = true;
                self.overlay.touch(&key, self.holes[at].id.position);
            }
        }
        Ok(())
    }

    /// What the store has of each, unless that is of no use.
    fn recipients(&self, transfers: &[Transfer]) -> Result<BTreeMap<Key, Stored>, Error> {
        if !self.follows_all || transfers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let keys = Vec::from_iter(transfers.iter().map(|transfer| transfer.to.key()));
        let proof = self.head.prove(&keys)?;
        let stored = |key: Key| {
            let stored = match proof.get(&key) {
                Lookup::Present(value) => {
                    Account::from_value(&value).map_or(Stored::Stale, Stored::Held)
                }
                _ => match self.overlay.stale(Position::of(&key, Position::MAX_DEPTH), 0)? {
                    Some(_) => Stored::Nothing,
                    None => Stored::Stale,
                },
            };
            Ok((key, stored))
        };
        keys.into_iter().map(stored).collect()
    }

    fn guess(&mut self, at: usize) -> Result<Option<Fragment>, Error> {
        let Hole { id, allowance, ages, .. } = &mut self.holes[at];
        guess(*id, allowance, ages, &self.overlay)
    }

    fn make_room(&mut self) {
        if std::mem::take(&mut self.follows_all) { self.forget() } else { self.leave_half() }
    }

    /// Leaves the later holes to another pass. One that does not fit even alone is given up.
    fn leave_half(&mut self) {
        match &self.holes.split_off(self.holes.len() / 2)[..] {
            [_] if self.holes.is_empty() => self.has_given_up = true,
            [first, ..] => self.next = Some(first.id.position),
            [] => {}
        }
        self.forget();
    }

    /// Frees what is known of accounts that are no longer followed.
    fn forget(&mut self) {
        let in_hole = |key: &Key| hole_of(&self.holes, key).is_some();
        self.overlay.retain_hashes(in_hole);
        self.overlay.effects.retain(|key| self.follows_all || in_hole(key));
    }
}

/// Tries other ages for the accounts of a small hole, and then the other ways in which its senders
/// may have made accounts. The digits of each such guess say how many each has.
pub fn guess(
    id: NodeId,
    allowance: &mut usize,
    ages: &mut Ages,
    overlay: &Overlay<Effects>,
) -> Result<Option<Fragment>, Error> {
    let guesses_fees = overlay.effects.fees.account > 0 && *allowance > 0;
    if ages.is_spent() && !guesses_fees {
        return Ok(None);
    }
    let Some(stale) = overlay.stale(id.position, MEND_LEAVES)? else { return Ok(None) };
    let found = ages.guess(id, &stale, &overlay.effects);
    if found.is_some() || !guesses_fees {
        return Ok(found);
    }
    let counts = Vec::from_iter(overlay.effects.below(id.position).map(|(_, it)| it.sent + 1));
    let guesses = counts.iter().copied().fold(1, u64::saturating_mul).min(MEND_GUESSES);
    let may_try = |_: &u64| {
        *allowance = allowance.saturating_sub(stale.len() + counts.len());
        *allowance > 0
    };
    Ok((0..guesses).take_while(may_try).find_map(|mut guess| {
        let digit = |effect: &Effect| {
            let made = guess % (effect.sent + 1);
            guess /= effect.sent + 1;
            made
        };
        let changed = overlay.effects.leaves_if(id.position, &stale, digit)?;
        overlay.effects.subtree(id.position, &stale, &changed).filter(|subtree| subtree.id() == id)
    }))
}

fn hole_of(holes: &[Hole], key: &Key) -> Option<usize> {
    let after = holes.partition_point(|hole| hole.id.position.first_key() <= *key);
    after.checked_sub(1).filter(|at| holes[*at].id.position.covers(key))
}
