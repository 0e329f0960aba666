//! What the ledger works out by itself must be what the consensus library does.

use std::num::NonZeroU64;

use commonware_codec::Encode;
use commonware_consensus::{
    marshal::coding::types::coding_config_for_participants,
    simplex::{
        elector::{Config, Elector, RoundRobin},
        types::{Finalization, Finalize, Notarization, Notarize},
    },
    types::{Epoch, Epocher, FixedEpocher, Height, Round, View},
};
use commonware_cryptography::{Sha256, certificate::Scheme as _, sha256};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use kestrel_ledger::{
    Certificate, Epochs, MeshKey, ProofError, Trust, Wire,
    engine::{self, Proposal, Scheme},
    testing::{Committee, node_key},
};

use crate::{ROOT, finish_epoch};

fn signers(chain: &Committee) -> Vec<Scheme> {
    let namespace = engine::namespace(chain.genesis().chain_id());
    let signer = |node| {
        Scheme::signer(&namespace, chain.set().participants(), node_key(node).vote().clone())
    };
    (0..chain.set().len()).map(|node| signer(node).unwrap()).collect()
}

#[test]
fn the_engines_finalization_counts_also_in_a_later_view_and_its_notarization_never() {
    let mut chain = Committee::new(10, 8, ROOT);
    let (signers, trust) = (signers(&chain), Trust::new(chain.genesis()));
    let tip = finish_epoch(&mut chain);
    let header = tip.block.header();
    assert!(tip.certificate.to_finalization::<Scheme>().verify(
        &mut rand::rng(),
        &signers[0],
        &Sequential
    ));

    let any = sha256::Digest([3; 32]);
    let payload = (header.digest().into(), any, any, coding_config_for_participants(10)).into();
    let proposal = Proposal::new(Round::new(Epoch::zero(), View::new(300)), View::new(7), payload);
    let quorum = &signers[..7];

    let votes: Vec<_> =
        quorum.iter().map(|s| Finalize::sign(s, proposal.clone()).unwrap()).collect();
    let finalization =
        Finalization::from_finalizes(&signers[0], non_empty![@votes.iter()], &Sequential).unwrap();
    let certificate = Certificate::from_bytes(&finalization.encode()).unwrap();
    assert_eq!(certificate, finalization.into());
    assert_eq!(trust.verify_header(header, &certificate), Ok(&tip.set));

    let votes: Vec<_> =
        quorum.iter().map(|s| Notarize::sign(s, proposal.clone()).unwrap()).collect();
    let notarization =
        Notarization::from_notarizes(&signers[0], non_empty![@votes.iter()], &Sequential).unwrap();
    let posing = Certificate::from_bytes(&notarization.encode()).unwrap();
    assert_eq!(trust.verify_header(header, &posing), Err(ProofError::BadSignature));
}

#[test]
fn order_and_leaders_are_the_engines() {
    let chain = Committee::new(13, 8, ROOT);
    let (set, scheme) = (chain.set(), signers(&chain).remove(0));
    let names = scheme.participants().iter().map(MeshKey::from);
    assert!(names.eq(set.iter().map(|validator| validator.mesh_key)));

    for epoch in [0, 1, 77u64] {
        let shuffled = RoundRobin::<Sha256>::shuffled(&epoch.to_be_bytes());
        let elector = Config::<Scheme>::build(shuffled, scheme.participants());
        for view in 1..40 {
            let leader = elector.elect(Round::new(Epoch::new(epoch), View::new(view)), ());
            assert_eq!(set.leaders(epoch).of(view), usize::from(leader));
        }
    }
}

#[test]
fn epochs_are_the_engines() {
    let (ours, theirs) = (Epochs::default(), FixedEpocher::new(NonZeroU64::new(60).unwrap()));
    for height in 0..200 {
        let info = theirs.containing(Height::new(height)).unwrap();
        let epoch = ours.of(height);
        assert_eq!(
            (epoch, ours.first(epoch), ours.last(epoch)),
            (info.epoch().get(), info.first().get(), info.last().get())
        );
        assert_eq!(ours.is_last(height), height == info.last().get());
    }
}
