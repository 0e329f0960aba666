//! Which entries of the folders in `data/` a node has made.
//!
//! Each folder may be the root of a disk that has the operator's files too. No command moves or deletes those.

use std::{
    io,
    path::{Path, PathBuf},
};

use regex::bytes::Regex;

use super::Home;

pub(super) const STAMP: &str = "origin-";

const IN_ANY: &[&str] = &[
    r"origin-([0-9]+(\.[0-9]+)?|running(-draft)?|(inode|born|boot)-[0-9a-f]+(-at-[0-9]+)?)|key-[0-9a-f]{64}(\.votes)?",
    "restoring|(device-check|probe)-[0-9a-f]{16}",
];

/// The last lines of each list have the names that only earlier builds gave.
const IN_STATE: &[&str] = &[
    r"[0-9]+\.format|[0-9a-f]{64}\.chain|fetched-genesis",
    r"[0-9a-f]{16}(\.log|\.synced|-[-0-9a-f]+\.(run|seal))|[0-9a-f]{8}\.(heap|draft|scratch)",
    #[cfg(feature = "filler")]
    r"recipe|[-0-9a-f]+\.(run|draft)\.computed",
    r"[-0-9a-f]+\.(anchor|gap|rewrites|rewind|trial)|checkpoint\.[01]|lost-sectors|putting-back",
    "(rewound|replaced|put-back)-[0-9]+|((later|spare)-[0-9]+|unread)-.+",
];
const IN_CHAIN: &[&str] = &[
    r"[0-9]{10,}\.((blocks|headers)-v[0-9]+|(headers-)?damaged[0-9]+)|handovers(-copy)?-v[0-9]+",
    r"checkpoint(\.json|-copy2?)|needs-protocol-[0-9]+|safety-violation-[-0-9a-f]+",
    "voted|blank|newcomer|no-block-yet|wiped|undecided|waymarks-v[0-9]+|turn-to-(stop|wipe)-[0-9]+",
    "readings-v[0-9]+",
    r"disputed-v1|checkpoint\.new|[0-9]{10,}\.new",
];
const IN_CONSENSUS: &[&str] = &[
    r"votes\.[0-9]+\.([ab](-draft)?|to-[0-9]+)|voted-[0-9]+|marks|doubted|\.hold",
    r"(copy-of-)?votes-[0-9]+|damage-reported(\.blocks|\.votes)?",
    "recent-[-a-z0-9]+-(key|value|metadata)",
];
const IN_INDEX: &[&str] = &[r"[0-9a-f]{16}\.(ids|accounts)-v[0-9]+"];

impl Home {
    /// The entries of `data/state` that are the node's, and not the operator's.
    pub fn state_entries(&self) -> io::Result<Vec<PathBuf>> {
        own_entries(&self.state_dir())
    }
}

/// Whether `file` is one by which a node notices that its data was copied.
pub fn is_stamp(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(STAMP))
}

pub(super) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    folder.read_dir()?.map(|entry| Ok(entry?.path())).collect()
}

/// The node's own entries in one of the four folders.
pub(super) fn own_entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let names = match folder.file_name().and_then(|it| it.to_str()) {
        Some("state") => IN_STATE,
        Some("chain") => IN_CHAIN,
        Some("consensus") => IN_CONSENSUS,
        Some("index") => IN_INDEX,
        _ => &[],
    };
    let pattern = format!(r"(?-u)^({})(\.new|\.unreadable)?$", [names, IN_ANY].concat().join("|"));
    let own = Regex::new(&pattern).expect("the patterns are constants");
    let mut entries = list(folder)?;
    entries.retain(|it| it.file_name().is_some_and(|it| own.is_match(it.as_encoded_bytes())));
    Ok(entries)
}
