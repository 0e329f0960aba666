//! The names of the store's files.

use std::fmt;

use kestrel_trie::Position;

/// The name of a file. Runs sort from the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Name {
    /// An empty file, whose name says how to read the others.
    Format(u32),
    /// A part of the log, from the frame with this sequence number on.
    Segment(u64),
    /// One subtree as it was after the frame `sequence`.
    Run {
        sequence: u64,
        number: u32,
    },
    Heap(u32),
    /// A part of the log of paths.
    Paths(u32),
    /// An empty file. That part could not be opened, and the log went on without it.
    Unread(u32),
    /// A run that is not finished.
    Draft(u32),
    /// A seal that is not finished, or a test of the device.
    Scratch(u32),
    /// An empty file. The log was durable up to this frame, so a loss before it is no torn end.
    Synced(u64),
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let (stem, kind) = name.split_once('.')?;
        let number = |text| u32::from_str_radix(text, 16).ok();
        let sequence = |text| u64::from_str_radix(text, 16).ok().filter(|it| *it < 1 << 62);
        let parsed = match (kind, stem.split_once('-')) {
            ("format", None) => Self::Format(stem.parse().ok()?),
            ("log", None) => Self::Segment(sequence(stem)?),
            ("run", Some((a, b))) => Self::Run { sequence: sequence(a)?, number: number(b)? },
            ("heap", None) => Self::Heap(number(stem)?),
            ("paths", None) => Self::Paths(number(stem)?),
            ("unread", None) => Self::Unread(number(stem)?),
            ("draft", None) => Self::Draft(number(stem)?),
            ("scratch", None) => Self::Scratch(number(stem)?),
            ("synced", None) => Self::Synced(sequence(stem)?),
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// Files of cells or paths, drafts and seals are numbered from 1, in the order in which they are begun.
    pub fn number(self) -> u32 {
        match self {
            Self::Run { number, .. } | Self::Heap(number) | Self::Paths(number) => number,
            Self::Unread(number) | Self::Draft(number) | Self::Scratch(number) => number,
            Self::Format(_) | Self::Segment(_) | Self::Synced(_) => 0,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Format(format) => write!(f, "{format}.format"),
            Self::Segment(first) => write!(f, "{first:016x}.log"),
            Self::Run { sequence, number } => write!(f, "{sequence:016x}-{number:08x}.run"),
            Self::Heap(number) => write!(f, "{number:08x}.heap"),
            Self::Paths(number) => write!(f, "{number:08x}.paths"),
            Self::Unread(number) => write!(f, "{number:08x}.unread"),
            Self::Draft(number) => write!(f, "{number:08x}.draft"),
            Self::Scratch(number) => write!(f, "{number:08x}.scratch"),
            Self::Synced(sequence) => write!(f, "{sequence:016x}.synced"),
        }
    }
}

/// The name of a seal, which says what is at stake even while the file cannot be read. Seals sort from
/// the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SealName {
    pub height: u64,
    pub number: u32,
    pub position: Position,
}

impl SealName {
    pub fn parse(name: &str) -> Option<Self> {
        let fields = Vec::from_iter(name.strip_suffix(".seal")?.split('-'));
        let [height, depth, prefix, number] = fields[..] else { return None };
        let parsed = Self {
            height: u64::from_str_radix(height, 16).ok()?,
            number: u32::from_str_radix(number, 16).ok()?,
            position: Position::from_prefix(&hex::decode(prefix).ok()?, depth.parse().ok()?)?,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for SealName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, number, position } = self;
        let (depth, prefix) = (position.depth(), hex::encode(position.prefix()));
        write!(f, "{height:016x}-{depth}-{prefix}-{number:08x}.seal")
    }
}
