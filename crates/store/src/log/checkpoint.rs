//! The record from which recovery starts.
//!
//! Two files take turns, so a torn write leaves the one before. They are overwritten in place, so
//! a full disk can still take a checkpoint, and with it free the segments that have died.
//!
//! ```text
//! checksum u64 | length u32 | format u32 | sequence u64 | tail u64 | chain u64 | notes
//! ```

use bytes::{Buf, BufMut};
use twox_hash::XxHash3_64;

use super::stamp::{Stamp, Tail};
use crate::disk::Disk;
use crate::error::{Error, Result};

/// Changes whenever the meaning of any stored byte does.
const FORMAT: u32 = 2;
/// The second format only added deltas, so the first is read too.
const OLDEST_FORMAT: u32 = 1;

const FILES: [&str; 2] = ["checkpoint.0", "checkpoint.1"];

pub(super) struct Checkpoint {
    pub sequence: u64,
    /// The log is durable up to here.
    pub tail: Tail,
    /// Notes that stand for all those before `tail`.
    pub notes: Vec<u8>,
}

impl Checkpoint {
    /// The newest intact one among the files in `names`.
    pub fn read(disk: &dyn Disk, names: &[String]) -> Result<Option<Self>> {
        let mut found = Vec::new();
        for name in names.iter().filter(|name| FILES.contains(&name.as_str())) {
            let file = disk.open(name)?;
            let mut bytes = vec![0; file.size()? as usize];
            if let (true, Some(body)) = (file.read(0, &mut bytes)?, intact_body(&bytes)) {
                found.push(Self::decode(body)?);
            }
        }
        Ok(found.into_iter().max_by_key(|checkpoint| checkpoint.sequence))
    }

    /// Whether any checkpoint was ever written whole, which tells a lost one from a crash during
    /// the very first. That one goes to `checkpoint.1`, and only then is `checkpoint.0` written.
    pub fn ever_finished(disk: &dyn Disk, names: &[String]) -> std::io::Result<bool> {
        Ok(names.iter().any(|name| name == FILES[0]) && disk.open(FILES[0])?.size()? > 0)
    }

    /// Durable once it returns, and so are the names of the segments before it.
    pub fn write(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let turn = (self.sequence % 2) as usize;
        let (file, other) = (disk.open(FILES[turn])?, disk.open(FILES[1 - turn])?);
        // A process that was killed may have left the other unsynced, and it is the fallback.
        other.sync()?;
        disk.sync()?;
        file.write(0, &self.encode())?;
        file.sync()
    }

    fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        body.put_u32_le(FORMAT);
        for field in [self.sequence, self.tail.stamp.0, self.tail.chain] {
            body.put_u64_le(field);
        }
        body.extend_from_slice(&self.notes);
        [&XxHash3_64::oneshot(&body).to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body]
            .concat()
    }

    fn decode(mut body: &[u8]) -> Result<Self> {
        let found = body.try_get_u32_le().map_err(|_| Error::NoCheckpoint)?;
        if !(OLDEST_FORMAT..=FORMAT).contains(&found) {
            return Err(Error::Format { found, expected: FORMAT });
        }
        let mut field = || body.try_get_u64_le().map_err(|_| Error::NoCheckpoint);
        let (sequence, stamp, chain) = (field()?, field()?, field()?);
        let stamp = Stamp::stored(stamp).ok_or(Error::NoCheckpoint)?;
        Ok(Self { sequence, tail: Tail { stamp, chain }, notes: body.to_vec() })
    }
}

fn intact_body(mut bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, length) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u32_le().ok()?);
    bytes.get(..length as usize).filter(|body| XxHash3_64::oneshot(body) == checksum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_beyond_any_log_is_refused() {
        let decode = |sector| {
            let tail = Tail { stamp: Stamp(sector), chain: 0 };
            let bytes = Checkpoint { sequence: 0, tail, notes: Vec::new() }.encode();
            Checkpoint::decode(intact_body(&bytes).unwrap())
        };
        assert!(decode(1 << 40).is_ok());
        assert!(matches!(decode(u64::MAX), Err(Error::NoCheckpoint)));
    }
}
