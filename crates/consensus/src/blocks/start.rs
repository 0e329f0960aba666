//! Opens the store of recent blocks and starts the engine's actors that fill it.

use std::{num::NonZeroU64, sync::Arc};

use commonware_consensus::{
    marshal::{self, Start, core::Actor, resolver},
    types::{FixedEpocher, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_parallel::Rayon;
use commonware_runtime::{Storage, Supervisor, buffer::paged::CacheRef, tokio::Context};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use futures::{FutureExt, future::BoxFuture};
use kestrel_ledger::Genesis;

use super::{
    delivery::Delivery, finalized::Finalized, recent::Recent, relay::Relay, store::Blocks,
};
use crate::{
    coding::encode,
    error::{Error, Part},
    params::{BLOCKS_KEPT, BUFFER, MAILBOX, PEER_TIMEOUT, TICK},
    signing::scheme::Schemes,
    transport::{
        channel::{Inlet, Outlet},
        members::Members,
    },
};

const PREFIX: &str = "recent";
/// Views in a file. Files are deleted whole.
const SECTION: NonZeroU64 = NZU64!(16);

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

pub(crate) async fn start(context: Context, parts: Parts) -> Result<Started, Error> {
    let Parts { genesis, schemes, members, blocker, cache, strategy, relay, .. } = parts;

    // Marshal's note of how far it got would be ahead of the blocks that it has, which are none.
    match context.remove(&format!("{PREFIX}-application-metadata"), None).await {
        Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let origin = encode(genesis.block().clone(), genesis.validators(), &strategy).await;
    let config = marshal::Config {
        provider: schemes,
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
    let fetching = resolver::p2p::init(context.child("fetching"), fetching, parts.requests);
    let (delivery, queue) = Delivery::new(marshal.clone());
    let recent = Recent::default();
    let ordering = actor.start(queue, recent.clone(), fetching);

    let task = ordering.map(|_| Error::Stopped(Part::Blocks));
    let blocks = Blocks { marshal, relay, recent, strategy, origin };
    Ok(Started { blocks, delivery, task: task.boxed() })
}
