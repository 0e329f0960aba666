use super::*;
use crate::record::{Account, Answer, Block, Final, Transfer};

const ALICE: Hash = Hash([1; 32]);
const BOB: Hash = Hash([2; 32]);

fn genesis() -> Ledger {
    Ledger::new([ALICE].into_iter(), 100, [1, 10])
}

fn seen<T>(node: usize, second: u64, what: T) -> Seen<T> {
    Seen { node, time: Duration::from_secs(second), what }
}

fn vote(node: usize, second: u64, step: Step, block: Hash) -> Seen<Vote> {
    let (height, block) = (step != Step::Nullify).then_some((1, block)).unzip();
    seen(node, second, Vote { step, epoch: 0, view: 1, height, block, state_root: None })
}

/// The promises that are broken once `change` has been made to a sound record of two blocks.
fn broken_by(change: impl FnOnce(&mut Record)) -> Vec<&'static str> {
    let (mut record, mut ledger, mut parent) = (Record::default(), genesis(), Hash::default());
    for height in 1..=2u64 {
        let transfer =
            Transfer { from: ALICE, to: BOB, amount: 5, nonce: height - 1, tail: [0; 64] };
        assert!(ledger.apply(&transfer, 0));
        let state_root = ledger.root();
        let header = [&height.to_be_bytes()[..], &parent.0, &[0; 8], &state_root.0].concat();
        parent = Hash::of(&[HEADER_TAG, &header]);
        record.sent.insert(transfer, vec![transfer]);
        record.blocks.insert(height, Block { header, transfers: vec![transfer] });
        record.finals.push(seen(0, height, Final { height, state_root, block: Some(parent) }));
    }
    let account = Account { exists: true, balance: 78, nonce: 2 };
    record.answers.push(seen(0, 3, Answer { height: 2, address: ALICE, account }));
    record.current_heights.push(seen(1, 7, 1));
    change(&mut record);
    judge(&record, genesis(), 3).iter().map(|breach| breach.promise).collect()
}

#[test]
fn a_sound_record_breaks_no_promise() {
    assert!(broken_by(|_| ()).is_empty());
}

#[test]
fn false_blocks_and_answers_are_found() {
    assert_eq!(broken_by(|it| it.finals[1].what.block = Some(BOB)), ["one-chain"]);
    assert_eq!(broken_by(|it| it.finals[1].what.state_root = BOB), ["final-height"]);
    assert_eq!(broken_by(|it| it.answers[0].what.height = 1), ["right-answer"]);
    assert!(broken_by(|it| it.sent.clear()).contains(&"valid-blocks"));
    let with_rest = |it: &mut Record| it.sent.values_mut().for_each(|unit| unit.push(unit[0]));
    assert!(broken_by(with_rest).contains(&"valid-blocks"), "a part of a bundle");
    let note = |it: &mut Record| {
        it.blocks.get_mut(&2).unwrap().transfers.extend(Transfer::notes(BOB, &[1]))
    };
    assert_eq!(broken_by(note), ["valid-blocks"]);
    let flip = |at: usize| {
        move |it: &mut Record| {
            it.finals.clear();
            it.blocks.get_mut(&2).unwrap().header[at] ^= 1;
        }
    };
    assert_eq!(broken_by(flip(ROOT_AT)), ["own-root"]);
    assert_eq!(broken_by(flip(PARENT_AT)), ["one-chain"]);
}

#[test]
fn old_heights_are_found() {
    assert_eq!(broken_by(|it| it.current_heights.push(seen(1, 8, 1))), ["fresh"]);
    assert_eq!(broken_by(|it| it.ready_heights.push(seen(1, 10, 1))), ["true-ready"]);
    let returns = |record: &mut Record| {
        record.losses.push(seen(1, 8, Loss::Disk));
        record.votes.push(vote(1, 9, Step::Notarize, BOB));
    };
    assert_eq!(broken_by(returns), ["catch-up"]);
}

#[test]
fn a_block_that_a_quorum_finalized_must_be_in_the_chain() {
    let finalize =
        |count| Vec::from_iter((0..count).map(|node| vote(node, 1, Step::Finalize, BOB)));
    assert!(broken_by(|it| it.votes = finalize(2)).is_empty());
    assert_eq!(broken_by(|it| it.votes = finalize(3)), ["saved"]);
}

#[test]
fn a_lost_disk_excuses_only_a_nullify_after_a_finalize() {
    let is_allowed = |first, second, losses: &[Seen<Loss>]| {
        let votes = vec![vote(0, 1, first, ALICE), vote(0, 3, second, BOB)];
        broken_by(|it| (it.votes, it.losses) = (votes, losses.to_vec())).is_empty()
    };
    let loss = [seen(0, 2, Loss::Disk)];
    assert!(is_allowed(Step::Finalize, Step::Nullify, &loss));
    assert!(!is_allowed(Step::Finalize, Step::Nullify, &[]));
    assert!(!is_allowed(Step::Nullify, Step::Finalize, &loss));
    assert!(!is_allowed(Step::Notarize, Step::Notarize, &loss));
}
