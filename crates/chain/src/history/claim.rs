//! What a node says that it keeps: the service `kept`, and what its caller makes of the answer.

use std::{sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use kestrel_gates::{
    Intent, Parts,
    copies::{Claim, LastReading, Set},
};
use kestrel_ledger::MeshKey;
use kestrel_net::{Lane, Peer, ServiceId};
use tokio::time::Instant;

use super::own;
use crate::{
    archive::Heights,
    copies::reliance::Request,
    framing::{Malformed, Reader, Writer},
    offsite::keeper::Keeper,
    params::{RECENT, SHORT_GAP, SURVEY_PERIOD},
    shared::{Shared, address},
    wire::Span,
};

/// The most ranges of blocks, and of headers, in an answer. Lower ones count as not kept.
const MAX_RANGES: usize = 1024;
/// The request is a [`Request`], and the reply a [`Kept`].
pub(crate) const KEPT: ServiceId =
    ServiceId::new("kept").max_request(2).max_reply(2 * 20 * MAX_RANGES + 128).cost_us(50);

/// A node's word on its own disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Kept {
    /// It is the same under each of the node's addresses.
    pub(crate) key: MeshKey,
    /// For how many blocks it keeps each one, or `u64::MAX`.
    pub(crate) keeps: u64,
    pub(crate) has_state: bool,
    /// How many milliseconds ago the latest whole reading of the state began, or `u64::MAX`.
    pub(crate) state_read_ms: u64,
    /// The same for the archive.
    pub(crate) archive_read_ms: u64,
    /// Those that it has synced or read back, and is set to keep.
    pub(crate) blocks: Vec<Heights>,
    pub(crate) headers: Vec<Heights>,
    pub(crate) intent: Option<Intent>,
}

impl Kept {
    pub(crate) fn own(shared: &Shared) -> Self {
        let copies = &shared.copies;
        let Parts { blocks, headers, .. } = own::confirmed(shared);
        let [blocks, headers] =
            [blocks, headers].map(|held| held.into_iter().rev().take(MAX_RANGES).collect());
        let ms = |began: Option<Instant>| {
            began.map_or(u64::MAX, |it| it.elapsed().as_millis() as u64 + 1)
        };
        Self {
            key: shared.key.mesh_key(),
            keeps: shared.keeps(),
            has_state: copies.has_state() == Some(true),
            state_read_ms: ms(copies.state_readings.last_began()),
            archive_read_ms: ms(copies.archive_readings.last_began()),
            blocks,
            headers,
            intent: copies.turn.lock().intent(Instant::now()),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Writer::default();
        out.0.put_slice(&self.key.0);
        out.0.put_u64(self.keeps);
        out.0.put_u8(self.has_state.into());
        out.0.put_u64(self.state_read_ms);
        out.0.put_u64(self.archive_read_ms);
        for ranges in [&self.blocks, &self.headers] {
            out.list(ranges.iter().map(|range| Span::from(range.clone()).encode()));
        }
        if let Some(Intent { ticket, is_leaving, wipes }) = self.intent {
            out.0.put_u64(ticket);
            out.0.put_slice(&[is_leaving.into(), wipes.into()]);
        }
        out.finish()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let (mut reader, mut key) = (Reader::new(bytes), [0; 32]);
        reader.0.try_copy_to_slice(&mut key)?;
        let range = |bytes| {
            let span = Span::decode(bytes)?;
            (1..=span.top).contains(&span.bottom).then(|| span.heights()).ok_or(Malformed)
        };
        let flag = |byte: u8| [false, true].get(usize::from(byte)).copied().ok_or(Malformed);
        let mut kept = Self {
            key: MeshKey(key),
            keeps: reader.0.try_get_u64()?,
            has_state: flag(reader.0.try_get_u8()?)?,
            state_read_ms: reader.0.try_get_u64()?,
            archive_read_ms: reader.0.try_get_u64()?,
            blocks: reader.list(MAX_RANGES)?.into_iter().map(range).collect::<Result<_, _>>()?,
            headers: reader.list(MAX_RANGES)?.into_iter().map(range).collect::<Result<_, _>>()?,
            intent: None,
        };
        if reader.0.has_remaining() {
            kept.intent = Some(Intent {
                ticket: reader.0.try_get_u64()?,
                is_leaving: flag(reader.0.try_get_u8()?)?,
                wipes: flag(reader.0.try_get_u8()?)?,
            });
        }
        reader.end().map(|()| kept)
    }

    /// The blocks of which it is a copy to a node at `tip` that `keeps` so many. It is none if it drops
    /// them sooner than that node would.
    fn copied_blocks(&self, tip: u64, keeps: u64) -> Set {
        if self.keeps < keeps {
            return Set::new();
        }
        let mut blocks = with_the_newest(&self.blocks, tip);
        // It may be a moment ahead, and the other node is about to drop the same blocks.
        let floor = (tip + SHORT_GAP).saturating_sub(keeps) + 1;
        if blocks.contains(&floor) {
            blocks.insert(1..=floor);
        }
        blocks
    }
}

/// A node that has blocks near the `tip` follows the chain, and may have yet to write the newest.
fn with_the_newest(ranges: &[Heights], tip: u64) -> Set {
    let mut set = Set::from_iter(ranges.iter().cloned());
    let top = set.last().map(|range| *range.end());
    set.extend(
        top.filter(|top| *top >= tip.saturating_sub(RECENT as u64)).map(|top| top..=u64::MAX),
    );
    set
}

pub(crate) fn register(shared: &Arc<Shared>) {
    let holder = shared.clone();
    shared.network.register(KEPT, move |_, _, request: Bytes| {
        let [state, archive] = [0, 1].map(|at| request.get(at) == Some(&1));
        holder.copies.read_own_disk(Request { state, archive });
        std::future::ready(Kept::own(&holder).encode())
    });
}

/// Also notes a named keeper's answer. It stands in for an archive only if it deletes nothing and is not about to be
/// wiped, or two nodes could each leave a block to the other.
async fn call(shared: &Shared, peer: &Peer, wanted: Request) -> Option<Kept> {
    let request = vec![wanted.state.into(), wanted.archive.into()];
    let call = shared.network.call_within(peer, KEPT, Lane::Urgent, request.into(), SURVEY_PERIOD);
    let (sites, is_named) =
        (&shared.offsite.keepers_sites, shared.copies.keepers.lock().contains(peer));
    let look_up = async {
        if is_named {
            sites.look_up(peer, SURVEY_PERIOD).await;
        }
    };
    let kept = Kept::decode(tokio::join!(call, look_up).0.ok()?).ok()?;
    let is_other = kept.key != shared.key.mesh_key();
    let stays = kept.keeps == u64::MAX && !kept.intent.is_some_and(|it| it.wipes);
    if let Some(site) = sites.of(peer).filter(|_| is_other && stays && is_named) {
        let keeper = Keeper { key: kept.key, site, blocks: kept.blocks.iter().cloned().collect() };
        shared.offsite.keepers.lock().insert(peer.clone(), (Instant::now(), keeper));
    } else {
        shared.offsite.keepers.lock().remove(peer);
    }
    is_other.then_some(kept)
}

/// A named keeper, with the blocks that it now says are on its disk for good.
pub(crate) async fn of_a_keeper(shared: &Shared, peer: &Peer) -> Option<Keeper> {
    call(shared, peer, Request::default()).await?;
    shared.offsite.keepers().remove(peer)
}

/// `None` if the peer gives no answer, or one in this node's own name.
pub(crate) async fn ask(shared: &Shared, peer: &Peer, wanted: Request) -> Option<Claim> {
    let (at, kept) = (Instant::now(), call(shared, peer, wanted).await?);
    let read = |ms| match at.checked_sub(Duration::from_millis(ms)) {
        Some(began) if ms < u64::MAX => LastReading::Since(began),
        _ => LastReading::Never,
    };
    let (lineage, tip) = (shared.lineage(), shared.height());
    let member = lineage.latest().index_of(&kept.key).and_then(|index| lineage.latest().get(index));
    Some(Claim {
        key: kept.key,
        is_validator: member.and_then(address).as_ref() == Some(peer),
        is_named: shared.offsite.keepers_sites.is_first(peer, &shared.copies.keepers.lock()),
        at,
        intent: kept.intent,
        top: kept.blocks.iter().map(|it| *it.end()).max(),
        has_state: kept.has_state,
        state_read: read(kept.state_read_ms),
        archive_read: read(kept.archive_read_ms),
        blocks: kept.copied_blocks(tip, shared.keeps()),
        headers: with_the_newest(&kept.headers, tip),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(keeps: u64, blocks: Heights) -> Kept {
        Kept {
            key: MeshKey([7; 32]),
            keeps,
            has_state: true,
            state_read_ms: 5,
            archive_read_ms: u64::MAX,
            blocks: vec![blocks],
            headers: vec![9..=12, 1..=3],
            intent: Some(Intent { ticket: 77, is_leaving: true, wipes: false }),
        }
    }

    #[test]
    fn a_claim_survives_the_trip_and_an_empty_range_is_refused() {
        assert_eq!(Kept::decode(kept(9, 1..=9).encode()), Ok(kept(9, 1..=9)));
        assert_eq!(Kept::decode(kept(9, Heights::new(9, 1)).encode()), Err(Malformed));
    }

    #[test]
    fn a_peer_is_a_copy_only_if_it_keeps_blocks_for_as_long() {
        let copied = |peer: Kept, keeps| Vec::from_iter(peer.copied_blocks(100, keeps));
        assert_eq!(copied(kept(86_400, 1..=100), u64::MAX), []);
        assert_eq!(copied(kept(50, 52..=101), 50), [1..=u64::MAX]);
        assert_eq!(copied(kept(50, 90..=99), 50), [90..=u64::MAX]);
        assert_eq!(copied(kept(u64::MAX, 2..=60), u64::MAX), [2..=60]);
    }
}
