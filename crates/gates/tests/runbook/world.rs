//! Nodes and archives as sets of heights, which ask the real gates. No I/O, and one step is a second.

use std::time::Duration;

use kestrel_gates::{
    Listed, Own, Parts, ReadBack, Reliance, Report,
    copies::{Claim, Holdings, LastReading, Offer, Offers, Rule, Set, without},
};
use kestrel_ledger::MeshKey;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

pub const TOP: u64 = 6;
/// Stands for the state, where the others are the heights of blocks.
pub const STATE: u64 = 0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    Absent,
    Sound,
    /// Nobody knows that yet.
    Rotten,
    /// Sound, but reads of it fail for now.
    Unreadable,
    /// Sound, on a disk that is not mounted.
    Unmounted,
}

pub type Disk = [Stored; TOP as usize + 1];

pub fn items(disk: &Disk, has: impl Fn(Stored) -> bool) -> Set {
    (0..=TOP).filter(|it| has(disk[*it as usize])).map(|it| it..=it).collect()
}

fn parts(items: Set) -> Parts {
    let state = items.contains(&STATE);
    Parts { state, blocks: without(items, &Set::from([STATE..=STATE])), headers: Set::new() }
}

fn listed(disk: &Disk) -> Set {
    items(disk, |it| matches!(it, Stored::Sound | Stored::Rotten))
}

fn meet_rot(disk: &mut Disk) {
    disk.iter_mut().filter(|it| **it == Stored::Rotten).for_each(|it| *it = Stored::Absent);
}

pub struct Node {
    pub disk: Disk,
    /// What it has written or read since its start.
    pub confirmed: Set,
    pub read: LastReading,
    pub reliance: Reliance,
    pub fetches: bool,
    pub hangs: bool,
    /// It holds nothing, and says that it has just read everything.
    pub lies: bool,
}

pub struct World {
    /// The validators come first.
    pub nodes: Vec<Node>,
    pub validators: usize,
    /// With any, all nodes but the `keeper` leave their blocks to them.
    pub archives: Vec<Disk>,
    pub keeper: usize,
    pub declared_lost: Set,
    pub now: Instant,
    pub rng: ChaCha8Rng,
}

impl World {
    pub fn is_bounded(&self, node: usize) -> bool {
        !self.archives.is_empty() && node != self.keeper
    }

    fn rule(&self, node: usize) -> Rule {
        let faults = (self.validators - 1) / 3;
        Rule { faults, is_validator: node < self.validators, now: self.now }
    }

    pub fn offers(&self, asker: usize) -> Offers<usize> {
        let offer = |(index, node): (usize, &Node)| {
            let (confirmed, read) = if node.lies {
                (Set::from([0..=TOP]), LastReading::Since(self.now))
            } else {
                (&listed(&node.disk) & &node.confirmed, node.read)
            };
            let drops_sooner = self.is_bounded(index) && !self.is_bounded(asker);
            let claim = Claim {
                key: MeshKey([index as u8; 32]),
                is_validator: index < self.validators,
                is_named: index == self.keeper && self.is_bounded(asker),
                at: self.now,
                intent: None,
                top: Some(TOP),
                has_state: node.lies || listed(&node.disk).contains(&STATE),
                state_read: read,
                archive_read: read,
                blocks: if drops_sooner { Set::new() } else { parts(confirmed).blocks },
                headers: Set::new(),
            };
            let mut served = parts(listed(&node.disk)).blocks;
            served.extend(self.archives.iter().filter(|_| self.is_bounded(index)).flat_map(listed));
            (index, Offer { served, claim: Some(claim) })
        };
        let answers = |(index, node): &(usize, &Node)| *index != asker && !node.hangs;
        let by_peer = self.nodes.iter().enumerate().filter(answers).map(offer).collect();
        Offers { by_peer, known_to: Some(TOP) }
    }

    /// What two of the places of a bounded node say that they have.
    fn listed_twice(&self, node: usize) -> Listed {
        let keeper = Some(&self.nodes[self.keeper]).filter(|it| !it.hangs).map(|it| &it.disk);
        let places = Vec::from_iter(self.archives.iter().chain(keeper).map(listed));
        let is_twice = |it: &u64| places.iter().filter(|place| place.contains(it)).count() >= 2;
        let heights = (1..=TOP).filter(|it| self.is_bounded(node) && is_twice(it));
        Listed::new(heights.map(|it| it..=it).collect())
    }

    /// Reads the places of a bounded node.
    pub fn read_back(&mut self, node: usize) -> ReadBack {
        if self.is_bounded(node) {
            self.archives.iter_mut().for_each(meet_rot);
            self.read_disk(self.keeper);
        }
        ReadBack::new(self.now, self.listed_twice(node).heights().clone())
    }

    pub fn read_disk(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        if !node.hangs {
            meet_rot(&mut node.disk);
            (node.confirmed, node.read) = (listed(&node.disk), LastReading::Since(self.now));
        }
    }

    fn own(&self, node: usize) -> Own {
        let Node { disk, confirmed, .. } = &self.nodes[node];
        Own {
            top: TOP,
            kept: parts(Set::from([0..=TOP])),
            held: parts(listed(disk)),
            confirmed: parts(confirmed & &listed(disk)),
            doubted: parts(items(disk, |it| it == Stored::Unreadable)),
            given_up: self.offers(node).given_up(&self.declared_lost, self.rule(node)),
        }
    }

    /// What the node knows, once it has taken in the news.
    pub fn report(&mut self, node: usize) -> Report<'static> {
        let (own, offers, rule) = (self.own(node), self.offers(node), self.rule(node));
        let lacking =
            without(without(own.kept.blocks.clone(), &own.held.blocks), &own.given_up.blocks);
        let holdings = Holdings {
            blocks: Some(own.held.blocks.clone()),
            wanted_blocks: Some(self.listed_twice(node).leaves_to_fetch(lacking)),
            wanted_headers: Set::new(),
        };
        let Node { reliance, fetches, .. } = &mut self.nodes[node];
        reliance.observe(&own, self.now);
        reliance.count_peers(&offers, rule, *fetches);
        Report {
            is_validator: rule.is_validator,
            ready: true,
            complete: own.held.state,
            fill_off: !*fetches,
            history_copies: offers.history(&holdings, *fetches, rule),
            unread: Some(reliance.unread(&own)),
            other_copies: Some(offers.count(rule).state_copies() as u64),
            max_faulty: rule.faults as u64,
            quorum_margin: Some(1),
            ..Report::default()
        }
    }

    pub fn is_safe_to_wipe(
        &mut self,
        node: usize,
        since: Instant,
        archives: Option<ReadBack>,
    ) -> bool {
        let report = self.report(node);
        let at_stake = self.nodes[node].reliance.at_stake(&self.own(node));
        let archives = archives.map(|it| it.still(&self.listed_twice(node)));
        let offers = self.offers(node);
        let left = offers.read_since(since, self.rule(node)).after_wipe(at_stake, archives, &[]);
        report.safe_to_wipe(&left).is_ok()
    }

    /// A second passes, in which a little is fetched, and a few nodes read their disks.
    pub fn step(&mut self) {
        self.now += Duration::from_secs(1);
        let sources = self.nodes.iter().filter(|it| !it.hangs).map(|it| &it.disk);
        let sound = |disk| items(disk, |it| it == Stored::Sound);
        let supplied = Set::from_iter(sources.chain(&self.archives).flat_map(sound));
        let in_an_archive = Set::from_iter(self.archives.iter().flat_map(listed));
        for index in 0..self.nodes.len() {
            let item = self.rng.random_range(0..=TOP);
            let is_left = self.is_bounded(index) && in_an_archive.contains(&item);
            let node = &mut self.nodes[index];
            let stored = &mut node.disk[item as usize];
            if node.fetches && !is_left && *stored == Stored::Absent && supplied.contains(&item) {
                *stored = Stored::Sound;
                node.confirmed.insert(item..=item);
            }
            if self.rng.random_ratio(1, 12) {
                self.read_disk(index);
            }
        }
        for archive in &mut self.archives {
            let height = self.rng.random_range(1..=TOP);
            if archive[height as usize] == Stored::Absent && supplied.contains(&height) {
                archive[height as usize] = Stored::Sound;
            }
        }
    }

    pub fn disks(&mut self) -> impl Iterator<Item = &mut Disk> {
        self.nodes.iter_mut().map(|it| &mut it.disk).chain(&mut self.archives)
    }

    /// All that has a sound copy anywhere, whether or not that can be read now.
    pub fn existing(&mut self) -> Set {
        let is_sound = |it| !matches!(it, Stored::Absent | Stored::Rotten);
        self.disks().flat_map(|disk| items(disk, is_sound)).collect()
    }
}
