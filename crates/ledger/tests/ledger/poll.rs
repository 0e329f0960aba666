//! What a poll of the validators shows to a client.

use kestrel_ledger::{
    Digest, HeadAttestation, Poll, PollError, Trust,
    testing::{Committee, attestation},
};

use crate::{ROOT, add, committee, enact, finish_epoch};

const NONCE: Digest = Digest([1; 32]);

fn verify(chain: &Committee, poll: &Poll, height: u64) -> Result<(), PollError> {
    poll.verify(&Trust::new(chain.genesis()), NONCE, height)
}

#[test]
fn a_poll_takes_a_quorum_of_different_members_at_or_below_the_height() {
    let chain = committee();
    let verdict = |members: [(usize, u64, bool); 3]| {
        let attest = |(index, height, blank)| {
            attestation(index, chain.genesis().chain_id(), NONCE, height, blank)
        };
        verify(&chain, &Poll { levels: Vec::new(), attestations: members.map(attest).into() }, 7)
    };
    assert_eq!(verdict([(0, 7, false), (1, 6, false), (2, 0, true)]), Ok(()));
    for third in [(2, 8, false), (1, 7, false), (4, 7, false)] {
        assert_eq!(verdict([(0, 7, false), (1, 7, false), third]), Err(PollError::TooFew));
    }
    assert_eq!(verdict([(0, 7, false), (1, 7, true), (2, 7, true)]), Err(PollError::TooFew));
}

#[test]
fn a_poll_holds_only_for_the_askers_nonce_and_as_it_was_signed() {
    let (chain, other) = (committee(), Digest([2; 32]));
    let on = |levels: Vec<Vec<Digest>>, nonce| {
        let attest = |index| attestation(index, chain.genesis().chain_id(), nonce, 7, index == 0);
        Poll { levels, attestations: (0..3).map(attest).collect() }
    };
    let hash =
        |level: &[Digest]| Digest(Poll::hash(&Vec::from_iter(level.iter().flat_map(|it| it.0))));
    let near = vec![other, NONCE];
    let far = vec![hash(&near), other];
    let honest = on(vec![near, far.clone()], hash(&far));
    assert_eq!(verify(&chain, &honest, 7), Ok(()));

    assert_eq!(verify(&chain, &on(vec![far.clone()], hash(&far)), 7), Err(PollError::OtherNonce));
    assert_eq!(verify(&chain, &on(Vec::new(), other), 7), Err(PollError::Signature));
    assert_eq!(verify(&Committee::new(4, 9, ROOT), &honest, 7), Err(PollError::Signature));
    let first = honest.attestations[0];
    for changed in
        [HeadAttestation { height: 6, ..first }, HeadAttestation { blank: false, ..first }]
    {
        let mut poll = honest.clone();
        poll.attestations[0] = changed;
        assert_eq!(verify(&chain, &poll, 7), Err(PollError::Signature));
    }
}

#[test]
fn a_poll_does_not_put_the_end_of_the_chain_before_the_handover_to_its_set() {
    let mut chain = committee();
    let mut trust = Trust::new(chain.genesis());
    enact(&mut chain, add(4));
    trust.advance(&finish_epoch(&mut chain).handover().unwrap()).unwrap();
    let attest = |index| attestation(index, chain.genesis().chain_id(), NONCE, 3, false);
    let poll = Poll { levels: Vec::new(), attestations: (0..5).map(attest).collect() };
    assert_eq!(poll.verify(&trust, NONCE, 6), Err(PollError::TooFew));
    assert_eq!(poll.verify(&trust, NONCE, 7), Ok(()));
}

#[test]
fn a_quorum_that_has_gone_back_does_not_vouch_for_a_height_of_the_chain_that_it_has_left() {
    let chain = committee();
    let old = chain.genesis();
    let new = old.clone().continuing(old, 0, old.block().digest(), [1; 32]).unwrap();
    let attest = |index| attestation(index, new.chain_id(), NONCE, 7, false);
    let poll = Poll { levels: Vec::new(), attestations: (0..4).map(attest).collect() };
    assert_eq!(poll.verify(&Trust::new(&new), NONCE, 7), Ok(()));
    assert!(verify(&chain, &poll, 41).is_err(), "a height that was taken back passes");
}
