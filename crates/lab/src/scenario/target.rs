//! How a scenario names nodes. The roster resolves a target when its step is reached.

use serde::{Deserialize, Serialize};

use super::{Node, Span};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "a node's number, a group's name, a list, or { of, except, count, share, random }"
)]
pub enum Target {
    Node(Node),
    Group(Group),
    Union(Vec<Target>),
    Part(Box<Part>),
}

/// Some of a target's nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub of: Target,
    pub except: Option<Target>,
    /// Keeps only this many: the last ones, unless `random`.
    pub count: Option<usize>,
    /// The same as a share of the nodes, rounded up.
    pub share: Option<Span>,
    #[serde(default)]
    pub random: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    Everyone,
    /// The validators as of now, added ones included.
    Validators,
    Followers,
    Joiners,
    /// Everyone but the joiners.
    Full,
    /// The validator whose proposal is due next.
    Leader,
    /// As many validators as may be faulty, drawn from the running ones that are not joiners.
    Third,
    /// As many validators as may be faulty: all that now aggregate polls, and others as in `Third`.
    Aggregators,
    /// One running node, drawn at random.
    Any,
    Running,
    /// Running, and not told to misbehave.
    Honest,
    /// Nodes that ran, and are not running or paused now.
    Killed,
    Paused,
    /// The nodes of the last step that had any.
    Same,
}

impl Target {
    pub fn of(nodes: &[Node]) -> Self {
        Self::Union(nodes.iter().copied().map(Self::Node).collect())
    }

    pub fn names(&self, wanted: Group) -> bool {
        match self {
            Self::Node(_) => false,
            Self::Group(group) => *group == wanted,
            Self::Union(targets) => targets.iter().any(|it| it.names(wanted)),
            Self::Part(part) => part.except.iter().chain([&part.of]).any(|it| it.names(wanted)),
        }
    }
}
