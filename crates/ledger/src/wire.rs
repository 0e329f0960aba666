//! What all encodings share: big-endian integers, lists behind a 16-bit count, tagged hashes, and
//! the forms that values take in JSON.

use bytes::BufMut;
pub use commonware_codec::Error as DecodeError;
use commonware_codec::{Buf, Copying, Decode, Encode, EncodeSize, Read, ReadExt, Write};
use sha2::{Digest as _, Sha256};

/// A value with one canonical encoding.
pub trait Wire: Sized {
    /// The encoding.
    fn to_bytes(&self) -> Vec<u8>;

    /// Decodes all of `bytes`; anything left over is an error.
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError>;
}

impl<T: Encode + Read<Cfg = ()>> Wire for T {
    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.encode_size());
        self.write(&mut bytes);
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_cfg(Copying(bytes), &())
    }
}

/// SHA-256 of a tag and a message. No tag is a prefix of another.
pub(crate) fn tagged_hash(tag: &str, message: &[u8]) -> [u8; 32] {
    Sha256::new().chain_update(tag).chain_update(message).finalize().into()
}

/// A library's key or signature as plain bytes.
pub(crate) fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("keys and signatures have a fixed length")
}

pub(crate) fn write_list<T: Write>(items: &[T], buf: &mut impl BufMut) {
    u16::try_from(items.len()).expect("every list's bound fits 16 bits").write(buf);
    items.iter().for_each(|item| item.write(buf));
}

/// Reads a list from JSON, unless it is too long for [`write_list`].
pub(crate) fn writable_list<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let items: Vec<T> = serde::Deserialize::deserialize(deserializer)?;
    match u16::try_from(items.len()) {
        Ok(_) => Ok(items),
        Err(_) => Err(serde::de::Error::custom(format!("a list of {} is too long", items.len()))),
    }
}

pub(crate) fn list_size<T: EncodeSize>(items: &[T]) -> usize {
    size_of::<u16>() + items.iter().map(T::encode_size).sum::<usize>()
}

/// Memory grows with the items read, never with the count claimed.
pub(crate) fn read_list<T: Read<Cfg = ()>>(
    buf: &mut impl Buf,
    most: usize,
) -> Result<Vec<T>, DecodeError> {
    let count = usize::from(u16::read(buf)?);
    if count > most {
        return Err(DecodeError::InvalidLength(count));
    }
    (0..count).map(|_| T::read(buf)).collect()
}

/// Encodes a struct as its fields, in the order given. `field[MOST]` is a list of at most so many
/// items, and `field(CONFIG)` is decoded with that configuration of the codec.
macro_rules! encode_fields {
    ($name:ident { $($field:tt $([$most:expr])? $(($config:expr))?),+ }) => {
        impl commonware_codec::Write for $name {
            fn write(&self, buf: &mut impl bytes::BufMut) {
                $(encode_fields!(@write &self.$field, buf $(, $most)?);)+
            }
        }

        impl commonware_codec::EncodeSize for $name {
            fn encode_size(&self) -> usize {
                0 $(+ encode_fields!(@size &self.$field $(, $most)?))+
            }
        }

        impl commonware_codec::Read for $name {
            type Cfg = ();

            fn read_cfg(
                buf: &mut impl commonware_codec::Buf,
                _: &(),
            ) -> Result<Self, $crate::DecodeError> {
                Ok(Self { $($field: encode_fields!(@read buf $([$most])? $(($config))?)?),+ })
            }
        }
    };
    (@write $value:expr, $buf:ident) => { commonware_codec::Write::write($value, $buf) };
    (@write $list:expr, $buf:ident, $most:expr) => { $crate::wire::write_list($list, $buf) };
    (@size $value:expr) => { commonware_codec::EncodeSize::encode_size($value) };
    (@size $list:expr, $most:expr) => { $crate::wire::list_size($list) };
    (@read $buf:ident [$most:expr]) => { $crate::wire::read_list($buf, $most) };
    (@read $buf:ident $(($config:expr))?) => { commonware_codec::Read::read_cfg($buf, &($($config)?)) };
}
pub(crate) use encode_fields;

/// Encodes a struct of one array of bytes as those bytes.
macro_rules! encode_as_array {
    ($name:ident[$len:literal]) => {
        impl commonware_codec::Write for $name {
            fn write(&self, buf: &mut impl bytes::BufMut) {
                buf.put_slice(&self.0);
            }
        }

        impl commonware_codec::FixedSize for $name {
            const SIZE: usize = $len;
        }

        impl commonware_codec::Read for $name {
            type Cfg = ();

            fn read_cfg(buf: &mut impl commonware_codec::Buf, _: &()) -> Result<Self, DecodeError> {
                commonware_codec::ReadExt::read(buf).map(Self)
            }
        }
    };
}
pub(crate) use encode_as_array;

/// Gives types the JSON form of their encoding in hex: what is hashed or signed travels as it is.
///
/// `const_hex` writes a block twice as fast, but would also read a leading `0x`, so `hex` reads.
macro_rules! serde_as_hex {
    ($($name:ty),+) => {$(
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&const_hex::encode($crate::Wire::to_bytes(self)))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let bytes: Vec<u8> = hex::deserialize(deserializer)?;
                $crate::Wire::from_bytes(&bytes).map_err(serde::de::Error::custom)
            }
        }
    )+};
}
pub(crate) use serde_as_hex;

/// For `#[serde(with)]`: a `u64` as a decimal string, since JSON numbers lose precision.
pub mod decimal {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    /// Writes the digits.
    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    /// Reads a string of digits and nothing else.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let text = String::deserialize(deserializer)?;
        if !text.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(D::Error::custom("expected a string of decimal digits"));
        }
        text.parse().map_err(D::Error::custom)
    }

    /// The same for a number that may be left out.
    pub mod optional {
        use serde::{Deserialize, Deserializer, Serialize, Serializer};

        #[derive(Serialize, Deserialize)]
        struct Decimal(#[serde(with = "super")] u64);

        /// Writes the digits, or null.
        pub fn serialize<S: Serializer>(
            value: &Option<u64>,
            serializer: S,
        ) -> Result<S::Ok, S::Error> {
            value.map(Decimal).serialize(serializer)
        }

        /// Reads either.
        pub fn deserialize<'de, D: Deserializer<'de>>(
            deserializer: D,
        ) -> Result<Option<u64>, D::Error> {
            Ok(Option::deserialize(deserializer)?.map(|Decimal(value)| value))
        }
    }
}
