//! Which rules are in force at a height, and what they say of a block's body.

use kestrel_ledger::{
    Action, Address, Block, BodyError, Fees, Transfer, Trust, Unit,
    testing::{Committee, account_key},
};

use crate::{ROOT, add, committee, enact, finish_epoch, switch};

/// Enacts one of `actions` in each epoch. Returns the chain, and a trust that has followed it.
fn history(actions: &[Action]) -> (Committee, Trust) {
    let mut chain = committee();
    let mut trust = Trust::new(chain.genesis());
    for action in actions {
        enact(&mut chain, action.clone());
        trust.advance(&finish_epoch(&mut chain).handover().unwrap()).unwrap();
    }
    (chain, trust)
}

/// In epochs 0 to 5, with 0 for unknown.
fn protocols(trust: &Trust) -> [u32; 6] {
    std::array::from_fn(|epoch| trust.rules(8 * epoch as u64 + 1).map_or(0, |it| it.protocol()))
}

#[test]
fn a_checkpoint_tells_an_old_blocks_protocol_truly_or_not_at_all() {
    let cases = [
        ([add(4), add(5), add(6), add(7)], [1; 6], [1; 6]),
        ([switch(2, 2), add(4), add(5), add(6)], [1, 1, 2, 2, 2, 2], [1, 1, 2, 2, 2, 2]),
        ([switch(2, 9), switch(1, 9), add(4), add(5)], [1; 6], [1; 6]),
        // A second switch that has come, that is to come, and that was called off.
        ([switch(2, 1), switch(3, 3), add(4), add(5)], [1, 2, 2, 3, 3, 3], [0, 0, 0, 3, 3, 3]),
        ([switch(2, 1), switch(3, 5), add(4), add(5)], [1, 2, 2, 2, 2, 3], [0, 0, 0, 0, 2, 3]),
        (
            [switch(2, 1), switch(3, 9), switch(2, 9), add(4)],
            [1, 2, 2, 2, 2, 2],
            [0, 0, 0, 0, 2, 2],
        ),
    ];
    for (actions, truth, told) in cases {
        let (chain, whole) = history(&actions);
        let pinned = Trust::pinned(chain.genesis(), &whole.checkpoint()).unwrap();
        assert_eq!([protocols(&whole), protocols(&pinned)], [truth, told], "{actions:?}");
    }
}

#[test]
fn a_block_has_no_rules_until_the_set_that_it_names_is_known() {
    let (mut chain, trust) = history(&[switch(2, 1)]);
    let block = chain.step().block;
    assert_eq!(Trust::new(chain.genesis()).rules_of(block.header()), None);
    assert_eq!(trust.rules_of(block.header()).map(|it| it.protocol()), Some(2));
}

#[test]
fn a_block_is_held_to_its_height_its_limit_and_the_senders_of_its_protocol() {
    let (chain, trust) = history(&[switch(2, 1), Action::BlockLimit(500.try_into().unwrap())]);
    let paid = account_key(0).transfer(chain.genesis().chain_id(), Address([7; 32]), 1, 0);
    let theft = Transfer { from: Address([0; 32]), ..paid };
    let block = |height, records| {
        let mut header = chain.propose(ROOT, Vec::new(), Vec::new()).header().clone();
        header.height = height;
        Block::seal(header, records)
    };
    let check = |height, records| trust.rules(height).unwrap().check(&block(height, records));
    assert_eq!(check(7, vec![paid, theft]), Ok(()), "old blocks must stay valid");
    assert_eq!(check(8, vec![paid, theft]), Err(BodyError::Sender));
    assert_eq!([check(15, vec![paid; 501]), check(16, vec![paid; 500])], [Ok(()); 2]);
    assert_eq!(check(16, vec![paid; 501]), Err(BodyError::Size));
    assert_eq!(trust.rules(7).unwrap().check(&block(8, Vec::new())), Err(BodyError::Height));
}

#[test]
fn units_cover_the_records_and_effects_add_up_to_what_applying_does() {
    let chain = committee();
    let pay =
        |nonce| account_key(0).transfer(chain.genesis().chain_id(), Address([7; 32]), 9, nonce);
    let block = chain.propose(ROOT, (0..5).map(pay).collect(), Vec::new());
    let units = block.units().map(|it| (it.id(), it.sender(), it.nonce(), it.encoded_size()));
    assert!(units.eq(block.records().iter().map(|it| (it.id(), it.from, it.nonce, 144))));
    assert!(Unit::batches(block.records(), 2).eq(block.records().chunks(2)));

    let fees = Fees { transfer: 1, account: 10 };
    let mut accounts = [Some(kestrel_ledger::Account { balance: 100, nonce: 0 }), None];
    let mut sums = [(100, 0), (0, 0)];
    for (place, payment) in block.payments() {
        fees.in_block(2, 1).apply(payment, &mut accounts, [0, 1]).unwrap();
        for (sum, effect) in sums.iter_mut().zip(payment.effects(fees, place == 0)) {
            *sum = (sum.0 + effect.balance, sum.1 + effect.nonce);
        }
    }
    assert_eq!(sums, [(40, 5), (45, 0)]);
    assert_eq!(sums, accounts.map(|it| (it.unwrap().balance.into(), it.unwrap().nonce)));
}

/// All that protocol 3 adds to plain traffic, beside one more hash of each record.
#[test]
fn a_full_block_of_plain_transfers_grows_by_one_record_in_500_and_two_keys() {
    use kestrel_ledger::{ChainId, Trailer, Transfer, keys, testing::account_key};
    let paid = account_key(0).transfer(&ChainId([0; 32]), Address([7; 32]), 1, 0);
    let plain = Vec::from_iter((0..32_000).map(|nonce| Transfer { nonce, ..paid }));
    let trailer = Trailer::new(0, &vec![false; plain.len()]).records(0);
    let header = Committee::new(4, 8, kestrel_trie::Hash::EMPTY).genesis().block().header().clone();
    let block = kestrel_ledger::Block::seal(header, [&plain[..], &trailer].concat());
    assert_eq!(kestrel_ledger::Fees::ZERO.in_block(3, 0).check(&block), Ok(()));
    assert_eq!(kestrel_ledger::Fees::ZERO.in_block(2, 0).check(&block), Err(BodyError::Sender));
    assert!(trailer.len() <= plain.len() / 500 && block.units().count() == plain.len());
    assert_eq!(block.keys(&ChainId([0; 32])).len(), keys(&plain).len() + 2);
}
