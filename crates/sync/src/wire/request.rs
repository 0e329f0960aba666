//! What one node asks of another.

use bytes::{Buf, BufMut, Bytes};
use kestrel_trie::{Hash, Hole, Key, NodeId, Position};

use super::{
    Digest, Fingerprints, MAX_KEYS, MAX_LEAVES, MAX_LEVELS, MAX_REPLY_BYTES, Parts, Purpose,
    Target, VERSION, WireError, check_end, check_version, get_padded,
};

/// Among billions of random keys no path is 64 levels long, so 8 bytes of a key find its leaf.
const SHORT_PREFIX: usize = 8;
/// A hole this deep means that someone searched for keys that are alike, and whole keys are sent.
const SUSPECT_DEPTH: usize = 48;

/// With a prefix of this length, its last byte is the depth at which the path may end. A server that
/// does not know that takes it for a part of the key, and sends the whole path.
const TOP_PREFIX: usize = SHORT_PREFIX + 1;

/// A flag beside the length of the prefix.
const IS_HELD: u8 = 0x80;

const STATUS: u8 = 0;
const PATHS: u8 = 1;
const NODES: u8 = 2;
const SUBTREE: u8 = 3;

/// A request. Each has one [`Reply`](super::Reply), and none changes anything at the server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// What do you hold?
    Status,
    /// For each hole, the paths of its keys from there down.
    Paths {
        /// Who waits.
        purpose: Purpose,
        /// Whose holes they are.
        target: Target,
        /// The asker holds them itself, on a disk that is slow.
        is_held: bool,
        /// How many bytes of each key are sent.
        prefix: usize,
        /// No two neighbours have the same position.
        holes: Vec<Asked>,
    },
    /// For each id, whatever is stored with that node, under any root.
    Nodes {
        /// Who waits.
        purpose: Purpose,
        /// The nodes.
        ids: Vec<NodeId>,
    },
    /// One subtree, for the fill.
    Subtree {
        /// A version that has it. Any other that has it will do.
        target: Target,
        /// Its top node.
        id: NodeId,
        /// How much of it.
        shape: Shape,
    },
}

/// A hole as a server sees it: no hash, and keys that are zero past the prefix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Asked {
    /// Where the asker's knowledge ends.
    pub position: Position,
    /// The paths to follow from there.
    pub keys: Vec<Key>,
}

/// How much of each path is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// Down to its leaf.
    Whole,
    /// Each key is [a top](top_of), and says where its path may end.
    Tops,
}

/// Names the branches on the path of `key` above the depth `end`, or above 64 if that is less.
pub fn top_of(key: &Key, end: usize) -> Key {
    let mut top = Position::of(key, 8 * SHORT_PREFIX).first_key();
    top.0[SHORT_PREFIX] = end.min(8 * SHORT_PREFIX) as u8;
    top
}

/// The depth at which [a top](top_of) ends.
pub fn end_of(top: &Key) -> usize {
    top.0[SHORT_PREFIX].into()
}

/// How much of a subtree is wanted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shape {
    /// So many levels of its top.
    Levels(usize),
    /// All of it, or its first [`MAX_LEAVES`].
    Leaves,
    /// Which of its parts do not have these fingerprints.
    Compare(Fingerprints),
    /// The leaves of these parts that are not in this digest of an older copy.
    Changes(Parts, Digest),
}

impl Request {
    /// Asks for what lies behind `holes`, with no more of each key than should be needed.
    pub fn paths(purpose: Purpose, target: Target, holes: &[Hole]) -> Self {
        Self::paths_to(Extent::Whole, purpose, target, holes)
    }

    /// The same for so much of each path.
    pub fn paths_to(extent: Extent, purpose: Purpose, target: Target, holes: &[Hole]) -> Self {
        let prefix = match extent {
            Extent::Tops => TOP_PREFIX,
            _ if holes.iter().any(|hole| hole.id.position.depth() >= SUSPECT_DEPTH) => 32,
            Extent::Whole => SHORT_PREFIX,
        };
        let cut = |key| Position::of(key, 8 * prefix).first_key();
        let holes = holes.iter().map(|hole| Asked {
            position: hole.id.position,
            keys: hole.keys.iter().map(cut).collect(),
        });
        Self::Paths { purpose, target, is_held: false, prefix, holes: holes.collect() }
    }

    /// How much of each path it asks for.
    pub fn extent(&self) -> Extent {
        let is_for_tops = matches!(self, Self::Paths { prefix: TOP_PREFIX, .. });
        if is_for_tops { Extent::Tops } else { Extent::Whole }
    }

    /// Who waits for it, unless it is a probe.
    pub fn purpose(&self) -> Option<Purpose> {
        match self {
            Self::Status => None,
            Self::Paths { purpose, .. } | Self::Nodes { purpose, .. } => Some(*purpose),
            Self::Subtree { .. } => Some(Purpose::Fill),
        }
    }

    /// How many keys or nodes it names, or is likely to.
    pub fn items(&self) -> usize {
        match self {
            Self::Status => 0,
            Self::Paths { holes, .. } => holes.iter().map(|hole| hole.keys.len()).sum(),
            Self::Nodes { ids, .. } => ids.len(),
            Self::Subtree { .. } => 1,
        }
    }

    /// The most bytes that an honest reply can have.
    pub fn max_reply(&self) -> usize {
        let item = match self {
            Self::Subtree { .. } => 96 * MAX_LEAVES,
            // A hash at each of 256 levels, their shape, and a leaf.
            _ => 8400,
        };
        (64 + item * self.items()).min(MAX_REPLY_BYTES)
    }

    /// Its bytes.
    pub fn encode(&self) -> Bytes {
        let mut out = vec![VERSION];
        match self {
            Self::Status => out.put_u8(STATUS),
            Self::Paths { purpose, target, is_held, prefix, holes } => {
                out.put_slice(&[PATHS, *purpose as u8]);
                put_target(&mut out, target);
                out.put_u8(*prefix as u8 | (u8::from(*is_held) * IS_HELD));
                for hole in holes {
                    for key in &hole.keys {
                        put_depth(&mut out, hole.position.depth());
                        out.put_slice(&key.0[..*prefix]);
                    }
                }
            }
            Self::Nodes { purpose, ids } => {
                out.put_slice(&[NODES, *purpose as u8]);
                ids.iter().for_each(|id| put_id(&mut out, id));
            }
            Self::Subtree { target, id, shape } => {
                out.put_u8(SUBTREE);
                put_target(&mut out, target);
                put_id(&mut out, id);
                match shape {
                    Shape::Levels(levels) => out.put_slice(&[0, *levels as u8]),
                    Shape::Leaves => out.put_u8(1),
                    Shape::Compare(fingerprints) => {
                        out.put_u8(3);
                        fingerprints.encode_into(id.position, &mut out);
                    }
                    Shape::Changes(parts, digest) => {
                        out.put_u8(2);
                        parts.encode_into(id.position, &mut out);
                        digest.encode_into(&mut out);
                    }
                }
            }
        }
        out.into()
    }

    /// Reads one request from a stranger.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, WireError> {
        let bytes = &mut bytes;
        check_version(bytes)?;
        let request = match bytes.try_get_u8()? {
            STATUS => Self::Status,
            PATHS => {
                let (purpose, target) = (get_purpose(bytes)?, get_target(bytes)?);
                let byte = bytes.try_get_u8()?;
                let (is_held, prefix) = (byte & IS_HELD != 0, usize::from(byte & !IS_HELD));
                Self::Paths { purpose, target, is_held, prefix, holes: get_holes(bytes, prefix)? }
            }
            NODES => Self::Nodes { purpose: get_purpose(bytes)?, ids: get_list(bytes, get_id)? },
            SUBTREE => {
                let (target, id) = (get_target(bytes)?, get_id(bytes)?);
                Self::Subtree { target, id, shape: get_shape(id.position, bytes)? }
            }
            _ => return Err(WireError::Malformed("unknown request")),
        };
        check_end(bytes)?;
        Ok(request)
    }
}

fn get_purpose(bytes: &mut &[u8]) -> Result<Purpose, WireError> {
    let purposes = [Purpose::Witness, Purpose::Query, Purpose::Fill];
    let purpose = purposes.get(usize::from(bytes.try_get_u8()?));
    purpose.copied().ok_or(WireError::Malformed("unknown purpose"))
}

fn put_target(out: &mut Vec<u8>, target: &Target) {
    out.put_u64(target.height);
    out.put_slice(&target.root.0);
}

fn get_target(bytes: &mut &[u8]) -> Result<Target, WireError> {
    Ok(Target { height: bytes.try_get_u64()?, root: Hash(get_padded(bytes, 32)?) })
}

/// One byte, but for the two greatest of the 257 depths.
fn put_depth(out: &mut Vec<u8>, depth: usize) {
    match depth.checked_sub(255) {
        None => out.put_u8(depth as u8),
        Some(rest) => out.put_slice(&[255, rest as u8]),
    }
}

fn get_depth(bytes: &mut &[u8]) -> Result<usize, WireError> {
    match bytes.try_get_u8()? {
        255 => Ok(255 + usize::from(bytes.try_get_u8()?)),
        depth => Ok(depth.into()),
    }
}

fn put_position(out: &mut Vec<u8>, position: &Position) {
    put_depth(out, position.depth());
    out.put_slice(position.prefix());
}

fn get_position(bytes: &mut &[u8]) -> Result<Position, WireError> {
    let depth = get_depth(bytes)?;
    let prefix = bytes.split_off(..depth.div_ceil(8)).ok_or(WireError::Truncated)?;
    Position::from_prefix(prefix, depth).ok_or(WireError::Malformed("no such position"))
}

fn put_id(out: &mut Vec<u8>, id: &NodeId) {
    put_position(out, &id.position);
    out.put_slice(&id.hash.0);
}

fn get_id(bytes: &mut &[u8]) -> Result<NodeId, WireError> {
    Ok(NodeId { position: get_position(bytes)?, hash: Hash(get_padded(bytes, 32)?) })
}

/// Items up to the end of the message.
fn get_list<T>(
    bytes: &mut &[u8],
    get: impl Fn(&mut &[u8]) -> Result<T, WireError>,
) -> Result<Vec<T>, WireError> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        if items.len() == MAX_KEYS {
            return Err(WireError::Malformed("too many items"));
        }
        items.push(get(bytes)?);
    }
    Ok(items)
}

fn get_holes(bytes: &mut &[u8], prefix: usize) -> Result<Vec<Asked>, WireError> {
    let paths = get_list(bytes, |bytes| {
        let (depth, key) = (get_depth(bytes)?, Key(get_padded(bytes, prefix)?));
        if depth > 8 * prefix {
            return Err(WireError::Malformed("a hole is deeper than its key is long"));
        }
        Ok((Position::of(&key, depth), key))
    })?;
    let holes = paths
        .chunk_by(|a, b| a.0 == b.0)
        .map(|run| Asked { position: run[0].0, keys: run.iter().map(|(_, key)| *key).collect() });
    Ok(holes.collect())
}

fn get_shape(top: Position, bytes: &mut &[u8]) -> Result<Shape, WireError> {
    match bytes.try_get_u8()? {
        0 => match usize::from(bytes.try_get_u8()?) {
            levels @ 1..=MAX_LEVELS => Ok(Shape::Levels(levels)),
            _ => Err(WireError::Malformed("no such number of levels")),
        },
        1 => Ok(Shape::Leaves),
        2 => Ok(Shape::Changes(Parts::decode(top, bytes)?, Digest::decode(bytes)?)),
        3 => Ok(Shape::Compare(Fingerprints::decode(top, bytes)?)),
        _ => Err(WireError::Malformed("unknown shape")),
    }
}
