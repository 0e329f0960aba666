//! The messages between the source and the joiner. Each is its length and then its bytes.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Context;
use kestrel_trie::{Fragment, Hash, Key, Leaf, NodeId, Value};

use super::super::workload::VALUE_BYTES;

pub struct Wire(pub UnixStream);

impl Wire {
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(&(bytes.len() as u32).to_le_bytes())?;
        self.0.write_all(bytes)
    }

    /// `None` once the other end has closed.
    pub fn receive(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut length = [0; 4];
        match self.0.read_exact(&mut length) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut bytes).map(|()| Some(bytes))
    }

    pub fn expect(&mut self) -> anyhow::Result<Vec<u8>> {
        self.receive()?.context("the other process has gone")
    }
}

/// A fragment that hangs from the root, after the root's hash.
pub fn encode_paths(paths: &Fragment) -> Vec<u8> {
    let mut bytes = paths.hash().0.to_vec();
    paths.encode_into(&mut bytes);
    bytes
}

pub fn verify_paths(bytes: &[u8]) -> anyhow::Result<Fragment> {
    let (root, paths) = bytes.split_first_chunk().context("the root is cut short")?;
    Ok(Fragment::verify(paths, NodeId::root(Hash(*root)))?)
}

pub fn encode_changes(changes: &[Leaf]) -> Vec<u8> {
    changes
        .iter()
        .flat_map(|leaf| [&leaf.key.0, leaf.value.as_bytes()])
        .flatten()
        .copied()
        .collect()
}

pub fn decode_changes(bytes: &[u8]) -> Option<Vec<Leaf>> {
    let leaf = |bytes: &[u8]| {
        let (key, value) = bytes.split_first_chunk()?;
        Some(Leaf { key: Key(*key), value: Value::new(value)? })
    };
    bytes.chunks(32 + VALUE_BYTES).map(leaf).collect()
}
