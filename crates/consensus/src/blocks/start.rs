//! Starts the engine's actors that fill the store of recent blocks, which is in memory.

use std::{num::NonZeroU64, sync::Arc};

use commonware_consensus::{
    marshal::{self, Start, core::Actor, resolver},
    types::{FixedEpocher, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_parallel::Rayon;
use commonware_runtime::{Supervisor, buffer::paged::CacheRef};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use futures::{FutureExt, future::BoxFuture};
use kestrel_ledger::Genesis;

use super::{
    delivery::Delivery, finalized::Finalized, leaps::Leaps, recent::Recent, relay::Relay,
    store::Blocks,
};
use crate::{
    coding::encode,
    error::{Error, Part},
    params::{BLOCKS_KEPT, BUFFER, MAILBOX, PEER_TIMEOUT, TICK},
    runtime::Context,
    signing::scheme::Schemes,
    transport::{
        channel::{Inlet, Outlet},
        fetching::patiently,
        members::Members,
    },
};

const PREFIX: &str = "recent";
/// The blocks of so many views are dropped together.
const SECTION: NonZeroU64 = NZU64!(2);

pub(crate) struct Parts {
    pub me: PublicKey,
    pub genesis: Genesis,
    pub schemes: Schemes,
    pub members: Members,
    pub blocker: Oracle<PublicKey>,
    pub relay: Arc<Relay>,
    pub requests: (Outlet, Inlet),
    pub cache: CacheRef,
    pub strategy: Rayon,
}

pub(crate) struct Started {
    pub blocks: Blocks,
    pub delivery: Delivery,
    /// Returns if the actor stops.
    pub task: BoxFuture<'static, Error>,
}

pub(crate) async fn start(context: Context, parts: Parts) -> Started {
    let Parts { genesis, schemes, members, blocker, cache, strategy, relay, .. } = parts;

    let origin = encode(genesis.block().clone(), genesis.validators(), &strategy).await;
    let config = marshal::Config {
        provider: schemes.clone(),
        epocher: FixedEpocher::new(NZU64!(genesis.epochs().blocks())),
        // Also with a newer tip: `Blocks::leap_to` then moves on from here, as at any other time.
        start: Start::Genesis(origin.clone()),
        partition_prefix: PREFIX.into(),
        mailbox_size: MAILBOX,
        view_retention: ViewDelta::new(BLOCKS_KEPT),
        prunable_items_per_section: SECTION,
        page_cache: cache,
        replay_buffer: BUFFER,
        key_write_buffer: BUFFER,
        value_write_buffer: BUFFER,
        block_codec_config: (),
        max_repair: NZUsize!(4),
        max_pending_acks: NZUsize!(4),
        strategy: strategy.clone(),
    };
    let (actor, marshal, _) =
        Actor::init(context.child("marshal"), Finalized::new(), Finalized::new(), config).await;

    let fetching = resolver::p2p::Config {
        public_key: parts.me,
        peer_provider: members,
        blocker,
        mailbox_size: MAILBOX,
        fetch_timeout: NonZeroDuration::new_panic(PEER_TIMEOUT),
        fetch_retry_delay: TICK,
        priority_requests: true,
        priority_responses: false,
    };
    let flows = parts.requests.0.flows.clone();
    let requests = patiently(parts.requests, flows.clone(), PEER_TIMEOUT);
    let fetching = resolver::p2p::init(context.child("fetching"), fetching, requests);
    let (delivery, queue) = Delivery::new(marshal.clone());
    let recent = Recent::default();
    let ordering = actor.start(queue, recent.clone(), fetching);

    let leaps = Arc::new(Leaps::new(marshal.clone(), schemes));
    let blocks = Blocks { marshal, leaps: leaps.clone(), relay, flows, recent, strategy, origin };
    let task = async move {
        tokio::select! {
            _ = ordering => Error::Stopped(Part::Blocks),
            never = leaps.run() => match never {},
        }
    };
    Started { blocks, delivery, task: task.boxed() }
}
