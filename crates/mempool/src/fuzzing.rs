//! The private decoders, for `fuzz/`.

use std::time::Duration;

use bytes::Bytes;
use kestrel_ledger::{Change, Transfer};

use crate::{
    Round,
    route::{Ack, TurnStatus},
    wire::{CARRY, Forwarded, HandedOver},
};

/// A call or its acknowledgement. Gives the encoding of what it took.
pub fn message(bytes: &[u8]) -> Option<Vec<u8>> {
    let bytes = Bytes::copy_from_slice(bytes);
    let call = Forwarded::decode(bytes.clone()).map(Forwarded::encode);
    let call = call.or(HandedOver::decode(bytes.clone(), CARRY).map(HandedOver::encode));
    call.or(Ack::decode(bytes).map(Ack::encode)).map(Vec::from)
}

/// A call that carries these, and its acknowledgement.
pub fn messages(changes: Vec<Change>, transfers: Vec<Transfer>) -> Vec<Vec<u8>> {
    let (taken, pause) = (transfers.len(), Duration::from_millis(20));
    let call = Forwarded { round: Round { epoch: 1, view: 2 }, backlog: taken, changes, transfers };
    vec![
        call.encode().into(),
        Ack { status: TurnStatus::Coming, taken, credit: Default::default(), pause }
            .encode()
            .into(),
    ]
}
