//! A term under its key's signature, so that no liar can depose anybody else.

use std::{fmt, str::FromStr};

use bytes::BufMut;
use commonware_codec::{Buf, DecodeExt, Encode, Error, FixedSize, Read, ReadExt, Write};
use kestrel_ledger::{ChainId, MeshKey, NodeKey, Signature};
use kestrel_safety::Term;

/// A key's word that one of its homes has taken a term. As text it is its encoding in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedTerm {
    pub(crate) key: MeshKey,
    pub(crate) term: Term,
    signature: Signature,
}

impl SignedTerm {
    pub(crate) fn new(key: &NodeKey, chain: &ChainId, term: Term) -> Self {
        let signature = key.sign_term(chain, &fields(term).encode());
        Self { key: key.mesh_key(), term, signature }
    }

    pub(crate) fn holds(&self, chain: &ChainId) -> bool {
        self.key.has_signed_term(chain, &fields(self.term).encode(), &self.signature)
    }
}

/// A term as it is encoded.
pub(crate) fn fields(term: Term) -> (u32, u64, u32) {
    (term.promotions, term.number, term.draw)
}

pub(crate) fn read_term(buf: &mut impl Buf) -> Result<Term, Error> {
    Ok(Term { promotions: u32::read(buf)?, number: u64::read(buf)?, draw: u32::read(buf)? })
}

impl FixedSize for SignedTerm {
    const SIZE: usize = 32 + 4 + 8 + 4 + 64;
}

impl Write for SignedTerm {
    fn write(&self, buf: &mut impl BufMut) {
        (self.key.0, fields(self.term), self.signature.0).write(buf);
    }
}

impl Read for SignedTerm {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let key = MeshKey(ReadExt::read(buf)?);
        let term = read_term(buf)?;
        Ok(Self { key, term, signature: Signature(ReadExt::read(buf)?) })
    }
}

impl fmt::Display for SignedTerm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.encode()))
    }
}

impl FromStr for SignedTerm {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        Self::decode(hex::decode(text).map_err(drop)?).map_err(drop)
    }
}
