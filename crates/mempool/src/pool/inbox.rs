//! What a leader has been sent for its turn, and how much more it wants.
//!
//! Each peer's address has a *lane*, and the lanes [share](super::shares) the block, weighted by the
//! backlogs that the peers say they have. Queues that are served in proportion to their lengths have
//! equal waits. A lane that fits in an equal share goes first, so that lies cannot make it fall behind.
//!
//! A peer may send only against [`Credit`], so the inbox holds about one block whatever the backlog.
//! Neither a transfer of a block in flight nor a *copy* of one that another lane has uses credit. A copy
//! is still kept, or whoever learnt of a transfer could hide it behind junk in a lane of its own.
//!
//! A transfer that does not apply takes no room in the block. It costs its lane turns and credit.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashSet;
use kestrel_ledger::{Transfer, TransferId};

use super::{
    batch::{Identified, units},
    history::History,
    shares::{Clock, Origin, Shares, in_turn},
};
use crate::{
    Round,
    params::{
        ANNOUNCED_BLOCKS, CREDIT_A_SUPPLIED, LANE_SHARES, LEAST_WANTED, MIN_BATCH, MIN_SHARE,
        MOST_LANES, REFUSED_TO_A_CREDIT, REFUSED_TURNS, RELAYED_BLOCKS,
    },
};

/// Whose lane it is. `None` is this node's own outbox.
pub(crate) type Source = Option<Origin>;

/// How much a leader wants of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Credit {
    /// The peer's part of what one block has room for.
    pub share: usize,
    /// How much of that it has used.
    pub used: usize,
}

impl Credit {
    /// How many more may be sent.
    pub fn room(self) -> usize {
        self.share.saturating_sub(self.used)
    }
}

/// One record. All of a unit's stand together, and share their fate.
#[derive(Clone)]
struct Item {
    id: TransferId,
    transfer: Transfer,
    is_first: bool,
    /// The turn for which it was sent, and the pool's clock at the time.
    round: Round,
    since: u64,
    uses_credit: bool,
    is_read: bool,
}

#[derive(Clone, Default)]
struct Lane {
    waiting: VecDeque<Item>,
    /// How many of those use credit.
    live: usize,
    /// What the peer last said it had in its outbox, and when.
    backlog: usize,
    heard: u64,
    /// What the draft has passed, how many of those it took, and how many did not apply.
    passed: Vec<Item>,
    taken: usize,
    refused: usize,
    time: usize,
}

impl Lane {
    fn len(&self) -> usize {
        self.waiting.len() + self.passed.len()
    }

    fn used(&self) -> usize {
        self.live + self.refused / REFUSED_TO_A_CREDIT
    }

    /// A backlog of junk gives no weight.
    fn weight(&self) -> usize {
        if 2 * self.refused > self.taken { 0 } else { self.backlog }
    }

    /// Where the first unit begins that is not before `at`.
    fn unit_from(&self, at: usize) -> usize {
        (at..).find(|at| self.waiting.get(*at).is_none_or(|it| it.is_first)).unwrap_or(at)
    }

    /// Undoes all that a draft has done.
    fn rewind(&mut self) {
        self.passed.drain(..).rev().for_each(|item| self.waiting.push_front(item));
        (self.taken, self.refused, self.time) = (0, 0, 0);
        self.recount();
    }

    fn recount(&mut self) {
        self.live = self.waiting.iter().filter(|item| item.uses_credit).count();
    }
}

#[derive(Clone)]
pub(crate) struct Inbox {
    lanes: BTreeMap<Source, Lane>,
    held: HashSet<TransferId>,
    /// The most transfers that this node would put in a block, and the most that it may ever want.
    pub limit: usize,
    most: usize,
    /// How much of the block the draft has filled, and whether it last got less than it asked for.
    filled: usize,
    has_run_dry: bool,
}

impl Inbox {
    /// One that holds about `capacity` transfers at most.
    pub fn new(capacity: usize) -> Self {
        let most = capacity / (2 * LANE_SHARES);
        let (lanes, held, filled, has_run_dry) = Default::default();
        Self { lanes, held, limit: most, most, filled, has_run_dry }
    }

    fn peers(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(|(source, _)| source.is_some()).map(|(_, lane)| lane)
    }

    /// How many transfers came from peers.
    pub fn relayed(&self) -> usize {
        self.peers().map(Lane::len).sum()
    }

    /// From how many peers.
    pub fn origins(&self) -> usize {
        self.peers().filter(|lane| lane.len() > 0).count()
    }

    pub fn holds(&self, id: &TransferId) -> bool {
        self.held.contains(id)
    }

    /// Notes a backlog that is told some turns before any of it is sent. Otherwise each of hundreds of
    /// peers would hear that it is alone. A small one may be final by then, and shrinks no share.
    pub fn announce(&mut self, source: Source, backlog: usize, clock: u64) {
        if backlog > MIN_BATCH || self.lanes.contains_key(&source) {
            self.lane(source, backlog, clock);
        }
    }

    fn lane(&mut self, source: Source, backlog: usize, clock: u64) -> &mut Lane {
        let lane = self.lanes.entry(source).or_default();
        (lane.backlog, lane.heard) = (backlog, clock);
        lane
    }

    /// How many transfers it is worth having at hand, with so many in the block already. Blocks may end
    /// by time, far below the limit. And some transfers will not apply, so it is an eighth more.
    fn wanted(&self, filled: usize, history: &History) -> usize {
        let likely = LEAST_WANTED.max(history.block_size * 9 / 8);
        (likely.min(self.limit.saturating_sub(filled)) * 9 / 8).min(self.most)
    }

    /// A peer's part of `whole`. Parts are scaled down as far as all peers together would exceed it.
    fn share(&self, source: Source, backlog: usize, whole: usize) -> usize {
        let weight = self.lanes.get(&source).map_or(backlog, Lane::weight);
        let others = self.lanes.iter().filter(|(other, _)| **other != source);
        let weights = others.map(|(_, lane)| lane.weight()).chain([weight]);
        let shares = Shares::of(weights.clone());
        let offered: usize = weights.map(|it| it.min(shares.part(it, whole))).sum();
        let claimed = shares.part(weight, whole) * whole / offered.max(whole).max(1);
        claimed.max(self.earned(source, whole)).max(MIN_SHARE)
    }

    /// While the draft runs dry, twice the part of `whole` that a peer has supplied of the block. The others'
    /// backlogs may be lies, whose credit goes unused. It grows by steps, since they may only be further away.
    fn earned(&self, source: Source, whole: usize) -> usize {
        let lane = self.lanes.get(&source).filter(|_| self.has_run_dry);
        let supplied = lane.map_or(0, |it| it.taken.saturating_sub(it.refused));
        (whole * supplied / (self.filled / 2).max(supplied).max(1))
            .min(CREDIT_A_SUPPLIED * supplied)
    }

    /// That of a peer which says that it has this `backlog`.
    pub fn credit(&self, source: Source, backlog: usize, history: &History) -> Credit {
        Credit {
            share: self.share(source, backlog, self.wanted(self.filled, history)),
            used: self.lanes.get(&source).map_or(0, Lane::used),
        }
    }

    /// Those of a peer's batch that there is room for, and how many from its front that covers.
    pub fn admit(
        &self,
        origin: Origin,
        backlog: usize,
        batch: &[Identified],
        history: &History,
    ) -> (Vec<Identified>, usize) {
        let lane = self.lanes.get(&Some(origin));
        let share = self.share(Some(origin), backlog, self.wanted(0, history));
        // A peer's share may have shrunk since it was told.
        let mut room = (2 * share).saturating_sub(lane.map_or(0, Lane::used));
        let space = (LANE_SHARES * share)
            .saturating_sub(lane.map_or(0, |it| it.len().saturating_sub(it.taken)));
        let is_shut = lane.is_none() && self.lanes.len() >= MOST_LANES;
        let (mut admitted, mut at) = (Vec::new(), 0);
        for unit in units(batch) {
            if !history.is_void(unit) {
                let uses_credit = !self.holds(&unit[0].0) && !history.is_in_flight(&unit[0].1);
                // One unit may overdraw, or a long one would never fit a small share.
                if is_shut || admitted.len() >= space || uses_credit && room == 0 {
                    return (admitted, at);
                }
                room = room.saturating_sub(if uses_credit { unit.len() } else { 0 });
                admitted.extend_from_slice(unit);
            }
            at += unit.len();
        }
        (admitted, batch.len())
    }

    /// Keeps transfers with good signatures for the turn of `round`.
    pub fn add(
        &mut self,
        source: Source,
        (round, backlog): (Round, usize),
        batch: &[Identified],
        history: &History,
    ) {
        if batch.is_empty() {
            return;
        }
        self.lane(source, backlog, history.clock);
        let lane = self.lanes.entry(source).or_default();
        for unit in units(batch) {
            let (id, first) = &unit[0];
            let uses_credit =
                source.is_some() && self.held.insert(*id) && !history.is_in_flight(first);
            lane.live += if uses_credit { unit.len() } else { 0 };
            lane.waiting.extend(unit.iter().enumerate().map(|(at, &(id, transfer))| Item {
                id,
                transfer,
                is_first: at == 0,
                round,
                since: history.clock,
                uses_credit,
                is_read: false,
            }));
        }
        // Peers that came early had larger shares than they have now. They will offer the rest again.
        let (whole, waiting) = (self.wanted(0, history), self.peers().map(|it| it.waiting.len()));
        if waiting.sum::<usize>() > 2 * LANE_SHARES * whole.max(MIN_SHARE * self.lanes.len()) {
            let shares = Shares::of(self.lanes.values().map(Lane::weight));
            for lane in self.lanes.values_mut() {
                let share = shares.part(lane.weight(), whole).max(MIN_SHARE);
                lane.waiting.truncate(lane.unit_from(LANE_SHARES / 2 * share));
            }
            self.sweep(history);
        }
    }

    /// After a new block: drops what is used or was sent for a turn that is past, and counts the rest.
    pub fn sweep(&mut self, history: &History) {
        self.held.clear();
        let (mut stays, mut uses_credit) = (false, false);
        let mut keep = |item: &mut Item| {
            if item.is_first {
                stays = item.round > history.round
                    && history.clock < item.since + RELAYED_BLOCKS
                    && !history.is_used(&item.transfer);
                uses_credit =
                    stays && self.held.insert(item.id) && !history.is_in_flight(&item.transfer);
            }
            item.uses_credit = uses_credit;
            stays
        };
        self.lanes.retain(|source, lane| {
            if source.is_some() {
                lane.passed.retain_mut(&mut keep);
                lane.waiting.retain_mut(&mut keep);
                lane.recount();
            }
            lane.len() > 0 || history.clock < lane.heard + ANNOUNCED_BLOCKS
        });
        self.held.shrink_to(4 * self.held.len());
    }

    /// Undoes all that a draft has done.
    pub fn rewind(&mut self) {
        self.lanes.remove(&None);
        self.lanes.values_mut().for_each(Lane::rewind);
        self.filled = 0;
    }

    /// About `most` that a draft is likely to take soon, each only once.
    pub fn unread(&mut self, most: usize) -> Vec<Transfer> {
        let live = self.peers().map(|lane| lane.live).sum::<usize>().max(1);
        let next = self.lanes.values_mut().flat_map(|lane| {
            let unread = lane.waiting.iter_mut().filter(|it| it.uses_credit && !it.is_read);
            unread.take((most * lane.live).div_ceil(live))
        });
        Vec::from_iter(next.map(|item| {
            item.is_read = true;
            item.transfer
        }))
    }

    /// How many of this node's own transfers the draft has yet to pass.
    pub fn own_waiting(&self) -> usize {
        self.lanes.get(&None).map_or(0, |lane| lane.waiting.len())
    }

    /// The next transfers that the draft `wants`, `most` at most.
    pub fn take(
        &mut self,
        most: usize,
        history: &History,
        mut wants: impl FnMut(Source, &TransferId, &Transfer) -> bool,
    ) -> Vec<Transfer> {
        let shares = Shares::of(self.lanes.values().map(Lane::weight));
        let equal = self.wanted(0, history).min(self.limit) / shares.count;
        let mut lanes = Vec::from_iter(self.lanes.iter_mut());
        let clock = |(_, lane): &(_, &mut Lane)| {
            let is_short = lane.backlog.max(lane.len()) <= equal;
            Clock { time: lane.time, step: if is_short { 1 } else { shares.step(lane.weight()) } }
        };
        let (mut clocks, mut is_cut_short) = (Vec::from_iter(lanes.iter().map(clock)), false);
        let taken = in_turn(&mut clocks, most, |at, taken| {
            let (source, lane) = &mut lanes[at];
            while let Some(&Item { id, transfer, uses_credit, .. }) = lane.waiting.front() {
                // One that no block has room for must not hold up its lane.
                let (size, fits_a_block) = (lane.unit_from(1), |size| size <= self.limit.max(1));
                if fits_a_block(size) && taken.len() + size > most {
                    is_cut_short = true;
                    return;
                }
                lane.live -= if uses_credit { size } else { 0 };
                lane.passed.extend((0..size).filter_map(|_| lane.waiting.pop_front()));
                if fits_a_block(size) && wants(**source, &id, &transfer) {
                    lane.taken += size;
                    let unit = &lane.passed[lane.passed.len() - size..];
                    return taken.extend(unit.iter().map(|it| it.transfer));
                }
            }
        });
        lanes.into_iter().zip(clocks).for_each(|((_, lane), clock)| lane.time = clock.time);
        self.filled += taken.len();
        self.has_run_dry = taken.len() < most && !is_cut_short;
        taken
    }

    /// One transfer from each of these sources is valid, but not for this block.
    pub fn put_off(&mut self, sources: &[Source]) {
        self.filled = self.filled.saturating_sub(sources.len());
        for source in sources {
            self.lanes.entry(*source).and_modify(|it| it.taken = it.taken.saturating_sub(1));
        }
    }

    /// One transfer from each of these sources did not apply.
    pub fn refuse(&mut self, sources: &[Source]) {
        self.filled = self.filled.saturating_sub(sources.len());
        let step = Shares::of(self.lanes.values().map(Lane::weight)).step(0);
        for source in sources {
            if let Some(lane) = self.lanes.get_mut(source) {
                (lane.refused, lane.time) = (lane.refused + 1, lane.time + REFUSED_TURNS * step);
            }
        }
    }
}
