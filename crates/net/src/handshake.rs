//! Which build a node runs, and whether two nodes can work together. No I/O.
//!
//! Every request, and every refusal for this reason, carries a [`Greeting`]. Two nodes work together
//! if both speak the protocol in force, which is the newer of the two that they know to be. So a
//! node that is behind is let in to learn of a switch, provided that it can follow it.

use std::{
    collections::HashSet,
    fmt,
    hash::Hash,
    ops::RangeInclusive,
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// Nodes send the messages of this protocol also on a chain that keeps the ledger's rules of protocol 1.
const OLDEST_MESSAGES: u32 = 2;
const MAX_VERSION_LEN: usize = 40;
/// A mismatch is logged once for each build in this time, and for so many builds at most.
const REPORT_EVERY: Duration = Duration::from_mins(10);
const REPORTED_BUILDS: usize = 32;

/// A release of the node, and the protocols that it speaks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Build {
    /// Such as `0.2.0`.
    pub version: String,
    /// A release that brings a protocol also speaks the one before.
    pub protocols: RangeInclusive<u32>,
    /// Empty in a greeting, and from builds that do not tell.
    #[serde(flatten)]
    pub source: Source,
}

/// What a build was made from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Source {
    /// A hash of the files follows if they are not those of a commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commit: Option<String>,
    /// Cargo's, of which a build for production has none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub features: Vec<String>,
}

static SOURCE: OnceLock<Source> = OnceLock::new();

impl Source {
    /// Says that this is the running build's. It counts only before the first [`Build::this`].
    pub fn declare(self) {
        let _ = SOURCE.set(self);
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.commit.iter().try_for_each(|it| write!(f, ", commit {}", it.escape_debug()))?;
        self.features.iter().try_for_each(|it| write!(f, ", with {}", it.escape_debug()))
    }
}

impl Build {
    /// The one that is running.
    pub fn this() -> &'static Self {
        static THIS: LazyLock<Build> = LazyLock::new(|| {
            let version = env!("CARGO_PKG_VERSION");
            let source = SOURCE.get().cloned().unwrap_or_default();
            // With this variable, one binary can play both releases in a test.
            #[cfg(feature = "adversary")]
            if std::env::var_os("KESTREL_AS_EARLIER_RELEASE").is_some() {
                return Build { version: format!("{version}-earlier"), protocols: 1..=2, source };
            }
            Build { version: version.into(), protocols: 1..=3, source }
        });
        &THIS
    }

    /// Whether it can take part in a chain on which `protocol` is in force.
    pub fn speaks(&self, protocol: u32) -> bool {
        self.protocols.contains(&protocol)
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (version, oldest, newest) =
            (self.version.escape_debug(), self.protocols.start(), self.protocols.end());
        match oldest == newest {
            true => write!(f, "{version} (protocol {oldest}{})", self.source),
            false => write!(f, "{version} (protocols {oldest} to {newest}{})", self.source),
        }
    }
}

/// What a node says of itself: `VERSION OLDEST NEWEST IN_FORCE`. Later releases may add words.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Greeting {
    pub build: Build,
    pub in_force: u32,
}

impl Greeting {
    /// That of this build, on a chain that is known to have reached `protocol`.
    pub fn own(protocol: u32) -> Self {
        Self { in_force: protocol.max(OLDEST_MESSAGES), build: Build::this().clone() }
    }

    pub fn encode(&self) -> String {
        let Build { version, protocols, .. } = &self.build;
        format!("{version} {} {} {}", protocols.start(), protocols.end(), self.in_force)
    }

    /// `None` also for the releases before 0.2.0, which knew of no protocols.
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let version = words.next().filter(|it| it.len() <= MAX_VERSION_LEN)?.into();
        let mut number = || words.next()?.parse().ok();
        Some(Self {
            build: Build { version, protocols: number()?..=number()?, source: Source::default() },
            in_force: number()?,
        })
    }

    pub fn fits(&self, other: &Self) -> bool {
        let in_force = self.in_force.max(other.in_force);
        self.build.speaks(in_force) && other.build.speaks(in_force)
    }

    /// The rest of a sentence about a peer that does not fit.
    pub fn mismatch(&self, other: Option<&Self>) -> String {
        let own = &self.build;
        let Some(Self { build, in_force }) = other else {
            return format!("runs a release before 0.2.0, and this node {own}: upgrade that node");
        };
        if *build.protocols.end() < OLDEST_MESSAGES {
            return format!(
                "runs {build}, such as the build 385e602, whose messages {own} does not speak: upgrade that node"
            );
        }
        let in_force = self.in_force.max(*in_force);
        let (who, says) =
            if own.speaks(in_force) { ("that", "") } else { ("this", "it says that ") };
        format!(
            "runs {build} and this node {own}, but {says}the chain is at protocol {in_force}: upgrade {who} node"
        )
    }
}

/// What was logged lately.
#[derive(Default)]
pub(crate) struct Reported<T>(Option<Instant>, HashSet<T>);

impl<T: Hash + Eq> Reported<T> {
    pub fn is_news(&mut self, it: T, now: Instant) -> bool {
        if self.0.is_none_or(|since| now - since >= REPORT_EVERY) {
            *self = Self(Some(now), HashSet::new());
        }
        self.1.len() < REPORTED_BUILDS && self.1.insert(it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn greeting(text: &str) -> Greeting {
        Greeting::parse(text).unwrap()
    }

    #[test]
    fn neighbouring_releases_fit_until_the_switch() {
        let [old, new, switched, later] =
            ["0.2.0 1 2 2", "0.3.0 1 3 2", "0.3.0 1 3 3", "0.4.0 3 4 3 more"].map(greeting);
        for (one, other, fit) in [
            (&old, &new, true),
            (&new, &switched, true),
            (&new, &later, true),
            (&old, &switched, false),
            (&old, &later, false),
        ] {
            assert_eq!((one.fits(other), other.fits(one)), (fit, fit));
        }
        assert!(old.mismatch(Some(&switched)).ends_with("protocol 3: upgrade this node"));
        assert!(switched.mismatch(Some(&old)).ends_with("protocol 3: upgrade that node"));
        assert_eq!(Greeting::parse("1"), None);
        assert_eq!(greeting(&switched.encode()), switched);
    }

    #[test]
    fn a_build_with_only_protocol_1_is_refused_also_on_a_chain_of_protocol_1() {
        let (own, old) = (Greeting::own(1), greeting("0.2.0-dev 1 1 1"));
        assert!(!own.fits(&old) && !old.fits(&own));
        assert!(own.mismatch(Some(&old)).ends_with("does not speak: upgrade that node"));
    }

    #[test]
    fn a_stranger_cannot_fill_the_log() {
        let (mut reported, start) = (Reported::default(), Instant::now());
        let mut lines = |at| {
            let builds = (0..1000).map(|number| greeting(&format!("{} 9 9 9", number / 2)));
            builds.filter(|it| reported.is_news(Some(it.build.clone()), at)).count()
        };
        assert_eq!([start, start, start + REPORT_EVERY].map(&mut lines), [32, 0, 32]);
    }
}
