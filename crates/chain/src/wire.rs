//! The services' messages, laid out as [`crate::framing`] says. Decoding proves nothing and
//! never panics.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes};
use commonware_cryptography::ed25519::Signature;
use kestrel_ledger::{Certified, Handover, Header, Wire};
use kestrel_net::ServiceId;

use crate::{
    framing::{Malformed, Reader, Writer, parse},
    record::Record,
};

/// What a poll's signatures cover, to show that they are new.
pub(crate) type Nonce = [u8; 32];

/// The most handovers in a reply, and the size after which no more are added.
pub(crate) const MAX_HANDOVERS: usize = 256;
pub(crate) const HANDOVER_BYTES: usize = 256 << 10;
/// The most blocks in a reply, and the size after which no more are added.
pub(crate) const MAX_BLOCKS: usize = 16;
pub(crate) const BLOCK_BYTES: usize = 1 << 20;
/// The same for headers.
pub(crate) const MAX_HEADERS: usize = 1024;
pub(crate) const HEADER_BYTES: usize = 512 << 10;
/// The most ranges of heights in a reply.
pub(crate) const MAX_RANGES: usize = 256;

const MAX_RECORDS_SIZE: usize = BLOCK_BYTES + Record::MAX_SIZE + 4 * MAX_BLOCKS + 8;
const MAX_HEAD_SIZE: usize = 4 * HANDOVER_BYTES;

pub(crate) const HEAD: ServiceId = ServiceId::new("head")
    .max_request(64)
    .max_reply(MAX_HEAD_SIZE + MAX_RECORDS_SIZE)
    .cost_us(50)
    .tells_nothing();
pub(crate) const BLOCKS: ServiceId =
    ServiceId::new("blocks").max_request(16).max_reply(MAX_RECORDS_SIZE);
pub(crate) const HEADERS: ServiceId = ServiceId::new("headers")
    .max_request(16)
    .max_reply(HEADER_BYTES + Header::MAX_SIZE + 4 * MAX_HEADERS + 4);
pub(crate) const HELD: ServiceId =
    ServiceId::new("held").max_request(16).max_reply(2 * (20 * MAX_RANGES + 8) + 4).cost_us(50);
pub(crate) const FOUNDATION: ServiceId =
    ServiceId::new("foundation").max_request(8 + 32).max_reply(32 + 1 + 64).cost_us(50);

/// Asks for a peer's newest certified header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HeadRequest {
    /// The first epoch of the newest set that the asker knows; handovers from it on are sent.
    pub(crate) epoch: u64,
    /// The height of the asker's tip.
    pub(crate) after: u64,
    pub(crate) want: Want,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Want {
    /// The header, as soon as there is one above `after`.
    Announcement,
    /// The same with the blocks, if the peer has a slot for the asker. Otherwise a prompt refusal.
    Feed,
    /// The header and the blocks at once, slot or not.
    Blocks,
    /// At once, the header if it is above `after`, and the peer's signature that it knows of none
    /// above both.
    Attestation(Nonce),
    /// Only the handovers, at once.
    Handovers,
}

/// Whether the peer will send the asker each new block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slot {
    /// It has no room.
    Full,
    /// It would, if asked.
    Free,
    /// It will, while the asker keeps asking.
    Granted,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HeadReply {
    pub(crate) slot: Slot,
    pub(crate) handovers: Vec<Handover>,
    /// Absent at genesis.
    pub(crate) head: Option<Certified>,
    pub(crate) signature: Option<Signature>,
    /// Encoded records, from the head downwards.
    pub(crate) records: Vec<Bytes>,
}

/// The heights from `top` down to `bottom`. It is the request for their records, their headers, or the
/// spans among them that a peer holds. Each reply is a list from the top down, which may stop early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub(crate) top: u64,
    pub(crate) bottom: u64,
}

impl HeadRequest {
    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Writer::default();
        out.0.put_u64(self.epoch);
        out.0.put_u64(self.after);
        out.0.put_u8(match self.want {
            Want::Announcement => 0,
            Want::Feed => 1,
            Want::Blocks => 2,
            Want::Attestation(_) => 3,
            Want::Handovers => 4,
        });
        if let Want::Attestation(nonce) = &self.want {
            out.0.put_slice(nonce);
        }
        out.finish()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let (epoch, after) = (reader.0.try_get_u64()?, reader.0.try_get_u64()?);
        let want = match reader.0.try_get_u8()? {
            0 => Want::Announcement,
            1 => Want::Feed,
            2 => Want::Blocks,
            3 => {
                let mut nonce = Nonce::default();
                reader.0.try_copy_to_slice(&mut nonce)?;
                Want::Attestation(nonce)
            }
            4 => Want::Handovers,
            _ => return Err(Malformed),
        };
        reader.end().map(|()| Self { epoch, after, want })
    }

    /// The service, with a reply no larger than this request can honestly get.
    pub(crate) fn service(&self) -> ServiceId {
        match self.want {
            Want::Feed | Want::Blocks => HEAD,
            _ => HEAD.max_reply(MAX_HEAD_SIZE),
        }
    }
}

impl HeadReply {
    pub(crate) fn height(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.header.height)
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Writer::default();
        out.0.put_u8(self.slot as u8);
        out.list(self.handovers.iter().map(Wire::to_bytes));
        out.optional(self.head.as_ref());
        out.optional(self.signature.as_ref());
        out.list(self.records.iter());
        out.finish()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let slots = [Slot::Full, Slot::Free, Slot::Granted];
        let reply = Self {
            slot: *slots.get(usize::from(reader.0.try_get_u8()?)).ok_or(Malformed)?,
            handovers: reader.list(MAX_HANDOVERS)?.iter().map(parse).collect::<Result<_, _>>()?,
            head: reader.optional()?,
            signature: reader.optional()?,
            records: reader.list(MAX_BLOCKS)?,
        };
        reader.end().map(|()| reply)
    }
}

impl From<RangeInclusive<u64>> for Span {
    fn from(heights: RangeInclusive<u64>) -> Self {
        Self { top: *heights.end(), bottom: *heights.start() }
    }
}

impl Span {
    pub(crate) fn heights(self) -> RangeInclusive<u64> {
        self.bottom..=self.top
    }

    pub(crate) fn encode(&self) -> Bytes {
        [self.top.to_be_bytes(), self.bottom.to_be_bytes()].concat().into()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let request = Self { top: reader.0.try_get_u64()?, bottom: reader.0.try_get_u64()? };
        reader.end().map(|()| request)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::Committee;
    use proptest::prelude::*;

    use super::*;

    fn reply() -> HeadReply {
        let tip = Committee::new(4, 10, kestrel_trie::Hash([1; 32])).step();
        HeadReply {
            slot: Slot::Granted,
            handovers: vec![Handover(tip.certified())],
            head: Some(tip.certified()),
            signature: None,
            records: vec![Record::new(tip.block, Some(tip.certificate)).bytes().clone()],
        }
    }

    #[test]
    fn messages_survive_the_trip() {
        use Want::*;
        for want in [Announcement, Feed, Blocks, Attestation([7; 32]), Handovers] {
            let request = HeadRequest { epoch: 1, after: u64::MAX, want };
            assert_eq!(HeadRequest::decode(request.encode()), Ok(request));
        }
        assert_eq!(HeadReply::decode(reply().encode()), Ok(reply()));
    }

    #[test]
    fn damaged_replies_never_panic() {
        let intact = reply().encode();
        proptest!(|(at in 0..intact.len(), byte: u8, len in 0..=intact.len())| {
            let mut bytes = intact.to_vec();
            bytes[at] = byte;
            if let Ok(reply) = HeadReply::decode(bytes.clone().into()) {
                reply.records.into_iter().for_each(|record| drop(Record::decode(record)));
            }
            bytes.truncate(len);
            let _ = HeadReply::decode(bytes.into());
        });
    }
}
