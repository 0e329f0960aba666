//! The service `offer`, by which a validator that nobody can call attests to one that waits to vote.
//!
//! The address of a promoted standby leads to its primary. If the chain needs both it and a validator that has
//! restarted, that one would wait for a quorum's attestations for ever. So the standby fetches a nonce, and brings
//! its attestation in a second call. Offers let a validator vote, and make nobody current.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use kestrel_ledger::MeshKey;
use kestrel_net::{Caller, Lane, Peer, ServiceId};
use kestrel_safety::{LEASE, Tally};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    answers::Answers,
    direct::{Answer, ask_members, own_answer},
};
use crate::{
    shared::{Shared, address},
    wire::Nonce,
};

/// The request is empty, or has one attestation as [`Answers`]. The reply is the nonce to attest on, if any.
const OFFER: ServiceId =
    ServiceId::new("offer").max_request(128).max_reply(size_of::<Nonce>()).cost_us(300);
/// For a call to a member that may be down. The next round of offers waits for it.
const PATIENCE: Duration = Duration::from_millis(1500);
/// From the first offer on a nonce until all that are due have come.
const GATHER: Duration = Duration::from_millis(2500);

/// The attestations that members have brought on one nonce.
pub(crate) struct Offers {
    nonce: Nonce,
    brought: BTreeMap<MeshKey, Answer>,
}

impl Offers {
    fn new() -> Self {
        Self { nonce: rand::random(), brought: BTreeMap::new() }
    }
}

/// Takes offers, and asks the other members on the same nonce.
pub(crate) async fn take(shared: Arc<Shared>) {
    let offers = watch::Sender::new(Offers::new());
    let (served, server) = (offers.clone(), shared.clone());
    shared.network.register(OFFER, move |caller, _, request| {
        std::future::ready(serve(&server, &served, caller, request).unwrap_or_default())
    });
    while offers.subscribe().wait_for(|it| !it.brought.is_empty()).await.is_ok() {
        sleep(GATHER).await;
        let Offers { nonce, brought } = offers.send_replace(Offers::new());
        let set = shared.lineage().latest().clone();
        let mut tally = Tally::new(set.len(), shared.genesis.epochs().first(set.first_epoch()));
        let _ = timeout(LEASE, ask_members(&shared, &set, nonce, &brought, &mut tally)).await;
    }
}

fn serve(
    shared: &Shared,
    offers: &watch::Sender<Offers>,
    caller: Caller,
    request: Bytes,
) -> Option<Bytes> {
    let key = MeshKey(caller.validator.filter(|_| !shared.may_vote.initialized())?);
    let (nonce, lineage) = (offers.borrow().nonce, shared.lineage());
    if !request.is_empty() {
        let (set, signed) = (lineage.latest(), Answers::decode(request).ok()?.attestations.pop()?);
        let claim = (signed.attestation.height, signed.signature);
        let answer = Answer::verify(shared, set, set.index_of(&key)?, claim, nonce)?;
        let answer = Answer { is_provisional: true, ..answer };
        offers.send_modify(|it| it.brought.extend((it.nonce == nonce).then_some((key, answer))));
    }
    Some(nonce.to_vec().into())
}

/// Offers this validator's attestation to all others, unless one of them has lately asked for it.
pub(crate) async fn make(shared: &Shared) {
    let set = shared.lineage().latest().clone();
    let is_called = shared.aggregators.lock().values().any(|asked| asked.elapsed() < LEASE);
    let Some(me) = set.index_of(&shared.key.mesh_key()).filter(|_| !is_called) else { return };
    let offer = async |peer: Peer| {
        let call = |it| shared.network.call_within(&peer, OFFER, Lane::Urgent, it, PATIENCE);
        let nonce = call(Bytes::new()).await.ok()?[..].try_into().ok()?;
        let attestations = vec![own_answer(shared, me, nonce).signed];
        call(Answers { levels: Vec::new(), attestations }.encode()).await.ok()
    };
    let others = (0..set.len()).filter(|it| *it != me).filter_map(|it| address(set.get(it)?));
    join_all(Vec::from_iter(others).into_iter().map(offer)).await;
}
