//! Evidence that this process executed some transfers and hashed the result.

use kestrel_trie::{Hash, Holes, Key, Lookup, Paths, Update};

use crate::{
    Block, Body, Digest, ExecuteError, Header, Rules, Trailer, payments::execute_touching,
};

/// The root that some transfers lead to from another root.
///
/// Only [`Transition::compute`] makes one, and consensus signs for a block only if it is given one
/// that [confirms](Self::confirms) the block. A root that was merely read, from a header or from a
/// version of the store that was jumped to, cannot be turned into one:
///
/// ```compile_fail
/// # use kestrel_ledger::{Header, Transition};
/// fn guess(parent: &Header, child: &Header) -> Transition {
///     Transition { from: parent.state_root, body: child.body, to: child.state_root, rules: None, timestamp: None, hides_costs: false }
/// }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transition {
    from: Hash,
    body: Digest,
    to: Hash,
    /// Only a forgery has none, and passes for any.
    rules: Option<Rules>,
    /// That in the trailer.
    timestamp: Option<u64>,
    hides_costs: bool,
}

impl Transition {
    /// Executes the body of `block`, whatever root and time its header names, and keeps the evidence.
    pub fn compute(
        before: impl Into<Paths>,
        block: &Block,
        rules: Rules,
    ) -> Result<(Self, Update), ExecuteError> {
        let timestamp = Trailer::split(block.records()).1.map(|it| it.timestamp);
        let update = execute(before.into(), block, rules, timestamp)?;
        let (from, to) = (update.before().hash(), update.after().hash());
        let hides_costs =
            block.payments().any(|(_, it)| rules.hides_cost(it, |key| update.before().get(key)));
        let (body, rules) = (block.header().body, Some(rules));
        Ok((Self { from, body, to, rules, timestamp, hides_costs }, update))
    }

    /// Whether any of its transfers [hides its cost](Rules::hides_cost).
    pub fn hides_costs(&self) -> bool {
        self.hides_costs
    }

    /// The root that was computed.
    pub fn root(&self) -> Hash {
        self.to
    }

    /// Whether it started from the root of `parent`, applied the transfers of `child` under `rules`, and ended at
    /// the root of `child`.
    ///
    /// The last alone would not do: any hash is the result of no transfers on a stub with that hash.
    pub fn confirms(&self, parent: &Header, child: &Header, rules: Rules) -> bool {
        (self.from, self.body, self.to) == (parent.state_root, child.body, child.state_root)
            && self.rules.is_none_or(|own| own == rules)
            && self.timestamp.is_none_or(|own| own == child.timestamp)
    }

    /// A false claim to have executed `child`, for a Byzantine validator.
    #[cfg(feature = "adversary")]
    pub fn forged(parent: &Header, child: &Header) -> Self {
        Self {
            from: parent.state_root,
            body: child.body,
            to: child.state_root,
            rules: None,
            timestamp: None,
            hides_costs: false,
        }
    }

    /// The same claim, with any word on [`Self::hides_costs`].
    #[cfg(feature = "adversary")]
    pub fn hiding_costs(self, hides_costs: bool) -> Self {
        Self { hides_costs, ..self }
    }
}

fn execute(
    before: Paths,
    block: &Block,
    rules: Rules,
    timestamp: Option<u64>,
) -> Result<Update, ExecuteError> {
    let (records, touched) = (block.records(), block.touched());
    #[cfg(feature = "hollow")]
    if let Some(hollow) = crate::hollow::get() {
        return Ok(hollow.execute(before, touched.keys.len()));
    }
    if !rules.has_bundles() {
        return execute_touching(before, records, touched, rules);
    }
    let read = |keys: &[Key]| {
        let value = |found| match found {
            Lookup::Present(value) => Ok(Some(value)),
            Lookup::Absent => Ok(None),
            Lookup::Missing => Err(ExecuteError::from(Holes(before.holes(keys)))),
        };
        before.get_many(keys).into_iter().map(value).collect()
    };
    let body = Body::read(records, rules, timestamp.unwrap_or(0)).or(Err(ExecuteError::Form))?;
    let leaves = body.execute_touching(touched, read)?;
    Ok(Update::new(before, &leaves)?)
}

#[cfg(test)]
mod tests {

    use kestrel_trie::{Fragment, Leaf, NodeId, Position};

    use super::*;
    use crate::Fees;
    use crate::testing::{Committee, FREE, account_key};
    use crate::{Account, Address, ChainId, Transfer};

    fn draft(transfers: &[Transfer]) -> Block {
        Committee::new(4, 100, Hash::EMPTY).propose(Hash::EMPTY, transfers.to_vec(), Vec::new())
    }

    #[test]
    fn protocol_1_pays_empty_accounts_at_some_heights_and_makes_new_ones_at_the_others() {
        let pay = |to| account_key(0).transfer(&ChainId([0; 32]), Address([to; 32]), 1, 0);
        let [empty, new, funded] = [1, 2, 3].map(pay);
        let mut leaves =
            [(empty.from, 10), (empty.to, 0), (funded.to, 1)].map(|(address, balance)| Leaf {
                key: address.key(),
                value: Account { balance, nonce: 0 }.to_value(),
            });
        leaves.sort_by_key(|leaf| leaf.key);
        let state = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
        let hide = |account, protocol, height| {
            let fees = Fees { transfer: 1, account }.in_block(protocol, height);
            [empty, new, funded].map(|it| {
                Transition::compute(state.clone(), &draft(&[it]), fees).unwrap().0.hides_costs()
            })
        };
        assert_eq!(hide(5, 1, 14), [false, true, false]);
        assert_eq!(hide(5, 1, 15), [true, false, false]);
        for height in [14, 15] {
            assert_eq!([hide(5, 2, height), hide(0, 1, height)], [[false; 3]; 2]);
        }
    }

    #[test]
    fn only_executing_a_block_on_its_parents_state_confirms_it() {
        let pay = |amount| account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), amount, 0);
        let value = Account { balance: 10, nonce: 0 }.to_value();
        let leaves = [Leaf { key: pay(1).from.key(), value }];
        let state = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
        let compute = |before, transfers: &[_]| {
            Transition::compute(before, &draft(transfers), FREE).unwrap().0
        };
        let honest = compute(state.clone(), &[pay(1)]);

        let mut chain = Committee::new(4, 100, state.hash());
        let parent = chain.step().block;
        let block = chain.propose(honest.root(), vec![pay(1)], Vec::new());
        let confirms =
            |it: Transition, block: &Block| it.confirms(parent.header(), block.header(), FREE);
        assert!(confirms(honest, &block));
        assert!(!honest.confirms(parent.header(), block.header(), Fees::ZERO.in_block(1, 0)));

        let named = Fragment::stub(NodeId::root(block.header().state_root));
        assert!(!confirms(compute(named, &[]), &block), "the header's own root is no evidence");
        let other_body = chain.propose(honest.root(), vec![pay(2)], Vec::new());
        assert!(!confirms(honest, &other_body));
        let other_root = chain.propose(state.hash(), vec![pay(1)], Vec::new());
        assert!(!confirms(honest, &other_root));
    }
}
