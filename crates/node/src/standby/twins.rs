//! How processes with one validator's key, its *twins*, learn of each other.
//!
//! They do not know each other's address, so each leaves a signed note with the next few members of the set,
//! and gets the notes that others with its key have left there. A note repeats the *beats* of those that its
//! sender last got. A beat is a nonce with a date: a process's random name, and its age. So only a note that
//! repeats this process's beat is evidence, and no liar can make one or keep it fresh.
//!
//! A note also shows its sender's term, since a home whose twin has all its connections hears of none on the mesh.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use kestrel_chain::Chain;
use kestrel_consensus::TermBook;
use kestrel_ledger::{ChainId, MeshKey, NodeKey};
use kestrel_net::{Lane, Network, ServiceId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::note::{Beat, Note, Signed, Stance, to_json};

/// The request is a [`Signed`] note in JSON, and the reply a list of them.
const TWINS: ServiceId = ServiceId::new("twins").max_request(1024).max_reply(4096).cost_us(150);
/// The validators that a note is left with.
const KEEPERS: usize = 4;
/// The most notes that are kept for one key.
const NOTES: usize = 4;
/// The time between notes, and the same once there is a twin.
const ALONE: Duration = Duration::from_secs(1);
const TOGETHER: Duration = Duration::from_millis(250);
/// For how long a note is kept, and a twin is taken to be there.
const LASTS: Duration = Duration::from_secs(3);

/// Another process with this key.
#[derive(Clone, Copy, Debug)]
pub(super) struct Twin {
    pub process: u64,
    pub stance: Stance,
    /// It had that stance at some time since then.
    pub seen: Instant,
    /// Its own age then, which orders its notes.
    pub age_ms: u64,
}

/// What one process knows of its twins.
pub(super) struct Twins {
    pub process: u64,
    key: NodeKey,
    chain: ChainId,
    started: Instant,
    known: Mutex<HashMap<u64, Twin>>,
}

impl Twins {
    pub fn new(key: NodeKey, chain: ChainId) -> Self {
        Self {
            process: rand::random(),
            key,
            chain,
            started: Instant::now(),
            known: Mutex::default(),
        }
    }

    pub fn present(&self, now: Instant) -> Vec<Twin> {
        let mut known = self.known.lock();
        known.retain(|_, twin| now < twin.seen + LASTS);
        known.values().copied().collect()
    }

    /// Keeps the notes of other validators, and exchanges this one's for as long as it is in the set.
    pub async fn run(
        &self,
        network: &Network,
        chain: &Chain,
        terms: &TermBook,
        stance: impl Fn() -> Stance,
    ) {
        let (kept, served) = (Arc::new(Keeper::default()), chain.clone());
        network.register(TWINS, move |_, _, request: Bytes| {
            let is_of_member = |it: &Signed| {
                served.validators().index_of(&it.note.key).is_some()
                    && it.holds(served.genesis().chain_id())
            };
            let note = serde_json::from_slice(&request).ok().filter(is_of_member);
            let others = note.map(|note| kept.swap(note, Instant::now())).unwrap_or_default();
            std::future::ready(to_json(&others))
        });
        let exchange = async |keeper: usize, heard: Vec<Beat>| {
            let set = chain.validators();
            let own = set.index_of(&self.key.mesh_key()).filter(|_| keeper < set.len())?;
            let peer =
                set.get((own + keeper) % set.len())?.state_address.to_string().parse().ok()?;
            let term = terms.shown().map(|it| it.to_string());
            let note = Signed { term, ..self.sign(stance(), heard) };
            let call = network.call(&peer, TWINS, Lane::Urgent, to_json(&note));
            serde_json::from_slice(&timeout(LASTS, call).await.ok()?.ok()?).ok()
        };
        let visit = async |keeper| {
            let mut heard = Vec::new();
            loop {
                let notes: Vec<Signed> = exchange(keeper, heard).await.unwrap_or_default();
                for term in notes.iter().filter_map(|it| it.term.as_ref()?.parse().ok()) {
                    terms.learn_of_twin(term);
                }
                heard = self.take(notes);
                sleep(if heard.is_empty() { ALONE } else { TOGETHER }).await;
            }
        };
        join_all((1..=KEEPERS).map(visit)).await;
    }

    fn sign(&self, stance: Stance, heard: Vec<Beat>) -> Signed {
        let beat =
            Beat { process: self.process, age_ms: self.started.elapsed().as_millis() as u64 };
        let note = Note { key: self.key.mesh_key(), beat, stance, heard };
        Signed { signature: self.key.sign_note(&self.chain, &to_json(&note)), note, term: None }
    }

    /// Takes the notes that a keeper gave, and returns the beats to repeat to it.
    fn take(&self, notes: Vec<Signed>) -> Vec<Beat> {
        let is_of_twin = |it: &Signed| {
            it.note.key == self.key.mesh_key()
                && it.note.beat.process != self.process
                && it.holds(&self.chain)
        };
        let notes = notes.into_iter().take(NOTES).filter(is_of_twin).map(|signed| signed.note);
        notes.inspect(|note| self.record(note)).map(|note| note.beat).collect()
    }

    fn record(&self, Note { beat, stance, heard, .. }: &Note) {
        let Some(ours) = heard.iter().find(|beat| beat.process == self.process) else { return };
        let seen = self.started + Duration::from_millis(ours.age_ms);
        let twin = Twin { process: beat.process, stance: *stance, seen, age_ms: beat.age_ms };
        let mut known = self.known.lock();
        if known.get(&twin.process).is_none_or(|older| older.age_ms <= twin.age_ms) {
            known.insert(twin.process, twin);
        }
    }
}

/// The notes that were left with this node, oldest first, and when each came.
#[derive(Default)]
struct Keeper(Mutex<HashMap<MeshKey, Vec<(Instant, Signed)>>>);

impl Keeper {
    /// Keeps a note that holds, and returns those of the other processes with its key.
    fn swap(&self, new: Signed, now: Instant) -> Vec<Signed> {
        let mut keys = self.0.lock();
        keys.retain(|_, notes| {
            notes.retain(|(at, _)| now < *at + LASTS);
            !notes.is_empty()
        });
        let notes = keys.entry(new.note.key).or_default();
        notes.retain(|(_, old)| old.note.beat.process != new.note.beat.process);
        notes.drain(..notes.len().saturating_sub(NOTES - 1));
        let others = notes.iter().map(|(_, note)| note.clone()).collect();
        notes.push((now, new));
        others
    }
}

#[cfg(test)]
mod tests {
    use kestrel_ledger::testing::node_key;

    use super::*;

    fn process(key: usize, chain: u8) -> Twins {
        Twins::new(node_key(key), ChainId([chain; 32]))
    }

    #[test]
    fn twins_meet_through_a_keeper_and_no_replay_keeps_one_present() {
        let (twins, keeper) = ([process(0, 1), process(0, 1)], Keeper::default());
        let (now, mut heard, mut notes) = (twins[0].started, [Vec::new(), Vec::new()], Vec::new());
        for turn in [0, 1, 0, 1, 0, 1] {
            notes = keeper.swap(twins[turn].sign(Stance::Signed(0, 2), heard[turn].clone()), now);
            heard[turn] = twins[turn].take(notes.clone());
        }
        assert_eq!(twins.each_ref().map(|it| it.present(now).len()), [1, 1]);
        let later = Instant::now() + LASTS;
        std::thread::sleep(Duration::from_millis(2));
        twins[1].take(notes);
        assert!(twins[1].present(later).is_empty());
    }

    #[test]
    fn only_the_own_keys_signature_on_a_beat_of_this_process_is_evidence() {
        let this = process(0, 1);
        let beat = || vec![this.sign(Stance::Starting, Vec::new()).note.beat];
        let earlier = process(0, 1).sign(Stance::Signed(0, 2), Vec::new());
        let forged =
            Signed { note: Note { heard: beat(), ..earlier.note.clone() }, ..earlier.clone() };
        let others = [process(1, 1), process(0, 2)].map(|it| it.sign(Stance::Signed(0, 2), beat()));
        for note in
            [earlier, forged, this.sign(Stance::Signed(0, 2), beat())].into_iter().chain(others)
        {
            this.take(vec![note]);
            assert!(this.present(this.started).is_empty());
        }
        this.take(vec![process(0, 1).sign(Stance::Signed(0, 2), beat())]);
        assert_eq!(this.present(this.started).len(), 1);
    }

    #[test]
    fn the_notes_of_one_key_are_bounded_and_fit_their_messages() {
        let (keeper, longest) = (Keeper::default(), Beat { process: u64::MAX, age_ms: u64::MAX });
        for _ in 0..3 * NOTES {
            let note = process(0, 1).sign(Stance::Signed(u64::MAX, u64::MAX), vec![longest; NOTES]);
            let note = Signed { term: Some("00".repeat(112)), ..note };
            assert!(to_json(&note).len() < 1000);
            assert!(keeper.swap(note, Instant::now()).len() < NOTES);
        }
    }
}
