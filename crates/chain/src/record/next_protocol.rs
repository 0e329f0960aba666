//! Protocol 3, which exists only to rehearse an upgrade. No default build has it.
//!
//! It changes the record of a final block, and with that the replies of the services `head` and
//! `blocks` and the files of the archive. Amounts and nonces become varints, which makes a block
//! about 9% smaller. A build without this module can read none of it.

use bytes::{Buf, BufMut, Bytes};
use commonware_codec::{ReadExt, Write, varint::UInt};
use kestrel_ledger::{Block, Certificate, Header, MAX_TRANSFERS, Transfer, Wire};

use crate::framing::{Malformed, Reader, Writer};

/// A record of an earlier protocol begins with a zero.
pub(super) const TAG: u8 = 3;
/// A varint can be two bytes longer than the number was.
pub(super) const MOST_GROWTH: usize = 4 * MAX_TRANSFERS;

pub(super) fn encode(block: &Block, certificate: Option<&Certificate>) -> Bytes {
    let mut out = Writer::default();
    out.0.put_u8(TAG);
    out.optional(certificate);
    out.field(&block.header().to_bytes());
    for Transfer { from, to, amount, nonce, signature } in block.records() {
        (*from, *to, UInt(*amount), UInt(*nonce), *signature).write(&mut out.0);
    }
    out.finish()
}

pub(super) fn decode(bytes: &Bytes) -> Result<(Block, Option<Certificate>), Malformed> {
    let mut reader = Reader::new(bytes.slice(1..));
    let (certificate, header): (_, Header) = (reader.optional()?, reader.value()?);
    let mut transfers = Vec::new();
    while reader.0.has_remaining() && transfers.len() < MAX_TRANSFERS {
        transfers.push(transfer(&mut reader.0).map_err(|_| Malformed)?);
    }
    reader.end()?;
    let block = Block::seal(header.clone(), transfers);
    (*block.header() == header).then_some((block, certificate)).ok_or(Malformed)
}

fn transfer(bytes: &mut Bytes) -> Result<Transfer, kestrel_ledger::DecodeError> {
    Ok(Transfer {
        from: ReadExt::read(bytes)?,
        to: ReadExt::read(bytes)?,
        amount: UInt::<u64>::read(bytes)?.0,
        nonce: UInt::<u64>::read(bytes)?.0,
        signature: ReadExt::read(bytes)?,
    })
}
