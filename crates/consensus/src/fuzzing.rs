//! The private decoders, for `fuzz/`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use commonware_consensus::marshal::coding::types::coding_config_for_participants;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_parallel::Sequential;
use kestrel_ledger::{Block, ChainId, NodeKey, Transfer, engine::round};
use kestrel_safety::{Claim, Fence, Guard, Moment, Term};

pub use crate::vote_store::fuzzing::{
    read_view_files, read_vote_log, vote_record, vote_records, write_vote_log,
};
use crate::{
    blocks::{
        pieces::{self, Audience, Loads, Piece},
        slices::{Label, Slice},
    },
    signing::{
        evidence::Executed,
        inquiry::{Message, Reply, Request},
        terms::{Asking, Telling},
    },
    terms::signed::SignedTerm,
};

/// In a set so large, a short slice does not travel whole.
const VALIDATORS: u16 = 1000;

/// A message of the fence, which is also acted on. Gives the encoding of what it took.
pub fn inquiry(bytes: &[u8]) -> Option<Vec<u8>> {
    let message = Message::decode(bytes.to_vec().into())?;
    match &message {
        Message::Ask(request, _) => answer(request),
        Message::Answer(reply, _) => hear(reply.claim),
        Message::Refusal(_) => {}
    }
    Some(message.encode().as_ref().to_vec())
}

fn answer(request: &Request) {
    let (me, now) = (PrivateKey::from_seed(1).public_key(), Instant::now());
    let guard = Guard::<_, Executed>::new(me, round(3, 5), false, now);
    guard.claim(Duration::from_millis(request.ago_ms), Moment::at(now));
}

/// One peer after the other makes this claim, and the fence is asked all that a node asks of it.
fn hear(claim: Claim) {
    let (voters, mut fence) = ([0, 1, 2, 3], Fence::new(0, round(3, 5), true));
    fence.catch_up(round(3, 0).epoch(), false);
    for peer in 1..4 {
        fence.hear(peer, claim);
        for round in [round(3, 6), claim.signed, claim.timed_out] {
            fence.expects_to_bar(round);
            fence.is_past_earlier_votes(round, &voters);
            fence.observe_final(round, voters.into());
            if fence.permission(round, &voters).admits_nullify() {
                fence.record_vote(round, &voters);
            }
        }
    }
}

/// One of each kind.
pub fn inquiries() -> Vec<Vec<u8>> {
    let signed = round(3, 200);
    let claim = Claim { signed, ever_signed: Some(signed), timed_out: round(3, 1) };
    let reply = Reply { nonce: 7, age_ms: 900, claim, was_shared: false, is_complete: true };
    let (request, synced) = (
        Request { nonce: 7, age_ms: 900, ago_ms: 800 },
        Term { promotions: 4, number: 5, draw: 6 },
    );
    let term = SignedTerm::new(&NodeKey::from_seed(&[1; 32]), &ChainId([2; 32]), synced);
    let messages = [
        Message::Ask(request, None),
        Message::Answer(reply, None),
        Message::Ask(request, Some(Asking { shown: Some(term), digest: [3; 32] })),
        Message::Answer(reply, Some(Telling { shown: None, synced, highest: vec![term] })),
        Message::Refusal(term),
    ];
    messages.map(|message| message.encode().as_ref().to_vec()).into()
}

/// A message about the pieces of a slice. Gives the encoding of what it took.
pub fn piece(bytes: &[u8]) -> Option<Vec<u8>> {
    let counts = coding_config_for_participants(VALIDATORS);
    Some(pieces::Message::decode(bytes.to_vec().into(), counts)?.encode().as_ref().to_vec())
}

/// One of each kind.
pub fn pieces(transfer: Transfer) -> Vec<Vec<u8>> {
    let (round, counts) = (round(3, 200), coding_config_for_participants(VALIDATORS));
    let piece = |transfers| {
        let slice = Slice::Transfers(vec![transfer; transfers], None);
        let Loads { size, root, mut each } = Loads::of(&slice, counts, &Sequential);
        let signature = PrivateKey::from_seed(1).sign(b"slice", &[]);
        Piece { label: Label { round, number: 2, size, root }, signature, load: each.remove(0) }
            .into()
    };
    let messages = [
        pieces::Message::Want(round, 5),
        pieces::Message::Got(round, 2),
        pieces::Message::Piece(piece(1), None),
        pieces::Message::Piece(piece(8), Some(Audience { relay: 2, relays: 6, reach: 4 })),
    ];
    messages.map(|message| message.encode().as_ref().to_vec()).into()
}

/// A slice. Gives the encoding of what it took.
pub fn slice(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(Slice::decode(Bytes::copy_from_slice(bytes))?.encode().into())
}

/// One of each kind.
pub fn slices(block: &Block) -> Vec<Vec<u8>> {
    let transfers = |parent| Slice::Transfers(block.records().into(), parent);
    let closing = Slice::closing(block, &block.records().repeat(2));
    let slices = [
        transfers(None),
        transfers(Some(block.header().context.parent)),
        closing,
        Slice::closing(block, []),
    ];
    slices.map(|slice| slice.encode().into()).into()
}
