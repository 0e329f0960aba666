//! Opens the store of recent blocks and starts the engine's actors that fill it.

use std::{
    collections::BTreeSet,
    fs,
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
};

use commonware_codec as codec;
use commonware_consensus::{
    marshal::{self, Start, core::Actor, resolver},
    types::{Epoch, FixedEpocher, ViewDelta},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_parallel::Rayon;
use commonware_runtime::{
    BufMut, Storage, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::{
    archive::{self, Archive as _, MultiArchive as _, prunable},
    metadata::{self, Metadata},
    translator::TwoCap,
};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use kestrel_ledger::Genesis;

use super::{
    delivery::Delivery, finalized::Finalized, leaps::Leaps, recent::Recent, relay::Relay,
    store::Blocks,
};
use crate::{
    coding::encode,
    error::{Error, Part},
    files::Sparing,
    params::{BLOCKS_KEPT, BUFFER, MAILBOX, PEER_TIMEOUT, TICK},
    signing::scheme::Schemes,
    transport::{
        channel::{Inlet, Outlet},
        fetching::patiently,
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
    /// Where the files are.
    pub directory: PathBuf,
}

pub(crate) struct Started {
    pub blocks: Blocks,
    pub delivery: Delivery,
    /// Returns if the actor stops.
    pub task: BoxFuture<'static, Error>,
}

/// Marshal looks for the files of every epoch in the range that it has noted. After a leap that is all
/// the epochs leapt over, until two more blocks are final. So the range is cut to its end, and the
/// files before that are deleted. On an error marshal reports the damage.
async fn drop_epochs_leapt_over(context: Sparing, directory: &Path) -> Option<()> {
    let partition = format!("{PREFIX}-cache-metadata");
    let config = metadata::Config { partition, codec_config: ((), ()) };
    let noted =
        Metadata::<_, u8, (Epoch, Epoch)>::init(context.child("noted"), config).await.ok()?;
    let &(floor, ceiling) = noted.get(&0)?;
    // Marshal itself keeps up to one epoch for each block that it keeps.
    let first = ceiling.get().checked_sub(2 * BLOCKS_KEPT).filter(|first| *first > floor.get())?;
    let epoch_of = |folder: &str| {
        folder
            .strip_prefix(PREFIX)?
            .strip_prefix("-cache-cache-")?
            .split('-')
            .next()?
            .parse::<u64>()
            .ok()
    };
    let folders =
        fs::read_dir(directory).ok()?.filter_map(|it| it.ok()?.file_name().into_string().ok());
    for folder in
        Vec::from_iter(folders.filter(|it| epoch_of(it).is_some_and(|epoch| epoch < first)))
    {
        context.remove(&folder, None).await.ok()?;
    }
    noted.put_sync(0, (Epoch::new(first), ceiling)).await.ok().map(drop)
}

/// Reads the whole store as marshal would, which panics where this returns an error.
pub(crate) async fn read_store(
    context: Sparing,
    directory: &Path,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let mut archives = BTreeSet::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let folder = entry.file_name().to_string_lossy().into_owned();
        if folder == format!("{PREFIX}-cache-metadata") {
            let config = metadata::Config { partition: folder, codec_config: ((), ()) };
            Metadata::<_, u8, (Epoch, Epoch)>::init(context.child("noted"), config).await?;
        } else if folder.starts_with(&format!("{PREFIX}-cache-cache-")) {
            archives.extend(folder.rsplit_once('-').map(|(archive, _)| archive.to_owned()));
        }
    }
    let read = |name| read_archive(context.child("archive").with_attribute("name", name), name);
    Ok(join_all(archives.iter().map(|name| read(name))).await.into_iter().try_for_each(|it| it)?)
}

async fn read_archive(context: Sparing, name: &str) -> Result<(), archive::Error> {
    let config = prunable::Config {
        translator: TwoCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-key"),
        key_page_cache: CacheRef::new(page_size(4096), NZUsize!(16)),
        value_partition: format!("{name}-value"),
        items_per_section: SECTION,
        compression: None,
        codec_config: (),
        replay_buffer: BUFFER,
        key_write_buffer: BUFFER,
        value_write_buffer: BUFFER,
    };
    let archive = prunable::Archive::<_, _, Digest, AnyEntry>::init(context, config).await?;
    for index in Vec::from_iter(archive.ranges()).into_iter().flat_map(|(from, to)| from..=to) {
        archive.get_all(index).await?;
    }
    Ok(())
}

/// Any bytes decode as this. It is never written.
struct AnyEntry;

impl codec::Read for AnyEntry {
    type Cfg = ();

    fn read_cfg(bytes: &mut impl codec::Buf, (): &()) -> Result<Self, codec::Error> {
        bytes.advance(bytes.remaining());
        Ok(Self)
    }
}

impl codec::Write for AnyEntry {
    fn write(&self, _: &mut impl BufMut) {}
}

impl codec::FixedSize for AnyEntry {
    const SIZE: usize = 0;
}

pub(crate) async fn start(context: Sparing, parts: Parts) -> Result<Started, Error> {
    let Parts { genesis, schemes, members, blocker, cache, strategy, relay, .. } = parts;

    // Marshal's note of how far it got would be ahead of the blocks that it has, which are none.
    match context.remove(&format!("{PREFIX}-application-metadata"), None).await {
        Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => {}
        Err(error) => return Err(error.into()),
    }
    drop_epochs_leapt_over(context.child("epochs"), &parts.directory).await;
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
    Ok(Started { blocks, delivery, task: task.boxed() })
}
