//! The bytes of the request for pieces and of its reply, as `docs/recovery.md` gives them.
//!
//! Decoding is bounded and never panics. It makes nothing trusted.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::Position;

/// The most leaves that a request may ask for.
pub const MAX_LEAVES: usize = 16_384;
/// The most pieces in a reply.
pub const MAX_PIECES: usize = 1024;
/// No request is longer.
pub const MAX_REQUEST_BYTES: usize = 3 * 8 + 2 * 2 + 32;
/// No honest reply is longer.
pub const MAX_REPLY_BYTES: usize = 8 << 20;

/// Asks for the newest sound copy of each key below a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pieces {
    /// Where the keys are.
    pub position: Position,
    /// Copies of other heights are of no use.
    pub heights: RangeInclusive<u64>,
    /// The asker's newest block. Its fill can get what a server holds at this height or above.
    pub tip: u64,
    /// The reply ends once it has so many leaves there.
    pub most_leaves: usize,
}

impl Pieces {
    /// Its bytes.
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(MAX_REQUEST_BYTES);
        out.put_u64(*self.heights.start());
        out.put_u64(*self.heights.end());
        out.put_u64(self.tip);
        out.put_u16(self.most_leaves as u16);
        out.put_u16(self.position.depth() as u16);
        out.put_slice(self.position.prefix());
        out.into()
    }

    /// `None` unless these are the bytes of a request.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let heights = bytes.try_get_u64().ok()?..=bytes.try_get_u64().ok()?;
        let tip = bytes.try_get_u64().ok()?;
        let most_leaves = bytes.try_get_u16().ok()?.into();
        let depth = bytes.try_get_u16().ok()?.into();
        let position = Position::from_prefix(bytes, depth)?;
        (most_leaves <= MAX_LEAVES).then_some(Self { position, heights, tip, most_leaves })
    }
}

/// Heights, each with the bytes of a fragment that hangs from the root of that height.
///
/// A server that is busy sends no bytes instead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply(pub Vec<(u64, Bytes)>);

impl Reply {
    /// Its bytes.
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        out.put_u16(self.0.len() as u16);
        for (height, fragment) in &self.0 {
            out.put_u64(*height);
            out.put_u32(fragment.len() as u32);
            out.put_slice(fragment);
        }
        out.into()
    }

    /// `None` unless these are the bytes of a reply.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let count = bytes.try_get_u16().ok().filter(|count| usize::from(*count) <= MAX_PIECES)?;
        let piece = |_| {
            let (height, length) = (bytes.try_get_u64().ok()?, bytes.try_get_u32().ok()? as usize);
            (length <= bytes.len()).then(|| (height, bytes.split_to(length)))
        };
        let pieces = (0..count).map(piece).collect::<Option<_>>()?;
        bytes.is_empty().then_some(Self(pieces))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_trie::Key;

    use super::*;

    #[test]
    fn a_request_decodes_only_from_exactly_its_bytes() {
        let position = Position::of(&Key([0xa7; 32]), Position::MAX_DEPTH);
        let request = Pieces { position, heights: 5..=900, tip: 902, most_leaves: MAX_LEAVES };
        let bytes = request.encode();
        assert_eq!(bytes.len(), MAX_REQUEST_BYTES);
        assert_eq!(Pieces::decode(&bytes), Some(request.clone()));
        assert!((0..bytes.len()).all(|end| Pieces::decode(&bytes[..end]).is_none()));
        assert_eq!(Pieces::decode(&[&bytes[..], &[0]].concat()), None);
        assert_eq!(
            Pieces::decode(&Pieces { most_leaves: MAX_LEAVES + 1, ..request }.encode()),
            None
        );
    }

    #[test]
    fn a_reply_decodes_only_from_exactly_its_bytes() {
        let reply = Reply(vec![(7, Bytes::from_static(b"one")), (3, Bytes::new())]);
        let bytes = reply.encode();
        assert_eq!(Reply::decode(bytes.clone()), Some(reply));
        assert!((0..bytes.len()).all(|end| Reply::decode(bytes.slice(..end)).is_none()));
        assert_eq!(Reply::decode([&bytes[..], &[0]].concat().into()), None);
        assert_eq!(Reply::decode(Reply(vec![(1, Bytes::new()); MAX_PIECES + 1]).encode()), None);
    }
}
