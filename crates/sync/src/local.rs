//! What a node can prove without asking anyone. Its syncer and its server share this.

pub(crate) mod prefixes;
pub(crate) mod reading;
pub(crate) mod recent;
pub(crate) mod source;

use std::sync::Arc;

use kestrel_store::{Reads, Store, Version};
use kestrel_trie::{Key, LoosePaths, Paths, Update};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::prefixes::Prefixes;
use self::reading::KeyGroup;
use self::recent::{Piece, Recent, Stale};
use self::source::Sources;
use crate::params::load::KEYS_A_GROUP;
use crate::priority::Priority;
use crate::wire::Target;

pub(crate) struct Local {
    pub store: Store,
    pub recent: Mutex<Recent>,
    pub sources: Mutex<Sources>,
    under_way: Mutex<Vec<UnderWay>>,
    /// Told of each block that is executed.
    executions: watch::Sender<()>,
}

/// A load whose result will be kept.
#[derive(Clone)]
struct UnderWay {
    height: u64,
    keys: Prefixes,
    groups: Arc<[Arc<KeyGroup>]>,
    /// Closed when the load ends.
    ended: watch::Receiver<()>,
}

/// A load counts as under way until this is dropped.
pub(crate) struct Announced(Arc<Local>, watch::Sender<()>);

impl Announced {
    /// Lets others read its `groups` too.
    pub fn share(&self, groups: &Arc<[Arc<KeyGroup>]>) {
        let mut under_way = self.0.under_way.lock();
        under_way.iter_mut().filter(|it| self.is(it)).for_each(|it| it.groups = groups.clone());
    }

    fn is(&self, load: &UnderWay) -> bool {
        load.ended.same_channel(&self.1.subscribe())
    }
}

impl Drop for Announced {
    fn drop(&mut self) {
        self.0.under_way.lock().retain(|load| !self.is(load));
    }
}

/// Where the paths of a load are to come from.
pub(crate) struct Needs {
    /// The keys to read or fetch.
    pub keys: Vec<Key>,
    /// What is in memory. The load holds on to it, since it may expire meanwhile.
    pub kept: Vec<LoosePaths>,
    pub stale: Stale,
    /// The keys that the `others` are bringing.
    pub awaited: Vec<Key>,
    pub others: Vec<watch::Receiver<()>>,
    /// What those are reading from the store.
    pub their_groups: Vec<Arc<KeyGroup>>,
}

/// Where some paths are, or will be.
pub(crate) enum Holder {
    Memory(Paths),
    Group(Arc<KeyGroup>),
}

impl Holder {
    pub fn group(&self) -> Option<&Arc<KeyGroup>> {
        if let Self::Group(group) = self { Some(group) } else { None }
    }

    pub fn paths(&self) -> Option<&Paths> {
        match self {
            Self::Memory(paths) => Some(paths),
            Self::Group(group) => group.held().map(|held| &held.paths),
        }
    }
}

impl Local {
    pub fn new(store: Store, recent_bytes: usize) -> Arc<Self> {
        let recent = Recent::new(recent_bytes).into();
        let (sources, under_way, executions) = Default::default();
        Arc::new(Self { store, recent, sources, under_way, executions })
    }

    /// The block at `height` has made `update`.
    pub fn add_block(&self, height: u64, update: &Update) {
        let keys = Prefixes::of(update.after().leaves().map(|leaf| &leaf.key));
        self.recent.lock().add_block(height, keys, update, !self.store.is_complete());
        self.executions.send_replace(());
    }

    pub fn add_pieces(&self, height: u64, pieces: Vec<Piece>) {
        let keys = Prefixes::union(pieces.iter().map(|(keys, _)| keys));
        self.recent.lock().add_pieces(height, keys, pieces);
    }

    /// How many sets of paths are in memory or under way.
    pub fn sets(&self) -> usize {
        let under_way = self.under_way.lock().len();
        under_way + self.recent.lock().reads()
    }

    /// Who has which of the sorted `keys`, under whatever version, and those that nobody has or is reading.
    pub fn holders(&self, mut keys: Vec<Key>) -> (Vec<(Vec<Key>, Holder)>, Vec<Key>) {
        let (under_way, recent) = (self.under_way.lock().clone(), self.recent.lock().clone());
        let mut holders = Vec::new();
        for load in under_way {
            let mut held = load.keys.take_from(&mut keys);
            for group in load.groups.iter() {
                let some = group.prefixes.take_from(&mut held);
                holders.extend((!some.is_empty()).then(|| (some, Holder::Group(group.clone()))));
            }
            keys.append(&mut held);
            keys.sort();
        }
        recent.take_held(&mut keys, |some, paths| {
            holders.extend((!some.is_empty()).then(|| (some, Holder::Memory(paths.clone()))));
        });
        (holders, keys)
    }

    /// Waits until this node has executed all of the `blocks`.
    pub async fn executed(&self, blocks: &[Target]) {
        let has_all = |(): &()| blocks.iter().all(|it| self.recent.lock().has_executed(*it));
        // The sender is in `self`, so this cannot fail.
        let _ = self.executions.subscribe().wait_for(has_all).await;
    }

    /// What is lacking for a load of the sorted `keys`. It is under way from now on, so of two
    /// that begin together, one sees the other.
    ///
    /// A block waits for another load only if it wants at least half of that one's keys. Otherwise
    /// one that a false hint began could hold up a block with which it shares a single key.
    pub fn begin(
        self: &Arc<Self>,
        target: Target,
        keys: &[Key],
        priority: Priority,
    ) -> (Needs, Announced) {
        let (sender, ended) = watch::channel(());
        let own = Prefixes::of(keys.iter());
        let own = UnderWay { height: target.height, keys: own, groups: Arc::default(), ended };
        let under_way = {
            let mut all = self.under_way.lock();
            let earlier = all.clone();
            all.push(own);
            earlier
        };
        // In this order, a load that ends meanwhile is seen at least once.
        let recent = self.recent.lock().clone();
        let (mut cover, mut others) = (recent.cover(target, keys), Vec::new());
        if priority == Priority::Ahead {
            cover.give_up_stale();
        }
        let (mut their_groups, mut awaited) = (Vec::new(), cover.rest.clone());
        for load in under_way {
            let is_worth_it =
                priority == Priority::Ahead || 2 * load.keys.count_in(keys) >= load.keys.len();
            if is_worth_it && cover.take(load.height, &load.keys) {
                others.push(load.ended);
                their_groups.extend(load.groups.iter().cloned());
            }
        }
        awaited.retain(|key| !others.is_empty() && cover.rest.binary_search(key).is_err());
        let (kept, stale) = (cover.pieces(), cover.stale());
        let needs = Needs { kept, stale, keys: cover.rest, awaited, others, their_groups };
        (needs, Announced(self.clone(), sender))
    }

    /// What to gather the paths of the sorted `keys` from, as far as they are in memory.
    pub fn kept(&self, target: Target, keys: &[Key]) -> Vec<LoosePaths> {
        let recent = self.recent.lock().clone();
        recent.cover(target, keys).pieces()
    }

    /// Whether some of the sorted `keys` are not in memory, and this node is reading all of those anyway.
    pub fn is_loading_all(&self, version: &Version, keys: &[Key]) -> bool {
        let (under_way, recent) = (self.under_way.lock().clone(), self.recent.lock().clone());
        let mut cover = recent.cover(Target::of(version), keys);
        let lacks_any = !cover.rest.is_empty();
        for load in &under_way {
            load.groups.iter().for_each(|group| _ = cover.take(load.height, &group.prefixes));
        }
        lacks_any && cover.rest.is_empty()
    }

    /// The paths of the sorted `keys` for a peer. What this node has read or is reading for
    /// itself is not read again. `None` if it would take a read, and not `may_read`. It blocks.
    pub fn prove(&self, version: &Version, keys: &[Key], may_read: bool) -> Option<Paths> {
        let (under_way, recent) = (self.under_way.lock().clone(), self.recent.lock().clone());
        let (mut cover, mut groups) = (recent.cover(Target::of(version), keys), Vec::new());
        for load in &under_way {
            groups.extend(
                load.groups.iter().filter(|group| cover.take(load.height, &group.prefixes)),
            );
        }
        if cover.rest.len() == keys.len() {
            return may_read.then(|| self.read_for_peer(version, keys));
        }
        let (rest, mut pieces) = (std::mem::take(&mut cover.rest), cover.pieces());
        if !may_read && !rest.is_empty() {
            return None;
        }
        let held = groups
            .iter()
            .filter_map(|group| if may_read { group.read().ok() } else { group.held() });
        pieces.extend(held.map(|held| held.paths.clone().into()));
        if !rest.is_empty() {
            pieces.push(self.read_for_peer(version, &rest).into());
        }
        let (paths, lacking) = Paths::gather(version.root(), keys, &pieces);
        if lacking.is_empty() {
            return Some(paths);
        }
        let read = may_read.then(|| version.paths(&lacking, Reads::All))?;
        Some(Paths::gather(version.root(), keys, &[paths, read]).0)
    }

    /// A peer that asks for many paths has mostly just heard of a block sooner than this node.
    fn read_for_peer(&self, version: &Version, keys: &[Key]) -> Paths {
        let paths = version.paths(keys, Reads::All);
        if keys.len() > KEYS_A_GROUP
            && self.store.is_complete()
            && self.recent.lock().has_room_to_spare()
        {
            let keys = Prefixes::of(keys.iter());
            self.recent.lock().add_paths(version.height(), keys, paths.clone(), false);
        }
        paths
    }
}
