//! Adding the effects of transfers to old accounts. No I/O.

use kestrel_ledger::{Account, Fees, Transfer, fees_key};
use kestrel_trie::{Key, Leaf, Value};

use crate::cover::Patch;

/// Where a transfer stands in the chain, and which of its two accounts is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub height: u64,
    pub index: u32,
    /// Only in a block that does not say whether the transfer made that account.
    pub is_recipient: bool,
}

/// What some transfers do to one account. No piece that it is added to has a height among theirs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Effect {
    pub key: Key,
    /// The earliest of them.
    pub first: Place,
    pub nonce: u64,
    pub balance: i128,
    /// How many account fees that has in it.
    pub fees: u64,
}

impl AsRef<Key> for Effect {
    fn as_ref(&self) -> &Key {
        &self.key
    }
}

impl Effect {
    /// In place of an index, for one that [sets](Self::setting) a value.
    const SETS: u32 = u32::MAX;

    /// One of a block with a trailer, which leaves no fee to work out.
    pub fn certain(effect: kestrel_ledger::Effect, height: u64) -> Self {
        let kestrel_ledger::Effect { key, nonce, balance } = effect;
        Self {
            key,
            first: Place { height, index: 0, is_recipient: false },
            nonce,
            balance,
            fees: 0,
        }
    }

    /// Makes a block's leaf, which nothing else touches. Its 32 bytes lie in the three numbers, since a field
    /// for them would make all the millions of other effects half as large again.
    pub fn setting(Leaf { key, value }: Leaf, height: u64) -> Self {
        let word = |at: usize| u64::from_be_bytes(value.as_bytes().as_chunks().0[at]);
        let first = Place { height, index: Self::SETS, is_recipient: false };
        let balance = i128::from(word(0)) << 64 | i128::from(word(1));
        Self { key, first, balance, nonce: word(2), fees: word(3) }
    }

    /// The value that it leaves in the place of an `old` account.
    fn after(&self, old: Account) -> Value {
        if self.first.index == Self::SETS {
            let parts = [
                &self.balance.to_be_bytes()[..],
                &self.nonce.to_be_bytes(),
                &self.fees.to_be_bytes(),
            ];
            return Value::new(&parts.concat()).expect("a hash fits a value");
        }
        // The sum of fees stops at the top. An account leaves the range only by a wrong guess at a fee.
        let sum = i128::from(old.balance) + self.balance;
        let is_full = sum > u64::MAX.into() && self.key == fees_key();
        let balance = if is_full { u64::MAX } else { sum as u64 };
        Account { balance, nonce: old.nonce + self.nonce }.to_value()
    }

    /// On the sender, who pays the account fee or not, and on the recipient.
    pub fn of(
        transfer: &Transfer,
        fees: Fees,
        has_fee: bool,
        height: u64,
        index: u32,
    ) -> [Self; 2] {
        let [sender, recipient] = transfer.effects(fees, has_fee);
        [(sender, false), (recipient, true)].map(|(effect, is_recipient)| Self {
            key: effect.key,
            first: Place { height, index, is_recipient },
            nonce: effect.nonce,
            balance: effect.balance,
            fees: (has_fee && !is_recipient).into(),
        })
    }
}

/// Sorts `effects` by key and then by time.
pub(crate) fn sort(effects: &mut [Effect]) {
    effects.sort_unstable_by(|a, b| a.key.cmp(&b.key).then_with(|| a.first.cmp(&b.first)));
}

/// Leaves one effect for each key of sorted `effects`.
pub(crate) fn net(effects: &mut Vec<Effect>) {
    effects.dedup_by(|later, sum| {
        if later.key == sum.key {
            sum.nonce += later.nonce;
            sum.balance += later.balance;
            sum.fees += later.fees;
        }
        later.key == sum.key
    });
}

/// The account in a verified leaf. A value that is none gives a wrong hash later.
pub(crate) fn account(leaf: &Leaf) -> Account {
    Account::from_value(&leaf.value).unwrap_or_default()
}

/// The leaves of `patches`, each with those of the sorted `effects` that came after it.
pub(crate) fn rolled(patches: &[Patch<'_>], effects: &[Effect]) -> Vec<Leaf> {
    let mut leaves = Vec::new();
    for patch in patches {
        let (mut rest, effects) = (patch.leaves, patch.position.select(effects));
        for effect in effects.iter().filter(|effect| effect.first.height > patch.height) {
            let passed = rest.iter().take_while(|leaf| leaf.key <= effect.key).count();
            leaves.extend_from_slice(&rest[..passed]);
            rest = &rest[passed..];
            let old = leaves.pop_if(|leaf| leaf.key == effect.key);
            let old = old.as_ref().map(account).unwrap_or_default();
            leaves.push(Leaf { key: effect.key, value: effect.after(old) });
        }
        leaves.extend_from_slice(rest);
    }
    leaves
}

#[cfg(test)]
mod tests {
    use kestrel_trie::Position;

    use super::*;

    #[test]
    fn a_piece_gets_only_the_effects_of_the_blocks_above_its_height() {
        let key = Key([1; 32]);
        let leaf = |balance| Leaf { key, value: Account { balance, nonce: 0 }.to_value() };
        let effects = [(4, 1), (5, 10), (6, 100)].map(|(height, balance)| {
            let first = Place { height, index: 0, is_recipient: true };
            Effect { key, first, nonce: 0, balance, fees: 0 }
        });
        let patch = Patch { position: Position::ROOT, height: 5, leaves: &[leaf(11)] };
        assert_eq!(rolled(&[patch], &effects), [leaf(111)]);
    }
}
