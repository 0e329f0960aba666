//! Gathers what `kestrel-gates` judges by. Each node says what it keeps (`history/claim`), and
//! `history/survey` asks for that at first hand.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use futures::future::join_all;
use kestrel_gates::{
    CheckedCopies, Expectation, HistoryCopies, Leaver, StateOrigin, Unread, Verdict,
    copies::Lacking,
};
use kestrel_ledger::{Change, unix_ms};
use kestrel_net::Peer;
use tokio::time::{Instant, sleep};

use crate::{
    Chain,
    archive::set_of,
    copies::{
        Wipe, note,
        reliance::{Evidence, Request},
    },
    history::{
        evidence, kept, lacking,
        own::{self, rule, wanted_blocks},
    },
    params::{SHORT_GAP, TURN_NOTED_EVERY},
    turn_note::{Folder, Noted},
};

impl Chain {
    /// Takes the operator's word that the nodes at these addresses keep the blocks that they claim.
    pub fn name_keepers(&self, keepers: Vec<Peer>) {
        *self.shared.copies.keepers.lock() = keepers;
    }

    /// Has all validators asked often, for the next few seconds.
    pub fn approach_gate(&self) {
        *self.shared.copies.gate_asked.lock() = Some(Instant::now());
    }

    /// If the chain is known to stand at this node's tip, how many other validators hold the whole state.
    pub fn state_copies_in_a_halt(&self) -> Option<usize> {
        let (tip, rule) = (self.shared.height(), rule(&self.shared));
        let offers = self.shared.copies.offers.lock();
        Some(offers.count(rule))
            .filter(|it| it.stand_at(tip.saturating_sub(SHORT_GAP)..=tip))
            .map(|it| it.state_copies())
    }

    /// Keeps this node in the line of those that are to go, for as long as it is called every few seconds.
    /// Returns whether `judge` has been able to spare it, and all ahead of it, for the whole `notice`, and it
    /// `has_rehearsed` their absence. That is told for how long the peers have been able to hear of this turn.
    pub fn take_turn(
        &self,
        wipes: bool,
        notice: Duration,
        judge: impl FnOnce(&[Leaver]) -> Verdict,
        has_rehearsed: impl FnOnce(&[Leaver], Duration) -> bool,
    ) -> Result<bool, String> {
        let (copies, rule, set) = (&self.shared.copies, rule(&self.shared), self.validators());
        let ticket = copies.turn.lock().queue(wipes, notice, rule.now, unix_ms());
        let own = (ticket, self.shared.key.mesh_key());
        let ahead = copies.offers.lock().count(rule).ahead_of(own, &set);
        let verdict = judge(&ahead);
        let lasted = copies.turn.lock().advance(verdict.is_ok(), rule.now);
        let may_go = lasted.is_some_and(|it| has_rehearsed(&ahead, it) && it >= notice);
        let note = &self.shared.turn_note;
        note.folders.iter().for_each(|it| it.outdated.notify_one());
        verdict?;
        let (now, turn) = (unix_ms(), copies.turn.lock().intent(rule.now));
        match may_go.then(|| note.covers(now, turn.is_some_and(|it| it.wipes))) {
            None | Some(Noted::Soon) => Ok(false),
            Some(Noted::No) => {
                Err("neither data/chain nor trust/ takes the note of its turn, which \
                a reboot would then end: check the disks"
                    .into())
            }
            Some(Noted::Yes) => {
                let wipes = copies.turn.lock().grant(rule.now);
                note.remember_grant(now, wipes);
                Ok(true)
            }
        }
    }

    /// Keeps the notes of this node's turn up to date.
    pub(crate) async fn note_turns(self) {
        let keep = async |folder: &Arc<Folder>| {
            loop {
                folder.outdated.notified().await;
                let turn = self.shared.copies.turn.lock().prolonged().map(|(at, wipes)| {
                    (unix_ms().saturating_sub(at.elapsed().as_millis() as u64), wipes)
                });
                let folder = folder.clone();
                kestrel_work::blocking(move || folder.set(turn)).await;
                sleep(TURN_NOTED_EVERY).await;
            }
        };
        join_all(self.shared.turn_note.folders.iter().map(keep)).await;
    }

    /// Says that the node has been told to stop, which uses up its turn. After any other end, the next
    /// start resumes that. It also notes the latest readings.
    pub async fn end_turn(&self) {
        self.shared.blocking(|shared| shared.turn_note.end()).await;
        self.shared.blocking(evidence::save).await;
    }

    /// Notes that `change` is on its way and counts on this node. Anyone can say so, so it must have
    /// a governor's notice, and be still to come.
    pub fn expect_change(&self, change: &Change) -> Expectation {
        let (set, genesis, tip) = (self.validators(), self.genesis(), self.tip().borrow().clone());
        let coming =
            tip.and_then(|it| it.next_set.upcoming(it.block.header(), genesis.epochs()).ok());
        let coming = coming.as_ref().unwrap_or(&set);
        if change.serial < set.serial()
            || ![&set, coming]
                .iter()
                .any(|it| change.is_announced(genesis.chain_id(), it.governance(genesis)))
        {
            return Expectation::default();
        }
        let (mut expected, now) = (self.shared.copies.expected_change.lock(), Instant::now());
        expected.show(change.serial, now);
        let untried = change.action.untried(coming.iter());
        let newcomers =
            untried.iter().chain(coming.iter()).filter(|it| !set.iter().any(|old| old == *it));
        Expectation {
            newcomers: newcomers.cloned().collect(),
            awaits_earlier: coming.serial() < change.serial,
            leaves: change.action.leaver() == Some(&self.shared.key.mesh_key()),
            gate_opens: expected.is_wearing_off(now),
        }
    }

    /// Whether such a change keeps this node's gate shut.
    pub fn expects_a_change(&self) -> bool {
        let serial = self.validators().serial();
        self.shared.copies.expected_change.lock().shuts_the_gate(serial, Instant::now())
    }

    /// If this node has leave to go, or is about to get it, whether its disk goes too.
    pub fn leaves_with_its_disk(&self) -> Option<bool> {
        let intent = self.shared.copies.turn.lock().intent(Instant::now());
        intent.filter(|it| it.is_leaving).map(|it| it.wipes)
    }

    /// The highest verified header, with or without its block. A node's lag is judged by this, since a disk that hangs
    /// stops its tip too.
    pub fn known_height(&self) -> u64 {
        self.shared.freshness.borrow().known()
    }

    /// Says whether this node holds the whole of the present state. A yes must be repeated within 5 s.
    pub fn set_has_state(&self, has_state: bool) {
        *self.shared.copies.state.lock() = Some((has_state, Instant::now()));
    }

    /// Calls `read` whenever a peer wants this node's sealed state read back from the disk. That returns
    /// whether all of it was sound. Never returns.
    pub async fn read_state_on_request<F: Future<Output = bool>>(&self, read: impl Fn() -> F) -> ! {
        self.shared.copies.state_readings.serve(read).await
    }

    /// Takes the operator's word that the blocks at `heights` are on no disk. They are still
    /// fetched if they turn up, but are no [`Shortfall`]. Nor are their headers, if no validator has those.
    pub fn declare_lost(&self, heights: RangeInclusive<u64>) {
        self.shared.copies.declared_lost.lock().extend(set_of(heights));
    }

    /// Whether all the blocks that it lacks are declared lost, and no peer offers any of them.
    pub fn lacks_only_lost_blocks(&self) -> bool {
        let (shared, wanted) = (&self.shared, wanted_blocks(&self.shared));
        let is_read = shared.archive.blocks.inventory().unchecked(kept(shared)).is_empty();
        is_read
            && self.is_current()
            && wanted.is_some_and(|it| it.is_empty())
            && self.lacking_history().is_some()
    }

    /// Whether this node is set to keep every block.
    pub fn keeps_all_blocks(&self) -> bool {
        self.shared.keeps() == u64::MAX
    }

    /// How many other validators have themselves told this node that they hold the whole state. In a
    /// large set it asks no more than it needs. `None` until it has asked.
    pub fn state_copies(&self) -> Option<usize> {
        let offers = self.shared.copies.offers.lock();
        offers.known_to.map(|_| offers.count(rule(&self.shared)).state_copies())
    }

    /// How many other validators say that they hold the whole state, and have stopped syncing blocks.
    pub fn stalled_state_copies(&self) -> usize {
        let (tip, rule) = (self.shared.height(), rule(&self.shared));
        self.shared.copies.offers.lock().count(rule).stalled_state_copies(tip)
    }

    /// The blocks that this node is set to keep and lacks, ascending, with how many peers offer them. `None`
    /// until it has counted them, and has asked its peers about them while it was current.
    pub fn lacking_history(&self) -> Option<Vec<Lacking>> {
        let lacking = lacking(&self.shared, &kept(&self.shared))?;
        self.shared.copies.offers.lock().of(&lacking, rule(&self.shared))
    }

    /// The blocks that this node holds, proven or not, and that fewer than two peers say they keep.
    pub fn scarce_history(&self) -> Option<Vec<Lacking>> {
        let (held, rule) = (own::unarchived_blocks(&self.shared)?, rule(&self.shared));
        self.shared.copies.offers.lock().scarce(held, rule)
    }

    /// `None` until this node has counted its blocks and asked its peers, and while it is out of touch.
    pub fn history_copies(&self, fetches: bool) -> Option<HistoryCopies> {
        let (own, rule) = (own::holdings(&self.shared), rule(&self.shared));
        let copies = self.shared.copies.offers.lock().history(&own, fetches, rule);
        copies.filter(|_| self.is_current())
    }

    /// From now on the node notices what it loses, and notes on its disk what has been read back since. Call it
    /// once, right after the chain is opened. It blocks on the disk.
    pub fn keep_evidence(&self, state: StateOrigin, fetches: bool) {
        let (shared, disk) = (&self.shared, self.shared.archive.disk());
        let found = note::Found { top: shared.height(), are_copied: shared.blank.was_marked };
        let mut reliance = note::read(&*disk, &shared.key, found, state);
        if fetches && shared.offsite.remotes().is_empty() {
            reliance = reliance.inheriting_nothing(found.top);
        }
        *shared.copies.evidence.lock() =
            Some(Evidence { reliance, fetches, has_state: false, asked: None });
        *shared.copies.note.lock() = Some(note::Writer::new(disk));
        self.spawn(evidence::keep(shared.clone()));
    }

    /// What has yet to be read back, here or elsewhere. `None` until this node has counted its blocks, and while it
    /// is out of touch.
    pub fn unread(&self, has_state: bool) -> Option<Unread> {
        evidence::review(&self.shared, Some(has_state))
    }

    /// Has that read, for as long as this is called every few seconds.
    pub fn ask_for_readings(&self) {
        if let Some(evidence) = &mut *self.shared.copies.evidence.lock() {
            evidence.asked = Some(Instant::now());
        }
    }

    /// Whether this node has read its own state and history back within the time that the operator has `waited`.
    /// It does so while this is called every few seconds.
    pub fn has_read_its_disk(&self, waited: Duration) -> bool {
        let (copies, now) = (&self.shared.copies, Instant::now());
        let is_due = |began: Option<Instant>| began.is_none_or(|it| now - it > waited);
        let state = is_due(copies.state_readings.last_began());
        let archive = is_due(copies.archive_readings.last_began());
        copies.read_own_disk(Request { state, archive });
        !state && !archive
    }

    /// Counts only disks that were read back within the time that the operator has `waited`. The peers
    /// are asked to do that for as long as this is called every few seconds. `None` until this node has
    /// counted its own blocks. Those `ahead` that are to be wiped do not count.
    pub fn after_wipe(&self, waited: Duration, ahead: &[Leaver]) -> Option<CheckedCopies> {
        let (shared, asked, rule) = (&self.shared, Instant::now(), rule(&self.shared));
        let since = asked.checked_sub(waited)?;
        let latest = shared.copies.wipe_since().map_or(since, |other| other.max(since));
        *shared.copies.wipe.lock() = Some(Wipe { since: latest, asked });
        let (at_stake, archives) = (own::at_stake(shared)?, shared.offsite.read_back_since(since));
        Some(
            shared
                .copies
                .offers
                .lock()
                .read_since(since, rule)
                .after_wipe(at_stake, archives, ahead),
        )
    }
}
