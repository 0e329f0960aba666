//! Opens the stores of recent blocks and starts the engine's actors that fill them.

use std::{convert::Infallible, num::NonZeroU64, time::Duration};

use commonware_consensus::{
    marshal::{self, Start, coding::shards, core::Actor, resolver},
    types::{FixedEpocher, ViewDelta},
};
use commonware_cryptography::{Committable, ed25519::PublicKey};
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_parallel::Rayon;
use commonware_runtime::{Supervisor, buffer::paged::CacheRef, tokio::Context};
use commonware_storage::{
    archive::prunable::{self, Archive},
    translator::EightCap,
};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use futures::{FutureExt, future::BoxFuture};
use kestrel_ledger::{Genesis, MAX_VALIDATORS, engine::Commitment};

use super::{Blocks, Delivery, encode};
use crate::{
    Error,
    config::BUFFER,
    mesh::{Inlet, Members, Outlet},
    roster::Schemes,
};

/// Blocks in a file. Files are deleted whole.
const SECTION: NonZeroU64 = NZU64!(16);

pub(crate) struct Parts {
    pub me: PublicKey,
    pub genesis: Genesis,
    pub schemes: Schemes,
    pub members: Members,
    pub blocker: Oracle<PublicKey>,
    pub shards: (Outlet, Inlet),
    pub requests: (Outlet, Inlet),
    pub cache: CacheRef,
    pub strategy: Rayon,
}

pub(crate) struct Started {
    pub blocks: Blocks,
    pub delivery: Delivery,
    /// The commitment by which the first block names genesis.
    pub origin: Commitment,
    /// Returns if one of the actors stops.
    pub task: BoxFuture<'static, Result<Infallible, Error>>,
}

pub(crate) async fn start(context: Context, parts: Parts) -> Result<Started, Error> {
    let Parts { genesis, schemes, members, blocker, cache, strategy, .. } = parts;
    let (engine, shards) = shards::Engine::new(
        context.child("shards"),
        shards::Config {
            scheme_provider: schemes.clone(),
            blocker: blocker.clone(),
            block_codec_config: (),
            strategy: strategy.clone(),
            mailbox_size: NZUsize!(256),
            peer_buffer_size: NZUsize!(4),
            records: NZUsize!(12),
            peer_provider: members.clone(),
        },
    );
    let spreading = engine.start(parts.shards);

    let (certificates, finals) = futures::try_join!(
        Archive::init(
            context.child("certificates"),
            archive("certificates", &cache, MAX_VALIDATORS)
        ),
        Archive::init(context.child("finals"), archive("finals", &cache, ())),
    )?;
    let origin = encode(genesis.block().clone(), genesis.validators(), &strategy).await;
    let config = marshal::Config {
        provider: schemes,
        epocher: FixedEpocher::new(NZU64!(genesis.epochs().blocks())),
        // Also with a newer tip: `Blocks::leap_to` then moves on from here, as at any other time.
        start: Start::Genesis(origin.clone()),
        partition_prefix: "recent".into(),
        mailbox_size: NZUsize!(256),
        view_retention: ViewDelta::new(8),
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
    let (actor, marshal, floor) =
        Actor::init(context.child("marshal"), certificates, finals, config).await;

    let fetching = resolver::p2p::Config {
        public_key: parts.me,
        peer_provider: members,
        blocker,
        mailbox_size: NZUsize!(256),
        fetch_timeout: NonZeroDuration::new_panic(Duration::from_secs(1)),
        fetch_retry_delay: Duration::from_millis(50),
        priority_requests: true,
        priority_responses: false,
    };
    let fetching = resolver::p2p::init(context.child("fetching"), fetching, parts.requests);
    let delivered = floor.processed().map_or(0, |processed| processed.height().get());
    let (delivery, queue) = Delivery::new(marshal.clone(), delivered);
    let ordering = actor.start(queue, shards.clone(), fetching);

    let task = async move {
        tokio::select! {
            _ = spreading => Err(Error::Stopped("spreading blocks")),
            _ = ordering => Err(Error::Stopped("ordering blocks")),
        }
    };
    let blocks = Blocks { marshal, shards, strategy };
    Ok(Started { blocks, delivery, origin: origin.commitment(), task: task.boxed() })
}

fn archive<C>(name: &str, cache: &CacheRef, codec_config: C) -> prunable::Config<EightCap, C> {
    prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-keys"),
        value_partition: format!("{name}-values"),
        key_page_cache: cache.clone(),
        compression: None,
        codec_config,
        items_per_section: SECTION,
        key_write_buffer: BUFFER,
        value_write_buffer: BUFFER,
        replay_buffer: BUFFER,
    }
}
