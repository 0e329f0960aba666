//! The two kinds of record that protocol 3 adds, and how each is told from a plain transfer.
//!
//! No block of protocol 1 or 2 holds either, since neither can have a valid signature.

use crate::{Address, Signature, Transfer};

/// The bytes of a record after its nonce.
pub(crate) const TAIL: usize = 64;
/// The last byte of a transfer with terms. That of a valid signature is at most 0x10.
pub(crate) const TERMS_END: u8 = 0xff;

impl Address {
    /// The sender of every note. It is no point of the curve, so it can never sign.
    pub const MARK: Self = Self(*b"kestrel/note/v1\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0");
}

impl Transfer {
    /// Whether it only carries bytes, and touches no account.
    #[inline]
    pub fn is_note(&self) -> bool {
        self.from == Address::MARK
    }

    /// Whether it is a part of a bundle, and has terms in the place of a signature.
    #[inline]
    pub fn has_terms(&self) -> bool {
        self.signature.0[TAIL - 1] == TERMS_END && !self.is_note()
    }

    /// Whether it is neither, and so can have a signature of its own.
    #[inline]
    pub fn is_plain(&self) -> bool {
        !self.has_terms() && !self.is_note()
    }

    /// The number of notes that follow it, and that it pays for. Only a bundle's last transfer has any.
    #[inline]
    pub fn seals(&self) -> u8 {
        if self.has_terms() { self.signature.0[24] } else { 0 }
    }
}

/// The notes that carry `data`. Their `tag` is always a hash, so that nobody can aim one at an address.
pub(crate) fn notes(tag: [u8; 32], data: &[u8]) -> impl Iterator<Item = Transfer> {
    data.chunks(TAIL).zip(0..).map(move |(part, nonce)| {
        let mut signature = Signature([0; TAIL]);
        signature.0[..part.len()].copy_from_slice(part);
        Transfer { from: Address::MARK, to: Address(tag), amount: 0, nonce, signature }
    })
}

/// What `notes` carry, with the padding.
pub(crate) fn data_of(notes: &[Transfer]) -> Vec<u8> {
    notes.iter().flat_map(|note| note.signature.0).collect()
}
