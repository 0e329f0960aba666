//! How messages and records are laid out. Integers are big-endian, and every other field has a
//! 32-bit length before it, of zero if it is absent. A list has a 32-bit count before its fields.
//!
//! Fields are cut from the input without a copy, so a block is passed on as the bytes that came.

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use kestrel_ledger::Wire;

pub(crate) fn encode_list(items: impl ExactSizeIterator<Item: AsRef<[u8]>>) -> Bytes {
    let mut out = Writer::default();
    out.list(items);
    out.finish()
}

pub(crate) fn decode_list(bytes: Bytes, most: usize) -> Result<Vec<Bytes>, Malformed> {
    let mut reader = Reader::new(bytes);
    let items = reader.list(most)?;
    reader.end().map(|()| items)
}

pub(crate) fn parse<T: Wire>(bytes: &Bytes) -> Result<T, Malformed> {
    T::from_bytes(bytes).map_err(|_| Malformed)
}

/// Bytes that do not decode. No caller would act on the reason, so there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self
    }
}

#[derive(Default)]
pub(crate) struct Writer(pub(crate) BytesMut);

impl Writer {
    pub(crate) fn field(&mut self, bytes: &[u8]) {
        self.0.put_u32(bytes.len() as u32);
        self.0.put_slice(bytes);
    }

    pub(crate) fn optional(&mut self, value: Option<&impl Wire>) {
        self.field(&value.map(Wire::to_bytes).unwrap_or_default());
    }

    pub(crate) fn list(&mut self, items: impl ExactSizeIterator<Item: AsRef<[u8]>>) {
        self.0.put_u32(items.len() as u32);
        items.for_each(|item| self.field(item.as_ref()));
    }

    pub(crate) fn finish(self) -> Bytes {
        self.0.freeze()
    }
}

pub(crate) struct Reader(pub(crate) Bytes);

impl Reader {
    pub(crate) fn new(bytes: Bytes) -> Self {
        Self(bytes)
    }

    fn field(&mut self) -> Result<Bytes, Malformed> {
        let len = self.0.try_get_u32()? as usize;
        if len > self.0.len() { Err(Malformed) } else { Ok(self.0.split_to(len)) }
    }

    pub(crate) fn value<T: Wire>(&mut self) -> Result<T, Malformed> {
        parse(&self.field()?)
    }

    pub(crate) fn optional<T: Wire>(&mut self) -> Result<Option<T>, Malformed> {
        Some(self.field()?).filter(|bytes| !bytes.is_empty()).as_ref().map(parse).transpose()
    }

    pub(crate) fn list(&mut self, most: usize) -> Result<Vec<Bytes>, Malformed> {
        let count = self.0.try_get_u32()? as usize;
        if count > most { Err(Malformed) } else { (0..count).map(|_| self.field()).collect() }
    }

    pub(crate) fn end(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}
