//! The kernel's structures, as bytes in a process's memory.

use std::time::Duration;

use rustix::io::Result;

use super::captive::Captive;

/// The bytes of a C structure with these fields, each given as bytes, and zeros elsewhere.
macro_rules! c_struct {
    ($type:ty { $($field:ident: $bytes:expr),* $(,)? }) => {{
        let mut all = [0; size_of::<$type>()];
        $(
            let bytes = $bytes;
            all[std::mem::offset_of!($type, $field)..][..bytes.len()].copy_from_slice(&bytes);
        )*
        all
    }};
}
pub(super) use c_struct;

pub fn timespec(time: Duration) -> [u8; 16] {
    (u128::from(time.subsec_nanos()) << 64 | u128::from(time.as_secs())).to_le_bytes()
}

impl Captive {
    pub fn read_array<const N: usize>(&self, address: usize) -> Result<[u8; N]> {
        Ok(self.read(address, N)?.try_into().expect("it has that length"))
    }

    pub fn read_time(&self, address: usize) -> Result<Duration> {
        let (seconds, nanos) = self.read_pairs(address, 1)?[0];
        Ok(Duration::new(seconds as u64, nanos as u32))
    }

    /// So many pairs of words, such as the address and the length of each buffer in a list.
    pub fn read_pairs(&self, address: usize, count: usize) -> Result<Vec<(usize, usize)>> {
        let bytes = self.read(address, 16 * count)?;
        let pairs = bytes.as_chunks().0.iter().map(|pair| u128::from_le_bytes(*pair));
        Ok(pairs.map(|pair| (pair as usize, (pair >> 64) as usize)).collect())
    }

    pub fn read_text(&self, address: usize) -> Result<String> {
        // No read crosses into a page that the text does not reach.
        const STEP: usize = 256;
        let mut text = Vec::new();
        loop {
            let next = address + text.len();
            text.extend(self.read(next, STEP - next % STEP)?);
            if let Some(end) = memchr::memchr(0, &text) {
                return Ok(String::from_utf8_lossy(&text[..end]).into_owned());
            }
        }
    }

    pub fn gather(&self, buffers: &[(usize, usize)]) -> Result<Vec<u8>> {
        let parts = buffers.iter().map(|&(address, length)| self.read(address, length));
        Ok(parts.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Returns the number of bytes, for which the buffers must have room.
    pub fn scatter(&self, buffers: &[(usize, usize)], bytes: &[u8]) -> Result<usize> {
        let mut rest = bytes;
        for &(address, length) in buffers {
            let part;
            (part, rest) = rest.split_at(length.min(rest.len()));
            self.write(address, part)?;
        }
        Ok(bytes.len())
    }
}
